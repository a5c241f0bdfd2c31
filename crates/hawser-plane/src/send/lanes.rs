//! The way of a symbol: into the window, through each path's [`Lane`], and into a record.
//!
//! Nothing here reads a path. What it needs of one is in the lane's plan.

use std::ops::Range;

use hawser_schedule::PathState;
use hawser_schedule::allocate::{Budget, Share};
use hawser_schedule::congestion::Spacing;
use hawser_schedule::interleaving::{Symbols, UsualLength};
use hawser_schedule::lane::{Cadence, Lane, Plan, Room};
use hawser_wire::format::symbol::Label;
use hawser_wire::{Footprint, MAX_PATHS, Time, TimeDelta, prefetch};

use super::run::source_of;
use super::{SOURCE_OVERHEAD, Window};

/// For each path, the bytes of other streams that would go before a stream's next symbol.
pub type Competing = [usize; MAX_PATHS];

/// One epoch's window, and a lane for each path.
pub struct Lanes {
    pub window: Window,
    lanes: Vec<Lane>,
    /// A lane has got or lost a symbol, and may not know when it is due.
    is_unsettled: bool,
    /// The first symbol that the lanes have not had.
    admitted_until: u64,
    usual_len: UsualLength,
    cadence: Cadence,
    /// The first symbol after the last frame.
    frame_end: u64,
    pub budget: Budget,
    /// Draws the seeds of the coding coefficients.
    rng: fastrand::Rng,
}

impl Lanes {
    pub fn new(mut window: Window, paths: usize, budget: Option<f64>, seed: u64) -> Self {
        window.shares_symbols = budget.is_some();
        Self {
            admitted_until: window.numbers().end,
            window,
            lanes: (0..paths).map(|_| Lane::default()).collect(),
            is_unsettled: false,
            usual_len: UsualLength::default(),
            cadence: Cadence::default(),
            frame_end: 0,
            budget: Budget::new(budget),
            rng: fastrand::Rng::with_seed(seed),
        }
    }

    /// Takes the next message, or one whose number was skipped. Returns whether it will be sent. If no path could deliver it
    /// with this `margin` to spare, it is shed, so that it does not make later messages late too. So is one that the window
    /// has no room for.
    pub fn send(
        &mut self,
        (now, margin): (Time, TimeDelta),
        label: Label,
        message: &[u8],
        competing: &Competing,
    ) -> bool {
        let age = now - label.sent_at + margin;
        let mut lanes = self.lanes.iter().zip(competing);
        let displaced = self.window.displaced_by(message.len());
        if !lanes.any(|(lane, &competing)| has_room(lane, age, competing))
            || self.would_displace_unsent(displaced.clone())
        {
            self.window.skip((label.seq == self.window.next_seq()).into());
            self.budget.add_shed(message.len() + SOURCE_OVERHEAD);
            return false;
        }
        self.retire_before(displaced.end);
        self.window.push(label, message);
        self.budget.add_message(message.len());
        self.admit_new_symbols(now, competing);
        true
    }

    /// Ends the frame, and drops the symbols that were sent before `since`. Returns whether it must [settle](Self::settle).
    pub fn end_frame(&mut self, now: Time, since: Time) -> bool {
        self.window.flush();
        self.admit_new_symbols(now, &[0; MAX_PATHS]);
        if std::mem::replace(&mut self.frame_end, self.admitted_until) != self.admitted_until
            && let Some(sent_at) = self.window.labels.newest()
        {
            let next = self.cadence.note_frame(now, sent_at);
            self.lanes.iter_mut().for_each(|lane| lane.expect(next));
        }
        self.retire_before(self.window.labels.first_live(since));
        std::mem::take(&mut self.is_unsettled)
    }

    /// Works out when each lane is due.
    pub fn settle(&mut self) {
        self.lanes.iter_mut().for_each(|lane| lane.settle(&self.window.labels));
    }

    /// Whether it has symbols within their deadline, or packets that are due. If not, a poll skips it.
    pub fn is_live(&self) -> bool {
        !self.window.numbers().is_empty() || self.lanes.iter().any(|lane| lane.due().is_some())
    }

    #[inline]
    fn retire_before(&mut self, first: u64) {
        if first > self.window.numbers().start {
            for lane in &mut self.lanes {
                self.is_unsettled |= lane.retire_before(&self.window.labels, first);
            }
            self.window.retire_before(first);
        }
    }

    #[inline]
    fn admit_new_symbols(&mut self, now: Time, competing: &Competing) {
        let (labels, numbers) = (&self.window.labels, self.window.numbers());
        for number in
            std::mem::replace(&mut self.admitted_until, numbers.end).max(numbers.start)..numbers.end
        {
            let (sent_at, wire_len) = (labels[number].sent_at, labels[number].wire_len.into());
            self.budget.add_source(wire_len);
            let is_small = self.usual_len.is_small(wire_len - SOURCE_OVERHEAD);
            let first = first_path(&self.lanes, number, now - sent_at, competing);
            for (index, lane) in self.lanes.iter_mut().enumerate() {
                lane.admit(labels, number, first == Some(index), is_small);
            }
            self.is_unsettled = true;
        }
    }

    /// Whether one of the symbols that are `displaced` from the window would leave it before any path has sent it. A
    /// path that sends the newest first has chosen to give up the oldest.
    fn would_displace_unsent(&self, displaced: Range<u64>) -> bool {
        let lanes = self.lanes.iter().filter(|it| it.plan().is_used() && !it.plan().newest_first);
        !displaced.is_empty()
            && lanes
                .flat_map(|lane| lane.sources_before(displaced.end))
                .any(|number| self.window.labels[number].carriers == 0)
    }

    /// Whether any lane's repeats leave with later frames.
    pub fn is_riding(&self) -> bool {
        self.lanes.iter().any(|it| it.rides_until().is_some())
    }

    /// The symbols of the window that the lanes have had.
    pub fn admitted(&self) -> Range<u64> {
        self.window.numbers().start..self.admitted_until
    }

    /// The size on the wire of its usual source packet.
    #[inline]
    pub fn packet_size(&self) -> usize {
        self.usual_len.get() + SOURCE_OVERHEAD
    }

    /// The lanes, by their paths' indices.
    #[inline]
    pub fn all(&self) -> &[Lane] {
        &self.lanes
    }

    pub fn get_mut(&mut self, index: usize) -> &mut Lane {
        &mut self.lanes[index]
    }

    pub fn set_plan(&mut self, index: usize, plan: Plan) {
        self.lanes[index].set_plan(plan, &self.window.labels);
    }

    /// See [`Lane::repair_gap`].
    pub fn repair_gap(&mut self, index: usize, symbols: Range<u64>, ratio: f64) {
        self.lanes[index].repair_gap(symbols, ratio, &self.window.labels);
    }

    /// How close a path's packets should be, while that can still repair one of its symbols.
    pub fn spacing(&self, now: Time, index: usize) -> Option<Spacing> {
        let plan = self.lanes[index].plan();
        let (gap, window) = (plan.packet_gap?, plan.window.last_chance);
        let until = self.window.labels.newest()? + window;
        // With one batch in a window, a burst takes neighbouring symbols together, and half as many more are missed.
        let next_frame = self.lanes[index].rides_until();
        (until > now).then_some(Spacing { gap, period: window / 2, until, next_frame })
    }

    /// Call it after a run on a path, and in place of one that the path has no room for. See [`Lane::expire`].
    pub fn expire(&mut self, now: Time, index: usize, backlog: TimeDelta) {
        self.lanes[index].expire(now, &self.window.labels, backlog);
    }

    /// Sends a symbol once more on a path, before all newer ones, if it is still in the window.
    pub fn repeat(&mut self, index: usize, number: u64) {
        if self.window.numbers().contains(&number) {
            self.lanes[index].repeat(&self.window.labels, number);
        }
    }

    /// Takes the `symbols` of a path's next packet, if one is due. Returns whether it was.
    #[inline(always)]
    pub fn pop(
        &mut self,
        now: Time,
        index: usize,
        room: (Room, TimeDelta),
        symbols: &mut Symbols,
    ) -> bool {
        let mut is_due = self.lanes[index].pop(now, &self.window.labels, room, symbols);
        if is_due && self.budget.is_spent() {
            is_due = self.skip_redundancy(now, index, room, symbols);
        }
        if let Some(number) = source_of(symbols) {
            self.window.labels[number].carriers |= 1 << index;
        }
        // They come into the cache while this packet is encoded and tagged.
        self.lanes[index].upcoming().for_each(|it| prefetch(self.window.encoder().symbol(it)));
        is_due
    }

    /// Drops a lane's packets, from that of `symbols` on, until one has a source that would not be sent otherwise.
    #[cold]
    fn skip_redundancy(
        &mut self,
        now: Time,
        index: usize,
        room: (Room, TimeDelta),
        symbols: &mut Symbols,
    ) -> bool {
        loop {
            let is_needed = source_of(symbols).is_some_and(|number| {
                let waits = |lane: &Lane| lane.sources_before(number + 1).any(|it| it == number);
                self.window.labels[number].carriers == 0 && !self.lanes.iter().any(waits)
            });
            if is_needed || !self.lanes[index].pop(now, &self.window.labels, room, symbols) {
                return is_needed;
            }
        }
    }

    /// Notes what it points to, as far as the next frame needs that.
    pub fn note_footprint(&self, footprint: &mut Footprint) {
        footprint.add(&self.lanes[..]);
        self.window.labels.note_footprint(footprint);
        self.window.encoder().note_footprint(footprint);
        self.lanes.iter().for_each(|it| it.note_footprint(&self.window.labels, footprint));
    }

    /// Appends the source, or encodes the repair, of these `symbols`. With none, it is filler.
    #[inline(always)]
    pub(super) fn write(&mut self, symbols: &Symbols, out: &mut Vec<u8>) {
        let encoder = self.window.encoder();
        if let Some(number) = source_of(symbols) {
            out.extend_from_slice(&(number as u32).to_be_bytes());
            out.extend_from_slice(encoder.symbol(number));
        } else if !symbols.is_empty() {
            encoder.write_repair(self.rng.u16(..), symbols, out);
        }
    }
}

/// The path for a symbol's source. It is the one that the plan names, unless a burst has
/// filled its lane. Then it is the soonest, so that the paths carry different parts of the
/// burst. An active path is preferred, but a suspect one is better than being late.
#[inline]
fn first_path(lanes: &[Lane], number: u64, age: TimeDelta, competing: &Competing) -> Option<usize> {
    let paths = || lanes.iter().zip(competing.iter().copied());
    let arrival = |(lane, competing): (&Lane, _)| lane.plan().delay + wait(lane, competing);
    let point = Share::point_of(number);
    let planned = paths().position(|path @ (lane, competing)| {
        lane.plan().sources.contains(&point)
            && wait(lane, competing) <= lane.plan().window.last_chance / 2
            // If dense repairs overtook the sources, the receiver would decode symbols that are not lost.
            && !paths().any(|it| it.0.plan().has_dense_repairs() && arrival(it) < arrival(path))
    });
    let rank = |&(_, path @ (lane, competing)): &(_, (&Lane, _))| {
        (!has_room(lane, age, competing), lane.plan().state != PathState::Active, arrival(path))
    };
    let used = paths().enumerate().filter(|(_, (lane, _))| lane.plan().is_used());
    planned.or_else(|| used.min_by_key(rank).map(|(index, _)| index))
}

/// How long a new source would wait in a lane.
#[inline]
fn wait(lane: &Lane, competing: usize) -> TimeDelta {
    lane.plan().wait_behind(lane.source_bytes() + competing)
}

#[inline]
fn has_room(lane: &Lane, age: TimeDelta, competing: usize) -> bool {
    let plan = lane.plan();
    let wait = if plan.newest_first { TimeDelta::ZERO } else { wait(lane, competing) };
    plan.is_used() && age + wait <= plan.window.duration
}
