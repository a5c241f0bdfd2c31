//! A server's state for one end of one connection: its trunk, its token's limits and its last report.

use std::net::SocketAddr;

use hawser_wire::format::hop::{ControlProof, HopReport, RelayStatus};
use hawser_wire::format::trunk::RecordHead;
use hawser_wire::format::{Kind, Reader};
use hawser_wire::pacer::Pacer;
use hawser_wire::{
    Console, DropReason, KEEP_ALIVE_RANGE, Outbox, PoolSecret, TAKEOVER_AFTER, TICK, Time,
    TimeDelta, TokenClaims,
};
use subtle::ConstantTimeEq;

use super::link::Appender;
use super::mtu::HopLimits;
use super::server::{TrunkId, TrunkServer};

/// Silence after which an attachment is dropped.
const IDLE_TIMEOUT: TimeDelta = TimeDelta::from_secs(5);
/// The same while the relay forwards a connection to it. A hop that is cut in one direction only still
/// delivers. After this time the clock bound has loosened by 12 ms anyway.
const FORWARDING_IDLE_TIMEOUT: TimeDelta = TimeDelta::from_secs(60);
/// The silence after which a lower generation may take an attachment. A client that is still waiting for
/// its peer sends only hop reports, and this allows for the loss of three.
const LOWER_TAKEOVER_AFTER: TimeDelta = TimeDelta::from_millis(450);
/// Status records use at most 1/16 of a hop's rate. On a slow hop they would otherwise displace
/// control packets.
const STATUS_RATE_DIVISOR: u64 = 16;
/// A status is sent this many times before it may be left out, and then again after so many reports.
const STATUS_REPEATS: u32 = 3;
const STATUS_REFRESH: u32 = 5;
/// An idle client has this long to answer the wakes for a peer that does not hear it.
const WAKE_IGNORED_AFTER: TimeDelta = TimeDelta::from_secs(1);

/// A client has shown a valid token, and wants its connection in this trunk.
pub struct Request {
    pub trunk: TrunkId,
    pub claims: TokenClaims,
    pub instance: u64,
    pub report: HopReport,
}

/// The outcome of a [`Request`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Attached {
    /// The process had the attachment already, perhaps in another trunk.
    SameProcess,
    NewProcess,
    /// It was refused, because another process holds the attachment. Wake that one if it is idle.
    Contested,
}

pub struct Attachment {
    pub trunk: TrunkId,
    /// The trunk that the same process used before. Its records in flight are still accepted.
    previous: Option<TrunkId>,
    /// When the trunk's cookie was issued, and the client's address.
    issued: Time,
    pub address: SocketAddr,
    /// Arrival time of the last record from the client.
    pub heard: Time,
    /// Limits what is sent to the client to its hop's rate.
    pub outbound: Pacer,
    pub report: HopReport,
    pub claims: TokenClaims,
    instance: u64,
    next_status_at: Time,
    /// The last status, and how many times in a row it has been sent or left out.
    last_status: (RelayStatus, u32),
    /// When a relay last forwarded a record to the client.
    pub forwarded_at: Time,
    /// When a rival first asked for this attachment since the client was last heard.
    contested_at: Time,
    /// The first and the last time that its peer sought it. They count only if it has not been heard since.
    sought: (Time, Time),
}

impl Attachment {
    /// Decides a request for the attachment in `slot`, by the steps of `docs/protocol.md`, "Attachments".
    pub(super) fn take(
        now: Time,
        &Request { trunk, claims, instance, report }: &Request,
        (issued, address): (Time, SocketAddr),
        slot: &mut Option<Self>,
    ) -> Result<Attached, DropReason> {
        let mut new = Self {
            trunk,
            previous: None,
            issued,
            address,
            heard: now,
            outbound: Pacer::new(claims.rate.min(report.rate)),
            report,
            claims,
            instance,
            next_status_at: now,
            last_status: Default::default(),
            forwarded_at: Time::default(),
            contested_at: Time::default(),
            sought: Default::default(),
        };
        let attached = match slot {
            Some(old) if old.instance == instance => {
                if old.issued > issued && now - old.heard < TAKEOVER_AFTER {
                    return Err(DropReason::Stale);
                }
                new.previous = if old.trunk == trunk { old.previous } else { Some(old.trunk) };
                if old.trunk == trunk {
                    new.outbound.inherit_backlog(&old.outbound);
                    new.next_status_at = old.next_status_at;
                }
                Attached::SameProcess
            }
            Some(old) if old.outranks(now, claims, &report) => {
                if old.contested_at <= old.heard {
                    old.contested_at = now;
                }
                return Ok(Attached::Contested);
            }
            _ => Attached::NewProcess,
        };
        *slot = Some(new);
        Ok(attached)
    }

    /// Whether its client may send records in this trunk.
    pub fn uses(&self, trunk: TrunkId) -> bool {
        self.trunk == trunk || self.previous == Some(trunk)
    }

    /// Notes a record from a trunk that it [`uses`](Self::uses). Only its present trunk shows that the
    /// client can be reached.
    pub fn note_record(&mut self, now: Time, trunk: TrunkId) {
        if self.trunk == trunk {
            self.heard = now;
        }
    }

    /// Handles the body of the client's Status.
    pub fn handle_report(&mut self, body: &[u8]) -> Result<(), DropReason> {
        self.report = HopReport::read(&mut Reader::new(body))?;
        self.outbound.set_rate(self.claims.rate.min(self.report.rate));
        Ok(())
    }

    /// At a responder's: takes a console's word that it is in control, if its `proof` is valid and newer than what is known.
    pub fn handle_control_proof(
        &mut self,
        console: Console,
        proof: ControlProof,
        server: &TrunkServer,
    ) {
        let is_made_with = |secret: &PoolSecret| {
            let key = secret.token_key(self.claims);
            ControlProof::new(&key, self.instance, proof.changes, console)
                .mac
                .ct_eq(&proof.mac)
                .into()
        };
        if proof.changes > self.report.changes && server.secrets.iter().any(is_made_with) {
            (self.report.controller, self.report.changes) = (Some(console), proof.changes);
        }
    }

    /// The head of a record for the client.
    pub fn head(&self, kind: Kind) -> RecordHead {
        RecordHead::new(kind, self.claims.console, self.claims.connection.member())
    }

    /// Sends the client a record. Returns its counted size, or zero if its trunk is gone.
    #[inline(always)]
    pub fn send(
        &self,
        head: RecordHead,
        server: &mut TrunkServer,
        outbox: &mut Outbox,
        write: impl FnOnce(&mut Vec<u8>),
    ) -> usize {
        // A closure would not be inlined, and the head would pass through memory.
        let Some(appender) = self.appender(head, server, outbox) else { return 0 };
        appender.send(write)
    }

    /// For records like `head`, unless its trunk is gone.
    #[inline(always)]
    pub fn appender<'a>(
        &self,
        head: RecordHead,
        server: &'a mut TrunkServer,
        outbox: &'a mut Outbox,
    ) -> Option<Appender<'a>> {
        server.appender(self.trunk, head, HopLimits::of(self.claims, &self.report), outbox)
    }

    /// Whether a report need not be answered, because the status is old news and other records show the
    /// client that the server is alive. Each answer is a send of its own, and a tenth of a slow stream's.
    pub fn may_leave_out(&mut self, now: Time, status: RelayStatus) -> bool {
        let (last, count) = &mut self.last_status;
        let is_known = *last == status && *count >= STATUS_REPEATS && *count % STATUS_REFRESH != 0;
        let leaves_out = is_known && now - self.forwarded_at <= TICK;
        *count += u32::from(leaves_out);
        leaves_out
    }

    /// Sends the client a Status, subject to a rate limit. Anyone can replay the Initial that asks for
    /// one, and a flood of answers would fill the client's hop.
    pub fn send_status(
        &mut self,
        now: Time,
        status: RelayStatus,
        server: &mut TrunkServer,
        outbox: &mut Outbox,
    ) {
        if now >= self.next_status_at {
            let sent = RelayStatus { renew: server.wants_renewal(self.trunk), ..status };
            let bytes = self.send(self.head(Kind::Status), server, outbox, |out| sent.write(out));
            let (last, count) = self.last_status;
            self.last_status = (status, if last == status { count.wrapping_add(1) } else { 1 });
            server.reply_bytes += bytes;
            self.outbound.spend(now, bytes);
            self.next_status_at =
                now + (self.outbound.time_for(bytes) * STATUS_RATE_DIVISOR).max(TICK / 4);
        }
    }

    /// Whether its client has been silent for long, or its token has expired. `forwarding` says
    /// whether the relay is forwarding a connection to this client.
    pub fn has_expired(&self, now: Time, unix_seconds: u64, forwarding: bool) -> bool {
        let timeout = if forwarding { FORWARDING_IDLE_TIMEOUT } else { IDLE_TIMEOUT };
        now - self.heard > timeout + self.idle_allowance() * 2
            || self.claims.expires <= unix_seconds
    }

    /// How much longer the client may be silent because it is idle: one hop report interval, and one
    /// tick to spare.
    pub fn idle_allowance(&self) -> TimeDelta {
        (self.report.tick.min(*KEEP_ALIVE_RANGE.end()) - TICK) * 6
    }

    /// Notes that it is sent a wake because its peer does not hear it.
    pub fn note_sought(&mut self, now: Time) {
        let (first, _) = self.sought;
        self.sought = (if first > self.heard { first } else { now }, now);
    }

    /// Whether being idle no longer explains its silence. A single wake may have been lost.
    pub fn has_ignored_wakes(&self, now: Time) -> bool {
        let (first, last) = self.sought;
        first > self.heard && last > first && now - first >= WAKE_IGNORED_AFTER
    }

    pub fn is_idle(&self) -> bool {
        self.report.tick > TICK
    }

    /// Whether this client keeps the attachment against a rival process. This is the responder's rule for
    /// a second initiator. Without it, a rival that the responder refuses could still take the first
    /// initiator's paths. But first comes what no client can choose: the [`precedence`] of its token.
    fn outranks(&self, now: Time, claims: TokenClaims, rival: &HopReport) -> bool {
        // An idle client is woken by the rival's first attempt, and its silence counts from then.
        let expected = self.heard + self.idle_allowance();
        let silent_from =
            if self.contested_at > self.heard { self.contested_at.min(expected) } else { expected };
        let (own, rivals) = (precedence(self.claims), precedence(claims));
        let is_lower = (rivals, rival.generation) < (own, self.report.generation);
        now - silent_from < if is_lower { LOWER_TAKEOVER_AFTER } else { TAKEOVER_AFTER }
            && (rivals, rival.rank()) <= (own, self.report.rank())
    }
}

/// A former driver must not keep out the next, nor any drive a connection that has been given the same id.
fn precedence(claims: TokenClaims) -> u64 {
    claims.drive.map_or(u64::MAX, |_| claims.desk().map_or(0, |it| it.issued_ms))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::vectors::{open_trunk, secs};

    /// The responder's last report named console 2, after its fourth change.
    #[test]
    fn a_proof_of_control_holds_only_for_its_console_and_process_and_until_the_next_change() {
        let (_, mut server, mut request) = open_trunk();
        let (key, instance) = (server.secrets[0].token_key(request.claims), request.instance);
        let (mut slot, now) = (None, secs(5));
        request.report.changes = 4;
        server.attach(now, request, &mut slot, &mut Outbox::default()).unwrap();
        let (mut responder, console) = (slot.unwrap(), |number| Console::new(number).unwrap());
        let proof = |instance, changes, to| ControlProof::new(&key, instance, changes, console(to));
        let controllers = [
            (1, proof(instance, 4, 1)),
            (1, proof(instance, 5, 3)),
            (1, proof(instance + 1, 5, 1)),
            (1, ControlProof { changes: 5, ..proof(instance, 3, 1) }),
            (3, proof(instance, 6, 3)),
            (1, proof(instance, 5, 1)),
        ]
        .map(|(from, proof)| {
            responder.handle_control_proof(console(from), proof, &server);
            responder.report.controller.unwrap().number()
        });
        assert_eq!(controllers, [2, 2, 2, 2, 3, 3]);
    }
}
