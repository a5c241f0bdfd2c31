//! A receive gateway at which nothing listens.

use std::net::UdpSocket;

use hawser_daemon::log::{Event, Line};
use hawser_testkit::{eventually, reserve_address};
use rustix::process::Signal;

use crate::direct::{LONG, peer, sends, start_end, write_end};
use crate::fixture::Fixture;
use crate::namespace::{rerun_in_namespaces, run};
use crate::test_network::{CONSOLE, CRANE};

const COUNT: u64 = 300;

/// Sends messages to a crane whose gateway is `output`, and returns the numbers that its log calls lost.
fn reported_as_lost(fixture: &Fixture, output: &str) -> Vec<u64> {
    let [port, input] = [(); 2].map(|()| reserve_address());
    let stream = format!("[[peer.receive]]\nname = 'video'\ngateway = '{output}'\n{LONG}\n");
    write_end(fixture, "crane.toml", CRANE, &peer(CRANE, "console", 1, port, &[stream]));
    let _crane = fixture.start_logging("endpoint crane.toml", "log");
    let text = peer(CONSOLE, "crane", 1, port, &[sends("video", input, LONG)]);
    let console = start_end(fixture, "console.toml", CONSOLE, &text);
    console.wait_for(|it| matches!(it, Event::NewEpoch { .. }));
    let application = UdpSocket::bind("127.0.0.1:0").unwrap();
    for _ in 0..COUNT {
        application.send_to(b"up", input).unwrap();
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
    // A reload ends the epoch, and unlike a stop it waits for a crane that a busy machine holds up.
    fixture.edit("console.toml", "'video'", "'other'");
    console.signal(Signal::HUP);
    eventually("the epoch ends", || fixture.read("log").contains("epoch_ended"));
    let log = fixture.read("log");
    let events = log.lines().filter_map(|line| Some(line.parse::<Line>().ok()?.event));
    let lost = events.filter_map(|it| if let Event::Lost(it) = it { Some(it) } else { None });
    lost.flat_map(|it| it.first..it.first + it.count).collect()
}

#[test]
fn with_nothing_listening_each_message_is_a_numbered_loss() {
    let fixture = Fixture::new();
    let lost = reported_as_lost(&fixture, &reserve_address().to_string());
    assert_eq!(lost, Vec::from_iter(0..COUNT));
}

#[test]
fn with_nothing_listening_on_another_host_the_alarm_is_raised_and_no_loss_is_guessed() {
    let Some(()) = rerun_in_namespaces() else { return };
    run("ip netns add screen
         ip link add name near type veth peer name far netns screen
         ip address add 10.9.0.1/24 dev near && ip link set near up
         ip -n screen address add 10.9.0.2/24 dev far && ip -n screen link set far up");
    let fixture = Fixture::new();
    assert!(reported_as_lost(&fixture, "10.9.0.2:7301").is_empty());
    assert!(fixture.read("log").contains(r#""alarm":"no_listener""#));
    run("ip address add 10.9.0.5/24 dev near");
    for own in ["10.9.0.1:7301", "10.9.0.5:7301"] {
        assert_eq!(reported_as_lost(&Fixture::new(), own), Vec::from_iter(0..COUNT), "{own}");
    }
}
