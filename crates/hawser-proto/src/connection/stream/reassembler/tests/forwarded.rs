//! Epochs whose symbols have their messages in any order.

use super::*;

fn forwarded(delivery: Delivery) -> Fixture {
    Fixture::with_origin(delivery, Some(7))
}

#[test]
fn a_forwarded_message_waits_for_one_that_it_has_overtaken_as_long_as_it_can() {
    let mut fixture = forwarded(Delivery::Ordered);
    fixture.arrive(0, 1, 1, WHOLE, "down");
    fixture.arrive(1, 3, 10, WHOLE, "stop");
    assert!(fixture.reported(20).is_empty());
    // The symbol before it is missing.
    fixture.arrive(3, 0, 0, WHOLE, "up");
    assert_eq!(fixture.reported(50), ["0 up", "1 down"]);
    assert!(fixture.reported(67).is_empty());
    assert!(fixture.reassembler.gives_up_at().is_some_and(|it| it <= at(68)));
    assert_eq!(fixture.reported(68), ["lost 2..3", "3 stop"]);
    fixture.arrive(2, 2, 10, WHOLE, "left");
    assert!(fixture.reported(68).is_empty());
}

#[test]
fn a_forwarded_steady_stream_delivers_each_message_at_its_age() {
    let mut fixture = forwarded(Delivery::Steady(TimeDelta::from_millis(40)));
    fixture.arrive(0, 1, 5, WHOLE, "down");
    fixture.arrive(1, 0, 0, WHOLE, "up");
    assert!(fixture.reported(39).is_empty());
    assert_eq!(fixture.reported(44), ["0 up"]);
    assert_eq!(fixture.reported(45), ["1 down"]);
}

#[test]
fn a_forwarded_epoch_delivers_all_that_arrives_whole_in_whatever_order_it_was_sent() {
    for seed in 0..2_000 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let (script, count) = honest_script(&mut rng);
        let mut groups = Vec::from_iter(script.chunk_by(|a, b| a.0 == b.0));
        groups.sort_by_cached_key(|it| it[0].0 + rng.u64(..10));
        let script = groups.concat();
        // These are the first draws of `play_in`.
        let mut rng = fastrand::Rng::with_seed(seed);
        let (arrived, lost): (Vec<_>, Vec<_>) = script.iter().partition(|_| rng.u8(..8) > 0);
        let expected = Vec::from_iter((0..count).map(|seq| {
            let has_it = |it: &&(u64, Vec<_>)| (it.0..it.0 + it.1.len() as u64).contains(&seq);
            let is_whole = arrived.iter().any(has_it) && !lost.iter().any(has_it);
            (seq, is_whole.then(|| format!("<{seq}>")))
        }));
        let [ordered, mut unordered] = [Delivery::Ordered, Delivery::Unordered]
            .map(|it| play_in(forwarded(it), &script, count, seed));
        unordered.sort();
        assert_eq!([&ordered, &unordered], [&expected; 2], "seed {seed}");
    }
}

#[test]
fn a_forwarded_epoch_reports_each_number_once_whatever_the_sender_writes() {
    for seed in 0..2_000 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let (mut script, count) = honest_script(&mut rng);
        script.iter_mut().step_by(3).for_each(|it| it.0 = rng.u64(..count - 3));
        let [ordered, mut unordered] = [Delivery::Ordered, Delivery::Unordered]
            .map(|it| play_in(forwarded(it), &script, count, seed));
        unordered.sort();
        for reported in [ordered, unordered] {
            assert!(reported.iter().map(|(seq, _)| *seq).eq(0..count), "seed {seed}");
        }
    }
}
