//! The forwarding entry for one path of one connection: an attachment for each end, and its recoding.

mod footprint;
mod forward;
mod intake;
mod repairs;
mod service;
mod status;

use hawser_codec::Staging;
use hawser_trunk::hop::{Attachment, TrunkId, TrunkServer};
use hawser_wire::pacer::Pacer;
use hawser_wire::{
    Console, DEFAULT_KEEP_ALIVE, Footprint, Outbox, Rate, Role, Time, TimeDelta, TokenClaims,
};

use self::forward::Flow;
pub use self::forward::{FlowKey, Revision};
pub use self::status::Occasion;
use super::admission::{Admission, Reservation};
use super::hop_receipts::{LastHop, NextHop, TrunkReceipts};
use super::overload::Rank;
use super::recoding::Recoding;
use super::urgency::UrgentAllowance;
use crate::RelayStats;

/// The longest queue that forwarded packets may build in front of the next hop.
const FORWARD_BACKLOG: TimeDelta = TimeDelta::from_millis(10);

/// What an entry needs to send.
pub struct Sending<'a> {
    pub now: Time,
    /// The relay has no time to recode.
    pub is_late: bool,
    pub server: &'a mut TrunkServer,
    pub outbox: &'a mut Outbox,
    pub stats: &'a mut RelayStats,
    pub staging: &'a mut Staging,
}

/// An end's place in its entry.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct EndIndex(usize);

pub struct ForwardingEntry {
    pub rank: Rank,
    /// The responder, and each console that has come. An end stays until the entry goes.
    ends: Vec<End>,
    /// Present while an initiator uses this relay.
    reservation: Option<Reservation>,
    /// The earliest of the relay's timers for it.
    pub timer: Option<Time>,
    flows: Vec<Flow>,
    /// The time of its flows' records that the fair queue has not been told of.
    pub uncharged: TimeDelta,
    /// For the records of each role.
    footprints: [Footprint; 2],
}

struct End {
    role: Role,
    console: Console,
    attachment: Option<Attachment>,
    /// For what it sends, and the end that this was last forwarded to.
    recoding: Recoding,
    receiver: Option<EndIndex>,
    /// The receipts for the two hops of what it sends, if it has asked for them.
    last_hop: Option<Box<LastHop>>,
    next_hop: Option<Box<NextHop>>,
    has: TrunkReceipts,
    /// Holds it to its path's own rate, if its token is shared with another path.
    own_rate: Pacer,
    /// Limits what a console sends while it is not in control.
    standby: Pacer,
    /// How many of the [`CONFIRMATIONS`] it has left.
    confirmations: u8,
    urgent: UrgentAllowance,
}

impl ForwardingEntry {
    pub fn new(rank: Rank) -> Self {
        let (reservation, timer, flows, uncharged, footprints) = Default::default();
        Self { rank, ends: Vec::with_capacity(2), reservation, timer, flows, uncharged, footprints }
    }

    /// The end that holds the token for this role and console.
    pub fn find(&self, role: Role, console: Console) -> Option<EndIndex> {
        self.ends.iter().position(|end| (end.role, end.console) == (role, console)).map(EndIndex)
    }

    pub fn find_or_add(&mut self, role: Role, console: Console) -> EndIndex {
        self.find(role, console).unwrap_or_else(|| {
            let recoding = Recoding::default();
            self.ends.push(End {
                role,
                console,
                attachment: None,
                recoding,
                receiver: None,
                last_hop: None,
                next_hop: None,
                has: TrunkReceipts::default(),
                own_rate: Pacer::new(Rate(0)),
                standby: Pacer::new(Rate(0)),
                confirmations: 0,
                urgent: UrgentAllowance::new(self.rank),
            });
            EndIndex(self.ends.len() - 1)
        })
    }

    pub fn attachment(&mut self, end: EndIndex) -> &mut Option<Attachment> {
        &mut self.ends[end.0].attachment
    }

    fn attachments(&self) -> impl Iterator<Item = &Attachment> {
        self.ends.iter().flat_map(|end| &end.attachment)
    }

    /// Whether this end is a console that the responder does not name as its controller.
    pub fn is_standby(&self, end: EndIndex) -> bool {
        let End { role, console, .. } = self.ends[end.0];
        let names_another = |it: &Attachment| {
            it.claims.role == Role::Responder && it.report.controller != Some(console)
        };
        role == Role::Initiator && self.attachments().any(names_another)
    }

    /// Acts on the proof of control in a console's last hop report, if it has one.
    pub fn handle_control_proof(&mut self, author: EndIndex, server: &TrunkServer) {
        let End { role, console, ref attachment, .. } = self.ends[author.0];
        let proof = attachment.as_ref().and_then(|it| it.report.control_proof);
        if let Some(proof) = proof.filter(|_| role == Role::Initiator)
            && let Some(responder) = self.find(Role::Responder, Console::FIRST)
            && let Some(responder) = self.attachment(responder)
        {
            responder.handle_control_proof(console, proof, server);
        }
    }

    /// The end that sends its records in this trunk.
    pub fn author_in(&self, trunk: TrunkId) -> Option<EndIndex> {
        let uses = |end: &End| end.attachment.as_ref().is_some_and(|it| it.uses(trunk));
        self.ends.iter().position(uses).map(EndIndex)
    }

    /// The token that stands for the connection, which is an initiator's if there is one.
    fn token(&self) -> Option<TokenClaims> {
        let first = self.attachments().min_by_key(|it| it.claims.role == Role::Responder);
        first.map(|attachment| attachment.claims)
    }

    /// Call it when an attachment or its report has changed.
    pub fn forget_flows(&mut self) {
        self.flows.clear();
    }

    /// Keeps the connection active, if it is. The responder's data does this too, in case the
    /// initiator's hop is cut in one direction.
    #[inline]
    pub fn renew_reservation(&mut self, now: Time) {
        self.reservation.iter_mut().for_each(|reservation| reservation.renew(now));
    }

    pub fn is_active(&self) -> bool {
        self.reservation.is_some()
    }

    /// The least time that its ends say their packets can spare, if it is carried.
    pub fn slack(&self) -> Option<TimeDelta> {
        let of_end = |it: &Attachment| it.report.slack.unwrap_or(it.report.horizon);
        self.attachments().filter(|_| self.is_active()).map(of_end).min()
    }

    /// Whether it is carried, and an initiator ticks too seldom to leave in time. The default is often enough.
    pub fn holds_up_a_drain(&self) -> bool {
        let is_slow = |it: &Attachment| {
            it.claims.role == Role::Initiator && it.report.tick > DEFAULT_KEEP_ALIVE
        };
        self.is_active() && self.attachments().any(is_slow)
    }

    /// Whether no end has messages. To refuse it would save nothing, and would only make its ends call.
    pub fn is_idle(&self) -> bool {
        self.attachments().all(Attachment::is_idle)
    }

    /// Drops expired attachments, and the reservation and buffers of a connection that has left.
    /// Returns whether any end still has an attachment.
    pub fn expire(
        &mut self,
        now: Time,
        unix_seconds: u64,
        admission: &Admission,
        server: &mut TrunkServer,
    ) -> bool {
        let forwarding = self.reservation.is_some();
        for End { attachment, .. } in &mut self.ends {
            if let Some(old) = attachment.take_if(|it| {
                it.has_expired(now, unix_seconds, forwarding) || server.is_revoked(it.claims)
            }) {
                server.detach(old.trunk, old.claims.connection.member());
            }
        }
        let in_use = self.attachments().next().is_some();
        let initiators = self.attachments().filter(|it| it.claims.role == Role::Initiator);
        let allowance = initiators.map(Attachment::idle_allowance).max().unwrap_or_default();
        if let Some(lapsed) =
            self.reservation.take_if(|it| !in_use || it.has_lapsed(now, allowance))
        {
            admission.release(lapsed);
            (self.flows, self.footprints) = Default::default();
            for end in &mut self.ends {
                end.recoding.clear();
                (end.last_hop, end.next_hop) = (None, None);
            }
        }
        in_use
    }
}
