//! An application on another host, which does not answer ARP for a while.

use std::collections::BTreeSet;
use std::net::UdpSocket;
use std::thread::sleep;
use std::time::Duration;

use hawser_daemon::log::{Event, Line};
use hawser_testkit::{eventually, reserve_address};
use rustix::process::Signal;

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

/// The link is slow, so the gateway's socket has unsent datagrams for a while after each burst.
#[test]
fn a_dead_neighbour_with_the_same_address_on_another_link_costs_no_message() {
    let Some(()) = rerun_in_namespaces() else { return };
    hawser_testkit::outlast_boot();
    run("ip netns add plc
         ip link add name near type veth peer name far netns plc
         ip address add 10.9.0.1/24 dev near && ip link set near up && ip -n plc link set far up
         ip -n plc address add 10.9.0.2/24 dev far
         tc qdisc add dev near root tbf rate 200kbit burst 2k latency 10s
         ip link add name modem type veth peer name dead
         ip link set modem up && ip link set dead up
         ip ntable change name arp_cache dev modem retrans 100000
         ip route add 10.8.0.0/24 via 10.9.0.2 dev modem onlink");
    UdpSocket::bind("0.0.0.0:0").unwrap().send_to(b"anybody?", "10.8.0.1:9").unwrap();
    let plc = within("plc", || UdpSocket::bind("0.0.0.0:7301").unwrap());
    plc.set_read_timeout(Some(hawser_testkit::TIMEOUT)).unwrap();
    let (fixture, [port, front]) = (Fixture::new(), [(); 2].map(|()| reserve_address()));
    let entry =
        |kind, to| [format!("[[peer.{kind}]]\ngateway = '{to}'\nname = 'plc'\ndeadline = '5s'\n")];
    let text = peer(CRANE, "console", 1, port, &entry("receive", "10.9.0.2:7301".to_owned()));
    write_end(&fixture, "crane.toml", CRANE, &text);
    let _crane = fixture.start_logging("endpoint crane.toml", "log");
    let text = peer(CONSOLE, "crane", 1, port, &entry("send", front.to_string()));
    let console = start_end(&fixture, "console.toml", CONSOLE, &text);
    console.wait_for(|it| matches!(it, Event::NewEpoch { .. }));

    let client = UdpSocket::bind("127.0.0.1:0").unwrap();
    for _ in 0..30 {
        client.send_to(&[0; 1_000], front).unwrap();
        sleep(Duration::from_millis(10));
    }
    (0..30).for_each(|_| _ = plc.recv(&mut [0; 8]).expect("each message arrives"));
    sleep(DEADLINE);
    let log = fixture.read("log");
    let mut lines = log.lines().filter_map(|it| it.parse::<Line>().ok());
    assert!(!lines.any(|it| matches!(it.event, Event::Lost(_))), "{log}");
}

#[test]
fn a_two_way_end_that_stops_names_the_request_that_still_waits() {
    let Some(()) = rerun_in_namespaces() else { return };
    hawser_testkit::outlast_boot();
    run("ip link add name near type veth peer name far
         ip address add 10.9.0.1/24 dev near && ip link set near up && ip link set far up
         ip ntable change name arp_cache dev near retrans 100000");
    let (fixture, [port, front]) = (Fixture::new(), [(); 2].map(|()| reserve_address()));
    let entry = |keys: &str| [format!("[[peer.two_way]]\n{keys}\nname = 'plc'\ndeadline = '5s'\n")];
    let text = peer(CRANE, "console", 1, port, &entry("forward_to = '10.9.0.2:7301'"));
    write_end(&fixture, "crane.toml", CRANE, &text);
    let mut crane = fixture.start_logging("endpoint crane.toml", "log");
    let text = peer(CONSOLE, "crane", 1, port, &entry(&format!("listen = '{front}'")));
    let console = start_end(&fixture, "console.toml", CONSOLE, &text);
    console.wait_for(|it| matches!(it, Event::NewEpoch { .. }));

    let client = UdpSocket::bind("127.0.0.1:0").unwrap();
    let events = || {
        let log = fixture.read("log");
        Vec::from_iter(log.lines().filter_map(|it| Some(it.parse::<Line>().ok()?.event)))
    };
    eventually("a request is refused, because an earlier one waits", || {
        client.send_to(b"hoist", front).unwrap();
        sleep(Duration::from_millis(50));
        run("ip neighbour show dev near").contains("INCOMPLETE")
            && events().iter().any(|it| matches!(it, Event::Lost(_)))
    });
    crane.stop(Signal::TERM);
    assert!(events().iter().any(|it| matches!(it, Event::Late(_))), "no request is named as late");
}
