//! What a path may send now, and the account of what it has sent.
//!
//! Data leaves in *runs*: the records of one stream that follow one another at one instant. All the path's limits are
//! turned into a [`Credit`] of bytes before a run, and its pacers are charged after it.

use hawser_schedule::PathState;
use hawser_schedule::congestion::{Headroom, Spacing, UntriedWindow};
use hawser_schedule::estimate::SentPacket;
use hawser_schedule::lane::Room;
use hawser_trunk::hop::{FirstHop, Trunks};
use hawser_wire::format::Kind;
use hawser_wire::format::packet::StreamNumber;
use hawser_wire::{LINK_DOWN_AFTER, Priority, TICK, Time, TimeDelta};

use super::Path;

/// There is at most one filler packet in the time of so many bytes, so filler takes under half of a thin path.
const BYTES_PER_FILLER: usize = 150;
/// If that time is longer than this, filler would end no burst in time, and only be in the way of control packets.
const SLOWEST_FILLER: TimeDelta = TimeDelta::from_micros(1_500);
/// A batch of filler has at most as many packets as the path may send in this time. It then fits in the pacer's burst.
const FILLER_BATCH: TimeDelta = TimeDelta::from_millis(4);

/// All that a run needs of its path's estimator, state and congestion controller. The control plane writes it.
#[derive(Default)]
pub struct Limits {
    /// How long data may wait in the predicted queue, unless the path is trusted.
    pub longest_wait: Option<TimeDelta>,
    pub top_priority: Priority,
    /// A window may limit the bytes in flight. Most paths have none.
    has_window: bool,
    is_failing: bool,
    /// What the relay adds, as a share of what it is sent.
    recoded_share: f64,
}

/// The limits of one run. A record may follow while the run has fewer bytes than a limit.
pub struct Credit {
    /// That of the pacers, of the predicted queue, of the congestion window, and of the repairs.
    paced: usize,
    queue: usize,
    window: usize,
    repairs: usize,
    /// The bytes and the number of the run's records, and the size of the last.
    pub bytes: usize,
    pub records: u64,
    last: usize,
    /// The path may be failing because it drops what the hops have packed.
    is_failing: bool,
}

impl Credit {
    /// What may be sent next, if anything.
    #[inline]
    pub fn room(&self) -> Option<Room> {
        // The predicted queue must have room for the next record too, which is taken to be like the last.
        (self.bytes < self.paced && self.bytes + self.last < self.queue).then_some(
            match self.bytes {
                bytes if bytes >= self.window => Room::Urgent,
                bytes if bytes >= self.repairs => Room::Copies,
                _ => Room::Repairs,
            },
        )
    }

    /// Takes off the bytes of a control packet that goes before the run.
    pub fn yield_to(&mut self, bytes: usize) {
        for limit in [&mut self.paced, &mut self.queue, &mut self.window, &mut self.repairs] {
            *limit = limit.saturating_sub(bytes);
        }
    }
}

impl Path {
    /// Call it after each report and each change of state.
    pub fn write_limits(&mut self, now: Time) {
        self.limits = Limits {
            longest_wait: self.longest_wait(now),
            top_priority: self.top_priority,
            has_window: self.is_alone || self.window(now).is_some(),
            is_failing: self.state() != PathState::Active,
            recoded_share: self.estimator.loss.recoded,
        };
    }

    pub fn recoded_share(&self) -> f64 {
        self.limits.recoded_share
    }

    /// The credit for a run of this priority. Filler has none, and keeps to no [restraint](hawser_schedule::congestion::Restraint).
    pub fn credit(&self, now: Time, priority: Option<Priority>) -> Credit {
        let Headroom { data: paced, repairs } = self.pacing.headroom(now, priority);
        let beyond_flight = |window: usize| {
            window.saturating_add(1).saturating_sub(self.estimator.bytes_in_flight())
        };
        let (window, untried) = match self.limits.has_window {
            true => (self.window(now), self.untried_window(now)),
            false => (None, None),
        };
        let window = window.into_iter().chain(untried.map(|it| it.sources)).min();
        Credit {
            paced,
            queue: self.queue_room(now, priority.unwrap_or(self.limits.top_priority)),
            window: window.map_or(usize::MAX, beyond_flight),
            repairs: untried.map_or(repairs, |it| beyond_flight(it.repairs).min(repairs)),
            bytes: 0,
            records: 0,
            last: 0,
            is_failing: self.limits.is_failing,
        }
    }

    /// The congestion window. A packet that is sent now waits behind all that is in
    /// flight, which cannot have started to leave before the last report was written. So the window
    /// opens by itself while reports are lost. It allows no queue in front of a higher priority.
    fn window(&self, now: Time) -> Option<usize> {
        let queue = if self.has_priorities { TimeDelta::ZERO } else { self.controller.max_queue() };
        self.controller.window(now, now - self.estimator.reported_at() + self.least_delay() + queue)
    }

    /// The peer's loss reports depend on this path's queue only while no other path works. The window
    /// does not apply while no reports arrive, since they may only be lost.
    fn untried_window(&self, now: Time) -> Option<UntriedWindow> {
        let rtt = self.is_alone.then(|| self.estimator.min_rtt())??;
        let feedback = (self.least_delay() * 2 + TICK).clamp(rtt, rtt + TICK);
        let is_answered = now - self.estimator.reported_at() < rtt + LINK_DOWN_AFTER;
        is_answered.then(|| self.controller.untried_window(feedback, self.estimator.max_delay()))
    }

    /// The credit for filler and the number of its packets, if some must leave now.
    pub fn filler_credit(&mut self, now: Time, wanted: Option<Spacing>) -> Option<(Credit, u64)> {
        let wanted = wanted.and_then(|Spacing { gap, period, until }| {
            let least =
                Some(self.pacing.time_for(BYTES_PER_FILLER)).filter(|&it| it <= SLOWEST_FILLER)?;
            let gap = gap.max(least);
            let period = period.min(gap * (FILLER_BATCH.as_nanos() / least.as_nanos().max(1)));
            Some(Spacing { gap, period, until })
        });
        let count = self.filler.due(now, wanted);
        let credit = (count > 0).then(|| self.credit(now, None))?;
        (credit.room() == Some(Room::Repairs)).then_some((credit, count))
    }

    /// Whether a control packet may share a datagram. It may not on a path that is failing:
    /// it must get through if anything does.
    pub fn control_may_share(&self) -> bool {
        !self.limits.is_failing
    }

    /// Sends a control packet. Returns the bytes on the wire.
    pub fn send_control(
        &mut self,
        now: Time,
        frames: &[u8],
        hop: &mut FirstHop,
        trunks: &mut Trunks,
    ) -> usize {
        let alone = !self.control_may_share();
        let size =
            hop.send(Kind::Control, alone, trunks, |out| self.protection.seal_control(out, frames));
        if size > 0 {
            let departure = self.pacing.sent_control(now, size);
            self.estimator.handle_sent(SentPacket::new(now, departure, size, None));
            self.note_departure(departure, false);
            self.filler.handle_sent(1);
        }
        size
    }

    /// Adds to a run a source or a repair whose content `write` appends. Returns false if the hop has no trunk. Filler
    /// is of use only as a datagram of its own.
    #[inline]
    pub fn send_data(
        &mut self,
        now: Time,
        (kind, stream, is_filler): (Kind, StreamNumber, bool),
        credit: &mut Credit,
        (hop, trunks): (&mut FirstHop, &mut Trunks),
        write: impl FnOnce(&mut Vec<u8>),
    ) -> bool {
        let alone = is_filler || credit.is_failing;
        let size =
            hop.send(kind, alone, trunks, |out| self.protection.tag_data(kind, stream, out, write));
        if size > 0 {
            (credit.bytes, credit.records, credit.last) =
                (credit.bytes + size, credit.records + 1, size);
            let departure = self.pacing.departure(now, credit.bytes);
            self.estimator.handle_sent(SentPacket::new(now, departure, size, Some(stream.tag())));
            self.note_departure(departure, true);
        }
        size > 0
    }

    /// Tells the first hop's repairs of the last packet.
    #[inline]
    fn note_departure(&mut self, departure: Time, is_data: bool) {
        if let Some(repairs) = &mut self.hop_repairs {
            repairs.note_packet((self.protection.packet_number - 1) as u16, departure, is_data);
        }
    }

    /// Call it after a run that had any records.
    pub fn end_run(&mut self, now: Time, credit: &Credit, is_filler: bool) {
        self.pacing.sent_data(now, credit.bytes, credit.last);
        match is_filler {
            true => self.filler.handle_filler(credit.records),
            false => self.filler.handle_sent(credit.records),
        }
        self.note_queue_limit(now);
    }
}
