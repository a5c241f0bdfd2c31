//! A host that is draining takes no crane over, and every view must say so.

use hawser_testkit::eventually;

use crate::handover::start_guides;
use crate::namespace::in_own_network;
use crate::spares::target;

#[test]
fn a_draining_host_is_no_standby_in_its_status_its_metrics_or_its_readiness() {
    let Some(()) = in_own_network() else { return };
    let (fixture, [_crane, _north, south]) = start_guides(&["takeover_after"]);
    let (pid, south) = (south.pid(), target(&south));
    let address = south.status(0).unwrap().metrics;
    for is_draining in [false, true, false] {
        fixture.run(&format!("drain --pid {pid} {}", if is_draining { "" } else { "--undo" }));
        eventually("all of them agree", || {
            let status = fixture.run(&format!("status {address}"));
            let metric = format!("\nhawser_draining {}\n", u8::from(is_draining));
            status.contains("held by north")
                && [status.contains("draining"), !status.contains("standby")] == [is_draining; 2]
                && south.get("/metrics").unwrap().contains(&metric)
                && south.get("/ready").is_err() == is_draining
        });
    }
}
