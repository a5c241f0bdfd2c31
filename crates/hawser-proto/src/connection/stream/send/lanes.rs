//! The way of a symbol: into the window, through each path's [`Lane`], and into a record.
//!
//! Nothing here reads a path. What it needs of one is in the lane's plan.

use std::ops::Range;

use hawser_schedule::PathState;
use hawser_schedule::allocate::Share;
use hawser_schedule::congestion::Spacing;
use hawser_schedule::hop_repair::Source;
use hawser_schedule::interleaving::Symbols;
use hawser_schedule::lane::{Lane, Room};
use hawser_wire::format::Kind;
use hawser_wire::format::symbol::Label;
use hawser_wire::{MAX_PATHS, Time, TimeDelta, prefetch};

use super::SendStream;
use crate::connection::window::SOURCE_OVERHEAD;

/// For each path, the bytes of other streams that would go before a stream's next symbol.
pub type Competing = [usize; MAX_PATHS];

impl SendStream {
    /// Takes the next message, or one that is awaited. Returns whether it will be sent. If no path could deliver it in time, it
    /// is shed, so that it does not make later messages late too. So is one that the window has no room for.
    pub fn send(&mut self, now: Time, label: Label, message: &[u8], competing: &Competing) -> bool {
        let has_queue = || self.lanes.iter().any(|it| it.source_bytes() > 0);
        let age =
            now - label.sent_at + self.elsewhere.margin(now, self.parameters.deadline, has_queue);
        let mut lanes = self.lanes.iter().zip(competing);
        let displaced = self.window.displaced_by(message.len());
        if !lanes.any(|(lane, &competing)| has_room(lane, age, competing))
            || self.would_displace_unsent(displaced.clone())
        {
            self.window.skip((label.seq == self.next_seq()).into());
            self.budget.add_shed(message.len() + SOURCE_OVERHEAD);
            return false;
        }
        self.retire_before(displaced.end);
        self.window.push(label, message);
        self.budget.add_message(message.len());
        // With fewer packets, a burst that is counted in packets lasts longer and costs more misses.
        // So messages share a symbol only when the operator is short of bytes.
        if self.redundancy.budget.is_none() {
            self.window.flush();
        }
        self.admit_new_symbols(now, competing);
        true
    }

    /// Call it before each round of packets. It ends the frame, and drops the symbols that have passed their deadline.
    /// A report never does that. Returns whether the stream is still [live](Self::is_live).
    pub fn prepare(&mut self, now: Time) -> bool {
        self.window.flush();
        self.admit_new_symbols(now, &[0; MAX_PATHS]);
        self.retire_before(self.window.labels.first_live(now - self.parameters.deadline));
        if std::mem::take(&mut self.is_unsettled) {
            if self.admitted_until - self.window.numbers().start > self.usual_symbols
                && self.paused_at.is_none_or(|at| now - at > super::RESUMING_FOR)
            {
                self.copy_keyframe(now);
            }
            self.lanes.iter_mut().for_each(|lane| lane.settle(&self.window.labels));
        }
        self.is_live()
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

    pub fn lanes(&self) -> usize {
        self.lanes.len()
    }

    pub fn lane(&self, index: usize) -> &Lane {
        &self.lanes[index]
    }

    pub fn lane_mut(&mut self, index: usize) -> &mut Lane {
        &mut self.lanes[index]
    }

    /// How close a path's packets should be, while that can still repair one of its symbols.
    pub fn spacing(&self, now: Time, index: usize) -> Option<Spacing> {
        let plan = self.lanes[index].plan();
        let (gap, window) = (plan.packet_gap?, plan.window.last_chance);
        let until = self.window.labels.newest()? + window;
        // With one batch in a window, a burst takes neighbouring symbols together, and half as many more are missed.
        (until > now).then_some(Spacing { gap, period: window / 2, until })
    }

    /// Call it after a run on a path, and in place of one that the path has no room for. See [`Lane::expire`].
    pub fn expire(&mut self, now: Time, index: usize, backlog: TimeDelta) {
        self.lanes[index].expire(now, &self.window.labels, backlog);
    }

    /// Sends a symbol once more on a path, before all newer ones, if it is still in the window.
    pub fn repeat(&mut self, index: usize, low_bits: u32) {
        let number = hawser_codec::expand(low_bits.into(), 32, self.window.numbers().end);
        if self.window.numbers().contains(&number) {
            self.lanes[index].repeat(&self.window.labels, number);
        }
    }

    /// A source of a path, as its first hop's repairs know it.
    pub fn source(&self, index: usize, number: u64) -> Source {
        let (label, window) = (self.window.labels[number], self.lanes[index].plan().window);
        let (stream, size) = (self.parameters.number.tag(), label.wire_len.into());
        Source { stream, number: number as u32, size, sent_at: label.sent_at, window }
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
        // The sources of a heavy stream are not held to the repair limit, and must not use up the room for a light one's repairs.
        let leads = room.0 == Room::Copies && self.place.leads[index];
        let room = (if leads { Room::Repairs } else { room.0 }, room.1);
        let is_due = self.lanes[index].pop(now, &self.window.labels, room, symbols);
        if kind_of(symbols) == Kind::Source {
            self.window.labels[symbols[0].start].carriers |= 1 << index;
        }
        // They come into the cache while this packet is encoded and tagged.
        self.lanes[index].upcoming().for_each(|it| prefetch(self.window.encoder().symbol(it)));
        is_due
    }

    /// Appends the source, or encodes the repair, of these `symbols`. With none, it is filler.
    #[inline]
    pub fn write(&mut self, symbols: &Symbols, out: &mut Vec<u8>) {
        let encoder = self.window.encoder();
        if kind_of(symbols) == Kind::Source {
            out.extend((symbols[0].start as u32).to_be_bytes());
            out.extend_from_slice(encoder.symbol(symbols[0].start));
        } else if !symbols.is_empty() {
            encoder.write_repair(self.rng.u16(..), symbols, out);
        }
    }
}

#[inline]
pub fn kind_of(symbols: &Symbols) -> Kind {
    if matches!(&symbols[..], [run] if run.end - run.start == 1) {
        Kind::Source
    } else {
        Kind::Repair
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

#[cfg(test)]
mod tests {
    use hawser_schedule::allocate::Allocation;
    use hawser_schedule::interleaving::EncodingWindow;
    use hawser_wire::Role;
    use hawser_wire::format::FIRST_NUMBER;

    use super::*;
    use crate::SendConfig;
    use crate::connection::path::Path;
    use crate::handshake::Agreement;
    use crate::protection::StreamParameters;
    use crate::testing::example_config;

    #[test]
    fn a_path_that_takes_over_starts_with_all_that_it_can_still_deliver() {
        let (ms, zero) = (TimeDelta::from_millis, TimeDelta::ZERO);
        let at = |millis: u64| Time::default() + ms(1_000 + millis);
        let path = Path::new(at(0), 0, &Agreement::example(), &example_config(Role::Initiator));
        let config = SendConfig {
            name: "video".into(),
            deadline: ms(60),
            priority: Default::default(),
            redundancy: Default::default(),
        };
        let mut stream = SendStream::new(at(0), StreamParameters::example(), &config, 1, 0);
        for sent_at in [0, 20, 45].map(at) {
            stream.window.push(Label { seq: stream.next_seq(), sent_at }, &[0; 1_000]);
        }
        stream.prepare(at(50));
        let mut sent_with = |copies| {
            let window = EncodingWindow::new(ms(40), zero, zero);
            stream.set_allocation(
                at(50),
                &path,
                Allocation { copies, window, ..Default::default() },
            );
            let mut symbols = Symbols::new();
            let next = || {
                stream.pop(at(50), 0, (Room::Repairs, zero), &mut symbols).then(|| symbols[0].start)
            };
            Vec::from_iter(std::iter::from_fn(next).map(|number| number - FIRST_NUMBER))
        };
        assert_eq!([Share::default(), Share::ALL].map(&mut sent_with), [vec![], vec![1, 2]]);
    }
}
