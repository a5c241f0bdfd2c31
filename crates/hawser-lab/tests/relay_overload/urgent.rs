//! A console that stands by has an allowance of its own for urgent records.

use hawser_proto::testing::{HopPayload, TestHops, kind};

use super::*;

/// A relay at twice its capacity, and a connection that has only its urgent streams left there.
fn overloaded() -> (World, usize) {
    let connections = (2.0 * capacities(WITH_COMMANDS)[9].connections) as u16;
    let mut world = World::new(connections, |_| WITH_COMMANDS);
    (0..2).for_each(|_| world.run(SECOND, BUSY));
    let victim = world.present_counts().messages.iter().position(|it| it[VIDEO].1 == 0).unwrap();
    (world, victim)
}

/// The sender's or the receiver's side of a connection, with a token for this console.
fn config_of(connection: usize, side: usize, console: u8) -> ConnectionConfig {
    let site = Site::new(Ipv4Addr::LOCALHOST);
    let entries = ends(&site, Target::Relay, connection as u16, site.home, 1, 1_400);
    let mut config = resolve(entries.into_iter().nth(side).unwrap()).unwrap().0;
    let Route::Relays { token, .. } = &mut config.paths[0].route else { panic!("it has a relay") };
    let relay = site.relay().resolve(&System::beside("".as_ref())).unwrap().config;
    let console = Console::new(console).unwrap();
    *token = relay.secrets[0].issue(TokenClaims { console, ..token.claims() });
    config
}

/// Plays a second console of a connection that has only its urgent streams left, for two seconds. It has only its
/// token, calls these streams urgent, and sends a record of this kind in each step.
/// Returns the controller's commands that were offered and delivered, and the records that the relay refused meanwhile.
fn commands_beside_a_standby(urgent: &[u8], kind: u8) -> ((u32, u32), u64) {
    let (mut world, victim) = overloaded();
    let mut standby = TestHops::new(&config_of(victim, 0, 1), [7; 32]);
    standby.call_urgent(urgent);

    world.run(TimeDelta::ZERO, BUSY);
    let refused_before = world.refused();
    for step in 0..4_000 {
        let mut outbox = Outbox::default();
        for datagram in world.to_stranger.drain(..) {
            standby.receive(world.now, world.relay_address, &datagram);
        }
        if step % 40 == 0 {
            standby.poll(world.now, &mut outbox);
        }
        let body = vec![urgent.first().copied().unwrap_or_default(); 40];
        standby.send(&HopPayload { kind, path: 0, body }, &mut outbox);
        outbox.iter().for_each(|(_, datagram)| world.arrive(address(STRANGER), datagram));
        world.run_on(STEP, BUSY);
    }
    let [counts] = world.settle(BUSY);
    (counts.messages[victim][COMMAND], world.refused() - refused_before)
}

#[test]
fn a_standby_cannot_use_up_the_controllers_allowance() {
    for junk in [kind::CONTROL, kind::INITIATION] {
        assert_eq!(commands_beside_a_standby(&[], junk).0, (200, 200));
    }
}

/// It sends 4,000 sources, and its allowance would let half of them through.
#[test]
fn a_standbys_list_makes_no_stream_urgent() {
    let (commands, refused) = commands_beside_a_standby(&[9], kind::SOURCE);
    assert_eq!(commands, (200, 200));
    assert!(refused >= 3_900, "{refused} records were refused");
}

const OLD: usize = 0;
const CRANE: usize = 1;
const NEW: usize = 2;

/// They have a higher generation, and so take the place of a connection's ends.
fn bare_hops(victim: usize) -> [TestHops; 3] {
    [(0, 0), (1, 0), (0, 1)].map(|(side, console)| {
        let config = ConnectionConfig { generation: 1, ..config_of(victim, side, console) };
        let mut hops = TestHops::new(&config, [7 + side as u8 + 2 * console; 32]);
        hops.call_urgent(&[9]);
        hops
    })
}

/// For half a second, a console sends so many records of a kind in each 10 ms. Returns those that reached the crane.
fn exchange(
    world: &mut World,
    hops: &mut [TestHops; 3],
    console: usize,
    (kind, count): (u8, usize),
) -> usize {
    let mut arrived = 0;
    for step in 0..1_000 {
        let mut outbox = Outbox::default();
        if step % 40 == 0 {
            hops.iter_mut().for_each(|it| it.poll(world.now, &mut outbox));
            // This asks a relay that has dropped the connection to carry it again.
            let control = HopPayload { kind: kind::CONTROL, path: 0, body: vec![1; 40] };
            hops[console].send(&control, &mut outbox);
        }
        let record = HopPayload { kind, path: 0, body: vec![9; 40] };
        for _ in (0..count).filter(|index| index % 20 == step % 20) {
            hops[console].send(&record, &mut outbox);
        }
        outbox.iter().for_each(|(_, datagram)| world.arrive(address(STRANGER), datagram));
        world.run_on(STEP, BUSY);
        for datagram in world.to_stranger.drain(..) {
            for it in &mut *hops {
                let payloads = it.receive(world.now, world.relay_address, &datagram);
                arrived += payloads.iter().filter(|it| it.body == record.body).count();
            }
        }
    }
    arrived
}

#[test]
fn a_console_that_takes_the_crane_does_not_inherit_the_bar_of_the_one_before() {
    let (mut world, victim) = overloaded();
    let mut hops = bare_hops(victim);
    let mut send = |hops: &mut [TestHops; 3], console: usize, sources: usize| {
        exchange(&mut world, hops, console, (kind::SOURCE, sources))
    };
    send(&mut hops, OLD, 0);
    assert_eq!(send(&mut hops, OLD, 1), 50);
    send(&mut hops, OLD, 40);
    assert_eq!(send(&mut hops, OLD, 1), 0, "it is not barred");

    hops[CRANE].name_controller(Console::new(1));
    send(&mut hops, NEW, 0);
    assert_eq!(send(&mut hops, NEW, 1), 50);

    hops[CRANE].name_controller(Some(Console::FIRST));
    send(&mut hops, OLD, 0);
    assert_eq!(send(&mut hops, OLD, 1), 0, "two hand-overs have ended its bar");
}

/// The take's handshake must pass, or nothing would ever name the new console.
#[test]
fn a_console_can_take_the_crane_while_the_controller_is_barred() {
    let (mut world, victim) = overloaded();
    let mut hops = bare_hops(victim);
    exchange(&mut world, &mut hops, OLD, (kind::SOURCE, 0));
    exchange(&mut world, &mut hops, OLD, (kind::SOURCE, 40));
    assert_eq!(exchange(&mut world, &mut hops, OLD, (kind::SOURCE, 1)), 0, "it is not barred");
    for kind in [kind::INITIATION, kind::CONTROL] {
        assert_eq!(exchange(&mut world, &mut hops, NEW, (kind, 1)), 50);
    }
    assert_eq!(exchange(&mut world, &mut hops, NEW, (kind::SOURCE, 1)), 0);
    assert_eq!(exchange(&mut world, &mut hops, OLD, (kind::CONTROL, 1)), 0);
}
