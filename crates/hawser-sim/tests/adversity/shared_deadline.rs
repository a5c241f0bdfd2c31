//! Streams that spend a part of their deadline on the way from a desk, or to one. The fibre is cut, and the radios fade.

use hawser_proto::TimeDelta;
use hawser_sim::scenario::Hop;
use rayon::prelude::*;

use crate::rig::*;

const DESK_MS: u64 = 9;

/// Demands that 99.9% arrive with `needed` of their deadline left.
fn expect_the_promise(prepare: fn(&mut Rig), needed: Nanos) {
    let play = |seed| {
        let mut rig = Setup::edge(seed, Hop::Far).open();
        rig.quiet = true;
        rig.run(SECOND);
        prepare(&mut rig);
        rig.quiet = false;
        rig.run(2 * SECOND);
        rig.cut_at_cranes(FIBRE, true);
        let counted = rig.now()..rig.now() + 20 * SECOND;
        rig.run(21 * SECOND);
        let messages = rig.history().messages.iter().filter(|it| counted.contains(&it.at));
        let in_time = messages
            .clone()
            .filter(|it| it.delivered_at.is_some_and(|at| at + needed <= it.at + 60 * MS));
        (in_time.count(), messages.count())
    };
    let (in_time, sent) =
        (0..16).into_par_iter().map(play).reduce(|| (0, 0), |a, b| (a.0 + b.0, a.1 + b.1));
    println!("{} of {sent} missed", sent - in_time);
    assert!((sent - in_time) * 1_000 <= sent, "only {in_time} of {sent}");
}

#[test]
fn a_relays_repairs_allow_for_the_age_that_messages_bring() {
    expect_the_promise(|rig| rig.set_age(MAIN, DESK_MS * MS), 0);
}

#[test]
fn repairs_leave_the_time_that_the_receiver_needs_to_pass_messages_on() {
    let prepare = |rig: &mut Rig| {
        let stream = rig.connection(CRANE).stats().receivers[0].stream;
        rig.connection(CRANE).set_onward(stream, TimeDelta::from_millis(DESK_MS));
    };
    expect_the_promise(prepare, DESK_MS * MS);
}
