//! What the processes serve.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self, UnixListener, UnixStream};
use std::process::Command;
use std::time::Duration;
use std::{fs, thread};

use hawser_daemon::monitor::Target;
use hawser_testkit::{TIMEOUT, reserve_ports};
use rustix::process::Uid;
use rustix::thread::set_thread_res_uid;

use super::{MONITORING, endpoint_status, eventually, output, traffic};
use crate::fixture::{Fixture, Program};
use crate::incidents::site::{Link, Site};
use crate::quickstart::{FIBRE, Quickstart, RECEIVER, SENDER};

fn samples(page: &str) -> impl Iterator<Item = (&str, f64)> {
    let samples = page.lines().filter(|line| !line.starts_with('#'));
    samples.map(|line| line.rsplit_once(' ').unwrap()).map(|it| (it.0, it.1.parse().unwrap()))
}

/// The sum of the series that start so.
fn sum(target: &Target, start: &str) -> f64 {
    let page = target.get("/metrics").unwrap();
    samples(&page).filter(|(series, _)| series.starts_with(start)).map(|(_, value)| value).sum()
}

#[test]
fn received_and_lost_add_up_to_sent_across_a_blackout() {
    let quickstart = Quickstart::new();
    let mut services = quickstart.start();
    let [sender, receiver] = [SENDER, RECEIVER].map(|end| quickstart.target(end));
    let sent = || sum(&sender, "hawser_stream_sent_messages_total");
    let outcome = |outcome| sum(&receiver, &format!("hawser_messages_total{{outcome=\"{outcome}"));
    let traffic = traffic(&quickstart);
    eventually("messages come", || (outcome("received") > 100.0).then_some(()));

    services.relays.clear();
    let before = sent();
    eventually("messages are sent into the dark", || (sent() > before + 100.0).then_some(()));
    services.relays.push(quickstart.start_relay("5g"));
    eventually("they are reported lost", || (outcome("lost") > 0.0).then_some(()));
    drop(traffic);

    let delivered = || outcome("received");
    eventually("every message is accounted for", || {
        let accounted =
            [sum(&receiver, "hawser_stream_messages_total"), delivered() + outcome("lost")];
        let timed = sum(&receiver, "hawser_delay_seconds_bucket{le=\"0.06\"}");
        (accounted == [sent(); 2] && timed == delivered()).then_some(())
    });
}

#[test]
fn the_time_for_which_a_peer_was_dead_shows_at_the_end_that_survives() {
    let quickstart = Quickstart::new();
    let _relay = quickstart.start_relay("fibre");
    let start = |end| quickstart.fixture.start(&format!("endpoint {end}.toml"));
    for (offset, survivor, victim) in
        [(SENDER, "sender", "receiver"), (RECEIVER, "receiver", "sender")]
    {
        let (_survivor, first, target) =
            (start(survivor), start(victim), quickstart.target(offset));
        let seconds = |state| sum(&target, &format!("hawser_state_seconds_total{{state=\"{state}"));
        eventually("it is up", || (seconds("up") > 0.0).then_some(()));
        let down_before = seconds("down");
        drop(first);
        // Nobody looks meanwhile, as between two scrapes.
        thread::sleep(Duration::from_secs(2));
        let _second = start(victim);
        eventually("it is up again", || (sum(&target, "hawser_peer_up") > 0.0).then_some(()));
        assert!(seconds("down") - down_before > 1.0);
        assert!(sum(&target, "hawser_stream_miss_ratio") > 0.01);
    }
}

#[test]
fn promtool_finds_no_fault_and_the_list_has_every_metric() {
    let quickstart = Quickstart::new();
    let _services = quickstart.start();
    let _traffic = traffic(&quickstart);
    eventually("messages come", || {
        (endpoint_status(&quickstart.target(RECEIVER)).messages.received > 0).then_some(())
    });
    let mut served = BTreeSet::new();
    for offset in [SENDER, RECEIVER, FIBRE] {
        let page = quickstart.target(offset).get("/metrics").unwrap();
        quickstart.fixture.write("page", &page);
        let input = File::open(quickstart.fixture.path("page")).unwrap();
        output(Command::new("promtool").args(["check", "metrics"]).stdin(input));
        served.extend(page.lines().filter_map(|it| Some(it.strip_prefix("# HELP ")?.to_owned())));
    }
    let listed = fs::read_to_string(format!("{MONITORING}/metrics.txt")).unwrap();
    served.retain(|line| !listed.lines().any(|it| it == line));
    assert!(
        served.is_empty(),
        "monitoring/metrics.txt lacks:\n{}",
        Vec::from_iter(served).join("\n")
    );
}

#[test]
fn each_peer_beyond_the_worst_adds_eleven_series() {
    let (fixture, port) = (Fixture::new(), reserve_ports());
    fixture.run("keygen own.key");
    let (key, peer) = (fixture.read("own.key"), fixture.run("keygen other.key"));
    let (key, peer) = (key.trim(), peer.trim());
    // It swallows their calls.
    let _far_end = UdpSocket::bind(("127.0.0.1", port)).unwrap();
    let path =
        |name| format!(r#"{{ name = "{name}", rate = "1Mbit/s", connect = "127.0.0.1:{port}" }}"#);
    let paths = ["fibre", "5g", "microwave"].map(path).join(", ");
    let crane = |id| {
        format!(
            "[[peer]]\nname = 'crane-{id}'\nrole = 'responder'\nid = {id}\nkey = '{key}'\n\
             public_key = '{peer}'\npath = [{paths}]\n\
             receive = [{{ name = 'video', gateway = '127.0.0.1:{port}', framed = true }}]\n"
        )
    };
    let [few, many] = [40, 4_000].map(|count| {
        let peers: String = (0..count).map(crane).collect();
        fixture
            .write("centre.toml", &format!("threads = 2\nmetrics = '127.0.0.1:{port}'\n{peers}"));
        let _centre = fixture.start("endpoint centre.toml");
        let target: Target = format!("127.0.0.1:{port}").parse().unwrap();
        let every = eventually("it answers", || target.get("/metrics?peers=9999").ok());
        assert_eq!(every.matches("\nhawser_stream_miss_ratio").count(), count);
        let page = eventually("it answers", || target.get("/metrics").ok());
        assert!(page.contains(&format!("hawser_troubled_streams{{trouble=\"down\"}} {count}\n")));
        let of_cranes = samples(&page).filter(|it| it.0.starts_with("hawser_crane_")).count();
        assert_eq!(of_cranes, 11 * count);
        samples(&page).count() - of_cranes
    });
    assert!(many == few && many < 1_500, "{few} series, and then {many}");
}

#[test]
fn the_receipts_of_a_lossy_hop_are_counted_in_both_directions() {
    let site = Site::start([[Link { delay_ms: 2, loss: 0.05 }; 2]; 3], [500, 500]);
    for direction in ["send", "receive"] {
        let series = format!("hawser_path_hop_receipts_total{{direction=\"{direction}");
        eventually(&series, || (sum(&site.quickstart.target(SENDER), &series) > 0.0).then_some(()));
    }
}

#[test]
fn a_given_port_must_be_had_but_the_default_gives_way() {
    let Quickstart { fixture, port } = Quickstart::new();
    let _taken = TcpListener::bind(("127.0.0.1", port + FIBRE)).unwrap();
    fixture.refuses("relay relay-fibre.toml", &["metrics", "choose another port"]);
    let _both = ["fibre", "5g"].map(|path| {
        fixture.edit(&format!("relay-{path}.toml"), "\nmetrics", "\n#metrics");
        fixture.start(&format!("relay relay-{path}.toml"))
    });
}

#[test]
fn the_network_can_neither_drain_a_relay_nor_hold_its_door() {
    let Quickstart { fixture, port } = Quickstart::new();
    let _relay = fixture.start("relay relay-fibre.toml");
    let call = || TcpStream::connect(("127.0.0.1", port + FIBRE)).unwrap();
    let target: Target = format!("127.0.0.1:{}", port + FIBRE).parse().unwrap();
    assert!(target.set_draining(true).unwrap_err().to_string().starts_with("only root"));

    for junk in
        [&b"\xff\x00\r\n\r\n"[..], &[b'a'; 20_000], b"GET /metrics?peers=-1 HTTP/1.1\r\n\r\n"]
    {
        // It may hang up before it has all of it.
        call().write_all(junk).ok();
    }
    for mut idler in [(); 40].map(|()| call()) {
        idler.set_read_timeout(Some(TIMEOUT)).unwrap();
        assert_eq!(idler.read(&mut [0]).unwrap(), 0);
    }
    assert_eq!(eventually("it answers again", || target.get("/ready").ok()), "ok\n");
}

#[test]
fn idle_connections_keep_out_neither_a_health_check_nor_the_operator() {
    let quickstart = Quickstart::new();
    let relay = quickstart.start_relay("fibre");
    let sockets = fs::read_to_string("/proc/thread-self/net/unix").unwrap();
    let prefix = format!("hawser/{}-", relay.pid());
    let name = sockets.split(['@', '\n']).find(|name| name.starts_with(&prefix)).unwrap();
    let local = net::SocketAddr::from_abstract_name(name).unwrap();
    let connect = || {
        // Only root can become another user. Anybody else tests with connections of their own.
        set_thread_res_uid(None, Uid::from_raw(65_534), None).ok();
        let tcp = || TcpStream::connect(quickstart.address(FIBRE)).unwrap();
        [(); 100].map(|()| (tcp(), UnixStream::connect_addr(&local).unwrap()))
    };
    let _idle = thread::scope(|scope| scope.spawn(connect).join().unwrap());

    assert_eq!(quickstart.target(FIBRE).get("/health").unwrap(), "ok\n");
    quickstart.fixture.run(&format!("drain {}", quickstart.address(FIBRE)));
}

#[test]
fn another_user_who_poses_as_the_relay_cannot_stop_a_drain() {
    let quickstart = Quickstart::new();
    let _relay = quickstart.start_relay("fibre");
    let (target, listen) = (quickstart.target(FIBRE), quickstart.address(FIBRE));
    let answer = format!("HTTP/1.1 200 OK\r\n\r\n{}", target.get("/status").unwrap());
    let pose = || {
        // The call also succeeds for user 65534 itself, who would then be the relay's own user.
        rustix::process::geteuid().is_root().then_some(())?;
        set_thread_res_uid(None, Uid::from_raw(65_534), None).ok()?;
        let [copy, full] = ["hawser/1-copy", "hawser/2-full"].map(|name| {
            UnixListener::bind_addr(&net::SocketAddr::from_abstract_name(name).unwrap()).unwrap()
        });
        // With this backlog, the one waiting connection makes every later `connect` block.
        socket2::SockRef::from(&full).listen(0).unwrap();
        Some((copy, UnixStream::connect_addr(&full.local_addr().unwrap()).unwrap(), full))
    };
    let Some((copy, _waiting, _full)) = thread::scope(|scope| scope.spawn(pose).join().unwrap())
    else {
        return hawser_testkit::skip("only root can become another user");
    };
    thread::spawn(move || {
        for mut client in copy.incoming().flatten() {
            client.read(&mut [0; 999]).and_then(|_| client.write_all(answer.as_bytes())).ok();
        }
    });

    Program(quickstart.fixture.command(&format!("drain {listen}")).spawn().unwrap()).finish();
    assert_eq!(target.get("/ready").unwrap_err().to_string(), "not ready");
}

#[test]
fn a_relay_on_any_kind_of_address_can_be_drained() {
    let Quickstart { fixture, port } = Quickstart::new();
    let (file, port) = (fixture.read("relay-fibre.toml"), port + FIBRE);
    for ip in ["0.0.0.0", "[::]", "[::1]"] {
        fixture.write("relay.toml", &file.replacen("127.0.0.1", ip, 1));
        let _relay = fixture.start("relay relay.toml");
        fixture.run(&format!("drain {ip}:{port}"));
    }
}
