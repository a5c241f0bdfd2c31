//! Relay selection and failover within a path's pool, with no coordinator.
//!
//! Both ends sort the pool in the same order for a connection's group. Each end stays
//! attached to the first two relays that have the other end: the *active* relay and a *standby*. The
//! initiator chooses a relay at which the responder is present, and the responder follows.
//!
//! Unless the active relay has failed, the initiator migrates only after the next relay has reserved
//! capacity for it. So no packet is lost when many connections try to move to the same relay.

use std::net::SocketAddr;

use hawser_wire::format::hop::{HopReport, RelayStatus};
use hawser_wire::format::trunk::{Record, RecordHead};
use hawser_wire::format::{DatagramType, Kind};
use hawser_wire::{Console, DropReason, Role, TICK, Time, TimeDelta};

use super::client::{ClientContext, HopClient};
use super::order;
use super::scout::Scout;
use super::sickness::{Finding, PathReading, Sickness};
use super::spares::Spares;
use super::trunks::{TrunkIndex, Trunks, unscoped};
use crate::{Obstacle, RelayAddress};

/// Number of usable relays to stay attached to: the active one and a standby.
const WANTED_RELAYS: usize = 2;
/// An end that misses its peer waits at this many live relays. Its [`Scout`] visits the others.
const MAX_SEARCHED_RELAYS: usize = 4;
/// The relays that are called in each [`FAILOVER_AFTER`] of silence. With half of 32 dead, all of the first ten are
/// for one group in 8,000.
const CALLED_IN_SILENCE: [usize; 4] = [0, 6, 10, 10];
/// A silent relay further down the order is called only this often. While an end's own link is down, the
/// whole pool is silent.
const DISTANT_RETRY: TimeDelta = TimeDelta::from_millis(400);
/// Silence from the active relay after which the client sends Initials. That relay forwards a
/// control packet every tick, so this is two missed packets.
const ACTIVE_SILENCE_LIMIT: TimeDelta = TimeDelta::from_millis(45);
/// The same for a standby relay, which only answers a hop report every five ticks.
const STANDBY_SILENCE_LIMIT: TimeDelta = TimeDelta::from_millis(110);
/// Silence from the active relay after which the initiator fails over to a standby.
const FAILOVER_AFTER: TimeDelta = TimeDelta::from_millis(130);
/// Silence after which a relay no longer counts as a standby.
const REPLACE_AFTER: TimeDelta = TimeDelta::from_millis(400);
/// How long packets are still accepted from a relay that is no longer wanted. Until that relay
/// notices the silence, it tells the initiator that the responder is present, and the initiator may
/// migrate to it.
const LINGER: TimeDelta = TimeDelta::from_secs(1);
/// How long a relay that answers but does not deliver is the last choice. The time doubles with
/// each failure, up to [`LONGEST_BACK_OFF`].
const FIRST_BACK_OFF: TimeDelta = TimeDelta::from_secs(30);
const LONGEST_BACK_OFF: TimeDelta = TimeDelta::from_secs(1_000);
/// The least for one that has proved to be sick. Each return to it costs a second or more on a bad path.
const SICK_BACK_OFF: TimeDelta = TimeDelta::from_secs(300);
/// For this long after a migration, the responder's reports may still describe the previous relay.
const MIGRATION_SETTLES_AFTER: TimeDelta = TimeDelta::from_millis(250);
/// A relay that answers is blamed once its path has failed for this long while another path works.
const BLAME_AFTER: TimeDelta = TimeDelta::from_millis(280);
/// If no path works, the responder may be away or cut off. An honest relay says so within 600 ms, so
/// only one that goes on saying that the responder is present is blamed.
const BLAME_LAST_PATH_AFTER: TimeDelta = TimeDelta::from_millis(700);
/// A relay is on probation for this long after the initiator has left a working one for it. If the path
/// fails meanwhile, the move is the likely cause, so the relay is blamed sooner.
const PROBATION: TimeDelta = TimeDelta::from_millis(500);
const BLAME_ON_PROBATION_AFTER: TimeDelta = TimeDelta::from_millis(60);
/// An idle end tries a silent standby only once in so many ticks, so that a cut path stays quiet too.
const IDLE_RETRY_TICKS: u32 = 5;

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

/// One end's view of the relays that a path can use.
pub struct Pool {
    pub context: ClientContext,
    /// In this connection's order of preference.
    members: Vec<Member>,
    /// Index of the active relay.
    active: usize,
    migrated_at: Time,
    probation_until: Time,
    /// Packets were reported when the path was last checked, and when the initiator last migrated.
    is_reported: bool,
    left_a_working_relay: bool,
    /// When the path last carried traffic both ways, however late.
    reported_at: Time,
    /// The relay that has been asked to reserve capacity.
    migrating_to: Option<usize>,
    /// When the active relay will be blamed, if the path goes on failing.
    blame_at: Option<Time>,
    sickness: Sickness,
    /// Neither this path nor any other delivers.
    nothing_works: bool,
    /// The relay that sent the last record.
    last: usize,
    /// Since the last poll, a cookie has come or a trunk has opened. A client may have an answer to send.
    pub has_pending_packets: bool,
    /// How many ticks in a row the connection has been idle.
    idle_ticks: u32,
    /// How many of the first members were needed to find enough usable ones.
    searched: usize,
    /// One of those, or the active one, led to the peer at the last tick.
    had_peer: bool,
    pub spares: Spares,
    /// Present while the peer, or a spare, is at none of the relays at which this end waits.
    scout: Option<Scout>,
}

struct Member {
    relay: RelayAddress,
    wanted: bool,
    /// Present while this relay is wanted, and for [`LINGER`] after that.
    client: Option<Box<HopClient>>,
    /// When the client was made, and the last tick at which it was wanted.
    wanted_since: Time,
    wanted_until: Time,
    /// When it was last called while it was silent.
    called_at: Time,
    /// Whether the configuration still lists this relay. An unlisted relay is kept while it is the
    /// active one.
    listed: bool,
    back_off_until: Time,
    back_off_for: TimeDelta,
    sick_until: Time,
    /// Until when it carries no Initiation, because the peer fell silent when the initiator moved to it.
    doubted_until: Time,
}

/// What is wrong with a relay. The most serious fault comes first, so the derived order sorts the
/// best relay first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Faults {
    silent: bool,
    peer_absent: bool,
    refusing: bool,
    refusing_urgent: bool,
    back_off_left: TimeDelta,
}

impl Pool {
    pub fn new(context: ClientContext, relays: Vec<RelayAddress>, trunks: &mut Trunks) -> Self {
        let mut pool = Self {
            context,
            members: Vec::new(),
            active: 0,
            migrated_at: Time::default(),
            probation_until: Time::default(),
            is_reported: false,
            left_a_working_relay: false,
            reported_at: Time::default(),
            migrating_to: None,
            blame_at: None,
            sickness: Sickness::default(),
            nothing_works: false,
            last: 0,
            has_pending_packets: false,
            idle_ticks: 0,
            searched: 0,
            had_peer: false,
            spares: Spares::default(),
            scout: None,
        };
        pool.set_relays(relays, trunks);
        pool
    }

    /// Takes another token, socket or list of relays.
    pub fn reconfigure(
        &mut self,
        now: Time,
        context: ClientContext,
        relays: Vec<RelayAddress>,
        trunks: &mut Trunks,
    ) {
        self.set_relays(relays, trunks);
        let old = std::mem::replace(&mut self.context, context);
        let new = &self.context;
        for client in clients(&mut self.members) {
            if old.is_relayed != new.is_relayed {
                let moved = HopClient::new(now, client.address, new, trunks);
                std::mem::replace(client, moved).leave(&old, trunks);
            } else if old.token != new.token {
                // Only a record under new keys proves that the server has seen the new token.
                trunks.get_mut(client.trunk).renew();
            }
        }
        self.change_socket(now, self.context.socket, trunks);
    }

    /// Takes another socket. See [`HopClient::follow_socket`].
    pub fn change_socket(&mut self, now: Time, socket: usize, trunks: &mut Trunks) {
        self.context.socket = socket;
        clients(&mut self.members).for_each(|it| it.follow_socket(now, &self.context, trunks));
    }

    pub fn has_settled(&self) -> bool {
        self.members.iter().filter_map(|it| it.client.as_deref()).all(HopClient::has_settled)
    }

    /// Takes its trunks from the first set to the second, in which its socket has this number.
    pub fn move_trunks(&mut self, [from, to]: [&mut Trunks; 2], socket: usize) {
        self.context.socket = socket;
        clients(&mut self.members).for_each(|it| it.trunk = from.move_to(it.trunk, to, socket));
    }

    /// Leaves all its trunks.
    pub fn close(&mut self, trunks: &mut Trunks) {
        let clients = self.members.iter_mut().filter_map(|member| member.client.take());
        clients.for_each(|client| client.leave(&self.context, trunks));
    }

    /// Replaces the list of relays. It stays attached to the addresses that stay in the list, whatever their
    /// names. Answers are matched by address, so no two members may have the same.
    fn set_relays(&mut self, mut relays: Vec<RelayAddress>, trunks: &mut Trunks) {
        order::sort(self.context.id.group(), &mut relays);
        let listed = relays.len();
        let active = self.active().and(self.members.get(self.active)).map(|it| it.relay.clone());
        let address = active.as_ref().map(|it| it.address);
        let is_active = |relay: &RelayAddress| Some(relay.address) == address;
        relays.extend(active.filter(|_| !relays.iter().any(is_active)));
        self.active = relays.iter().position(is_active).unwrap_or(0);
        (self.last, self.migrating_to) = (self.active, None);
        let mut old = std::mem::take(&mut self.members);
        for (index, relay) in relays.into_iter().enumerate() {
            let member = match old.iter().position(|it| it.relay.address == relay.address) {
                Some(index) => Member { relay, ..old.swap_remove(index) },
                None => Member {
                    relay,
                    wanted: false,
                    client: None,
                    wanted_since: Time::default(),
                    called_at: Time::default(),
                    wanted_until: Time::default(),
                    listed: true,
                    back_off_until: Time::default(),
                    back_off_for: TimeDelta::ZERO,
                    sick_until: Time::default(),
                    doubted_until: Time::default(),
                },
            };
            self.members.push(Member { listed: index < listed, ..member });
        }
        let gone = old.into_iter().filter_map(|member| member.client);
        gone.for_each(|client| client.leave(&self.context, trunks));
    }

    /// The relay that has this address. A relay with several addresses may answer from another one, so
    /// any other address stands for the active relay. The tag or the MAC then decides.
    fn member_at(&self, from: SocketAddr) -> usize {
        let addresses = || self.members.iter().map(|member| member.relay.address);
        let in_any_scope = || addresses().position(|it| unscoped(it) == unscoped(from));
        addresses().position(|it| it == from).or_else(in_any_scope).unwrap_or(self.active)
    }

    /// The trunk that a datagram from this address may belong to.
    pub fn trunk_to(&self, from: SocketAddr) -> Option<TrunkIndex> {
        Some(self.members.get(self.member_at(from))?.client.as_ref()?.trunk)
    }

    /// See [`HopClient::screen_reply`].
    pub fn screen_reply(
        &mut self,
        now: Time,
        from: SocketAddr,
        reply: (DatagramType, &[u8]),
        trunks: &mut Trunks,
    ) -> Result<(), DropReason> {
        let index = self.member_at(from);
        let client = self.members.get_mut(index).and_then(|member| member.client.as_mut());
        client.ok_or(DropReason::UnknownConnection)?.screen_reply(now, &self.context, reply, trunks)
    }

    /// Handles the answer to an Initial.
    pub fn handle_reply(
        &mut self,
        now: Time,
        from: SocketAddr,
        reply: &[u8],
        trunks: &mut Trunks,
    ) -> Result<(), DropReason> {
        self.last = self.member_at(from);
        let client = self.members.get_mut(self.last).and_then(|member| member.client.as_mut());
        client.ok_or(DropReason::UnknownConnection)?.handle_reply(
            now,
            &self.context,
            reply,
            trunks,
        )?;
        self.has_pending_packets = true;
        Ok(())
    }

    /// Takes note of a record from a trunk. A duplicate is no sign that the relay is alive.
    pub fn handle_record(
        &mut self,
        now: Time,
        (trunk, opening): (TrunkIndex, u64),
        from: SocketAddr,
        is_duplicate: bool,
        record: Record<'_>,
    ) -> Result<(), DropReason> {
        let uses_trunk = |member: &Member| member.client.as_ref().is_some_and(|it| it.uses(trunk));
        if !self.members.get(self.last).is_some_and(uses_trunk) {
            self.last = match self.members.iter().position(uses_trunk) {
                Some(index) => index,
                // It has left that trunk while the record was queued. The peer's packets are as good as before.
                None if record.head.kind.has_symbols() || record.head.kind == Kind::Control => {
                    self.member_at(from)
                }
                None => return Err(DropReason::UnknownConnection),
            };
        }
        if record.head.kind == Kind::Initiation {
            let relay = self.members[self.last].relay.address;
            self.spares.hear(now, record.head.console, relay, self.last < self.searched);
        }
        let member = self.members.get_mut(self.last).filter(|_| !is_duplicate);
        let client = member.and_then(|it| it.client.as_mut());
        client.map_or(Ok(()), |client| client.handle_record(now, (trunk, opening), record))
    }

    pub fn poll(&mut self, now: Time, tick: bool, report: HopReport, trunks: &mut Trunks) -> usize {
        let mut bytes = 0;
        if tick {
            clients(&mut self.members).for_each(|it| it.follow_socket(now, &self.context, trunks));
            if self.context.role == Role::Initiator {
                self.choose(now, report.hears_peer);
            }
            self.update_wanted(now, report.controller, trunks);
            self.idle_ticks = if report.tick > TICK { self.idle_ticks.wrapping_add(1) } else { 0 };
            let skips_silent = !self.idle_ticks.is_multiple_of(IDLE_RETRY_TICKS);
            for (index, member) in self.members.iter_mut().enumerate() {
                let Some(client) = member.client.as_mut().filter(|_| member.wanted) else {
                    continue;
                };
                let silence_limit =
                    if index == self.active { ACTIVE_SILENCE_LIMIT } else { STANDBY_SILENCE_LIMIT };
                if index != self.active && !client.heard_within(now, silence_limit) {
                    let is_distant =
                        index >= MAX_SEARCHED_RELAYS && now - member.wanted_since > REPLACE_AFTER;
                    if skips_silent || (is_distant && now - member.called_at < DISTANT_RETRY) {
                        continue;
                    }
                    member.called_at = now;
                }
                let report = HopReport { migrating: self.migrating_to == Some(index), ..report };
                bytes += client.tick(now, &mut self.context, report, silence_limit, trunks);
            }
        }
        if std::mem::take(&mut self.has_pending_packets) {
            // A new attachment at an unwanted relay would make it report that this end is present.
            let wanted = self.members.iter_mut().filter(|member| member.wanted);
            for client in wanted.filter_map(|member| member.client.as_mut()) {
                bytes += client.send_pending(now, &self.context, report, trunks);
            }
        }
        bytes
    }

    /// Asks the active relay again, unless it has answered and said why there is no session. A restarted end is refused
    /// only for a moment, so that answer counts only while it keeps coming.
    pub fn repeat_request(&mut self, now: Time, report: HopReport, trunks: &mut Trunks) -> usize {
        let is_answered = match self.obstacle(now) {
            None | Some(Obstacle::NoRelay | Obstacle::NoContact) => false,
            Some(Obstacle::Taken) => self.active().is_some_and(HopClient::was_just_refused),
            Some(_) => true,
        };
        if is_answered {
            return 0;
        }
        let client = self.members.get_mut(self.active).and_then(|member| member.client.as_mut());
        client.map_or(0, |client| client.repeat_request(now, &mut self.context, report, trunks))
    }

    /// Connects to relays in order of preference until enough of them are usable. The client keeps
    /// trying the unusable ones before those, so that the connection returns to them when they recover.
    ///
    /// With no `controller`, the console that is present may not be the one that will take a responder, so it goes on looking.
    fn update_wanted(&mut self, now: Time, controller: Option<Console>, trunks: &mut Trunks) {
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

    /// Initiator only: chooses the active relay, or starts a migration to a better one.
    fn choose(&mut self, now: Time, hears_peer: bool) {
        let asked = self.migrating_to.take();
        let faults = |(index, member): (usize, &Member)| Some((member.faults(now)?, index));
        let best = self.members.iter().enumerate().filter_map(faults).min();
        // If every relay is silent, this end's own link is down, and failover would not help.
        let Some((theirs, best)) = best.filter(|(it, index)| !it.silent && *index != self.active)
        else {
            return;
        };
        // A relay that does not hear the responder may still reach it; if not, the initiator will back
        // off from it. So stay with it rather than return to a relay that has failed before, whose
        // status may be false. The exception is an initiator that reaches the responder on no path, or
        // does not hear it: a move costs it nothing.
        let ours = self.members.get(self.active).and_then(|member| member.faults(now));
        let ours = ours.filter(|it| !it.peer_absent || (hears_peer && !self.nothing_works));
        if ours
            .is_some_and(|it| !it.silent && !it.refusing && it.back_off_left < theirs.back_off_left)
        {
            return;
        }
        let serving = self.active().is_some_and(|client| {
            let RelayStatus { peer_present, refusing, carrying, .. } = client.status;
            client.heard_within(now, FAILOVER_AFTER) && peer_present && (carrying || !refusing)
        });
        let is_silent = self
            .active()
            .is_some_and(|it| it.heard.is_some() && !it.heard_within(now, FAILOVER_AFTER));
        let Some(next) = &mut self.members[best].client else { return };
        if !serving || (asked == Some(best) && next.status.carrying) {
            let left = self.members.get_mut(self.active);
            let blamed = left.and_then(|left| {
                // One that comes and goes must not get the connection back each time.
                if is_silent {
                    left.back_off(now);
                }
                (left.back_off_until > now).then_some(left.relay.address)
            });
            self.sickness.handle_move(now, blamed, is_silent);
            // A move away from a relay that has just been blamed is not undone by the first loss at the next.
            let is_just_blamed =
                |it: &Member| it.back_off_until + PROBATION > now + it.back_off_for;
            let serving = serving
                && !(blamed.is_some() && self.members.get(self.active).is_some_and(is_just_blamed));
            tracing::debug!(
                path = self.context.path,
                from = self.active,
                to = best,
                serving,
                "relay changed"
            );
            (self.active, self.migrated_at) = (best, now);
            self.left_a_working_relay = serving && self.is_reported;
            self.probation_until =
                if serving && !self.nothing_works { now + PROBATION } else { now };
        } else {
            self.migrating_to = Some(best);
            if asked != Some(best) {
                next.report_now();
            }
        }
    }

    /// See [`HopClient::skip_idle_time`]. If it is `waking`, this tick asks every relay, also the silent ones.
    pub fn skip_idle_time(&mut self, now: Time, idle: TimeDelta, waking: bool) {
        if waking {
            self.idle_ticks = IDLE_RETRY_TICKS - 1;
        }
        for client in clients(&mut self.members) {
            client.skip_idle_time(now, idle);
            if waking {
                client.report_now();
            }
        }
    }

    /// Sends every relay a hop report at the next tick.
    pub fn report_now(&mut self) {
        clients(&mut self.members).for_each(HopClient::report_now);
    }

    /// The status of the relay that sent the last record.
    pub fn last_status(&mut self) -> Option<&mut RelayStatus> {
        Some(&mut self.members.get_mut(self.last)?.client.as_mut()?.status)
    }

    pub fn last_was_active(&self) -> bool {
        self.last == self.active
    }

    /// Makes the relay that brought the last record the active one.
    pub fn follow(&mut self) {
        self.active = self.last;
    }

    /// A responder that has restarted is only at the first relays. One further down still says for a
    /// while that it is present, so the initiator leaves that for the relay that brought the Response.
    pub fn follow_new_responder(&mut self) {
        if self.active >= WANTED_RELAYS {
            self.follow();
        }
    }

    /// Makes the relay that brought the last record the last choice, because it leads to a refused responder.
    pub fn avoid_last_relay(&mut self, now: Time) {
        self.members.get_mut(self.last).into_iter().for_each(|member| member.back_off(now));
    }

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
        sick.back_off_for = sick.back_off_for.max(SICK_BACK_OFF);
        sick.back_off_until = now + sick.back_off_for;
        sick.sick_until = sick.back_off_until;
        if let Some(client) = &sick.client {
            trunks.get_mut(client.trunk).witnesses.sick_until = now + SICK_BACK_OFF;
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

    /// Why no relay leads to the other end, if none does.
    pub fn obstacle(&self, now: Time) -> Option<Obstacle> {
        let silence = if self.context.is_relayed { Obstacle::NoRelay } else { Obstacle::NoContact };
        let obstacle_at = |member: &Member| match &member.client {
            Some(client) if client.heard_within(now, REPLACE_AFTER) => match client.status {
                RelayStatus { refusing: true, carrying: false, .. } => Some(Obstacle::NoRoom),
                RelayStatus { peer_present, .. } => (!peer_present).then_some(Obstacle::NoPeer),
            },
            Some(client) if client.is_still_taken() => Some(Obstacle::Taken),
            Some(client) if client.wrong_version => Some(Obstacle::WrongVersion),
            _ => Some(silence),
        };
        // Report the relay through which this end gets furthest.
        let mut obstacles = self.members.iter().map(obstacle_at);
        obstacles.try_fold(Obstacle::NoAddress, |furthest, obstacle| Some(furthest.max(obstacle?)))
    }

    pub fn active_mut(&mut self) -> Option<&mut HopClient> {
        self.members.get_mut(self.active)?.client.as_deref_mut()
    }

    pub fn active(&self) -> Option<&HopClient> {
        self.members.get(self.active)?.client.as_deref()
    }

    #[inline(always)]
    pub fn send(
        &mut self,
        head: RecordHead,
        trunks: &mut Trunks,
        write: impl FnOnce(&mut Vec<u8>),
    ) -> usize {
        if head.kind.is_data() && self.is_displaced() {
            return 0;
        }
        let client = self.members.get_mut(self.active).and_then(|member| member.client.as_mut());
        client.map_or(0, |client| client.send(&self.context, head, trunks, write))
    }

    /// Whether another process has this end's place, and this one is left at a relay without the peer. That relay may
    /// still forward to the peer's old attachment, and so fill the hop that the other process needs.
    fn is_displaced(&self) -> bool {
        let is_taken =
            |it: &Member| it.wanted && it.client.as_ref().is_some_and(|it| it.is_still_taken());
        self.active().is_some_and(|it| !it.status.peer_present) && self.members.iter().any(is_taken)
    }

    /// Sends through every relay that this end is attached to. One in doubt is left out, if another has the peer.
    pub fn broadcast(
        &mut self,
        now: Time,
        head: RecordHead,
        body: &[u8],
        trunks: &mut Trunks,
    ) -> usize {
        let is_sure = |member: &Member| member.doubted_until <= now;
        let has_choice = self.members.iter().any(|it| is_sure(it) && it.has_peer(now));
        let trusted = self.members.iter_mut().filter(|member| is_sure(member) || !has_choice);
        let send =
            |it: &mut HopClient| it.send(&self.context, head, trunks, |out| out.extend(body));
        trusted.filter_map(|member| member.client.as_deref_mut()).map(send).sum()
    }
}

impl Member {
    fn want(&mut self, now: Time, context: &ClientContext, trunks: &mut Trunks) {
        (self.wanted, self.wanted_until) = (true, now);
        self.client.get_or_insert_with(|| {
            self.wanted_since = now;
            Box::new(HopClient::new(now, self.relay.address, context, trunks))
        });
    }

    /// Whether it was first called so lately that it may yet prove usable.
    fn is_new(&self, now: Time) -> bool {
        now - self.wanted_since < REPLACE_AFTER
            && self.client.as_ref().is_some_and(|it| !it.status.refusing)
    }

    /// Whether it answers, and has room.
    fn is_open(&self, now: Time) -> bool {
        self.client
            .as_ref()
            .is_some_and(|it| it.heard_within(now, REPLACE_AFTER) && !it.status.refusing)
    }

    fn has_peer(&self, now: Time) -> bool {
        self.is_open(now) && self.client.as_ref().is_some_and(|it| it.status.peer_present)
    }

    fn is_trusted(&self, now: Time) -> bool {
        self.has_peer(now) && self.back_off_until <= now
    }

    fn back_off(&mut self, now: Time) {
        if self.back_off_until <= now {
            self.back_off_for = (self.back_off_for * 2).clamp(FIRST_BACK_OFF, LONGEST_BACK_OFF);
        }
        self.back_off_until = now + self.back_off_for;
    }

    fn faults(&self, now: Time) -> Option<Faults> {
        let client = self.client.as_ref()?;
        Some(Faults {
            silent: !client.heard_within(now, FAILOVER_AFTER),
            peer_absent: !client.status.peer_present,
            refusing: client.status.refusing || !self.listed,
            refusing_urgent: (client.status.refusing || !self.listed) && !client.status.only_urgent,
            back_off_left: self.back_off_until - now,
        })
    }
}

fn clients(members: &mut [Member]) -> impl Iterator<Item = &mut HopClient> {
    members.iter_mut().filter_map(|member| member.client.as_deref_mut())
}
