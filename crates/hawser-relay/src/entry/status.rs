//! The Status records that tell each end how the relay sees its connection.

use hawser_schedule::hop_repair::CLEAN_HOP;
use hawser_trunk::hop::Attachment;
use hawser_wire::format::Kind;
use hawser_wire::format::hop::RelayStatus;
use hawser_wire::format::hop_receipt::ReceiptRequest;
use hawser_wire::{Role, Time, TimeDelta};

use super::{End, EndIndex, ForwardingEntry, Sending};
use crate::admission::{Admission, IDLE_AFTER};
use crate::overload::Service;

/// Why an end is sent a Status.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Occasion {
    /// It has sent its periodic hop report.
    Report,
    /// It waits for an answer, or the status has changed.
    News,
    /// It is to wake up.
    Wake,
}

impl ForwardingEntry {
    /// Tells an end whether its peer is here, and whether the relay will forward the connection.
    pub fn send_status(&mut self, end: EndIndex, admission: &Admission, out: &mut Sending<'_>) {
        self.send_status_as(Occasion::News, end, admission, out);
    }

    pub fn send_status_to_all(&mut self, admission: &Admission, out: &mut Sending<'_>) {
        (0..self.ends.len()).for_each(|index| self.send_status(EndIndex(index), admission, out));
    }

    /// Asks the ends of one role to wake up, if any end is idle. An end that is awake but not busy would
    /// not call an idle peer, and so would not find out that it is dead.
    pub fn wake(&mut self, role: Role, admission: &Admission, out: &mut Sending<'_>) {
        if self.attachments().any(Attachment::is_idle) {
            for index in 0..self.ends.len() {
                if self.ends[index].role == role {
                    self.send_status_as(Occasion::Wake, EndIndex(index), admission, out);
                }
            }
        }
    }

    /// Wakes the ends of one role for a peer that does not hear them.
    pub fn seek(&mut self, role: Role, admission: &Admission, out: &mut Sending<'_>) {
        let ends = self.ends.iter_mut().filter(|end| end.role == role);
        ends.filter_map(|end| end.attachment.as_mut()).for_each(|it| it.note_sought(out.now));
        self.wake(role, admission, out);
    }

    pub fn send_status_as(
        &mut self,
        occasion: Occasion,
        end: EndIndex,
        admission: &Admission,
        out: &mut Sending<'_>,
    ) {
        let (now, role, wake) = (out.now, self.ends[end.0].role, occasion == Occasion::Wake);
        let service = self.service(now, admission);
        let is_refused = service != Service::Everything;
        let carrying = self.reservation.is_some() && !is_refused;
        let may_take = admission.overload.service(self.rank) == Service::Urgent
            && self.may_end_bar(now, (role, Some(end)), Kind::Control);
        let only_urgent = (service == Service::Urgent && self.reservation.is_some()) || may_take;
        let report = self.ends[end.0].attachment.as_ref().map(|it| &it.report);
        let hears_peer = report.is_some_and(|it| it.hears_peer);
        // A standby must not keep a responder from looking for its controller at other relays.
        let controller = report.and_then(|it| it.controller).filter(|_| role == Role::Responder);
        let is_present = |peer: &Attachment| {
            peer.claims.role != role
                && controller.is_none_or(|it| it == peer.claims.console)
                && now - peer.heard <= IDLE_AFTER + peer.idle_allowance()
                && (hears_peer || !peer.has_ignored_wakes(now))
        };
        let peer_present = self.attachments().any(is_present);
        let peers = self.attachments().filter(|it| it.claims.role != role);
        let onward = peers.max_by_key(|it| it.forwarded_at);
        let onward_mtu = onward.and_then(|it| out.server.reduced_mtu(it.trunk));
        let refusing = admission.draining
            || is_refused
            || !(carrying || self.token().is_some_and(|it| admission.has_room(it)));
        // An end that migrates has a relay that works, so it can wait until no long packet would be lost here.
        let waits = report.is_some_and(|it| it.migrating)
            && self.attachments().any(|it| out.server.tests_mtu(now, it.trunk));
        let carrying = carrying && !waits;
        let (receipts, onward_timeout_ms) = self.receipt_status(now, end);
        if let Some(attachment) = self.attachment(end) {
            // It cannot repair what it never got.
            let repairs =
                admission.repairs && !only_urgent && out.server.loss(attachment.trunk) < CLEAN_HOP;
            let status = RelayStatus {
                peer_present,
                refusing,
                carrying,
                wake,
                taken: false,
                renew: false,
                onward_mtu,
                rush: admission.rush.is_on(now),
                repairs,
                receipts,
                onward_timeout_ms,
                only_urgent,
                heartbeats: carrying && out.server.grant_heartbeats(now, attachment),
                dropped: service == Service::Nothing || admission.overload.has_just_dropped(now),
            };
            if !(occasion == Occasion::Report && attachment.may_leave_out(now, status)) {
                attachment.send_status(now, status, out.server, out.outbox);
            }
        }
    }

    /// The receipts that the relay wants from this end, and [`RelayStatus::onward_timeout_ms`].
    fn receipt_status(&self, now: Time, end: EndIndex) -> (Option<ReceiptRequest>, Option<u8>) {
        let request = self.ends.iter().filter(|it| it.receiver == Some(end)).find_map(|author| {
            let (hop, sender) = (author.next_hop.as_ref()?, author.attachment.as_ref()?);
            let rate = self.ends[end.0].attachment.as_ref()?.report.rate;
            Some(hop.repairs.request(rate, sender.report.receipt_streams()))
        });
        let End { role, attachment, next_hop, .. } = &self.ends[end.0];
        let timeout = match next_hop {
            Some(hop) => hop.repairs.timeout(now),
            None => {
                let peers = self.attachments().filter(|it| it.claims.role != *role);
                let onward = peers.max_by_key(|it| it.forwarded_at);
                let asks = attachment.as_ref().is_some_and(|it| it.report.receipts.is_some());
                onward.filter(|it| asks && it.report.loss < CLEAN_HOP).map(|_| TimeDelta::ZERO)
            }
        };
        (request, timeout.and_then(|it| it.as_micros().div_ceil(1_000).try_into().ok()))
    }

    /// Call it after the answer to a hop report. A receipt that only measures the hop shares that datagram.
    pub fn add_receipt_to_status(&mut self, end: EndIndex, out: &mut Sending<'_>) {
        if let End { attachment: Some(to), last_hop: Some(hop), .. } = &mut self.ends[end.0]
            && to.report.receipts.is_some_and(|request| !request.names_a_stream())
        {
            hop.send(to, out);
        }
    }
}
