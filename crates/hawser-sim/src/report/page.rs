//! A report as one page of HTML, which needs no script and fetches nothing.

use std::fmt::{self, Display, Formatter};

use hawser_chart::{Escaped, Figures, Head};

use super::chart::Chart;
use super::text::Grouped;
use super::{PathReport, Promise, PromiseStatus, Report};
use crate::scenario::{Direction, Scenario};
use crate::time::as_millis;

/// A run's page, for `Display`.
pub struct Page<'a> {
    /// What was played.
    pub scenario: &'a Scenario,
    /// What came of it.
    pub report: &'a Report,
    /// A sentence on how it was played, and how faithfully.
    pub driver: &'a str,
}

impl Display for Page<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { scenario, report, driver } = *self;
        let Report { streams, seconds, seed, .. } = report;
        let about = Escaped(&report.about);
        let (class, outcome) = if report.pass { ("kept", "PASS") } else { ("broken", "FAIL") };
        let plural = if *streams == 1 { "" } else { "s" };
        writeln!(f, "{}", Head(format_args!("{outcome}. {}", report.about)))?;
        writeln!(
            f,
            r#"<header><b class="badge {class}">{outcome}</b><div><h1>{about}</h1>
<p>{streams} stream{plural} for {seconds} s, seed {seed}. {}</p></div></header>"#,
            Escaped(driver)
        )?;
        for failure in &report.failures {
            writeln!(f, r#"<p class="failure">{}</p>"#, Escaped(failure))?;
        }
        self.write_figures(f)?;
        writeln!(f, "<figure>{}</figure>", Chart { scenario, report })?;
        self.write_promises(f)?;
        self.write_paths(f)?;
        let replay = Escaped(scenario);
        writeln!(
            f,
            "<details><summary>The scenario as played</summary><pre>{replay}</pre></details>"
        )
    }
}

impl Page<'_> {
    fn write_figures(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Report { sent, missed, left_out, worst_stream, p99_ms, .. } = *self.report;
        let report = self.report;
        // Rounded down, so that only a run with no miss shows 100%.
        let percent = |share: f64| format!("{:.3}%", (share * 1e5).floor() / 1e3);
        let counted = format!("{} of {} missed", Grouped(missed), Grouped(sent - left_out));
        let figures = [
            ("On time", percent(report.on_time), counted),
            (
                "Worst stream",
                percent(report.worst_stream_on_time),
                format!("stream {worst_stream}"),
            ),
            ("Median delay", format!("{:.1} ms", report.p50_ms), format!("99% in {p99_ms:.1} ms")),
            ("Longest gap", format!("{:.0} ms", report.longest_gap_ms), "in any stream".into()),
            ("Wire cost", format!("{:.2}×", report.wire_ratio), "the messages' bytes".into()),
        ];
        writeln!(f, "{}", Figures(&figures))?;
        if left_out > 0 {
            let count = Grouped(left_out);
            let early = self.scenario.expect.from_s.map(|from| format!("before {from} s, or "));
            let when = early.unwrap_or_default() + "around a kill or pause of their own end";
            let note = format!("{count} more were sent {when}, and count only in the chart.");
            writeln!(f, r#"<p class="note">{note}</p>"#)?;
        }
        Ok(())
    }

    fn write_promises(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "<h2>Promises</h2><ul>")?;
        for Promise { words, status, evidence } in self.report.promises(self.scenario) {
            let class = match status {
                PromiseStatus::Kept => "kept",
                PromiseStatus::Broken => "broken",
                PromiseStatus::Untested | PromiseStatus::Waived => "untested",
            };
            let word = status.to_string().to_lowercase();
            write!(f, r#"<li><b class="badge {class}">{word}</b>"#)?;
            writeln!(
                f,
                "<span>{}</span><small>{}</small></li>",
                Escaped(words),
                Escaped(evidence)
            )?;
        }
        writeln!(f, "</ul>")
    }

    fn write_paths(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "<h2>Paths</h2><figure><table><tr><th>Path<th>Least delay<th>Share of rates")?;
        writeln!(f, "<th>Share of bytes<th>Wire cost<th>Dropped<th>At a full queue")?;
        for (place, path) in self.report.paths.iter().enumerate() {
            let PathReport { name, wire_ratio, overflowed, .. } = path;
            let delay = as_millis(self.scenario.least_delay(place, Direction::Forward));
            let [rates, bytes, dropped] =
                [path.rate_share, path.byte_share, path.dropped].map(|share| share * 100.0);
            write!(f, r#"<tr><td><i class="path{place}"></i>{}<td>{delay} ms"#, Escaped(name))?;
            write!(f, "<td>{rates:.1}%<td>{bytes:.1}%<td>{wire_ratio:.2}×<td>{dropped:.2}%")?;
            writeln!(f, "<td>{}", Grouped(*overflowed))?;
        }
        writeln!(f, "</table></figure>")
    }
}
