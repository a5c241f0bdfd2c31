//! Refuses a scenario that makes no sense, naming the key and the remedy.

use std::ops::RangeInclusive;

use super::trace::Format;
use super::{
    Action, Also, ClockKeys, Direction, End, Fault, Group, Hop, HopKeys, OWN_GENERATION, Path,
    Radio,
};
use super::{MAIN_NAME, Scenario, ScenarioError, Shape, ThreadKeys, TrafficKeys};
use crate::adversary::lies;

type Checked = Result<(), ScenarioError>;

const SHARE: RangeInclusive<f64> = 0.0..=1.0;
const MILLIS: RangeInclusive<f64> = 0.0..=1e6;
const SECONDS: RangeInclusive<f64> = 1e-6..=1e7;
const MBIT: RangeInclusive<f64> = 1e-3..=1e6;
const PPS: RangeInclusive<f64> = 1e-3..=1e7;
const MOST_STREAMS: usize = 32;

/// A table of the file, as the prefix of its keys' names.
struct Table(String);

impl Table {
    fn require(&self, key: &str, holds: bool, remedy: &str) -> Checked {
        let key = format!("{}{key}", self.0);
        holds.then_some(()).ok_or_else(|| ScenarioError::Invalid { key, remedy: remedy.into() })
    }

    fn within(
        &self,
        key: &str,
        value: impl Into<Option<f64>>,
        range: RangeInclusive<f64>,
    ) -> Checked {
        let Some(value) = value.into().filter(|value| !range.contains(value)) else {
            return Ok(());
        };
        let (least, most) = range.into_inner();
        self.require(key, false, &format!("is {value}; make it from {least} to {most}"))
    }

    fn table(&self, name: impl std::fmt::Display) -> Self {
        Self(format!("{}{name}.", self.0))
    }
}

impl Scenario {
    /// Checks every value, and reads the trace files. A scenario that was parsed has passed this.
    pub fn check(&self) -> Checked {
        let top = Table(String::new());
        top.within("seconds", self.seconds, SECONDS)?;
        top.within("deadline_ms", self.deadline_ms, 1.0..=1e6)?;
        top.within("relay_sharers", self.relay_sharers.map(|count| count as f64), 1.0..=1e4)?;
        top.require("streams", !self.streams.is_empty(), "is empty; give at least one stream")?;
        top.require("paths", (1..=8).contains(&self.paths.len()), "must list 1 to 8 paths")?;
        for (i, group) in self.streams.iter().enumerate() {
            check_group(&top.table(format!("streams[{i}]")), group)?;
        }
        for (i, path) in self.paths.iter().enumerate() {
            let table = top.table(format!("paths[{i}]"));
            let unique = self.path_index(&path.name) == Some(i);
            table.require("name", unique, "is also an earlier path's; rename one")?;
            check_path(&table, path)?;
        }
        for (i, fault) in self.faults.iter().enumerate() {
            self.check_fault(&top.table(format!("faults[{i}]")), fault)?;
        }
        check_clock(&top.table("sender_clock"), &self.sender_clock)?;
        check_clock(&top.table("receiver_clock"), &self.receiver_clock)?;
        self.sender_thread
            .iter()
            .try_for_each(|it| check_thread(&top.table("sender_thread"), it))?;
        self.receiver_thread
            .iter()
            .try_for_each(|it| check_thread(&top.table("receiver_thread"), it))?;
        self.relay_thread.iter().try_for_each(|it| check_thread(&top.table("relay_thread"), it))?;
        top.within("transport.budget", self.transport.budget, 1.0..=1e3)?;
        top.within("transport.target_miss", self.transport.target_miss, 1e-12..=1.0)?;

        let (table, expect) = (top.table("expect"), &self.expect);
        table.within("from_s", expect.from_s, 0.0..=1e7)?;
        let remedy = "must be less than `seconds`, or no message would count";
        table.require("from_s", self.measured_from() < self.traffic_end(), remedy)?;
        let has_tcp = self.paths.iter().flat_map(|path| &path.radio).any(|radio| radio.tcp > 0);
        let remedy = "needs a `radio` with `tcp`";
        table.require("tcp_share", has_tcp || expect.tcp_share.is_none(), remedy)?;
        table.within("tcp_share", expect.tcp_share, SHARE)?;
        let remedy = "needs a stream with `adapts`";
        table.require("rate_share", self.adapts() || expect.rate_share.is_none(), remedy)?;
        table.within("rate_share", expect.rate_share, SHARE)?;
        table.within("on_time", expect.on_time, SHARE)?;
        table.within("worst_stream_on_time", expect.worst_stream_on_time, SHARE)?;
        table.within("healed_on_time", expect.healed_on_time, SHARE)?;
        table.within("wire_ratio", expect.wire_ratio, 0.0..=1e6)?;
        table.within("sender_ratio", expect.sender_ratio, 0.0..=1e6)?;
        table.within("air_ratio", expect.air_ratio, 0.0..=1e6)?;
        table.within("longest_gap_ms", expect.longest_gap_ms, MILLIS)?;
        table.within("p50_ms", expect.p50_ms, MILLIS)?;
        table.within("p99_ms", expect.p99_ms, MILLIS)?;
        table.within("resume_ms", expect.resume_ms, MILLIS)?;
        table.within("stall_ms", expect.stall_ms, MILLIS)?;
        table.within("heal_ms", expect.heal_ms, MILLIS)
    }

    fn check_fault(&self, table: &Table, fault: &Fault) -> Checked {
        table.within("at_s", fault.at_s, 0.0..=1e7)?;
        table.within("for_s", fault.for_s, SECONDS)?;
        table.within("every_s", fault.every_s, 1e-3..=1e7)?;
        let (mut relays, mut listener) = (0, None);
        if let Some(name) = fault.action.path() {
            let names: Vec<_> = self.paths.iter().map(|path| path.name.as_str()).collect();
            let remedy = format!("is \"{name}\"; use one of: {}", names.join(", "));
            table.require("path", names.contains(&name), &remedy)?;
            relays = self.path_index(name).map_or(0, |path| self.paths[path].relays);
            listener = self.path_index(name).and_then(|path| self.paths[path].listener());
        }
        let stream = fault.action.stream().map(|stream| stream as f64);
        table.within("stream", stream, 0.0..=(self.stream_count() - 1) as f64)?;
        if let Action::Lie { lie, .. } = &fault.action {
            let names: Vec<_> = lies::ALL.iter().map(|(name, _)| *name).collect();
            let droppable: Vec<_> = lies::DROPPABLE.iter().map(|(name, ..)| *name).collect();
            table.require(
                "lie",
                lies::named(lie).is_some(),
                &format!(
                    "must be one of {names:?}, or \"N% of X dropped\" with one of {droppable:?}"
                ),
            )?;
        }
        match fault.action {
            Action::Degrade { ref set, .. } => {
                let remedy = "cannot change during a run; give it in the path";
                table.require("set.shared", set.shared.is_none(), remedy)?;
                check_hop(&table.table("set"), set)
            }
            Action::Replay { ago_s, .. } => table.within("ago_s", ago_s, 1e-6..=600.0),
            Action::Garbage { pps, .. } => table.within("pps", pps, PPS),
            Action::Hold { hold_s, release_ms, .. } => {
                table.within("hold_s", hold_s, SECONDS)?;
                table.within("release_ms", release_ms, 1e-3..=1e6)
            }
            Action::Rival { end, stream, generation, ref cut, takes } => {
                let rivals = self.faults.iter().filter(
                    |it| matches!(it.action, Action::Rival { stream: s, .. } if s == stream),
                );
                let is_lone_console = end == End::Sender && rivals.count() == 1;
                let outranks = generation > OWN_GENERATION && fault.for_s.is_none();
                let remedy = "is for a sender's only rival, with generation 2 and no `for_s`";
                table.require("takes", !takes || (is_lone_console && outranks), remedy)?;
                let sender_listens = self.paths.iter().any(|it| it.listener() == Some(End::Sender));
                table.require(
                    "takes",
                    !(takes && sender_listens),
                    "needs paths without `sender_listens`",
                )?;
                table.require(
                    "every_s",
                    fault.every_s.is_none(),
                    "is not for a rival; add another",
                )?;
                let known = cut.iter().all(|name| self.path_index(name).is_some());
                table.require("cut", known, "must list names of paths")?;
                let at_the_other_end = |other: &Fault| matches!(other.action, Action::Rival { end: e, stream: s, .. } if s == stream && e != end);
                let remedy = "must be the same for all rivals of a stream";
                table.require("end", !self.faults.iter().any(at_the_other_end), remedy)
            }
            Action::StepClock { by_ms, .. } => table.within("by_ms", by_ms, -1e12..=1e12),
            Action::KillRelay { relay, .. }
            | Action::PauseRelay { relay, .. }
            | Action::Lie { relay, .. } => {
                let remedy = format!("is {relay}, but the path has {relays}, numbered from 0");
                table.require("relay", relay < relays, &remedy)
            }
            Action::ChangeAddress { end, .. } => {
                let remedy =
                    "is the end that listens on this path, so its address is fixed; use the other";
                table.require("end", listener != Some(end), remedy)
            }
            _ => Ok(()),
        }
    }
}

fn check_group(table: &Table, group: &Group) -> Checked {
    table.within("count", group.count as f64, 1.0..=1e6)?;
    check_traffic(table, &group.traffic)?;
    table.within("until_s", group.until_s, SECONDS)?;
    table.within("rate_times", group.rate_times, 1e-3..=1e3)?;
    let remedy = format!("has too many; a connection has {MOST_STREAMS} streams each way at most");
    let forward = 1 + group.also.iter().filter(|it| it.direction == Direction::Forward).count();
    table.require("also", forward.max(1 + group.also.len() - forward) <= MOST_STREAMS, &remedy)?;
    group.also.iter().enumerate().try_for_each(|(i, also)| {
        let table = table.table(format!("also[{i}]"));
        let taken = also.name == MAIN_NAME || group.also[..i].iter().any(|it| it.name == also.name);
        table.require("name", !taken, "is the main stream's or an earlier one's; rename it")?;
        check_also(&table, also)
    })
}

fn check_also(table: &Table, also: &Also) -> Checked {
    table.within("deadline_ms", also.deadline_ms, 1.0..=1e6)?;
    check_traffic(table, &also.traffic)?;
    let (table, expect) = (table.table("expect"), &also.expect);
    table.within("on_time", expect.on_time, SHARE)?;
    table.within("worst_stream_on_time", expect.worst_stream_on_time, SHARE)?;
    table.within("healed_on_time", expect.healed_on_time, SHARE)?;
    table.within("as_if_alone", expect.as_if_alone, SHARE)?;
    table.within("p99_ms", expect.p99_ms, MILLIS)?;
    table.within("longest_gap_ms", expect.longest_gap_ms, MILLIS)?;
    table.within("heal_ms", expect.heal_ms, MILLIS)?;
    table.within("stall_ms", expect.stall_ms, MILLIS)
}

fn check_traffic(table: &Table, keys: &TrafficKeys) -> Checked {
    table.within("pps", keys.pps, PPS)?;
    table.within("bytes", keys.bytes as f64, keys.min_bytes.unwrap_or(32) as f64..=65536.0)?;
    let steady = keys.shape == Shape::Steady;
    table.require("min_bytes", steady || keys.min_bytes.is_none(), "is for steady traffic only")?;
    table.require("adapts", !(steady && keys.adapts), "is for console traffic only")?;
    for (key, value, range) in [
        ("cameras", keys.cameras.map(|cameras| cameras as f64), 1.0..=1e3),
        ("fps", keys.fps, 1e-3..=1e4),
        ("keyframe_every_s", keys.keyframe_every_s, SECONDS),
        ("keyframe_times", keys.keyframe_times, 1.0..=1e3),
    ] {
        table.require(key, !steady || value.is_none(), "is for console traffic only")?;
        table.within(key, value, range)?;
    }
    let paired = keys.on_s.is_some() == keys.off_s.is_some();
    table.require("on_s", paired, "and `off_s` go together; give both or neither")?;
    table.within("on_s", keys.on_s, SECONDS)?;
    table.within("off_s", keys.off_s, 0.0..=1e7)
}

fn check_path(table: &Table, path: &Path) -> Checked {
    table.within("rate_mbit", path.rate_mbit, MBIT)?;
    table.within("queue_ms", path.queue_ms, MILLIS)?;
    table.within("min_delay_ms", path.min_delay_ms, MILLIS)?;
    table.within("min_delay_back_ms", path.min_delay_back_ms, MILLIS)?;
    table.within("mark_ms", path.mark_ms, MILLIS)?;
    table.within("mtu", f64::from(path.mtu), 576.0..=65535.0)?;
    table.within("shared_mtu", path.shared_mtu.map(f64::from), f64::from(path.mtu)..=65535.0)?;
    let shares = Hop::BOTH.into_iter().any(|hop| path.is_shared(hop));
    table.require("shared_mtu", shares || path.shared_mtu.is_none(), "needs a `shared` hop")?;
    let shared_radio = path.radio.as_ref().is_some_and(|radio| path.is_shared(radio.hop));
    table.require("radio", !shared_radio, "is on a `shared` hop; give it `sharers` instead")?;
    let direct = path.relays == 0 || !path.sender_listens;
    table.require("sender_listens", direct, "needs `relays = 0`")?;
    table.within("relays", path.relays as f64, 0.0..=1e3)?;
    path.radio.iter().try_for_each(|radio| check_radio(&table.table("radio"), radio))?;
    Hop::BOTH.into_iter().try_for_each(|hop| {
        let (table, keys) = (table.table(hop), path.hop(hop));
        table.require("delay_ms", keys.delay_ms.is_some(), "is missing; give the one-way delay")?;
        let timed = keys.fade_group.is_none() || keys.burst_ms.is_some();
        table.require("fade_group", timed, "needs `burst_ms`")?;
        check_hop(&table, keys)
    })
}

fn check_radio(table: &Table, radio: &Radio) -> Checked {
    for (key, given) in [
        ("capacity", radio.capacity.is_some()),
        ("swing", radio.swing.is_some()),
        ("stalls", radio.stalls.is_some()),
        ("dips", !radio.dips.is_empty()),
        ("buffer_ms", radio.buffer_ms.is_some()),
        ("discard_ms", radio.discard_ms.is_some()),
        ("sharers", radio.sharers() > 1),
        ("fifo", radio.fifo),
        ("tcp", radio.tcp > 0),
    ] {
        let remedy = "describes a bottleneck; give its capacity as `mean_mbit`";
        table.require(key, !given || radio.mean_mbit.is_some(), remedy)?;
    }
    table.within("mean_mbit", radio.mean_mbit, MBIT)?;
    table.within("buffer_ms", radio.buffer_ms, 1.0..=1e5)?;
    table.within("discard_ms", radio.discard_ms, 1.0..=1e6)?;
    table.within("sharers", radio.sharers() as f64, 1.0..=1e6)?;
    table.within("tcp", radio.tcp as f64, 0.0..=1e3)?;
    if let Some(swing) = radio.swing {
        table.within("swing.by", swing.by, SHARE)?;
        table.within("swing.every_ms", swing.every_ms as f64, 1.0..=1e7)?;
    }
    for dip in &radio.dips {
        table.within("dips.mbit", dip.mbit, MBIT)?;
        table.require("dips.until_ms", dip.from_ms < dip.until_ms, "must be after `from_ms`")?;
    }
    if let Some(stalls) = radio.stalls {
        table.within("stalls.every_ms", stalls.every_ms as f64, 2.0..=1e7)?;
        table.within(
            "stalls.mean_ms",
            stalls.mean_ms as f64,
            1.0..=stalls.every_ms as f64 / 2.0,
        )?;
    }
    for (key, file, format) in
        [("capacity", &radio.capacity, Format::Capacity), ("delays", &radio.delays, Format::Delays)]
    {
        if let Some(file) = file
            && let Err(error) = file.samples(format)
        {
            return table.require(key, false, &format!("names {file:?}, which {error}"));
        }
    }
    Ok(())
}

fn check_hop(table: &Table, hop: &HopKeys) -> Checked {
    table.within("delay_ms", hop.delay_ms, MILLIS)?;
    table.within("back_delay_ms", hop.back_delay_ms, MILLIS)?;
    table.within("rate_mbit", hop.rate_mbit, MBIT)?;
    table.within("jitter_ms", hop.jitter_ms, MILLIS)?;
    table.within("loss", hop.loss, SHARE)?;
    table.within("burst_ms", hop.burst_ms, 1e-3..=1e6)?;
    table.within("burst_packets", hop.burst_packets, 1.0..=1e6)?;
    let one_kind = hop.burst_ms.is_none() || hop.burst_packets.is_none();
    table.require("burst_ms", one_kind, "and `burst_packets` exclude each other; keep one")?;
    table.within("bucket_bytes", hop.bucket_bytes.map(f64::from), 1500.0..=1e9)?;
    table.within("real_mtu", hop.real_mtu.map(f64::from), 68.0..=65535.0)?;
    table.within("duplicate", hop.duplicate, SHARE)?;
    table.within("corrupt", hop.corrupt, SHARE)
}

fn check_thread(table: &Table, thread: &ThreadKeys) -> Checked {
    table.within("connections", thread.connections as f64, 1.0..=1e4)?;
    table.within("read_us", thread.read_us, 0.0..=1e4)?;
    table.within("packet_us", thread.packet_us, 0.0..=1e4)?;
    table.within("send_us", thread.send_us, 0.0..=1e4)?;
    table.within("message_us", thread.message_us, 0.0..=1e4)?;
    table.within("batch_us", thread.batch_us, 0.0..=1e4)?;
    table.within("work_ns", thread.work_ns, 0.0..=1e4)?;
    table.within("socket_kib", thread.socket_kib as f64, 1.0..=1e6)?;
    thread.preempted.iter().try_for_each(|preempted| {
        table.within("preempted.every_ms", preempted.every_ms, 0.01..=1e7)?;
        table.within("preempted.for_ms", preempted.for_ms, 0.0..=preempted.every_ms * 0.99)
    })
}

fn check_clock(table: &Table, clock: &ClockKeys) -> Checked {
    table.within("start_s", clock.start_s, 0.0..=4e9)?;
    table.within("drift_ppm", clock.drift_ppm, -1e5..=1e5)?;
    table.within("wall_ahead_ms", clock.wall_ahead_ms, -1e12..=1e12)?;
    table.within("claimed_error_ms", clock.claimed_error_ms, MILLIS)
}
