//! What a connection tells the pool of each path, which chooses the relay, and what it does after a failover.

use hawser_trunk::hop::{PathHealth, PathReading, Trunks};
use hawser_wire::format::control::{Failover, ThreadLoad};
use hawser_wire::{Time, TimeDelta};

use super::Connection;
use crate::Alarm;

impl Connection {
    /// If this path has just left a silent relay, it sends again what can still arrive in time, and tells the peer.
    pub(super) fn follow_failover(&mut self, now: Time, index: usize) {
        let link = &mut self.hops[index].link;
        let (true, Some(session)) = (link.take_failover(), &mut self.session) else { return };
        if session.paths[index].incoming.set_relay(link.next_hop()) {
            self.receivers.forget_relay(index);
        }
        session.paths.iter_mut().for_each(|path| path.control.request());
        self.senders.send_again(now, index);
        self.transmit_at_once();
    }

    pub(super) fn failover_frame(&self, now: Time) -> Option<(usize, Failover)> {
        self.hops
            .iter()
            .enumerate()
            .find_map(|(index, hop)| Some((index, hop.link.failover_frame(now)?)))
    }

    /// Lets a path's pool try another relay if the path fails or is sick.
    pub(super) fn check_relay(&mut self, now: Time, index: usize, trunks: &mut Trunks) {
        let Some(session) = &self.session else { return };
        let path = &session.paths[index];
        let heard = path.incoming.is_heard(now, session.liveness.peer_interval());
        let unreported = path.estimator.overdue_at().is_some_and(|overdue| now >= overdue);
        let is_telling = !self.activity.is_idle() && path.load != ThreadLoad::Full;
        let delays = path.estimator.raw_delay.zip(path.incoming.raw_delay).filter(|_| is_telling);
        let reading = |(forth, back): (i64, i64)| PathReading {
            rtt: TimeDelta::between_nanos(back.saturating_neg(), forth),
            counters: [path.estimator.counters(), path.protection.replay_window.counters()],
        };
        let health = PathHealth {
            // No other relay is in time either, on a path that is known to be too long.
            failing: path.failing_for(now) > TimeDelta::ZERO && (unreported || !path.is_too_long()),
            unreported,
            unheard: !heard && self.receivers.longest_deadline().is_some(),
            another_works: session.has_active_path(),
            polluted: path.quarantined_by_peer || path.incoming.pollution.is_quarantined(now),
            reading: delays.map(reading),
        };
        if let Some(relay) = self.hops[index].link.handle_path_health(now, health, trunks) {
            self.hops[index].stats.send.sick_relays += 1;
            self.events.alarm(Alarm::RelaySick { path: index, relay });
        }
    }
}
