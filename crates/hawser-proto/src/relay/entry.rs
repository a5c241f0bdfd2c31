//! The forwarding entry for one path of one connection: a hop session with each end, and its recoding.

use std::ops::RangeInclusive;

use hawser_codec::Work;

use super::admission::{Admission, IDLE_AFTER, Reservation};
use super::recoding::Recoding;
use crate::hop::{self, HopSession};
use crate::wire::hop::RelayStatus;
use crate::wire::packet::DataPacket;
use crate::wire::{Header, wire_len};
use crate::{DropReason, Outbox, Rate, Recode, RelayStats, Role, Time, TimeDelta};

/// How far an end may get ahead of its token's rate. Jitter makes packets arrive in bursts.
const INBOUND_BURST: TimeDelta = TimeDelta::from_millis(50);
/// The longest queue that forwarded packets may build in front of the next hop.
const FORWARD_BACKLOG: TimeDelta = TimeDelta::from_millis(10);
/// The same for recoded packets. They use only spare bandwidth, and delay the others by this at most.
const RECODE_BACKLOG: TimeDelta = TimeDelta::from_micros(1_500);
/// Recoded packets for each forwarded one. Below this range, buffering is not worth its cost.
const RECODED_PER_FORWARDED: RangeInclusive<f64> = 0.005..=0.5;

/// The arrays are indexed by [`Role`].
#[derive(Default)]
pub struct ForwardingEntry {
    sessions: [Option<HopSession>; 2],
    /// Present while the initiator uses this relay.
    reservation: Option<Reservation>,
    /// For what each end sends.
    recoding: [Recoding; 2],
}

impl ForwardingEntry {
    pub fn session(&mut self, end: Role) -> &mut Option<HopSession> {
        &mut self.sessions[end as usize]
    }

    pub fn recoding(&mut self, author: Role) -> &mut Recoding {
        &mut self.recoding[author as usize]
    }

    /// Gives an end its session, in place of any that it had. Returns whether it is a new process.
    pub fn install(&mut self, end: Role, session: HopSession) -> bool {
        self.recoding(end).set_rate(session.claims.rate);
        let is_new = !self.session(end).as_ref().is_some_and(|old| old.is_same_process(&session));
        session.install(self.session(end));
        is_new
    }

    /// The connection's rate, from either end's token.
    fn rate(&self) -> Rate {
        self.sessions.iter().flatten().next().map_or(Rate(0), |session| session.claims.rate)
    }

    /// Keeps the connection active, if it is. The responder's data does this, in case the
    /// initiator's hop is cut in one direction.
    pub fn renew_reservation(&mut self, now: Time) {
        self.reservation.iter_mut().for_each(|reservation| reservation.renew(now));
    }

    /// Makes or keeps the connection active. Returns false if the relay has no room for it.
    pub fn reserve(&mut self, now: Time, admission: &mut Admission) -> bool {
        admission.reserve(now, self.rate(), &mut self.reservation)
    }

    /// Returns the body of a datagram that is authentic, recent and within its author's rate.
    pub fn open<'a>(
        &mut self,
        now: Time,
        arrived: Time,
        author: Role,
        datagram: &'a [u8],
    ) -> Result<&'a [u8], DropReason> {
        let session = self.session(author).as_mut().ok_or(DropReason::UnknownConnection)?;
        if now - arrived > session.report.horizon.max(FORWARD_BACKLOG) {
            return Err(DropReason::Stale);
        }
        let body = session.open(now, datagram)?;
        let bytes = wire_len(session.address, datagram.len());
        let within_rate = session.inbound.admit(arrived, bytes, INBOUND_BURST);
        within_rate.then_some(body).ok_or(DropReason::OverRate)
    }

    /// Sends a body on unchanged. Returns the packet's size with IP and UDP headers.
    pub fn forward(
        &mut self,
        now: Time,
        header: Header,
        body: &[u8],
        outbox: &mut Outbox,
    ) -> Result<usize, DropReason> {
        let next = self.session(header.towards).as_mut().ok_or(DropReason::NoPeer)?;
        let bytes = wire_len(next.address, hop::OVERHEAD + body.len());
        if bytes > next.report.mtu.into() {
            return Err(DropReason::OverMtu);
        }
        // On a thin hop, one full datagram exceeds the backlog limit. Control packets must still
        // pass, since they report the losses.
        let slack = if header.kind.has_frames() { next.report.mtu.into() } else { 0 };
        if !next.outbound.admit(now, bytes, FORWARD_BACKLOG + next.outbound.time_for(slack)) {
            return Err(DropReason::OverRate);
        }
        Ok(next.send(header.kind, outbox, |out| out.extend_from_slice(body)))
    }

    /// Buffers a source or repair packet for recoding, if the next hop needs any recoded packets.
    pub fn buffer(
        &mut self,
        arrived: Time,
        header: Header,
        body: &[u8],
        mode: Recode,
        stats: &mut RelayStats,
    ) -> Result<(), DropReason> {
        let (from, to) = (header.towards.peer() as usize, header.towards as usize);
        let (Some(sender), Some(receiver)) = (&self.sessions[from], &self.sessions[to]) else {
            return Ok(());
        };
        let packet = DataPacket::parse(header.kind, body)?;
        let request = sender.report.recoding.iter().flatten().find(|it| it.stream == packet.stream);
        let fitted = receiver.report.loss * f64::from(request.map_or(0, |it| it.ratio));
        let (min, max) = RECODED_PER_FORWARDED.into_inner();
        let credit = match mode {
            Recode::All { .. } => 1.0,
            Recode::Fitted if fitted >= min => fitted.min(max),
            Recode::Fitted | Recode::Off => return Ok(()),
        };
        let recoding = &mut self.recoding[from];
        if !recoding.is_within_budget(arrived) {
            stats.over_budget += 1;
            return Ok(());
        }
        let horizon = request.map_or(sender.report.horizon, |it| it.horizon);
        stats.work += recoding.buffer(arrived, horizon, header.kind, &packet, mode, credit)?;
        Ok(())
    }

    /// Sends the recoded packets that are due, while the hop has room and `stats.work` is under
    /// `work_limit`. The others stay due.
    pub fn recode(
        &mut self,
        now: Time,
        mode: Recode,
        work_limit: Work,
        rng: &mut fastrand::Rng,
        outbox: &mut Outbox,
        stats: &mut RelayStats,
    ) {
        let backlog = if mode == Recode::Fitted { RECODE_BACKLOG } else { FORWARD_BACKLOG };
        for (recoding, receiver) in self.recoding.iter_mut().zip(self.sessions.iter_mut().rev()) {
            let Some(receiver) = receiver else { continue };
            while recoding.is_due()
                && receiver.outbound.backlog(now) <= backlog
                && stats.work < work_limit
            {
                recoding.send(now, receiver, rng.u16(..), outbox, stats);
            }
        }
    }

    /// Gives up the recoded packets that are due.
    pub fn cancel_recoding(&mut self) {
        self.recoding.iter_mut().for_each(Recoding::cancel);
    }

    /// Tells an end whether its peer is here, and whether the relay will forward the connection.
    pub fn send_status(
        &mut self,
        now: Time,
        end: Role,
        admission: &Admission,
        outbox: &mut Outbox,
    ) {
        let status = self.status(now, end, admission);
        if let Some(session) = self.session(end) {
            session.send_status(now, status, outbox);
        }
    }

    /// Asks an end to wake up, if either end is idle. An end that is awake but not busy would not call
    /// an idle peer, and so would not find out that it is dead.
    pub fn wake(&mut self, now: Time, end: Role, admission: &Admission, outbox: &mut Outbox) {
        let status = RelayStatus { wake: true, ..self.status(now, end, admission) };
        let is_idle = self.sessions.iter().flatten().any(HopSession::is_idle);
        if let Some(session) = self.session(end).as_mut().filter(|_| is_idle) {
            session.send_status(now, status, outbox);
        }
    }

    fn status(&self, now: Time, end: Role, admission: &Admission) -> RelayStatus {
        let (carrying, peer) = (self.reservation.is_some(), &self.sessions[end.peer() as usize]);
        let is_present = |peer: &HopSession| now - peer.heard <= IDLE_AFTER + peer.idle_allowance();
        RelayStatus {
            peer_present: peer.as_ref().is_some_and(is_present),
            refusing: admission.draining || !(carrying || admission.has_room(self.rate())),
            carrying,
            wake: false,
        }
    }

    /// Drops expired sessions, and the reservation and buffers of a connection that has left.
    /// Returns whether either end still has a session.
    pub fn expire(&mut self, now: Time, unix_seconds: u64, admission: &mut Admission) -> bool {
        let forwarding = self.reservation.is_some();
        for session in &mut self.sessions {
            session.take_if(|session| session.has_expired(now, unix_seconds, forwarding));
        }
        let in_use = self.sessions.iter().any(Option::is_some);
        let initiator = self.session(Role::Initiator).as_ref();
        let allowance = initiator.map_or(TimeDelta::ZERO, HopSession::idle_allowance);
        if let Some(lapsed) =
            self.reservation.take_if(|it| !in_use || it.has_lapsed(now, allowance))
        {
            admission.release(lapsed);
            self.recoding.iter_mut().for_each(Recoding::clear);
        }
        in_use
    }
}
