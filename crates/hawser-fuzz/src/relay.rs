//! A real relay, and callers with good passes and no scruples.

use std::net::SocketAddr;

use hawser_codec::Equation;
use hawser_proto::testing::{HopPayload, TestHops, sign_initial};
use hawser_proto::*;

use crate::forge::{self, CHALLENGE, FIRST, JOIN, KINDS, KNOCK, RECODED, REPAIR, SOURCE, STATUS};
use crate::scene::{START, address, routed, stream};
use crate::tape::{Tape, assert_in_step};

/// Both ends of one stream, a rival for each, and both ends of another stream.
const CALLERS: [(u32, Role); 6] = [
    (1, Role::Sender),
    (1, Role::Receiver),
    (1, Role::Sender),
    (1, Role::Receiver),
    (2, Role::Sender),
    (2, Role::Receiver),
];
/// When the passes run out, in seconds on the relay's clock.
const EXPIRY: u64 = 6_000;

/// Whatever the callers say, the relay sends outsiders nothing, amplifies no call, writes only
/// equations that parse, keeps within its limits, and in the end forgets everything.
pub fn relay(input: &[u8]) {
    let tape = &mut Tape(input);
    let mut stream = stream(tape);
    stream.paths.truncate(1);
    let callers = CALLERS.map(|(id, role)| {
        let terms =
            TokenClaims { stream: StreamId(id), role, rate: stream.paths[0].rate, expires: EXPIRY };
        let (pass, hops) = (secret(0).issue(terms), None);
        Caller { pass, hops, from: 0, next: FIRST }
    });
    let relay = Relay::new(config(tape), [0xee; 32], WallOffset(0));
    let mut world = World { relay, now: START, stream, callers, last_call: Vec::new() };
    for caller in [0, 1] {
        world.start(tape, caller);
        world.say(caller, STATUS, forge::hop_report(tape), TimeDelta::ZERO);
    }
    while !tape.is_over() {
        world.play(tape);
    }
    assert_in_step(input, world.relay.stats().streams == 1);
    world.relay.sweep(world.now + TimeDelta::from_secs(3_600));
    let stats = world.relay.stats();
    assert_eq!((stats.streams, stats.active_streams), (0, 0));
}

fn secret(number: u8) -> PoolSecret {
    PoolSecret::from_bytes([number; 32])
}

fn config(tape: &mut Tape<'_>) -> RelayConfig {
    let window = tape.pick(&[64, 1, 256]);
    RelayConfig {
        secrets: tape.pick(&[&[0][..], &[1, 0], &[0], &[1]]).iter().copied().map(secret).collect(),
        max_streams: tape.pick(&[100, 100, 1, 0]),
        max_rate: tape.pick(&[None, Some(Rate(50_000_000))]),
        recode: tape.pick(&[Recode::Fitted, Recode::All { window }, Recode::Fitted, Recode::Off]),
    }
}

struct World {
    relay: Relay,
    now: Time,
    stream: StreamConfig,
    callers: [Caller; CALLERS.len()],
    last_call: Vec<u8>,
}

struct Caller {
    pass: Token,
    hops: Option<TestHops>,
    /// Which of its addresses it has now.
    from: usize,
    /// Its next symbol number.
    next: u64,
}

impl World {
    fn play(&mut self, tape: &mut Tape<'_>) {
        let caller = tape.pick(&[0, 0, 0, 0, 0, 1, 1, 2, 3, 4, 5]);
        match tape.below(24) {
            0..10 => self.data(tape, caller),
            10 | 11 => self.say(caller, STATUS, forge::hop_report(tape), TimeDelta::ZERO),
            12 | 13 => {
                self.say(caller, tape.below(KINDS) as u8, tape.bytes().to_vec(), tape.pause())
            }
            14..17 => {
                self.now += tape.pause();
                let polled = tape.byte();
                (0..CALLERS.len()).filter(|it| polled >> it & 1 == 0).for_each(|it| self.poll(it));
            }
            17 => self.relay.sweep(self.now),
            18 => self.start(tape, caller),
            19 | 20 => self.call(tape, caller),
            21 => {
                let (datagram, mut outbox) = (tape.bytes(), Outbox::default());
                let (now, from) = (self.now, address(255));
                assert!(self.relay.handle_datagram(now, now, from, datagram, &mut outbox).is_err());
                assert_eq!(outbox.transmits(), []);
            }
            22 => self.callers[caller].from = tape.below(3),
            _ => match tape.below(4) {
                0 => self.relay.reconfigure(config(tape)),
                1 => self.relay.set_draining(tape.flag()),
                2 => self.relay.set_wall_offset(WallOffset(tape.number(0) as i64)),
                _ => self.relay.shed_recoding(),
            },
        }
    }

    fn start(&mut self, tape: &mut Tape<'_>, caller: usize) {
        let Caller { pass, hops, .. } = &mut self.callers[caller];
        let pool = vec![RelayAddress { name: String::new(), address: address(0) }];
        let TokenClaims { stream: id, role, .. } = pass.terms();
        let config = routed(&self.stream, &Route::Relays { pool, pass: pass.clone() });
        let config = StreamConfig { id, generation: tape.below(2) as u32, ..config };
        *hops = Some(TestHops::new(&config, role, [tape.byte() ^ caller as u8; 32]));
        (0..3).for_each(|_| self.poll(caller));
    }

    /// A run of sources or repairs. A relay cannot check their tags, so they have none.
    fn data(&mut self, tape: &mut Tape<'_>, caller: usize) {
        let (kind, size) = (tape.pick(&[SOURCE, REPAIR]), tape.len(1_400));
        let (epoch, stride) = (u8::from(tape.rarely()), tape.number(1));
        let mut next = tape.number(self.callers[caller].next);
        let mut content =
            if kind == REPAIR { forge::equation(tape, next) } else { vec![7; 4 + size] };
        let crooked = tape.rarely();
        for _ in 0..=tape.len(300) {
            let number = content.iter_mut().skip(if kind == REPAIR { 2 } else { 0 });
            number.zip((next as u32).to_be_bytes()).for_each(|(old, new)| *old = new);
            let body = [&[epoch, 0, 0, 0][..], &content, &[0; 8]].concat();
            self.say(caller, kind, if crooked { tape.spoil(body) } else { body }, TimeDelta::ZERO);
            next = next.wrapping_add(stride);
            self.now += TimeDelta::from_micros(100);
        }
        self.callers[caller].next = next;
        let mut outbox = Outbox::default();
        self.relay.poll_recoded(self.now, &mut outbox);
        self.deliver(&outbox);
    }

    /// The last knock or join again, altered and signed anew, perhaps on other terms.
    fn call(&mut self, tape: &mut Tape<'_>, caller: usize) {
        let Some(tail) = self.last_call.get(27..self.last_call.len().saturating_sub(16)) else {
            return;
        };
        let TokenClaims { stream, role, rate, expires } = self.callers[caller].pass.terms();
        let terms = TokenClaims {
            stream,
            role,
            rate: Rate(tape.number(rate.0)),
            expires: tape.number(expires),
        };
        let header =
            forge::fields(tape, &[(1, self.last_call[0].into()), (4, stream.0.into()), (1, 1)]);
        let (rate, expires) = (terms.rate.0.to_be_bytes(), terms.expires.to_be_bytes());
        let signed = [&header[..], &stream.0.to_be_bytes(), &[role as u8], &rate, &expires, tail];
        let call = sign_initial(&secret(0).issue(terms), &tape.spoil(signed.concat()));
        self.hear(caller, &call, tape.pause());
    }

    fn poll(&mut self, caller: usize) {
        self.speak(caller, TimeDelta::ZERO, |hops, now, outbox| hops.poll(now, outbox));
    }

    fn say(&mut self, caller: usize, kind: u8, body: Vec<u8>, age: TimeDelta) {
        self.speak(caller, age, |hops, _, outbox| {
            hops.send(&HopPayload { kind, path: 0, body }, outbox)
        });
    }

    fn speak(
        &mut self,
        caller: usize,
        age: TimeDelta,
        act: impl FnOnce(&mut TestHops, Time, &mut Outbox),
    ) {
        let Some(hops) = &mut self.callers[caller].hops else { return };
        let mut outbox = Outbox::default();
        act(hops, self.now, &mut outbox);
        for (_, datagram) in outbox.iter() {
            if let KNOCK | JOIN = datagram[0] >> 4 {
                self.last_call = datagram.to_vec();
            }
            self.hear(caller, datagram, age);
        }
    }

    fn hear(&mut self, caller: usize, datagram: &[u8], age: TimeDelta) {
        let (from, mut outbox) = (self.address(caller), Outbox::default());
        _ = self.relay.handle_datagram(self.now, self.now - age, from, datagram, &mut outbox);
        if let KNOCK | JOIN = datagram[0] >> 4 {
            assert!(outbox.bytes().len() < datagram.len(), "a call is amplified");
            assert!(outbox.transmits().iter().all(|answer| answer.to == from));
        }
        self.deliver(&outbox);
    }

    fn deliver(&mut self, outbox: &Outbox) {
        for (transmit, datagram) in outbox.iter() {
            let Some(caller) = (0..CALLERS.len()).find(|&it| self.address(it) == transmit.to)
            else {
                continue;
            };
            let (stream, _) = addressee(datagram).expect("a header");
            assert!(
                stream.0 == CALLERS[caller].0 || datagram[0] >> 4 == CHALLENGE,
                "streams are crossed"
            );
            let hops = self.callers[caller].hops.as_mut();
            let carried = hops.and_then(|hops| hops.receive(self.now, address(0), datagram));
            if let Some(HopPayload { kind: RECODED, body, .. }) = carried {
                Equation::parse(&body[2..], FIRST).expect("a recoded datagram holds an equation");
            }
        }
    }

    fn address(&self, caller: usize) -> SocketAddr {
        match self.callers[caller].from {
            2 => SocketAddr::from(([0x2001, 0xdb8, 0, 0, 0, 0, 0, caller as u16], 7400)),
            from => address(1 + caller + from * CALLERS.len()),
        }
    }
}
