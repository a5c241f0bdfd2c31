//! The forwarding entry for one path of one stream: a hop session with each end, and its recoding.

use std::ops::RangeInclusive;

use hawser_codec::Work;

use super::admission::{Admission, IDLE_AFTER, Reservation};
use super::recoding::Recoding;
use crate::hop::{self, HopSession};
use crate::wire::hop::RelayStatus;
use crate::wire::{Header, Kind, wire_len};
use crate::{DropReason, Outbox, Rate, Recode, RelayStats, Role, Time, TimeDelta};

/// How far an end may get ahead of its token's rate. Jitter makes packets arrive in bursts.
const INBOUND_BURST: TimeDelta = TimeDelta::from_millis(50);
/// The longest queue that forwarded packets may build in front of the next hop.
const FORWARD_BACKLOG: TimeDelta = TimeDelta::from_millis(10);
/// The same for recoded packets. They use only spare bandwidth, and delay the others by this at most.
const RECODE_BACKLOG: TimeDelta = TimeDelta::from_micros(1_500);
/// Recoded packets for each forwarded one. Below this range, buffering is not worth its cost.
const RECODED_PER_FORWARDED: RangeInclusive<f64> = 0.005..=0.5;

#[derive(Default)]
pub struct ForwardingEntry {
    sender: Option<HopSession>,
    receiver: Option<HopSession>,
    /// Present while the sender uses this relay.
    reservation: Option<Reservation>,
    pub recoding: Recoding,
}

impl ForwardingEntry {
    pub fn session(&mut self, end: Role) -> &mut Option<HopSession> {
        match end {
            Role::Sender => &mut self.sender,
            Role::Receiver => &mut self.receiver,
        }
    }

    /// Gives an end its session, in place of any that it had.
    pub fn install(&mut self, end: Role, session: HopSession) {
        session.install(self.session(end));
        self.recoding.set_rate(self.rate());
    }

    /// The stream's rate, from either end's token.
    fn rate(&self) -> Rate {
        self.sender.as_ref().or(self.receiver.as_ref()).map_or(Rate(0), |it| it.claims.rate)
    }

    /// Makes or keeps the stream active. Returns false if the relay has no room for it.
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
        let session = self.session(author).as_mut().ok_or(DropReason::UnknownStream)?;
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
        let slack = if header.kind == Kind::Control { next.report.mtu.into() } else { 0 };
        if !next.outbound.admit(now, bytes, FORWARD_BACKLOG + next.outbound.time_for(slack)) {
            return Err(DropReason::OverRate);
        }
        Ok(next.send(header.kind, outbox, |out| out.extend_from_slice(body)))
    }

    /// Buffers a source or repair packet for recoding, if the next hop needs any recoded packets.
    pub fn buffer(
        &mut self,
        arrived: Time,
        kind: Kind,
        body: &[u8],
        mode: Recode,
        stats: &mut RelayStats,
    ) -> Result<(), DropReason> {
        let (Some(sender), Some(receiver)) = (&self.sender, &self.receiver) else { return Ok(()) };
        let fitted = receiver.report.loss * f64::from(sender.report.recoding_ratio);
        let (min, max) = RECODED_PER_FORWARDED.into_inner();
        let credit = match mode {
            Recode::All { .. } => 1.0,
            Recode::Fitted if fitted >= min => fitted.min(max),
            Recode::Fitted | Recode::Off => return Ok(()),
        };
        if !self.recoding.is_within_budget(arrived) {
            stats.over_budget += 1;
            return Ok(());
        }
        stats.work += self.recoding.buffer(arrived, sender.report.horizon, kind, body, mode)?;
        self.recoding.add_credit(credit);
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
        let Some(receiver) = &mut self.receiver else { return };
        let backlog = if mode == Recode::Fitted { RECODE_BACKLOG } else { FORWARD_BACKLOG };
        while self.recoding.is_due()
            && receiver.outbound.backlog(now) <= backlog
            && stats.work < work_limit
        {
            self.recoding.send(now, receiver, rng.u16(..), outbox, stats);
        }
    }

    /// Tells an end whether its peer is here, and whether the relay will forward the stream.
    pub fn send_status(
        &mut self,
        now: Time,
        end: Role,
        admission: &Admission,
        outbox: &mut Outbox,
    ) {
        let (carrying, rate) = (self.reservation.is_some(), self.rate());
        let peer = self.session(end.peer()).as_ref();
        let status = RelayStatus {
            peer_present: peer.is_some_and(|peer| now - peer.heard <= IDLE_AFTER),
            refusing: admission.draining || !(carrying || admission.has_room(rate)),
            carrying,
        };
        if let Some(session) = self.session(end) {
            session.send_status(now, status, outbox);
        }
    }

    /// Drops expired sessions, and the reservation and buffer of an idle stream. Returns whether
    /// either end still has a session.
    pub fn expire(&mut self, now: Time, unix_seconds: u64, admission: &mut Admission) -> bool {
        let forwarding = self.reservation.is_some();
        self.sender.take_if(|session| session.has_expired(now, unix_seconds, false));
        self.receiver.take_if(|session| session.has_expired(now, unix_seconds, forwarding));
        let in_use = self.sender.is_some() || self.receiver.is_some();
        if let Some(reservation) = self.reservation.take_if(|it| !in_use || it.is_idle(now)) {
            admission.release(reservation);
            self.recoding.clear();
        }
        in_use
    }
}
