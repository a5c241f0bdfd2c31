//! Answering hellos, any of which may be a replay.
//!
//! A relay can keep every hello that it has ever carried, and play them back as fast as it likes.
//! So each path has an offer and an allowance of its own, and one hello always gets the same
//! welcome: whatever one path brings, the handshake goes through on the others.

use crate::crypto::{Entropy, Secret};
use crate::handshake::{Agreement, Initiation};
use crate::protection::PacketProtection;
use crate::{DropReason, Role, StreamConfig, Time, TimeDelta};

/// A path's hellos are answered at most this often, which is twice as often as a sender writes
/// them. A new one costs four curve multiplications, and every answer goes out on all paths.
const ANSWER_EVERY: TimeDelta = TimeDelta::from_millis(10);
/// A sender with the wrong keys goes on writing hellos, and is suspected between them.
const SUSPECT_FOR: TimeDelta = TimeDelta::from_millis(500);

pub struct Responder {
    pair: Secret,
    entropy: Entropy,
    /// Fixes each hello's welcome, until an epoch starts.
    seed: Secret,
    paths: Vec<Path>,
    /// Waiting for the next poll; at most one for each path.
    replies: Vec<Vec<u8>>,
}

#[derive(Clone, Default)]
struct Path {
    offered: Option<Offered>,
    answer_at: Time,
    /// Until when a hello that failed to verify is remembered.
    suspect_until: Time,
}

/// An epoch that was offered. Nothing changes until the sender is heard under its keys.
#[derive(Clone)]
pub struct Offered {
    pub generation: u32,
    pub agreement: Agreement,
    /// It starts with the hello's id.
    welcome: Vec<u8>,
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
        Initiation::parse(&self.pair, body)
            .inspect_err(|_| self.paths[path].suspect_until = now + SUSPECT_FOR)
    }

    /// Whether this path brings hellos that fail to verify.
    pub fn suspects(&self, now: Time, path: usize) -> bool {
        now < self.paths[path].suspect_until
    }

    /// Offers the hello's writer an epoch.
    pub fn welcome(
        &mut self,
        now: Time,
        path: usize,
        hello: &Initiation<'_>,
        config: &StreamConfig,
    ) -> Result<(), DropReason> {
        self.allow(now, path)?;
        let earlier = self.offers().find(|offered| offered.welcome.starts_with(&hello.id));
        let offered = match earlier {
            Some(offered) => offered.clone(),
            None => {
                let (agreement, welcome) = hello.welcome(config, &self.pair, &self.seed)?;
                Offered { generation: hello.generation, agreement, welcome }
            }
        };
        self.reply(offered.welcome.clone());
        self.paths[path].offered = Some(offered);
        Ok(())
    }

    /// Tells the hello's writer that the receiver is taken.
    pub fn refuse(
        &mut self,
        now: Time,
        path: usize,
        hello: &Initiation<'_>,
    ) -> Result<(), DropReason> {
        self.allow(now, path)?;
        self.reply(hello.busy(&self.pair));
        Ok(())
    }

    /// The offer of at least `generation` whose keys open this note. All offers end with it.
    pub fn confirm(&mut self, path: usize, note: &[u8], generation: u64) -> Option<Offered> {
        let confirmed = self.offers().find(|Offered { agreement, generation: theirs, .. }| {
            u64::from(*theirs) >= generation
                && PacketProtection::could_open(agreement, note)
                && PacketProtection::new(agreement, Role::Receiver, path)
                    .open_note(note, &mut Vec::new())
                    .is_ok()
        });
        let confirmed = confirmed?.clone();
        self.paths.iter_mut().for_each(|path| path.offered = None);
        // Or a replay of the hello and the note would start this epoch a second time.
        self.seed = self.entropy.secret();
        Some(confirmed)
    }

    /// The bodies to send on every path.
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
