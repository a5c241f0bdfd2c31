//! How many packets a stream has, and its place in its thread's order.

use hawser_wire::{Priority, StreamId, Time, TimeDelta};

use super::lengths::Lengths;
use crate::StreamRank;

/// Most of the cost of a stream with fewer packets a second is its control packets, which a pause does not stop.
const MIN_PAUSED_RATE: u64 = 100;
/// A stream may be ahead of that rate by this much, and still be *slow*.
const BURST: TimeDelta = TimeDelta::from_secs(1);
/// A paused stream is slow again from here on. The gap keeps an uneven one from resuming with each count.
const SLOW_AGAIN: TimeDelta = TimeDelta::from_millis(800);
/// The same for having no place. A fast stream is further ahead after one tick, while it still counts as slow.
const SMALL_BURST: TimeDelta = TimeDelta::from_millis(150);
/// The time over which rates are averaged. Frames make a shorter one uneven.
const MEMORY: TimeDelta = TimeDelta::from_millis(100);
/// A message costs at least this share of a packet, although short ones share theirs.
const MESSAGE_COST: f64 = 0.5;
/// A peer can claim any numbers, so no more messages than this count for each packet.
const MOST_IN_A_PACKET: f64 = 256.0;

/// Where a stream stands in its thread's order.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Place {
    /// This share of the running load is in front of it.
    Running(f64),
    /// It is behind the line.
    Paused,
}

impl Default for Place {
    fn default() -> Self {
        Self::Running(0.0)
    }
}

/// A stream of either direction.
pub struct Paced<'a> {
    pub stream: StreamId,
    pub priority: Priority,
    /// The byte in its data packets, if this end receives it.
    pub tag: Option<u8>,
    /// All that it has numbered so far.
    pub messages: u64,
    pub pace: &'a mut Pace,
}

/// A leaky bucket of one stream's source packets.
#[derive(Debug, Default)]
pub struct Pace {
    /// When the bucket will be empty.
    empty_at: Time,
    /// All its packets so far, and when they last grew.
    packets: u64,
    counted_at: Option<Time>,
    lengths: Lengths,
    /// With none, it has its connection's.
    pub rank: Option<StreamRank>,
    place: Place,
    is_paused: bool,
    /// This end has put its whole connection aside.
    pub is_aside: bool,
    rates: Rates,
}

/// They are measured only while the thread is short of time.
#[derive(Debug, Default)]
struct Rates {
    /// When that was last done, and for how long without a break.
    at: Time,
    span: TimeDelta,
    /// The packets, the messages and the arrivals until then.
    counts: (u64, u64, u16),
    /// For each second, while it last ran.
    packets: f64,
    messages: f64,
    /// The packets a second that it asks for now.
    demand: f64,
}

impl Pace {
    /// Counts packets that were sent since the last ones. After a cut, a receiver learns of many at once.
    pub fn count_received(&mut self, now: Time, packets: u64) {
        let since = if packets > 0 { self.counted_at.replace(now) } else { None };
        self.packets = self.packets.wrapping_add(packets);
        self.fill([since.unwrap_or(now), now], packets as f64);
    }

    #[inline]
    pub fn count_message(&mut self, now: Time, packets: u64) {
        self.lengths.note(now, packets);
        self.count(now, packets);
    }

    /// Counts messages whose length is not known.
    pub fn count_skipped(&mut self, now: Time, messages: u64) {
        self.count(now, messages.saturating_mul(self.lengths.last()));
    }

    /// Notes the length of a message that is only numbered.
    pub fn sample(&mut self, now: Time, packets: u64) {
        self.lengths.note(now, packets);
        self.lengths.longest().into_iter().for_each(|it| self.limit_length(it));
    }

    /// See [`Lengths`].
    pub fn lengths(&self) -> &Lengths {
        &self.lengths
    }

    /// A paused stream's messages now take at most so many `packets` each.
    pub fn limit_length(&mut self, packets: u64) {
        let Rates { packets: before, messages, demand, .. } = &mut self.rates;
        let most = *messages * packets.max(1) as f64;
        if self.is_paused && most < *before {
            (*demand, *before) = (*demand * most / *before, most);
        }
    }

    #[inline]
    fn count(&mut self, now: Time, packets: u64) {
        self.packets = self.packets.wrapping_add(packets);
        self.fill([now; 2], packets as f64);
    }

    #[inline]
    fn fill(&mut self, [since, now]: [Time; 2], packets: f64) {
        let time = (TimeDelta::from_secs(1) / MIN_PAUSED_RATE).scaled(packets.min(u32::MAX.into()));
        self.empty_at = (self.empty_at.max(since) + time).min(now + BURST * 2);
        self.is_paused |= self.place == Place::Paused && !self.is_slow(now);
    }

    /// A slow stream runs wherever it stands. Returns whether this has paused or resumed it.
    pub fn set_place(&mut self, now: Time, place: Place) -> bool {
        let most = if self.is_paused { SLOW_AGAIN } else { BURST };
        let is_paused = place == Place::Paused && self.empty_at - now > most;
        self.place = place;
        std::mem::replace(&mut self.is_paused, is_paused) != is_paused
    }

    pub fn place(&self) -> Place {
        self.place
    }

    /// See [`Demand::place`](crate::connection::Demand::place).
    pub fn running_place(&self, now: Time) -> Option<f64> {
        let place = if let Place::Running(place) = self.place { place } else { 1.0 };
        (self.empty_at - now > SMALL_BURST && !self.is_paused).then_some(place)
    }

    /// A paused stream is not, until it is [given its place](Self::set_place) again.
    pub fn is_slow(&self, now: Time) -> bool {
        self.empty_at - now <= BURST && !self.is_paused
    }

    /// Whether this end has paused it.
    pub fn is_paused(&self) -> bool {
        self.is_paused || self.is_aside
    }

    /// Returns the packets a second that it asks for. A peer can claim any number at no cost. So they count only as far
    /// as packets have `arrived`, or, while it is asked to send none, as far as they did before.
    pub fn measure(&mut self, now: Time, messages: u64, arrived: Option<u16>) -> f64 {
        let rates = &mut self.rates;
        let since = (now - std::mem::replace(&mut rates.at, now)).max(TimeDelta::from_millis(1));
        let old =
            std::mem::replace(&mut rates.counts, (self.packets, messages, arrived.unwrap_or(0)));
        let shown = arrived.map_or(u64::MAX, |it| it.wrapping_sub(old.2).into());
        let counts = [self.packets.wrapping_sub(old.0).min(shown), messages.saturating_sub(old.1)];
        let [packets, messages] = counts.map(|it| it as f64 / since.as_secs_f64());
        let weight = since.as_secs_f64() / (rates.span.min(MEMORY) + since).as_secs_f64();
        // A long gap may have begun before the stream did, so the next measurement replaces its mean.
        rates.span = if since > MEMORY * 2 { TimeDelta::ZERO } else { rates.span + since };
        let average = |mean: &mut f64, latest: f64| *mean += weight * (latest - *mean);
        let load = |packets: f64, messages: f64| packets.max(messages * MESSAGE_COST);
        // After a pause, a received stream's packets take a round trip to come.
        if self.is_paused || packets * MOST_IN_A_PACKET < messages {
            let going_on = (messages / rates.messages.max(1.0)).min(1.25);
            let believed = messages.min(rates.packets * MOST_IN_A_PACKET);
            average(&mut rates.demand, load((rates.packets * going_on).max(packets), believed));
        } else {
            average(&mut rates.packets, packets);
            average(&mut rates.messages, messages);
            rates.demand = load(rates.packets, rates.messages);
        }
        let (demand, each) = (rates.demand, rates.packets / rates.messages.max(f64::EPSILON));
        // Its sender makes no packets that could be counted.
        if self.is_paused && arrived.is_some() {
            self.fill([now - since, now], counts[1] as f64 * each);
        }
        demand
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After how many milliseconds a stream behind the line is paused, if it has `packets` every `period`.
    fn paused_after(packets: u64, period: usize) -> Option<u64> {
        let mut pace = Pace::default();
        (0..10_000).step_by(period).find(|&millis| {
            let now = Time::default() + TimeDelta::from_millis(millis);
            pace.count(now, packets);
            pace.set_place(now, Place::Paused);
            pace.is_paused()
        })
    }

    #[test]
    fn a_stream_is_paused_once_it_is_fast_and_never_while_it_is_slow() {
        assert_eq!(paused_after(1, 10), None);
        assert_eq!(paused_after(99, 1_000), None);
        assert_eq!(paused_after(2, 1), Some(52));
    }

    #[test]
    fn short_messages_that_share_their_packets_count_while_it_runs_and_while_it_is_paused() {
        let (mut pace, mut now, mut messages) = (Pace::default(), Time::default(), 0);
        for (place, packets, more) in [(Place::default(), 100, 2_000), (Place::Paused, 0, 8_000)] {
            pace.set_place(now, place);
            let demands = [(); 40].map(|()| {
                (now, messages) = (now + TimeDelta::from_millis(25), messages + more);
                pace.count(now, packets);
                pace.measure(now, messages, None)
            });
            assert!((demands[39] / (20.0 * more as f64) - 1.0).abs() < 0.01, "{demands:?}");
        }
    }

    #[test]
    fn a_pause_lasts_until_the_stream_is_resumed() {
        let (mut pace, later) = (Pace::default(), Time::default() + TimeDelta::from_secs(60));
        for (now, is_paused) in [(Time::default(), true), (later, true), (later, false)] {
            pace.count(now, 1_000);
            pace.set_place(now, if is_paused { Place::Paused } else { Place::default() });
            pace.count(now + TimeDelta::from_secs(30), 0);
            assert_eq!(pace.is_paused(), is_paused);
            pace.empty_at = now;
        }
    }
}
