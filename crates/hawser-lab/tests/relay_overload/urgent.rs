//! A console that stands by has an allowance of its own for urgent records.

use hawser_proto::testing::{HopPayload, TestHops, kind};

use super::*;

/// Plays a second console of a connection that has only its urgent streams left, for two seconds. It has only its
/// token, calls these streams urgent, and sends a record of this kind in each step.
/// Returns the controller's commands that were offered and delivered, and the records that the relay refused meanwhile.
fn commands_beside_a_standby(urgent: &[u8], kind: u8) -> ((u32, u32), u64) {
    let connections = (2.0 * capacities(WITH_COMMANDS)[9].connections) as u16;
    let mut world = World::new(connections, |_| WITH_COMMANDS);
    (0..2).for_each(|_| world.run(SECOND, BUSY));
    let victim = world.present_counts().messages.iter().position(|it| it[VIDEO].1 == 0).unwrap();

    let site = Site::new(Ipv4Addr::LOCALHOST);
    let [console, _] = ends(&site, Target::Relay, victim as u16, site.home, 1, 1_400);
    let mut config = resolve(console).unwrap().0;
    let Route::Relays { token, .. } = &mut config.paths[0].route else { panic!("it has a relay") };
    let relay = site.relay().resolve(&System::beside("".as_ref())).unwrap().config;
    let console = Console::new(1).unwrap();
    *token = relay.secrets[0].issue(TokenClaims { console, ..token.claims() });
    let mut standby = TestHops::new(&config, [7; 32]);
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
