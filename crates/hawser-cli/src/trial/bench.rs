//! `hawser bench`: what a relay and the codec cost on this machine.

use std::env;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::ExitCode;

use clap::builder::{PossibleValuesParser, RangedU64ValueParser as Within};
use hawser_daemon::errln;
use hawser_lab::bench::{codec, neighbours, overload as real, relay};
use hawser_lab::lab::Settings;
use hawser_sim::overload;
use indicatif::ProgressBar;

use super::print;

/// Measure what a relay or the codec costs on this machine
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    part: Part,
}

#[derive(clap::Subcommand)]
enum Part {
    Relay(Relay),
    Codec(Codec),
    Neighbours(Neighbours),
    Overload(Overload),
    #[command(hide = true)]
    Load,
}

/// Load a real relay process over loopback, and check what comes out of it
///
/// Packets are 1,200-byte messages, in a console's frames. Each stream's receiver has its own
/// address and loses 5%, for which the relay adds 15%. The exit code is zero unless a byte is wrong.
#[derive(clap::Args)]
struct Relay {
    /// Streams, each with its own destination
    #[arg(long, value_name = "N", default_value = "250", value_parser = Within::<usize>::from(1..=100_000))]
    streams: usize,
    /// Packets a second into the relay, over all streams
    #[arg(long, value_name = "N", default_value = "500000", value_parser = positive)]
    pps: f64,
    /// The packets in each combination [default: the last 33 ms of them; 64 with --recode-all]
    #[arg(long, value_name = "N", value_parser = Within::<u16>::from(1..=256))]
    window: Option<u16>,
    /// Make every packet out a fresh dense combination of the window
    // On, it gives the heaviest load: 2 to 18 cores for 500,000 packets a second. It is off by
    // default, because a relay in service does not recode everything. Turn it on for an upper
    // bound. See journal/decisions/code-variants.md.
    #[arg(long)]
    recode_all: bool,
    /// How long to measure for
    #[arg(long, value_name = "N", default_value = "5", value_parser = positive)]
    seconds: f64,
    /// Send each packet by itself, and not in frames or with the others of its trunk
    // On, it gives the cost where a link spreads each frame out: 8.1 to 8.4 µs a packet, against
    // 4.8 to 5.4 (docs/performance.md). It is off by default, because senders do send in frames.
    // Turn it on to size a relay behind links as slow as 45 Mbit/s. See journal/decisions/relay-speed.md.
    #[arg(long)]
    unbatched: bool,
    /// The relay's threads [default: the relay's own]
    #[arg(long, value_name = "N")]
    #[arg(value_parser = |text: &str| text.parse::<NonZeroUsize>().or(Err("give a whole number from 1")))]
    threads: Option<NonZeroUsize>,
    /// Then offer this many packets a second for as long again, and watch the relay recover
    #[arg(long, value_name = "PPS", value_parser = positive)]
    surge: Option<f64>,
    /// Then kill the relay for as long again, start it, and watch its streams come back
    // On, it also shows how the streams come back. It has no gain to measure. It is off by default,
    // because the run takes longer. Turn it on to see whether a full relay can take all its streams
    // back at once. No journal entry is about it.
    #[arg(long, conflicts_with = "surge")]
    restart: bool,
    /// Print the report as one JSON object
    #[arg(long)]
    json: bool,
}

/// Time encoding, recoding and decoding on one core, against naive elimination
///
/// With 4,000 streams it takes a few minutes, and gigabytes of memory.
#[derive(clap::Args)]
struct Codec {
    /// The numbers of streams that take turns
    #[arg(long, value_name = "N,...", value_delimiter = ',', default_value = "1,4000", value_parser = Within::<usize>::from(1..=100_000))]
    streams: Vec<usize>,
    /// The windows
    #[arg(long, value_name = "N,...", value_delimiter = ',', default_value = "64,128,256", value_parser = Within::<u64>::from(32..=512))]
    window: Vec<u64>,
    /// Print the report as one JSON object
    #[arg(long)]
    json: bool,
}

/// Time an honest stream beside a hostile crane, or beside dead cranes, on the same thread
///
/// The bar is 99.9% on time and at most 1 ms more at p99. The dead cranes need `ip`, and root or
/// `unshare -r`. The exit code is zero unless a message is wrong.
#[derive(clap::Args)]
struct Neighbours {
    /// The cases to run [default: all]
    #[arg(value_name = "CASE", value_parser = PossibleValuesParser::new(neighbours::Case::all().map(|(_, name)| name)))]
    cases: Vec<String>,
    /// How long each attack lasts
    #[arg(long, value_name = "N", default_value = "6", value_parser = positive)]
    seconds: f64,
    /// How many cranes die
    #[arg(long, value_name = "N", default_value = "1000", value_parser = Within::<u16>::from(1..=8_000))]
    dead: u16,
    /// The messages a second for each of them. One thread must be able to carry them while they live
    #[arg(long, value_name = "N", default_value = "1", value_parser = positive)]
    dead_pps: f64,
    /// Test another build of `hawser`, with the same wire format
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
    /// Print the report as one JSON object
    #[arg(long)]
    json: bool,
}

/// Overload and stall the thread of a sender, a receiver and a relay
///
/// Each load is a share of what that thread carries with 99.9% on time, so no bar depends on the core.
/// The exit code is zero if every bar holds.
#[derive(clap::Args)]
struct Overload {
    /// Play these roles on real processes with the fibre cut, and not in virtual time; needs root
    /// and four idle cores, and takes about two minutes for each
    #[arg(long, value_name = "ROLE,...", value_delimiter = ',', num_args = 0..=1)]
    #[arg(default_missing_value = "sender,receiver,relay", value_parser = ["sender", "receiver", "relay"])]
    real: Vec<String>,
    /// The cases to play on them [default: all]
    #[arg(long, value_name = "CASE,...", value_delimiter = ',', requires = "real")]
    #[arg(value_parser = real::CASES.map(|it| it.0))]
    cases: Vec<String>,
    /// The percentage of one core that the role has. With more, the rest of the lab needs more cores
    /// [default: 35; 20 for a relay]
    #[arg(long, value_name = "PERCENT", requires = "real", value_parser = Within::<u32>::from(5..=95))]
    share: Option<u32>,
    /// Take so many cranes for the capacity, and do not measure it
    #[arg(long, value_name = "N", requires = "real", value_parser = Within::<usize>::from(2..=500))]
    capacity: Option<usize>,
    /// Also play the overloads in virtual time, and compare the whole streams
    #[arg(long, requires = "real")]
    simulate: bool,
    /// Run the endpoints and relays with this build of `hawser` [default: this program]
    #[arg(long, value_name = "FILE", requires = "real")]
    program: Option<PathBuf>,
    /// The seed of the traffic and the losses
    #[arg(long, value_name = "N", default_value = "1")]
    seed: u32,
    /// Print the report as one JSON object
    #[arg(long)]
    json: bool,
}

impl Overload {
    fn run(self) -> anyhow::Result<ExitCode> {
        let Self { capacity, simulate, json, .. } = self;
        let seed = self.seed.into();
        if self.real.is_empty() {
            let report = overload::Report::measure(seed);
            return print(json, &report, report.passes());
        }
        let is_wanted = |(name, case): &(&str, real::Case)| match &self.cases[..] {
            [] => *case != real::Case::Capacity,
            names => names.iter().any(|it| it == name),
        };
        let nodes =
            overload::Node::ALL.into_iter().filter(|it| self.real.contains(&it.to_string()));
        let options = real::Options {
            settings: Settings { services: self.program, ..Settings::new(env::current_exe()?) },
            nodes: nodes.collect(),
            cases: real::CASES.into_iter().filter(is_wanted).collect(),
            share: self.share.map(|it| f64::from(it) / 100.0),
            capacity,
            simulate,
            seed,
            note: |line| errln!("{line}"),
        };
        let report = real::run(&options)?;
        print(json, &report, report.passes())
    }
}

pub fn run(Args { part }: Args) -> anyhow::Result<ExitCode> {
    match part {
        Part::Relay(Relay {
            streams,
            pps,
            window,
            recode_all,
            seconds,
            unbatched,
            threads,
            surge,
            restart,
            json,
        }) => {
            let options = relay::Options {
                streams,
                pps,
                window,
                recode_all,
                seconds,
                unbatched,
                threads,
                surge: surge.or(restart.then_some(pps)),
                restart,
            };
            let report = relay::run(&env::current_exe()?, &options)?;
            print(json, &report, report.wrong == 0)
        }
        Part::Overload(overload) => overload.run(),
        Part::Codec(Codec { streams, window, json }) => {
            let progress = ProgressBar::new((streams.len() * window.len()) as u64);
            let report = codec::run(&streams, &window, || progress.inc(1));
            progress.finish_and_clear();
            print(json, &report, true)
        }
        Part::Neighbours(Neighbours { cases, seconds, dead, dead_pps, program, json }) => {
            let program = program.map_or_else(env::current_exe, Ok)?;
            let options = neighbours::Options { program, seconds, dead, dead_pps };
            let wanted = |name| cases.is_empty() || cases.iter().any(|case| case == name);
            let cases = Vec::from_iter(neighbours::Case::all().filter(|&(_, name)| wanted(name)));
            let progress = ProgressBar::new(cases.len() as u64);
            let outcomes = progress.wrap_iter(cases.into_iter());
            let cases =
                outcomes.map(|case| neighbours::run(case, &options)).collect::<Result<_, _>>()?;
            progress.finish_and_clear();
            let report = neighbours::Report { cases };
            print(json, &report, report.is_safe())
        }
        Part::Load => relay::serve_load().map(|()| ExitCode::SUCCESS),
    }
}

fn positive(text: &str) -> Result<f64, &'static str> {
    let number = text.parse().ok().filter(|number| (0.001..=1e9).contains(number));
    number.ok_or("expected a number from 0.001 to 1000000000")
}
