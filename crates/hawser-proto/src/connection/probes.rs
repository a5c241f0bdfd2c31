//! Lets tests of a whole end see, and set up, states that no outsider can. It needs the feature `testing`.

use std::ops::Range;

use hawser_trunk::hop::Trunks;
use hawser_wire::format::Kind;
use hawser_wire::format::packet::StreamNumber;
use hawser_wire::replay::LossCounters;
use hawser_wire::{Time, TimeDelta};

use super::Connection;
use super::session::Session;
use crate::Handover;
use crate::protection::PacketProtection;

impl Connection {
    /// Makes every counter of every path take eight bytes.
    pub fn grow_old(&mut self) {
        for path in &mut self.established_mut().paths {
            const OLD: u64 = 1 << 31;
            let arrivals = &mut path.incoming.arrivals;
            (path.incoming.recoded, arrivals.bytes, arrivals.congested) = (OLD, OLD << 10, OLD);
            path.protection.packet_number += OLD;
            path.protection.replay_window.add_to_counters(OLD);
        }
    }

    /// A path's keys and packet numbers, for writing packets in this end's name.
    pub fn protection(&mut self, path: usize) -> &mut PacketProtection {
        &mut self.established_mut().paths[path].protection
    }

    /// Puts any record into a path's trunk, as a relay that lies could.
    pub fn send_record(&mut self, path: usize, kind: Kind, body: &[u8], trunks: &mut Trunks) {
        self.hops[path].link.send(kind, false, trunks, |out| out.extend(body));
    }

    /// Changes how it takes part in hand-overs, with no new handshake.
    pub fn force_handover(&mut self, handover: Handover) {
        self.config.handover = Some(handover);
    }

    /// Makes both ends tick quickly for at least `duration`.
    pub fn force_busy(&mut self, now: Time, duration: TimeDelta) {
        self.keep_busy(now, duration);
    }

    /// What the next report would say about a path's packets.
    pub fn loss_counters(&self, path: usize) -> LossCounters {
        self.established().paths[path].protection.replay_window.counters()
    }

    /// How many of a stream's packets count as arrived on a path.
    pub fn arrived_for(&self, path: usize, stream: StreamNumber) -> u16 {
        self.established().paths[path].incoming.by_stream.get(stream.tag())
    }

    /// Whether it would report the link as up.
    pub fn link_seems_up(&self, now: Time) -> bool {
        self.established().liveness.link_is_up(now)
    }

    /// Whether it would keep another process from replacing the peer.
    pub fn peer_seems_alive(&self, now: Time) -> bool {
        self.established().liveness.is_alive(now)
    }

    /// Whether it is looking for a missing peer.
    pub fn is_calling(&self) -> bool {
        self.search.is_on()
    }

    /// Whether its tick has the keep-alive interval.
    pub fn ticks_slowly(&self) -> bool {
        self.activity.is_idle()
    }

    /// From its last tick to its next.
    pub fn tick_period(&self) -> Range<Time> {
        self.activity.last_tick()..self.activity.next_tick()
    }

    fn established(&self) -> &Session {
        self.session.as_ref().expect("the handshake is over")
    }

    fn established_mut(&mut self) -> &mut Session {
        self.session.as_mut().expect("the handshake is over")
    }
}
