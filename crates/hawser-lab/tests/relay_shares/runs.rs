//! A relay decides once for a run of records. Nobody may gain or lose by that.

use super::*;

/// What the crane gets of a burst, and what the relay drops. The burst exceeds the token's rate, has datagrams that have
/// waited too long, and changes its stream, its path and its console in the middle of a frame. Some come twice, or spoiled.
fn outcome(batch: usize, in_runs: bool) -> (Vec<(u8, usize, Vec<u8>)>, Drops) {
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
    for _ in 0..20 {
        let index = rng.usize(..datagrams.len());
        let mut copy = datagrams[index].clone();
        copy.2[20] ^= u8::from(rng.bool());
        datagrams.insert(index + rng.usize(..2), copy);
    }
    // With few in a turn, the connection is never deferred.
    for turn in datagrams.chunks(30) {
        for batch in turn.chunks(batch) {
            let runs =
                batch.chunk_by(|a, b| in_runs && (a.0, a.1, a.2.len()) == (b.0, b.1, b.2.len()));
            let runs = Vec::from_iter(
                runs.map(|run| (&run[0], Vec::from_iter(run.iter().flat_map(|it| it.2.clone())))),
            );
            let received = runs.iter().map(|((from, at, first), bytes)| {
                let mut run = Received::new(*from, *at, bytes);
                run.envelope.segment = first.len() as u16 * u16::from(in_runs);
                run
            });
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
    let (at_crane, drops) = outcome(1, false);
    let count = |reason| drops.refused().find(|it| it.0 == reason).map_or(0, |it| it.1);
    assert!(at_crane.len() > 100, "{drops:?}");
    assert!(count(DropReason::Stale) > 20 && count(DropReason::OverRate) > 20, "{drops:?}");
    assert!(count(DropReason::Forged) > 0 && count(DropReason::Replayed) > 0, "{drops:?}");
    for in_runs in [false, true] {
        let (batched, batched_drops) = outcome(30, in_runs);
        assert_eq!(batched_drops, drops);
        assert!(batched == at_crane);
    }
}
