//! Playing a scene: one thing at a time, in order of true time.

use hawser_proto::{DropReason, Event, Role};

use super::ledger::{Message, Place, Witness};
use super::liar::Saying;
use super::net::{Datagram, MS, Nanos, SECOND, kind};
use super::{Harbour, Process, Station};

pub enum Due {
    /// It has left its first hop, and is among the relays.
    Midway(Datagram),
    Arrival(Datagram),
    Lie(usize, Saying),
    Wake(usize),
    Message(usize),
    Chores,
}

impl Harbour {
    pub fn run(&mut self, span: Nanos) {
        let until = self.now + span;
        while let Some(next) = self.agenda.first_entry().filter(|next| next.key().0 <= until) {
            let ((now, _), due) = next.remove_entry();
            self.now = now;
            match due {
                Due::Midway(datagram) => self.carry_on(datagram),
                Due::Arrival(datagram) => _ = self.hand_over(&datagram),
                Due::Lie(station, saying) => {
                    let Station { liar, address, .. } = &mut self.stations[station];
                    let datagram = liar.as_mut().unwrap().say(*address, &saying);
                    self.leave_station(station, datagram);
                }
                Due::Wake(end) if self.ends[end].wake_at == now => self.drive(end),
                Due::Wake(_) => {}
                Due::Message(end) => self.send_next(end),
                Due::Chores => self.do_chores(),
            }
        }
        self.now = until;
    }

    pub(super) fn plan(&mut self, at: Nanos, due: Due) {
        self.planned += 1;
        self.agenda.insert((at, self.planned), due);
    }

    /// Puts a datagram straight into its addressee's socket, as an attacker next to it can.
    pub fn hand_over(&mut self, datagram: &Datagram) -> Result<(), DropReason> {
        if let Some(station) = self.stations.iter().position(|it| it.address == datagram.to) {
            return self.reach_station(station, self.now, datagram);
        }
        let Some(&(end, _)) = self.addresses.get(&datagram.to) else {
            self.strays.push(datagram.clone());
            return Err(DropReason::UnknownStream);
        };
        let (now, Datagram { from, bytes, .. }) = (self.ends[end].clock.read(self.now), datagram);
        let outcome = match &mut self.ends[end].process {
            Process::Sender(sender) => sender.handle_datagram(now, *from, bytes),
            Process::Receiver(receiver) => receiver.handle_datagram(now, *from, bytes),
            Process::Stopped => Err(DropReason::UnknownStream),
        };
        self.drive(end);
        outcome
    }

    fn carry_on(&mut self, datagram: Datagram) {
        let Some(&(end, path)) = self.addresses.get(&datagram.to) else {
            _ = self.hand_over(&datagram);
            return;
        };
        if let Some(at) = self.ends[end].ports[path].back.cross(self.now, &datagram) {
            self.plan(at, Due::Arrival(datagram));
        }
    }

    pub(super) fn reach_station(
        &mut self,
        index: usize,
        arrived: Nanos,
        datagram: &Datagram,
    ) -> Result<(), DropReason> {
        let Station { relay, socket, liar, clock, address, .. } = &mut self.stations[index];
        if let Some(socket) = socket {
            socket.extend((socket.len() < Station::SOCKET).then(|| (arrived, datagram.clone())));
            return Ok(());
        }
        let relay = relay.as_mut().ok_or(DropReason::UnknownStream)?;
        if let Some(liar) = liar {
            liar.overhear(datagram);
        }
        let (now, arrived, from) = (clock.read(self.now), clock.read(arrived), *address);
        let outcome =
            relay.handle_datagram(now, arrived, datagram.from, &datagram.bytes, &mut self.outbox);
        relay.poll_recoded(now, &mut self.outbox);
        let leaving = self.outbox.iter().map(|(it, bytes)| Datagram {
            from,
            to: it.to,
            bytes: bytes.to_vec(),
        });
        let leaving: Vec<_> = leaving.collect();
        self.outbox.clear();
        for datagram in leaving {
            match &mut self.stations[index].liar {
                Some(liar) if datagram.kind() != kind::CHALLENGE => {
                    for saying in liar.rewrite(self.now, &datagram) {
                        self.plan(saying.at, Due::Lie(index, saying));
                    }
                }
                _ => self.leave_station(index, datagram),
            }
        }
        outcome
    }

    fn leave_station(&mut self, station: usize, datagram: Datagram) {
        if datagram.kind() >= kind::SOURCE {
            let (stream, _) = hawser_proto::addressee(&datagram.bytes).unwrap();
            self.stations[station].carried.push((self.now, stream.0 as usize, datagram.wire_len()));
        }
        self.tap.iter_mut().for_each(|tap| tap.push(datagram.clone()));
        self.carry_on(datagram);
    }

    /// Does for an end what its driver would after any input.
    pub(super) fn drive(&mut self, index: usize) {
        let end = &mut self.ends[index];
        let (now, ledger) = (end.clock.read(self.now), &mut self.ledgers[end.config.id.0 as usize]);
        let wakeup = match &mut end.process {
            Process::Stopped => return,
            Process::Sender(sender) => {
                sender.poll_transmit(now, &mut self.outbox);
                while let Some(notice) = sender.poll_event() {
                    Place::follow(&mut end.place, notice);
                    end.notices.push((self.now, notice));
                }
                sender.next_wakeup()
            }
            Process::Receiver(receiver) => {
                receiver.poll_transmit(now, &mut self.outbox);
                while let Some(event) = receiver.poll_event(now) {
                    let (clock, deadline) = (end.clock, end.config.deadline.as_nanos());
                    ledger.got(
                        self.now,
                        &event,
                        Witness { end: index, place: &mut end.place, clock, deadline },
                    );
                    if let Event::Connection(notice) = event {
                        end.notices.push((self.now, notice));
                    }
                }
                receiver.next_wakeup()
            }
        };
        let wake_at = end.clock.when(wakeup).max(self.now + 1_000);
        if wake_at < end.wake_at || end.wake_at <= self.now {
            end.wake_at = wake_at;
            self.plan(wake_at, Due::Wake(index));
        }
        let mut outbox = std::mem::take(&mut self.outbox);
        for (transmit, bytes) in outbox.iter() {
            let port = &mut self.ends[index].ports[transmit.path];
            let datagram = Datagram { from: port.address, to: transmit.to, bytes: bytes.to_vec() };
            self.tap.iter_mut().for_each(|tap| tap.push(datagram.clone()));
            if let Some(at) = port.out.cross(self.now, &datagram) {
                self.plan(at, Due::Midway(datagram));
            }
        }
        outbox.clear();
        self.outbox = outbox;
    }

    fn send_next(&mut self, end: usize) {
        let traffic = self.ends[end].traffic.clone();
        let (gap, len) =
            (self.rng.u64(..=2 * SECOND / traffic.per_second), self.rng.usize(traffic.lengths));
        if !self.quiet {
            self.send(end, len);
        }
        self.plan(self.now + gap, Due::Message(end));
    }

    /// Has a console send one message now.
    pub fn send(&mut self, index: usize, len: usize) {
        let (end, message) = (&mut self.ends[index], Message::new(self.now, len, self.rng.u64(..)));
        let Process::Sender(sender) = &mut end.process else { return };
        let now = end.clock.read(self.now);
        let seq = sender.send(now, now, &message.bytes()).ok();
        self.ledgers[end.config.id.0 as usize].sent(message, seq, &mut end.place);
        self.drive(index);
    }

    fn do_chores(&mut self) {
        for station in self.stations.iter_mut().filter(|station| station.socket.is_none()) {
            station.relay.iter_mut().for_each(|relay| relay.sweep(station.clock.read(self.now)));
        }
        if self.now.is_multiple_of(SECOND) {
            (0..self.ends.len()).for_each(|end| self.step_wall_clock(end, 0));
        }
        self.plan(self.now + 100 * MS, Due::Chores);
    }

    /// Starts a console's application, which goes on sending through its restarts.
    pub fn start_traffic(&mut self, end: usize) {
        if self.ends[end].role == Role::Sender {
            self.plan(self.now, Due::Message(end));
        }
    }
}
