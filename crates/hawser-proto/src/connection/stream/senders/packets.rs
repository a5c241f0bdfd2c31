//! Choosing whose packet is next on a path, and sending it.

use arrayvec::ArrayVec;
use hawser_trunk::hop::Trunks;
use hawser_wire::format::Kind;
use hawser_wire::{MAX_STREAMS, Priority, Time, TimeDelta};

use super::{NextPacket, Senders};
use crate::connection::path::{Hop, Path};
use crate::connection::schedule::Room;
use crate::connection::stream::send::SendStream;
use crate::connection::stream::sharing;

impl Senders {
    /// Call it before each round of packets.
    pub fn prepare(&mut self, now: Time, paths: &[Path]) {
        for index in self.live.iter() {
            let stream = self.senders[index].stream_mut();
            if !stream.is_some_and(|stream| stream.prepare(now, paths)) {
                self.live.remove(index);
            }
        }
    }

    /// Takes the next packet for one path from the queues, if one is due and the path has room.
    pub fn pop(&mut self, now: Time, index: usize, path: &mut Path) -> Option<NextPacket> {
        self.pop_symbols(now, index, path).or_else(|| {
            let gap_of = |sender: usize| {
                Some((self.senders[sender].stream()?.packet_gap(now, index)?, sender))
            };
            let (gap, sender) = self.live.iter().filter_map(gap_of).min().unzip();
            path.needs_filler(now, gap).then_some(NextPacket { sender: sender?, is_filler: true })
        })
    }

    fn pop_symbols(&mut self, now: Time, index: usize, path: &Path) -> Option<NextPacket> {
        let backlog = path.pacing.backlog(now);
        let Some(room) = path.room(now) else {
            self.streams_mut(self.live).for_each(|stream| stream.expire(now, index, backlog));
            return None;
        };
        let live = self.live.iter().filter_map(|it| self.senders[it].stream());
        self.fair_queues[index].prepare(live, index);
        let fair_queue = &self.fair_queues[index];
        let mut longest = [TimeDelta::ZERO; Priority::ALL.len()];
        for stream in self.streams(self.live).filter(|it| it.queue(index).source_bytes() > 0) {
            let longest = &mut longest[stream.priority as usize];
            *longest = stream.parameters.deadline.max(*longest);
        }
        let rank = |it: &SendStream| fair_queue.rank(now, it, index, longest[it.priority as usize]);
        let mut turns = ArrayVec::<_, { 2 * MAX_STREAMS }>::new();
        for sender in self.live.iter() {
            let stream = self.senders[sender].stream();
            turns.extend(stream.map(|stream| (rank(stream), sender)));
        }
        turns.sort_unstable();
        let mut gap_is_open = false;
        // Neither a lower priority nor a flood must keep the path so busy that the repairs of this one never leave.
        let (mut lowest, mut floods_wait) = (Priority::Low, None);
        turns.into_iter().find_map(|(rank, sender)| {
            let (stream, priority) = (self.senders[sender].stream_mut()?, rank.served_at.priority);
            gap_is_open |= stream.gap_until(path).is_some_and(|until| now < until)
                && stream.queue(index).next_due().is_some_and(|due| due <= now);
            let gives_way =
                priority > lowest || (stream.place.goes_last && floods_wait == Some(priority));
            let is_held =
                path.pacing.restrains(now, priority) || now < path.data_at_for(now, priority);
            if gap_is_open || gives_way || is_held {
                stream.expire(now, index, backlog);
                return None;
            }
            let popped = stream.pop(now, index, (room, backlog));
            if !popped && room == Room::Repairs && stream.queue(index).waits_for_idle(now, backlog)
            {
                if path.has_priorities {
                    lowest = priority;
                }
                // A stream with a short deadline has a second copy instead.
                if !stream.place.goes_last && !sharing::is_short(stream.parameters.deadline) {
                    floods_wait = Some(priority);
                }
            }
            popped.then_some(NextPacket { sender, is_filler: false })
        })
    }

    /// Encodes and sends the packet that was just popped. Returns false if the hop has no trunk.
    pub fn transmit(
        &mut self,
        now: Time,
        packet: NextPacket,
        path: &mut Path,
        hop: &mut Hop,
        trunks: &mut Trunks,
    ) -> bool {
        let Some(stream) = self.senders[packet.sender].stream_mut() else { return false };
        let is_filler = packet.is_filler;
        let kind = if stream.popped_a_source() && !is_filler { Kind::Source } else { Kind::Repair };
        let header = (kind, stream.parameters.number);
        let size = path.send_data(now, header, is_filler, &mut hop.link, trunks, |out| {
            if !is_filler {
                stream.write_popped(out);
            }
        });
        if size > 0 {
            let stats = &mut hop.stats.send;
            *(if kind == Kind::Source { &mut stats.sources } else { &mut stats.repairs }) += 1;
            stats.bytes += size as u64;
            // What the relay adds is on the wire too.
            stream.budget.add_wire(size as f64 * (1.0 + path.estimator.loss.recoded));
            let cost = (size, path.pacing.time_for(size));
            self.fair_queues[path.index].charge(now, stream, path.index, cost);
        }
        size > 0
    }

    /// When a path will next have a packet to send. A stream that waits for a report has no such time,
    /// and must not hide that of another stream.
    pub fn next_due(&self, now: Time, path: &Path) -> Option<Time> {
        let due = |stream: &SendStream| {
            let due = stream.queue(path.index).next_due()?;
            let overtaken = self.fair_queues[path.index].overtaken(now, stream, path.index);
            let priority = overtaken.map_or(stream.priority, |it| it.priority);
            let wakeup = path.pacing.data_wakeup(priority).max(path.data_at_for(now, priority));
            Some(due.max(wakeup)).max(stream.gap_until(path))
        };
        self.streams(self.live).filter_map(due).filter(|&at| at > now).min()
    }
}
