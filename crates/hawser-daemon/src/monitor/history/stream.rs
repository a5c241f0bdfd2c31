//! One stream: what became of its messages, and its troubles.

use std::collections::VecDeque;

use hawser::stats::{ProtocolStats, StreamSnapshot};
use hawser_proto::{ConnectionStats, Delays, Epoch, TargetRate, Time};

use super::availability::Availability;
use super::misses::Misses;
use super::recent::Recent;
use super::{Totals, millis};
use crate::diagnosis::{Fault, icmp_cause};
use crate::monitor::counters::{Messages, Source};
use crate::monitor::status::{PathState, PathStatus, StreamStatus};

/// A miss is remembered for this many checkpoints. That is a minute, which is longer than any usual
/// scrape interval.
const MISS_CHECKPOINTS: usize = 12;
/// An application that follows its target rate is sometimes over it by this factor.
const TARGET_TOLERANCE: f64 = 1.1;

pub struct StreamHistory {
    messages: Messages,
    delays: Delays,
    availability: Availability,
    recent: Recent<(Messages, Delays)>,
    /// The counts at each of the last checkpoints.
    misses: VecDeque<(Misses, Availability)>,
}

impl StreamHistory {
    pub fn new(opened: Time) -> Self {
        let (messages, delays, availability) = Default::default();
        let recent = Recent::new(opened, (messages, delays));
        Self { messages, delays, availability, recent, misses: [Default::default()].into() }
    }

    /// Adds what is new in the snapshot to `totals`, and returns the new messages.
    pub fn update(
        &mut self,
        now: Time,
        stream: &StreamSnapshot,
        standing_by: bool,
        totals: &mut Totals,
    ) -> Messages {
        let (source, delays) = match &stream.protocol {
            ProtocolStats::Sender(it) => (Source::Sender((it, stream.failures)), Delays::default()),
            ProtocolStats::Receiver(it) => (Source::Receiver((it, stream.failures)), it.delays),
        };
        let messages = Messages::read(source).since(&self.messages);
        self.messages.add(&messages);
        totals.messages.add(&messages);
        let delays = delays.since(&self.delays);
        self.delays.add(&delays);
        totals.delays.add(&delays);
        totals.seconds.add(&self.availability.update(stream.uptime, standing_by));

        if self.recent.record(now, &(self.messages, self.delays)) {
            self.misses.push_back((Misses::new(self.messages, stream), self.availability));
            if self.misses.len() > MISS_CHECKPOINTS + 1 {
                self.misses.pop_front();
            }
        }
        messages
    }

    pub fn status(
        &self,
        now: Time,
        stream: &StreamSnapshot,
        connection: &ConnectionStats,
        paths: &[PathStatus],
    ) -> StreamStatus {
        let ((messages, delays), seconds) = self.recent.baseline(now);
        let (earlier_misses, earlier_availability) = &self.misses[0];
        let misses = Misses::new(self.messages, stream).since(earlier_misses);
        let (recent, target) = (self.messages.since(messages), target(stream));
        let bits_per_s = recent.sent_bytes as f64 * 8.0 / seconds;
        let over_target = target.is_some_and(|it| bits_per_s > it.rate.0 as f64 * TARGET_TOLERANCE);
        StreamStatus {
            name: stream.name.clone(),
            direction: stream.direction(),
            epoch: epoch(stream).map(|epoch| epoch.to_string()),
            troubles: troubles(stream, connection, paths, &misses, over_target),
            messages: self.messages,
            seconds: self.availability.seconds,
            messages_per_s: recent.numbered() as f64 / seconds,
            miss_ratio: misses.ratio().max(self.availability.down_share(earlier_availability)),
            target_bits_per_s: target.map(|target| target.rate.0),
            largest_burst: target.map(|target| target.largest_burst),
            receiver_miss_ratio: target
                .filter(|_| connection.link_up)
                .map(TargetRate::missed_share),
            delay_p99_ms: self.delays.since(delays).quantile(0.99).map(millis),
        }
    }
}

fn epoch(stream: &StreamSnapshot) -> Option<Epoch> {
    match &stream.protocol {
        ProtocolStats::Sender(stats) => stats.epoch,
        ProtocolStats::Receiver(stats) => stats.epoch,
    }
}

fn target(stream: &StreamSnapshot) -> Option<TargetRate> {
    if let ProtocolStats::Sender(stats) = &stream.protocol { stats.target } else { None }
}

/// A stream is judged by the paths in its own direction. To be idle is no trouble.
fn troubles(
    stream: &StreamSnapshot,
    connection: &ConnectionStats,
    paths: &[PathStatus],
    misses: &Misses,
    over_target: bool,
) -> Vec<Fault> {
    let states = paths.iter().map(|path| path.one_way(stream.direction()).state);
    let active = states.filter(|&state| state == PathState::Active).count();
    let (has_a_path, survives_a_cut, unmatched, clock_claim_dropped) = match &stream.protocol {
        ProtocolStats::Sender(stats) => {
            (active > 0, connection.survives_a_cut && !stats.is_exposed, stats.refused, false)
        }
        // Only the sender can tell whether two paths are enough. One path never is.
        ProtocolStats::Receiver(stats) => (
            connection.link_up,
            active > 1,
            stats.deadline_too_short,
            connection.clock_claim_dropped,
        ),
    };
    let up = has_a_path && epoch(stream).is_some();
    let at_gateway = stream.failures.icmp_error.map(|error| icmp_cause(error).0);
    let faults = [
        (Fault::Unmatched, unmatched),
        (Fault::Down, !up && !connection.standing_by),
        (Fault::Silent, stream.failures.is_silent),
        (Fault::NoListener, at_gateway == Some(Fault::NoListener)),
        (Fault::GatewayUnreachable, at_gateway == Some(Fault::GatewayUnreachable)),
        (Fault::DeadlineMissed, misses.are_too_many()),
        (Fault::OverTarget, up && over_target),
        (Fault::Exposed, up && !survives_a_cut),
        (Fault::SharedInterface, paths.iter().any(|path| path.shares_interface)),
        (Fault::ClockClaim, clock_claim_dropped),
        (Fault::Degraded, up && active < paths.len()),
    ];
    faults.into_iter().filter_map(|(fault, present)| present.then_some(fault)).collect()
}
