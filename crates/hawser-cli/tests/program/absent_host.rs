//! An application on another host, which does not answer ARP for a while.

use std::collections::BTreeSet;
use std::net::UdpSocket;
use std::thread::sleep;
use std::time::Duration;

use hawser_daemon::log::{Event, Line};
use hawser_testkit::{eventually, reserve_address};

use crate::direct::{peer, start_end, write_end};
use crate::fixture::Fixture;
use crate::namespace::{rerun_in_namespaces, run, within};
use crate::test_network::{CONSOLE, CRANE};

const DEADLINE: Duration = Duration::from_millis(500);

/// The kernel holds a datagram for three seconds. The host is back once before that, and once after.
fn expect_no_silent_failure(at_console: &str, at_crane: &str) {
    let Some(()) = rerun_in_namespaces() else { return };
    hawser_testkit::outlast_boot();
    run("ip netns add plc
         ip link add name near type veth peer name far netns plc
         ip address add 10.9.0.1/24 dev near && ip link set near up && ip -n plc link set far up");
    let plc = within("plc", || UdpSocket::bind("0.0.0.0:7301").unwrap());
    plc.set_nonblocking(true).unwrap();
    let (fixture, [port, front]) = (Fixture::new(), [(); 2].map(|()| reserve_address()));
    let entry = |keys: String| [format!("{keys}\nname = 'plc'\ndeadline = '500ms'\n")];
    let text = peer(CRANE, "console", 1, port, &entry(format!("{at_crane} = '10.9.0.2:7301'")));
    write_end(&fixture, "crane.toml", CRANE, &text);
    let _crane = fixture.start_logging("endpoint crane.toml", "log");
    let text = peer(CONSOLE, "crane", 1, port, &entry(format!("{at_console} = '{front}'")));
    let console = start_end(&fixture, "console.toml", CONSOLE, &text);
    console.wait_for(|it| matches!(it, Event::NewEpoch { .. }));
    let client = UdpSocket::bind("127.0.0.1:0").unwrap();

    for (first, count) in [(0, 10), (10, 40)] {
        run("ip -n plc address flush dev far && ip neighbour flush dev near");
        for number in first..first + count {
            client.send_to(&u64::to_be_bytes(number), front).unwrap();
            sleep(Duration::from_millis(100));
        }
        sleep(DEADLINE);
        run("ip -n plc address add 10.9.0.2/24 dev far");
        let mut arrived = BTreeSet::new();
        eventually("each message has arrived and is named as late, or is named as lost", || {
            let mut bytes = [0; 8];
            while plc.recv(&mut bytes).is_ok() {
                arrived.insert(u64::from_be_bytes(bytes));
            }
            let (mut late, mut lost) = (BTreeSet::new(), BTreeSet::new());
            for line in fixture.read("log").lines().filter_map(|it| it.parse::<Line>().ok()) {
                match line.event {
                    Event::Late(it) => late.extend(it.first..it.first + it.count),
                    Event::Lost(it) => lost.extend(it.first..it.first + it.count),
                    _ => {}
                }
            }
            (first..first + count).all(|it| {
                if arrived.contains(&it) { late.contains(&it) } else { lost.contains(&it) }
            })
        });
    }
}

#[test]
fn no_message_waits_for_a_gateways_host_in_silence() {
    expect_no_silent_failure("[[peer.send]]\ngateway", "[[peer.receive]]\ngateway");
}

#[test]
fn no_request_waits_for_a_servers_host_in_silence() {
    expect_no_silent_failure("[[peer.two_way]]\nlisten", "[[peer.two_way]]\nforward_to");
}
