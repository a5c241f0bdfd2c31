//! The responder's side of the handshake, hardened against replayed initiations.
//!
//! A relay can record every initiation that it forwards, and replay them at any rate. So each path
//! has its own pending session and its own rate limit, and the same initiation always gets the same
//! response. Replays on one path then cannot block the handshake on the others.

use crate::crypto::{Entropy, Secret};
use crate::handshake::Agreement;
use crate::protection::PacketProtection;
use crate::wire::handshake::Initiation;
use crate::{ConnectionConfig, DropReason, Obstacle, Role, Time, TimeDelta};

/// Minimum interval between answers to one path's initiations: half the initiator's retransmission
/// interval. A new initiation costs four X25519 operations, and each answer is sent on all paths.
const ANSWER_EVERY: TimeDelta = TimeDelta::from_millis(10);
/// How long an initiation with a wrong MAC is remembered for diagnosis. An initiator with the wrong
/// keys retransmits well within this time.
const SUSPECT_FOR: TimeDelta = TimeDelta::from_millis(500);

/// Answers initiations, and holds the offered sessions until one is confirmed.
pub struct Responder {
    pair: Secret,
    entropy: Entropy,
    /// Determines the ephemeral key for each initiation. It changes when a session starts.
    seed: Secret,
    paths: Vec<Path>,
    /// The highest generation that has had a session.
    generation: u32,
    /// Replies that wait for the next poll; at most one for each path.
    replies: Vec<Vec<u8>>,
}

#[derive(Clone, Default)]
struct Path {
    offered: Option<Offered>,
    /// The earliest times for the next response and the next Busy. With one limit for both, a refused
    /// rival could use up every turn.
    respond_at: Time,
    refuse_at: Time,
    /// Until this time, the path is reported as carrying initiations with a wrong MAC.
    suspect_until: Time,
}

/// A session that was offered in a response. It starts only when a packet arrives under its keys.
#[derive(Clone)]
struct Offered {
    generation: u32,
    agreement: Agreement,
    /// The response's body, which starts with the initiation's id.
    response: Vec<u8>,
}

impl Responder {
    pub fn new(paths: usize, pair: Secret, mut entropy: Entropy) -> Self {
        let (seed, paths) = (entropy.secret(), vec![Path::default(); paths]);
        Self { pair, entropy, seed, paths, generation: 0, replies: Vec::new() }
    }

    pub fn read<'a>(
        &mut self,
        now: Time,
        path: usize,
        body: &'a [u8],
    ) -> Result<Initiation<'a>, DropReason> {
        Initiation::verify(&self.pair, body)
            .inspect_err(|_| self.paths[path].suspect_until = now + SUSPECT_FOR)
    }

    /// Says so if this path recently carried an initiation with a wrong MAC.
    pub fn obstacle(&self, now: Time, path: usize) -> Option<Obstacle> {
        (now < self.paths[path].suspect_until).then_some(Obstacle::BadHandshake)
    }

    /// The lowest generation that may start a session. `taken` says that the peer is alive.
    fn min_generation(&self, taken: bool) -> u64 {
        u64::from(self.generation) + u64::from(taken)
    }

    /// Queues a response that offers the initiator a new session, or a Busy reply.
    pub fn answer(
        &mut self,
        now: Time,
        path: usize,
        initiation: &Initiation<'_>,
        taken: bool,
        config: &ConnectionConfig,
    ) -> Result<(), DropReason> {
        // The initiator has this offer, and is about to confirm it. A new offer would cancel it.
        if self.offers().any(|offered| offered.agreement.session == initiation.current) {
            return Ok(());
        }
        if u64::from(initiation.generation) < self.min_generation(taken) {
            allow(now, &mut self.paths[path].refuse_at)?;
            self.reply(initiation.busy(config, &self.pair));
            return Err(DropReason::NoRoom);
        }
        allow(now, &mut self.paths[path].respond_at)?;
        let earlier = self.offers().find(|offered| offered.response.starts_with(&initiation.id));
        let offered = match earlier {
            Some(offered) => offered.clone(),
            None => {
                let (agreement, response) = initiation.respond(config, &self.pair, &self.seed)?;
                Offered { generation: initiation.generation, agreement, response }
            }
        };
        self.reply(offered.response.clone());
        self.paths[path].offered = Some(offered);
        Ok(())
    }

    /// Returns the offered session that may start and whose keys decrypt this control packet.
    /// If there is one, all offers are discarded.
    pub fn confirm(&mut self, path: usize, packet: &[u8], taken: bool) -> Option<Agreement> {
        let generation = self.min_generation(taken);
        let confirmed = self.offers().find(|Offered { agreement, generation: theirs, .. }| {
            u64::from(*theirs) >= generation
                && PacketProtection::could_open(agreement, packet)
                && PacketProtection::new(agreement, Role::Responder, path)
                    .open_control(packet, &mut Vec::new())
                    .is_ok()
        });
        let confirmed = confirmed?.clone();
        self.paths.iter_mut().for_each(|path| path.offered = None);
        // With the old seed, a replayed initiation and control packet would start this session again.
        self.seed = self.entropy.secret();
        self.generation = confirmed.generation;
        Some(confirmed.agreement)
    }

    /// Takes the queued replies, which the caller sends on every path.
    pub fn take_replies(&mut self) -> Vec<Vec<u8>> {
        std::mem::take(&mut self.replies)
    }

    fn offers(&self) -> impl Iterator<Item = &Offered> {
        self.paths.iter().filter_map(|path| path.offered.as_ref())
    }

    fn reply(&mut self, body: Vec<u8>) {
        if self.replies.len() < self.paths.len() && !self.replies.contains(&body) {
            self.replies.push(body);
        }
    }
}

fn allow(now: Time, answer_at: &mut Time) -> Result<(), DropReason> {
    if now < *answer_at {
        return Err(DropReason::OverRate);
    }
    *answer_at = now + ANSWER_EVERY;
    Ok(())
}
