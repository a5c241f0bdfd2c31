//! A hostile crane, without I/O, so that benchmarks and tests in virtual time play the same one.

use std::net::SocketAddr;

use hawser::config::DEFAULT_DEADLINE;
use hawser_proto::testing::{
    FIRST_NUMBER, HopPayload, TestHops, TestPeer, kind, opener_and_direction,
};
use hawser_proto::{ConnectionConfig, Outbox, Role, Seq, Time, TimeDelta};

use super::attack::{Attack, DATAGRAM, Packet, RECORDS, Script, Target};
use super::site::STREAM_NAME;

/// How often it sends control packets and the hop layer's packets, as an honest end does.
const TICK: TimeDelta = TimeDelta::from_millis(20);
/// The receiving end behind a relay ignores one datagram in this many, so that the relay recodes.
const LOSE_ONE_IN: u64 = 100;
pub(super) const IP_AND_UDP_HEADERS: usize = 28;

/// Holds one connection's keys, and keeps to that connection's rates.
pub struct Attacker {
    attack: Attack,
    config: ConnectionConfig,
    hops: TestHops,
    /// Against a relay: the stream's receiving end.
    far_hops: Option<TestHops>,
    peer: TestPeer,
    script: Script,
    handshake: Handshake,
    generation: u32,
    tick_at: Time,
    burst_at: Time,
    bursts: usize,
    received: u64,
}

enum Handshake {
    Due,
    Sent(Vec<u8>),
    Done,
}

impl Attacker {
    /// `config` is the attacker's own end. Against a relay that is the sending end, and `far_end`
    /// is the receiving one.
    pub fn new(
        attack: Attack,
        config: &ConnectionConfig,
        far_end: Option<&ConnectionConfig>,
    ) -> Self {
        let mut hops = TestHops::new(config, [1; 32]);
        hops.ask_for_recoding(TimeDelta::from_secs(60), u8::MAX);
        let needs_session = attack.target() != Target::Relay && attack != Attack::Handshakes;
        Self {
            attack,
            config: config.clone(),
            hops,
            far_hops: far_end.map(|config| TestHops::new(config, [2; 32])),
            peer: TestPeer::new(config),
            script: Script::new(attack, config.id),
            handshake: if needs_session { Handshake::Due } else { Handshake::Done },
            generation: 0,
            tick_at: Time::default(),
            burst_at: Time::default(),
            bursts: 0,
            received: 0,
        }
    }

    /// Takes a datagram from the target.
    pub fn handle(&mut self, now: Time, from: SocketAddr, datagram: &[u8], outbox: &mut Outbox) {
        if let (Some(far_hops), Some((_, Role::Responder))) =
            (&mut self.far_hops, opener_and_direction(datagram))
        {
            self.received += 1;
            if !self.received.is_multiple_of(LOSE_ONE_IN) {
                far_hops.receive(now, from, datagram);
            }
            return;
        }
        for payload in self.hops.receive(now, from, datagram) {
            self.handle_record(now, payload, outbox);
        }
    }

    fn handle_record(
        &mut self,
        now: Time,
        HopPayload { kind, path, body }: HopPayload,
        outbox: &mut Outbox,
    ) {
        if kind == kind::RESPONSE && self.peer.accept(&body).is_some() {
            self.handshake = Handshake::Done;
            self.send_opens(now, outbox);
        } else if kind == kind::INITIATION && body != self.script.captured {
            if self.attack != Attack::FalseResponses {
                let response = self.peer.response(&body, &self.peer.offer()).unwrap_or_default();
                self.hops.send(&HopPayload { kind: kind::RESPONSE, path, body: response }, outbox);
            }
            (self.script.captured, self.handshake) = (body, Handshake::Done);
            self.script.packets.clear();
        }
    }

    /// Writes what is due, and returns when to call it again.
    pub fn poll(&mut self, now: Time, outbox: &mut Outbox) -> Time {
        if now >= self.tick_at {
            self.tick_at = now + TICK;
            self.tick(now, outbox);
        }
        if now >= self.burst_at {
            // It catches up after a late wake-up, but by no more than one burst on each path.
            let (every, length) = self.attack.bursts();
            self.burst_at = self.burst_at.max(now - every) + every / self.config.paths.len() as u64;
            self.send_burst(now, length, outbox);
        }
        self.tick_at.min(self.burst_at)
    }

    fn tick(&mut self, now: Time, outbox: &mut Outbox) {
        let first = outbox.count();
        self.hops.poll(now, outbox);
        if self.attack == Attack::Initials && self.script.captured.is_empty() {
            self.script.captured = outbox.iter().nth(first).map_or(Vec::new(), |it| it.1.to_vec());
        }
        self.far_hops.iter_mut().for_each(|hops| hops.poll(now, outbox));
        match self.attack.target() {
            Target::Receiver => self.open_stream(now, outbox),
            Target::Sender if self.peer.session() != 0 && self.attack != Attack::FalseResponses => {
                let frames =
                    [self.peer.control(now, false), self.peer.accept_frame(DEFAULT_DEADLINE)];
                self.send(0, Packet { kind: kind::CONTROL, content: frames.concat() }, outbox);
            }
            Target::Sender | Target::Relay => {}
        }
    }

    /// Repeats the handshake until it is answered, and then the stream's Open frame.
    fn open_stream(&mut self, now: Time, outbox: &mut Outbox) {
        if let Handshake::Due = self.handshake {
            self.generation += 1;
            let initiation = self.peer.initiation(self.generation, 0, &self.peer.offer());
            self.handshake = Handshake::Sent(initiation);
        }
        match &self.handshake {
            Handshake::Sent(body) => {
                let initiation = HopPayload { kind: kind::INITIATION, path: 0, body: body.clone() };
                self.hops.send(&initiation, outbox);
            }
            _ => self.send_opens(now, outbox),
        }
    }

    fn send_opens(&mut self, now: Time, outbox: &mut Outbox) {
        let sample = self.attack.gives_clock_samples();
        for path in 0..self.config.paths.len() {
            let content = [
                self.peer.control(now, sample),
                self.peer.open_frame(STREAM_NAME, DEFAULT_DEADLINE),
                self.peer.mark_frame(FIRST_NUMBER, Seq(0)),
            ]
            .concat();
            self.send(path, Packet { kind: kind::CONTROL, content }, outbox);
        }
    }

    /// The paths take turns, so that the packets arrive in the order of the script.
    fn send_burst(&mut self, now: Time, length: TimeDelta, outbox: &mut Outbox) {
        let paths = self.config.paths.len();
        let path = self.bursts % paths;
        self.bursts += 1;
        let allowed = (self.config.paths[path].rate.0 as f64 / 8.0 * length.as_secs_f64()) as usize;
        let mut sent = 0;
        while sent < allowed && matches!(self.handshake, Handshake::Done) {
            if self.script.packets.is_empty() {
                self.script.write_cycle(now, &mut self.peer);
            }
            let Some(packet) = self.script.packets.pop_front() else { return };
            // Recoded packets come by several paths, so that no single one can be blamed.
            let path =
                if packet.kind == kind::RECODED { self.script.packets.len() % paths } else { path };
            let before = outbox.bytes().len();
            self.send(path, packet, outbox);
            sent += IP_AND_UDP_HEADERS + outbox.bytes().len() - before;
            if self.attack == Attack::EpochChurn && self.script.packets.is_empty() {
                self.handshake = Handshake::Due;
            }
        }
    }

    fn send(&mut self, path: usize, Packet { kind, content }: Packet, outbox: &mut Outbox) {
        let body = match kind {
            DATAGRAM => return self.hops.send_raw(path, &content, outbox),
            RECORDS => return self.hops.send_records(path, &content, outbox),
            // A relay cannot check the session, the packet number or the tag.
            kind::SOURCE | kind::REPAIR if self.attack.target() == Target::Relay => {
                [&[0; 5][..], &content, &[0; 8]].concat()
            }
            kind::CONTROL | kind::SOURCE | kind::REPAIR => self.peer.body(kind, path, &content),
            _ => content,
        };
        let alone = self.attack == Attack::TinyForwarded;
        self.hops.send_together(&[HopPayload { kind, path, body }], alone, outbox);
    }
}
