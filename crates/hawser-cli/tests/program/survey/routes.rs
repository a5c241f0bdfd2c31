//! Which links a survey measures, on a crane that has two. Each host is a network namespace.

use crate::fixture::{Fixture, Program};
use crate::namespace::{rerun_in_namespaces, run, wire, within};

const PROBE: &str = "survey probe site --for 12s --up-to 2Mbit/s";

/// The centre is 10.9.0.1 and 10.9.0.2 on both links, and the crane's best route is the fibre.
fn site(listen: &str) -> (Fixture, Program) {
    wire(
        &["crane", "centre"],
        "link fib0 1 crane centre
        link wwan0 8 crane centre
        ip -n centre address add 10.9.0.1 dev lo
        ip -n centre address add 10.9.0.2 dev lo
        ip -n crane route add default via 10.1.0.2 metric 1
        ip -n crane route add default via 10.8.0.2 metric 2",
    );
    let fixture = Fixture::new();
    let listener = within("centre", || super::listen(&fixture, &[listen.parse().unwrap()]));
    (fixture, listener)
}

#[test]
fn two_paths_share_an_interface_only_if_both_name_it_and_a_router_could_part_them() {
    let Some(()) = rerun_in_namespaces() else { return };
    let (fixture, _listener) = site("0.0.0.0:7400");
    let probe = |a, b| format!("{PROBE} --path fibre=10.9.0.1:7400{a} --path 5g=10.9.0.{b}");
    within("crane", || {
        for (a, b) in [("", "2:7400"), ("%fib0", "2:7400"), ("%fib0", "1:7400%fib0")] {
            fixture.refuses(&probe(a, b), &["fibre and 5g both leave by fib0"]);
        }
        let printed = fixture.run(&probe("%fib0", "2:7400%fib0"));
        assert!(printed.contains("fibre and 5g both leave by fib0"), "{printed}");
    });
}

#[test]
fn two_paths_to_one_address_get_lines_that_both_ends_take() {
    let (fixture, address) = (Fixture::new(), hawser_testkit::reserve_address());
    let _listener = super::listen(&fixture, &[address]);
    let printed = fixture.run(&format!("{PROBE} --path a={address} --path b={address}"));
    let [crane, centre] = ["connect = \"", "listen = \""].map(|key| {
        Vec::from_iter(printed.split(key).skip(1).filter_map(|it| it.split('"').next()))
    });
    assert_eq!(crane, centre);
    assert!(centre[0] == address.to_string() && centre[1] != centre[0], "{printed}");
    assert!(printed.contains(&format!("give b {}", centre[1])), "{printed}");
}

#[test]
fn a_name_is_surveyed_at_whichever_of_its_addresses_answers() {
    let Some(()) = rerun_in_namespaces() else { return };
    let (fixture, _listener) = site("10.9.0.2:7400");
    fixture.write("hosts", "10.9.0.1 centre.test\n10.9.0.2 centre.test\n");
    run(&format!("mount --bind {} /etc/hosts", fixture.path("hosts").display()));
    let probe = format!("{PROBE} --path 5g=centre.test:7400%wwan0 --path fibre=centre.test:7400");
    let printed = within("crane", || fixture.run(&probe));
    assert_eq!(printed.matches("connect = \"10.9.0.2:").count(), 2, "{printed}");
}
