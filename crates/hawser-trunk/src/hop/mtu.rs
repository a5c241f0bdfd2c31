//! Finds the MTU of one direction of one hop, by Datagram PLPMTUD (RFC 8899). It needs no ICMP.
//!
//! Once a long datagram is lost, a trunk uses only sizes that an [`Ack`] of the other side has shown. A *probe* is
//! a datagram of padding that tests a size. A record that is too long travels in [`parts`](super::parts), so a size
//! that is too low costs a few headers, and no message.
//!
//! Sizes are in bytes, with IP and UDP headers. `journal/decisions/mtu-of-each-hop.md` has the measurements.
//!
//! [`Ack`]: hawser_wire::format::trunk::Ack

use std::collections::VecDeque;

use hawser_wire::format::hop::HopReport;
use hawser_wire::{MTU_RANGE, Rate, Time, TimeDelta, TokenClaims};

/// Every hop must pass this much. It is RFC 8899's BASE_PLPMTU.
pub const BASE_MTU: usize = 512;
/// The least MTU of IPv6, which nearly every narrow link passes. The search tries it first.
const LIKELY_MTU: usize = 1_280;
/// A size does not pass if it is lost this often in a row while shorter datagrams arrive. It is RFC 8899's MAX_PROBES.
const MAX_LOSSES: u32 = 3;
/// The least time between two Acks. It is under a tick, so that each tick's control packet can carry one.
pub const ACK_INTERVAL: TimeDelta = TimeDelta::from_millis(15);
/// A hop that takes longer than this for a probe gets none before a loss, since its heartbeats would wait behind it.
const CHEAP_PROBE: TimeDelta = TimeDelta::from_millis(5);
/// Probes use at most one part in this many of a hop's rate.
const PROBE_RATE_DIVISOR: u64 = 16;
/// A probe with no Ack is sent again after this long. The wait doubles, up to so many times, and so does that
/// between the probes which watch for a known MTU to rise.
const PROBE_TIMEOUT: TimeDelta = TimeDelta::from_millis(100);
const MAX_DOUBLINGS: u32 = 7;
/// The most datagrams that wait for an Ack. That covers an RTT of a second.
const MAX_AWAITED: usize = 64;

/// After so many black holes with no longer record arriving between them, probes do not show what passes. They then
/// count for nothing above a lower size, for a time that doubles with each further one.
const MAX_FALLS: u32 = 3;
const FIRST_HOLD: TimeDelta = TimeDelta::from_secs(30);

/// What a connection is configured to send on a hop, at most.
#[derive(Clone, Copy, Debug)]
pub struct HopLimits {
    pub rate: Rate,
    pub mtu: u16,
}

impl HopLimits {
    pub const MAX: Self = Self { rate: Rate(u64::MAX), mtu: *MTU_RANGE.end() };

    /// For what a server sends to the client with this token and report.
    pub fn of(claims: TokenClaims, report: &HopReport) -> Self {
        Self { rate: claims.rate.min(report.rate), mtu: report.mtu }
    }

    pub fn within(self, ceiling: Self) -> Self {
        Self { rate: self.rate.min(ceiling.rate), mtu: self.mtu.min(ceiling.mtu) }
    }
}

#[derive(Debug)]
pub struct MtuDiscovery {
    /// The largest size that is known to pass.
    mtu: usize,
    /// Nothing longer has been lost yet, so the configured MTU is used. Nearly every hop passes that, and parts would
    /// triple the loss of a path that is needed in its first round trip.
    is_trusted: bool,
    /// The least size above it that was lost, which bounds the search.
    too_long: Option<Lost>,
    /// The least size within it that was lost, with none as long arriving since. It may show a black hole.
    in_doubt: Option<Lost>,
    /// The size of the last black hole, and how many there have been since a record as long has arrived.
    falls: Option<Lost>,
    /// The most that the MTU may be after [`MAX_FALLS`], and until when.
    hold: Option<(usize, Time)>,
    /// A record has been split since the last probe.
    is_wanted: bool,
    /// The longest datagram of each [`ACK_INTERVAL`] that no Ack has covered yet. Oldest first.
    awaited: VecDeque<Sent>,
    /// The size of the newest of those, and the end of its interval. Most datagrams then need no look at them.
    newest_awaited: (usize, Time),
    probe: Option<Sent>,
    /// How many probes in a row have had no Ack.
    unanswered: u32,
    probe_at: Time,
    /// When a probe last had little ahead of it.
    had_room_at: Time,
}

#[derive(Clone, Copy, Debug)]
struct Sent {
    number: u64,
    size: usize,
    at: Time,
}

#[derive(Clone, Copy, Debug)]
struct Lost {
    size: usize,
    times: u32,
}

impl Default for MtuDiscovery {
    fn default() -> Self {
        Self {
            mtu: BASE_MTU,
            is_trusted: true,
            too_long: None,
            in_doubt: None,
            falls: None,
            hold: None,
            is_wanted: false,
            awaited: VecDeque::new(),
            newest_awaited: Default::default(),
            probe: None,
            unanswered: 0,
            probe_at: Time::default(),
            had_room_at: Time::default(),
        }
    }
}

impl MtuDiscovery {
    /// What it knows, for a trunk that replaces its own.
    pub fn renewed(&self) -> Self {
        let Self { mtu, is_trusted, too_long, .. } = *self;
        Self { mtu, is_trusted, too_long, ..Self::default() }
    }

    /// The most that a datagram may have, unless the configured MTU is lower.
    pub fn mtu(&self) -> usize {
        if self.is_trusted { usize::MAX } else { self.mtu }
    }

    /// Whether it uses the configured MTU, and the probe of that is still on its way.
    pub fn is_untested(&self) -> bool {
        self.is_trusted && self.probe.is_some()
    }

    /// The MTU, if one byte more is proved not to pass.
    pub fn limit(&self) -> Option<u16> {
        let is_proof = |it: Lost| it.size == self.mtu + 1 && it.times >= MAX_LOSSES;
        self.too_long.is_some_and(is_proof).then_some(self.mtu as u16)
    }

    /// Notes that a record did not fit.
    pub fn handle_split(&mut self) {
        self.is_wanted = true;
    }

    /// Notes a datagram that is no probe.
    pub fn handle_sent(&mut self, now: Time, number: u64, size: usize) {
        if size <= BASE_MTU
            || (size <= self.newest_awaited.0
                && now < self.newest_awaited.1
                && !self.awaited.is_empty())
        {
            return;
        }
        let has_room = self.awaited.len() < MAX_AWAITED;
        match self.awaited.back_mut().filter(|last| now - last.at < ACK_INTERVAL) {
            Some(last) if size > last.size => (last.number, last.size) = (number, size),
            None if size > BASE_MTU && has_room => {
                self.awaited.push_back(Sent { number, size, at: now });
            }
            _ => {}
        }
        self.newest_awaited =
            self.awaited.back().map(|it| (it.size, it.at + ACK_INTERVAL)).unwrap_or_default();
    }

    /// Of the datagrams up to the number `newest`, the `longest` that has arrived since the last Ack has this size.
    pub fn handle_ack(&mut self, now: Time, newest: u64, longest: usize) {
        self.hold.take_if(|it| it.1 <= now);
        let longest = self.within_hold(longest);
        if longest > self.mtu {
            if self.limit().is_some() {
                self.probe_at = Time::default();
            }
            self.mtu = longest;
            // The bound may have been lost by chance, so it is tried again.
            self.too_long =
                self.too_long.filter(|it| it.size > longest).map(|it| Lost { times: 0, ..it });
        }
        self.in_doubt.take_if(|it| it.size <= longest);

        let probe = self.probe.take_if(|it| it.number <= newest);
        if probe.is_some() {
            self.unanswered = 0;
        }
        let covered = self.awaited.partition_point(|it| it.number <= newest);
        let has_record_passed = self.awaited.iter().take(covered).any(|it| it.size == longest)
            && probe.is_none_or(|it| it.size != longest);
        self.falls.take_if(|it| has_record_passed && it.size <= longest);
        let untried = self.awaited.iter().take(covered).filter(|_| self.is_trusted).chain(&probe);
        if let Some(size) = untried.map(|it| it.size).filter(|&size| size > self.mtu).min() {
            self.is_trusted = false;
            let before = self.too_long.filter(|it| it.size == size).map_or(0, |it| it.times);
            self.too_long = Some(Lost { size, times: before.saturating_add(1) });
        }
        let sizes = self.awaited.drain(..covered).chain(probe).map(|it| it.size);
        if let Some(size) = sizes.filter(|size| (longest + 1..=self.mtu).contains(size)).min() {
            let before = self.in_doubt.unwrap_or(Lost { size, times: 0 });
            self.in_doubt = Some(Lost { size: size.min(before.size), times: before.times + 1 });
        }
        // If this was no black hole, the long datagrams that are in flight soon raise the MTU again.
        if let Some(lost) = self.in_doubt.take_if(|it| it.times >= MAX_LOSSES) {
            (self.mtu, self.too_long) = (longest.max(BASE_MTU), Some(Lost { times: 1, ..lost }));
            (self.is_trusted, self.probe, self.probe_at) = (false, None, Time::default());
            self.note_fall(now, lost.size);
        }
    }

    fn note_fall(&mut self, now: Time, size: usize) {
        let times = self.falls.map_or(1, |it| it.times.saturating_add(1));
        self.falls = Some(Lost { size, times });
        if let Some(more) = times.checked_sub(MAX_FALLS) {
            // Records that are a little shorter may be dropped too. All of them still fit in two parts.
            let most = (size * 3 / 4).max(self.mtu);
            self.hold = Some((most, now + FIRST_HOLD * (1 << more.min(MAX_DOUBLINGS))));
        }
    }

    fn within_hold(&self, size: usize) -> usize {
        self.hold.map_or(size, |(most, _)| size.min(most))
    }

    /// Notes that `bytes` have been sent. Returns whether a probe should wait for them to leave: the short queue of a
    /// thin hop would drop it, and its size would seem too long. It waits for no longer than [`PROBE_TIMEOUT`].
    pub fn is_crowded(&mut self, now: Time, bytes: usize, limits: HopLimits) -> bool {
        let is_thin = limits.rate.time_for(limits.mtu.into()) > CHEAP_PROBE;
        if !is_thin || bytes <= BASE_MTU {
            self.had_room_at = now;
        }
        is_thin && bytes > BASE_MTU && now - self.had_room_at < PROBE_TIMEOUT
    }

    /// The size of the probe that is due, if one is. It must be sent with this packet `number`.
    pub fn poll_probe(&mut self, now: Time, number: u64, limits: HopLimits) -> Option<usize> {
        let backoff = |times: u32| PROBE_TIMEOUT * (1 << times.min(MAX_DOUBLINGS));
        if now < self.probe_at
            || self.probe.is_some_and(|it| now - it.at < backoff(self.unanswered))
        {
            return None;
        }
        let size = self.next_size(limits)?;
        let proof = self.too_long.filter(|_| self.limit().is_some());
        let pause = proof.map_or(TimeDelta::ZERO, |it| backoff(it.times));
        self.probe_at = now + pause.max(limits.rate.time_for(size) * PROBE_RATE_DIVISOR);
        self.unanswered += u32::from(self.probe.replace(Sent { number, size, at: now }).is_some());
        self.is_wanted = false;
        Some(size)
    }

    fn next_size(&self, limits: HopLimits) -> Option<usize> {
        let ceiling = self.within_hold(limits.mtu.into());
        // One loss is usual. After two, a probe stands in for a stream that has nothing more to send.
        if let Some(Lost { size, times: 2.. }) = self.in_doubt.filter(|_| self.awaited.is_empty()) {
            return Some(size).filter(|&size| size <= ceiling);
        }
        if self.mtu >= ceiling || (self.limit().is_some() && !self.is_wanted) {
            return None;
        }
        let size = match self.too_long {
            None if self.is_trusted && limits.rate.time_for(ceiling) > CHEAP_PROBE => return None,
            None => ceiling,
            Some(Lost { size, times: 0 }) => size,
            Some(Lost { size, .. }) if (self.mtu + 1..size).contains(&LIKELY_MTU) => LIKELY_MTU,
            Some(Lost { size, .. }) => (self.mtu + size).div_ceil(2),
        };
        Some(size.min(ceiling)).filter(|&size| size > self.mtu)
    }
}

#[cfg(test)]
mod tests {
    use hawser_wire::TICK;

    use super::*;

    /// In each tick it sends a record, perhaps a probe, and a short datagram. The Ack takes three ticks.
    struct Hop {
        discovery: MtuDiscovery,
        limits: HopLimits,
        now: Time,
        number: u64,
        acks: VecDeque<Option<(u64, usize)>>,
        rng: fastrand::Rng,
        loss: f64,
        probes: usize,
        passes_all_probes: bool,
        /// The records that were sent whole, and were too long.
        swallowed: usize,
    }

    impl Hop {
        fn new(rate: u64, loss: f64, seed: u64) -> Self {
            Self {
                discovery: MtuDiscovery::default(),
                limits: HopLimits { rate: Rate(rate), mtu: 1_500 },
                now: Time::default(),
                number: 0,
                acks: [None; 2].into(),
                rng: fastrand::Rng::with_seed(seed),
                loss,
                probes: 0,
                passes_all_probes: false,
                swallowed: 0,
            }
        }

        fn run(&mut self, ticks: usize, real_mtu: usize, record: usize) {
            for _ in 0..ticks {
                (self.now, self.number) = (self.now + TICK, self.number + 3);
                let size = record / record.div_ceil(self.discovery.mtu());
                if size < record {
                    self.discovery.handle_split();
                }
                self.discovery.handle_sent(self.now, self.number - 2, size);
                let probe = self.discovery.poll_probe(self.now, self.number - 1, self.limits);
                self.probes += usize::from(probe.is_some());
                self.swallowed += usize::from(size > real_mtu);
                let sizes = [size, 100].into_iter().chain(probe);
                let longest =
                    sizes.filter(|&it| it <= real_mtu && self.rng.f64() >= self.loss).max();
                let longest = longest.max(probe.filter(|_| self.passes_all_probes));
                let longest = longest.filter(|_| self.rng.f64() >= self.loss);
                self.acks.push_back(longest.map(|it| (self.number, it)));
                if let Some((newest, longest)) = self.acks.pop_front().flatten() {
                    self.discovery.handle_ack(self.now, newest, longest);
                }
            }
        }
    }

    const FAST: u64 = 40_000_000;

    #[test]
    fn a_link_of_the_configured_mtu_takes_one_probe() {
        let mut hop = Hop::new(FAST, 0.0, 0);
        hop.run(3, 1_500, 100);
        assert_eq!(hop.discovery.mtu, 1_500);
        hop.run(5_000, 1_500, 1_409);
        assert_eq!((hop.probes, hop.discovery.limit()), (1, None));
    }

    #[test]
    fn every_mtu_is_found_to_the_byte_and_no_record_is_lost_after_the_first_ack() {
        for (real_mtu, loss) in (BASE_MTU..1_500).flat_map(|it| [(it, 0.0), (it, 0.1)]) {
            let mut hop = Hop::new(FAST, loss, real_mtu as u64);
            while hop.discovery.is_trusted {
                hop.run(1, real_mtu, 100);
            }
            let is_found = (0..if loss > 0.0 { 1_000 } else { 75 }).any(|_| {
                hop.run(1, real_mtu, 1_500);
                hop.discovery.limit() == Some(real_mtu as u16)
            });
            assert!(is_found && hop.swallowed == 0, "{real_mtu} bytes at a loss of {loss}");
        }
    }

    #[test]
    fn a_black_hole_lasts_for_three_acks_and_the_mtu_rises_again_after_it() {
        let mut hop = Hop::new(FAST, 0.0, 0);
        hop.run(50, 1_500, 1_409);
        hop.run(3_000, 1_280, 1_409);
        assert_eq!((hop.swallowed, hop.discovery.limit()), (3 + 2, Some(1_280)));
        assert!(hop.probes < 25, "{}", hop.probes);
        hop.run(700, 1_500, 1_409);
        assert_eq!(hop.discovery.mtu, 1_500);
    }

    #[test]
    fn probes_that_pass_where_no_record_does_are_believed_ever_more_rarely_until_the_hop_heals() {
        let mut hop = Hop { passes_all_probes: true, ..Hop::new(FAST, 0.0, 0) };
        hop.run(50_000, 1_280, 1_409);
        assert!(hop.swallowed < 50, "{}", hop.swallowed);
        hop.run(50_000, 1_500, 1_409);
        assert_eq!(hop.discovery.mtu, 1_500);
    }

    #[test]
    fn rare_records_find_a_black_hole_too() {
        let mut hop = Hop::new(FAST, 0.0, 0);
        hop.run(50, 1_500, 100);
        for _ in 0..10 {
            hop.run(1, 1_280, 1_409);
            hop.run(50, 1_280, 100);
        }
        assert_eq!(hop.swallowed, 2);
    }

    #[test]
    fn silence_is_no_black_hole() {
        let mut hop = Hop::new(FAST, 0.0, 0);
        hop.run(50, 1_500, 1_409);
        hop.loss = 1.0;
        hop.run(500, 1_500, 1_409);
        assert_eq!((hop.discovery.mtu, hop.probes), (1_500, 1));
    }

    #[test]
    fn a_thin_hop_is_probed_only_after_a_loss() {
        let mut hop = Hop::new(100_000, 0.0, 0);
        hop.run(500, 1_280, 1_200);
        assert_eq!(hop.probes, 0);
        hop.run(3_000, 1_280, 1_409);
        assert_eq!((hop.discovery.limit(), hop.swallowed), (Some(1_280), 3));
    }
}
