//! Finds a relay that still carries a path, but far more slowly or with far more loss than is usual there.
//!
//! The initiator measures the path from end to end, so no relay's word counts. The same figures may come from the
//! crane's own radio, and two things tell those cases apart. While another connection of the trunk is as well as before, the
//! relay is not suspected. And a relay is called sick only once the path is better through the next one.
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

/// For each figure, the connection of a trunk that has been well for longest.
#[derive(Debug, Default)]
pub struct Witnesses([Testimony; FIGURES]);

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
        for (figure, (gauge, witness)) in self.gauges.iter_mut().zip(&mut witnesses.0).enumerate() {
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
        finding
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
        self.gauges.iter_mut().for_each(|it| *it = Gauge { usual: it.usual, ..Gauge::default() });
    }
}

fn in_margins(rtt: TimeDelta) -> f64 {
    rtt.as_secs_f64() / RTT_MARGIN.as_secs_f64()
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
        let added = |way: usize, count: fn(&LossCounters) -> u64| {
            count(&reading.counters[way]).saturating_sub(count(&first.counters[way]))
        };
        let value = match figure.checked_sub(1) {
            None => (added(0, |it| it.arrived).min(added(1, |it| it.arrived)) > 0)
                .then(|| in_margins(first.rtt)),
            Some(way) => {
                let missing = added(way, |it| it.missing);
                let packets = missing + added(way, |it| it.arrived);
                (packets >= LEAST_PACKETS
                    || (packets > 0 && added(way, |it| it.bursts) >= LEAST_BURSTS))
                    .then(|| missing as f64 / packets as f64 / LOSS_MARGIN)
            }
        };
        let ended = (*from, value.filter(|_| now - *from >= WINDOW)?);
        self.window = Some(new);
        Some(ended)
    }

    fn add(&mut self, from: Time, value: f64) {
        let usual = self.usual.get_or_insert(value);
        let (excess, was_well) = (value - *usual, self.suspicion == 0.0);
        *usual += excess * if excess < 0.0 { FALL } else { RISE };
        let step = (excess - 1.0).clamp(-MOST_FOR_A_WINDOW, MOST_FOR_A_WINDOW);
        self.suspicion = (self.suspicion + step).clamp(0.0, LEAVE_AT);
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
}
