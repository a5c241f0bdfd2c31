//! An honest stream makes progress beside hostile and dead cranes on its thread.
//!
//! How much delay it gains is for `hawser bench neighbours` to say, on a quiet machine.

use std::net::{SocketAddr, UdpSocket};

use hawser_io::{Options, Socket};
use hawser_testkit::{TIMEOUT, eventually};
use serde_json::Value;

use crate::fixture::Fixture;
use crate::namespace::{rerun_in_namespaces, run};

/// Without isolation, these cases stop the honest stream almost completely. Costly recoding is the
/// exception: it mostly delays it, and `hawser-lab/tests/isolation.rs` tests the bound on that.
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

#[test]
fn a_socket_holds_back_only_what_is_for_unreachable_peers_and_only_until_they_return() {
    let Some(()) = rerun_in_namespaces() else { return };
    run("ip link add name quay type veth peer name cranes
         ip address add 10.9.0.1/24 dev quay; ip address add fd09::1/64 dev quay nodad
         ip link set quay up; ip link set cranes up");
    for (prefix, suffix) in [("10.9.0.", ":9"), ("[fd09::", "]:9")] {
        let options = Options { many_peers: true, buffer: 64 << 10, ..Options::default() };
        let socket = Socket::bind("[::]:0".parse().unwrap(), &options).unwrap();
        let dead = |host: u8| format!("{prefix}{host}{suffix}").parse::<SocketAddr>().unwrap();
        let is_held_back = |host| socket.send([(dead(host), &[0; 1_200][..])]) == 1;
        // It never sends anything, as if its link were cut in one direction.
        let silent = UdpSocket::bind("127.0.0.1:0").unwrap();
        silent.set_read_timeout(Some(TIMEOUT)).unwrap();

        eventually("all the dead peers are held back", || {
            let held_back = (10..30).filter(|&host| is_held_back(host)).count();
            assert_eq!(socket.send([(silent.local_addr().unwrap(), &b"alive"[..])]), 0);
            assert_eq!(silent.recv(&mut [0; 9]).unwrap(), 5);
            held_back == 20
        });
        run(&format!("ip neighbour replace {} lladdr 02:00:00:00:00:01 dev quay", dead(10).ip()));
        eventually("the peer that returned is sent to", || !is_held_back(10) && !is_held_back(10));
        assert!(is_held_back(11) || is_held_back(11));
    }
}
