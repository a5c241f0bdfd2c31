//! Whether a relay takes a record in: whose it is, how old, within which rates, and for whom.

use hawser_schedule::interleaving::EncodingWindow;
use hawser_wire::format::Kind;
use hawser_wire::format::trunk::{Record, RecordHead, counted_size};
use hawser_wire::{Console, DropReason, Rate, Role, Time, TimeDelta};

use super::{End, EndIndex, FORWARD_BACKLOG, ForwardingEntry, Revision};
use crate::Origin;
use crate::tokens::{Limits, TokenIndex, Tokens};

/// How far an end may get ahead of its token's rate. Jitter makes packets arrive in bursts.
const INBOUND_BURST: TimeDelta = TimeDelta::from_millis(50);
/// A console that is not in control may use one part in this many of the responder's hop. That is enough for a
/// handshake, and it cannot fill the queue that the controller's packets wait in.
const STANDBY_RATE_DIVISOR: u64 = 16;
/// After a Response, so many of its Control packets go ahead of its Initiations. One of them starts its session.
const CONFIRMATIONS: u8 = 4;

/// A record's author, and the limits that it must keep to.
#[derive(Clone, Copy)]
pub struct Intake {
    pub author: EndIndex,
    pub(super) token: TokenIndex,
    /// What its records [count as](counted_size) beside their bodies.
    pub(super) overhead: usize,
    /// A record that has waited for longer is of no use any more.
    useful_for: TimeDelta,
}

impl Intake {
    /// Counts a record of `len` bytes against its `author`'s rates, if it is recent and within them.
    #[inline(always)]
    pub(super) fn admit(
        &self,
        now: Time,
        (&Origin { trunk, arrived, .. }, len): (&Origin, usize),
        End { attachment, own_rate, .. }: &mut End,
        limits: &mut Limits,
    ) -> Result<(), DropReason> {
        if now - arrived > self.useful_for {
            return Err(DropReason::Stale);
        }
        attachment.iter_mut().for_each(|from| from.note_record(now, trunk));
        let bytes = self.overhead + len;
        // A burst on one path must not take what the token's other paths need.
        let is_within_rates = (!limits.is_shared()
            || own_rate.admit(arrived, bytes, INBOUND_BURST))
            && limits.inbound.admit(arrived, bytes, INBOUND_BURST);
        is_within_rates.then_some(()).ok_or(DropReason::OverRate)
    }
}

impl ForwardingEntry {
    /// Finds a record's author, and counts the record against that one's limits.
    pub fn admit(
        &mut self,
        now: Time,
        (origin, revision): (&Origin, Revision),
        record: Record<'_>,
        tokens: &mut Tokens,
    ) -> Result<Intake, DropReason> {
        let known = self.intake_of_flows(revision, origin.trunk);
        let intake = known.or_else(|| self.find_intake(origin, tokens));
        let intake = intake.ok_or(DropReason::UnknownConnection)?;
        let (end, limits) = (&mut self.ends[intake.author.0], tokens.limits(intake.token));
        intake.admit(now, (origin, record.body.len()), end, limits).map(|()| intake)
    }

    fn find_intake(&mut self, origin: &Origin, tokens: &mut Tokens) -> Option<Intake> {
        let author = self.author_in(origin.trunk)?;
        let End { attachment, own_rate, .. } = &mut self.ends[author.0];
        let from = attachment.as_ref()?;
        own_rate.set_rate(from.report.rate);
        Some(Intake {
            author,
            token: tokens.find_or_add(from.claims, origin.path),
            overhead: counted_size(from.address, 0),
            useful_for: EncodingWindow::duration_for(from.report.horizon).max(FORWARD_BACKLOG),
        })
    }

    /// The end that a record is for, and its head from here on. The responder names a console, and an
    /// initiator's token does.
    pub fn route(
        &mut self,
        now: Time,
        author: EndIndex,
        Record { head, body }: Record<'_>,
    ) -> Result<(EndIndex, RecordHead), DropReason> {
        let End { role, console, .. } = self.ends[author.0];
        if role == Role::Responder {
            // Its next hop report will say the same, but may be lost.
            if let Some(own) =
                self.attachment(author).as_mut().filter(|_| head.kind == Kind::Control)
                && own.report.controller.replace(head.console) != Some(head.console)
            {
                self.flows.clear();
            }
            let receiver = self.find(Role::Initiator, head.console).ok_or(DropReason::NoPeer)?;
            if head.kind == Kind::Response {
                self.ends[receiver.0].confirmations = CONFIRMATIONS;
            }
            return Ok((receiver, head));
        }
        let receiver = self.find(Role::Responder, Console::FIRST).ok_or(DropReason::NoPeer)?;
        if let Some(next) =
            self.ends[receiver.0].attachment.as_ref().filter(|_| self.is_standby(author))
        {
            let (rate, bytes) =
                (next.claims.rate.min(next.report.rate), counted_size(next.address, body.len()));
            // A console that has not heard that it has lost control fills this with its messages. It learns the
            // truth only by an Initiation, and starts its next session with a Control packet.
            let mtu = usize::from(next.report.mtu);
            let End { standby, confirmations, .. } = &mut self.ends[author.0];
            let slack = match head.kind {
                Kind::Control if *confirmations > 0 => {
                    *confirmations -= 1;
                    3 * mtu
                }
                Kind::Initiation => 2 * mtu,
                Kind::Control => mtu,
                _ => 0,
            };
            standby.set_rate(Rate(rate.0 / STANDBY_RATE_DIVISOR));
            if !standby.admit(now, bytes, INBOUND_BURST + standby.time_for(slack)) {
                return Err(DropReason::OverRate);
            }
        }
        Ok((receiver, RecordHead { console, ..head }))
    }
}
