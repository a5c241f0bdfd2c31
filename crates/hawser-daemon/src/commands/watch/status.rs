//! `hawser status`

use std::io;
use std::process::ExitCode;

use anyhow::bail;

use super::{Answer, Targets, ask, or_local, table, view};
use crate::monitor::Service;
use crate::{errln, outln};

/// The peers in a table, unless the operator says.
const USUAL_PEERS: usize = 20;

/// Show how running endpoints and relays are doing, worst peers first
///
/// It fails if a process does not answer. docs/monitoring.md explains the figures.
#[derive(clap::Args)]
pub struct Args {
    /// Print one JSON object a line, for each process
    #[arg(long)]
    json: bool,
    /// The most peers to show of each process [default: 20, or all with --json]
    #[arg(long, value_name = "N")]
    peers: Option<usize>,
    /// Show only this peer, with its streams
    #[arg(long, value_name = "NAME", conflicts_with = "peers")]
    crane: Option<String>,
    #[command(flatten)]
    targets: Targets,
}

pub fn run(Args { targets, json, peers, crane }: Args) -> anyhow::Result<ExitCode> {
    let targets = or_local(targets.named()?)?;
    if targets.is_empty() {
        bail!("no endpoint or relay is running on this machine; start one, or give an address");
    }
    let usual = if json || crane.is_some() { usize::MAX } else { USUAL_PEERS };
    let most = peers.unwrap_or(usual);
    let (mut answered, mut silent) = by_success(ask(targets, most, &[]));
    let wanted = view::wanted_ids(&answered);
    if !json && !wanted.is_empty() {
        let again = by_success(ask(answered.into_iter().map(|it| it.0).collect(), most, &wanted));
        answered = again.0;
        silent.extend(again.1);
    }
    if let Some(name) = crane
        && keep_only(&name, &mut answered) == 0
        && silent.is_empty()
    {
        bail!("no process that was asked has a peer named `{name}`");
    }
    print(&answered, json)?;
    for (target, error) in silent.iter().filter_map(|it| Some((&it.0, it.1.as_ref().err()?))) {
        let remedy = match error.kind() {
            io::ErrorKind::ConnectionRefused => {
                "; start it, or give its file's `metrics` address, or with --host its `api.listen`"
            }
            _ => "",
        };
        errln!("error: {target}: {}{remedy}", error.to_string().escape_debug());
    }
    Ok(if silent.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn by_success(answers: Vec<Answer>) -> (Vec<Answer>, Vec<Answer>) {
    answers.into_iter().partition(|it| it.1.is_ok())
}

/// Returns how many endpoints have the peer.
fn keep_only(name: &str, answers: &mut [Answer]) -> usize {
    let mut count = 0;
    for status in answers.iter_mut().flat_map(|(_, status)| status) {
        if let Service::Endpoint(endpoint) = &mut status.service {
            endpoint.peers.retain(|peer| peer.name == name);
            count += endpoint.peers.len();
        }
    }
    count
}

fn print(answers: &[Answer], json: bool) -> anyhow::Result<()> {
    if json {
        let mut statuses = answers.iter().flat_map(|(_, status)| status);
        return statuses.try_for_each(|it| outln!("{}", serde_json::to_string(it)?));
    }
    let lines = table::stack(&view::tables(answers), usize::MAX);
    lines.iter().try_for_each(|line| outln!("{}", line.to_string().trim_end()))?;
    view::diagnoses(answers).try_for_each(|diagnosis| outln!("\n{diagnosis}"))
}
