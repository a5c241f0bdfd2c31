//! An incident as one page of HTML.

use std::fmt::{self, Display, Formatter};

use hawser::Direction::{self, Receive, Send};
use hawser::recorder::{Packets, Step};
use hawser_chart::{Escaped, Figures, Head, Panel, Series, Slot, Spells, Timeline};

use super::Record;

/// An incident's page, for `Display`.
pub struct Page<'a> {
    pub record: &'a Record,
    /// When it began, as the reader's clock shows that.
    pub began: &'a str,
}

impl Display for Page<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Record { peer, incident, .. } = self.record;
        let title = format!("{peer} at {}", self.began);
        writeln!(f, "{}", Head(&title))?;
        let (title, cause) = (Escaped(title), incident.cause.meaning());
        writeln!(f, r#"<header><b class="badge broken">GAP</b><h1>{title}</h1></header>"#)?;
        writeln!(f, r#"<p class="failure">{cause}</p>"#)?;
        let or_none = |text: String| if text.is_empty() { "-".into() } else { text };
        let figures = [
            ("Longest gap", format!("{} ms", incident.gap_ms), "in either direction".into()),
            ("Lost from the peer", incident.lost.to_string(), "messages".into()),
            ("Lost to the peer", incident.sent_lost.to_string(), "or never confirmed".into()),
            ("In control", or_none(incident.in_control()), "when it began".into()),
            ("Paths down", or_none(incident.already_down.join(", ")), "before it began".into()),
        ];
        writeln!(f, "{}\n<figure>{}</figure>", Figures(&figures), self.timeline())?;
        let note = "Each loss is drawn at the time when this end learned of it.";
        writeln!(f, r#"<p class="note">{note}</p>"#)
    }
}

impl Page<'_> {
    fn timeline(&self) -> Timeline {
        let Record { incident, traced_ms, trace, .. } = self.record;
        let mut seconds = 0.0;
        let slots = Vec::from_iter(trace.steps.iter().map(|step| {
            let start = seconds;
            seconds += f64::from(step.ms) / 1e3;
            Slot { times: start..seconds, heading: format!("{} ms from {start:.2} s", step.ms) }
        }));
        let spells = |name: &str, ms: fn(&Step) -> u32| {
            let ends = trace.steps.iter().zip(&slots).filter(|(step, _)| ms(step) > 0);
            let times = ends.map(|(step, Slot { times, .. })| {
                (times.end - f64::from(ms(step)) / 1e3).max(0.0)..times.end
            });
            Spells { name: name.into(), times: times.collect() }
        };
        let began = (seconds - *traced_ms as f64 / 1e3).max(0.0);
        let whole = began..began + incident.lasted_ms as f64 / 1e3;
        let mut spells = vec![
            Spells { name: "the incident".into(), times: [whole].into() },
            spells("this end stalled", |it| it.stalled_ms),
            spells("the peer was not heard", |it| it.unheard_ms),
        ];
        spells.retain(|it| !it.times.is_empty());
        let label = "Messages, and each path's packets, loss and delay over time";
        Timeline { label, seconds: seconds.max(0.1), slots, spells, panels: self.panels() }
    }

    fn panels(&self) -> Vec<Panel> {
        let Record { trace, paths, deadline_ms, .. } = self.record;
        let per_second =
            |count: u16, step: &Step| Some(f64::from(count) * 1e3 / f64::from(step.ms.max(1)));
        let series = |name, class, value: &dyn Fn(&Step) -> Option<f64>| {
            Series::new(name, class, trace.steps.iter().map(value))
        };
        let by_path = |direction: Direction, value: &dyn Fn(Packets, &Step) -> Option<f64>| {
            Vec::from_iter(paths.iter().zip(&trace.paths).enumerate().map(
                |(place, (name, path))| {
                    let steps = path.iter().zip(&trace.steps);
                    let values = steps.map(|(it, step)| value(it[direction as usize], step));
                    Series::new(name, &format!("line path{place}"), values)
                },
            ))
        };
        let arrived = |it: Packets, step: &Step| per_second(it.arrived, step);
        let missing = |it: Packets, _: &Step| Some(it.missing.into());
        let delay = |it: Packets, _: &Step| (it.arrived > 0).then_some(it.delay_ms.into());
        let messages = vec![
            series("delivered here", "area most", &|it| per_second(it.received, it)),
            series("sent", "line median", &|it| per_second(it.sent, it)),
        ];
        let lost = vec![
            series("from the peer", "area missed", &|it| Some(it.lost.into())),
            series("to the peer", "line median", &|it| Some(it.sent_lost.into())),
        ];
        let deadline = (*deadline_ms).max(1) as f64;
        vec![
            Panel::new("Messages a second", 80.0, 10.0, messages),
            Panel::new("Messages lost", 48.0, 10.0, lost),
            Panel::new("From the peer: packets a second", 80.0, 10.0, by_path(Receive, &arrived)),
            Panel::new("From the peer: packets missing", 48.0, 10.0, by_path(Receive, &missing)),
            Panel::of_delays("From the peer: delay, ms", 80.0, deadline, by_path(Receive, &delay)),
            Panel::new("To the peer: packets missing", 48.0, 10.0, by_path(Send, &missing)),
            Panel::of_delays("To the peer: delay, ms", 80.0, deadline, by_path(Send, &delay)),
        ]
    }
}
