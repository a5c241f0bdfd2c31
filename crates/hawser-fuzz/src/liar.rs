//! Two real ends with streams in both directions, and malicious relays on every path.

use std::collections::HashMap;

use hawser_codec::{Equation, Recoder};
use hawser_proto::testing::{Data, HopPayload};
use hawser_proto::{ConnectionConfig, Epoch, MAX_MESSAGE, SendConfig, Time, TimeDelta};

use crate::application::{Application, Delivery, Message, NAMES, pick_stream, streams};
use crate::fixture::{Fixture, START, connection, mirror};
use crate::forge::{self, FIRST, KINDS, RECODED};
use crate::receipts;
use crate::tape::{Tape, assert_connects};

/// How far the responder's clock is ahead of the initiator's.
const OFFSET: TimeDelta = TimeDelta::from_secs(1_000);

/// Whatever the relays drop, delay, replay, alter or invent, each delivery is the message that was
/// sent under that number in that epoch, and is never said to be valid past its true deadline.
pub fn liar(input: &[u8]) {
    run(input, World::play);
}

/// The same, with relays that also ask for hop receipts, forge them, and skip packets.
pub fn with_receipts(input: &[u8]) {
    run(input, World::play_receipts);
}

fn run(input: &[u8], play: fn(&mut World, &mut Tape<'_>)) {
    let tape = &mut Tape(input);
    let (mut config, streams) = (connection(tape), streams(tape));
    // These relays add no delay, and the promise holds only if the `min_delay` claims are true.
    config.paths.iter_mut().for_each(|it| (it.min_delay, it.min_delay_back) = Default::default());
    let ends = [(mirror(&config), START + OFFSET), (config, START)];
    let ends = ends.map(|(config, now)| End::start(tape, now, config, streams.clone()));
    let mut world = World { ends, sent: HashMap::new() };
    (0..12).for_each(|_| world.wait(TimeDelta::from_millis(10)));
    while !tape.is_over() {
        play(&mut world, tape);
    }
    for End { fixture, application, .. } in &world.ends {
        let has_clock = fixture.end.stats().clock_uncertainty.is_some();
        assert_connects(input, has_clock && application.is_connected());
    }
}

struct World {
    ends: [End; 2],
    /// Each message, and its true deadline on its receiver's clock.
    sent: HashMap<(Epoch, u64), (Vec<u8>, Time)>,
}

struct End {
    config: ConnectionConfig,
    fixture: Fixture,
    application: Application,
    /// Every packet that the other end has sent to it.
    record: Vec<HopPayload>,
    /// Each path's loss pattern towards it: one bit for each of eight packets.
    losing: Vec<u8>,
}

impl World {
    fn play(&mut self, tape: &mut Tape<'_>) {
        // The end that the action is aimed at.
        let side = tape.pick(&[0, 0, 0, 1]);
        let end = &mut self.ends[side];
        let path = end.fixture.path(tape);
        match tape.below(32) {
            0..8 => {
                let (stream, size) = (pick_stream(tape), tape.len(MAX_MESSAGE));
                (0..=tape.below(24)).for_each(|_| self.send_to(side, stream, size));
                self.wait(TimeDelta::from_micros(500));
            }
            8..14 => self.wait(tape.pause()),
            14 => (0..tape.below(48)).for_each(|_| self.wait(TimeDelta::from_millis(20))),
            15..18 => end.losing[path] = tape.byte(),
            18 => end.losing.fill(tape.byte()),
            19..23 => end.replay(tape),
            23..29 => end.recode(tape, path),
            29 => end.fixture.attack_hop(tape),
            30 => end.application.replace(tape, &mut end.fixture),
            31 if tape.rarely() => {
                self.wait(TimeDelta::from_millis(1));
                self.ends[side].restart(tape);
            }
            _ => self.wait(TimeDelta::ZERO),
        }
    }

    fn play_receipts(&mut self, tape: &mut Tape<'_>) {
        let side = tape.pick(&[0, 0, 1]);
        let path = self.ends[side].fixture.path(tape);
        let (kind, body) = match tape.below(8) {
            0..3 => return self.play(tape),
            3 => (forge::STATUS, receipts::status(tape)),
            4 | 5 => {
                let mut sent = self.ends[1 - side].record.iter().rev();
                let source = sent.find(|it| it.kind == forge::SOURCE && it.path == path);
                let Some(&[a, b, c, d, e, ref number @ ..]) =
                    source.and_then(|it| it.body.first_chunk::<9>())
                else {
                    return;
                };
                let next = u64::from(u32::from_be_bytes(*number)) + 1;
                (forge::HOP_RECEIPT, receipts::receipt(tape, [a, b, c, d, e], next))
            }
            _ => {
                let recent = self.ends[side].record.iter().rev().skip(tape.len(200));
                let body = recent.filter(|it| it.path == path).find_map(receipts::skipped);
                let body = body.unwrap_or_default();
                (forge::SKIPPED, tape.corrupt(body))
            }
        };
        self.ends[side].fixture.send(kind, path, body);
        self.wait(TimeDelta::ZERO);
    }

    fn send_to(&mut self, side: usize, stream: usize, size: usize) {
        let now = self.ends[side].fixture.now;
        let End { fixture, application, .. } = &mut self.ends[1 - side];
        let deadline = now + application.configs[stream].deadline;
        if let Some(Message { epoch, seq, payload }) =
            application.send(fixture, stream, size, TimeDelta::ZERO)
        {
            assert!(self.sent.insert((epoch, seq.0), (payload, deadline)).is_none());
        }
    }

    fn wait(&mut self, pause: TimeDelta) {
        self.ends.iter_mut().for_each(|end| end.fixture.now += pause);
        for side in [1, 0] {
            self.ends[side].fixture.wait(TimeDelta::ZERO);
            let heard = std::mem::take(&mut self.ends[side].fixture.heard);
            self.ends[1 - side].forward(heard);
        }
        for End { fixture, application, .. } in &mut self.ends {
            application.drain(fixture);
            for Delivery { message, valid_until } in application.deliveries.drain(..) {
                let (payload, deadline) = &self.sent[&(message.epoch, message.seq.0)];
                assert_eq!(&message.payload, payload);
                assert!(valid_until <= *deadline);
            }
        }
    }
}

impl End {
    fn start(
        tape: &mut Tape<'_>,
        now: Time,
        config: ConnectionConfig,
        streams: [SendConfig; NAMES.len()],
    ) -> Self {
        let mut fixture = Fixture::new(tape, now, &config);
        let application = Application::new(&mut fixture, streams);
        Self {
            losing: vec![0; config.paths.len()],
            config,
            fixture,
            application,
            record: Vec::new(),
        }
    }

    /// Replaces the process. The relays keep their recordings.
    fn restart(&mut self, tape: &mut Tape<'_>) {
        self.fixture = Fixture::new(tape, self.fixture.now, &self.config);
        self.application = Application::new(&mut self.fixture, self.application.configs.clone());
    }

    fn forward(&mut self, payloads: Vec<HopPayload>) {
        let survives = |payload: &&HopPayload| {
            let losing = &mut self.losing[payload.path];
            *losing = losing.rotate_right(1);
            *losing & 1 == 0
        };
        self.fixture.send_together(&Vec::from_iter(payloads.iter().filter(survives).cloned()));
        self.record.extend(payloads);
    }

    /// Sends combinations of recent sources and repairs, dropped or not, or false equations.
    fn recode(&mut self, tape: &mut Tape<'_>, path: usize) {
        let (mut recoder, mut near) = (Recoder::new(64), FIRST);
        let recent = &self.record[self.record.len().saturating_sub(1 + tape.len(200))..];
        let recent = recent.iter().filter_map(HopPayload::data);
        let mut head = recent.clone().next_back().map_or([0; 3], |data| data.recoded_head);
        // Packets of different streams make a false combination.
        let mixes_streams = tape.rarely();
        for Data { is_source, content, .. } in
            recent.filter(|data| mixes_streams || data.recoded_head == head)
        {
            if let (true, Some((number, symbol))) = (is_source, content.split_first_chunk()) {
                near = hawser_codec::expand(u32::from_be_bytes(*number).into(), 32, near);
                recoder.hold_source(near, symbol, 0);
            } else if !content.is_empty() {
                // A repair with no equation is filler, and has nothing to combine.
                recoder
                    .hold_equation(&Equation::parse(content, near).expect("a sender's repair"), 0);
            }
        }
        head[2] = tape.number(head[2].into()) as u8;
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
            self.fixture.send(RECODED, path, [&head[..], &mix].concat());
        }
    }

    /// Replays some recorded packets: late, altered, on another path or with another packet type.
    fn replay(&mut self, tape: &mut Tape<'_>) {
        let Self { record, fixture, .. } = self;
        let skipped = tape.len(record.len());
        let from = if tape.rarely() { skipped } else { record.len() - skipped };
        let corrupted = tape.flag();
        for HopPayload { kind, path, body } in
            record[from..].iter().take(1 + tape.below(32)).cloned()
        {
            if corrupted {
                let kind = if tape.rarely() { tape.pick(&KINDS) } else { kind };
                let path = if tape.rarely() { fixture.path(tape) } else { path };
                fixture.send(kind, path, tape.corrupt(body));
            } else {
                fixture.send(kind, path, body);
            }
        }
    }
}
