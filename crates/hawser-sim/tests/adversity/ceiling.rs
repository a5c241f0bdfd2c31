//! What a crane's connection to its host may send while a desk drives it directly.

use crate::rig::*;

/// Each path's ceiling in Mbit/s, and what its control packets and its headers may add.
const CEILINGS: [f64; 3] = [15.0, 2.0, 2.0];
const MARGIN: f64 = 1.05;

fn set_driven(rig: &mut Rig, is_driven: bool) {
    rig.command(CRANE, |connection, now| connection.set_driven(now, is_driven));
}

/// What an end sends on each path in the next second, in Mbit/s.
fn rates(rig: &mut Rig, end: usize) -> [f64; 3] {
    rig.overhear(1);
    let heard = rig.overhear(SECOND);
    [0, 1, 2].map(|path| {
        let own = heard.iter().filter(|it| it.from == rig.address(end, path));
        own.map(|it| (it.bytes.len() + 28) as f64 * 8e-6).sum()
    })
}

fn assert_within_ceilings(rig: &mut Rig) -> [[f64; 3]; 2] {
    [CONSOLE, CRANE].map(|end| {
        let rates = rates(rig, end);
        assert!(
            rates.iter().zip(CEILINGS).all(|(&it, most)| it <= most * MARGIN),
            "end {end}: {rates:?}"
        );
        rates
    })
}

/// Both ends offer 19 Mbit/s.
fn driven() -> Rig {
    let mut rig = Setup::kestrel(1).also(Direction::Back, Priority::Normal).open();
    assert!([CONSOLE, CRANE].into_iter().all(|end| rates(&mut rig, end)[FIBRE] > 19.0));
    set_driven(&mut rig, true);
    rig.run(50 * MS);
    rig
}

#[test]
fn both_ends_keep_to_it_in_a_cut_too_and_so_does_the_next_session() {
    let mut rig = driven();
    assert!(assert_within_ceilings(&mut rig).iter().all(|it| it[FIBRE] > 10.0));
    rig.cut_at_cranes(FIBRE, true);
    rig.run(SECOND);
    assert_within_ceilings(&mut rig);
    rig.start(CONSOLE);
    assert_within_ceilings(&mut rig);
    assert_eq!(rig.epochs_of(MAIN, CRANE).len(), 2);
}

#[test]
fn both_ends_have_their_whole_rate_at_once_when_it_is_lifted() {
    let mut rig = driven();
    rig.run(3 * SECOND);
    set_driven(&mut rig, false);
    rig.run(100 * MS);
    let since = rig.now();
    rig.run(3 * SECOND);
    rig.expect_the_promise(since);
}
