//! A real sender and a real receiver, with malicious relays on every path.

use std::collections::HashMap;

use hawser_codec::{Equation, Recoder};
use hawser_proto::testing::HopPayload;
use hawser_proto::{
    ConnectionEvent, Epoch, MAX_MESSAGE, Receiver, Sender, StreamConfig, Time, TimeDelta,
};

use crate::fixture::{Application, End, Fixture, START, mirror, redundancy, stream};
use crate::forge::{self, FIRST, KINDS, RECODED, REPAIR, SOURCE};
use crate::tape::{Tape, assert_connects};

/// How far the receiver's clock is ahead of the sender's.
const OFFSET: TimeDelta = TimeDelta::from_secs(1_000);
/// The most bytes of messages for one input, to keep each run short.
const ALLOWANCE: usize = 150_000;

/// Whatever the relays drop, delay, replay, alter or invent, each delivery is the message that was
/// sent under that number in that epoch, and is never said to be valid past its true deadline.
pub fn liar(input: &[u8]) {
    let tape = &mut Tape(input);
    let mut config = stream(tape);
    // These relays add no delay, and the promise holds only if the `min_delay` claims are true.
    config.paths.iter_mut().for_each(|it| (it.min_delay, it.min_delay_back) = Default::default());
    let mut world = World {
        sender: start_sender(tape, &config, START),
        receiver: start_receiver(tape, &config, START + OFFSET),
        paths: vec![LossPattern::default(); config.paths.len()],
        config,
        forth: Vec::new(),
        back: Vec::new(),
        application: Application::default(),
        epoch: Epoch(0),
        sent: HashMap::new(),
        allowance: ALLOWANCE,
    };
    (0..8).for_each(|_| world.wait(TimeDelta::from_millis(10)));
    while !tape.is_over() {
        world.play(tape);
    }
    assert_connects(input, world.receiver.end.stats().clock_uncertainty.is_some());
}

struct World {
    config: StreamConfig,
    sender: Fixture<Sender>,
    receiver: Fixture<Receiver>,
    paths: Vec<LossPattern>,
    /// Every packet that each end has sent.
    forth: Vec<HopPayload>,
    back: Vec<HopPayload>,
    application: Application,
    /// The sender's epoch.
    epoch: Epoch,
    sent: HashMap<(Epoch, u64), (Time, Vec<u8>)>,
    allowance: usize,
}

/// A path's loss pattern in each direction: one bit for each of eight datagrams.
#[derive(Clone, Copy, Default)]
struct LossPattern {
    forth: u8,
    back: u8,
}

fn start_sender(tape: &mut Tape<'_>, config: &StreamConfig, now: Time) -> Fixture<Sender> {
    let redundancy = redundancy(tape);
    Fixture::new(tape, now, [config, &mirror(config)], |it| {
        Sender::new(it, redundancy, entropy(now), now)
    })
}

fn start_receiver(tape: &mut Tape<'_>, config: &StreamConfig, now: Time) -> Fixture<Receiver> {
    Fixture::new(tape, now, [&mirror(config), config], |it| Receiver::new(it, entropy(now), now))
}

/// Different for each start, as real entropy is.
fn entropy(now: Time) -> [u8; 32] {
    std::array::from_fn(|index| now.as_nanos().to_le_bytes()[index % 8])
}

impl World {
    fn play(&mut self, tape: &mut Tape<'_>) {
        let path = self.sender.path(tape);
        match tape.below(32) {
            0..8 => {
                let size = tape.len(MAX_MESSAGE);
                (0..=tape.below(24)).for_each(|_| self.send(size));
                self.wait(TimeDelta::from_micros(500));
            }
            8..14 => self.wait(tape.pause()),
            14 => (0..tape.below(16)).for_each(|_| self.wait(TimeDelta::from_millis(20))),
            15..18 => self.paths[path] = LossPattern { forth: tape.byte(), back: tape.byte() },
            18 => self.paths.fill(LossPattern { forth: tape.byte(), back: 0 }),
            19..22 => replay(tape, &self.forth, &mut self.receiver),
            22 => replay(tape, &self.back, &mut self.sender),
            23..29 => self.recode(tape, path),
            29 if tape.flag() => self.sender.attack_hop(tape),
            29 => self.receiver.attack_hop(tape),
            30 if tape.rarely() => self.sender.end.close(self.sender.now),
            31 if tape.rarely() => {
                self.wait(TimeDelta::from_millis(1));
                if tape.flag() {
                    self.sender = start_sender(tape, &self.config, self.sender.now);
                } else {
                    self.receiver = start_receiver(tape, &self.config, self.receiver.now);
                    self.application = Application::default();
                }
            }
            _ => self.wait(TimeDelta::ZERO),
        }
    }

    fn send(&mut self, size: usize) {
        let Some(left) = self.allowance.checked_sub(size + 100) else { return };
        self.allowance = left;
        while let Some(event) = self.sender.end.poll_event() {
            if let ConnectionEvent::NewEpoch(epoch) = event {
                self.epoch = epoch;
            }
        }
        let message: Vec<u8> =
            (0..size).map(|at| (left >> (at % 3 * 8)) as u8 ^ at as u8).collect();
        let now = self.sender.now;
        if let Ok(seq) = self.sender.end.send(now, now, &message) {
            assert!(self.sent.insert((self.epoch, seq.0), (now, message)).is_none());
        }
    }

    fn wait(&mut self, pause: TimeDelta) {
        self.receiver.now += pause;
        self.sender.wait(pause);
        for payload in std::mem::take(&mut self.sender.heard) {
            forward(
                payload,
                |it| &mut it.forth,
                &mut self.paths,
                &mut self.forth,
                &mut self.receiver,
            );
        }
        self.receiver.wait(TimeDelta::ZERO);
        for payload in std::mem::take(&mut self.receiver.heard) {
            forward(payload, |it| &mut it.back, &mut self.paths, &mut self.back, &mut self.sender);
        }
        let Fixture { end, now, .. } = &mut self.receiver;
        self.application.drain(end, *now, |epoch, seq, payload, valid_until| {
            let (sent_at, message) = &self.sent[&(epoch, seq.0)];
            assert_eq!(payload, message);
            assert!(valid_until <= *sent_at + OFFSET + self.config.deadline);
        });
    }

    /// Sends combinations of recent sources and repairs, dropped or not, or false equations.
    fn recode(&mut self, tape: &mut Tape<'_>, path: usize) {
        let (mut recoder, mut near, mut tag) = (Recoder::new(64), FIRST, &[0, 0][..]);
        let recent = &self.forth[self.forth.len().saturating_sub(1 + tape.len(200))..];
        for HopPayload { kind, body, .. } in
            recent.iter().filter(|it| [SOURCE, REPAIR].contains(&it.kind))
        {
            let content = &body[4..body.len() - 8];
            tag = &body[..2];
            if let (SOURCE, Some((number, symbol))) = (*kind, content.split_first_chunk()) {
                near = hawser_codec::expand(u32::from_be_bytes(*number).into(), 32, near);
                recoder.hold_source(near, symbol, 0);
            } else {
                recoder
                    .hold_equation(&Equation::parse(content, near).expect("a sender's repair"), 0);
            }
        }
        let (seed, manner) = (tape.u16(), tape.below(4));
        for index in 0..=tape.below(20) as u16 {
            let mut mix = Vec::new();
            recoder.write_recoded(seed ^ index, 9_000, &mut mix);
            match manner {
                0 => {}
                1 => mix = tape.corrupt(mix),
                2 => mix.last_mut().into_iter().for_each(|byte| *byte ^= 1),
                _ => mix = forge::equation(tape, near),
            }
            self.receiver.send(RECODED, path, [tag, &mix].concat());
        }
    }
}

fn forward(
    payload: HopPayload,
    way: impl Fn(&mut LossPattern) -> &mut u8,
    paths: &mut [LossPattern],
    record: &mut Vec<HopPayload>,
    to: &mut Fixture<impl End>,
) {
    let dropping = way(&mut paths[payload.path]);
    *dropping = dropping.rotate_right(1);
    if *dropping & 1 == 0 {
        to.send(payload.kind, payload.path, payload.body.clone());
    }
    record.push(payload);
}

/// Replays some recorded packets: late, altered, on another path or with another packet type.
fn replay(tape: &mut Tape<'_>, record: &[HopPayload], to: &mut Fixture<impl End>) {
    let skipped = tape.len(record.len());
    let from = if tape.rarely() { skipped } else { record.len() - skipped };
    let corrupted = tape.flag();
    for HopPayload { kind, path, body } in record[from..].iter().take(1 + tape.below(32)).cloned() {
        if corrupted {
            let kind = if tape.rarely() { tape.below(KINDS) as u8 } else { kind };
            let path = if tape.rarely() { to.path(tape) } else { path };
            to.send(kind, path, tape.corrupt(body));
        } else {
            to.send(kind, path, body);
        }
    }
}
