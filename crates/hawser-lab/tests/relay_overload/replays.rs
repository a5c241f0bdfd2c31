//! Recorded Initials are valid until their tokens expire, and need no key to send again.

use super::*;

/// Replays each sender's Initial in turn, so many times in a row, with a pause after each run.
fn replay(world: &mut World, (copies, pause): (usize, TimeDelta), duration: TimeDelta) {
    let initials = Vec::from_iter(world.initials.iter().step_by(2).cloned());
    assert_eq!(initials.len(), world.connections.len());
    // A real thread reads up to 2,000 in a turn.
    world.batch = SOCKET_DATAGRAMS;
    world.run(TimeDelta::ZERO, CALM);
    for initial in initials.iter().cycle().take((duration.as_nanos() / pause.as_nanos()) as usize) {
        (0..copies).for_each(|_| world.arrive(address(STRANGER), initial));
        world.run_on(pause, CALM);
    }
}

#[test]
fn a_flood_of_replayed_initials_makes_a_relay_refuse_nobody() {
    let mut world = World::new(16, |_| ONLY_VIDEO);
    replay(&mut world, (600, STEP * 10), SECOND * 2);
    assert_eq!(world.refused(), 0);
}

/// Reading them takes three quarters of the thread.
#[test]
fn replayed_initials_that_a_relay_has_time_to_read_cost_no_message() {
    let mut world = World::new(16, |_| ONLY_VIDEO);
    replay(&mut world, (192, STEP * 4), SECOND * 2);
    let [during] = world.settle(CALM);
    assert_eq!((world.refused(), during.whole(VIDEO)), (0, 16));
}

/// All the replays are of one connection, and reading them takes three quarters of the thread.
#[test]
fn a_connection_whose_initial_is_replayed_returns_to_a_relay_that_has_restarted() {
    let mut world = World::new(1, |_| ONLY_VIDEO);
    let site = Site::new(Ipv4Addr::LOCALHOST);
    let config = site.relay().resolve(&System::beside("".as_ref())).unwrap().config;
    *world.relay = Relay::new(config, [4; 32], WallOffset(0));
    replay(&mut world, (48, STEP), SECOND / 2);
    replay(&mut world, (48, STEP), SECOND / 2);
    let [during] = world.settle(CALM);
    assert_eq!(during.whole(VIDEO), 1, "{:?}", during.messages);
}
