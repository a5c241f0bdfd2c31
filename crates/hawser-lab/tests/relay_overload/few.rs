//! A few connections fill the thread. Each then uses up its slice, so the queue is in the fair queue and not in the socket.

use super::*;

/// One second, in which each connection sends so many long messages in every step, and a short one after each.
fn run_bursts(world: &mut World, count: usize) {
    world.run(TimeDelta::ZERO, BUSY);
    let run = world.counts.len() - 1;
    for _ in 0..SECOND.as_nanos() / STEP.as_nanos() {
        for (index, Pair { ends: [sender, _], streams, .. }) in
            world.connections.iter_mut().enumerate()
        {
            for len in [50, 20].repeat(count) {
                let mut message = vec![0; len];
                message[..2].copy_from_slice(&[run as u8, VIDEO as u8]);
                world.counts[run].messages[index][VIDEO].0 += 1;
                _ = sender.send(world.now, streams[VIDEO].0, world.now, &message);
            }
        }
        world.run_on(STEP, BUSY);
    }
}

#[test]
fn a_relay_that_a_few_connections_overload_keeps_all_commands_and_some_video() {
    for (connections, count) in [(3, 4), (4, 3), (6, 2), (7, 2)] {
        let mut world = World::new(connections, |_| WITH_COMMANDS);
        world.batch = 400;
        (0..3).for_each(|_| run_bursts(&mut world, count));
        let [last] = world.settle(BUSY);
        let video = last.messages.iter().map(|it| it[VIDEO]);
        let best =
            video.map(|(offered, got)| f64::from(got) / f64::from(offered)).fold(0.0, f64::max);
        println!("{connections} connections: {:?}", last.messages);
        assert!(world.refused() > 0, "it refuses none of {connections}");
        assert_eq!(last.whole(COMMAND), usize::from(connections));
        assert!(best >= 0.95, "the best of {connections} got {best:.3} of its video");
    }
}
