//! What an overloaded relay still does for a connection.

use hawser_wire::format::Kind;
use hawser_wire::format::packet::DataPacket;
use hawser_wire::format::trunk::Record;
use hawser_wire::{Role, Time};

use super::{End, EndIndex, ForwardingEntry};
use crate::admission::Admission;
use crate::overload::{Overload, Service};

impl ForwardingEntry {
    /// The service that its rank gives one kind of record. Data gains nothing from an end's word that it is idle.
    pub fn service_for(&self, kind: Kind, overload: &Overload) -> Service {
        let is_spared = overload.refuses_any() && !kind.is_data() && self.is_idle();
        if is_spared { Service::Everything } else { overload.service(self.rank) }
    }

    /// What the relay's load lets it forward of this connection.
    pub fn service(&self, now: Time, admission: &Admission) -> Service {
        match self.service_for(Kind::Control, &admission.overload) {
            Service::Urgent if !self.has_urgent_streams(now) => Service::Nothing,
            service => service,
        }
    }

    /// A console's bar counts only while it is in control, so that its successor does not pay for it.
    fn has_urgent_streams(&self, now: Time) -> bool {
        let bars = |end: EndIndex| self.ends[end.0].urgent.is_barred(now) && !self.is_standby(end);
        !(0..self.ends.len()).map(EndIndex).any(bars) && self.lists_urgent_streams()
    }

    fn lists_urgent_streams(&self) -> bool {
        self.attachments().any(|it| !it.report.urgent.is_empty())
    }

    /// Whether this record is of a standby's handshake, while the controller is barred. A take is what ends that
    /// bar, so it is urgent all the same. The author is not known before the datagram's tag is checked.
    pub fn may_end_bar(&self, now: Time, author: (Role, Option<EndIndex>), kind: Kind) -> bool {
        let ends = || (0..self.ends.len()).map(EndIndex);
        let is_barred_controller = |end: EndIndex| {
            let End { role, urgent, .. } = &self.ends[end.0];
            *role == Role::Initiator && urgent.is_barred(now) && !self.is_standby(end)
        };
        let may_be_author = |end: &EndIndex| author.1.is_none_or(|it| it == *end);
        matches!((author.0, kind), (Role::Initiator, Kind::Initiation | Kind::Control))
            && ends().any(is_barred_controller)
            && ends().filter(may_be_author).any(|end| self.is_standby(end))
            && self.lists_urgent_streams()
    }

    /// Whether a record is of an urgent stream of its author's, or is a control packet that such a stream needs.
    /// A standby has no say in which streams those are.
    pub fn is_urgent(&self, now: Time, author: Role, Record { head, body }: Record<'_>) -> bool {
        let lists = |stream| {
            self.ends.iter().enumerate().any(|(index, end)| {
                end.role == author
                    && end.attachment.as_ref().is_some_and(|it| it.report.urgent.contains(stream))
                    && !self.is_standby(EndIndex(index))
            })
        };
        self.has_urgent_streams(now)
            && (!head.kind.is_data() || DataPacket::parse(body).is_ok_and(|it| lists(it.stream)))
    }

    /// Counts a record that is not refused, and returns whether it is within its author's allowance. One that `is_whole` needs none.
    pub fn admit_urgent(
        &mut self,
        arrived: Time,
        author: EndIndex,
        bytes: usize,
        is_whole: bool,
    ) -> bool {
        let is_standby = self.is_standby(author);
        self.ends[author.0].urgent.admit(arrived, bytes, is_whole, is_standby)
    }

    /// Makes or keeps the connection active. Returns false if the relay has no room for it.
    pub fn reserve(&mut self, now: Time, admission: &Admission) -> bool {
        if self.service(now, admission) == Service::Nothing {
            return false;
        }
        if self.reservation.is_none() {
            self.reservation = self.token().and_then(|it| admission.reserve(now, it));
        }
        self.renew_reservation(now);
        self.reservation.is_some()
    }
}
