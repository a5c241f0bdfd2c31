//! One stream: what became of its messages, and its troubles.

use std::collections::VecDeque;

use hawser::stats::{PeerSnapshot, Period, ProtocolStats, StreamSnapshot};
use hawser_proto::{Delays, Epoch, TargetRate, Time, TimeDelta};

use super::recent::Recent;
use super::{Totals, millis};
use crate::diagnosis::{Fault, icmp_cause, is_lacked};
use crate::monitor::counters::{Messages, Source};
use crate::monitor::status::{PathState, PathStatus, StreamSeconds, StreamStatus};

/// A miss is remembered for this many checkpoints. That is a minute, which is longer than any usual
/// scrape interval.
const MISS_CHECKPOINTS: usize = 12;
/// An application that follows its target rate is sometimes over it by this factor.
const TARGET_TOLERANCE: f64 = 1.1;

pub struct StreamHistory {
    messages: Messages,
    delays: Delays,
    life: Period,
    recent: Recent<(Messages, Delays)>,
    /// Its life up to each of the last checkpoints.
    checkpoints: VecDeque<Period>,
}

impl StreamHistory {
    pub fn new(opened: Time) -> Self {
        let (messages, delays, life) = Default::default();
        let recent = Recent::new(opened, (messages, delays));
        Self { messages, delays, life, recent, checkpoints: [life].into() }
    }

    /// Adds what is new in the snapshot to `totals`, and returns how many more messages were missed.
    pub fn update(&mut self, now: Time, stream: &StreamSnapshot, totals: &mut Totals) -> u64 {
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
        let new = stream.life.since(&std::mem::replace(&mut self.life, stream.life));
        totals.seconds.add(&StreamSeconds::of(&new));

        if self.recent.record(now, &(self.messages, self.delays)) {
            self.checkpoints.push_back(self.life);
            if self.checkpoints.len() > MISS_CHECKPOINTS + 1 {
                self.checkpoints.pop_front();
            }
        }
        new.missed()
    }

    pub fn minute(&self) -> Period {
        let earlier = &self.checkpoints[0];
        // A wait is excused only at its end. Its part before this minute must not excuse a later outage.
        let starting = self.life.starting - earlier.down.min(self.life.starting);
        Period { starting, ..self.life.since(earlier) }
    }

    /// Its own last minute is added to the `minute` of the streams that it has replaced.
    pub fn status(
        &self,
        now: Time,
        stream: &StreamSnapshot,
        mut minute: Period,
        peer: &PeerSnapshot,
        paths: &[PathStatus],
        minor: bool,
    ) -> StreamStatus {
        let ((messages, delays), seconds) = self.recent.baseline(now);
        minute.add(&self.minute());
        let (recent, target) = (self.messages.since(messages), target(stream));
        let bits_per_s = recent.sent_bytes as f64 * 8.0 / seconds;
        let over_target = target.is_some_and(|it| bits_per_s > it.rate.0 as f64 * TARGET_TOLERANCE);
        StreamStatus {
            name: stream.name.clone(),
            direction: stream.direction(),
            epoch: epoch(stream).map(|epoch| epoch.to_string()),
            troubles: troubles(stream, peer, paths, &minute, over_target),
            minor,
            unused: stream.failures.is_unused,
            messages: self.messages,
            seconds: StreamSeconds::of(&self.life),
            messages_per_s: recent.numbered() as f64 / seconds,
            miss_ratio: minute.miss_ratio(),
            target_bits_per_s: target.map(|target| target.rate.0),
            largest_burst: target.map(|target| target.largest_burst),
            receiver_miss_ratio: target
                .filter(|_| peer.connection.link_up)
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
    peer: &PeerSnapshot,
    paths: &[PathStatus],
    minute: &Period,
    over_target: bool,
) -> Vec<Fault> {
    if is_lacked(peer, stream) {
        return Vec::new();
    }
    let connection = &peer.connection;
    let states = paths.iter().map(|path| path.one_way(stream.direction()).state);
    let active = states.filter(|&state| state == PathState::Active).count();
    let (survives_a_cut, unmatched, clock_claim_dropped) = match &stream.protocol {
        ProtocolStats::Sender(stats) => {
            (connection.survives_a_cut && !stats.is_exposed, stats.refused, false)
        }
        // Only the sender can tell whether two paths are enough. One path never is.
        ProtocolStats::Receiver(stats) => {
            (active > 1, stats.deadline_too_short, connection.clock_claim_dropped)
        }
    };
    let up = stream.can_carry;
    let is_down = !up && !connection.standing_by;
    // While an outage lasts, its time is that trouble alone.
    let is_outage = is_down && !stream.failures.is_unused;
    // A crane that is released is meant to send nothing.
    let is_released = connection.standing_by && connection.controller.is_none();
    let is_unserved = !is_down && !is_released && stream.failures.unserved.is_some();
    let minute = Period {
        down: if is_outage { TimeDelta::ZERO } else { minute.down },
        lacked: if is_outage || is_unserved { TimeDelta::ZERO } else { minute.lacked },
        ..*minute
    };
    let at_gateway = stream.failures.icmp_error.map(|error| icmp_cause(error).0);
    let faults = [
        (Fault::Unmatched, unmatched),
        (Fault::Down, is_down),
        (Fault::Silent, stream.failures.is_silent),
        (Fault::NoListener, at_gateway == Some(Fault::NoListener)),
        (Fault::GatewayUnreachable, at_gateway == Some(Fault::GatewayUnreachable)),
        (Fault::DeskGetsNothing, is_unserved),
        (Fault::DeadlineMissed, minute.breaks_the_promise()),
        (Fault::OverTarget, up && over_target),
        (Fault::Exposed, up && !survives_a_cut && !peer.is_of_desk_in_room()),
        (Fault::SharedInterface, paths.iter().any(|path| path.shares_interface)),
        (Fault::ClockClaim, clock_claim_dropped),
        (Fault::Degraded, up && active < paths.len()),
    ];
    faults.into_iter().filter_map(|(fault, present)| present.then_some(fault)).collect()
}
