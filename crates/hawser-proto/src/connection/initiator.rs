//! The initiator's side of the handshake: when to send an initiation, and which reply to accept.

use super::session::Session;
use crate::crypto::{Entropy, Secret};
use crate::event_queue::EventQueue;
use crate::handshake::{Agreement, Initiator};
use crate::{Alarm, ConnectionConfig, DropReason, LINK_DOWN_AFTER, Obstacle, Time, TimeDelta};

/// A restarted end is also refused for a moment, so only a longer refusal raises an alarm.
const TAKEN_ALARM_AFTER: TimeDelta = TimeDelta::from_secs(1);
/// A path that fails while others work may lead to a new responder, which has taken the old one's
/// session at that path's relay. So the path carries an initiation at this interval.
const FAILING_PATH_INTERVAL: TimeDelta = TimeDelta::from_millis(60);

pub struct InitiatorState {
    pair: Secret,
    entropy: Entropy,
    /// Runs whenever the peer may have restarted or been replaced. The session goes on meanwhile.
    attempt: Option<Box<Initiator>>,
    /// The paths that carry the initiation at this tick, as one bit for each.
    paths_due: u8,
    failing_paths_at: Time,
    /// The highest generation that a peer has answered with. A lower one is never accepted.
    peer_generation: u32,
    /// Since the peer was last alive, only one of a lower generation has answered.
    outdated_peer: bool,
    rival: Option<Rival>,
}

/// Another initiator, which has a session with the responder.
struct Rival {
    since: Time,
    /// The operator has been told.
    alarmed: bool,
}

/// What an authentic reply means.
pub enum Reply {
    /// End the session, if there is one, and start this one.
    Agreed(Agreement),
    /// End the session: the peer has another initiator.
    Busy,
    /// This responder's generation is too low to replace the present one.
    Outranked,
}

impl InitiatorState {
    pub fn new(pair: Secret, entropy: Entropy) -> Self {
        Self {
            pair,
            entropy,
            attempt: None,
            paths_due: 0,
            failing_paths_at: Time::default(),
            peer_generation: 0,
            outdated_peer: false,
            rival: None,
        }
    }

    /// Decides which paths carry an initiation. `taken` says that a relay has refused this end in
    /// favour of another process.
    pub fn tick(
        &mut self,
        now: Time,
        config: &ConnectionConfig,
        session: Option<&Session>,
        taken: bool,
        events: &mut EventQueue,
    ) {
        let wanted = match session.filter(|session| session.liveness.is_alive(now)) {
            None => u8::MAX,
            Some(session) if !session.confirmed => 0,
            Some(session) => {
                (self.rival, self.outdated_peer) = (None, false);
                let failing = session.paths.iter().map(|it| it.failing_for(now) > LINK_DOWN_AFTER);
                failing.rev().fold(0, |bits, failing| bits << 1 | u8::from(failing))
            }
        };
        self.paths_due = if wanted == u8::MAX || now >= self.failing_paths_at { wanted } else { 0 };
        if self.paths_due != 0 {
            self.failing_paths_at = now + FAILING_PATH_INTERVAL;
        }
        if wanted == 0 {
            self.attempt = None;
        } else if self.attempt.is_none() {
            let current = session.map(|session| session.agreement.session);
            let attempt = Initiator::new(config, &self.pair, current, self.entropy.secret());
            self.attempt = Some(Box::new(attempt));
        }

        if taken && wanted == u8::MAX {
            self.meet_rival(now);
        }
        if let Some(Rival { since, alarmed: alarmed @ false }) = &mut self.rival
            && now - *since >= TAKEN_ALARM_AFTER
        {
            *alarmed = true;
            events.alarm(Alarm::PeerTaken);
        }
    }

    /// The initiation, if this path carries it at this tick.
    pub fn initiation(&self, path: usize) -> Option<&[u8]> {
        let attempt = self.attempt.as_ref().filter(|_| self.paths_due >> path & 1 != 0)?;
        Some(attempt.initiation())
    }

    /// A reply means that its writer does not have the session that the initiation named. A peer
    /// that is alive is replaced only by a higher generation.
    pub fn handle_reply(
        &mut self,
        now: Time,
        config: &ConnectionConfig,
        session: Option<&Session>,
        body: &[u8],
    ) -> Result<Reply, DropReason> {
        let attempt = self.attempt.as_mut().ok_or(DropReason::WrongEpoch)?;
        let reply = attempt.verify(&self.pair, body)?;
        let peer_is_alive = session.is_some_and(|session| session.liveness.is_alive(now));
        if u64::from(reply.generation) < u64::from(self.peer_generation) + u64::from(peer_is_alive)
        {
            self.outdated_peer |= reply.generation < self.peer_generation;
            return Ok(Reply::Outranked);
        }
        // Only a hostile responder can write an authentic reply that fails. Each one costs a key
        // exchange, so no more are read until the next tick starts a new handshake.
        let agreement = attempt.finish(config, &reply).inspect_err(|_| self.attempt = None)?;
        (self.peer_generation, self.outdated_peer) = (reply.generation, false);
        // A slow path may still bring the peer into the session that ends here. It would then
        // ignore an initiation that names that session, for ever.
        if session.is_some() || agreement.is_some() {
            self.attempt = None;
        }
        if agreement.is_none() {
            self.meet_rival(now);
        }
        Ok(agreement.map_or(Reply::Busy, Reply::Agreed))
    }

    fn meet_rival(&mut self, now: Time) {
        self.rival.get_or_insert(Rival { since: now, alarmed: false });
    }

    /// Why the handshake does not finish, if one is running.
    pub fn obstacle(&self) -> Option<Obstacle> {
        self.attempt.as_ref().map(|_| match (&self.rival, self.outdated_peer) {
            (Some(_), _) => Obstacle::Taken,
            (None, true) => Obstacle::OldGeneration,
            (None, false) => Obstacle::NoHandshake,
        })
    }
}
