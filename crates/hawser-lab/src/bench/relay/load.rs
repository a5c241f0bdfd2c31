//! A load process: it sends its streams' packets on time, and counts what comes back.

use std::io;
use std::net::Ipv4Addr;
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use fastrand::Rng;
use hawser_codec::Equation;
use hawser_io::{Datagram, Inbox, Socket, now};
use hawser_proto::testing::{FIRST_NUMBER, LoadGenerator, RelayedPacket, opener_and_direction};
use hawser_proto::{Role, Time};

use super::plan::{LOSS, Share, Stage, destination};
use super::report::{Outcome, StageCounts};
use super::stream::{Stream, generator};
use crate::json_lines;
use hawser_sim::time::{MILLI, Nanos, SECOND};

/// A console's four cameras, at 60 frames a second each.
const FRAMES_PER_SECOND: f64 = 240.0;
/// The streams of each process that are decoded.
const SAMPLED: usize = 2;
const TICK: Nanos = 20 * MILLI;
/// The load sleeps on a timer and not on its socket, or the relay would pay for waking it.
const POLL_INTERVAL: Duration = Duration::from_micros(20);
/// A packet that is this late is not sent, and does not count in `in_pps`.
const MOST_BEHIND: Nanos = 20 * MILLI;
/// The most frames sent in a row before reading.
const MOST_FRAMES: usize = 256;
/// The most reports sent, and the most batches read, before sending frames.
const TURN: usize = 32;
/// What a trunk's senders write in this time leaves together, as in a turn of a busy centre.
const CENTRE_TURN: Nanos = MILLI;
/// A packet is on time if the relay has added no more than this. A 60 ms deadline leaves 33 ms on a 25 ms
/// path, and the receiver needs some of that for repairs.
const ON_TIME: Nanos = 15 * MILLI;
const JOIN_WITHIN: Nanos = 20 * SECOND;
const LINGER: Nanos = 100 * MILLI;

/// Reads its share, reports when its streams are connected, reads the start time, and writes the
/// results.
pub fn serve() -> Result<()> {
    let mut load = Load::new(json_lines::read(io::stdin().lock())?)?;
    let give_up = now() + JOIN_WITHIN;
    while !load.is_connected() {
        ensure!(now() < give_up, "the relay does not answer");
        load.attend()?;
    }
    json_lines::write(io::stdout(), &())?;
    let start = thread::spawn(|| json_lines::read(io::stdin().lock()));
    while !start.is_finished() {
        load.attend()?;
    }
    load.play(start.join().expect("reading does not panic")?)?;
    load.count_whole_streams();
    json_lines::write(io::stdout(), &load.ledger.outcome)?;
    // Stay alive until the parent has read this process's CPU time.
    json_lines::read(io::stdin().lock())
}

struct Load {
    share: Share,
    streams: Vec<Stream>,
    /// The senders' trunks, one for each group.
    senders: Vec<LoadGenerator>,
    /// The streams that have a frame in this turn.
    frames: Vec<usize>,
    socket: Socket,
    inbox: Inbox,
    rng: Rng,
    /// The streams tick in turn, so that their reports are spread out.
    ticks: usize,
    tick_at: Nanos,
    ledger: Ledger,
}

#[derive(Default)]
struct Ledger {
    stages: Vec<Stage>,
    outcome: Outcome,
}

impl Load {
    fn new(share: Share) -> Result<Self> {
        let (count, groups) = (share.options.streams, share.groups());
        let numbers = (share.place..count).step_by(share.shares).enumerate();
        let streams = numbers.map(|(index, number)| Stream::new(&share, number, index < SAMPLED));
        let senders = (share.place..groups)
            .step_by(share.shares)
            .map(|group| generator(&share, Role::Initiator, (group..count).step_by(groups)));
        let options = hawser_io::Options { buffer: 32 << 20, ..Default::default() };
        Ok(Self {
            streams: streams.collect(),
            senders: senders.collect(),
            frames: Vec::new(),
            share,
            socket: Socket::bind((Ipv4Addr::UNSPECIFIED, 0).into(), &options)?,
            inbox: Inbox::new()?,
            rng: Rng::new(),
            ticks: 0,
            tick_at: now(),
            ledger: Ledger::default(),
        })
    }

    fn is_connected(&self) -> bool {
        let receivers = self.streams.iter().map(|stream| &stream.receiver);
        receivers.chain(&self.senders).all(LoadGenerator::are_peers_present)
    }

    /// The streams take turns, which is the worst order for the relay's cache.
    fn play(&mut self, start: Nanos) -> Result<()> {
        let stages = self.share.options.stages(start);
        self.ledger.stages.clone_from(&stages);
        self.ledger.outcome.stage_counts.resize_with(stages.len(), StageCounts::default);
        let mut order = Vec::from_iter(0..self.streams.len());
        self.rng.shuffle(&mut order);
        let mut order = order.into_iter().cycle();
        let (turn, mut turn_at) = (if self.share.options.unbatched { 0 } else { CENTRE_TURN }, 0);
        for (Stage { end, pps }, began) in
            stages.iter().zip([start].into_iter().chain(stages.iter().map(|stage| stage.end)))
        {
            let pps = pps / self.share.options.streams as f64;
            let frames =
                if self.share.options.unbatched { pps } else { pps.min(FRAMES_PER_SECOND) };
            let gap = SECOND as f64 / frames / self.streams.len() as f64;
            let mut due = began as f64;
            while now() < *end {
                due = due.max(now().saturating_sub(MOST_BEHIND) as f64);
                while turn_at <= now()
                    && due + gap <= now() as f64
                    && self.frames.len() < MOST_FRAMES
                {
                    self.frames.extend(order.next());
                    // Random gaps, so that the load cannot synchronise with the relay's loop.
                    due += gap * (0.5 + self.rng.f64());
                }
                if !self.frames.is_empty() {
                    turn_at = if self.frames.len() < MOST_FRAMES { now() + turn } else { 0 };
                    self.send_frames(pps / frames);
                }
                if self.exchange()? && (due + gap).max(turn_at as f64) > now() as f64 {
                    thread::sleep(POLL_INTERVAL);
                }
            }
        }
        let end = now() + LINGER;
        while now() < end {
            self.attend()?;
        }
        Ok(())
    }

    /// Each trunk has a call of its own, or the kernel would make one run of several.
    fn send_frames(&mut self, mean: f64) {
        self.frames.sort_by_key(|&index| self.streams[index].trunk);
        for (place, &index) in self.frames.iter().enumerate() {
            let next = self.frames.get(place + 1).map(|&next| self.streams[next].trunk);
            let (at, stream) = (now(), &mut self.streams[index]);
            let size = if mean >= 2.0 { mean * (0.5 + self.rng.f64()) } else { mean };
            let (size, sender) = ((size + self.rng.f64()) as u64, &mut self.senders[stream.trunk]);
            // While the relay refuses the stream, its packets are not sent, but they count as offered.
            stream.write_frame(at, size, sender);
            if let Some(stage) = self.ledger.stage(at) {
                let counts = &mut self.ledger.outcome.stage_counts[stage];
                (counts.offered, counts.frames) = (counts.offered + size, counts.frames + 1);
                stream.tallies[stage].offered += size;
            }
            if next != Some(stream.trunk) || self.share.options.unbatched {
                flush(sender, &self.socket, Ipv4Addr::LOCALHOST);
            }
        }
        self.frames.clear();
    }

    fn count_whole_streams(&mut self) {
        for (stage, counts) in self.ledger.outcome.stage_counts.iter_mut().enumerate() {
            let tallies = self.streams.iter().map(|stream| stream.tallies[stage]);
            counts.on_time = tallies.clone().map(|tally| tally.on_time).sum();
            counts.whole_streams = tallies.filter(|tally| tally.is_whole()).count() as u64;
        }
    }

    fn attend(&mut self) -> Result<()> {
        if self.exchange()? {
            thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    /// Sends the reports that are due, and reads. Returns whether it has read everything.
    fn exchange(&mut self) -> Result<bool> {
        let (at, count) = (now(), self.streams.len());
        self.tick_at = self.tick_at.max(at - TICK);
        for _ in 0..TURN {
            if self.tick_at > at {
                break;
            }
            let Stream { id, trunk, receiver, .. } = &mut self.streams[self.ticks % count];
            let ends =
                [(&mut self.senders[*trunk], Ipv4Addr::LOCALHOST), (receiver, destination(id.0))];
            for (generator, from) in ends {
                generator.tick(Time::from_nanos(at), *id);
                flush(generator, &self.socket, from);
            }
            self.ticks += 1;
            self.tick_at += TICK / count as u64;
        }
        for _ in 0..TURN {
            self.socket.recv(&mut self.inbox)?;
            self.ledger.outcome.checks.overflowed += self.inbox.dropped();
            for datagram in self.inbox.iter() {
                let stream = opener_and_direction(datagram.bytes).and_then(|(id, role)| {
                    Some((self.streams.get_mut(self.share.stream(id) / self.share.shares)?, role))
                });
                let (time, lost) = (Time::from_nanos(self.inbox.read_at()), self.rng.f64() < LOSS);
                let recode_all = self.share.options.recode_all;
                let taken = stream.and_then(|(stream, role)| match role {
                    Role::Initiator => {
                        self.ledger.take_answer(time, &mut self.senders[stream.trunk], datagram)
                    }
                    Role::Responder => self.ledger.take(time, stream, datagram, lost, recode_all),
                });
                self.ledger.outcome.checks.wrong += u64::from(taken.is_none());
            }
            if self.inbox.is_drained() {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

fn flush(generator: &mut LoadGenerator, socket: &Socket, from: Ipv4Addr) {
    generator.flush(|outbox| {
        _ = socket.send_from(from, outbox.iter().map(|(it, bytes)| (it.to, bytes)))
    });
}

impl Ledger {
    fn stage(&self, time: Nanos) -> Option<usize> {
        self.stages.iter().position(|stage| time < stage.end)
    }

    /// Counts a datagram of the hop layer's own. Returns `None` if it has data.
    fn take_answer(
        &mut self,
        now: Time,
        generator: &mut LoadGenerator,
        datagram: Datagram<'_>,
    ) -> Option<()> {
        // The answer to a repeated Initial is rejected, as it should be.
        generator.receive(now, datagram.bytes).ok();
        if let Some(stage) = self.stage(datagram.arrived_by) {
            self.outcome.stage_counts[stage].answers += 1;
        }
        RelayedPacket::peek(datagram.bytes).next().is_none().then_some(())
    }

    /// Counts a receiver's datagram, and checks it unless the emulated hop drops it. Returns `None` if it
    /// is invalid.
    fn take(
        &mut self,
        now: Time,
        stream: &mut Stream,
        datagram: Datagram<'_>,
        lost: bool,
        recode_all: bool,
    ) -> Option<()> {
        let mut packets = RelayedPacket::peek(datagram.bytes).peekable();
        if packets.peek().is_none() {
            return self.take_answer(now, &mut stream.receiver, datagram);
        }
        if !lost {
            stream.receiver.receive(now, datagram.bytes).ok()?;
        }
        packets.try_for_each(|packet| {
            let packet = packet.ok()?;
            if let Some(sample) = stream.sample.as_mut().filter(|_| !lost) {
                sample.check(&packet, &mut self.outcome.checks);
            }
            self.count(stream, packet, datagram.arrived_by, recode_all)
        })
    }

    fn count(
        &mut self,
        stream: &mut Stream,
        packet: RelayedPacket<'_>,
        arrived: Nanos,
        recode_all: bool,
    ) -> Option<()> {
        let stands_for = match packet {
            RelayedPacket::Source { packet_number, .. }
            | RelayedPacket::Repair { packet_number, .. } => Some(packet_number),
            // Only sources were sent, so the newest symbol's number gives its packet number.
            RelayedPacket::Recoded { equation } if recode_all => {
                let span = Equation::parse(equation, FIRST_NUMBER).ok()?.span();
                Some((span.end - 1).wrapping_sub(FIRST_NUMBER) as u16)
            }
            RelayedPacket::Recoded { .. } => None,
        };
        let sent_at = stands_for.map(|packet_number| stream.sent_at(packet_number));
        if let Some(stage) = self.stage(sent_at.unwrap_or(arrived)) {
            let counts = &mut self.outcome.stage_counts[stage];
            counts.out += 1;
            counts.recoded += u64::from(matches!(packet, RelayedPacket::Recoded { .. }));
            if let Some(sent_at) = sent_at {
                counts.carried += 1;
                stream.tallies[stage].on_time += u64::from(arrived <= sent_at + ON_TIME);
                counts.delays.record(arrived.saturating_sub(sent_at));
            }
        }
        Some(())
    }
}
