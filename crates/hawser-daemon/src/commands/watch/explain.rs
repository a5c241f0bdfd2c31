//! `hawser explain`

use std::ops::Range;
use std::path::PathBuf;
use std::process::ExitCode;
use std::{env, fs};

use anyhow::{Context, bail, ensure};
use jiff::civil::{DateTime, Time};
use jiff::tz::TimeZone;
use jiff::{SignedDuration, Timestamp, ZonedDateTime};

use super::port::{self, Happening, Length, Port};
use super::remote::Remote;
use super::view::counted;
use crate::incidents::{Page, Record, Store};
use crate::{errln, outln};

/// The `StateDirectory` of the package's units.
const OF_THE_PACKAGE: &str = "/var/lib/hawser";
/// How far back the timeline of a whole port goes.
const OF_A_PORT: SignedDuration = SignedDuration::from_hours(1);

/// List a crane's gaps with their causes, and draw the seconds around one
///
/// With --fleet it merges what the crane, the hosts and the desks have stored. Otherwise it reads what this machine's
/// endpoints have, so they need not be running. docs/monitoring.md has the causes.
#[derive(clap::Args)]
#[command(mut_arg("hosts", |it| it.hide(true)))]
pub struct Args {
    /// What this machine's file calls the peer. With --fleet, its number will do [default: the whole port's last hour]
    #[arg(required_unless_present = "fleet")]
    crane: Option<String>,
    /// Draw the longest gap of this minute or second, such as `14:03`, `2027-01-04 14:03:20` or a time from the log
    #[arg(long, value_name = "TIME", value_parser = |text: &str| period(text, &ZonedDateTime::now()))]
    at: Option<Range<Timestamp>>,
    /// The most lines to print, which are the last
    #[arg(long, value_name = "N", default_value_t = 20, conflicts_with = "at")]
    lines: usize,
    /// Where to write the page [default: incident-DATE-TIME.html]
    #[arg(long, value_name = "FILE.html", requires_all = ["at", "crane"])]
    report: Option<PathBuf>,
    /// The endpoint's state directory [default: the package's, and each NAME.state here]
    #[arg(long, value_name = "DIRECTORY", conflicts_with = "fleet")]
    state: Option<PathBuf>,
    #[command(flatten)]
    port: port::Options,
    #[command(flatten)]
    remote: Remote,
}

/// A stored incident, and when it was.
struct Found {
    times: Range<Timestamp>,
    record: Record,
}

pub fn run(
    Args { crane, at, lines, report, state, port, remote }: Args,
) -> anyhow::Result<ExitCode> {
    if let Some(port) = port.open(&remote)? {
        return tell(&port, crane.as_deref(), at, lines, report);
    }
    ensure!(remote.targets()?.is_empty(), "this asks other machines only with --fleet");
    let crane = crane.context("name a crane, or give --fleet")?;
    let all = find(&crane, state.map_or_else(usual_directories, |it| vec![it]))?;
    let Some(at) = at else {
        all[all.len().saturating_sub(lines)..].iter().try_for_each(Found::print)?;
        return Ok(ExitCode::SUCCESS);
    };
    let then = all.iter().filter(|it| it.times.start < at.end && at.start <= it.times.end);
    let Some(longest) = then.clone().max_by_key(|it| it.record.incident.gap_ms) else {
        let starts = all.iter().map(|it| it.times.start);
        let nearest = starts.min_by_key(|it| it.duration_since(at.start).abs());
        let [asked, nearest] = [at.start, nearest.expect("there is one")].map(local);
        bail!("`{crane}` has no stored incident at {asked}; the nearest began at {nearest}");
    };
    then.into_iter().try_for_each(Found::print)?;
    longest.draw(report).map(|()| ExitCode::SUCCESS)
}

/// Prints the timeline of one crane, or of all. It succeeds with what it has, since a dead machine is the usual cause.
fn tell(
    port: &Port,
    crane: Option<&str>,
    at: Option<Range<Timestamp>>,
    lines: usize,
    report: Option<PathBuf>,
) -> anyhow::Result<ExitCode> {
    let crane = crane.map(|it| port.crane(it)).transpose()?;
    let since = crane.map_or(Timestamp::now().checked_sub(OF_A_PORT)?, |_| Timestamp::UNIX_EPOCH);
    let timeline = port.timeline(crane, &at.clone().unwrap_or(since..Timestamp::MAX))?;
    let all = &timeline.happenings;
    let shown = &all[if at.is_some() { 0 } else { all.len().saturating_sub(lines) }..];
    if shown.len() < all.len() {
        errln!(
            "{} left out; give --lines or --at",
            counted(all.len() - shown.len(), "earlier line")
        );
    }
    let width = shown.iter().map(|it| it.machine.len()).max().unwrap_or(0);
    for Happening { began, machine, text, length, cranes, .. } in shown {
        let length = match length {
            Length::None => String::new(),
            Length::Millis(ms) => format!("{ms} ms"),
            Length::Open => "no end".into(),
        };
        let whose = match (crane, cranes.first(), cranes.len()) {
            (None, Some(only), 1) => format!(", {only}"),
            (None, Some(_), count) => format!(", {}", counted(count, "crane")),
            _ => String::new(),
        };
        let began = began.to_zoned_datetime(TimeZone::system());
        let line =
            format!("{} {machine:width$} {length:>8}  {text}{whose}", began.strftime("%F %T%.3f"));
        outln!("{}", line.replace(char::is_control, " "))?;
    }
    timeline.doubts.iter().for_each(|it| errln!("warning: {it}"));
    if shown.is_empty() {
        errln!("the machines that answer have stored nothing of that time");
    }
    timeline.longest.and_then(Found::new).map(|it| it.draw(report)).transpose()?;
    Ok(ExitCode::SUCCESS)
}

/// A peer's incidents, oldest first. There is at least one.
fn find(peer: &str, directories: Vec<PathBuf>) -> anyhow::Result<Vec<Found>> {
    let stores = Vec::from_iter(directories.iter().map(|it| Store::in_state_directory(it)));
    let mut all = Vec::new();
    for store in &stores {
        let remedy = || format!("cannot read {store}; run this as root or as the service's user");
        all.extend(store.of_peer(peer).with_context(remedy)?.into_iter().filter_map(Found::new));
    }
    if all.is_empty() {
        let stores = Vec::from_iter(stores.iter().map(Store::to_string)).join(" or ");
        bail!(
            "there is no incident of `{peer}` in {stores}; a short gap is stored a second after its end, \
             and a desk stores its own under `CENTRE.HOST`. With --fleet, this asks all machines"
        );
    }
    all.sort_by_key(|it| it.times.start);
    Ok(all)
}

fn usual_directories() -> Vec<PathBuf> {
    let here = fs::read_dir(".").into_iter().flatten().flatten().map(|entry| entry.path());
    let is_default =
        |path: &PathBuf| path.extension().is_some_and(|it| it == "state") && path.is_dir();
    let here = here.filter(|path| is_default(path) || fs::read_dir(path.join("incidents")).is_ok());
    let of_services = env::var_os("STATE_DIRECTORY").unwrap_or(OF_THE_PACKAGE.into());
    // Whoever runs files of their own by hand may have no right to the services' directory.
    let mut all = Vec::from_iter(here);
    if all.is_empty() || fs::read_dir(PathBuf::from(&of_services).join("incidents")).is_ok() {
        all.retain(|it| fs::canonicalize(it).ok() != fs::canonicalize(&of_services).ok());
        all.push(of_services.into());
    }
    all
}

/// The minute or the second that a text names. A time of day is the last one before `now`, and any time with no offset
/// is in its zone.
fn period(text: &str, now: &ZonedDateTime) -> Result<Range<Timestamp>, &'static str> {
    let text = text.trim();
    let in_zone =
        |time: DateTime| Some(time.to_zoned_datetime(now.time_zone().clone()).ok()?.timestamp());
    let with_date = || in_zone(text.parse().ok()?);
    let of_day = || {
        let time: Time = text.parse().or_else(|_| format!("0{text}").parse()).ok()?;
        let date = if time <= now.time() { now.date() } else { now.date().yesterday().ok()? };
        in_zone(date.to_datetime(time))
    };
    let start = text.parse().ok().or_else(with_date).or_else(of_day);
    let after_hour = text.split_once(':').map(|(_, rest)| rest);
    let seconds = after_hour.map(|rest| if rest.get(2..3) == Some(":") { 1 } else { 60 });
    let period = start.zip(seconds).and_then(|(start, seconds)| {
        Some(start..start.checked_add(SignedDuration::from_secs(seconds)).ok()?)
    });
    period.ok_or("write a time such as 14:03, 2027-01-04 14:03:20 or 2027-01-04T13:03:20Z")
}

/// In a form that `--at` takes.
fn local(time: Timestamp) -> String {
    time.to_zoned_datetime(TimeZone::system()).strftime("%FT%T%.3f%:z").to_string()
}

impl Found {
    fn new(record: Record) -> Option<Self> {
        let began: Timestamp = record.incident.began.parse().ok()?;
        let lasted = SignedDuration::from_millis(record.incident.lasted_ms.try_into().ok()?);
        Some(Self { times: began..began.checked_add(lasted).ok()?, record })
    }

    fn draw(&self, report: Option<PathBuf>) -> anyhow::Result<()> {
        let began = self.times.start.to_zoned_datetime(TimeZone::system());
        let file =
            report.unwrap_or(began.strftime("incident-%Y%m%d-%H%M%S.html").to_string().into());
        let page = Page { record: &self.record, began: &local(self.times.start) };
        fs::write(&file, page.to_string())
            .with_context(|| format!("cannot write {}", file.display()))?;
        outln!("wrote {}", file.display())
    }

    fn print(&self) -> anyhow::Result<()> {
        let (began, incident) = (local(self.times.start), &self.record.incident);
        let who = Some(incident.in_control()).filter(|it| !it.is_empty());
        let who = who.map(|it| format!(" In control: {it}.")).unwrap_or_default();
        outln!("{began} {:>6} ms  {}{who}", incident.gap_ms, incident.cause.meaning())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_is_read_as_people_and_the_log_write_it() {
        let now: ZonedDateTime = "2027-01-04T10:00+08:00[+08:00]".parse().unwrap();
        let read = |text| {
            let Range { start, end } = period(text, &now).ok()?;
            Some(format!("{start} {}", end.duration_since(start).as_secs()))
        };
        for (text, meant) in [
            ("9:03", "2027-01-04T01:03:00Z 60"),
            ("14:03", "2027-01-03T06:03:00Z 60"),
            (" 09:03:00", "2027-01-04T01:03:00Z 1"),
            ("2026-12-01 14:03", "2026-12-01T06:03:00Z 60"),
            ("2026-12-01T14:03+01:00", "2026-12-01T13:03:00Z 60"),
            ("2026-12-01T14:03:20.500000Z", "2026-12-01T14:03:20.5Z 1"),
        ] {
            assert_eq!(read(text).as_deref(), Some(meant));
        }
        assert_eq!(["2026-12-01", "25:00", "noon", "14"].map(read), [None, None, None, None]);
    }
}
