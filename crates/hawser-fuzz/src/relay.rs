//! A real relay, and malicious clients with valid tokens.

use std::collections::HashSet;
use std::net::SocketAddr;

use hawser_codec::Equation;
use hawser_proto::testing::{HopPayload, TestHops, is_probe, peek_records, sign_initial};
use hawser_proto::*;

use crate::fixture::{START, address, connection, routed};
use crate::forge::{
    self, COOKIE_REPLY, FIRST, INITIAL, INITIAL_WITH_COOKIE, KINDS, RECODED, REPAIR, SOURCE, STATUS,
};
use crate::receipts;
use crate::tape::{Tape, assert_connects};

/// Both ends of one connection, a rival for each, and both ends of another in the same group.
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
    run(input, forge::hop_report, World::play);
}

/// The same, with two clients that use hop receipts. Those get them at most one repair for two packets.
pub fn with_receipts(input: &[u8]) {
    run(input, receipts::hop_report, World::play_receipts);
}

fn run(
    input: &[u8],
    hop_report: fn(&mut Tape<'_>) -> Vec<u8>,
    play: fn(&mut World, &mut Tape<'_>),
) {
    let tape = &mut Tape(input);
    let mut ends = connection(tape);
    ends.paths.truncate(1);
    let clients = CLIENTS.map(|(id, role)| {
        let claims = TokenClaims::new(ConnectionId(id), role, ends.paths[0].rate, EXPIRY);
        let (token, hops) = (secret(0).issue(claims), None);
        Client {
            token,
            hops,
            shown: vec![claims.connection],
            from: 0,
            next: FIRST,
            has_spoken: false,
        }
    });
    let relay = Relay::new(config(tape), [0xee; 32], WallOffset(0));
    let (outbox, last_initial, cookies) = Default::default();
    let mut world = World { relay, outbox, now: START, ends, clients, last_initial, cookies };
    for client in [0, 1] {
        world.start(tape, client);
        world.say(client, STATUS, hop_report(tape), TimeDelta::ZERO);
        world.end_turn();
    }
    while !tape.is_over() {
        play(&mut world, tape);
        world.end_turn();
    }
    world.catch_up();
    assert_connects(input, world.relay.stats().connections == 1);
    world.relay.sweep(world.now + TimeDelta::from_secs(3_600));
    let stats = world.relay.stats();
    assert_eq!((stats.connections, stats.active_connections, stats.trunks), (0, 0, 0));
}

fn secret(number: u8) -> PoolSecret {
    PoolSecret::from_bytes([number; 32])
}

fn config(tape: &mut Tape<'_>) -> RelayConfig {
    let window = tape.pick(&[64, 1, 256]);
    RelayConfig {
        revoked: Vec::new(),
        secrets: tape.pick(&[&[0][..], &[1, 0], &[0], &[1]]).iter().copied().map(secret).collect(),
        max_connections: tape.pick(&[100, 100, 1, 0]),
        max_rate: tape.pick(&[None, Some(Rate(50_000_000))]),
        recode: tape.pick(&[Recode::Fitted, Recode::All { window }, Recode::Fitted, Recode::Off]),
    }
}

struct World {
    relay: Relay,
    outbox: Outbox,
    now: Time,
    /// What the configurations of all the clients have in common.
    ends: ConnectionConfig,
    clients: [Client; CLIENTS.len()],
    last_initial: Vec<u8>,
    /// The cookies that have not earned a probe yet, each with the address that it was sent to.
    cookies: HashSet<(SocketAddr, Vec<u8>)>,
}

struct Client {
    token: Token,
    hops: Option<TestHops>,
    /// The connections whose tokens it has shown.
    shown: Vec<ConnectionId>,
    /// Which of its addresses it has now.
    from: usize,
    /// Its next symbol number.
    next: u64,
    /// It has sent in a trunk since that last earned it a probe.
    has_spoken: bool,
}

impl World {
    fn play(&mut self, tape: &mut Tape<'_>) {
        let client = tape.pick(&[0, 0, 0, 0, 0, 1, 1, 2, 3, 4, 5]);
        match tape.below(24) {
            0..10 => self.data(tape, client),
            10 => self.say(client, STATUS, forge::hop_report(tape), TimeDelta::ZERO),
            11 => {
                let report = [forge::hop_report(tape), forge::control_fields(tape)].concat();
                self.say(client, STATUS, report, TimeDelta::ZERO);
            }
            12 => self.say(client, tape.pick(&KINDS), tape.bytes().to_vec(), tape.pause()),
            13 => self.records(tape, client),
            14..17 => {
                self.now += tape.pause();
                let polled = tape.byte();
                (0..CLIENTS.len()).filter(|it| polled >> it & 1 == 0).for_each(|it| self.poll(it));
            }
            17 => self.relay.sweep(self.now),
            18 => self.start(tape, client),
            19 | 20 => self.replay_initial(tape, client),
            21 => self.hear_stranger(tape.bytes()),
            22 => self.clients[client].from = tape.below(3),
            _ => match tape.below(4) {
                0 => self.relay.reconfigure(config(tape)),
                1 => self.relay.set_draining(tape.flag()),
                2 => self.relay.set_wall_offset(WallOffset(tape.number(0) as i64)),
                _ => self.report_load(tape),
            },
        }
    }

    fn play_receipts(&mut self, tape: &mut Tape<'_>) {
        let client = tape.pick(&[0, 0, 0, 1]);
        // `Recode::All` would replace every packet.
        self.relay.reconfigure(config(&mut Tape(&[])));
        let head = |number: u64| [0, 0, 0, (number >> 8) as u8, number as u8];
        match tape.below(16) {
            0..6 => {
                // Full packets, so that each repair costs a whole credit.
                for _ in 0..=tape.len(100) {
                    let number = tape.number(self.clients[client].next);
                    let content = [&(number as u32).to_be_bytes()[..], &[7; 1_200]].concat();
                    let body = [&head(number)[..], &content, &[0; 8]].concat();
                    self.say(client, SOURCE, body, TimeDelta::ZERO);
                    self.clients[client].next = number.wrapping_add(1);
                    self.now += TimeDelta::from_micros(300);
                }
            }
            10 => {
                let first = (self.clients[client].next as u32).wrapping_add(tape.byte().into());
                let entry = [&[tape.byte()], &head(0)[..3], &first.to_be_bytes()];
                let body = tape.corrupt(entry.concat());
                self.say(1 - client, forge::TRUNK_RECEIPT, body, TimeDelta::ZERO);
            }
            6..10 => {
                let next = self.clients[client].next;
                let receipt = receipts::receipt(tape, head(next.wrapping_sub(1)), next);
                self.say(1 - client, forge::HOP_RECEIPT, receipt, TimeDelta::ZERO);
            }
            11..14 => self.now += tape.pause(),
            14 => self.say(client, STATUS, receipts::hop_report(tape), TimeDelta::ZERO),
            _ => self.relay.sweep(self.now),
        }
        self.catch_up();
        let RelayStats { recoded, forwarded, skipped, .. } = self.relay.stats();
        assert!(recoded <= (forwarded + skipped) / 2, "the repairs exceed their cap");
    }

    /// Makes the relay late or lets it catch up, and may make it refuse connections or take them back.
    fn report_load(&mut self, tape: &mut Tape<'_>) {
        let backlog = tape.flag().then(|| {
            let (waited, byte) = (tape.pause(), tape.byte());
            Backlog { longest_wait: waited, waited, has_more: byte < 200, overflowed: byte.into() }
        });
        for _ in 0..=tape.len(200) {
            self.now += TimeDelta::from_millis(2);
            self.relay.begin_batch(self.now, backlog.unwrap_or_default());
            self.say(0, forge::CONTROL, vec![7], TimeDelta::ZERO);
            self.end_turn();
        }
        self.relay.note_busy_time(self.now, tape.pause(), || self.now - Time::default());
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
        // The last two share each datagram with a control packet.
        let (kind, with_control) = tape.pick(&[
            (SOURCE, false),
            (REPAIR, false),
            (SOURCE, false),
            (REPAIR, false),
            (SOURCE, true),
            (REPAIR, true),
        ]);
        let (is_repair, size) = (kind == REPAIR, tape.len(1_400));
        let stream = tape.pick(&[0, 0, 0, 1, 2, 3, 4, 255]);
        let (session, stride) = (u8::from(tape.rarely()), tape.number(1));
        let mut next = tape.number(self.clients[client].next);
        let mut content = if is_repair { forge::equation(tape, next) } else { vec![7; 4 + size] };
        // A repair with no equation is filler.
        content.truncate(if is_repair && size == 1 { 0 } else { usize::MAX });
        let corrupted = tape.rarely();
        for _ in 0..=tape.len(300) {
            let number = content.iter_mut().skip(if is_repair { 2 } else { 0 });
            number.zip((next as u32).to_be_bytes()).for_each(|(old, new)| *old = new);
            let body = [&[session, 0, stream, 0, 0][..], &content, &[0; 8]].concat();
            let body = if corrupted { tape.corrupt(body) } else { body };
            let control =
                with_control.then(|| HopPayload { kind: forge::CONTROL, path: 0, body: vec![7] });
            let payloads =
                Vec::from_iter(control.into_iter().chain([HopPayload { kind, path: 0, body }]));
            self.speak(client, TimeDelta::ZERO, |hops, _, outbox| {
                hops.send_together(&payloads, false, outbox)
            });
            next = next.wrapping_add(stride);
            self.now += TimeDelta::from_micros(100);
        }
        self.clients[client].next = next;
    }

    /// One datagram with any records. They may attach any client's token, also as another console.
    fn records(&mut self, tape: &mut Tape<'_>, client: usize) {
        let claims =
            self.clients[(client + tape.pick(&[4, 0, 2, 1])) % CLIENTS.len()].token.claims();
        let console = Console::new(tape.pick(&[0, 0, 1, 7])).expect("a console");
        let token = secret(0).issue(TokenClaims { console, ..claims });
        let Client { hops: Some(hops), shown, token: own, .. } = &mut self.clients[client] else {
            return;
        };
        let attach = tape.flag().then(|| hops.attach(0, &token, tape.byte().into())).flatten();
        shown.extend(attach.as_ref().map(|_| claims.connection));
        let attach = attach.map(|body| (claims.connection, body));
        let records = forge::records(tape, own.claims().connection, attach);
        let age = if tape.rarely() { tape.pause() } else { TimeDelta::ZERO };
        self.speak(client, age, |hops, _, outbox| hops.send_records(0, &records, outbox));
    }

    /// Sends the last Initial again, altered and with a new MAC, perhaps with other claims.
    fn replay_initial(&mut self, tape: &mut Tape<'_>, client: usize) {
        let Some(tail) = self.last_initial.get(27..self.last_initial.len().saturating_sub(16))
        else {
            return;
        };
        let TokenClaims { connection, role, rate, expires, .. } =
            self.clients[client].token.claims();
        let claims =
            TokenClaims::new(connection, role, Rate(tape.number(rate.0)), tape.number(expires));
        let header = forge::fields(
            tape,
            &[
                (1, self.last_initial[0].into()),
                (4, connection.0.into()),
                (1, PROTOCOL_VERSION.into()),
            ],
        );
        let (rate, expires) = (claims.rate.0.to_be_bytes(), claims.expires.to_be_bytes());
        let signed =
            [&header[..], &connection.0.to_be_bytes(), &[role as u8], &rate, &expires, tail];
        let initial = sign_initial(&secret(0).issue(claims), &tape.corrupt(signed.concat()));
        self.hear(client, &initial, tape.pause());
    }

    fn poll(&mut self, client: usize) {
        self.speak(client, TimeDelta::ZERO, |hops, now, outbox| hops.poll(now, outbox));
        self.end_turn();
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
        let (from, kind) = (self.address(client), datagram.first().map(|first| first >> 4));
        let received = Received::new(from, self.now - age, datagram);
        if !matches!(kind, Some(INITIAL | INITIAL_WITH_COOKIE)) {
            self.clients[client].has_spoken = true;
            _ = self.relay.handle_datagram(self.now, received, &mut self.outbox);
            return;
        }
        _ = self.answer_alone(received);
        let (probes, answers): (Vec<_>, Vec<_>) =
            self.outbox.iter().partition(|(_, it)| is_probe(it));
        // A trunk's probe may go out with a Status. Its receiver must earn each one, with a cookie that proves its
        // address, or by sending in its trunk. So a replay or a forged address earns none.
        for (Transmit { to, .. }, _) in probes {
            let cookie =
                datagram.get(67..83).filter(|_| kind == Some(INITIAL_WITH_COOKIE) && *to == from);
            let is_earned = cookie.is_some_and(|it| self.cookies.remove(&(from, it.to_vec())))
                || std::mem::take(&mut self.clients[Self::client_at(*to)].has_spoken);
            assert!(is_earned, "an Initial is amplified by a probe");
            assert!(
                answers.iter().any(|(it, bytes)| it.to == *to && !peek_records(bytes).is_empty())
            );
        }
        let answered: usize = answers.iter().map(|(_, answer)| answer.len()).sum();
        assert!(answered < datagram.len(), "an Initial is amplified");
        // An Initial with a cookie may also wake the ends of its own connection, and nobody else.
        for (_, other) in answers.iter().filter(|(answer, _)| answer.to != from) {
            let wakes = |&(id, kind, body): &(ConnectionId, u8, &[u8])| {
                kind == STATUS && body[0] & 8 != 0 && id.0.to_be_bytes() == datagram[1..5]
            };
            let records = peek_records(other);
            assert!(
                kind == Some(INITIAL_WITH_COOKIE)
                    && !records.is_empty()
                    && records.iter().all(wakes)
            );
        }
        self.deliver();
    }

    /// Someone with no token is answered only if it has another version, and then more briefly.
    fn hear_stranger(&mut self, datagram: &[u8]) {
        assert!(self.answer_alone(Received::new(address(255), self.now, datagram)).is_err());
        let is_other_version = datagram.get(5).is_some_and(|&it| it != PROTOCOL_VERSION);
        assert!(self.outbox.count() <= is_other_version.into());
        for (transmit, answer) in self.outbox.iter() {
            assert_eq!((transmit.to, answer[0] >> 4), (address(255), forge::WRONG_VERSION));
            assert!(answer.len() < datagram.len());
        }
        self.outbox.clear();
    }

    /// Leaves in the outbox what the relay sends because of this datagram, and nothing else.
    fn answer_alone(&mut self, received: Received<'_>) -> Result<(), DropReason> {
        self.catch_up();
        let outcome = self.relay.handle_datagram(self.now, received, &mut self.outbox);
        self.relay.poll_transmit(self.now, &mut self.outbox);
        outcome
    }

    fn catch_up(&mut self) {
        self.end_turn();
        while self.relay.is_behind() {
            self.end_turn();
        }
    }

    fn end_turn(&mut self) {
        self.relay.end_turn(self.now, &mut self.outbox);
        self.deliver();
    }

    fn deliver(&mut self) {
        for (transmit, datagram) in std::mem::take(&mut self.outbox).iter() {
            let client = Self::client_at(transmit.to);
            if datagram[0] >> 4 == COOKIE_REPLY {
                self.cookies.insert((transmit.to, datagram[13..29].to_vec()));
            }
            for (connection, kind, body) in peek_records(datagram) {
                assert!(
                    self.clients[client].shown.contains(&connection),
                    "connections are crossed"
                );
                if kind == RECODED {
                    Equation::parse(&body[3..], FIRST).expect("a recoded packet holds an equation");
                }
            }
            if self.address(client) == transmit.to
                && let Some(hops) = &mut self.clients[client].hops
            {
                hops.receive(self.now, address(0), datagram);
            }
        }
    }

    fn client_at(address: SocketAddr) -> usize {
        let has_used = |&it: &usize| (0..3).any(|from| Self::address_of(it, from) == address);
        (0..CLIENTS.len()).find(has_used).expect("nothing goes to a stranger")
    }

    fn address(&self, client: usize) -> SocketAddr {
        Self::address_of(client, self.clients[client].from)
    }

    fn address_of(client: usize, from: usize) -> SocketAddr {
        match from {
            2 => address(1 + client),
            from => {
                SocketAddr::from(([192, 0, 2, (1 + client + from * CLIENTS.len()) as u8], 7400))
            }
        }
    }
}
