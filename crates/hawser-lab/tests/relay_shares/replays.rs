//! Anyone can send a recorded Initial again.

use super::*;

#[test]
fn replayed_initials_do_not_defer_their_connections_records() {
    let mut world = World::new(1);
    world.replay(2_000);
    world.send(CONSOLE, 0, kind::CONTROL, vec![1; 40]);
    world.end_turn();
    assert_eq!(world.at_crane.len(), 1);
}

#[test]
fn replayed_initials_get_few_answers_in_a_turn_and_fill_only_a_short_queue() {
    let mut world = World::new(1);
    world.replay(20_000);
    world.end_turn();
    assert!(world.to_strangers <= 50, "{} answers", world.to_strangers);
    while world.relay.is_behind() {
        world.end_turn();
    }
    // The true Initial may be among them, so a relay that has the time answers those that it has kept.
    assert!((500..2_000).contains(&world.to_strangers), "{} answers", world.to_strangers);
}

/// In a rush every Initial waits in the queue.
#[test]
fn the_initials_of_ends_that_never_prove_their_addresses_begin_no_rush() {
    let (mut world, site) = (World::new(1), Site::new(Ipv4Addr::LOCALHOST));
    for crane in 1..=100 {
        let [console, _] = ends(&site, Target::Relay, crane, site.home, 1, 1_400);
        let mut recorded = Outbox::default();
        TestHops::new(&resolve(console).unwrap().0, [4; 32]).poll(world.now, &mut recorded);
        world.arrive(1_000, recorded.iter().next().unwrap().1);
        assert_eq!(world.outbox.iter().count(), 1, "crane {crane}");
        world.end_turn();
    }
}
