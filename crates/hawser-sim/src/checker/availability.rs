//! Whether some path was working at a given time, judged from the scenario alone.

use std::ops::Range;

use super::outage::Outages;
use crate::link::{self, LinkId};
use crate::scenario::{
    Action, ActiveTimes, BurstShape, Fault, Hop, HopKeys, Path, Playback, Radio, Room, Scenario,
    StreamRef,
};
use crate::time::{self, MILLI, Nanos};

/// How long a path is given to come back into use after a fault, unless joining it takes longer.
const SETTLING: Nanos = 500 * MILLI;
/// Even a silent stream must send about this often, to number its last losses in time.
const IDLE_DATAGRAMS_PER_SECOND: f64 = 40.0;
/// A path's own losses can silence it for a while. The checker holds that the paths worked only when
/// the chance of all of them being silent is below this.
pub(super) const NEGLIGIBLE: f64 = 1e-6;
/// The most queueing that is excused. The transport is told each hop's rate, so it can keep a deeper
/// queue from filling.
const MOST_QUEUE_MS: f64 = 50.0;
/// Losses must be reported in time on a hop that has this share of the rate that the transport is told, and
/// room for its control packets.
const LEAST_RATE_SHARE: f64 = 1.0 / 9.0;
const LEAST_RATE_MBIT: f64 = 0.25;

/// The longest that a receiver waits with a report.
const REPORT_INTERVAL: Nanos = 20 * MILLI;

/// A radio counts as stalled if it has under half its mean capacity for this many milliseconds.
const STALL_MS: u64 = 50;

/// What the scenario does to one stream's paths.
#[derive(Debug)]
pub(super) struct Availability {
    pub(super) paths: Vec<PathAvailability>,
    /// The messages a second that each path can count on, until the traffic stops.
    pps: f64,
    traffic_end: Nanos,
}

#[derive(Debug)]
pub(super) struct PathAvailability {
    /// The faults that harm it, each with the time that its queues need to drain afterwards.
    faults: Vec<(ActiveTimes, Nanos)>,
    /// The same for a [lower rate](lower_rate) that is too low for the stream. It excuses no late report of a loss.
    too_narrow: Vec<(ActiveTimes, Nanos)>,
    /// After each fall to a lower rate, the time until a perfect sender would have emptied the queue.
    falls: Vec<Range<Nanos>>,
    /// For each hop, its short fades in the stream's direction, if they are known.
    fades: [Option<Vec<Range<Nanos>>>; 2],
    /// Every host at the stream's ends can use it.
    reachable: bool,
    hops: [HopKeys; 2],
    radio: Option<Playback>,
    /// With full queues and the worst jitter.
    longest_delay: Nanos,
    /// How long it takes to come into use: two round trips, which both ends make to a relay at once.
    joining: Nanos,
}

impl Availability {
    pub(super) fn new(scenario: &Scenario, stream: StreamRef) -> Self {
        let (spec, main) = (scenario.stream(stream), stream.main);
        let paths = scenario.paths.iter().enumerate().map(|(index, path)| {
            let harmful = scenario.faults.iter().filter(|fault| {
                let harmless =
                    matches!(fault.action, Action::Replay { .. } | Action::Garbage { .. })
                        || fault.action.stream().is_some_and(|named| named != main);
                !harmless && fault.action.path() == Some(&path.name)
            });
            let hops = Hop::BOTH.map(|hop| *path.hop(hop));
            let longest = |hop: &HopKeys| {
                hop.longest_delay(spec.direction) + time::millis(path.queue_ms.min(MOST_QUEUE_MS))
            };
            let [near, far] = hops.map(|hop| hop.longest_round_trip());
            // Other flows can keep a shared queue full. A stream's own queue is no excuse.
            let shared_queue = path.radio.iter().filter(|r| r.fifo && r.sharers() + r.tcp > 1);
            let shared_queue = time::millis(shared_queue.map(Radio::buffer_ms).sum());
            let (mut slower, faults): (Vec<_>, Vec<_>) =
                harmful.partition(|fault| lower_rate(path, fault).is_some());
            let falls = falls(scenario, path, &slower);
            let times_rate = scenario.group(main).rate_times.unwrap_or(1.0);
            let needed_mbit = scenario.needed_mbit(stream, Room::ENOUGH) / times_rate;
            slower.retain(|fault| lower_rate(path, fault).is_some_and(|it| it.1 < needed_mbit));
            let link = |hop| LinkId { stream: main, path: index, hop, direction: spec.direction };
            let times = |faults: Vec<&Fault>| {
                let times = |fault| (scenario.active_times(fault), scenario.drain_time(fault));
                faults.into_iter().map(times).collect()
            };
            PathAvailability {
                joining: 2 * if path.relays == 0 { near + far } else { near.max(far) },
                faults: times(faults),
                too_narrow: times(slower),
                falls,
                fades: Hop::BOTH.map(|hop| link::short_fades(scenario, link(hop))),
                reachable: scenario.rivals_reach(main, index),
                radio: Playback::new(scenario, main, index),
                longest_delay: shared_queue + hops.iter().map(longest).sum::<Nanos>(),
                hops,
            }
        });
        let pps = if spec.traffic.off_s.is_some() { 0.0 } else { spec.traffic.pps };
        Self {
            paths: paths.collect(),
            pps: pps / scenario.paths.len() as f64,
            traffic_end: scenario.traffic_end(),
        }
    }

    /// How long ago an outage can have ended and still matter here.
    pub(super) fn memory(&self) -> Nanos {
        self.paths.iter().map(|path| path.joining).fold(SETTLING, Nanos::max)
    }

    /// Whether something that the sender sent within `times` surely reached the receiver within them.
    pub(super) fn some_path_worked(&self, times: Range<Nanos>, outages: &Outages) -> bool {
        let pps = if times.end < self.traffic_end { self.pps } else { 0.0 };
        let pps = pps.max(IDLE_DATAGRAMS_PER_SECOND);
        let whole = |path: &&PathAvailability| {
            let since = times.start.saturating_sub(SETTLING.max(path.joining));
            path.clear_of(path.faults.iter(), times.clone())
                .is_some_and(|clear| clear + path.joining <= times.start)
                && !outages.overlap(since..times.end)
                && !path.faults.iter().any(|(fault, _)| fault.overlaps(since..times.end))
        };
        let silences = self.paths.iter().filter(whole).map(|path| {
            let radio = path.radio.as_ref().map_or(0, |radio| radio_delay(radio, &times));
            let window = (times.end - times.start).saturating_sub(path.longest_delay);
            let window = window.saturating_sub(radio);
            let datagrams = (time::as_seconds(window) * pps).floor();
            let silence = path.hops.iter().zip(&path.fades).map(|(hop, fades)| {
                let by_chance = chance_of_silence(hop, hop.spoiled_share(), window, datagrams);
                let Some(fades) = fades else { return by_chance };
                // Each hop may take its half of the datagrams, and no more.
                let halves = path.hops.iter().filter(|hop| hop.spoiled_share() > 0.0).count();
                let left = (datagrams / halves as f64).floor() - faded(fades, &times, pps);
                let corrupt = hop.corrupt.unwrap_or(0.0);
                if left >= 1.0 { by_chance.min(corrupt.powf(left)) } else { by_chance }
            });
            let fades_with_others = path.hops.iter().any(|hop| hop.fade_group.is_some());
            (if window == 0 { 1.0 } else { silence.sum::<f64>().min(1.0) }, fades_with_others)
        });
        let (alone, together) = silences.fold((1.0, 1.0), |(alone, together), (chance, shared)| {
            if shared { (alone, chance.min(together)) } else { (alone * chance, together) }
        });
        alone * together < NEGLIGIBLE
    }
}

impl PathAvailability {
    /// Since when the path has been free of faults and their queues, if it is so throughout `times`.
    pub(super) fn clear_since(&self, times: Range<Nanos>) -> Option<Nanos> {
        self.clear_of(self.faults.iter().chain(&self.too_narrow), times)
    }

    fn clear_of<'a>(
        &self,
        faults: impl Iterator<Item = &'a (ActiveTimes, Nanos)>,
        times: Range<Nanos>,
    ) -> Option<Nanos> {
        let ends = faults.filter_map(|(fault, drain)| {
            fault.last_before(times.end).map(|active| active.end + drain)
        });
        let falls = self.falls.iter().filter(|fall| fall.start < times.end).map(|fall| fall.end);
        Some(ends.chain(falls).max().unwrap_or(0))
            .filter(|&clear| self.reachable && clear <= times.start)
    }
}

/// The hop's usual and lower rate, if `fault` only makes it slower than the transport is told, and within what
/// slow start is made for.
fn lower_rate(path: &Path, fault: &Fault) -> Option<(f64, f64)> {
    let Action::Degrade { hop, set, .. } = fault.action else { return None };
    let usual = path.hop_rate_mbit(hop);
    let mbit = set.rate_mbit.filter(|&it| it >= (usual * LEAST_RATE_SHARE).max(LEAST_RATE_MBIT))?;
    (set == HopKeys { rate_mbit: Some(mbit), ..HopKeys::default() }).then_some((usual, mbit))
}

/// A sender learns of a fall only by a report, a round trip later. Until then it may send at the usual rate, and
/// all of that leaves at the lower one. The rate may fall whenever one of the `slower` faults begins or ends.
/// But no queue outlasts the faults that came during the run, and the time that theirs need to drain.
fn falls(scenario: &Scenario, path: &Path, slower: &[&Fault]) -> Vec<Range<Nanos>> {
    let blind = (path.longest_round_trip() + REPORT_INTERVAL) as f64;
    let active = slower.iter().flat_map(|fault| scenario.active_times(fault).iter());
    let edges = active.flat_map(|active| [active.start, active.end]).filter(|&at| at > 0);
    let fall = |at| {
        let in_force = slower.iter().filter(|fault| scenario.active_times(fault).contains(at));
        let rates = in_force.filter_map(|fault| lower_rate(path, fault));
        let lasts = rates.map(|(usual, mbit)| (blind * usual / mbit) as Nanos).max()?;
        let drained = slower.iter().filter(|fault| fault.at_s > 0.0).filter_map(|fault| {
            Some(scenario.active_times(fault).last_before(at + 1)?.end + scenario.drain_time(fault))
        });
        Some(at..drained.max()?.min(at + lasts))
    };
    edges.filter_map(fall).collect()
}

/// The most datagrams that `fades` can take within `times`, of `pps` that come evenly.
fn faded(fades: &[Range<Nanos>], times: &Range<Nanos>, pps: f64) -> f64 {
    let later = &fades[fades.partition_point(|fade| fade.end <= times.start)..];
    let within = later.iter().take_while(|fade| fade.start < times.end);
    within.map(|fade| (time::as_seconds(fade.end - fade.start) * pps).ceil()).sum()
}

/// The most that a radio can add to the delay within `times`. It has no bound if the radio stalled
/// or lost everything then, or shortly before: a queue takes time to drain.
fn radio_delay(radio: &Playback, times: &Range<Nanos>) -> Nanos {
    let millis = times.start.saturating_sub(SETTLING) / MILLI..times.end / MILLI + 1;
    let level = |from| (from..from + STALL_MS).map(|ms| radio.level(ms)).sum::<f64>();
    if millis.clone().step_by(STALL_MS as usize).any(|from| level(from) < STALL_MS as f64 / 2.0) {
        return Nanos::MAX;
    }
    millis.map(|ms| radio.extra_delay(ms).unwrap_or(Nanos::MAX)).max().unwrap_or(0)
}

/// Roughly, and erring high, the chance that a hop which spoils `share` of its datagrams spoils all
/// the `datagrams` of `window`.
pub(super) fn chance_of_silence(hop: &HopKeys, share: f64, window: Nanos, datagrams: f64) -> f64 {
    let bursts = match (hop.burst_ms, hop.burst_packets) {
        _ if share == 0.0 => return 0.0,
        (Some(ms), _) => (time::as_millis(window) / ms).min(datagrams),
        (_, Some(run)) => datagrams / run,
        _ => return share.powf(datagrams),
    };
    let chained = share.powf(bursts.floor());
    match hop.burst_shape.unwrap_or_default() {
        BurstShape::Fixed => chained,
        BurstShape::Random => chained.max((-bursts * (1.0 - share)).exp()),
    }
}
