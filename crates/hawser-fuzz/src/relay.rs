//! A real relay, and malicious clients with valid tokens.

use std::net::SocketAddr;

use hawser_codec::Equation;
use hawser_proto::testing::{HopPayload, TestHops, sign_initial};
use hawser_proto::*;

use crate::fixture::{START, address, connection, routed};
use crate::forge::{
    self, COOKIE_REPLY, FIRST, INITIAL, INITIAL_WITH_COOKIE, KINDS, RECODED, REPAIR,
    REPAIR_WITH_FRAMES, SOURCE, SOURCE_WITH_FRAMES, STATUS,
};
use crate::tape::{Tape, assert_connects};

/// Both ends of one connection, a rival for each, and both ends of another.
const CLIENTS: [(u32, Role); 6] = [
    (1, Role::Initiator),
    (1, Role::Responder),
    (1, Role::Initiator),
    (1, Role::Responder),
    (2, Role::Initiator),
    (2, Role::Responder),
];
/// The tokens' expiry time, in seconds on the relay's clock.
const EXPIRY: u64 = 6_000;

/// Whatever the clients send, the relay sends nothing to strangers, never amplifies, writes only
/// equations that parse, stays within its limits, and finally frees all state.
pub fn relay(input: &[u8]) {
    let tape = &mut Tape(input);
    let mut ends = connection(tape);
    ends.paths.truncate(1);
    let clients = CLIENTS.map(|(id, role)| {
        let claims = TokenClaims {
            connection: ConnectionId(id),
            role,
            rate: ends.paths[0].rate,
            expires: EXPIRY,
        };
        let (token, hops) = (secret(0).issue(claims), None);
        Client { token, hops, from: 0, next: FIRST }
    });
    let relay = Relay::new(config(tape), [0xee; 32], WallOffset(0));
    let mut world = World { relay, now: START, ends, clients, last_initial: Vec::new() };
    for client in [0, 1] {
        world.start(tape, client);
        world.say(client, STATUS, forge::hop_report(tape), TimeDelta::ZERO);
    }
    while !tape.is_over() {
        world.play(tape);
    }
    assert_connects(input, world.relay.stats().connections == 1);
    world.relay.sweep(world.now + TimeDelta::from_secs(3_600));
    let stats = world.relay.stats();
    assert_eq!((stats.connections, stats.active_connections), (0, 0));
}

fn secret(number: u8) -> PoolSecret {
    PoolSecret::from_bytes([number; 32])
}

fn config(tape: &mut Tape<'_>) -> RelayConfig {
    let window = tape.pick(&[64, 1, 256]);
    RelayConfig {
        secrets: tape.pick(&[&[0][..], &[1, 0], &[0], &[1]]).iter().copied().map(secret).collect(),
        max_connections: tape.pick(&[100, 100, 1, 0]),
        max_rate: tape.pick(&[None, Some(Rate(50_000_000))]),
        recode: tape.pick(&[Recode::Fitted, Recode::All { window }, Recode::Fitted, Recode::Off]),
    }
}

struct World {
    relay: Relay,
    now: Time,
    /// What the configurations of all the clients have in common.
    ends: ConnectionConfig,
    clients: [Client; CLIENTS.len()],
    last_initial: Vec<u8>,
}

struct Client {
    token: Token,
    hops: Option<TestHops>,
    /// Which of its addresses it has now.
    from: usize,
    /// Its next symbol number.
    next: u64,
}

impl World {
    fn play(&mut self, tape: &mut Tape<'_>) {
        let client = tape.pick(&[0, 0, 0, 0, 0, 1, 1, 2, 3, 4, 5]);
        match tape.below(24) {
            0..10 => self.data(tape, client),
            10 | 11 => self.say(client, STATUS, forge::hop_report(tape), TimeDelta::ZERO),
            12 | 13 => {
                self.say(client, tape.below(KINDS) as u8, tape.bytes().to_vec(), tape.pause())
            }
            14..17 => {
                self.now += tape.pause();
                let polled = tape.byte();
                (0..CLIENTS.len()).filter(|it| polled >> it & 1 == 0).for_each(|it| self.poll(it));
            }
            17 => self.relay.sweep(self.now),
            18 => self.start(tape, client),
            19 | 20 => self.replay_initial(tape, client),
            21 => {
                let (datagram, mut outbox) = (tape.bytes(), Outbox::default());
                let (now, from) = (self.now, address(255));
                assert!(self.relay.handle_datagram(now, now, from, datagram, &mut outbox).is_err());
                assert_eq!(outbox.transmits(), []);
            }
            22 => self.clients[client].from = tape.below(3),
            _ => match tape.below(4) {
                0 => self.relay.reconfigure(config(tape)),
                1 => self.relay.set_draining(tape.flag()),
                2 => self.relay.set_wall_offset(WallOffset(tape.number(0) as i64)),
                _ => self.relay.shed_recoding(),
            },
        }
    }

    fn start(&mut self, tape: &mut Tape<'_>, client: usize) {
        let Client { token, hops, .. } = &mut self.clients[client];
        let pool = vec![RelayAddress { name: String::new(), address: address(0) }];
        let TokenClaims { connection: id, role, .. } = token.claims();
        let config = routed(&self.ends, &Route::Relays { pool, token: token.clone() });
        let config = ConnectionConfig { id, role, generation: tape.below(2) as u32, ..config };
        *hops = Some(TestHops::new(&config, [tape.byte() ^ client as u8; 32]));
        (0..3).for_each(|_| self.poll(client));
    }

    /// A run of sources or repairs. A relay cannot check their tags, so they have none.
    fn data(&mut self, tape: &mut Tape<'_>, client: usize) {
        let kind =
            tape.pick(&[SOURCE, REPAIR, SOURCE, REPAIR, SOURCE_WITH_FRAMES, REPAIR_WITH_FRAMES]);
        let (is_repair, size) = (matches!(kind, REPAIR | REPAIR_WITH_FRAMES), tape.len(1_400));
        let frames: &[u8] = if kind >= SOURCE_WITH_FRAMES { &[0, 1, 7] } else { &[] };
        let stream = tape.pick(&[0, 0, 0, 1, 2, 3, 4, 255]);
        let (session, stride) = (u8::from(tape.rarely()), tape.number(1));
        let mut next = tape.number(self.clients[client].next);
        let mut content = if is_repair { forge::equation(tape, next) } else { vec![7; 4 + size] };
        let corrupted = tape.rarely();
        for _ in 0..=tape.len(300) {
            let number = content.iter_mut().skip(if is_repair { 2 } else { 0 });
            number.zip((next as u32).to_be_bytes()).for_each(|(old, new)| *old = new);
            let body = [&[session, 0, stream, 0, 0][..], frames, &content, &[0; 8]].concat();
            self.say(
                client,
                kind,
                if corrupted { tape.corrupt(body) } else { body },
                TimeDelta::ZERO,
            );
            next = next.wrapping_add(stride);
            self.now += TimeDelta::from_micros(100);
        }
        self.clients[client].next = next;
        let mut outbox = Outbox::default();
        self.relay.poll_recoded(self.now, &mut outbox);
        self.deliver(&outbox);
    }

    /// Sends the last Initial again, altered and with a new MAC, perhaps with other claims.
    fn replay_initial(&mut self, tape: &mut Tape<'_>, client: usize) {
        let Some(tail) = self.last_initial.get(27..self.last_initial.len().saturating_sub(16))
        else {
            return;
        };
        let TokenClaims { connection, role, rate, expires } = self.clients[client].token.claims();
        let claims = TokenClaims {
            connection,
            role,
            rate: Rate(tape.number(rate.0)),
            expires: tape.number(expires),
        };
        let header = forge::fields(
            tape,
            &[(1, self.last_initial[0].into()), (4, connection.0.into()), (1, 2)],
        );
        let (rate, expires) = (claims.rate.0.to_be_bytes(), claims.expires.to_be_bytes());
        let signed =
            [&header[..], &connection.0.to_be_bytes(), &[role as u8], &rate, &expires, tail];
        let initial = sign_initial(&secret(0).issue(claims), &tape.corrupt(signed.concat()));
        self.hear(client, &initial, tape.pause());
    }

    fn poll(&mut self, client: usize) {
        self.speak(client, TimeDelta::ZERO, |hops, now, outbox| hops.poll(now, outbox));
    }

    fn say(&mut self, client: usize, kind: u8, body: Vec<u8>, age: TimeDelta) {
        self.speak(client, age, |hops, _, outbox| {
            hops.send(&HopPayload { kind, path: 0, body }, outbox)
        });
    }

    fn speak(
        &mut self,
        client: usize,
        age: TimeDelta,
        act: impl FnOnce(&mut TestHops, Time, &mut Outbox),
    ) {
        let Some(hops) = &mut self.clients[client].hops else { return };
        let mut outbox = Outbox::default();
        act(hops, self.now, &mut outbox);
        for (_, datagram) in outbox.iter() {
            if let INITIAL | INITIAL_WITH_COOKIE = datagram[0] >> 4 {
                self.last_initial = datagram.to_vec();
            }
            self.hear(client, datagram, age);
        }
    }

    fn hear(&mut self, client: usize, datagram: &[u8], age: TimeDelta) {
        let (from, mut outbox) = (self.address(client), Outbox::default());
        _ = self.relay.handle_datagram(self.now, self.now - age, from, datagram, &mut outbox);
        if let INITIAL | INITIAL_WITH_COOKIE = datagram[0] >> 4 {
            assert!(outbox.bytes().len() < datagram.len(), "an Initial is amplified");
            // An Initial with a cookie may also wake the ends of its own connection, and nobody else.
            let may_wake = datagram[0] >> 4 == INITIAL_WITH_COOKIE;
            for (answer, other) in outbox.iter().filter(|(answer, _)| answer.to != from) {
                let is_wake = other[0] >> 4 == STATUS && other[8] & 8 != 0;
                assert!(may_wake && is_wake && other[1..5] == datagram[1..5]);
                let (connection, _) = addressee(other).expect("a header");
                let mut ends = (0..CLIENTS.len()).filter(|&it| CLIENTS[it].0 == connection.0);
                let has_used = |it| (0..3).any(|from| Self::address_of(it, from) == answer.to);
                assert!(ends.any(has_used), "a stranger is woken");
            }
        }
        self.deliver(&outbox);
    }

    fn deliver(&mut self, outbox: &Outbox) {
        for (transmit, datagram) in outbox.iter() {
            let Some(client) = (0..CLIENTS.len()).find(|&it| self.address(it) == transmit.to)
            else {
                continue;
            };
            let (connection, _) = addressee(datagram).expect("a header");
            assert!(
                connection.0 == CLIENTS[client].0 || datagram[0] >> 4 == COOKIE_REPLY,
                "connections are crossed"
            );
            let hops = self.clients[client].hops.as_mut();
            let payload = hops.and_then(|hops| hops.receive(self.now, address(0), datagram));
            if let Some(HopPayload { kind: RECODED, body, .. }) = payload {
                Equation::parse(&body[3..], FIRST).expect("a recoded datagram holds an equation");
            }
        }
    }

    fn address(&self, client: usize) -> SocketAddr {
        Self::address_of(client, self.clients[client].from)
    }

    fn address_of(client: usize, from: usize) -> SocketAddr {
        match from {
            2 => SocketAddr::from(([0x2001, 0xdb8, 0, 0, 0, 0, 0, client as u16], 7400)),
            from => address(1 + client + from * CLIENTS.len()),
        }
    }
}
