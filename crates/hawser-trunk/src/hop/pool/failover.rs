//! Leaving a relay that has fallen silent, at both ends together.
//!
//! The end whose hop is wired notices it by the [heartbeats](crate::hop::heartbeat). The other would learn of the move from
//! the first packet through the new relay, but that may be lost in a burst. So it is told on every path.

use hawser_wire::format::control::Failover;
use hawser_wire::format::hop::HopReport;
use hawser_wire::{Role, Time, TimeDelta};

use super::Pool;
use super::member::Member;
use crate::hop::heartbeat::Silence;
use crate::hop::trunks::Trunks;

/// A failover is in the control packets of so long, which is three ticks.
const TOLD_FOR: TimeDelta = TimeDelta::from_millis(60);
/// The peer's word of one counts as a repeat for so long after the last. That also bounds what a hostile peer can cause.
const REPEATED_FOR: TimeDelta = TimeDelta::from_millis(150);

#[derive(Default)]
pub(super) struct LastFailover {
    at: Option<Time>,
    /// There is none if only the peer has chosen it.
    own: Option<Failover>,
    /// Its connection has yet to hear of it.
    is_news: bool,
}

impl Pool {
    /// At each tick: watches the active relay's heartbeats, if its hop is wired and there is a relay to go to.
    pub(super) fn watch(&mut self, now: Time, may_watch: bool, trunks: &mut Trunks) {
        // A crane is a responder with trunks of its own. Those are many, and mostly on radios, which may look clean for a while.
        let is_wired = |trunk| {
            let trunk = trunks.get(trunk);
            trunk.is_clean() && (self.context.role == Role::Initiator || trunk.is_shared())
        };
        let may_watch = may_watch && self.active().is_some_and(|it| is_wired(it.trunk));
        let standby = may_watch.then(|| self.members[self.standby(now)?].client.as_ref());
        let standby = standby.flatten().map(|it| it.trunk);
        for (index, member) in self.members.iter_mut().enumerate() {
            let Some(client) = &mut member.client else { continue };
            let standby = standby.filter(|_| index == self.active);
            client.wants_heartbeat = standby.is_some();
            client.status.heartbeats &= client.wants_heartbeat;
            if let Some(standby) = standby.filter(|_| client.status.heartbeats) {
                trunks.watch(now, client.trunk, standby);
            }
        }
    }

    /// The best relay beside the active one, if that could carry the connection.
    fn standby(&self, now: Time) -> Option<usize> {
        let is_ready = |&(index, it): &(usize, &Member)| {
            index != self.active && it.wanted && it.has_peer(now) && it.sick_until <= now
        };
        let ready = self.members.iter().enumerate().filter(is_ready);
        ready.min_by_key(|(_, it)| it.faults(now)).map(|(index, _)| index)
    }

    /// Acts on what the watch of the active relay's trunk has found. Returns the bytes that it has sent.
    pub(super) fn follow_watch(
        &mut self,
        now: Time,
        report: HopReport,
        trunks: &mut Trunks,
    ) -> usize {
        let silence = self.active().and_then(|it| trunks.get(it.trunk).silence());
        let Some((silence, standby)) = silence.zip(self.standby(now)) else { return 0 };
        if silence == Silence::Leave {
            self.leave_for(now, standby);
            return 0;
        }
        let ask = |index: usize| {
            Some(self.members[index].client.as_mut()?.send_report(
                now,
                &self.context,
                report,
                false,
                trunks,
            ))
        };
        [self.active, standby].into_iter().filter_map(ask).sum()
    }

    /// An initiator makes its own choice, which the responder then follows.
    fn leave_for(&mut self, now: Time, standby: usize) {
        if self.context.role == Role::Initiator {
            self.active_mut().into_iter().for_each(|it| it.has_failed = true);
            self.choose(now, true);
        } else {
            self.note_failover(now, standby);
            self.active = standby;
        }
    }

    /// Call it before the relay with this index replaces a silent one.
    pub(super) fn note_failover(&mut self, now: Time, next: usize) {
        let [left, taken] = [self.active, next].map(|it| self.members[it].short_name());
        self.last_failover =
            LastFailover { at: Some(now), own: Some(Failover { left, taken }), is_news: true };
    }

    /// Takes in the peer's word that it has left a relay. A responder may have followed its packets already.
    pub fn handle_failover(&mut self, now: Time, Failover { left, taken }: Failover) {
        if self.last_failover.at.is_some_and(|at| now - at < REPEATED_FOR) {
            return;
        }
        self.last_failover = LastFailover { at: Some(now), own: None, is_news: false };
        let find = |name| {
            self.members.iter().position(|it| it.client.is_some() && it.short_name() == name)
        };
        let (left, Some(taken)) = (find(left), find(taken)) else { return };
        match self.context.role {
            Role::Initiator if left == Some(self.active) => self.leave_for(now, taken),
            Role::Responder if left == Some(self.active) || taken == self.active => {
                (self.active, self.last_failover.is_news) = (taken, true);
            }
            _ => {}
        }
    }

    /// Whether it has left a silent relay since the last call.
    pub fn take_failover(&mut self) -> bool {
        std::mem::take(&mut self.last_failover.is_news)
    }

    /// What the peer is to be told just now.
    pub fn failover_frame(&self, now: Time) -> Option<Failover> {
        let LastFailover { at, own, .. } = self.last_failover;
        own.filter(|_| at.is_some_and(|at| now - at < TOLD_FOR))
    }
}
