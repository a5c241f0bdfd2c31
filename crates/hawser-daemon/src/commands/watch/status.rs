//! `hawser status`

use std::io;
use std::process::ExitCode;

use anyhow::bail;
use ratatui::text::Line;

use super::port::{Level, Port};
use super::{Answer, Subject, Targets, ask, or_local, table, view};
use crate::monitor::Service;
use crate::{errln, outln};

/// The peers in a table, unless the operator says.
const USUAL_PEERS: usize = 20;

/// Show how a whole port, or this machine's endpoints and relays, are doing, worst first
///
/// It fails if a process does not answer. With --fleet, the exit code is 1 for a fault, or else 3 if anything is unknown,
/// or else 4 for a warning. docs/monitoring.md explains the figures.
#[derive(clap::Args)]
pub struct Args {
    /// Print one JSON object a line, for each process, or with --fleet for each crane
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
    let targets = match targets.subject()? {
        Subject::Port(port) => {
            let most = peers.unwrap_or(if json { usize::MAX } else { USUAL_PEERS });
            return show_port(&port, json, most, crane.as_deref());
        }
        Subject::Processes(named) => or_local(named)?,
    };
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

fn show_port(
    port: &Port,
    json: bool,
    most: usize,
    crane: Option<&str>,
) -> anyhow::Result<ExitCode> {
    let listed = crane.map(|it| port.crane(it)).transpose()?;
    let mut view = port.view()?;
    if let Some((asked, listed)) = crane.zip(listed) {
        view.keep_only(listed);
        if let Some(row) = view.rows.iter().find(|it| listed.is_named(asked) && it.crane != asked) {
            let name = row.crane.escape_debug();
            bail!(
                "its host calls that crane `{name}`; give its number, or bring the host and --fleet up to date"
            );
        }
    }
    match json {
        true => view
            .rows
            .iter()
            .take(most)
            .try_for_each(|it| outln!("{}", serde_json::to_string(it)?))?,
        false => print_lines(&view.lines(USUAL_PEERS, most, usize::MAX))?,
    }
    view.errors.iter().for_each(|it| errln!("{it}"));
    Ok(ExitCode::from(match view.level() {
        Level::Ok => 0,
        Level::Fault => 1,
        Level::Unknown => 3,
        Level::Warning => 4,
    }))
}

fn print_lines(lines: &[Line]) -> anyhow::Result<()> {
    lines.iter().try_for_each(|line| outln!("{}", line.to_string().trim_end()))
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
    print_lines(&table::stack(&view::tables(answers), usize::MAX))?;
    view::diagnoses(answers).try_for_each(|diagnosis| outln!("\n{diagnosis}"))
}
