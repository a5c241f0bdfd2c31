//! The protocol's own counters, for whoever tunes it. The checker never sees them.

use std::collections::BTreeMap;
use std::fmt;

use hawser_proto::{Alarm, ConnectionStats, Drops, RelayStats};
use serde::Serialize;

use crate::histogram::slot;
use crate::report::Report;
use crate::scenario::{Action, End, Scenario};
use crate::time::as_seconds;

/// Counters summed over all streams and all lives of their processes, warm-up included.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Diagnostics {
    /// Messages that a sender numbered, but put on no path.
    pub shed: u64,
    /// Messages that a sender numbered while it had paused their stream.
    pub paused: u64,
    /// Symbols that no path brought in time, and that FEC recovered.
    pub repaired: u64,
    /// How often a sender was woken by its timer.
    pub sender_wakeups: u64,
    /// How often a receiver was.
    pub receiver_wakeups: u64,
    /// How often an end asked to be woken at a time that had already come.
    pub spins: u64,
    /// Packets and equations that a receiver or a relay left out to bound its work.
    pub over_budget: u64,
    /// The processor time that the shared threads used.
    pub thread_busy_ns: u64,
    /// Datagrams that found a shared thread's socket full.
    pub socket_overflows: u64,
    /// Each path.
    pub paths: Vec<PathDiagnostics>,
    /// Datagrams dropped, by who dropped them and why.
    pub refusals: BTreeMap<String, u64>,
    /// Alarms raised.
    pub alarms: BTreeMap<String, u64>,
    /// Those of them that blame an honest relay, a least delay or a clock's rate.
    pub blaming_alarms: u64,
}

/// One path's counters.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct PathDiagnostics {
    /// Sources that senders sent.
    pub sources: u64,
    /// Repairs that senders sent.
    pub repairs: u64,
    /// Recoded datagrams that relays added.
    pub recoded: u64,
    /// Repairs and recoded datagrams that reached a receiver.
    pub arrived_repairs: u64,
    /// Those of them that told the decoder something new.
    pub useful_repairs: u64,
    /// Those of them that mixed a symbol already past its deadline.
    pub late_repairs: u64,
    /// Packets that an end has counted as lost on the path.
    pub missing: u64,
}

impl Diagnostics {
    pub(super) fn add_connection(&mut self, stats: &ConnectionStats) {
        self.shed += stats.senders.iter().map(|sender| sender.shed).sum::<u64>();
        self.paused += stats.senders.iter().map(|sender| sender.paused).sum::<u64>();
        self.repaired += stats.receivers.iter().map(|receiver| receiver.repaired).sum::<u64>();
        self.over_budget += stats.over_budget;
        for (index, theirs) in stats.paths.iter().enumerate() {
            let path = slot(&mut self.paths, index);
            path.sources += theirs.send.sources;
            path.repairs += theirs.send.repairs;
            path.arrived_repairs += theirs.recv.repairs;
            path.useful_repairs += theirs.recv.useful_repairs;
            path.late_repairs += theirs.recv.late_repairs;
            path.missing += theirs.recv.missing;
        }
    }

    pub(super) fn add_relay(&mut self, path: usize, stats: &RelayStats) {
        slot(&mut self.paths, path).recoded += stats.recoded;
        self.over_budget += stats.over_budget;
    }

    pub(super) fn add_drops(&mut self, who: impl fmt::Display, drops: &Drops) {
        for (reason, count) in drops.refused().filter(|(_, count)| *count > 0) {
            *self.refusals.entry(format!("{who}.{reason}")).or_default() += count;
        }
    }

    pub(super) fn add_wakeup(&mut self, end: End) {
        match end {
            End::Sender => self.sender_wakeups += 1,
            End::Receiver => self.receiver_wakeups += 1,
        }
    }

    pub(super) fn add_alarm(&mut self, scenario: &Scenario, alarm: Alarm) {
        let lies_on = |name: &str| {
            let mut actions = scenario.faults.iter().map(|fault| &fault.action);
            actions.any(|action| matches!(action, Action::Lie { path, .. } if path == name))
        };
        let blames = match alarm {
            Alarm::RelayQuarantined { path } | Alarm::StreamDropped { path } => {
                !lies_on(&scenario.paths[path].name)
            }
            Alarm::MinDelayContradicted { .. } | Alarm::DriftExceeded => true,
            _ => false,
        };
        self.blaming_alarms += u64::from(blames);
        *self.alarms.entry(alarm.to_string()).or_default() += 1;
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        self.shed += other.shed;
        self.repaired += other.repaired;
        self.sender_wakeups += other.sender_wakeups;
        self.receiver_wakeups += other.receiver_wakeups;
        self.spins += other.spins;
        self.over_budget += other.over_budget;
        self.thread_busy_ns += other.thread_busy_ns;
        self.socket_overflows += other.socket_overflows;
        self.blaming_alarms += other.blaming_alarms;
        for (index, theirs) in other.paths.iter().enumerate() {
            let path = slot(&mut self.paths, index);
            path.sources += theirs.sources;
            path.repairs += theirs.repairs;
            path.recoded += theirs.recoded;
            path.arrived_repairs += theirs.arrived_repairs;
            path.useful_repairs += theirs.useful_repairs;
            path.late_repairs += theirs.late_repairs;
            path.missing += theirs.missing;
        }
        for (ours, theirs) in
            [(&mut self.refusals, &other.refusals), (&mut self.alarms, &other.alarms)]
        {
            theirs.iter().for_each(|(name, count)| *ours.entry(name.clone()).or_default() += count);
        }
    }

    pub(crate) fn write(&self, f: &mut fmt::Formatter<'_>, report: &Report) -> fmt::Result {
        let sent = report.sent + report.also.values().map(|also| also.sent).sum::<u64>();
        let each = |count: u64| count as f64 / sent.max(1) as f64;
        writeln!(f, "The protocol's own counters, for each message:")?;
        writeln!(
            f,
            "  path           sources   repairs   recoded   of those that came: useful, late"
        )?;
        for (path, named) in self.paths.iter().zip(&report.paths) {
            let [sources, repairs, recoded] = [path.sources, path.repairs, path.recoded].map(each);
            let [useful, late] = [path.useful_repairs, path.late_repairs]
                .map(|count| count as f64 * 100.0 / path.arrived_repairs.max(1) as f64);
            write!(f, "  {:<13} {sources:>8.3} {repairs:>9.3} {recoded:>9.3}", named.name)?;
            writeln!(f, " {useful:>27.1}% {late:>5.1}%")?;
        }
        writeln!(
            f,
            "  messages      {:.4} decoded, {:.6} shed",
            each(self.repaired),
            each(self.shed)
        )?;
        let [sender, receiver] = [self.sender_wakeups, self.receiver_wakeups].map(each);
        writeln!(f, "  timers        {sender:.2} at the sender, {receiver:.2} at the receiver")?;
        if self.thread_busy_ns > 0 {
            let (cores, overflows) =
                (as_seconds(self.thread_busy_ns) / report.seconds, self.socket_overflows);
            writeln!(
                f,
                "  threads       {cores:.2} cores busy; {overflows} datagrams found a socket full"
            )?;
        }
        if self.spins > 0 {
            writeln!(f, "  spins         {} in all", self.spins)?;
        }
        if self.over_budget > 0 {
            writeln!(f, "  over budget   {} in all", self.over_budget)?;
        }
        for (what, counts) in [("refused", &self.refusals), ("alarm", &self.alarms)] {
            for (name, count) in counts {
                writeln!(f, "  {what:<13} {name}: {count} in all")?;
            }
        }
        Ok(())
    }
}
