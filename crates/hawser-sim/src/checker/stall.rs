//! Measures for how long a stream delivered nothing although it could have.
//!
//! A stall is a run of missed messages. It is timed on each path that is fast enough, from when that
//! path and both ends were working. It counts once chance can no longer explain it: the path has
//! had time for all handshakes, and has then worked for several more messages.

use super::availability::{NEGLIGIBLE, PathAvailability, chance_of_silence};
use crate::scenario::{BurstShape, Direction, HopKeys, Room, Scenario, StreamRef};
use crate::time::{self, MILLI, Nanos};

/// An end must be silent for this long before another process may replace it.
pub(super) const TAKEOVER: Nanos = 150 * MILLI;
/// A hop must be silent for this long before an end takes its session for lost. Datagrams in
/// flight delay the start of that silence.
const SESSION_LOST: Nanos = 45 * MILLI;
/// The interval at which a handshake message is repeated.
const RETRY: Nanos = 20 * MILLI;
/// The most that losses like the port's excuse. A burst of 20 lasts this long, since requests are repeated
/// every 5 ms after the first 100.
const ONE_BURST: Nanos = 200 * MILLI;
/// How often the handshakes cross each hop: two round trips for the hop's own, two from end to end,
/// and one way for the first clock sample.
const CROSSINGS: usize = 9;
/// With more retries than this, which is a minute's worth, a path is taken not to work.
const MOST_RETRIES: usize = 3_000;
/// The missed messages must span this long, since a sender needs time to see that a path has failed.
const LEAST_EVIDENCE: Nanos = 100 * MILLI;
/// A pause between two messages adds no more than this to that span.
const LONGEST_GAP: Nanos = 50 * MILLI;
/// The most bytes of a datagram that are not its message's (`docs/protocol.md`, "Limits").
const OVERHEAD: usize = 200;

/// Follows one stream's messages in the order of their sending.
#[derive(Debug)]
pub(super) struct Stalls {
    paths: Vec<FastPath>,
    /// When each hand-over to another receiver begins.
    handovers: Vec<Nanos>,
    deadline: Nanos,
    direction: Direction,
    /// The most bytes of a message in one datagram.
    fragment_bytes: usize,
    /// When the last delivered message was sent.
    last_success: Nanos,
    /// When the present stall began, if there is one.
    since: Option<Nanos>,
    longest: Nanos,
    /// The same before the present stall, and the time before which that one does not count.
    longest_before: Nanos,
    excused_until: Nanos,
}

/// A path that is fast enough to carry the stream by itself.
#[derive(Debug)]
struct FastPath {
    index: usize,
    hops: [HopKeys; 2],
    /// The longest that a connection can need to start over this path alone.
    setup: Nanos,
    /// The same for a hand-over to another receiver.
    handover: Nanos,
    evidence: Evidence,
}

/// The messages that were missed after a path had had time for its handshakes.
#[derive(Debug, Default)]
struct Evidence {
    /// When the path and both ends began to work.
    since: Nanos,
    messages: u64,
    longest_message: usize,
    last_sent: Option<Nanos>,
    span: Nanos,
}

impl Stalls {
    pub(super) fn new(scenario: &Scenario, stream: StreamRef) -> Self {
        let spec = scenario.stream(stream);
        let fast = scenario.paths.iter().enumerate().filter_map(|(index, path)| {
            scenario.is_fast_enough(stream, index, Room::ENOUGH).then_some(())?;
            let (hops, round_trip) = ([path.near, path.far], path.longest_round_trip());
            let [near, far] = hops.map(|hop| hop.longest_round_trip());
            let first_hop = if path.relays == 0 { round_trip } else { near.max(far) };
            // A killed end is silent while its successor joins the hop. A displaced receiver falls
            // silent only after that, and the sender needs a round trip to see it.
            let is_mild = hops.iter().all(HopKeys::loses_like_the_port);
            let retries = retry_time(&hops)?.min(if is_mild { ONE_BURST } else { Nanos::MAX });
            let handshakes = first_hop + 2 * round_trip + retries;
            let setup = TAKEOVER.max(first_hop / 2 + SESSION_LOST + first_hop) + handshakes;
            let handover = first_hop + TAKEOVER + round_trip + handshakes;
            Some(FastPath { index, hops, setup, handover, evidence: Evidence::default() })
        });
        let mtu = scenario.paths.iter().map(|path| usize::from(path.mtu)).min().unwrap_or_default();
        Self {
            paths: fast.collect(),
            handovers: scenario.receiver_handovers(stream.main),
            deadline: spec.deadline(),
            direction: spec.direction,
            fragment_bytes: mtu - OVERHEAD,
            last_success: 0,
            since: None,
            longest: 0,
            longest_before: 0,
            excused_until: 0,
        }
    }

    /// The longest stall that counts.
    pub(super) fn longest(&self) -> Nanos {
        self.longest
    }

    /// The message sent at `at` was delivered in time.
    pub(super) fn delivered(&mut self, at: Nanos) {
        (self.last_success, self.since) = (at, None);
        self.longest_before = self.longest;
    }

    /// The present stall counts only from `at`.
    pub(super) fn excuse_present(&mut self, at: Nanos) {
        (self.longest, self.excused_until) = (self.longest_before, at);
    }

    /// The message sent at `at` was missed. Both ends have been running since `restored`.
    pub(super) fn missed(
        &mut self,
        at: Nanos,
        len: usize,
        restored: Nanos,
        paths: &[PathAvailability],
    ) {
        let since = if restored > self.last_success { restored } else { self.since.unwrap_or(at) };
        self.since = Some(since);
        for FastPath { index, hops, setup, handover, evidence } in &mut self.paths {
            let Some(working) = paths[*index].clear_since(at..at + self.deadline) else { continue };
            let since = since.max(working).max(self.excused_until);
            let is_handover = |&start: &Nanos| (start..start + *handover).contains(&at);
            if at < since + *setup || self.handovers.iter().any(is_handover) {
                continue;
            }
            if evidence.since != since {
                *evidence = Evidence { since, ..Evidence::default() };
            }
            evidence.add(at, len);
            if evidence.is_beyond_chance(hops, self.fragment_bytes) {
                let one_way: Nanos = hops.iter().map(|hop| hop.delay(self.direction)).sum();
                self.longest = self.longest.max(at + one_way - since);
            }
        }
    }
}

impl Evidence {
    fn add(&mut self, at: Nanos, len: usize) {
        self.span += self.last_sent.replace(at).map_or(0, |last| (at - last).min(LONGEST_GAP));
        self.messages += 1;
        self.longest_message = self.longest_message.max(len);
    }

    /// Whether the path would surely have delivered one of the messages, with no repairs.
    fn is_beyond_chance(&self, hops: &[HopKeys; 2], fragment_bytes: usize) -> bool {
        let fragments = 1 + self.longest_message / fragment_bytes;
        let survives: f64 = hops.iter().map(|hop| 1.0 - hop.spoiled_share()).product();
        let share = 1.0 - survives.powi(fragments as i32);
        let chance = |hop| chance_of_silence(hop, share, self.span, self.messages as f64);
        self.span >= LEAST_EVIDENCE && hops.iter().map(chance).sum::<f64>() < NEGLIGIBLE
    }
}

/// The time that the handshakes can lose to the losses of `hops`, except with chance [`NEGLIGIBLE`].
///
/// Each crossing of a hop needs no retry with chance `1 - first`, and otherwise a geometric number
/// of them. This convolves those distributions.
fn retry_time(hops: &[HopKeys; 2]) -> Option<Nanos> {
    let crossings = [Retries::new(&hops[0], &hops[1]), Retries::new(&hops[1], &hops[0])];
    // For each crossing, the chance of each total so far in which that crossing has a retry.
    let mut retrying = vec![Vec::<f64>::new(); 2 * CROSSINGS];
    let mut totals = vec![Vec::<f64>::new(); 2 * CROSSINGS];
    let mut rest = 1.0;
    for total in 0..MOST_RETRIES {
        let mut chance = f64::from(total == 0);
        for (n, Retries { first, again, step }) in
            crossings.iter().cycle().take(2 * CROSSINGS).enumerate()
        {
            totals[n].push(chance);
            let retried = total.checked_sub(*step).map_or(0.0, |earlier| {
                again * retrying[n][earlier] + first * (1.0 - again) * totals[n][earlier]
            });
            retrying[n].push(retried);
            chance = (1.0 - first) * chance + retried;
        }
        rest -= chance;
        if rest < NEGLIGIBLE {
            return Some(total as Nanos * RETRY);
        }
    }
    None
}

/// How a hop loses a message that is repeated every [`RETRY`].
struct Retries {
    /// The chance that the first attempt is lost.
    first: f64,
    /// The chance that the message is still not through after another `step`.
    again: f64,
    /// How many attempts one loss costs.
    step: usize,
}

impl Retries {
    /// A repeated message may have to cross the `other` hop again too.
    fn new(hop: &HopKeys, other: &HopKeys) -> Self {
        let first = hop.spoiled_share();
        let burst = hop.burst_ms.map(|ms| ms / time::as_millis(RETRY)).or(hop.burst_packets);
        let (stays, step) = match (burst, hop.burst_shape.unwrap_or_default()) {
            (None, _) => (0.0, 1),
            (Some(attempts), BurstShape::Fixed) => (0.0, attempts.ceil() as usize),
            (Some(attempts), BurstShape::Random) => ((-1.0 / attempts).exp(), 1),
        };
        Self {
            first,
            again: 1.0 - (1.0 - stays) * (1.0 - first) * (1.0 - other.spoiled_share()),
            step,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retries_follow_the_negative_binomial_distribution() {
        let (clean, lossy) = (HopKeys::default(), |loss| HopKeys { loss, ..HopKeys::default() });
        assert_eq!(retry_time(&[clean, clean]), Some(0));
        // Before 9 successes at 90%, over 10 failures have chance 7.1e-7, and over 9 have 3.9e-6.
        assert_eq!(retry_time(&[clean, lossy(Some(0.1))]), Some(10 * RETRY));
        assert_eq!(retry_time(&[clean, lossy(Some(1.0))]), None);
    }
}
