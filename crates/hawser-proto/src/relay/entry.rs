//! One stream's way through a relay: a seat for each end, and a window of what went by.

use hawser_codec::{Equation, Recoder};

use crate::hop::{self, HopSession};
use crate::replay::ReplayWindow;
use crate::wire::packet::{DataPacket, EpochTag, split_source};
use crate::wire::{FIRST_NUMBER, Header, Kind, wire_len};
use crate::{DropReason, Outbox, Rate, Recode, RelayStats, Role, Time, TimeDelta};

/// How far ahead of its pass's rate an end may get, as it does when the network bunches it up.
const CALLER_BURST: TimeDelta = TimeDelta::from_millis(50);
/// The longest queue that forwarding may build in front of the next hop.
const FORWARD_BACKLOG: TimeDelta = TimeDelta::from_millis(10);
/// Recoding only uses room that is going spare, so it delays what is forwarded by this at most.
const RECODE_BACKLOG: TimeDelta = TimeDelta::from_micros(1_500);
/// The most datagrams that are held for mixing.
const WINDOW: usize = 256;
/// Recoded datagrams for each one forwarded: below the least it is not worth holding a window.
const RECODE_RATE: std::ops::RangeInclusive<f64> = 0.005..=0.5;
/// The most recoded datagrams that may be owed.
const MAX_CREDIT: f64 = 8.0;

#[derive(Default)]
pub struct ForwardingEntry {
    sender: Option<HopSession>,
    receiver: Option<HopSession>,
    /// While the sender uses this relay: the rate that it is counted at, and when it last did.
    pub carried: Option<(Rate, Time)>,
    window: Option<Window>,
    /// Recoded datagrams earned and not yet sent.
    credit: f64,
}

/// What went by in one epoch. Each entry is a true equation in absolute numbers, so however stale
/// the window gets, a mix of it is true too.
struct Window {
    epoch: EpochTag,
    /// What the recoder was made for.
    recode: Recode,
    recoder: Recoder,
    /// A recent symbol number. Only its low 32 bits are right, and only they are sent on.
    near: u64,
    /// The symbols whose sources have gone by. A repeat of one, or a mix of them, adds nothing to
    /// the window but symbols that are too old for it.
    seen: ReplayWindow,
}

impl ForwardingEntry {
    pub fn seat(&mut self, end: Role) -> &mut Option<HopSession> {
        match end {
            Role::Sender => &mut self.sender,
            Role::Receiver => &mut self.receiver,
        }
    }

    /// What the stream may bring, by either end's pass.
    pub fn rate(&self) -> Rate {
        self.sender.as_ref().or(self.receiver.as_ref()).map_or(Rate(0), |seat| seat.claims.rate)
    }

    /// The body of a datagram that is authentic, fresh and within its author's rate.
    pub fn open<'a>(
        &mut self,
        now: Time,
        arrived: Time,
        author: Role,
        datagram: &'a [u8],
    ) -> Result<&'a [u8], DropReason> {
        let seat = self.seat(author).as_mut().ok_or(DropReason::UnknownStream)?;
        if now - arrived > seat.report.horizon.max(FORWARD_BACKLOG) {
            return Err(DropReason::Stale);
        }
        let body = seat.open(now, datagram)?;
        let bytes = wire_len(seat.address, datagram.len());
        seat.inbound.admit(arrived, bytes, CALLER_BURST).then_some(body).ok_or(DropReason::OverRate)
    }

    /// Sends a body on unchanged, and returns what that costs on the wire.
    pub fn forward(
        &mut self,
        now: Time,
        header: Header,
        body: &[u8],
        outbox: &mut Outbox,
    ) -> Result<usize, DropReason> {
        let seat = self.seat(header.towards).as_mut().ok_or(DropReason::NoPeer)?;
        let bytes = wire_len(seat.address, hop::OVERHEAD + body.len());
        if bytes > seat.report.mtu.into() {
            return Err(DropReason::OverMtu);
        }
        // On a thin hop one long datagram is all the backlog allowed, and notes number the losses.
        let slack = if header.kind == Kind::Control { seat.report.mtu.into() } else { 0 };
        if !seat.outbound.admit(now, bytes, FORWARD_BACKLOG + seat.outbound.time_for(slack)) {
            return Err(DropReason::OverRate);
        }
        Ok(seat.send(header.kind, outbox, |out| out.extend_from_slice(body)))
    }

    /// Keeps a source or a repair for mixing, if the next hop calls for any.
    pub fn hold(
        &mut self,
        arrived: Time,
        kind: Kind,
        body: &[u8],
        recode: Recode,
    ) -> Result<(), DropReason> {
        let (Some(sender), Some(receiver)) = (&self.sender, &self.receiver) else { return Ok(()) };
        let fitted = receiver.report.loss * f64::from(sender.report.recoding_ratio);
        let rate = match recode {
            Recode::All { .. } => 1.0,
            Recode::Fitted if fitted >= *RECODE_RATE.start() => fitted.min(*RECODE_RATE.end()),
            Recode::Fitted | Recode::Off => return Ok(()),
        };
        let DataPacket { epoch, content, .. } = DataPacket::parse(body)?;
        self.window.take_if(|window| window.epoch != epoch || window.recode != recode);
        let window = self.window.get_or_insert_with(|| Window {
            epoch,
            recode,
            recoder: match recode {
                Recode::All { window } => Recoder::eager(window.into()),
                Recode::Fitted | Recode::Off => Recoder::new(WINDOW),
            },
            near: 2 * FIRST_NUMBER,
            seen: ReplayWindow::new(0),
        });
        // The decoder forgets old symbols, and cannot use a combination that names one of them.
        window.recoder.retire_stamped_before((arrived - sender.report.horizon).as_nanos());
        if kind == Kind::Source {
            let (number, symbol) = split_source(content, window.near)?;
            if window.seen.is_fresh(number) {
                window.seen.record(number);
                window.recoder.hold_source(number, symbol, arrived.as_nanos());
            }
            window.near = number;
        } else {
            let equation =
                Equation::parse(content, window.near).map_err(|_| DropReason::Malformed)?;
            if equation.terms().any(|(number, _)| window.seen.is_fresh(number)) {
                window.recoder.hold_equation(&equation, arrived.as_nanos());
            }
            window.near = equation.span().end;
        }
        self.credit = (self.credit + rate).min(MAX_CREDIT);
        Ok(())
    }

    pub fn has_earned(&self) -> bool {
        self.credit >= 1.0
    }

    /// Sends the recoded datagrams that have been earned, as far as the hop has room.
    pub fn recode(
        &mut self,
        now: Time,
        recode: Recode,
        rng: &mut fastrand::Rng,
        outbox: &mut Outbox,
        stats: &mut RelayStats,
    ) {
        let (Some(window), Some(seat)) = (&mut self.window, &mut self.receiver) else { return };
        let backlog = if recode == Recode::Fitted { RECODE_BACKLOG } else { FORWARD_BACKLOG };
        let overhead = wire_len(seat.address, hop::OVERHEAD + window.epoch.0.len());
        let room = usize::from(seat.report.mtu).saturating_sub(overhead);
        while self.credit >= 1.0 && seat.outbound.backlog(now) <= backlog {
            self.credit -= 1.0;
            let mut mixed = false;
            let bytes = seat.send(Kind::Recoded, outbox, |out| {
                out.extend(window.epoch.0);
                mixed = window.recoder.write_recoded(rng.u16(..), room, out);
            });
            if mixed {
                seat.outbound.spend(now, bytes);
                stats.recoded += 1;
                stats.bytes += bytes as u64;
            } else {
                outbox.take_back();
            }
        }
    }

    pub fn forgo(&mut self) {
        self.credit = 0.0;
    }

    pub fn forget_window(&mut self) {
        self.window = None;
        self.forgo();
    }

    /// Returns whether either end is still seated.
    pub fn clear_lapsed_seats(&mut self, now: Time, unix_seconds: u64) -> bool {
        self.sender.take_if(|seat| seat.has_expired(now, unix_seconds, false));
        self.receiver.take_if(|seat| seat.has_expired(now, unix_seconds, self.carried.is_some()));
        self.sender.is_some() || self.receiver.is_some()
    }
}
