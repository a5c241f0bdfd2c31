//! An outsider that passes for an end's NAT. It copies each datagram of the end from an address of its own, ahead of the
//! original, and hands the server's answers back.

use std::collections::VecDeque;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use hawser_proto::{PoolSecret, Route, TokenClaims};
use hawser_sim::scenario::{Action, Fault, Hop, HopKeys};

use crate::rig::*;

const STEP: Nanos = MS / 2;
const RACER: IpAddr = IpAddr::V4(Ipv4Addr::new(203, 0, 113, 7));

struct Racer {
    victim: SocketAddr,
    relay: SocketAddr,
    /// How long its copies take.
    lag: Nanos,
    /// The port that it sends from, and whether it takes another for each Initial.
    port: u16,
    changes_port: bool,
    /// It copies each Initial from so many ports.
    ports: u16,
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
        let (lag, port, changes_port, held) = (0, 1, false, VecDeque::new());
        Self { victim, relay, lag, port, changes_port, ports: 1, held, raced: 0, stolen: 0 }
    }

    /// `delay` says how long it holds a datagram for the victim, if it passes it on at all.
    fn run(
        &mut self,
        rig: &mut Rig,
        span: Nanos,
        delay: impl Fn(Nanos, &Datagram) -> Option<Nanos>,
    ) {
        let began = rig.now();
        while rig.now() < began + span {
            for call in rig.overhear(STEP) {
                if call.from == self.victim {
                    self.raced += usize::from(call.kind() == kind::INITIAL);
                    self.port += u16::from(self.changes_port && call.kind() == kind::INITIAL);
                    let opens = [kind::INITIAL, kind::INITIAL_WITH_COOKIE].contains(&call.kind());
                    for port in (self.port..).take(if opens { self.ports.into() } else { 1 }) {
                        let from = SocketAddr::new(RACER, port);
                        self.hold(rig.now() + self.lag, Datagram { from, ..call.clone() });
                    }
                }
            }
            self.send_due(rig);
            let strays = std::mem::take(&mut rig.tap_mut().strays);
            for answer in strays.into_iter().filter(|it| it.to.ip() == RACER) {
                self.stolen += usize::from(answer.kind() > kind::STATUS);
                if let Some(delay) = delay(rig.now() - began, &answer) {
                    let answer = Datagram { from: self.relay, to: self.victim, ..answer };
                    self.hold(rig.now() + delay, answer);
                }
            }
            self.send_due(rig);
        }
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
        assert!(racer.raced > 0);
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
    assert!(racer.raced > 0);
    assert_eq!(racer.stolen, 0);
}

/// A crane that has just started knows no address of its own, so the racer's cookie is as good as the true one.
fn race_first_initial(seed: u64, lag: Nanos) -> (Rig, Racer) {
    race_on(Setup::one_clean_path(seed), lag)
}

fn race_on(setup: Setup, lag: Nanos) -> (Rig, Racer) {
    let mut rig = setup.build();
    // The racer takes no time at all, so no claim about the path's delay would be true.
    for path in rig.ends.iter_mut().flat_map(|end| &mut end.config.paths) {
        (path.min_delay, path.min_delay_back) = Default::default();
    }
    let mut rig = rig.open();
    let mut racer = Racer { lag, ..Racer::against(CRANE, &mut rig) };
    rig.start(CRANE);
    racer.victim = rig.address(CRANE, FIBRE);
    (rig, racer)
}

#[test]
fn whoever_wins_the_race_for_the_first_trunk_loses_it_when_it_drops_or_delays_packets() {
    type Harm = fn(Nanos, &Datagram) -> Option<Nanos>;
    let harms: [Harm; 4] = [
        drops_packets,
        |_, it| (!it.has(kind::DATA)).then_some(0),
        |_, it| Some(if it.has(kind::DATA) { 100 * MS } else { 0 }),
        |since, _| Some((since / 5).min(100 * MS)),
    ];
    let missed = harms.map(|harm| {
        [0, 2 * SECOND].map(|patience| {
            let (mut rig, mut racer) = race_first_initial(7, 0);
            racer.run(&mut rig, patience + 30 * MS, |_, _| Some(0));
            let since = rig.now() + 1_200 * MS;
            assert!(patience == 0 || rig.missed(rig.now() - SECOND..rig.now() - 100 * MS).0 == 0);
            racer.run(&mut rig, 3 * SECOND, harm);
            assert!(racer.stolen > 0, "it has won the race");
            rig.missed(since..rig.now() - 100 * MS).0
        })
    });
    assert_eq!(missed, [[0; 2]; 4]);
}

/// Its second address is the next rival, and is never seen again. So the true cookie has to wait, beside a new one.
#[test]
fn a_racer_with_ever_new_addresses_loses_the_first_trunk_too() {
    let (mut rig, mut racer) = race_first_initial(10, 0);
    let crane = racer.victim;
    let initial = rig.overhear(MS / 2).into_iter().find(|it| it.from == crane).unwrap();
    for port in [1, 999] {
        _ = rig.inject(&Datagram { from: (RACER, port).into(), ..initial.clone() });
    }
    racer.run(&mut rig, SECOND, |_, _| Some(0));
    assert!(racer.stolen > 0, "it has won the race");
    let since = rig.now() + 1_200 * MS;
    racer.changes_port = true;
    racer.run(&mut rig, 3 * SECOND, drops_packets);
    assert_eq!(rig.missed(since..rig.now() - 100 * MS).0, 0);
}

#[test]
fn whoever_loses_the_race_for_the_first_trunk_does_not_get_it_after_a_cut() {
    let (mut rig, mut racer) = race_first_initial(8, 20 * MS);
    for cut in [30, 100, 300, 2_000] {
        racer.run(&mut rig, SECOND, drops_packets);
        rig.cut_at_cranes(FIBRE, true);
        rig.run(cut * MS);
        rig.cut_at_cranes(FIBRE, false);
        rig.overhear(0);
    }
    racer.run(&mut rig, SECOND, drops_packets);
    assert_eq!(racer.stolen, 0);
}

/// Neither the end nor its relay can tell such a racer from a NAT.
#[test]
fn a_racer_that_passes_everything_on_is_not_on_the_path() {
    hawser_testkit::known_bug("O8", "went through the racer", || {
        let (mut rig, mut racer) = race_first_initial(9, 0);
        racer.run(&mut rig, 2 * SECOND, |_, _| Some(0));
        assert_eq!(racer.stolen, 0, "datagrams went through the racer");
    });
}

/// The crane's own answer came first, and the racer's are remembered as rivals.
fn lose_the_race(seed: u64, ports: u16) -> (Rig, Racer) {
    let (mut rig, mut racer) = race_first_initial(seed, 20 * MS);
    racer.ports = ports;
    racer.run(&mut rig, SECOND, drops_packets);
    (rig, racer)
}

fn change_port(rig: &mut Rig, racer: &mut Racer) {
    rig.change_address(CRANE, FIBRE);
    racer.victim = rig.address(CRANE, FIBRE);
}

#[test]
fn whoever_loses_the_race_does_not_get_the_path_when_a_nat_changes_its_port() {
    let (mut rig, mut racer) = lose_the_race(11, 1);
    racer.run(&mut rig, 5 * SECOND, drops_packets);
    change_port(&mut rig, &mut racer);
    let since = rig.now() + 250 * MS;
    racer.run(&mut rig, 2 * SECOND, drops_packets);
    assert_eq!((racer.stolen, rig.missed(since..rig.now() - 100 * MS).0), (0, 0));
}

/// So soon after the opening, the rivals come before an address that is new. Seven of them fill the list.
#[test]
fn a_port_that_changes_just_after_the_race_has_its_turn() {
    let missed = [1, 7].map(|ports| {
        let (mut rig, mut racer) = lose_the_race(12, ports);
        change_port(&mut rig, &mut racer);
        let since = rig.now() + u64::from(ports) * SECOND + 200 * MS;
        racer.run(&mut rig, u64::from(ports + 2) * SECOND, drops_packets);
        rig.missed(since..rig.now() - 100 * MS).0
    });
    assert_eq!(missed, [0; 2]);
}

/// The loss begins a second after the race.
fn lose_the_race_on_a_path_that_loses(loss: f64, per_second: u64) -> (Rig, Racer) {
    let mut setup = Setup::one_clean_path(13).streams(1, per_second);
    let set = HopKeys { loss: Some(loss), burst_packets: Some(20.0), ..HopKeys::default() };
    let action = Action::Degrade { path: "fibre".into(), hop: Hop::Far, set };
    setup.scenario.faults.push(Fault { action, at_s: 4.0, for_s: None, every_s: None });
    race_on(setup, 20 * MS)
}

/// The racer is gone, so each new trunk would have been its turn.
#[test]
fn everyday_loss_gives_no_rival_a_turn() {
    let turns = [500, 1_000, 2_000].map(|per_second| {
        let (mut rig, mut racer) = lose_the_race_on_a_path_that_loses(0.1, per_second);
        racer.run(&mut rig, SECOND, drops_packets);
        let mut opens =
            || rig.overhear(SECOND).iter().any(|it| it.kind() == kind::INITIAL_WITH_COOKIE);
        (0..60).filter(|_| opens()).count()
    });
    assert_eq!(turns, [0; 3]);
}

/// The end cannot tell such a path from a racer that has won, and drops datagrams.
#[test]
fn a_storm_does_not_give_the_path_to_whoever_has_lost_the_race() {
    hawser_testkit::known_bug("O8", "went through the racer", || {
        let (mut rig, mut racer) = lose_the_race_on_a_path_that_loses(0.4, 2_000);
        racer.run(&mut rig, 10 * SECOND, |_, _| Some(0));
        assert_eq!(racer.stolen, 0, "datagrams went through the racer");
    });
}

/// The racer's answer is then the only one, as if a NAT had changed the crane's address.
fn race_a_renewal_in_a_burst(seed: u64, burst: Nanos) -> (Rig, Racer) {
    let mut rig = Setup::one_clean_path(seed).open();
    let mut racer = Racer::against(CRANE, &mut rig);
    renew_token(&mut rig, CRANE);
    rig.set_cut(CRANE, FIBRE, [false, true]);
    racer.run(&mut rig, burst, |_, _| Some(0));
    rig.set_cut(CRANE, FIBRE, [false; 2]);
    (rig, racer)
}

#[test]
fn a_burst_that_takes_the_true_answers_does_not_give_the_path_to_a_racer() {
    let (mut rig, mut racer) = race_a_renewal_in_a_burst(14, 100 * MS);
    racer.run(&mut rig, 2 * SECOND, |_, _| Some(0));
    hawser_testkit::known_bug("O8", "went through the racer", || {
        assert_eq!(racer.stolen, 0, "datagrams went through the racer");
    });
}

#[test]
fn a_racer_that_has_got_the_path_in_a_burst_loses_it_after_the_burst() {
    for (seed, burst) in (0..).zip([100, 130, 500, 3_000]) {
        let (mut rig, mut racer) = race_a_renewal_in_a_burst(seed, burst * MS);
        let since = rig.now();
        racer.run(&mut rig, 200 * MS, |_, _| Some(0));
        assert!(std::mem::take(&mut racer.stolen) > 0, "it has had the path");
        racer.run(&mut rig, 6 * SECOND, |_, _| Some(0));
        assert_eq!((racer.stolen, rig.missed(since..rig.now() - 100 * MS).0), (0, 0), "{burst} ms");
    }
}

/// The crane's port changes, and an outsider hands it those datagrams for the old one that it `passes_on`.
/// Returns the messages that miss from one second later.
fn missed_after_a_change_of_port(mut passes_on: impl FnMut(&Datagram) -> bool) -> usize {
    let mut rig = Setup::one_clean_path(15).open();
    let (old, relay) = (rig.address(CRANE, FIBRE), rig.relays[0].address);
    rig.overhear(0);
    rig.change_address(CRANE, FIBRE);
    let (new, since) = (rig.address(CRANE, FIBRE), rig.now() + SECOND);
    while rig.now() < since + 2 * SECOND {
        for datagram in rig.overhear(STEP) {
            if datagram.to == old && passes_on(&datagram) {
                _ = rig.inject(&Datagram { from: relay, to: new, ..datagram });
            }
        }
    }
    rig.missed(since..rig.now() - 100 * MS).0
}

/// The relay is heard after the new cookie has come, so the old address seems to work.
#[test]
fn statuses_that_an_outsider_passes_on_do_not_keep_an_end_from_its_new_port() {
    let missed = [false, true].map(|passes_on| {
        missed_after_a_change_of_port(|it| passes_on && it.kind() == kind::STATUS)
    });
    assert_eq!(missed, [0; 2]);
}

/// The relay is then never silent, so no Initial would be sent.
#[test]
fn control_packets_that_an_outsider_passes_on_do_not_keep_an_end_from_its_new_port() {
    assert_eq!(
        missed_after_a_change_of_port(|it| !it.has(kind::DATA) && !it.has(&[kind::PART])),
        0
    );
}

/// Probes and parts pass, and whole symbols do not.
#[test]
fn an_outsider_who_withholds_only_whole_symbols_costs_no_message() {
    let missed = missed_after_a_change_of_port(|it| !it.has(kind::DATA));
    assert_eq!(missed, 0);
}
