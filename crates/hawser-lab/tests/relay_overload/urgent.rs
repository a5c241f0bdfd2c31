//! A console that stands by has an allowance of its own for urgent records.

use hawser_proto::testing::{HopPayload, TestHops, kind};

use super::*;

/// Plays a second console of a connection that has only its urgent streams left, for two seconds. It has only its
/// token, and sends a record of this kind in each step. Returns the controller's commands that were offered and delivered.
fn commands_beside_a_standby(kind: u8) -> (u32, u32) {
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

    world.run(TimeDelta::ZERO, BUSY);
    for step in 0..4_000 {
        let mut outbox = Outbox::default();
        for datagram in world.to_stranger.drain(..) {
            standby.receive(world.now, world.relay_address, &datagram);
        }
        if step % 40 == 0 {
            standby.poll(world.now, &mut outbox);
        }
        standby.send(&HopPayload { kind, path: 0, body: vec![0; 40] }, &mut outbox);
        outbox.iter().for_each(|(_, datagram)| world.arrive(address(STRANGER), datagram));
        world.run_on(STEP, BUSY);
    }
    let [counts] = world.settle(BUSY);
    counts.messages[victim][COMMAND]
}

#[test]
fn a_standby_cannot_use_up_the_controllers_allowance() {
    for junk in [kind::CONTROL, kind::INITIATION] {
        assert_eq!(commands_beside_a_standby(junk), (200, 200));
    }
}
