//! A request that nothing takes, at either end, is not dropped in silence.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::time::Duration;

use hawser_daemon::log::Event;
use hawser_daemon::monitor::Target;
use hawser_testkit::{eventually, reserve_address};

use super::{ask, receive, socket};
use crate::background::Background;
use crate::direct::{LONG, SlowLink, console, peer, start_end};
use crate::fixture::Fixture;
use crate::namespace::{rerun_in_namespaces, run, within};
use crate::test_network::CRANE;

fn entry(key: &str, address: SocketAddr) -> [String; 1] {
    [format!("[[peer.two_way]]\nname = 'plc'\n{key} = '{address}'\n{LONG}\n")]
}

#[test]
fn each_request_to_a_server_that_is_not_running_is_a_numbered_loss() {
    hawser_testkit::outlast_boot();
    let (fixture, [port, front, back]) = (Fixture::new(), [(); 3].map(|()| reserve_address()));
    let text = peer(CRANE, "console", 1, port, &entry("forward_to", back));
    let crane = start_end(&fixture, "crane.toml", CRANE, &text);
    let _console = console(&fixture, 1, port, &entry("listen", front));
    let client = socket(([127, 0, 0, 1], 0));
    client.connect(front).unwrap();
    let flow = ask(&client, &socket(back), b"before");
    // A process that another test is just starting holds a copy of the server's socket.
    let probe = socket(([127, 0, 0, 1], 0));
    probe.connect(back).unwrap();
    eventually("the server's port is closed", || {
        probe.send(b"probe").is_err_and(|it| it.kind() == ErrorKind::ConnectionRefused)
    });
    for _ in 0..3 {
        client.send(b"meanwhile").unwrap();
        crane.wait_for(|it| matches!(it, Event::Lost(_)));
    }
    assert_eq!(ask(&client, &socket(back), b"after"), flow);
}

/// That host sends the first few errors at once, and then limits them.
#[test]
fn a_request_that_another_host_refuses_raises_the_alarm() {
    let Some(()) = rerun_in_namespaces() else { return };
    hawser_testkit::outlast_boot();
    run("ip netns add plc
         ip link add name near type veth peer name far netns plc
         ip address add 10.9.0.1/24 dev near && ip address add fd09::1/64 dev near nodad
         ip -n plc address add 10.9.0.2/24 dev far && ip -n plc address add fd09::2/64 dev far nodad
         ip link set near up && ip -n plc link set far up");
    for back in ["10.9.0.2:7301", "[fd09::2]:7301"].map(|it| it.parse::<SocketAddr>().unwrap()) {
        let (fixture, [port, front]) = (Fixture::new(), [(); 2].map(|()| reserve_address()));
        let text = peer(CRANE, "console", 1, port, &entry("forward_to", back));
        let crane = start_end(&fixture, "crane.toml", CRANE, &text);
        let _console = console(&fixture, 1, port, &entry("listen", front));
        let client = socket(([127, 0, 0, 1], 0));
        client.connect(front).unwrap();
        let flow = ask(&client, &within("plc", || socket(back)), b"before");
        client.send(b"meanwhile").unwrap();
        crane.wait_for(
            |it| matches!(it, Event::Alarm { alarm, .. } if alarm.name() == "no_listener"),
        );
        let target = Target::local().unwrap().into_iter().find(|it| it.pid() == Some(crane.pid()));
        let is_raised = || target.as_ref().unwrap().get("/status").unwrap().contains("no_listener");
        eventually("the alarm is raised", is_raised);

        let server = within("plc", || socket(back));
        assert_eq!(ask(&client, &server, b"after"), flow);
        eventually("a reply arrives", || {
            server.send_to(b"reply", flow).unwrap();
            receive(&client).is_some()
        });
        eventually("the alarm ends", || !is_raised());
    }
}

#[test]
fn the_clients_port_stays_open_while_a_reload_replaces_the_connection() {
    hawser_testkit::outlast_boot();
    let (fixture, [port, front, back]) = (Fixture::new(), [(); 3].map(|()| reserve_address()));
    let (link, server) = (SlowLink::new(port, Duration::from_millis(50)), socket(back));
    let text = peer(CRANE, "console", 1, port, &entry("forward_to", back));
    let _crane = start_end(&fixture, "crane.toml", CRANE, &text);
    let console = console(&fixture, 1, link.address, &entry("listen", front));
    let [client, watcher] = [(); 2].map(|()| socket(([127, 0, 0, 1], 0)));
    [&client, &watcher].iter().for_each(|it| it.connect(front).unwrap());
    ask(&client, &server, b"before");

    let (refusal, refusals) = std::sync::mpsc::channel();
    let sending = Background::repeat(move || {
        watcher.send(b"meanwhile").map_err(|error| refusal.send(error)).ok();
        std::thread::sleep(Duration::from_millis(2));
    });
    fixture.edit("console-1.toml", "\nrole =", "\nkeep_alive = '200ms'\nrole =");
    console.reload().unwrap();
    drop(sending);
    assert_eq!(refusals.try_iter().count(), 0);
    ask(&client, &server, b"after");
}
