//! A sender's own queue, on a clean path whose receiver needs time to pass each message on.

use hawser_proto::TimeDelta;

use crate::rig::*;

const DESK_MS: u64 = 9;

/// The share of the messages that arrive with `onward_ms` of their deadline left.
fn share_in_time(per_second: u64, onward_ms: u64) -> f64 {
    let setup = Setup::one_clean_path(1).each_path(|path| path.rate_mbit = 10.0);
    let mut rig = setup.streams(1, per_second).open();
    let stream = rig.connection(CRANE).stats().receivers[0].stream;
    rig.connection(CRANE).set_onward(stream, TimeDelta::from_millis(onward_ms));
    rig.run(SECOND);
    let counted = rig.now()..rig.now() + 5 * SECOND;
    rig.run(6 * SECOND);
    let messages = rig.history().messages.iter().filter(|it| counted.contains(&it.at));
    let in_time = messages
        .clone()
        .filter(|it| it.delivered_at.is_some_and(|at| at + onward_ms * MS <= it.at + 60 * MS));
    in_time.count() as f64 / messages.count() as f64
}

#[test]
fn a_path_that_is_too_full_brings_a_desk_as_much_as_it_would_bring_its_host() {
    for per_second in [1_000, 1_100, 1_600, 3_000] {
        let [host, desk] = [0, DESK_MS].map(|it| share_in_time(per_second, it));
        println!("{per_second} a second: {host:.3} for a host, {desk:.3} for a desk");
        assert!(host < 0.99 && desk > host * 0.97, "{per_second}: {desk} against {host}");
    }
}
