//! An outsider that passes for an end's NAT. It copies each datagram of the end from an address of its own, ahead of the
//! original, and hands the server's answers back.

use std::collections::VecDeque;
use std::net::SocketAddr;

use hawser_proto::{PoolSecret, Route, TokenClaims};

use crate::rig::*;

const STEP: Nanos = MS / 2;

struct Racer {
    victim: SocketAddr,
    relay: SocketAddr,
    /// How long its copies take.
    lag: Nanos,
    /// What it will send, and when.
    held: VecDeque<(Nanos, Datagram)>,
    /// The Initials that it has copied.
    raced: usize,
    /// The datagrams with packets of the connection that the relay has sent to it.
    stolen: usize,
}

impl Racer {
    fn against(end: usize, rig: &mut Rig) -> Self {
        rig.overhear(0);
        let (victim, relay) = (rig.address(end, FIBRE), rig.relays[0].address);
        Self { victim, relay, lag: 0, held: VecDeque::new(), raced: 0, stolen: 0 }
    }

    /// `delay` says how long it holds a datagram for the victim, if it passes it on at all.
    fn run(
        &mut self,
        rig: &mut Rig,
        span: Nanos,
        delay: impl Fn(Nanos, &Datagram) -> Option<Nanos>,
    ) {
        let (began, own) = (rig.now(), SocketAddr::from(([203, 0, 113, 7], 1)));
        while rig.now() < began + span {
            for call in rig.overhear(STEP) {
                if call.from == self.victim {
                    self.raced += usize::from(call.kind() == kind::INITIAL);
                    self.hold(rig.now() + self.lag, Datagram { from: own, ..call });
                }
            }
            self.send_due(rig);
            for answer in std::mem::take(&mut rig.tap_mut().strays) {
                self.stolen += usize::from(answer.kind() > kind::STATUS);
                if let Some(delay) = delay(rig.now() - began, &answer) {
                    let answer = Datagram { from: self.relay, to: self.victim, ..answer };
                    self.hold(rig.now() + delay, answer);
                }
            }
            self.send_due(rig);
        }
        assert!(self.raced > 0);
    }

    fn hold(&mut self, until: Nanos, datagram: Datagram) {
        self.held.insert(self.held.partition_point(|it| it.0 <= until), (until, datagram));
    }

    fn send_due(&mut self, rig: &mut Rig) {
        while let Some((_, datagram)) = self.held.pop_front_if(|it| it.0 <= rig.now()) {
            _ = rig.inject(&datagram);
        }
    }
}

fn drops_packets(_: Nanos, datagram: &Datagram) -> Option<Nanos> {
    (datagram.kind() <= kind::STATUS).then_some(0)
}

/// Gives an end a token that is under the relay's newest secret.
fn renew_token(rig: &mut Rig, end: usize) {
    let Route::Relays { token, .. } = &rig.ends[end].config.paths[FIBRE].route else { panic!() };
    let claims = token.claims();
    let route = rig.route(FIBRE, TokenClaims { expires: claims.expires - 1, ..claims });
    rig.set_route(end, FIBRE, route);
}

#[test]
fn racing_the_initial_after_a_new_token_or_secret_does_not_redirect_the_stream() {
    let stolen = [false, true].map(|has_new_secret| {
        let mut rig = Setup::one_clean_path(5).open();
        if has_new_secret {
            let secret = PoolSecret::from_bytes(rig.entropy());
            rig.relays[0].config.secrets.push(secret);
            let config = rig.relays[0].config.clone();
            rig.relays[0].host.running().unwrap().reconfigure(config);
        }
        let mut racer = Racer::against(CRANE, &mut rig);
        renew_token(&mut rig, CRANE);
        racer.run(&mut rig, 2 * SECOND, drops_packets);
        rig.settle();
        (racer.stolen, rig.missed(0..rig.now()).0)
    });
    assert_eq!(stolen, [(0, 0); 2], "datagrams stolen, and messages missed");
}

#[test]
fn racing_the_initial_after_the_opener_has_left_does_not_redirect_the_others() {
    let mut setup = Setup::one_clean_path(6).streams(2, 200);
    setup.scenario.sender_thread = Some(toml::from_str("connections = 2").unwrap());
    let mut rig = setup.each_path(|path| path.near.shared = Some(true)).open();
    let centre = rig.address(CONSOLE, FIBRE);
    let sent = rig.overhear(100 * MS).into_iter().find(|it| it.from == centre).unwrap();
    let opener = 2 * usize::from(sent.bytes[4]) + CONSOLE;
    let mut racer = Racer::against(CONSOLE, &mut rig);
    rig.set_route(opener, FIBRE, Route::Listen);
    racer.run(&mut rig, 2 * SECOND, drops_packets);
    assert_eq!(racer.stolen, 0);
}
