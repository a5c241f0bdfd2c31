//! Relay selection and failover within a path's pool, with no coordinator.
//!
//! Both ends sort the pool in the same order for a stream, by rendezvous hashing. Each end keeps
//! sessions with the first two relays that accept it: the *active* relay and a *standby*. The
//! sender chooses a relay at which the receiver is present, and the receiver follows.
//!
//! Unless the active relay has failed, the sender migrates only after the next relay has reserved
//! capacity for it. So no packet is lost when many streams try to move to the same relay.

use std::net::SocketAddr;

use super::client::{Caller, HopClient};
use crate::wire::hop::{HopReport, RelayStatus};
use crate::wire::{Header, Kind};
use crate::{DropReason, Obstacle, Outbox, RelayAddress, Role, StreamId, Time, TimeDelta, Token};

/// Number of usable relays to keep sessions with: the active one and a standby.
const WANTED: usize = 2;
/// A sender that finds the receiver at no relay tries at most this many live relays.
const SEARCH: usize = 4;
/// Silence from the active relay after which the client sends Initials. That relay forwards a
/// heartbeat or a report every tick, so this is two missed packets.
const KNOCK_IN_USE: TimeDelta = TimeDelta::from_millis(45);
/// The same for a standby relay, which only answers a hop report every five ticks.
const KNOCK_SPARE: TimeDelta = TimeDelta::from_millis(110);
/// Silence from the active relay after which the sender fails over to a standby.
const LEAVE_AFTER: TimeDelta = TimeDelta::from_millis(130);
/// Silence after which a relay no longer counts as a standby.
const REPLACE_AFTER: TimeDelta = TimeDelta::from_millis(400);
/// How long packets are still accepted from a relay that is no longer wanted. Until that relay
/// notices the silence, it tells the sender that the receiver is present, and the sender may
/// migrate to it.
const LINGER: TimeDelta = TimeDelta::from_secs(1);
/// How long a relay that answers but does not deliver is the last choice. The time doubles with
/// each failure, up to [`LONGEST_BACK_OFF`].
const FIRST_BACK_OFF: TimeDelta = TimeDelta::from_secs(30);
const LONGEST_BACK_OFF: TimeDelta = TimeDelta::from_secs(1_000);
/// For this long after a migration, the receiver's reports may still describe the previous relay.
const MOVE_SHOWS_AFTER: TimeDelta = TimeDelta::from_millis(250);

/// One end's view of the relays that a path can use.
pub struct Pool {
    caller: Caller,
    /// In this stream's order of preference.
    members: Vec<Member>,
    /// Index of the active relay.
    in_use: usize,
    moved_at: Time,
    /// The relay that has been asked to reserve capacity.
    moving_to: Option<usize>,
    /// The relay that sent the last datagram.
    last: usize,
    /// A cookie reply has arrived since the last poll, so an InitialWithCookie may be due.
    challenged: bool,
}

struct Member {
    relay: RelayAddress,
    wanted: bool,
    /// Present while this relay is wanted, and for [`LINGER`] after that.
    dialer: Option<Box<HopClient>>,
    dialled_at: Time,
    /// Whether the configuration still lists this relay. An unlisted relay is kept while it is the
    /// active one.
    listed: bool,
    back_off_until: Time,
    back_off_for: TimeDelta,
}

/// What is wrong with a relay. The most serious fault comes first, so the derived order sorts the
/// best relay first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Faults {
    silent: bool,
    lonely: bool,
    unwilling: bool,
    back_off_left: TimeDelta,
}

impl Pool {
    pub fn new(caller: Caller, relays: Vec<RelayAddress>) -> Self {
        let mut pool = Self {
            caller,
            members: Vec::new(),
            in_use: 0,
            moved_at: Time::default(),
            moving_to: None,
            last: 0,
            challenged: false,
        };
        pool.set_relays(relays);
        pool
    }

    /// Replaces the list of relays. Sessions with relays that stay in the list are kept.
    pub fn set_relays(&mut self, mut relays: Vec<RelayAddress>) {
        relays.sort_by_cached_key(|relay| rendezvous(self.caller.header.stream, &relay.name));
        let listed = relays.len();
        let in_use = self.in_use().and(self.members.get(self.in_use)).map(|it| it.relay.clone());
        relays.extend(in_use.clone().filter(|in_use| !relays.contains(in_use)));
        self.in_use = relays.iter().position(|relay| Some(relay) == in_use.as_ref()).unwrap_or(0);
        (self.last, self.moving_to) = (self.in_use, None);
        let mut old = std::mem::take(&mut self.members);
        for (index, relay) in relays.into_iter().enumerate() {
            let member = match old.iter().position(|member| member.relay == relay) {
                Some(index) => old.swap_remove(index),
                None => Member {
                    relay,
                    wanted: false,
                    dialer: None,
                    dialled_at: Time::default(),
                    listed: true,
                    back_off_until: Time::default(),
                    back_off_for: TimeDelta::ZERO,
                },
            };
            self.members.push(Member { listed: index < listed, ..member });
        }
    }

    pub fn set_pass(&mut self, pass: Token) {
        if pass.key.bytes() != self.caller.pass.key.bytes() {
            self.caller.pass = pass;
            dialers(&mut self.members).for_each(HopClient::renew);
        }
    }

    pub fn handle<'a>(
        &mut self,
        now: Time,
        from: SocketAddr,
        kind: Kind,
        datagram: &'a [u8],
    ) -> Result<Option<&'a [u8]>, DropReason> {
        // A relay with several addresses may answer from another one. The tag identifies it.
        let known = self.members.iter().position(|member| member.relay.address == from);
        self.last = known.unwrap_or(self.in_use);
        self.challenged |= kind == Kind::CookieReply;
        let dialer = self.members.get_mut(self.last).and_then(|member| member.dialer.as_mut());
        dialer.ok_or(DropReason::UnknownStream)?.handle(now, &mut self.caller, kind, datagram)
    }

    pub fn poll(&mut self, now: Time, tick: bool, report: HopReport, outbox: &mut Outbox) -> usize {
        let mut bytes = 0;
        if tick {
            if self.caller.header.towards == Role::Receiver {
                self.choose(now, report.in_touch);
            }
            self.court(now);
            for (index, member) in self.members.iter_mut().enumerate() {
                let Some(dialer) = member.dialer.as_mut().filter(|_| member.wanted) else {
                    continue;
                };
                let patience = if index == self.in_use { KNOCK_IN_USE } else { KNOCK_SPARE };
                let report = HopReport { moving_in: self.moving_to == Some(index), ..report };
                bytes += dialer.tick(now, &mut self.caller, report, patience, outbox);
            }
        }
        if std::mem::take(&mut self.challenged) {
            for dialer in dialers(&mut self.members) {
                bytes += dialer.answer_challenge(&self.caller, report, outbox);
            }
        }
        bytes
    }

    /// Connects to relays in order of preference until enough of them are usable. The client keeps
    /// trying the unusable ones before those, so that the stream returns to them when they recover.
    fn court(&mut self, now: Time) {
        let seeks_receiver = self.caller.header.towards == Role::Receiver;
        let (mut good, mut live) = (0, 0);
        for (index, member) in self.members.iter_mut().enumerate() {
            if good >= WANTED || live >= SEARCH || !member.listed {
                member.wanted = index == self.in_use;
                member.dialer.take_if(|dialer| !member.wanted && !dialer.heard_within(now, LINGER));
                continue;
            }
            member.wanted = true;
            let trusted = member.back_off_until <= now;
            let dialer = member.dialer.get_or_insert_with(|| {
                member.dialled_at = now;
                Box::new(HopClient::new(member.relay.address, &mut self.caller))
            });
            let new = now - member.dialled_at < REPLACE_AFTER && !dialer.standing.refusing;
            let open = dialer.heard_within(now, REPLACE_AFTER) && !dialer.standing.refusing;
            live += usize::from(new || open);
            let fit = new || (open && (dialer.standing.peer_present || !seeks_receiver));
            good += usize::from(fit && trusted);
        }
    }

    /// Sender only: chooses the active relay, or starts a migration to a better one.
    fn choose(&mut self, now: Time, in_touch: bool) {
        let asked = self.moving_to.take();
        let faults = |(index, member): (usize, &Member)| Some((member.faults(now)?, index));
        let best = self.members.iter().enumerate().filter_map(faults).min();
        // If every relay is silent, this end's own link is down, and failover would not help.
        let Some((theirs, best)) = best.filter(|(it, index)| !it.silent && *index != self.in_use)
        else {
            return;
        };
        // A relay that does not hear the receiver may still reach it; if not, the sender will back
        // off from it. So stay with it rather than return to a relay that has failed before, whose
        // status may be false. The exception is a sender that hears no receiver at all: it may have
        // no epoch, so it cannot detect a failing path, and a move costs it nothing.
        let ours = self.members.get(self.in_use).and_then(|member| member.faults(now));
        let ours = ours.filter(|it| in_touch || !it.lonely);
        if ours.is_some_and(|it| {
            !it.silent && !it.unwilling && it.back_off_left < theirs.back_off_left
        }) {
            return;
        }
        let serving = self.in_use().is_some_and(|dialer| {
            let RelayStatus { peer_present, refusing, carrying } = dialer.standing;
            dialer.heard_within(now, LEAVE_AFTER) && peer_present && (carrying || !refusing)
        });
        let Some(next) = &mut self.members[best].dialer else { return };
        if !serving || (asked == Some(best) && next.standing.carrying) {
            (self.in_use, self.moved_at) = (best, now);
        } else {
            self.moving_to = Some(best);
            if asked != Some(best) {
                next.hurry();
            }
        }
    }

    pub fn last_was_in_use(&self) -> bool {
        self.last == self.in_use
    }

    /// Makes the relay that brought the last datagram the active one.
    pub fn follow(&mut self) {
        self.in_use = self.last;
    }

    /// Makes the active relay the last choice for a while.
    pub fn back_off(&mut self, now: Time) {
        let Some(member) = self.members.get_mut(self.in_use) else { return };
        // A silent relay is replaced anyway, and the fault may be in the link to it.
        let answers = member.faults(now).is_some_and(|faults| !faults.silent);
        if answers && now - self.moved_at >= MOVE_SHOWS_AFTER {
            if member.back_off_until <= now {
                member.back_off_for =
                    (member.back_off_for * 2).clamp(FIRST_BACK_OFF, LONGEST_BACK_OFF);
            }
            member.back_off_until = now + member.back_off_for;
        }
    }

    /// Why no relay leads to the other end, if none does. Returns `silence` if none answers.
    pub fn obstacle(&self, now: Time, silence: Obstacle) -> Option<Obstacle> {
        let judge = |member: &Member| match &member.dialer {
            Some(dialer) if dialer.heard_within(now, REPLACE_AFTER) => match dialer.standing {
                RelayStatus { refusing: true, carrying: false, .. } => Some(Obstacle::NoRoom),
                RelayStatus { peer_present, .. } => (!peer_present).then_some(Obstacle::NoPeer),
            },
            Some(dialer) if dialer.taken => Some(Obstacle::Taken),
            _ => Some(silence),
        };
        // Report the relay through which this end gets furthest.
        let mut doors = self.members.iter().map(judge);
        doors.try_fold(Obstacle::NoAddress, |furthest, obstacle| Some(furthest.max(obstacle?)))
    }

    pub fn in_use(&self) -> Option<&HopClient> {
        self.members.get(self.in_use)?.dialer.as_deref()
    }

    pub fn send(
        &mut self,
        kind: Kind,
        outbox: &mut Outbox,
        write: impl FnOnce(&mut Vec<u8>),
    ) -> usize {
        let header = self.header(kind);
        let dialer = self.members.get_mut(self.in_use).and_then(|member| member.dialer.as_mut());
        dialer.map_or(0, |dialer| dialer.send(header, outbox, write))
    }

    /// Sends through every relay that this end has a session with.
    pub fn broadcast(&mut self, kind: Kind, body: &[u8], outbox: &mut Outbox) -> usize {
        let header = self.header(kind);
        let send = |dialer: &mut HopClient| dialer.send(header, outbox, |out| out.extend(body));
        dialers(&mut self.members).map(send).sum()
    }

    fn header(&self, kind: Kind) -> Header {
        self.caller.header.with(kind)
    }
}

impl Member {
    fn faults(&self, now: Time) -> Option<Faults> {
        let dialer = self.dialer.as_ref()?;
        Some(Faults {
            silent: !dialer.heard_within(now, LEAVE_AFTER),
            lonely: !dialer.standing.peer_present,
            unwilling: dialer.standing.refusing || !self.listed,
            back_off_left: self.back_off_until - now,
        })
    }
}

fn dialers(members: &mut [Member]) -> impl Iterator<Item = &mut HopClient> {
    members.iter_mut().filter_map(|member| member.dialer.as_deref_mut())
}

/// A relay's sort key for a stream, lowest first (rendezvous hashing; Thaler and Ravishankar,
/// 1998). Adding or removing a relay moves only the streams for which it comes first.
fn rendezvous(stream: StreamId, name: &str) -> [u8; 32] {
    blake3::Hasher::new().update(&stream.0.to_be_bytes()).update(name.as_bytes()).finalize().into()
}
