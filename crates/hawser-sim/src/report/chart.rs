//! The timeline, as SVG: a row for each fault, and then panels that share its axis of time.

use std::fmt::{self, Display, Formatter};
use std::ops::Range;

use super::text::Escaped;
use super::{Moment, Report};
use crate::link::capacity_mbit;
use crate::scenario::{Fault, Scenario};
use crate::time::as_seconds;

const WIDTH: f64 = 920.0;
/// Where the plots are, between the labels of their scales and the right edge.
const PLOT: Range<f64> = 44.0..906.0;
const FAULT_ROW: f64 = 20.0;
/// The room above each panel, for its title and key.
const HEADING: f64 = 38.0;
/// About the width of a letter, for placing words that the browser has yet to measure.
const LETTER: f64 = 6.4;

/// A run's timeline, for `Display`.
pub(super) struct Chart<'a> {
    pub scenario: &'a Scenario,
    pub report: &'a Report,
}

/// One plot, with a scale from zero.
struct Panel {
    title: &'static str,
    height: f64,
    /// The scale reaches at least this far, so that a quiet run looks quiet.
    least_top: f64,
    series: Vec<Series>,
    /// A level to rule across it, and its name.
    limit: Option<(f64, String)>,
}

/// A value for each slot of the timeline; none where there was nothing to measure.
struct Series {
    name: String,
    class: String,
    values: Vec<Option<f64>>,
    /// The value of the worst stream or datagram in each slot, for a faint line. It may be empty.
    extremes: Vec<Option<f64>>,
}

impl Display for Chart<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let fires = |fault: &&Fault| self.scenario.active_times(fault).iter().next().is_some();
        let faults = Vec::from_iter(self.scenario.faults.iter().filter(fires));
        let panels = self.panels();
        let first = FAULT_ROW * faults.len() as f64;
        let bottom = first + panels.iter().map(|panel| HEADING + panel.height).sum::<f64>();
        let label = "Delay, misses, traffic, capacity, queueing and loss over time";
        writeln!(f, r#"<svg viewBox="0 0 {WIDTH} {}" aria-label="{label}">"#, bottom + 24.0)?;

        for (row, fault) in faults.iter().enumerate() {
            self.write_fault(f, fault, FAULT_ROW * row as f64)?;
        }
        let mut top = first;
        for panel in &panels {
            top += HEADING;
            for fault in &faults {
                self.write_spells(f, fault, "shade", top, panel.height)?;
            }
            self.write_panel(f, panel, top)?;
            top += panel.height;
        }
        for second in ticks(self.scenario.seconds, 10.0) {
            let (x, y) = (self.x(second), bottom + 18.0);
            writeln!(f, r#"<text class="middle" x="{x:.1}" y="{y}">{second} s</text>"#)?;
        }
        self.write_readings(f, &panels, first + HEADING..bottom)?;
        write!(f, "</svg>")
    }
}

impl Chart<'_> {
    fn panels(&self) -> [Panel; 6] {
        let series = |name: &str, class: &str, value: &dyn Fn(&Moment) -> Option<f64>| Series {
            name: name.into(),
            class: class.into(),
            values: self.report.timeline.iter().map(value).collect(),
            extremes: Vec::new(),
        };
        let by_path = |value: &dyn Fn(&Moment, usize) -> Option<f64>| {
            let paths = self.report.paths.iter().enumerate();
            Vec::from_iter(paths.map(|(place, path)| {
                series(&path.name, &format!("line path{place}"), &|moment| value(moment, place))
            }))
        };
        let panel = |title, height, least_top, series| Panel {
            title,
            height,
            least_top,
            series,
            limit: None,
        };
        let delivered = |moment: &Moment, delay| (moment.max_ms > 0.0).then_some(delay);
        let delays = vec![
            series("longest", "area longest", &|moment| delivered(moment, moment.max_ms)),
            series("99%", "area most", &|moment| delivered(moment, moment.p99_ms)),
            series("median", "line median", &|moment| delivered(moment, moment.p50_ms)),
        ];
        let misses = vec![series("missed", "area missed", &|moment| Some(moment.missed as f64))];
        let mbit = 8e-6 / as_seconds(self.scenario.slot()) / self.report.streams as f64;
        let traffic = by_path(&|moment, path| Some(moment.path_bytes[path] as f64 * mbit));
        let loss = by_path(&|moment, path| {
            (moment.path_bytes[path] > 0).then(|| moment.path_dropped[path] * 100.0)
        });
        let mut capacity = by_path(&|_, _| None);
        let mut queueing = by_path(&|moment, path| Some(moment.path_queueing[path]?.mean_ms));
        let longest = by_path(&|moment, path| Some(moment.path_queueing[path]?.max_ms));
        for (path, longest) in longest.into_iter().enumerate() {
            (capacity[path].values, capacity[path].extremes) = self.capacity(path);
            queueing[path].extremes = longest.values;
        }
        let deadline = self.scenario.deadline_ms;
        [
            Panel {
                limit: Some((deadline, format!("deadline, {deadline} ms"))),
                ..panel("Delay from send to delivery, ms", 130.0, deadline * 1.15, delays)
            },
            panel("Packets that missed the deadline", 48.0, 10.0, misses),
            panel("Traffic for each stream, Mbit/s", 90.0, 0.1, traffic),
            panel(
                "Capacity for each stream, Mbit/s: mean, and lowest (faint)",
                90.0,
                0.1,
                capacity,
            ),
            panel("Queueing delay, ms: mean, and longest (faint)", 90.0, 10.0, queueing),
            panel("Loss on each path before repair, %", 90.0, 10.0, loss),
        ]
    }

    /// The capacity of a path in each slot: the mean of the streams, and the lowest.
    fn capacity(&self, path: usize) -> (Vec<Option<f64>>, Vec<Option<f64>>) {
        let mut slots = vec![(0.0, f64::MAX); self.report.timeline.len()];
        for stream in 0..self.report.streams {
            let capacities = capacity_mbit(self.scenario, stream, path);
            for ((sum, lowest), mbit) in slots.iter_mut().zip(capacities) {
                (*sum, *lowest) = (*sum + mbit, lowest.min(mbit));
            }
        }
        let streams = self.report.streams as f64;
        slots.into_iter().map(|(sum, lowest)| (Some(sum / streams), Some(lowest))).unzip()
    }

    /// Its intervals as bars, and its name in the first if there is room, or else beside it.
    fn write_fault(&self, f: &mut Formatter<'_>, fault: &Fault, top: f64) -> fmt::Result {
        self.write_spells(f, fault, "fault", top, FAULT_ROW - 3.0)?;
        let name = fault.action.to_string();
        let width = LETTER * name.len() as f64 + 10.0;
        let bar = self.active_times(fault).next().unwrap_or(PLOT);
        let (x, class) = match bar {
            Range { start, end } if end - start >= width => (start + 5.0, "strong"),
            Range { start, .. } if start - PLOT.start >= width => (start - 5.0, "strong end"),
            Range { end, .. } => (end + 5.0, "strong"),
        };
        writeln!(
            f,
            r#"<text class="{class}" x="{x:.1}" y="{}">{}</text>"#,
            top + 13.0,
            Escaped(name)
        )
    }

    fn write_spells(
        &self,
        f: &mut Formatter<'_>,
        fault: &Fault,
        class: &str,
        y: f64,
        height: f64,
    ) -> fmt::Result {
        write!(f, r#"<path class="{class}" d=""#)?;
        for Range { start, end } in self.active_times(fault) {
            write!(f, "M{start:.1} {y}H{end:.1}v{height}H{start:.1}z")?;
        }
        writeln!(f, r#""/>"#)
    }

    fn write_panel(&self, f: &mut Formatter<'_>, panel: &Panel, top: f64) -> fmt::Result {
        let Range { start: left, end: right } = PLOT;
        writeln!(f, r#"<text class="title" x="{left}" y="{}">{}</text>"#, top - 10.0, panel.title)?;
        let mut x = right;
        for Series { name, class, .. } in panel.series.iter().rev() {
            x -= LETTER * name.chars().count() as f64;
            write!(f, r#"<text x="{x:.1}" y="{}">{}</text>"#, top - 10.0, Escaped(name))?;
            writeln!(f, r#"<path class="key {class}" d="M{:.1} {}h12"/>"#, x - 17.0, top - 14.0)?;
            x -= 32.0;
        }

        let values = panel.series.iter().flat_map(|s| s.values.iter().chain(&s.extremes));
        let most = values.flatten().fold(panel.least_top, |most, &value| most.max(value));
        let y = |value: f64| top + panel.height * (1.0 - value / most);
        // With under 2.5 steps, the first round number could lie above the top.
        for value in ticks(most, (panel.height / 24.0).max(2.5)) {
            let (x, y) = (left - 6.0, y(value));
            write!(f, r#"<path class="grid" d="M{left} {y:.1}H{right}"/>"#)?;
            writeln!(f, r#"<text class="end" x="{x}" y="{:.1}">{value}</text>"#, y + 4.0)?;
        }
        let faint = panel.series.iter().filter(|series| !series.extremes.is_empty());
        let faint = faint.map(|series| (format!("{} faint", series.class), &series.extremes));
        let plain = panel.series.iter().map(|series| (series.class.clone(), &series.values));
        for (class, values) in faint.chain(plain) {
            write!(f, r#"<path class="{class}" d=""#)?;
            let slots = Vec::from_iter(self.slots().zip(values));
            for run in slots.split(|(_, value)| value.is_none()).filter(|run| !run.is_empty()) {
                let steps = run.iter().map(|(slot, value)| (slot, y(value.unwrap_or(0.0))));
                if class.starts_with("area") {
                    write!(f, "M{:.1} {:.1}", run[0].0.start, y(0.0))?;
                    for (slot, y) in steps {
                        write!(f, "V{y:.1}H{:.1}", slot.end)?;
                    }
                    write!(f, "V{:.1}z", y(0.0))?;
                } else {
                    write!(f, "M")?;
                    for (slot, y) in steps {
                        write!(f, "{:.1} {y:.1} ", slot.start.midpoint(slot.end))?;
                    }
                    // So that a run of one slot shows as a dot.
                    write!(f, "h0")?;
                }
            }
            writeln!(f, r#""/>"#)?;
        }
        if let Some((level, name)) = &panel.limit {
            let (x, y) = (left + 4.0, y(*level));
            write!(f, r#"<path class="limit" d="M{left} {y:.1}H{right}"/>"#)?;
            writeln!(f, r#"<text class="limit" x="{x}" y="{:.1}">{name}</text>"#, y - 5.0)?;
        }
        Ok(())
    }

    /// A clear strip over each slot, which shows its figures when pointed at.
    fn write_readings(
        &self,
        f: &mut Formatter<'_>,
        panels: &[Panel],
        ys: Range<f64>,
    ) -> fmt::Result {
        for (index, (slot, moment)) in self.slots().zip(&self.report.timeline).enumerate() {
            let Range { start, end } = slot;
            write!(f, r#"<path class="slot" d="M{start:.1} {}H{end:.1}V{}"#, ys.start, ys.end)?;
            write!(f, r#"H{start:.1}z"><title>{} sent from {:.1} s"#, moment.sent, moment.at_s)?;
            for panel in panels {
                write!(f, "\n{}:", panel.title)?;
                for Series { name, values, extremes, .. } in &panel.series {
                    let round = |value: f64| (value * 10.0).round() / 10.0;
                    if let Some(value) = values[index] {
                        write!(f, "  {} {}", Escaped(name), round(value))?;
                    }
                    if let Some(&Some(extreme)) = extremes.get(index) {
                        write!(f, " ({})", round(extreme))?;
                    }
                }
            }
            writeln!(f, "</title></path>")?;
        }
        Ok(())
    }

    /// Where each slot of the timeline lies.
    fn slots(&self) -> impl Iterator<Item = Range<f64>> {
        let width = as_seconds(self.scenario.slot());
        self.report.timeline.iter().map(move |m| self.x(m.at_s)..self.x(m.at_s + width))
    }

    /// Where each of a fault's intervals lies. Even an instant is wide enough to see.
    fn active_times(&self, fault: &Fault) -> impl Iterator<Item = Range<f64>> {
        self.scenario.active_times(fault).iter().map(|active| {
            let [start, end] = [active.start, active.end].map(|time| self.x(as_seconds(time)));
            start..end.max(start + 1.5)
        })
    }

    fn x(&self, seconds: f64) -> f64 {
        PLOT.start + (PLOT.end - PLOT.start) * (seconds / self.scenario.seconds).min(1.0)
    }
}

/// Round numbers from zero up to `most`, in at most `steps` steps.
fn ticks(most: f64, steps: f64) -> impl Iterator<Item = f64> {
    let least = most / steps;
    let power = 10f64.powf(least.log10().floor());
    let mut round = [1.0, 2.0, 5.0].into_iter().map(|digit| digit * power);
    let step = round.find(|&step| step >= least).unwrap_or(10.0 * power);
    // Rounded, so that three tenths is not written with seventeen digits.
    (0..=(most / step) as u32).map(move |n| (f64::from(n) * step * 1e6).round() / 1e6)
}
