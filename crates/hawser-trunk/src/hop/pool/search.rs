//! Which relays of its pool an end is attached to.

use hawser_wire::{Console, Role, Time, TimeDelta};

use super::member::Member;
use super::{FAILOVER_AFTER, MAX_SEARCHED_RELAYS, Pool, REPLACE_AFTER, WANTED_RELAYS};
use crate::hop::scout::Scout;
use crate::hop::trunks::Trunks;

/// The relays that are called in each [`FAILOVER_AFTER`] of silence. With half of 32 dead, all of the first ten are
/// for one group in 8,000.
const CALLED_IN_SILENCE: [usize; 4] = [0, 6, 10, 10];
/// How long packets are still accepted from a relay that is no longer wanted. Until that relay
/// notices the silence, it tells the initiator that the responder is present, and the initiator may
/// migrate to it.
const LINGER: TimeDelta = TimeDelta::from_secs(1);

impl Pool {
    /// Connects to relays in order of preference until enough of them are usable. The client keeps
    /// trying the unusable ones before those, so that the connection returns to them when they recover.
    ///
    /// With no `controller`, the console that is present may not be the one that will take a responder, so it goes on looking.
    pub(super) fn update_wanted(
        &mut self,
        now: Time,
        controller: Option<Console>,
        trunks: &mut Trunks,
    ) {
        let knows_peer = self.context.role == Role::Initiator || controller.is_some();
        let (mut good, mut live, mut searched, least) = (0, 0, 0, self.least_called(now));
        // The responder knows nothing of back-offs. It attaches to another standby only once this end has gone.
        let active = self.members.get(self.active).filter(|_| self.members.len() > WANTED_RELAYS);
        let is_content = active.is_some_and(|it| it.is_trusted(now));
        // It is at a blamed relay for want of a better one, and another waits for the responder.
        let is_trapped = active.is_some_and(|it| it.has_peer(now) && it.back_off_until > now)
            && now - self.reported_at < REPLACE_AFTER
            && self
                .members
                .iter()
                .any(|it| it.listed && it.is_open(now) && it.back_off_until <= now);
        let blamed_until = active.map(|it| it.back_off_until);
        // One that has been left stays so when the active relay is blamed again, or the responder would have no time to notice.
        let is_no_better = |it: &Member| {
            now < it.back_off_until && (!it.wanted || Some(it.back_off_until) > blamed_until)
        };
        let is_shunned =
            |it: &Member| (is_content && now < it.sick_until) || (is_trapped && is_no_better(it));
        for member in self.members.iter_mut().take_while(|member| member.listed) {
            if searched >= least && (good >= WANTED_RELAYS || live >= MAX_SEARCHED_RELAYS) {
                break;
            }
            searched += 1;
            if is_shunned(member) {
                continue;
            }
            member.want(now, &self.context, trunks);
            live += usize::from(member.is_new(now) || member.is_open(now));
            let usable = member.is_new(now) || (knows_peer && member.has_peer(now));
            good += usize::from(usable && member.back_off_until <= now);
        }
        self.searched = searched;
        let has_spares = self.spares.relays(now, controller).all(|it| it.is_some());
        let visited = self.visit(now, knows_peer, has_spares);
        let leads_to_spare = |it: &Member| {
            self.spares.relays(now, controller).any(|relay| relay == Some(it.relay.address))
        };
        for (index, member) in self.members.iter_mut().enumerate() {
            if index < searched && !is_shunned(member) {
                continue;
            } else if visited == Some(index) || (member.listed && leads_to_spare(member)) {
                member.want(now, &self.context, trunks);
                continue;
            }
            member.wanted = index == self.active;
            // A relay may have this end's attachment although its answer has not come yet.
            let lingers = member.wanted || now - member.wanted_until <= LINGER;
            let gone = member.client.take_if(|it| !lingers && !it.heard_within(now, LINGER));
            gone.into_iter().for_each(|client| client.leave(&self.context, trunks));
        }
    }

    /// How many relays to call at least. Many may have died together, so if all that had the peer have just fallen silent,
    /// it calls the next few at once, and does not wait for each to fail.
    fn least_called(&self, now: Time) -> usize {
        let clients = self.members.iter().filter_map(|member| member.client.as_deref());
        let heard = clients.filter(|it| it.status.peer_present).filter_map(|it| it.heard).max();
        let rounds = heard.map_or(0, |at| (now - at).as_nanos() / FAILOVER_AFTER.as_nanos());
        CALLED_IN_SILENCE.get(rounds as usize).copied().unwrap_or(0)
    }

    /// The relay to visit, if neither the active one nor any of the first `searched` leads to the peer, or if a spare is missing.
    fn visit(&mut self, now: Time, knows_peer: bool, has_spares: bool) -> Option<usize> {
        let mut held = self.members[..self.searched].iter().chain(self.members.get(self.active));
        let listed = self.members.iter().filter(|member| member.listed).count();
        let has_peer = knows_peer && held.any(|it| it.is_trusted(now));
        let first = if has_peer { WANTED_RELAYS } else { MAX_SEARCHED_RELAYS };
        // The search for the peer begins afresh, since both ends make their first round in step.
        let has_changed = std::mem::replace(&mut self.had_peer, has_peer) != has_peer;
        if listed <= first || has_changed || (has_peer && has_spares) {
            self.scout = None;
            return None;
        }
        let scout = self.scout.get_or_insert_with(|| Scout::new(now));
        let place = scout.tick(now, listed - first, &mut self.context.entropy)?;
        Some(first + place)
    }
}
