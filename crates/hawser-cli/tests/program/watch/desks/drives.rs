//! What the hosts and the desk say of a drive whose connections each look sound.

use hawser_daemon::log::Event;

use super::*;

/// Each stream of a peer that has this trouble.
fn troubled(address: &str, name: &str, trouble: Fault) -> Vec<String> {
    let streams = peer(address, name).streams.into_iter();
    streams.filter(|it| it.alerts().any(|it| it == trouble)).map(|it| it.name).collect()
}

impl Port {
    fn expect_listed(&self, host: usize, words: &str) {
        let list = format!("desk list --pid {}", self.hosts[host].pid());
        eventually(words, || {
            let output = self.fixture.command(&list).output().unwrap();
            String::from_utf8_lossy(&output.stdout).contains(words)
        });
    }
}

#[test]
fn a_crane_is_not_good_while_its_drivers_player_reads_nothing() {
    let Some(mut port) = Port::start() else { return };
    port.player = None;
    hawser_testkit::await_closed(7410);
    let stuck = UdpSocket::bind("127.0.0.1:7410").unwrap();
    rustix::net::sockopt::set_socket_recv_buffer_size(&stuck, 4_096).unwrap();
    port.expect_desk_gets_nothing(NORTH_1);
    eventually("only the picture has the trouble", || {
        troubled(NORTH_1, CRANE, Fault::DeskGetsNothing) == ["video"]
    });
    drop(stuck);
    hawser_testkit::await_closed(7410);
    port.player = Some(application("127.0.0.1:7410"));
    port.expect_good(NORTH_1);
    port.hosts[0].wait_for(|it| {
        matches!(it, Event::Incident(it) if it.gap_ms > 1_000 && it.desk.as_deref() == Some("desk-0001"))
    });
}

#[test]
fn a_desk_has_the_misses_of_its_commands_at_the_crane() {
    let Some(_port) = Port::start() else { return };
    let joystick = UdpSocket::bind("127.0.0.1:0").unwrap();
    let _driver = Background::repeat(move || {
        joystick.send_to(b"left", "127.0.0.1:7412").unwrap();
        thread::sleep(Duration::from_millis(10));
    });
    eventually("they are missed, and the picture less so", || {
        let streams = peer(DESK_1, "north-1").streams;
        let missed = |name| streams.iter().find(|it| it.name == name).unwrap().miss_ratio;
        missed("commands") > missed("video") + 0.1
    });
}

#[test]
fn a_crane_that_leaves_its_driver_behind_is_not_good() {
    let centres = "hosts = { north-1 = \"1\" }\n[centre.south]\nhosts = { north-2 = \"2\" }";
    let inventory = INVENTORY
        .replace("port_step", "centres = [\"north\"], port_step")
        .replace("hosts = { north-1 = \"1\", north-2 = \"2\" }", centres);
    let Some(port) = Port::of(&inventory) else { return };
    port.hosts[0].signal(Signal::KILL);
    eventually("the standby has it", || peer(NORTH_2, CRANE).is_connected());
    port.expect_desk_gets_nothing(NORTH_2);
}

#[test]
fn a_crane_whose_driver_has_restarted_is_not_good_until_somebody_sees_to_that() {
    let Some(mut port) = Port::start() else { return };
    port.expect_good(NORTH_1);
    port.desks[0].signal(Signal::KILL);
    eventually("it has ended", || !peer(NORTH_1, "desk-0001").link_up);
    port.desks[0] = port.fixture.start("endpoint fleet/desks/desk-0001.toml");
    port.expect_listed(0, "desk-0001 has no crane\n");
    port.expect_desk_gets_nothing(NORTH_1);
    // The crane's host hears of this only from the desk.
    port.expect_listed(1, "desk-0001 has no crane\n");
    port.confirm("desk release desk-0001", 1);
    port.expect_good(NORTH_1);
}

#[test]
fn a_desk_that_waits_for_its_stopped_host_says_so() {
    let Some(mut port) = Port::of(&INVENTORY.replace("standby =", "# standby =")) else { return };
    port.expect_listed(1, "desk-0001 has a crane at another host");
    port.hosts[0].stop(Signal::TERM);
    port.expect_listed(1, "desk-0001 waits to control crane-0001");
    eventually("it has an outage", || troubled(DESK_1, "north-1", Fault::Down).len() == 4);
    let page = DESK_1.parse::<Target>().unwrap().get("/metrics").unwrap();
    let named = page.lines().filter(|it| it.contains("north-1") && it.contains("trouble=\"down\""));
    assert!(named.clone().count() == 2 && !named.collect::<String>().contains("switchboard"));
}

#[test]
fn a_released_crane_with_a_watcher_raises_no_alert_at_its_hosts() {
    let Some(port) = Port::start() else { return };
    port.confirm(&format!("desk watch desk-0001 {CRANE}"), 0);
    port.confirm(&format!("release {CRANE}"), 0);
    port.desks[0].wait_for(|it| matches!(it, Event::Black { .. }));
    let is_released =
        |host| Some(peer(host, CRANE)).is_some_and(|it| it.standing_by && it.controller.is_none());
    eventually("both know", || [NORTH_1, NORTH_2].into_iter().all(is_released));
    for host in [NORTH_1, NORTH_2].repeat(10) {
        thread::sleep(Duration::from_millis(100));
        assert_eq!(troubled(host, CRANE, Fault::DeskGetsNothing), [""; 0]);
    }
    let control = format!("desk control desk-0001 {CRANE} --pid {}", port.hosts[0].pid());
    eventually("it names the remedy", || {
        let output = port.fixture.command(&control).output().unwrap();
        String::from_utf8_lossy(&output.stderr).contains("run `hawser take`")
    });
}
