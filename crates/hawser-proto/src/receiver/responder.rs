//! The receiver's side of the handshake, hardened against replayed initiations.
//!
//! A relay can record every initiation that it forwards, and replay them at any rate. So each path
//! has its own pending epoch and its own rate limit, and the same initiation always gets the same
//! response. Replays on one path then cannot block the handshake on the others.

use crate::crypto::{Entropy, Secret};
use crate::handshake::Agreement;
use crate::protection::PacketProtection;
use crate::wire::handshake::Initiation;
use crate::{DropReason, Role, StreamConfig, Time, TimeDelta};

/// Minimum interval between answers to one path's initiations: half the sender's retransmission
/// interval. A new initiation costs four X25519 operations, and each answer is sent on all paths.
const ANSWER_EVERY: TimeDelta = TimeDelta::from_millis(10);
/// How long an initiation with a wrong MAC is remembered for diagnosis. A sender with the wrong
/// keys retransmits well within this time.
const SUSPECT_FOR: TimeDelta = TimeDelta::from_millis(500);

/// Answers initiations, and holds the offered epochs until one is confirmed.
pub struct Responder {
    pair: Secret,
    entropy: Entropy,
    /// Determines the ephemeral key for each initiation. It changes when an epoch starts.
    seed: Secret,
    paths: Vec<Path>,
    /// Replies that wait for the next poll; at most one for each path.
    replies: Vec<Vec<u8>>,
}

#[derive(Clone, Default)]
struct Path {
    offered: Option<Offered>,
    answer_at: Time,
    /// Until this time, the path is reported as carrying initiations with a wrong MAC.
    suspect_until: Time,
}

/// An epoch that was offered in a response. It starts only when a packet arrives under its keys.
#[derive(Clone)]
pub struct Offered {
    pub generation: u32,
    pub agreement: Agreement,
    /// The response's body, which starts with the initiation's id.
    response: Vec<u8>,
}

impl Responder {
    pub fn new(paths: usize, pair: Secret, mut entropy: Entropy) -> Self {
        let (seed, paths) = (entropy.secret(), vec![Path::default(); paths]);
        Self { pair, entropy, seed, paths, replies: Vec::new() }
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

    /// Whether this path recently carried an initiation with a wrong MAC.
    pub fn suspects(&self, now: Time, path: usize) -> bool {
        now < self.paths[path].suspect_until
    }

    /// Queues a response that offers the initiator a new epoch.
    pub fn respond(
        &mut self,
        now: Time,
        path: usize,
        initiation: &Initiation<'_>,
        config: &StreamConfig,
    ) -> Result<(), DropReason> {
        // Its sender has this offer, and is about to confirm it. A new one would make it give that up.
        if self.offers().any(|offered| offered.agreement.epoch == initiation.current) {
            return Ok(());
        }
        self.allow(now, path)?;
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

    /// Queues a Busy reply.
    pub fn refuse(
        &mut self,
        now: Time,
        path: usize,
        initiation: &Initiation<'_>,
        config: &StreamConfig,
    ) -> Result<(), DropReason> {
        self.allow(now, path)?;
        self.reply(initiation.busy(config, &self.pair));
        Ok(())
    }

    /// Returns the offered epoch, of at least `generation`, whose keys decrypt this control packet.
    /// If there is one, all offers are discarded.
    pub fn confirm(&mut self, path: usize, packet: &[u8], generation: u64) -> Option<Offered> {
        let confirmed = self.offers().find(|Offered { agreement, generation: theirs, .. }| {
            u64::from(*theirs) >= generation
                && PacketProtection::could_open(agreement, packet)
                && PacketProtection::new(agreement, Role::Receiver, path)
                    .open_control(packet, &mut Vec::new())
                    .is_ok()
        });
        let confirmed = confirmed?.clone();
        self.paths.iter_mut().for_each(|path| path.offered = None);
        // With the old seed, a replayed initiation and control packet would start this epoch again.
        self.seed = self.entropy.secret();
        Some(confirmed)
    }

    /// Takes the queued replies, which the caller sends on every path.
    pub fn take_replies(&mut self) -> Vec<Vec<u8>> {
        std::mem::take(&mut self.replies)
    }

    fn offers(&self) -> impl Iterator<Item = &Offered> {
        self.paths.iter().filter_map(|path| path.offered.as_ref())
    }

    fn allow(&mut self, now: Time, path: usize) -> Result<(), DropReason> {
        let answer_at = &mut self.paths[path].answer_at;
        if now < *answer_at {
            return Err(DropReason::OverRate);
        }
        *answer_at = now + ANSWER_EVERY;
        Ok(())
    }

    fn reply(&mut self, body: Vec<u8>) {
        if self.replies.len() < self.paths.len() && !self.replies.contains(&body) {
            self.replies.push(body);
        }
    }
}
