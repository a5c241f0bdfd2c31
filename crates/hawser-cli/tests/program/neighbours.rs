//! An honest stream makes progress beside hostile and dead cranes on its thread.
//!
//! How much delay it gains is for `hawser bench neighbours` to say, on a quiet machine.

use serde_json::Value;

use crate::fixture::Fixture;
use crate::namespace::rerun_in_namespaces;

/// Without isolation, each of these cases stops the honest stream almost completely.
fn expect_progress(arguments: &str) {
    let report = Fixture::new().run(&format!("bench neighbours --json --seconds 3 {arguments}"));
    let report: Value = serde_json::from_str(&report).unwrap();
    let count = |name: &str| report["cases"][0]["during"][name].as_u64().unwrap();
    assert!(count("wrong") == 0 && count("missed") < count("sent") / 2, "{report}");
}

#[test]
fn wide_repairs_do_not_stop_a_neighbour_at_a_centre() {
    expect_progress("wide-repairs");
}

#[test]
fn a_flood_of_messages_does_not_stop_a_neighbour_at_a_centre() {
    expect_progress("held-messages");
}

#[test]
fn a_hostile_receiver_does_not_stop_a_neighbour_at_a_centre() {
    expect_progress("false-responses");
}

#[test]
fn costly_recoding_does_not_stop_a_neighbour_at_a_relay() {
    expect_progress("scattered-8-paths");
}

#[test]
fn dead_cranes_do_not_stop_a_neighbour_at_a_relay() {
    let Some(()) = rerun_in_namespaces() else { return };
    expect_progress("dead-at-relay --dead 64 --dead-pps 100");
}

#[test]
fn dead_cranes_do_not_stop_a_neighbour_at_a_centre() {
    let Some(()) = rerun_in_namespaces() else { return };
    expect_progress("dead-at-centre --dead 64 --dead-pps 100");
}
