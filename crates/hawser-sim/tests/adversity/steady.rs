//! A steady latency hides which path brought each message.

use hawser_proto::{Delivery, TimeDelta};

use crate::rig::*;

const FRAME_EVERY: Nanos = 4 * MS;
const MESSAGES_IN_A_FRAME: usize = 8;

/// Plays frames for twelve seconds, of which the middle four have the fibre cut. Returns the 99th
/// percentile of how far a frame's latency is from the median, and from that of the frame before it.
fn jitter(seed: u64, delivery: Delivery, claims_delays: bool) -> [Nanos; 2] {
    let mut rig = Setup::kestrel(seed).build();
    rig.ends[CRANE].set_delivery(delivery);
    if !claims_delays {
        for path in rig.ends.iter_mut().flat_map(|end| &mut end.config.paths) {
            (path.min_delay, path.min_delay_back) = Default::default();
        }
    }
    let mut rig = rig.open();
    rig.quiet = true;
    for cut in [false, true, false] {
        rig.cut_at_cranes(FIBRE, cut);
        for _ in 0..4 * SECOND / FRAME_EVERY {
            rig.run(FRAME_EVERY);
            (0..MESSAGES_IN_A_FRAME).for_each(|_| rig.send(MAIN, 1_200));
        }
    }
    rig.expect_the_promise(OPENED + 1);

    let sent = Vec::from_iter(rig.history().messages.iter().filter(|it| it.at > OPENED));
    let frames = sent.chunks(MESSAGES_IN_A_FRAME).filter_map(|frame| frame.last());
    let latencies = Vec::from_iter(frames.filter_map(|last| Some(last.delivered_at? - last.at)));
    let median = percentile(latencies.clone(), 50);
    let spread = latencies.iter().map(|latency| latency.abs_diff(median));
    let steps = latencies.windows(2).map(|pair| pair[0].abs_diff(pair[1]));
    [spread.collect(), steps.collect()].map(|values| percentile(values, 99))
}

fn percentile(mut values: Vec<Nanos>, percent: usize) -> Nanos {
    values.sort_unstable();
    values[values.len() * percent / 100]
}

#[test]
fn frames_keep_their_spacing_through_a_fibre_cut() {
    let steady = Delivery::Steady(TimeDelta::from_millis(55));
    for seed in 0..4 {
        for claims_delays in [true, false] {
            let [held, plain] =
                [steady, Delivery::Ordered].map(|it| jitter(seed, it, claims_delays));
            println!("seed {seed}, claims {claims_delays}: {held:?} ns, against {plain:?} ns");
            assert!(held.iter().all(|&it| it < 2 * MS), "seed {seed}: {held:?}");
            assert!(
                plain.iter().all(|&it| it > 2 * MS),
                "seed {seed}: there was no jitter to hide"
            );
        }
    }
}
