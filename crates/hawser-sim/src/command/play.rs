//! The options of every command that plays a scenario.

use std::path::Path;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use hawser_proto::Policy;

use crate::scenario::{Options, Overrides, Scenario};

#[derive(clap::Args)]
#[expect(missing_docs, reason = "clap would take it for the command's help")]
#[group(skip)]
pub struct Args {
    /// Print the report as one JSON object
    #[arg(long)]
    pub json: bool,
    /// Use this seed in place of the scenario's
    #[arg(long, value_name = "N")]
    pub seed: Option<u64>,
    /// Send for this long in place of the scenario's time
    #[arg(long, value_name = "N")]
    seconds: Option<f64>,
    /// Scale the scenario's groups to this many streams in all
    #[arg(long, value_name = "N")]
    streams: Option<usize>,
    /// What goes on which path: proportional, copies or lean; by default it follows the deadline
    #[arg(long, value_name = "NAME")]
    policy: Option<Policy>,
    /// Whether relays add recoded datagrams; they do by default
    #[arg(long, value_parser = PossibleValuesParser::new(["on", "off"]).map(|word| word == "on"))]
    recode: Option<bool>,
    /// Whether short, lossy hops repair by their receipts; they do by default
    #[arg(long, value_parser = PossibleValuesParser::new(["on", "off"]).map(|word| word == "on"))]
    hop_receipts: Option<bool>,
    /// The most bytes on the wire for each byte of messages
    #[arg(long, value_name = "RATIO")]
    budget: Option<f64>,
    /// The share of messages that may miss the deadline with one path cut
    #[arg(long, value_name = "SHARE")]
    target_miss: Option<f64>,
    /// Do not tell the ends their paths' rates
    // On, a run shows what an operator gets who states no `rate`: 9 of the 10 files of `promises/`
    // still passed. It is off by default, because the guides say to state it. Turn it on to test
    // congestion control. See journal/runs/bars-of-0.2.md.
    #[arg(long)]
    no_rates: bool,
}

impl Args {
    /// The scenario in `file`, as these options change it.
    pub fn load(&self, file: &Path) -> anyhow::Result<Scenario> {
        let Self {
            seed, seconds, streams, policy, recode, hop_receipts, budget, target_miss, ..
        } = *self;
        let transport = Options {
            policy,
            recode,
            hop_receipts,
            budget,
            target_miss,
            rates: self.no_rates.then_some(false),
        };
        Ok(Scenario::load(file)?.with(Overrides { seed, seconds, streams, transport })?)
    }
}
