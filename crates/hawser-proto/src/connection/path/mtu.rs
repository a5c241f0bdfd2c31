//! Path MTU discovery, for a path that silently drops packets below its configured MTU.
//!
//! This follows Datagram PLPMTUD (RFC 8899): the probes are padded control packets, and reports confirm
//! them. It departs from it in one way. The configured MTU is used until it is seen to fail, on this
//! path or another, so a correctly configured connection is never probed.

use hawser_schedule::estimate::Feedback;
use hawser_wire::{TICK, Time, TimeDelta};

/// After this many reports in a row in which large packets were lost and smaller ones arrived, the
/// large size is probed...
const PROBE_AFTER: u32 = 2;
/// ...and after this many it is known not to pass.
const BLACK_HOLE_AFTER: u32 = 8;
/// The operator is told only after this many probes of that size were lost. The loss of data is no
/// proof, since an overloaded peer drops data and keeps control packets.
const PROVED_AFTER: u32 = 12;
/// The search sends one probe at each tick, until it has confirmed a size. Later it only watches for the
/// MTU to change.
const SLOW_PROBE_INTERVAL: TimeDelta = TimeDelta::from_millis(100);
/// Every third probe has the size that fails. The others add half of the range between the size that
/// passes and that one, then a quarter, and so on, down to nothing. A probe is never declared lost.
/// Each arrival narrows the range, and the next probe adds half of it again. So random loss only slows the search.
const FULL_SIZE_EVERY: u32 = 3;
const HALVINGS: u32 = 14;
/// The size that passes is forgotten unless it passes again within so many probes, because the MTU
/// may fall further.
const CONFIRM_WITHIN: u32 = 2 * FULL_SIZE_EVERY * HALVINGS;
/// A stream's sources are shorter than its repairs, by less than this.
const SIMILAR_BYTES: usize = 64;
/// An IPv6 header is this many bytes longer than an IPv4 one, and the hop behind a relay may need it.
const IPV6_ROOM: usize = 20;

/// Sizes are in bytes, with IP and UDP headers.
#[derive(Debug)]
pub struct MtuDiscovery {
    configured: usize,
    messages_are_fragmented: bool,
    search: Option<Search>,
}

/// Lasts from the first loss of a large packet until one of that size arrives.
#[derive(Debug)]
struct Search {
    fails: usize,
    passes: usize,
    /// The largest size that has passed since `passes` was last confirmed or replaced.
    passed_lately: usize,
    /// How many reports have shown the loss of a packet of the size that fails.
    failures: u32,
    /// How many of them showed the loss of a probe.
    lost_probes: u32,
    probes: u32,
    /// How many had been sent when `passes` last rose.
    rose_at: u32,
    next_probe: Time,
}

impl Search {
    fn new(fails: usize, passes: usize) -> Self {
        let next_probe = Time::default();
        Self {
            fails,
            passes,
            passed_lately: passes,
            failures: 1,
            lost_probes: 0,
            probes: 0,
            rose_at: 0,
            next_probe,
        }
    }
}

impl MtuDiscovery {
    pub fn new(configured: usize) -> Self {
        Self { configured, messages_are_fragmented: false, search: None }
    }

    /// Once messages are fragmented to fit some path, they no longer test the others. So each path is then
    /// probed until a large packet passes.
    pub fn set_messages_are_fragmented(&mut self, are_fragmented: bool) {
        if are_fragmented && !self.messages_are_fragmented {
            let search = self.search.get_or_insert(Search::new(self.configured - IPV6_ROOM, 0));
            search.failures = search.failures.max(PROBE_AFTER);
        }
        self.messages_are_fragmented = are_fragmented;
    }

    pub fn handle_feedback(&mut self, feedback: &Feedback) {
        let Feedback { largest_covered, largest_arrived, largest_control, .. } = *feedback;
        self.search.take_if(|search| largest_arrived >= search.fails);
        if largest_arrived == 0 {
            return;
        }
        // A path that has lost a repair may then be given only sources. Their loss must start the probes too.
        self.search.take_if(|search| {
            search.failures < PROBE_AFTER
                && largest_covered > largest_arrived
                && (largest_covered + 1..largest_covered + SIMILAR_BYTES).contains(&search.fails)
        });
        if let Some(search) = &mut self.search {
            // What passed before the probes began may have passed before the MTU fell.
            if search.failures < PROBE_AFTER {
                (search.passes, search.passed_lately) = (0, 0);
            }
            if largest_arrived > search.passes {
                (search.passes, search.rose_at) = (largest_arrived, search.probes);
            }
            search.passed_lately = search.passed_lately.max(largest_arrived);
            search.failures =
                search.failures.saturating_add((largest_covered >= search.fails).into());
            search.lost_probes =
                search.lost_probes.saturating_add((largest_control >= search.fails).into());
        } else if largest_covered > largest_arrived {
            self.search = Some(Search::new(largest_covered, largest_arrived));
        }
    }

    /// The largest size that has passed, while a larger one is known to fail.
    pub fn limit(&self) -> Option<usize> {
        let search = self.search.as_ref().filter(|search| search.failures >= BLACK_HOLE_AFTER)?;
        Some(search.passes)
    }

    /// The [limit](Self::limit), once the probes have proved it.
    pub fn proved_limit(&self) -> Option<usize> {
        self.limit()
            .filter(|_| self.search.as_ref().is_some_and(|it| it.lost_probes >= PROVED_AFTER))
    }

    /// Whether a packet has been lost and none as large has arrived since.
    pub fn is_searching(&self) -> bool {
        self.search.is_some()
    }

    /// The size of the probe that is due, if one is.
    pub fn poll_probe(&mut self, now: Time) -> Option<usize> {
        let search = self.search.as_mut()?;
        if search.failures < PROBE_AFTER || now < search.next_probe {
            return None;
        }
        search.probes = search.probes.wrapping_add(1);
        let fast = search.probes < CONFIRM_WITHIN;
        search.next_probe = now + if fast { TICK * 3 / 4 } else { SLOW_PROBE_INTERVAL };
        if search.probes.is_multiple_of(CONFIRM_WITHIN) && search.passed_lately > 0 {
            search.passes = std::mem::take(&mut search.passed_lately);
        }
        if search.failures < BLACK_HOLE_AFTER || search.probes.is_multiple_of(FULL_SIZE_EVERY) {
            return Some(search.fails);
        }
        let halvings = 1 + search.probes.wrapping_sub(search.rose_at).wrapping_sub(1) % HALVINGS;
        Some(search.passes + ((search.fails - search.passes) >> halvings))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lost_data_alone_is_not_reported_as_a_lower_mtu_but_lost_probes_are() {
        let mut mtu = MtuDiscovery::new(1_400);
        let report = |largest_control| Feedback {
            largest_covered: 1_300,
            largest_arrived: 100,
            largest_control,
            ..Feedback::default()
        };
        (0..100).for_each(|_| mtu.handle_feedback(&report(100)));
        assert_eq!(mtu.proved_limit(), None);
        (0..PROVED_AFTER).for_each(|_| mtu.handle_feedback(&report(1_300)));
        assert_eq!(mtu.proved_limit(), Some(100));
    }

    fn report(largest_covered: usize, largest_arrived: usize) -> Feedback {
        Feedback { largest_covered, largest_arrived, ..Feedback::default() }
    }

    #[test]
    fn lost_sources_start_the_probes_after_a_lost_repair() {
        let mut mtu = MtuDiscovery::new(1_400);
        [1_299, 1_293, 1_293].iter().for_each(|&lost| mtu.handle_feedback(&report(lost, 190)));
        assert_eq!(mtu.poll_probe(Time::default()), Some(1_293));
    }

    #[test]
    fn a_size_that_passed_just_before_the_mtu_fell_is_not_the_limit() {
        let mut mtu = MtuDiscovery::new(1_400);
        mtu.handle_feedback(&report(1_299, 1_293));
        (0..BLACK_HOLE_AFTER).for_each(|_| mtu.handle_feedback(&report(1_299, 190)));
        assert_eq!(mtu.limit(), Some(190));
    }

    /// Each probe is reported three ticks later.
    #[test]
    fn the_search_halves_its_range_in_each_round_trip() {
        let (mut mtu, mut in_flight) = (MtuDiscovery::new(1_400), vec![1_293; 3]);
        (0..BLACK_HOLE_AFTER).for_each(|_| mtu.handle_feedback(&report(1_293, 190)));
        for tick in 0..20 {
            let probe = in_flight.remove(0);
            mtu.handle_feedback(&report(probe, if probe <= 1_280 { probe } else { 190 }));
            in_flight.extend(mtu.poll_probe(Time::default() + TICK * tick));
        }
        assert!(mtu.limit() > Some(1_200), "{:?}", mtu.limit());
    }
}
