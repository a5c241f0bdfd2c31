//! The fixture: a real end, with the attacker on the far side of each of its hops.

use std::net::SocketAddr;

use hawser_proto::testing::{HopPayload, TestHops, direct_secret, sign_cookie_reply};
use hawser_proto::*;
use hawser_worker::testing::TestEnd;

use crate::forge::{self, COOKIE_REPLY, INITIAL, INITIAL_WITH_COOKIE, STATUS, WRONG_VERSION};
use crate::tape::Tape;

pub const CONNECTION: ConnectionId = ConnectionId(7);
/// The start time of a run. The truncated timestamps wrap 100 ms later.
pub const START: Time = Time::from_nanos(((1 << 32) - 100_000) * 1_000);
/// Number of relays in a pool.
const RELAYS: usize = 5;

/// IPv6, whose headers leave the least of an MTU.
pub fn address(host: usize) -> SocketAddr {
    SocketAddr::from(([0x2001, 0xdb8, 0, 0, 0, 0, 0, host as u16], 7400))
}

/// An initiator's configuration, with every path listening. [`mirror`] gives its responder's.
pub fn connection(tape: &mut Tape<'_>) -> ConnectionConfig {
    let paths = tape.pick(&[3, 1, 2, 3, 2, 8]);
    let path = |_| {
        let min_delay = TimeDelta::from_millis(tape.pick(&[0, 0, 1, 25]));
        let rate = Rate(tape.pick(&[40_000_000, 1_000_000, 64_000, 10_000_000_000]));
        let mtu = tape.pick(&[1_400, 576, 9_000]);
        PathConfig {
            rate,
            is_rate_assumed: false,
            mtu,
            min_delay,
            min_delay_back: min_delay,
            metered: false,
            route: Route::Listen,
        }
    };
    ConnectionConfig {
        paths: (0..paths).map(path).collect(),
        id: CONNECTION,
        key: key(Role::Initiator),
        peers: vec![key(Role::Responder).public().into()],
        handover: None,
        role: Role::Initiator,
        keep_alive: TimeDelta::from_millis(tape.pick(&[250, 20, 21, 5_000])),
        importance: 0,
        generation: 0,
        clock_error: tape.flag().then_some(TimeDelta::from_micros(200)),
    }
}

/// The configuration of the other end.
pub fn mirror(config: &ConnectionConfig) -> ConnectionConfig {
    let role = config.role.peer();
    ConnectionConfig {
        role,
        key: key(role),
        peers: vec![key(config.role).public().into()],
        ..config.clone()
    }
}

fn key(role: Role) -> PrivateKey {
    PrivateKey::from_bytes([1 + role as u8; 32])
}

pub fn routed(config: &ConnectionConfig, route: &Route) -> ConnectionConfig {
    let mut config = config.clone();
    config.paths.iter_mut().for_each(|path| path.route = route.clone());
    config
}

pub struct Fixture {
    pub end: TestEnd,
    pub now: Time,
    /// The packets that the end has sent on its hops, for the target to take.
    pub heard: Vec<HopPayload>,
    /// The end's configuration.
    pub config: ConnectionConfig,
    /// The attacker's hops, one set for each address that the end may use.
    relays: Vec<TestHops>,
    /// The relay that the attacker sends through.
    relay: usize,
    /// One bit for each relay that drops the end's packets.
    dropping: u8,
    /// While it is set, each datagram comes twice, and the first copy has this byte changed.
    spoiled: Option<usize>,
    token: Token,
    /// The last Initial, with or without a cookie, that the end sent.
    last_initial: Vec<u8>,
}

impl Fixture {
    /// Starts an end that has no streams yet. The script picks its route.
    pub fn new(tape: &mut Tape<'_>, now: Time, ours: &ConnectionConfig) -> Self {
        let claims = TokenClaims::new(CONNECTION, ours.role, Rate(u64::MAX), u64::MAX);
        let token = direct_secret(ours).issue(claims);
        let (route, facing, relays) = match tape.below(4) {
            0 | 1 => (Route::Listen, Route::Connect(address(RELAYS)), 1),
            2 => (Route::Connect(address(0)), Route::Listen, 1),
            _ => (pool(&token, u8::MAX), Route::Listen, RELAYS),
        };
        let (config, theirs) = (routed(ours, &route), routed(&mirror(ours), &facing));
        let relay = |relay| TestHops::new(&theirs, [relay as u8; 32]);
        // Different for each start, as real entropy is.
        let entropy = std::array::from_fn(|index| now.as_nanos().to_le_bytes()[index % 8]);
        let (end, relays) =
            (TestEnd::new(config.clone(), entropy, now), (0..relays).map(relay).collect());
        let (heard, last_initial) = (Vec::new(), Vec::new());
        let mut fixture = Self {
            end,
            now,
            heard,
            config,
            relays,
            relay: 0,
            dropping: 0,
            spoiled: None,
            token,
            last_initial,
        };
        (0..3).for_each(|_| fixture.wait(TimeDelta::ZERO));
        fixture
    }

    /// Advances the time, and lets both sides send what is due.
    pub fn wait(&mut self, pause: TimeDelta) {
        self.now += pause;
        let mut outbox = Outbox::default();
        self.end.poll_transmit(self.now, &mut outbox);
        for (transmit, datagram) in outbox.iter() {
            let mtu = self.config.paths[transmit.socket].mtu;
            assert!(datagram.len() + 48 <= mtu.into(), "{} bytes at MTU {mtu}", datagram.len());
            if let INITIAL | INITIAL_WITH_COOKIE = datagram[0] >> 4 {
                self.last_initial = datagram.to_vec();
            }
            let relay =
                (0..self.relays.len()).find(|&relay| address(relay) == transmit.to).unwrap_or(0);
            if self.dropping & 1 << relay == 0 {
                let payloads = self.relays[relay].receive(self.now, address(RELAYS), datagram);
                // Like a real end, the attacker answers through the relay that it last heard from.
                self.relay = if payloads.is_empty() { self.relay } else { relay };
                self.heard.extend(payloads);
            }
        }
        for relay in 0..self.relays.len() {
            self.through(relay, |hops, now, outbox| hops.poll(now, outbox));
        }
    }

    pub fn send(&mut self, kind: u8, path: usize, body: Vec<u8>) {
        self.send_together(&[HopPayload { kind, path, body }]);
    }

    /// Sends records that share a datagram if they fit.
    pub fn send_together(&mut self, payloads: &[HopPayload]) {
        self.through(self.relay, |hops, _, outbox| hops.send_together(payloads, false, outbox));
    }

    fn through(&mut self, relay: usize, act: impl FnOnce(&mut TestHops, Time, &mut Outbox)) {
        let mut outbox = Outbox::default();
        act(&mut self.relays[relay], self.now, &mut outbox);
        for (_, datagram) in outbox.iter() {
            if let Some(place) = self.spoiled {
                let mut copy = datagram.to_vec();
                copy[place % datagram.len()] ^= 1;
                self.hear(address(relay), &copy);
            }
            self.hear(address(relay), datagram);
        }
    }

    fn hear(&mut self, from: SocketAddr, datagram: &[u8]) {
        _ = self.end.handle_datagram(self.now, from, datagram);
    }

    pub fn path(&self, tape: &mut Tape<'_>) -> usize {
        tape.below(self.config.paths.len())
    }

    /// One action that needs only the keys of a hop.
    pub fn attack_hop(&mut self, tape: &mut Tape<'_>) {
        let path = self.path(tape);
        match tape.below(8) {
            0 => self.attack_trunk(tape, path),
            1 => self.send(STATUS, path, forge::hop_report(tape)),
            2 => self.send(STATUS, path, vec![tape.byte()]),
            3 => self.hear(address(tape.below(RELAYS + 1)), tape.bytes()),
            4 => self.relay = tape.below(self.relays.len()),
            5 => self.dropping = tape.byte(),
            6 => self.send_cookie_reply(tape),
            _ => {
                let route = match tape.below(4) {
                    0 => Route::Listen,
                    1 => Route::Connect(address(0)),
                    2 => pool(&self.token, tape.byte()),
                    _ => {
                        let claims =
                            TokenClaims { expires: tape.number(1 << 40), ..self.token.claims() };
                        pool(&direct_secret(&self.config).issue(claims), u8::MAX)
                    }
                };
                self.end.set_route(self.now, path, route);
            }
        }
    }

    fn attack_trunk(&mut self, tape: &mut Tape<'_>, path: usize) {
        match tape.below(8) {
            0..6 => {
                // A token of the attacker's own end, or of another member of its group.
                let connection = ConnectionId(CONNECTION.0 + tape.pick(&[0, 0, 1]));
                let claims = TokenClaims {
                    connection,
                    role: self.config.role.peer(),
                    ..self.token.claims()
                };
                let token = direct_secret(&self.config).issue(claims);
                let attach = self.relays[self.relay].attach(path, &token, tape.byte().into());
                let records = forge::records(tape, CONNECTION, attach.map(|it| (connection, it)));
                self.through(self.relay, |hops, _, outbox| {
                    hops.send_records(path, &records, outbox)
                });
            }
            6 => self.spoiled = tape.flag().then(|| tape.len(1_400)),
            _ => {
                let Some(mac) = self.last_initial.last_chunk::<16>() else { return };
                let answer = [&self.answer_header(WRONG_VERSION)[..], &[tape.byte()], mac].concat();
                self.hear(address(tape.below(self.relays.len())), &tape.corrupt(answer));
            }
        }
    }

    /// The header of an answer to the end's last Initial.
    fn answer_header(&self, kind: u8) -> Vec<u8> {
        [&[kind << 4 | (self.last_initial[0] & 15) ^ 8], &self.last_initial[1..5]].concat()
    }

    /// Answers the end's last Initial with any content that the script gives.
    fn send_cookie_reply(&mut self, tape: &mut Tape<'_>) {
        let Some(client_key) = self.last_initial.get(27..59) else { return };
        let signed = [&self.answer_header(COOKIE_REPLY), tape.bytes()].concat();
        let from = address(tape.below(self.relays.len()));
        self.hear(from, &sign_cookie_reply(&self.token, client_key, &signed));
    }
}

/// A pool of the relays whose bits are set in `members`.
fn pool(token: &Token, members: u8) -> Route {
    let relay = |relay: usize| RelayAddress { name: relay.to_string(), address: address(relay) };
    let pool = (0..RELAYS).filter(|relay| members & 1 << relay != 0).map(relay).collect();
    Route::Relays { pool, token: token.clone() }
}
