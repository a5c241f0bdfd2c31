//! The memory that an end's records touch.

use hawser_trunk::hop::TrunkServer;
use hawser_wire::{Console, Footprint, Role};

use super::intake::Intake;
use super::{EndIndex, ForwardingEntry};
use crate::tokens::Tokens;

impl ForwardingEntry {
    pub fn footprint(&self, author: Role) -> &Footprint {
        &self.footprints[author as usize]
    }

    /// Call it at each hop report. Little of that memory ever moves.
    pub fn note_footprint(
        &mut self,
        author: EndIndex,
        server: &TrunkServer,
        (tokens, intake): (&Tokens, Intake),
    ) {
        if !self.is_active() || self.is_standby(author) {
            return;
        }
        let end = &self.ends[author.0];
        let controller = end.attachment.as_ref().and_then(|it| it.report.controller);
        let console = controller.filter(|_| end.role == Role::Responder).unwrap_or(Console::FIRST);
        let receiver = self.find(end.role.peer(), console).map(|it| &self.ends[it.0]);
        let footprint = &mut self.footprints[end.role as usize];
        footprint.clear();
        end.attachment.iter().for_each(|it| server.note_incoming(it.trunk, footprint));
        footprint.add_capacity(&self.flows);
        footprint.add(end);
        tokens.note_footprint(intake.token, footprint);
        end.last_hop.iter().for_each(|it| footprint.add(&**it));
        end.next_hop.iter().for_each(|it| it.note_footprint(footprint));
        end.recoding.note_footprint(footprint);
        if let Some(receiver) = receiver {
            footprint.add(&receiver.attachment);
            footprint.add(&receiver.has);
            receiver.has.note_footprint(footprint);
            receiver.attachment.iter().for_each(|it| server.note_outgoing(it.trunk, footprint));
        }
    }
}
