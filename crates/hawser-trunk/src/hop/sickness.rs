//! Finds a relay that still carries a path, but far more slowly or with far more loss than is usual there.
//!
//! The initiator measures the path from end to end, so no relay's word counts. The same figures may come from the
//! crane's own radio, and two things tell those cases apart. While another connection of the trunk is as well as before, the
//! relay is not suspected. And a relay is called sick only once the path is better through the next one.
//!
//! A light connection would need many seconds to measure its loss. It goes by the sum of its trunk's connections, once it has
//! had heavy loss of its own.
//!
//! `journal/decisions/sick-relays.md` has the measurements.

use std::net::SocketAddr;

use hawser_wire::replay::LossCounters;
use hawser_wire::{Time, TimeDelta};

/// Each figure is measured over windows of at least this long.
const WINDOW: TimeDelta = TimeDelta::from_millis(200);
/// A window of loss also needs so many packets, or else so many bursts. In fewer, one fade would look like heavy loss.
const LEAST_PACKETS: u64 = 300;
const LEAST_BURSTS: u64 = 6;
/// The *margins*: a round trip or a loss rate that is this far above the usual is bad. Figures are counted in them.
const RTT_MARGIN: TimeDelta = TimeDelta::from_millis(20);
const LOSS_MARGIN: f64 = 0.2;
/// The loss that is usual on a new path: the worst that the 99.9% promise covers.
const FIRST_USUAL_LOSS: f64 = 0.05;
/// Each window adds what it has above the margin to the suspicion, or takes off what it has below, but at most this much.
const MOST_FOR_A_WINDOW: f64 = 0.5;
/// So it takes a second or more to reach this, at which the relay is left.
const LEAVE_AT: f64 = 2.5;
/// A relay that is left for a failure of the path is judged too, from this suspicion on. An outage alone gives less.
const JUDGE_FROM: f64 = 0.75;
/// The verdict comes after so many windows at the next relay. The last was sick if they are within so much of the usual.
const VERDICT_WINDOWS: u32 = 5;
const WELL_WITHIN: f64 = 0.5;
/// One that was left on less evidence is sick if it fails again within the first time, after another has not for the second.
const RELAPSE_WITHIN: TimeDelta = TimeDelta::from_secs(3);
const WELL_FOR: TimeDelta = TimeDelta::from_secs(20);
/// The usual figure follows a better one within 10 s, and a worse one within 100 s.
const FALL: f64 = 1.0 / 50.0;
const RISE: f64 = 1.0 / 500.0;

/// For so long a bad sum counts, and so does a light connection's own bad sample.
const COUNTS_FOR: TimeDelta = TimeDelta::from_secs(2);

/// The round trip, the loss towards the peer, and the loss from it.
const FIGURES: usize = 3;

/// What an initiator knows of a path at one tick.
#[derive(Clone, Copy, Debug)]
pub struct PathReading {
    /// The newest delays of both directions of this path, added up. The clocks' offset cancels out.
    pub rtt: TimeDelta,
    /// Of its packets to the peer, and of those from it.
    pub counters: [LossCounters; 2],
}

/// What the connections of one trunk know of its relay.
#[derive(Debug, Default)]
pub struct Witnesses {
    /// For each figure, the one that has been well for longest.
    well: [Testimony; FIGURES],
    /// The loss of all of them, in each direction.
    sums: [Sum; 2],
    /// One of them has proved that the relay is sick.
    pub sick_until: Time,
}

#[derive(Debug, Default)]
struct Sum {
    /// The present window, and by how many margins its loss was above the usual, added up over its packets.
    from: Time,
    loss: Loss,
    excess: f64,
    suspicion: f64,
    added_at: Time,
    is_bad: bool,
}

/// What one direction's counters have gained.
#[derive(Clone, Copy, Debug, Default)]
struct Loss {
    packets: u64,
    missing: u64,
    bursts: u64,
}

#[derive(Clone, Copy, Debug, Default)]
struct Testimony {
    well_since: Time,
    /// When its last window began, and when the next is overdue.
    window_from: Time,
    until: Time,
}

pub enum Finding {
    /// The active relay should be left, if another can be used.
    Suspect,
    /// The path has become well by leaving this relay.
    Sick(SocketAddr),
}

pub struct Sickness {
    gauges: [Gauge; FIGURES],
    /// The relay that awaits its verdict, and the figure that was bad there.
    left: Option<(SocketAddr, usize)>,
    /// The last relay that was left while it was silent or slow, or after a bad window, and when.
    doubted: Option<(SocketAddr, Time)>,
    moved_at: Time,
    /// The last reading had a bad round trip.
    is_slow: bool,
    relapsed: Option<SocketAddr>,
    /// What it has yet to add to the trunk's sums, and until when its last bad sample counts in each direction.
    sample: Option<Window>,
    bad_until: [Time; 2],
}

/// One figure.
#[derive(Default)]
struct Gauge {
    /// It outlasts a change of relay.
    usual: Option<f64>,
    window: Option<Window>,
    /// The windows at this relay, and their mean.
    windows: u32,
    level: f64,
    suspicion: f64,
    /// Since when the suspicion has been zero, or has not.
    since: Time,
}

#[derive(Clone, Copy)]
struct Window {
    from: Time,
    /// The counters at its start, and the least round trip since.
    reading: PathReading,
}

impl Default for Sickness {
    fn default() -> Self {
        let usual = [None, Some(FIRST_USUAL_LOSS), Some(FIRST_USUAL_LOSS)];
        let gauge = |usual: Option<f64>| Gauge {
            usual: usual.map(|it| it / LOSS_MARGIN),
            ..Gauge::default()
        };
        Self {
            gauges: usual.map(gauge),
            left: None,
            doubted: None,
            moved_at: Time::default(),
            is_slow: false,
            relapsed: None,
            sample: None,
            bad_until: Default::default(),
        }
    }
}

impl Sickness {
    /// Call it at each tick. There is no `reading` while the figures say nothing of the relay.
    pub fn update(
        &mut self,
        now: Time,
        reading: Option<PathReading>,
        (relay, witnesses): (SocketAddr, &mut Witnesses),
    ) -> Option<Finding> {
        self.left.take_if(|it| it.0 == relay);
        let excess =
            reading.zip(self.gauges[0].usual).map(|(it, usual)| in_margins(it.rtt) - usual);
        self.is_slow = excess >= Some(1.0);
        let mut finding = self.relapsed.take().map(Finding::Sick);
        for (figure, (gauge, witness)) in
            self.gauges.iter_mut().zip(&mut witnesses.well).enumerate()
        {
            let Some((from, value)) = gauge.measure(now, figure, reading) else { continue };
            gauge.add(from, value);
            if gauge.suspicion == 0.0 && (gauge.since <= witness.well_since || now > witness.until)
            {
                let until = now + (now - from) + WINDOW;
                *witness = Testimony { well_since: gauge.since, window_from: from, until };
            }
            let is_cleared = (witness.well_since..=witness.window_from).contains(&gauge.since)
                && now <= witness.until;
            let is_due = |&mut (_, bad): &mut _| bad == figure && gauge.windows >= VERDICT_WINDOWS;
            match self.left.take_if(is_due) {
                Some((left, _)) if Some(gauge.level - WELL_WITHIN) <= gauge.usual => {
                    finding = Some(Finding::Sick(left));
                }
                // The fault is this end's own, or the peer's.
                Some(_) => (gauge.usual, gauge.suspicion) = (Some(gauge.level), 0.0),
                None if gauge.suspicion >= LEAVE_AT && !is_cleared => {
                    finding = finding.or(Some(Finding::Suspect));
                }
                None => {}
            }
        }
        finding.or(self.share_loss(now, reading, &mut witnesses.sums).then_some(Finding::Suspect))
    }

    /// Adds to the trunk's sums. Returns whether one is bad in a direction in which this connection is light and has lost much.
    fn share_loss(&mut self, now: Time, reading: Option<PathReading>, sums: &mut [Sum; 2]) -> bool {
        // While a verdict is awaited, the loss may be this connection's own.
        let Some(reading) = reading.filter(|_| self.left.is_none()) else {
            self.sample = None;
            return false;
        };
        let ended = self.sample.take_if(|it| now - it.from >= WINDOW);
        self.sample.get_or_insert(Window { from: now, reading });
        let mut is_accused = false;
        for (way, (sum, gauge)) in sums.iter_mut().zip(&self.gauges[1..]).enumerate() {
            let loss = ended.map(|it| Loss::between(&it.reading, &reading, way));
            if let Some((loss, usual)) = loss.filter(|it| it.packets > 0).zip(gauge.usual) {
                let excess = loss.in_margins() - usual;
                sum.add(now, loss, excess);
                if excess >= 1.0 {
                    self.bad_until[way] = now + COUNTS_FOR;
                }
            }
            let is_light = gauge.window.is_some_and(|it| now - it.from > WINDOW * 2);
            is_accused |= sum.is_bad && is_light && now < self.bad_until[way];
        }
        is_accused
    }

    /// The path goes through another relay from now on. The last one is given if it was left for a fault.
    pub fn handle_move(&mut self, now: Time, blamed: Option<SocketAddr>, is_silent: bool) {
        let came_at = std::mem::replace(&mut self.moved_at, now);
        let suspicions = self.gauges.iter().map(|it| it.suspicion).enumerate();
        let (figure, suspicion) =
            suspicions.max_by(|one, other| one.1.total_cmp(&other.1)).unwrap_or_default();
        if let Some(relay) = blamed {
            let is_relapse = |&(last, at): &(SocketAddr, Time)| {
                last == relay && came_at - at >= WELL_FOR && now - came_at <= RELAPSE_WITHIN
            };
            self.relapsed = self.doubted.filter(is_relapse).map(|it| it.0);
            self.doubted = (is_silent || self.is_slow || suspicion > 0.0).then_some((relay, now));
        }
        let is_judged = suspicion >= JUDGE_FROM && self.relapsed.is_none();
        let left = blamed.filter(|_| is_judged).map(|relay| (relay, figure));
        self.left = left.or(self.left);
        (self.sample, self.bad_until) = Default::default();
        self.gauges.iter_mut().for_each(|it| *it = Gauge { usual: it.usual, ..Gauge::default() });
    }
}

fn in_margins(rtt: TimeDelta) -> f64 {
    rtt.as_secs_f64() / RTT_MARGIN.as_secs_f64()
}

impl Loss {
    fn between(first: &PathReading, last: &PathReading, way: usize) -> Self {
        let added = |count: fn(&LossCounters) -> u64| {
            count(&last.counters[way]).saturating_sub(count(&first.counters[way]))
        };
        let missing = added(|it| it.missing);
        Self {
            packets: missing.saturating_add(added(|it| it.arrived)),
            missing,
            bursts: added(|it| it.bursts),
        }
    }

    fn fills_a_window(self) -> bool {
        self.packets >= LEAST_PACKETS || (self.packets > 0 && self.bursts >= LEAST_BURSTS)
    }

    fn in_margins(self) -> f64 {
        self.missing as f64 / self.packets as f64 / LOSS_MARGIN
    }
}

/// The suspicion after a window whose figure was `excess` above the usual.
fn suspicion_after(suspicion: f64, excess: f64) -> f64 {
    let step = (excess - 1.0).clamp(-MOST_FOR_A_WINDOW, MOST_FOR_A_WINDOW);
    (suspicion + step).clamp(0.0, LEAVE_AT)
}

impl Sum {
    fn add(&mut self, now: Time, loss: Loss, excess: f64) {
        if now - self.added_at > COUNTS_FOR {
            *self = Self { from: now, ..Self::default() };
        }
        self.added_at = now;
        self.loss.packets = self.loss.packets.saturating_add(loss.packets);
        self.loss.bursts = self.loss.bursts.saturating_add(loss.bursts);
        self.excess += excess * loss.packets as f64;
        if now - self.from >= WINDOW && self.loss.fills_a_window() {
            self.suspicion =
                suspicion_after(self.suspicion, self.excess / self.loss.packets as f64);
            // A busy connection leaves at `LEAVE_AT`, and takes most of the evidence with it.
            self.is_bad = self.suspicion >= LEAVE_AT - 2.0 * MOST_FOR_A_WINDOW;
            (self.from, self.loss, self.excess) = (now, Loss::default(), 0.0);
        }
    }
}

impl Gauge {
    /// Returns the start and the value of each window, when it ends.
    fn measure(
        &mut self,
        now: Time,
        figure: usize,
        reading: Option<PathReading>,
    ) -> Option<(Time, f64)> {
        let last = self.window.take();
        let reading = reading?;
        let goes_on = |it: &Window| {
            (0..2).all(|way| it.reading.counters[way].next <= reading.counters[way].next)
        };
        let new = Window { from: now, reading };
        // A new session starts its counters again.
        let Window { from, reading: first } =
            self.window.insert(last.filter(goes_on).unwrap_or(new));
        first.rtt = first.rtt.min(reading.rtt);
        let losses = [0, 1].map(|way| Loss::between(first, &reading, way));
        let value = match figure.checked_sub(1) {
            None => losses.iter().all(|it| it.packets > it.missing).then(|| in_margins(first.rtt)),
            Some(way) => losses[way].fills_a_window().then(|| losses[way].in_margins()),
        };
        let ended = (*from, value.filter(|_| now - *from >= WINDOW)?);
        self.window = Some(new);
        Some(ended)
    }

    fn add(&mut self, from: Time, value: f64) {
        let usual = self.usual.get_or_insert(value);
        let (excess, was_well) = (value - *usual, self.suspicion == 0.0);
        *usual += excess * if excess < 0.0 { FALL } else { RISE };
        self.suspicion = suspicion_after(self.suspicion, excess);
        if self.windows == 0 || was_well != (self.suspicion == 0.0) {
            self.since = from;
        }
        self.windows = self.windows.saturating_add(1);
        self.level += (value - self.level) / f64::from(self.windows);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two connections share a trunk. Returns when the first suspects its relay, if their round trips rise at 2 s by
    /// so many ms. The second begins at `joins_at`.
    fn suspects_at(rises: [u64; 2], joins_at: u64) -> Option<u64> {
        let (mut ends, mut witnesses) =
            ([(); 2].map(|()| Sickness::default()), Witnesses::default());
        (0..8_000).step_by(20).find(|&ms| {
            let [first, _] = [0, 1].map(|end| {
                let rtt = TimeDelta::from_millis(50 + if ms >= 2_000 { rises[end] } else { 0 });
                let counters = [LossCounters { next: ms, arrived: ms, ..Default::default() }; 2];
                let reading = (end == 0 || ms >= joins_at).then_some(PathReading { rtt, counters });
                let (now, relay) =
                    (Time::default() + TimeDelta::from_millis(ms), ([192, 0, 2, 1], 1).into());
                ends[end].update(now, reading, (relay, &mut witnesses))
            });
            first.is_some()
        })
    }

    #[test]
    fn a_neighbour_that_stays_well_clears_the_relay_and_one_that_never_knew_it_well_does_not() {
        assert_eq!(suspects_at([60, 0], 0), None);
        assert_eq!(suspects_at([15, 15], 0), None);
        assert_eq!(suspects_at([30, 30], 0), Some(3_200));
        assert_eq!(suspects_at([30, 30], 2_300), Some(3_200));
    }

    /// Connections of one trunk send so many packets a tick, and from 4 s on lose so many of each 50. Returns when the
    /// first suspects its relay.
    fn suspects_loss_at(flows: &[(u64, u64)]) -> Option<u64> {
        let mut ends =
            Vec::from_iter(flows.iter().map(|_| (Sickness::default(), LossCounters::default())));
        let (mut witnesses, relay) = (Witnesses::default(), ([192, 0, 2, 1], 1).into());
        (0..30_000).step_by(20).find(|&ms| {
            let now = Time::default() + TimeDelta::from_millis(ms);
            let findings = ends.iter_mut().zip(flows).map(|((end, counters), &(packets, lost))| {
                for _ in 0..packets {
                    let (place, lost) = (counters.next % 50, if ms < 4_000 { 0 } else { lost });
                    counters.next += 1;
                    counters.arrived += u64::from(place >= lost);
                    counters.missing += u64::from(place < lost);
                    counters.bursts += u64::from(place + 1 == lost);
                }
                let reading = PathReading { rtt: RTT_MARGIN, counters: [*counters; 2] };
                end.update(now, Some(reading), (relay, &mut witnesses))
            });
            Vec::from_iter(findings)[0].is_some()
        })
    }

    #[test]
    fn a_light_connection_leaves_with_a_busy_neighbour_only_if_both_lose() {
        assert!(suspects_loss_at(&[(2, 20), (40, 20)]).is_some_and(|at| at < 6_000));
        assert_eq!(suspects_loss_at(&[(2, 0), (40, 20)]), None);
        assert_eq!(suspects_loss_at(&[(2, 20), (40, 0)]), None);
    }
}
