//! A real end in either role, and a malicious peer with the right keys.
//!
//! This file has the peer's handshake and control packets. [`sending`] attacks the streams that the
//! end receives, and [`receiving`] those that it sends.

mod receiving;
mod sending;

use hawser_proto::testing::{HopPayload, TestPeer};
use hawser_proto::{Role, TimeDelta, WallOffset};

use self::receiving::Seen;
use self::sending::Stream;
use crate::application::{Application, NAMES, streams};
use crate::fixture::{Fixture, START, connection, mirror};
use crate::forge::{self, CONTROL, INITIATION, REPAIR, RESPONSE, SOURCE, VARINT, frame};
use crate::tape::{Tape, assert_connects};

const TICK: TimeDelta = TimeDelta::from_millis(20);

/// Whatever the peer says, each of the end's streams covers every number once, ascending, and in
/// time. The end keeps to its MTUs, can always go to sleep, and starts epochs only at a bounded rate.
pub fn peer(input: &[u8]) {
    let tape = &mut Tape(input);
    let config = connection(tape);
    let config = if tape.flag() { config } else { mirror(&config) };
    let mut fixture = Fixture::new(tape, START, &config);
    fixture.end.set_wall_offset(WallOffset(0));
    let mut peer = HostilePeer {
        application: Application::new(&mut fixture, streams(tape)),
        fixture,
        keys: TestPeer::new(&mirror(&config)),
        handshake: Vec::new(),
        fresh_starts: 0,
        riding: None,
        streams: std::array::from_fn(|index| Stream::new(index as u64)),
        next_number: 0,
        seen: vec![Seen::default(); config.paths.len()],
        opens: Vec::new(),
    };
    peer.wait(TICK);
    peer.connect(tape);
    while !tape.is_over() {
        peer.play(tape);
        peer.application.drain(&mut peer.fixture);
        peer.application.deliveries.clear();
        peer.fixture.end.next_wakeup();
    }
    peer.application.drain(&mut peer.fixture);
    let ticks = (peer.fixture.now - START).as_nanos() / TICK.as_nanos();
    let epochs = peer.application.epochs;
    assert!(
        epochs <= 2 * NAMES.len() as u64 * (ticks + peer.fresh_starts),
        "{epochs} epochs in {ticks} ticks"
    );
    let has_clock = peer.fixture.end.stats().clock_uncertainty.is_some();
    assert_connects(input, has_clock && peer.application.is_connected());
}

/// Its clock is the end's, unless the script says otherwise.
struct HostilePeer {
    fixture: Fixture,
    application: Application,
    keys: TestPeer,
    /// The end's last handshake message.
    handshake: Vec<u8>,
    /// Sessions, and streams that the application has replaced. Each allows a new epoch at once.
    fresh_starts: u64,
    /// Control frames that wait to share a datagram with the next source or repair.
    riding: Option<Vec<u8>>,
    /// The streams that it sends, and the number for the next one that it opens.
    streams: [Stream; NAMES.len()],
    next_number: u64,
    /// What has come on each path, and the numbers of the streams that the end has last opened.
    seen: Vec<Seen>,
    opens: Vec<u64>,
}

impl HostilePeer {
    fn play(&mut self, tape: &mut Tape<'_>) {
        let path = self.fixture.path(tape);
        match tape.below(32) {
            0..10 => self.attack_receivers(tape, path),
            10..20 => self.attack_senders(tape, path),
            20..25 => self.wait(tape.pause()),
            25 => self.say(tape.pick(&[CONTROL, SOURCE, REPAIR]), path, tape.bytes()),
            26 => {
                let frames = tape.bytes().repeat(1 + tape.len(30));
                self.send_control(tape, path, &frames);
            }
            27 => {
                if let Some(packet_number) = self.keys.packet_number(path) {
                    *packet_number = tape.number(*packet_number) % (1 << 63);
                }
            }
            28 => {
                self.fresh_starts += 1;
                self.application.replace(tape, &mut self.fixture);
            }
            29 => match tape.below(4) {
                0 => self.connect(tape),
                1 => self.send_any_handshake(tape, path),
                2 => {
                    let proof = [(1, path as u64), (VARINT, 1), (8, 0), (8, 0)];
                    let proof = forge::frame(tape, frame::CONTROL_PROOF, &proof);
                    self.send_control(tape, path, &proof);
                }
                _ => self.fixture.end.set_wall_offset(WallOffset(tape.number(0) as i64)),
            },
            _ => self.fixture.attack_hop(tape),
        }
    }

    /// Advances the time, and takes in what the end sends.
    fn wait(&mut self, pause: TimeDelta) {
        // With nothing new in between, a second poll must leave nothing due, or a driver spins.
        for pause in [pause, TimeDelta::ZERO] {
            self.fixture.wait(pause);
            self.application.drain(&mut self.fixture);
        }
        assert!(self.fixture.end.next_wakeup() > self.fixture.now);
        for payload in std::mem::take(&mut self.fixture.heard) {
            match payload.kind {
                INITIATION | RESPONSE => self.handshake = payload.body,
                _ => self.observe(&payload),
            }
        }
    }

    /// Starts a session, and opens every stream in both directions.
    fn connect(&mut self, tape: &mut Tape<'_>) {
        let offer = forge::offer(tape, &self.fixture.config);
        let agreed = match self.fixture.config.role {
            Role::Initiator => self.respond(&offer),
            Role::Responder => self.initiate(tape, &offer),
        };
        if agreed.is_some() {
            self.fresh_starts += 1;
            self.seen.iter_mut().for_each(Seen::restart);
            self.next_number = 0;
            (0..NAMES.len()).for_each(|index| self.open(&mut Tape(&[]), 0, index));
            self.wait(TICK);
            self.accept_all(tape, 0);
        }
    }

    fn initiate(&mut self, tape: &mut Tape<'_>, offer: &[u8]) -> Option<()> {
        let current = if tape.rarely() { self.keys.session() } else { 0 };
        let initiation = self.keys.initiation(tape.pick(&[0, 1, 2, u32::MAX]), current, offer);
        for path in 0..self.fixture.config.paths.len() {
            self.fixture.send(INITIATION, path, initiation.clone());
        }
        self.wait(TimeDelta::ZERO);
        self.keys.accept(&self.handshake)
    }

    fn respond(&mut self, offer: &[u8]) -> Option<()> {
        let response = self.keys.response(&std::mem::take(&mut self.handshake), offer)?;
        self.fixture.send(RESPONSE, 0, response);
        Some(())
    }

    /// Sends any bytes with a valid outer MAC.
    fn send_any_handshake(&mut self, tape: &mut Tape<'_>, path: usize) {
        let (kind, label, id) = match self.fixture.config.role {
            Role::Initiator => (RESPONSE, "response", self.handshake.get(12..20)),
            Role::Responder => (INITIATION, "initiation", None),
        };
        let body = self.keys.sign(label, &[id.unwrap_or_default(), tape.bytes()].concat());
        self.fixture.send(kind, path, body);
    }

    /// Sends the frames about the connection, followed by `stream_frames`.
    fn send_control(&mut self, tape: &mut Tape<'_>, path: usize, stream_frames: &[u8]) {
        let now = self.fixture.now.as_nanos();
        let [forth, back] = [(); 2].map(|()| 200_000 * u64::from(tape.byte()));
        let (busy, interval) =
            tape.pick(&[(1, 20), (7, 20), (0, 20), (0, 250), (1, 20), (5, 20), (3, 20), (0, 250)]);
        let head = forge::fields(tape, &[(8, now - forth), (1, busy), (VARINT, interval), (1, 20)]);
        let echo = [(1, self.fixture.path(tape) as u64), (8, now - forth - back), (VARINT, 0)];
        let echo = forge::frame(tape, frame::ECHO, &echo);
        let wall = forge::frame(tape, frame::WALL_CLOCK, &[(8, 0)]);
        let frames = [&head, &echo, &wall, &self.report(tape), stream_frames].concat();
        if tape.rarely() {
            self.riding = Some(frames);
        } else {
            self.say(CONTROL, path, &frames);
        }
    }

    fn say(&mut self, kind: u8, path: usize, content: &[u8]) {
        let frames = self.riding.take_if(|_| kind != CONTROL);
        let contents =
            frames.as_deref().map(|it| (CONTROL, it)).into_iter().chain([(kind, content)]);
        let payload =
            |(kind, content)| HopPayload { kind, path, body: self.keys.body(kind, path, content) };
        self.fixture.send_together(&Vec::from_iter(contents.map(payload)));
    }
}
