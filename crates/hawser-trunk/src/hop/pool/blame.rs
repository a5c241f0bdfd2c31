//! When an initiator holds the active relay to blame for its path.

use std::net::SocketAddr;

use hawser_wire::{TICK, Time, TimeDelta};

use super::Pool;
use crate::hop::sickness::{Finding, PathReading};
use crate::hop::trunks::Trunks;

/// For this long after a migration, the responder's reports may still describe the previous relay.
const MIGRATION_SETTLES_AFTER: TimeDelta = TimeDelta::from_millis(250);
/// A relay that answers is blamed once its path has failed for this long while another path works.
const BLAME_AFTER: TimeDelta = TimeDelta::from_millis(280);
/// If no path works, the responder may be away or cut off. An honest relay says so within 600 ms, so
/// only one that goes on saying that the responder is present is blamed.
const BLAME_LAST_PATH_AFTER: TimeDelta = TimeDelta::from_millis(700);
/// The same for one that is on [probation](super::PROBATION).
const BLAME_ON_PROBATION_AFTER: TimeDelta = TimeDelta::from_millis(60);

/// What the responder's reports say of the path through the active relay.
#[derive(Clone, Copy, Debug)]
pub struct PathHealth {
    pub failing: bool,
    /// A report of its packets is overdue. A path that only loses or delays them is still reported.
    pub unreported: bool,
    /// This end receives streams, and nothing from the peer arrives on this path.
    pub unheard: bool,
    pub another_works: bool,
    /// The relay has sent false recoded packets.
    pub polluted: bool,
    /// There is none while the connection is idle, or a thread on the path is full.
    pub reading: Option<PathReading>,
}

impl Pool {
    /// Initiator only, at each tick: makes the active relay the last choice for a while, if it has lied
    /// or if it is to blame for the path's failure or sickness. Returns a relay that has just proved to be sick.
    pub fn handle_path_health(
        &mut self,
        now: Time,
        health: PathHealth,
        trunks: &mut Trunks,
    ) -> Option<SocketAddr> {
        self.nothing_works = health.failing && !health.another_works;
        self.is_reported = !health.unreported;
        if self.is_reported && health.reading.is_some() && !health.unheard && !health.polluted {
            self.reported_at = now;
        }
        self.adopt_verdicts(now, health.reading.is_none(), trunks);
        let others = self.members.iter().enumerate().filter(|&(index, it)| {
            index != self.active && it.has_peer(now) && it.sick_until <= now
        });
        let next_is_free_at = others.map(|(_, it)| it.back_off_until).min();
        let member = self.members.get_mut(self.active)?;
        // A silent relay is replaced anyway, and the fault may be in the link to it.
        let faults = member.faults(now).filter(|faults| !faults.silent);
        let withholds = health.unheard && faults.as_ref().is_some_and(|it| !it.peer_absent);
        let health = PathHealth { failing: health.failing || withholds, ..health };
        let has_settled = now - self.migrated_at >= MIGRATION_SETTLES_AFTER;
        // The quarantine is of the path, so only its start shows which relay has lied.
        if !std::mem::replace(&mut self.is_polluted, health.polluted)
            && health.polluted
            && has_settled
        {
            member.keep_out(now);
        }
        let finding = member.client.as_ref().filter(|_| has_settled).and_then(|client| {
            let witnesses = &mut trunks.get_mut(client.trunk).witnesses;
            self.sickness.update(now, health.reading, (client.address, witnesses))
        });
        if let (Some(Finding::Suspect), Some(free_at)) = (&finding, next_is_free_at) {
            member.back_off(now);
            member.back_off_until = member.back_off_until.max(free_at + TICK);
        }
        let patience = match faults {
            // The responder that is present at the new relay may be a rival, who has no session. It would
            // answer an Initiation before the true one is heard again through the relay that was left.
            Some(_) if !has_settled && self.left_a_working_relay && health.unreported => {
                member.doubted_until = now + MIGRATION_SETTLES_AFTER;
                Some(TICK)
            }
            _ if !has_settled => None,
            Some(_) if health.polluted => Some(TimeDelta::ZERO),
            Some(_) if health.failing && now < self.probation_until => {
                Some(BLAME_ON_PROBATION_AFTER)
            }
            // One long fade must not send the connection back to a relay that has failed it.
            Some(_) if health.failing && health.another_works && next_is_free_at > Some(now) => {
                Some(BLAME_LAST_PATH_AFTER)
            }
            Some(_) if health.failing && health.another_works => Some(BLAME_AFTER),
            Some(faults) if health.failing && !faults.peer_absent => Some(BLAME_LAST_PATH_AFTER),
            _ => None,
        };
        let blame_at = patience.map(|patience| now + patience);
        self.blame_at = blame_at.map(|at| self.blame_at.map_or(at, |earlier| earlier.min(at)));
        if self.blame_at.take_if(|at| *at <= now).is_some() {
            member.back_off(now);
        }
        let Some(Finding::Sick(address)) = finding else { return None };
        let sick = self.members.iter_mut().find(|it| it.relay.address == address)?;
        sick.keep_out(now);
        if let Some(client) = &sick.client {
            trunks.get_mut(client.trunk).witnesses.sick_until = now + super::member::SICK_BACK_OFF;
        }
        Some(address)
    }

    /// Takes a relay for sick if another connection of its trunk has proved that, and this one has blamed it too or
    /// `is_blind`, having no figures of its own.
    fn adopt_verdicts(&mut self, now: Time, is_blind: bool, trunks: &Trunks) {
        for member in self.members.iter_mut().filter(|it| is_blind || it.back_off_until > now) {
            let Some(client) = &member.client else { continue };
            let until = trunks.get(client.trunk).witnesses.sick_until;
            member.sick_until = member.sick_until.max(until);
            member.back_off_until = member.back_off_until.max(until);
        }
    }
}
