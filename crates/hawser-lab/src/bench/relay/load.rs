//! A load process: it sends its streams' packets on time, and counts what comes back.

use std::io;
use std::net::Ipv4Addr;
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use fastrand::Rng;
use hawser_codec::Equation;
use hawser_io::{Datagram, Inbox, Socket, now};
use hawser_proto::testing::{FIRST_NUMBER, RelayedPacket};
use hawser_proto::{Outbox, Role, Time, addressee};

use super::plan::{LOSS, Share, Stage, destination};
use super::report::{Outcome, StageCounts};
use super::stream::Stream;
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
/// The most frames sent in a row before reading, and the most batches read before sending.
const TURN: usize = 32;
const JOIN_WITHIN: Nanos = 20 * SECOND;
const LINGER: Nanos = 100 * MILLI;

/// Reads its share, reports when its streams are connected, reads the start time, and writes the
/// results.
pub fn serve() -> Result<()> {
    let mut load = Load::new(json_lines::read(io::stdin().lock())?)?;
    let give_up = now() + JOIN_WITHIN;
    while !load
        .streams
        .iter()
        .all(|it| it.sender.is_peer_present() && it.receiver.is_peer_present())
    {
        ensure!(now() < give_up, "the relay does not answer");
        load.attend()?;
    }
    json_lines::write(io::stdout(), &())?;
    let start = thread::spawn(|| json_lines::read(io::stdin().lock()));
    while !start.is_finished() {
        load.attend()?;
    }
    load.play(start.join().expect("reading does not panic")?)?;
    json_lines::write(io::stdout(), &load.ledger.outcome)?;
    // Stay alive until the parent has read this process's CPU time.
    json_lines::read(io::stdin().lock())
}

struct Load {
    share: Share,
    streams: Vec<Stream>,
    socket: Socket,
    inbox: Inbox,
    outbox: Outbox,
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
        let ids = (share.place..share.options.streams).step_by(share.shares).enumerate();
        let streams = ids.map(|(index, id)| Stream::new(&share, id as u32, index < SAMPLED));
        let options = hawser_io::Options { buffer: 32 << 20, ..Default::default() };
        Ok(Self {
            streams: streams.collect(),
            share,
            socket: Socket::bind((Ipv4Addr::UNSPECIFIED, 0).into(), &options)?,
            inbox: Inbox::new()?,
            outbox: Outbox::default(),
            rng: Rng::new(),
            ticks: 0,
            tick_at: now(),
            ledger: Ledger::default(),
        })
    }

    /// The streams take turns, which is the worst order for the relay's cache.
    fn play(&mut self, start: Nanos) -> Result<()> {
        let stages = self.share.options.stages(start);
        self.ledger.stages.clone_from(&stages);
        self.ledger.outcome.stage_counts.resize_with(stages.len(), StageCounts::default);
        let mut order = Vec::from_iter(0..self.streams.len());
        self.rng.shuffle(&mut order);
        let mut order = order.into_iter().cycle();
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
                for index in order.by_ref().take(((now() as f64 - due) / gap).min(TURN as f64) as _)
                {
                    self.send_frame(index, pps / frames);
                    // Random gaps, so that the load cannot synchronise with the relay's loop.
                    due += gap * (0.5 + self.rng.f64());
                }
                if self.exchange()? && due + gap > now() as f64 {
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

    /// Each frame has a call of its own, or the kernel would make one run of several streams.
    fn send_frame(&mut self, index: usize, mean: f64) {
        let size = if mean >= 2.0 { mean * (0.5 + self.rng.f64()) } else { mean };
        let at = now();
        self.streams[index].write_frame(at, (size + self.rng.f64()) as u64, &mut self.outbox);
        if let Some(counts) = self.ledger.at(at) {
            counts.offered += self.outbox.transmits().len() as u64;
            counts.frames += 1;
        }
        self.flush(Ipv4Addr::LOCALHOST);
    }

    fn flush(&mut self, from: Ipv4Addr) {
        self.socket.send_from(from, self.outbox.iter().map(|(it, bytes)| (it.to, bytes)));
        self.outbox.clear();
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
            let (index, time) = (self.ticks % count, Time::from_nanos(at));
            self.streams[index].sender.tick(time, &mut self.outbox);
            self.flush(Ipv4Addr::LOCALHOST);
            self.streams[index].receiver.tick(time, &mut self.outbox);
            self.flush(destination(self.streams[index].id));
            self.ticks += 1;
            self.tick_at += TICK / count as u64;
        }
        for _ in 0..TURN {
            self.socket.recv(&mut self.inbox)?;
            self.ledger.outcome.checks.overflowed += self.inbox.dropped();
            for datagram in self.inbox.iter() {
                let stream = addressee(datagram.bytes).ok().and_then(|(id, role)| {
                    Some((self.streams.get_mut(id.0 as usize / self.share.shares)?, role))
                });
                let (time, lost) = (Time::from_nanos(self.inbox.read_at()), self.rng.f64() < LOSS);
                let recode_all = self.share.options.recode_all;
                let taken = stream.and_then(|(stream, role)| {
                    self.ledger.take(time, stream, role, datagram, lost, recode_all)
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

impl Ledger {
    fn at(&mut self, time: Nanos) -> Option<&mut StageCounts> {
        let place = self.stages.iter().position(|stage| time < stage.end)?;
        self.outcome.stage_counts.get_mut(place)
    }

    /// Counts a datagram, and checks it unless the emulated hop drops it. Returns `None` if it is
    /// invalid.
    fn take(
        &mut self,
        now: Time,
        stream: &mut Stream,
        role: Role,
        datagram: Datagram<'_>,
        lost: bool,
        recode_all: bool,
    ) -> Option<()> {
        let end = if role == Role::Initiator { &mut stream.sender } else { &mut stream.receiver };
        let Some(packet) = RelayedPacket::peek(datagram.bytes).ok()? else {
            // The answer to a repeated Initial is rejected, as it should be.
            end.receive(now, datagram.bytes).ok();
            self.at(datagram.arrived_by).into_iter().for_each(|counts| counts.answers += 1);
            return Some(());
        };
        if !lost {
            end.receive(now, datagram.bytes).ok()?;
            if let Some(sample) = &mut stream.sample {
                sample.check(&packet, &mut self.outcome.checks);
            }
        }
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
        if let Some(counts) = self.at(sent_at.unwrap_or(datagram.arrived_by)) {
            counts.out += 1;
            counts.recoded += u64::from(matches!(packet, RelayedPacket::Recoded { .. }));
            if let Some(sent_at) = sent_at {
                counts.carried += 1;
                counts.delays.record(datagram.arrived_by.saturating_sub(sent_at));
            }
        }
        Some(())
    }
}
