//! A run's timeline: a row for each fault, and then panels that share its axis of time.

use std::fmt::{self, Display, Formatter};

use hawser_chart::{Panel, Series, Slot, Spells, Timeline};

use super::{Moment, Report};
use crate::link::capacity_mbit;
use crate::scenario::Scenario;
use crate::time::as_seconds;

/// A run's timeline, for `Display`.
pub(super) struct Chart<'a> {
    pub scenario: &'a Scenario,
    pub report: &'a Report,
}

impl Display for Chart<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { scenario, report } = self;
        let faults = scenario.faults.iter().map(|fault| {
            let active = scenario.active_times(fault);
            let times = active.iter().map(|it| as_seconds(it.start)..as_seconds(it.end));
            Spells { name: fault.action.to_string(), times: times.collect() }
        });
        let slots = report.timeline.iter().map(|&Moment { at_s, sent, .. }| Slot {
            times: at_s..at_s + as_seconds(scenario.slot()),
            heading: format!("{sent} sent from {at_s:.1} s"),
        });
        let timeline = Timeline {
            label: "Delay, misses, traffic, capacity, queueing and loss over time",
            seconds: scenario.seconds,
            slots: slots.collect(),
            spells: faults.filter(|fault| !fault.times.is_empty()).collect(),
            panels: self.panels().into(),
        };
        timeline.fmt(f)
    }
}

impl Chart<'_> {
    fn panels(&self) -> [Panel; 6] {
        let series = |name: &str, class: &str, value: &dyn Fn(&Moment) -> Option<f64>| {
            Series::new(name, class, self.report.timeline.iter().map(value))
        };
        let by_path = |value: &dyn Fn(&Moment, usize) -> Option<f64>| {
            let paths = self.report.paths.iter().enumerate();
            Vec::from_iter(paths.map(|(place, path)| {
                series(&path.name, &format!("line path{place}"), &|moment| value(moment, place))
            }))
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
            Panel::of_delays("Delay from send to delivery, ms", 130.0, deadline, delays),
            Panel::new("Packets that missed the deadline", 48.0, 10.0, misses),
            Panel::new("Traffic for each stream, Mbit/s", 90.0, 0.1, traffic),
            Panel::new(
                "Capacity for each stream, Mbit/s: mean, and lowest (faint)",
                90.0,
                0.1,
                capacity,
            ),
            Panel::new("Queueing delay, ms: mean, and longest (faint)", 90.0, 10.0, queueing),
            Panel::new("Loss on each path before repair, %", 90.0, 10.0, loss),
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
}
