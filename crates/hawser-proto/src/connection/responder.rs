//! The responder's side of the handshake, hardened against replayed initiations.
//!
//! A relay can record every initiation that it forwards, and replay them at any rate. So each path
//! has its own pending session and its own rate limit, and the same initiation always gets the same
//! response. Replays on one path then cannot block the handshake on the others. The replies have
//! budgets of their own, so replays cannot use up a thin path either.

use crate::crypto::{Entropy, Secret};
use crate::handshake::Agreement;
use crate::pacer::ControlBudget;
use crate::protection::PacketProtection;
use crate::wire::handshake::Initiation;
use crate::{ConnectionConfig, DropReason, Obstacle, PathConfig, Role, Time, TimeDelta};

/// Minimum interval between answers to one path's initiations: half the initiator's retransmission
/// interval. A new initiation costs four X25519 operations, and a Response is sent on all paths.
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
}

struct Path {
    offered: Option<Offered>,
    /// The replies to this path's initiations that wait for the next poll.
    response: Option<Vec<u8>>,
    busy: Option<Vec<u8>>,
    /// Limit what this path carries: its own Responses, its Busy replies, and the other paths'
    /// Responses. A reply that is over its budget is dropped, and the initiator asks again.
    responses: ControlBudget,
    refusals: ControlBudget,
    copies: ControlBudget,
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
    pub fn new(paths: &[PathConfig], pair: Secret, mut entropy: Entropy) -> Self {
        let path = |config: &PathConfig| Path {
            offered: None,
            response: None,
            busy: None,
            responses: ControlBudget::new(config.rate),
            refusals: ControlBudget::new(config.rate),
            copies: ControlBudget::new(config.rate),
            respond_at: Time::default(),
            refuse_at: Time::default(),
            suspect_until: Time::default(),
        };
        let (seed, paths) = (entropy.secret(), paths.iter().map(path).collect());
        Self { pair, entropy, seed, paths, generation: 0 }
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
            self.paths[path].busy = Some(initiation.busy(config, &self.pair));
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
        self.paths[path].response = Some(offered.response.clone());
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

    /// Gives each queued reply to `send`, with the index of a path. That returns the bytes on the
    /// wire. A Response goes on every path, since any may be cut in one direction. A Busy goes only
    /// on the path that asked, since a replay can cause one at any time.
    pub fn send_replies(&mut self, now: Time, mut send: impl FnMut(usize, &[u8]) -> usize) {
        if self.paths.iter().all(|path| path.response.is_none() && path.busy.is_none()) {
            return;
        }
        let responses = Vec::from_iter(self.paths.iter_mut().map(|path| path.response.take()));
        for (index, (path, own)) in self.paths.iter_mut().zip(&responses).enumerate() {
            let mut send_within = |budget: &mut ControlBudget, reply: &Option<Vec<u8>>| {
                if let Some(reply) = reply.as_ref().filter(|_| budget.has_room(now)) {
                    budget.spend(now, send(index, reply));
                }
            };
            send_within(&mut path.responses, own);
            send_within(&mut path.refusals, &path.busy.take());
            for (asked, response) in responses.iter().enumerate() {
                if response != own && !responses[..asked].contains(response) {
                    send_within(&mut path.copies, response);
                }
            }
        }
    }

    fn offers(&self) -> impl Iterator<Item = &Offered> {
        self.paths.iter().filter_map(|path| path.offered.as_ref())
    }
}

fn allow(now: Time, answer_at: &mut Time) -> Result<(), DropReason> {
    if now < *answer_at {
        return Err(DropReason::OverRate);
    }
    *answer_at = now + ANSWER_EVERY;
    Ok(())
}
