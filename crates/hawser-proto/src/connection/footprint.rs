//! The memory that a connection touches when it sends a frame, takes a run of packets, or delivers.

use hawser_trunk::hop::Trunks;
use hawser_wire::Footprint;

use super::Connection;

impl Connection {
    /// Notes what its next frame will need. Call it after this one has been sent.
    pub fn note_footprint(&self, trunks: &Trunks, footprint: &mut Footprint) {
        let Some(session) = self.session.as_deref() else { return };
        footprint.add(self);
        footprint.add(&session.used_at);
        footprint.add(&session.liveness);
        footprint.add(&session.confirmed);
        footprint.add(&session.tail);
        footprint.add(&session.paths);
        self.senders.note_footprint(footprint);
        for (path, hop) in session.paths.iter().zip(&self.hops) {
            if !self.senders.uses(path.index) {
                footprint.add(&path.hop_repairs);
                footprint.add(&path.pacing);
                continue;
            }
            path.note_footprint(footprint);
            footprint.add(&hop.link);
            footprint.add(&hop.stats.send);
            hop.link.note_footprint(trunks, footprint);
        }
    }

    /// Notes what a run of the stream with this `tag` needs on any path, and its delivery too.
    pub fn note_receiver(&self, tag: u8, footprint: &mut Footprint) {
        let Some(session) = self.session.as_deref() else { return };
        footprint.add(&self.session);
        footprint.add(&self.hops);
        footprint.add(&self.budgets);
        footprint.add(&self.receipts);
        footprint.add(&self.events);
        footprint.add(&self.has_changed);
        footprint.add(&session.paths);
        footprint.add(&session.liveness);
        self.receivers.note_stream(tag, footprint);
    }

    /// Notes what such a run needs of its path.
    pub fn note_incoming(&self, path: usize, tag: u8, footprint: &mut Footprint) {
        let Some((session, hop)) = self.session.as_deref().zip(self.hops.get(path)) else { return };
        footprint.add(&self.handshake);
        footprint.add(&self.config.role);
        footprint.add(&hop.stats.recv);
        hop.link.note_incoming(footprint);
        session.paths[path].protection.note_incoming(footprint);
        session.paths[path].incoming.note_footprint(tag, footprint);
    }

    /// Notes where its next symbols will go.
    #[inline]
    pub fn note_window(&self, tag: u8, footprint: &mut Footprint) {
        self.receivers.peek(tag).into_iter().for_each(|it| it.0.note_window(footprint));
    }

    /// Notes what only its delivery needs.
    pub fn note_delivery(&self, tag: u8, footprint: &mut Footprint) {
        let Some(session) = self.session.as_deref() else { return };
        footprint.add(&session.confirmed);
        footprint.add(&session.used_at);
        session.clock.note_bound(footprint);
        self.receivers.note_delivery(tag, footprint);
    }
}
