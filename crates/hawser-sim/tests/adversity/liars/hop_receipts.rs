//! A relay that lies in or about hop receipts harms only its own path.

use hawser_sim::scenario::Hop;
use rayon::prelude::*;

use super::{lies, turn, with_liar};
use crate::rig::*;

const SEEDS: u64 = 4;

/// All three paths have a short hop that loses 10% in fades of 20 ms.
fn storm(seed: u64, hop: Hop) -> Setup {
    Setup::edge(seed, hop).each_path(|path| {
        let lossy = if hop == Hop::Far { &mut path.far } else { &mut path.near };
        (lossy.loss, lossy.burst_ms) = (Some(0.1), Some(20.0));
    })
}

/// The messages that are missed from a second after the fibre's relay turns, or after the fibre is cut.
fn missed(hop: Hop, lie: Option<lies::Teller>) -> usize {
    let play = |seed| {
        let mut rig = with_liar(storm(seed, hop), FIBRE);
        rig.run(SECOND);
        match lie {
            Some(lie) => turn(&mut rig, FIBRE, lie()),
            None => rig.cut_at_cranes(FIBRE, true),
        }
        let since = rig.now() + SECOND;
        rig.run(9 * SECOND);
        rig.settle();
        rig.expect_one_epoch();
        rig.missed(since..rig.now()).0
    };
    (0..SEEDS).into_par_iter().map(play).sum()
}

#[test]
fn no_lie_about_receipts_is_worse_than_a_cut() {
    for hop in Hop::BOTH {
        let cut = missed(hop, None);
        for &(name, lie) in lies::ABOUT_RECEIPTS {
            let missed = missed(hop, Some(lie));
            println!("{hop:?} hop: {missed} missed with {name}, and {cut} with a cut");
            // The losses fall differently in each run, so the liar is allowed a little on top of the cut.
            assert!(missed <= cut + cut / 10 + 20, "{name}: {missed}, against {cut}");
        }
    }
}

/// The sender's packets to each radio's relay, for each message, while that of the 5G path tells this lie.
fn senders_ratios(lie: &str) -> [f64; 2] {
    let mut rig = with_liar(Setup::edge(1, Hop::Near), FIVE_G);
    rig.cut_at_cranes(FIBRE, true);
    turn(&mut rig, FIVE_G, lies::named(lie).unwrap());
    rig.run(2 * SECOND);
    let heard = rig.overhear(5 * SECOND);
    [FIVE_G, MICROWAVE].map(|path| {
        let is_data = |it: &&Datagram| it.to == rig.relays[path].address && it.has(kind::DATA);
        heard.iter().filter(is_data).count() as f64 / 10_000.0
    })
}

#[test]
fn a_receipt_counts_only_for_its_own_path_and_can_ask_for_only_so_much() {
    let [own, other] = senders_ratios("receipts that name everything");
    assert!(own < 1.1 && (1.03..1.2).contains(&other), "{own} and {other}");
    let [own, other] = senders_ratios("receipts that name nothing");
    assert!((1.3..1.6).contains(&own) && (1.03..1.2).contains(&other), "{own} and {other}");
}

#[test]
fn a_relay_cannot_pass_off_what_it_drops_as_skipped() {
    let mut rig = with_liar(Setup::edge(1, Hop::Far), FIVE_G);
    rig.cut_at_cranes(FIBRE, true);
    turn(&mut rig, FIVE_G, lies::named("all sources called skipped").unwrap());
    rig.run(SECOND);
    let states = (0..20).map(|_| {
        rig.run(50 * MS);
        rig.connection(CONSOLE).stats().paths[FIVE_G].send.state
    });
    assert!(states.filter(|&state| state == hawser_proto::PathState::Active).count() < 10);
}
