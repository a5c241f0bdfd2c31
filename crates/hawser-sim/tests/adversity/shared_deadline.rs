//! Streams that spend a part of their deadline on the way from a desk, or to one. The fibre is cut, and the radios fade.

use std::collections::BTreeMap;
use std::ops::Range;

use hawser_proto::TimeDelta;
use hawser_sim::adversary::record::records;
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
        count_in_time(&rig, counted, needed)
    };
    expect_in_time(play);
}

/// The messages of the `counted` time that arrive with `needed` of their deadline left, and all of that time.
fn count_in_time(rig: &Rig, counted: Range<Nanos>, needed: Nanos) -> (usize, usize) {
    let messages = rig.history().messages.iter().filter(|it| counted.contains(&it.at));
    let in_time = messages
        .clone()
        .filter(|it| it.delivered_at.is_some_and(|at| at + needed <= it.at + 60 * MS));
    (in_time.count(), messages.count())
}

fn expect_in_time(play: impl Fn(u64) -> (usize, usize) + Send + Sync) {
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

/// Four cameras of a crane, with the claims of `examples/kestrel.toml`. Those leave each age 3 ms too high, the desk's own
/// bound adds 1 ms, and it ends a wait 2 ms before the deadline.
#[test]
fn a_cranes_hop_repairs_and_copies_reach_its_desk_in_time() {
    let play = |seed| {
        let mut setup = Setup::edge(seed, Hop::Near);
        for (path, claim) in setup.scenario.paths.iter_mut().zip([6.0, 22.0, 35.0]) {
            path.min_delay_ms = Some(claim);
        }
        let mut rig = setup.open();
        rig.quiet = true;
        rig.run(SECOND);
        let stream = rig.connection(CRANE).stats().receivers[0].stream;
        // A host asks for the delay that the desk's bound gives, and for 1 ms of its own.
        rig.connection(CRANE).set_onward(stream, TimeDelta::from_millis(DESK_MS + 2));
        let (mut arrivals, earlier) = (BTreeMap::new(), rig.history().messages.len());
        for frame in 0..240 * 23 {
            if frame == 240 * 2 {
                rig.cut_at_cranes(FIBRE, true);
            }
            (0..8).for_each(|_| rig.send(MAIN, 1_200));
            (0..20).for_each(|_| note_arrivals(&mut rig, SECOND / 4_800, &mut arrivals));
        }
        // Each message is one symbol.
        let first = *arrivals.keys().next().unwrap();
        let sent = 8 * 240 * 20;
        let messages =
            rig.history().messages[earlier..].iter().zip(first..).skip(8 * 240 * 2).take(sent);
        let in_time = messages.filter(|(message, symbol)| {
            arrivals.get(symbol).is_some_and(|at| at + (DESK_MS + 6) * MS <= message.at + 60 * MS)
        });
        (in_time.count(), sent)
    };
    expect_in_time(play);
}

/// Runs for a short `span`, and notes by when each symbol that a relay has sent will arrive. A host passes it on then, in any order.
fn note_arrivals(rig: &mut Rig, span: Nanos, arrivals: &mut BTreeMap<u32, Nanos>) {
    // The last hop's delay, and a packet's time on it.
    const LAST_HOP_MS: [f64; 3] = [2.23, 22.26, 37.35];
    for datagram in rig.overhear(span) {
        let Some(path) = rig.relays.iter().position(|it| it.address == datagram.from) else {
            continue;
        };
        let at = rig.now() + (LAST_HOP_MS[path] * MS as f64) as Nanos;
        for source in records(&datagram.bytes).filter(|it| it.kind == kind::SOURCE) {
            let symbol = u32::from_be_bytes(source.body[5..9].try_into().unwrap());
            arrivals.entry(symbol).and_modify(|it| *it = at.min(*it)).or_insert(at);
        }
    }
}

#[test]
fn a_link_that_is_slightly_too_full_costs_a_desk_only_the_excess() {
    // The path has room for about 4,300 messages a second.
    let mut rig = Setup::one_clean_path(1).streams(1, 4_600).open();
    let stream = rig.connection(CRANE).stats().receivers[0].stream;
    rig.connection(CRANE).set_onward(stream, TimeDelta::from_millis(DESK_MS));
    let counted = rig.now() + SECOND..rig.now() + 3 * SECOND;
    rig.run(4 * SECOND);
    let (in_time, sent) = count_in_time(&rig, counted, DESK_MS * MS);
    assert!(in_time * 10 >= sent * 9, "only {in_time} of {sent}");
}
