//! What a connection does with a datagram: the hop checks it, then the path, then a stream takes it.

use std::net::SocketAddr;

use super::initiator::Reply;
use super::{BUSY_AFTER_CHANGE, Connection, Handshake};
use crate::wire::control::{Control, StreamFrame};
use crate::wire::packet::RecodedPacket;
use crate::wire::{Header, Kind, wire_len};
use crate::{DropReason, Role, Time};

impl Connection {
    /// Handles one datagram, or returns why it was dropped.
    pub fn handle_datagram(
        &mut self,
        now: Time,
        from: SocketAddr,
        datagram: &[u8],
    ) -> Result<(), DropReason> {
        let header = Header::parse(datagram)?;
        let hop = self.hops.get_mut(header.path).ok_or(DropReason::UnknownConnection)?;
        let body = hop.link.receive(now, from, header, datagram);
        if hop.link.take_wake_request() {
            self.search.restart(now);
            self.keep_busy(now, BUSY_AFTER_CHANGE);
        }
        let Some(body) = body? else { return Ok(()) };
        let (Header { kind, path, .. }, size) = (header, wire_len(from, datagram.len()));
        self.hops[path].stats.recv.bytes += size as u64;
        let outcome = match kind {
            Kind::Initiation => self.handle_initiation(now, path, body),
            Kind::Response => self.handle_response(now, body),
            Kind::Control => self.handle_control_packet(now, path, body, size),
            Kind::Recoded => self.handle_recoded(now, path, body, size),
            _ if kind.is_data() => self.handle_data(now, header, body, size),
            _ => Err(DropReason::Malformed),
        };
        self.budgets.dropped_packets += u64::from(outcome == Err(DropReason::OverBudget));
        outcome
    }

    fn handle_initiation(&mut self, now: Time, path: usize, body: &[u8]) -> Result<(), DropReason> {
        let taken = self.peer_is_present(now);
        let Handshake::Responder(responder) = &mut self.handshake else {
            return Err(DropReason::Malformed);
        };
        let initiation = responder.read(now, path, body)?;
        if self.session.as_ref().is_some_and(|it| it.agreement.session == initiation.current) {
            return Ok(());
        }
        let outcome = responder.answer(now, path, &initiation, taken, &self.config);
        // An idle peer must now show that it is alive, or the new initiator may replace it.
        self.keep_busy(now, BUSY_AFTER_CHANGE);
        outcome
    }

    /// Whether the peer is too recently alive to be replaced by another of its generation.
    fn peer_is_present(&self, now: Time) -> bool {
        self.session.as_ref().is_some_and(|it| !it.liveness.may_be_replaced(now))
    }

    fn handle_response(&mut self, now: Time, body: &[u8]) -> Result<(), DropReason> {
        let Handshake::Initiator(initiator) = &mut self.handshake else {
            return Err(DropReason::Malformed);
        };
        match initiator.handle_reply(now, &self.config, self.session.as_deref(), body)? {
            Reply::Agreed(agreement) => self.start_session(now, agreement),
            Reply::Busy => self.end_session(now),
            Reply::Outranked => return Err(DropReason::NoRoom),
        }
        Ok(())
    }

    fn handle_control_packet(
        &mut self,
        now: Time,
        path: usize,
        body: &[u8],
        size: usize,
    ) -> Result<(), DropReason> {
        let taken = self.peer_is_present(now);
        if let Handshake::Responder(responder) = &mut self.handshake
            && let Some(agreement) = responder.confirm(path, body, taken)
        {
            self.start_session(now, agreement);
        }
        let session = self.session.as_mut().ok_or(DropReason::WrongEpoch)?;
        session.paths[path].protection.open_control(body, &mut self.frames)?;
        self.record_arrival(now, path, size);
        self.handle_frames(now, path)
    }

    /// Notes an authentic, new packet from the peer.
    fn record_arrival(&mut self, now: Time, index: usize, size: usize) {
        let Some(session) = &mut self.session else { return };
        let (path, link) = (&mut session.paths[index], &mut self.hops[index].link);
        path.incoming.arrivals.record(now, path.protection.last_accepted, size);
        if self.config.role == Role::Responder && !link.arrived_via_active_relay() {
            link.follow();
            path.incoming.set_relay(link.next_hop());
        }
    }

    /// Takes in the decrypted control frames in `self.frames`.
    fn handle_frames(&mut self, now: Time, path: usize) -> Result<(), DropReason> {
        let session = self.session.as_mut().ok_or(DropReason::WrongEpoch)?;
        let control = Control::parse(&self.frames, &mut self.stream_frames)?;
        let was_confirmed = session.confirmed;
        session.handle_control(now, path, &control, self.wall, &mut self.events);
        if control.busy {
            self.activity.keep_awake(now);
        }

        let (events, mut changed) = (&mut self.events, !was_confirmed);
        for frame in self.stream_frames.drain(..) {
            changed |= match frame {
                StreamFrame::Open { .. } | StreamFrame::Mark { .. } => {
                    self.receivers.handle_frame(now, control.at, frame, session, events)
                }
                _ => self.senders.handle_frame(now, frame, session, &mut self.entropy, events),
            };
        }
        if changed {
            // Answer at once: the peer needs the answer to finish its restart.
            self.activity.keep_awake(now);
            self.activity.tick_now(now);
            session.update_states(now, self.activity.is_busy(now));
            self.senders.reallocate(now, session);
        }
        self.report_link(now);
        Ok(())
    }

    /// Tells each stream that has an epoch whether the link is down, if that is news to it.
    pub(super) fn report_link(&mut self, now: Time) {
        let Some(session) = &self.session else { return };
        let down = |deadline| !session.liveness.link_is_up_for(now, deadline);
        self.senders.report_link(down, &mut self.events);
        self.receivers.report_link(down, &mut self.events);
    }

    fn handle_data(
        &mut self,
        now: Time,
        Header { kind, path, .. }: Header,
        body: &[u8],
        size: usize,
    ) -> Result<(), DropReason> {
        let session = self.session.as_mut().ok_or(DropReason::WrongEpoch)?;
        let packet = session.paths[path].protection.check_data(kind, body, &mut self.frames)?;
        self.record_arrival(now, path, size);
        if kind.has_frames() {
            self.handle_frames(now, path)?;
        }

        let session = self.session.as_mut().ok_or(DropReason::WrongEpoch)?;
        let was_up = session.liveness.link_is_up(now);
        let (stream, reserve) =
            self.receivers.by_tag(packet.stream).ok_or(DropReason::WrongEpoch)?;
        // The frames and the arrival count even so: losses get their numbers, and the sender does not
        // take the drop for loss on the path, which it would answer with more repairs.
        if !self.budgets.admits_data(now, reserve) {
            return Err(DropReason::OverBudget);
        }
        let outcome = if kind.is_source() {
            stream.handle_source(now, packet.content, &mut session.liveness)
        } else {
            let stats = &mut self.hops[path].stats.recv;
            stream.handle_repair(now, packet.content, &session.clock, stats)
        };
        self.budgets.charge_data(now, stream.take_work());
        stream.take_verdict().apply(now, &mut session.paths, &mut self.events);
        if !was_up {
            self.report_link(now);
        }
        outcome
    }

    /// A relay writes the recoded packets, so they show nothing about the peer.
    fn handle_recoded(
        &mut self,
        now: Time,
        index: usize,
        body: &[u8],
        size: usize,
    ) -> Result<(), DropReason> {
        let session = self.session.as_mut().ok_or(DropReason::WrongEpoch)?;
        let (hop, path) = (&mut self.hops[index], &mut session.paths[index]);
        if !hop.link.arrived_via_active_relay() {
            return Err(DropReason::Stale);
        }
        let packet = RecodedPacket::parse(body)?;
        let stream = self.receivers.by_tag(packet.stream);
        let stream = stream.filter(|_| packet.session == path.protection.session());
        let (stream, reserve) = stream.ok_or(DropReason::WrongEpoch)?;
        if !self.budgets.admits_recoded(now, index, reserve) {
            return Err(DropReason::OverBudget);
        }
        let equation = stream.parse_recoded(packet.equation)?;
        path.incoming.admit_recoded(now, &packet, size)?;
        let outcome =
            stream.handle_recoded(now, index, &equation, &session.clock, &mut hop.stats.recv);
        self.budgets.charge_recoded(now, index, stream.take_work());
        stream.take_verdict().apply(now, &mut session.paths, &mut self.events);
        outcome
    }
}
