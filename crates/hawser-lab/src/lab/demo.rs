//! A short built-in lab, with output that needs no knowledge of the transport.

use std::fmt;

use super::{Plan, Progress, Summary};
use hawser_sim::report::Promise;
use hawser_sim::scenario::{Action, Fault, Scenario};
use hawser_sim::time::{self, SECOND};

/// What is about to happen.
pub const PROLOGUE: &str = "\
Two consoles each send 2,000 packets a second of control and video to their cranes, over three
emulated paths: fibre (8 ms), 5G (25 ms) and microwave (40 ms). Both radio paths lose 5% of their
packets, twenty at a time. Every packet is due within 60 ms. These are real processes and sockets.
";

/// If the emulator itself runs this late, the demo says that the machine was too busy.
const SPOILED_MS: f64 = 3.0;

/// What the demo plays.
pub fn plan() -> Plan {
    Plan::new(include_str!("demo.toml").parse().expect("the demo's scenario is valid"))
}

/// One second's line of the running commentary.
pub fn commentary(scenario: &Scenario, progress: Progress) -> String {
    let Progress { elapsed, delivered, lost } = progress;
    let news = scenario.faults.iter().filter_map(|fault| {
        let Fault { action, at_s, for_s, .. } = fault;
        let begins = time::seconds(*at_s) == elapsed;
        let ends = for_s.is_some_and(|for_s| time::seconds(at_s + for_s) == elapsed);
        match action {
            Action::KillRelay { path, .. } if begins => Some(format!("the {path} relay is killed")),
            Action::KillRelay { path, .. } if ends => {
                Some(format!("the {path} relay is back, empty"))
            }
            Action::Cut { path, .. } if begins => Some(format!("the {path} is cut, for good")),
            Action::KillSender { .. } if begins => Some("one console's sender is killed".into()),
            Action::KillSender { .. } if ends => Some("that sender starts afresh".into()),
            _ => None,
        }
    });
    let line = format!("{:>4} s {delivered:>8} delivered {lost:>5} lost", elapsed / SECOND);
    news.fold(line, |line, news| line + "   <- " + &news)
}

/// The verdict on each promise, for `Display`.
pub struct Promises<'a>(pub &'a Scenario, pub &'a Summary);

impl fmt::Display for Promises<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self(scenario, summary) = self;
        let report = &summary.report;
        for Promise { words, status, evidence } in report.promises(scenario) {
            writeln!(f, "{status:<7} {words}\n        {evidence}")?;
        }

        let (median, ratio) = (report.p50_ms, report.wire_ratio);
        write!(
            f,
            "\nThe median delay was {median:.0} ms, for {ratio:.1} bytes sent for each byte carried."
        )?;
        if summary.emulator_late_p99_ms > SPOILED_MS || summary.emulator_drops > 0 {
            let late = summary.emulator_late_p99_ms;
            write!(
                f,
                "\nThis machine was too busy to keep time: the paths ran {late:.0} ms late."
            )?;
        }
        report.write_outcome(f)
    }
}
