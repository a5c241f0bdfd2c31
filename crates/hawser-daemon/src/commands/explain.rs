//! `hawser explain`

use std::ops::Range;
use std::path::PathBuf;
use std::process::ExitCode;
use std::{env, fs};

use anyhow::{Context, bail};
use jiff::civil::{DateTime, Time};
use jiff::tz::TimeZone;
use jiff::{SignedDuration, Timestamp, ZonedDateTime};

use crate::incidents::{Page, Record, Store};
use crate::outln;

/// The `StateDirectory` of the package's units.
const OF_THE_PACKAGE: &str = "/var/lib/hawser";
/// The incidents in a list, when no time is given.
const LISTED: usize = 20;

/// List a crane's gaps with their causes, and draw the seconds around one
///
/// It reads what this machine's endpoints have stored, so they need not be running. docs/monitoring.md has the causes.
#[derive(clap::Args)]
pub struct Args {
    /// What this machine's file calls the peer
    crane: String,
    /// Draw the longest gap of this minute or second, such as `14:03`, `2027-01-04 14:03:20` or a time from the log
    #[arg(long, value_name = "TIME", value_parser = |text: &str| period(text, &ZonedDateTime::now()))]
    at: Option<Range<Timestamp>>,
    /// Where to write the page [default: incident-DATE-TIME.html]
    #[arg(long, value_name = "FILE.html", requires = "at")]
    report: Option<PathBuf>,
    /// The endpoint's state directory [default: the package's, and each NAME.state here]
    #[arg(long, value_name = "DIRECTORY")]
    state: Option<PathBuf>,
}

/// A stored incident, and when it was.
struct Found {
    times: Range<Timestamp>,
    record: Record,
}

pub fn run(Args { crane, at, report, state }: Args) -> anyhow::Result<ExitCode> {
    let all = find(&crane, state.map_or_else(usual_directories, |it| vec![it]))?;
    let Some(at) = at else {
        all[all.len().saturating_sub(LISTED)..].iter().try_for_each(Found::print)?;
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
    let began = longest.times.start.to_zoned_datetime(TimeZone::system());
    let file = report.unwrap_or(began.strftime("incident-%Y%m%d-%H%M%S.html").to_string().into());
    let page = Page { record: &longest.record, began: &local(longest.times.start) };
    fs::write(&file, page.to_string())
        .with_context(|| format!("cannot write {}", file.display()))?;
    outln!("wrote {}", file.display())?;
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
             and a desk stores its own under `CENTRE.HOST`"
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
