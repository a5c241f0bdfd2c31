//! The malicious peer as a receiver: any reports, and any answers about the end's streams.

use hawser_proto::testing::{HopPayload, name_hash};
use hawser_proto::{MAX_MESSAGE, TimeDelta};

use super::HostilePeer;
use crate::application::{NAMES, pick_stream};
use crate::forge::{self, CONTROL, VARINT, frame};
use crate::tape::Tape;

/// What an honest report would say of one path.
#[derive(Clone, Copy, Default)]
pub struct Seen {
    next: u64,
    arrived: u64,
    delay: TimeDelta,
    /// The loss pattern: one bit for each of eight datagrams.
    losing: u8,
}

impl Seen {
    /// Each session counts from zero.
    pub fn restart(&mut self) {
        (self.next, self.arrived) = (0, 0);
    }
}

impl HostilePeer {
    pub fn attack_senders(&mut self, tape: &mut Tape<'_>, path: usize) {
        let index = pick_stream(tape);
        match tape.below(24) {
            0..5 => (0..=tape.len(100))
                .for_each(|_| self.send(index, tape.len(MAX_MESSAGE + 1), TimeDelta::ZERO)),
            5 | 6 => self.send_control(tape, path, &[]),
            7 => self.tallies(tape, path, index),
            8..14 => {
                // A period of normal traffic, to reach the rules that act slowly.
                let (step, size, burst) = (tape.pause(), tape.len(1_200), tape.below(16));
                let streams = 1 + tape.below(NAMES.len());
                for _ in 0..tape.len(60) {
                    (0..burst).for_each(|turn| {
                        self.send((index + turn % streams) % NAMES.len(), size, TimeDelta::ZERO)
                    });
                    self.wait(step);
                    self.send_control(&mut Tape(&[]), path, &[]);
                }
            }
            14..17 => (self.seen[path].delay, self.seen[path].losing) = (tape.pause(), tape.byte()),
            17 => self.send(index, tape.len(1_200), tape.pause()),
            18 => self.application.skip(&mut self.fixture, index, tape.u16().into()),
            20 if tape.flag() => {
                let name = u64::from_be_bytes(name_hash(NAMES[index]));
                let invite = [(8, name), (VARINT, 60_000), (VARINT, 0)];
                let invite = forge::frame(tape, frame::INVITE, &invite);
                self.send_control(tape, path, &invite);
            }
            19 | 20 => self.accept_all(tape, path),
            _ => {
                let pause = tape.pause();
                for _ in 0..=tape.len(40) {
                    self.answer(tape, path);
                    self.wait(pause);
                }
            }
        }
    }

    fn send(&mut self, index: usize, size: usize, age: TimeDelta) {
        self.application.send(&mut self.fixture, index, size, age);
    }

    /// Takes in a control, source or repair packet from the end.
    pub fn observe(&mut self, payload: &HopPayload) {
        if payload.kind == CONTROL || payload.data().is_some() {
            let seen = &mut self.seen[payload.path];
            seen.arrived += u64::from(seen.losing >> (seen.next % 8) & 1 == 0);
            seen.next += 1;
        }
        let opens = self.keys.read_opens(payload);
        if !opens.is_empty() {
            self.opens = opens;
        }
    }

    pub fn accept_all(&mut self, tape: &mut Tape<'_>, path: usize) {
        let accept =
            |&number| forge::frame(tape, frame::ACCEPT, &[(VARINT, number), (VARINT, 60_000_000)]);
        let frames = Vec::from_iter(self.opens.iter().flat_map(accept));
        self.send_control(tape, path, &frames);
    }

    /// Gives each stream that the end has last opened two answers in one packet. By default they are
    /// an Accept and a Stop, which make the end open the stream again.
    fn answer(&mut self, tape: &mut Tape<'_>, path: usize) {
        let kinds = [frame::ACCEPT, frame::STOP, frame::REFUSE, frame::CLOSE];
        let (first, mut frames) = (tape.below(4), Vec::new());
        for kind in [kinds[first], kinds[(first + 1 + tape.below(4)) % 4]] {
            for &number in &self.opens {
                // Two zero bytes are an empty tally.
                let rest = if kind == frame::STOP { (2, 0) } else { (VARINT, 60_000) };
                frames.extend(forge::frame(tape, kind, &[(VARINT, number), rest]));
            }
        }
        self.send_control(tape, path, &frames);
    }

    /// A period of traffic, with a Tally of each stream at each step. Its counts rise by any amount on each path.
    fn tallies(&mut self, tape: &mut Tape<'_>, path: usize, index: usize) {
        let (pause, size, burst) = (tape.pause(), tape.len(1_200), tape.below(16) as u64);
        let (progress, lost, is_paused) = (tape.number(burst), tape.number(0), tape.rarely());
        let paths = tape.number(self.seen.len() as u64) % 12;
        let rises = Vec::from_iter((0..paths).map(|_| tape.number(burst)));
        for step in 0..=tape.len(100) as u64 {
            (0..burst).for_each(|_| self.send(index, size, TimeDelta::ZERO));
            self.send((index + 1) % NAMES.len(), size, TimeDelta::ZERO);
            self.wait(pause);
            let mut frames = Vec::new();
            for &number in &self.opens {
                let counts = rises.iter().map(|rise| (2, rise.wrapping_mul(step)));
                let tally = [number, progress.wrapping_mul(step), lost, lost % 3];
                let tally = tally.map(|it| (VARINT, it));
                let tally = Vec::from_iter(tally.into_iter().chain(counts));
                frames.extend(forge::frame(&mut Tape(&[]), frame::TALLY, &tally));
                let missing = [number, lost].into_iter().chain(rises.iter().copied());
                let missing = Vec::from_iter(missing.map(|it| (VARINT, it)));
                if missing.len() % 2 == 1 {
                    frames.extend(forge::frame(&mut Tape(&[]), frame::MISSING, &missing));
                }
                if is_paused {
                    frames.extend(forge::frame(tape, frame::PAUSE, &[(VARINT, number)]));
                }
            }
            self.send_control(&mut Tape(&[]), path, &frames);
        }
    }

    /// A report frame.
    pub fn report(&self, tape: &mut Tape<'_>) -> Vec<u8> {
        let mut report = vec![(1, 1), (8, 0)];
        for &Seen { next, arrived, delay, losing } in &self.seen {
            let (next, missing) =
                if losing == u8::MAX { (arrived, 0) } else { (next, next - arrived) };
            let counters =
                [next, arrived, missing, missing / 2, missing * 2, 0, arrived * 1_000, 0];
            // One arrival: the newest packet, which came `delay` ago.
            let arrival = [0, delay.as_micros() / 16];
            let mut path = vec![(1, 2)];
            path.extend(counters.into_iter().chain(arrival).map(|value| (VARINT, value)));
            report.push((VARINT, forge::size_of(&path)));
            report.extend(path);
        }
        forge::frame(tape, frame::REPORT, &report)
    }
}
