//! A relay decides once for a run of records. Nobody may gain or lose by that.

use super::*;

/// What the crane gets of a burst, and what the relay drops. The burst exceeds the token's rate, has datagrams that have
/// waited too long, and changes its stream, its path and its console in the middle of a frame.
fn outcome(batch: usize) -> (Vec<(u8, usize, Vec<u8>)>, Drops) {
    let (mut world, mut rng, mut datagrams) =
        (World::new(2), fastrand::Rng::with_seed(1), Vec::new());
    for number in 0..600 {
        let mut rarely = || rng.u8(..12) == 0;
        let (end, path) = (if rarely() { STANDBY } else { CONSOLE }, usize::from(rarely()));
        let mut body = source(number, if rarely() { 12 } else { 1_200 });
        body[2] = u8::from(rarely());
        let kind = if rarely() { kind::CONTROL } else { kind::SOURCE };
        let arrived = world.now - MS * if rarely() { 500 } else { 0 };
        let mut outbox = Outbox::default();
        world.ends[end].send(&HopPayload { kind, path, body }, &mut outbox);
        let from = SocketAddr::from((Ipv4Addr::LOCALHOST, end as u16));
        datagrams.extend(outbox.iter().map(|(_, bytes)| (from, arrived, bytes.to_vec())));
    }
    // With few in a turn, the connection is never deferred.
    for turn in datagrams.chunks(30) {
        for batch in turn.chunks(batch) {
            let received = batch.iter().map(|(from, at, bytes)| Received::new(*from, *at, bytes));
            _ = world.relay.handle_datagrams(world.now, received, &mut world.outbox);
        }
        world.end_turn();
        world.now += MS;
    }
    let at_crane = world.at_crane.into_iter().map(|it| (it.kind, it.path, it.body));
    (at_crane.collect(), world.relay.drops().clone())
}

#[test]
fn a_batch_has_the_outcome_of_its_datagrams_one_by_one() {
    let (at_crane, drops) = outcome(1);
    let count = |reason| drops.refused().find(|it| it.0 == reason).map_or(0, |it| it.1);
    assert!(at_crane.len() > 100, "{drops:?}");
    assert!(count(DropReason::Stale) > 20 && count(DropReason::OverRate) > 20, "{drops:?}");
    let (batched, batched_drops) = outcome(30);
    assert_eq!(batched_drops, drops);
    assert!(batched == at_crane);
}
