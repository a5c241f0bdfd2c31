//! A takeover that races the controller's restart.

use super::*;

/// Its handshake ends after the time is up, but it has begun before.
#[test]
fn a_controller_that_restarts_just_within_the_time_keeps_the_crane() {
    let mut lost = Vec::new();
    for (via, early) in VIAS.into_iter().flat_map(|via| [5, 30, 60, 110].map(|ms| (via, ms * MS))) {
        for (seed, has_fibre) in (0..4).flat_map(|seed| [(seed, true), (seed, false)]) {
            let mut port = Port::open(lossless(30 + seed).all_via(via), 2, Some(SECOND));
            if !has_fibre {
                port.set_cut(A, FIBRE, CUT);
            }
            port.run(SECOND + seed * 23 * MS);
            port.change_end(A, Change::Kill);
            port.run(SECOND - early);
            port.start(A);
            port.run(2 * SECOND);
            if port.controllers(CRANE) != [Some(A)] {
                lost.push((via, early / MS, seed, has_fibre));
            }
        }
    }
    assert!(lost.is_empty(), "the standby has taken over: {lost:?}");
}
