//! The memory that a connection touches for a control packet, a tick or a visit.

use hawser_trunk::hop::Trunks;
use hawser_wire::Footprint;

use super::session::Session;
use super::{Connection, Handshake};

impl Connection {
    /// Notes what the peer's next control packet will need, unless it has a new report. Call it after one.
    pub fn note_control_packet(&self, footprint: &mut Footprint) {
        let Some(session) = self.note_session(false, footprint) else { return };
        session.clock.note_sample(footprint);
    }

    /// Notes what a visit needs even if it has nothing to send or to deliver.
    pub fn note_visit(&self, footprint: &mut Footprint) {
        footprint.add(self);
        self.senders.trim_footprint(footprint);
        match &self.handshake {
            Handshake::Initiator(it) => footprint.add(&**it),
            Handshake::Responder(it) => it.note_footprint(footprint),
        }
        self.desks.record().into_iter().for_each(|it| footprint.add(it));
    }

    /// Notes what its next tick will need. Call it after one.
    pub fn note_tick(&self, trunks: &Trunks, footprint: &mut Footprint) {
        footprint.add(&self.config.paths[..]);
        footprint.add(&self.hops[..]);
        self.hops.iter().for_each(|hop| hop.link.note_tick(trunks, footprint));
        let Some(session) = self.note_session(true, footprint) else { return };
        session.clock.note_tick(footprint);
        footprint.add(&session.control_proofs[..]);
        for path in &session.paths {
            path.note_state(footprint);
            footprint.add(&path.protection);
            footprint.add(&path.incoming);
            path.incoming.by_stream.trim_footprint(footprint);
        }
    }

    /// What a control packet and a tick both need.
    fn note_session(&self, tick: bool, footprint: &mut Footprint) -> Option<&Session> {
        self.note_visit(footprint);
        self.senders.note_streams(tick, footprint);
        self.receivers.note_streams(footprint);
        footprint.add(&self.frames[..]);
        footprint.add(&self.stream_frames[..]);
        let session = self.session.as_deref()?;
        footprint.add(session);
        footprint.add(&session.order[..]);
        session.paths.iter().for_each(|path| path.note_common(footprint));
        Some(session)
    }
}
