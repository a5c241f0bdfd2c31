//! Gateways with `rtp = true`, between plain sockets and between real cameras and players.

use std::net::{SocketAddr, UdpSocket};
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use hawser_daemon::log::Event;
use hawser_daemon::monitor::Target;
use hawser_testkit::{TIMEOUT, eventually, reserve_address};
use rustix::process::Signal;

use crate::background::Background;
use crate::direct::{LONG, peer, sends, start_end, write_end};
use crate::docs::blocks;
use crate::fixture::{Fixture, Program, Service};
use crate::namespace::{rerun_in_namespaces, run};
use crate::support::manual::Page;
use crate::test_network::{CONSOLE, CRANE};

const PAGE: Page = Page("docs/cameras.md");
const RTP: &[u8] = b"\x80\x60\0\x01\0\0\0\0SSRCpicture";
const SENDER_REPORT: &[u8] = b"\x80\xc8\0\x06SSRCtwenty bytes of time";
const RECEIVER_REPORT: &[u8] = b"\x80\xc9\0\x01PLAY";

/// The two ends of the manual's stream, with these keys added. The camera sends to port 5000, and the player reads 6000.
struct Ends {
    fixture: Fixture,
    crane: Service,
}

impl Ends {
    fn new(crane_keys: &str, centre_keys: &str) -> Self {
        let (fixture, port) = (Fixture::new(), reserve_address());
        let stream = sends("video", local(5000), &format!("rtp = true\n{LONG}\n{crane_keys}"));
        let crane =
            start_end(&fixture, "crane.toml", CRANE, &peer(CRANE, "centre", 1, port, &[stream]));
        let stream = sends("video", local(6000), &format!("rtp = true\n{LONG}\n{centre_keys}"));
        let stream = stream.replace("peer.send", "peer.receive");
        write_end(&fixture, "centre.toml", CONSOLE, &peer(CONSOLE, "crane", 1, port, &[stream]));
        Self { fixture, crane }
    }

    /// Returns when both its streams have an epoch.
    fn start_centre(&self) -> Service {
        let centre = self.fixture.start("endpoint centre.toml");
        for end in [&centre, &centre, &self.crane, &self.crane] {
            end.wait_for(|it| matches!(it, Event::NewEpoch { .. }));
        }
        centre
    }

    fn spawn(&self, command: &str) -> Program {
        let mut shell = Command::new("sh");
        shell.args(["-c", &format!("exec {command}")]).current_dir(self.fixture.path(""));
        Program(shell.spawn().unwrap())
    }
}

fn local(port: u16) -> SocketAddr {
    ([127, 0, 0, 1], port).into()
}

fn socket(port: u16) -> UdpSocket {
    let socket = UdpSocket::bind(local(port)).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    socket
}

fn next(socket: &UdpSocket) -> (Vec<u8>, SocketAddr) {
    let mut bytes = [0; 200];
    let (len, from) = socket.recv_from(&mut bytes).unwrap();
    (bytes[..len].to_vec(), from)
}

fn keep_sending(packet: &'static [u8], port: u16) -> Background {
    let socket = socket(0);
    Background::repeat(move || {
        socket.send_to(packet, local(port)).unwrap();
        thread::sleep(Duration::from_millis(10));
    })
}

/// Reads a request for a keyframe, and returns its number.
fn request(camera: &UdpSocket) -> u8 {
    let (packet, _) = next(camera);
    assert_eq!((&packet[28..32], &packet[40..44]), (&b"\x84\xce\0\x04"[..], &b"SSRC"[..]));
    assert_eq!((&packet[48..52], &packet[56..]), (&b"\x81\xce\0\x02"[..], &b"SSRC"[..]));
    packet[44]
}

#[test]
fn rtcp_goes_both_ways_and_each_new_epoch_or_player_asks_for_a_keyframe() {
    let Some(()) = rerun_in_namespaces() else { return };
    // The camera has a port for RTCP, or sends it with its RTP.
    for port in [5001, 5000] {
        let ends = Ends::new("", "");
        let (centre, camera, player) = (ends.start_centre(), socket(0), socket(6001));
        let _pictures = keep_sending(RTP, 5000);
        camera.send_to(SENDER_REPORT, local(port)).unwrap();
        let first = request(&camera);

        let (report, gateway) = next(&player);
        assert_eq!(report, SENDER_REPORT);
        socket(0).send_to(b"\x80\xc9\0\x01ELSE", gateway).unwrap();
        player.send_to(b"not RTCP", gateway).unwrap();
        player.send_to(RECEIVER_REPORT, gateway).unwrap();
        assert_eq!(next(&camera), (RECEIVER_REPORT.to_vec(), local(port)));

        centre.wait_for(|it| matches!(it, Event::Lost(_)));
        let screen = socket(6000);
        assert_eq!(request(&camera), first.wrapping_add(1));
        assert_eq!(next(&screen).0, RTP);

        drop(centre);
        let _centre = ends.start_centre();
        assert_eq!(request(&camera), first.wrapping_add(2));
    }
}

#[test]
fn stated_rtcp_ports_work_after_a_reload_and_a_flood_of_requests_is_spaced() {
    let Some(()) = rerun_in_namespaces() else { return };
    let ends = Ends::new("", "rtcp_gateway = '127.0.0.1:6005'");
    ends.fixture.edit("crane.toml", "rtp = true", "rtp = true\nrtcp_gateway = '127.0.0.1:5005'");
    ends.crane.reload().unwrap();
    let (camera, _screen, _pictures) = (socket(5005), socket(6000), keep_sending(RTP, 5000));
    let centre = ends.start_centre();
    request(&camera);
    socket(0).send_to(RECEIVER_REPORT, local(6005)).unwrap();
    assert_eq!(next(&camera).0, RECEIVER_REPORT);

    // To an end that knows nothing of RTP, it is a stream on which an empty message asks for a keyframe.
    drop(centre);
    let back = sends("video.rtcp", local(6005), LONG);
    ends.fixture.edit("centre.toml", "rtcp_gateway = '127.0.0.1:6005'", &back);
    ends.fixture.edit("centre.toml", "rtp = true", "");
    let (began, _centre) = (Instant::now(), ends.start_centre());
    let _flood = keep_sending(b"", 6005);
    (0..3).for_each(|_| _ = request(&camera));
    assert!(began.elapsed() >= Duration::from_millis(500));
}

#[test]
fn each_source_of_one_payload_type_is_asked_for_a_keyframe() {
    let Some(()) = rerun_in_namespaces() else { return };
    let (ends, camera) = (Ends::new("rtcp_gateway = '127.0.0.1:5005'", ""), socket(5005));
    ends.crane.signal(Signal::STOP);
    let pictures = [RTP, b"\x80\x60\0\x01\0\0\0\0TINYpicture"];
    pictures.iter().for_each(|it| _ = camera.send_to(it, local(5000)).unwrap());
    ends.crane.signal(Signal::CONT);
    let _centre = ends.start_centre();
    let mut asked = [(); 2].map(|()| next(&camera).0[56..].to_vec());
    asked.sort();
    assert_eq!(asked, [b"SSRC", b"TINY"]);
}

#[test]
fn a_request_for_a_keyframe_that_is_lost_still_has_the_camera_asked() {
    let Some(()) = rerun_in_namespaces() else { return };
    let back = sends("video.rtcp", local(6005), "deadline = '100ms'");
    let ends = Ends::new("rtcp_gateway = '127.0.0.1:5005'", "");
    ends.fixture.edit("centre.toml", "rtp = true", "");
    ends.fixture.edit("centre.toml", LONG, &format!("{LONG}\n{back}"));
    let (camera, _pictures) = (socket(5005), keep_sending(RTP, 5000));
    let _centre = ends.start_centre();
    let first = request(&camera);
    ends.crane.signal(Signal::STOP);
    socket(0).send_to(b"", local(6005)).unwrap();
    // It runs out meanwhile.
    thread::sleep(Duration::from_millis(500));
    ends.crane.signal(Signal::CONT);
    assert_eq!(request(&camera), first.wrapping_add(1));
}

#[test]
fn a_reload_keeps_the_socket_of_the_second_port() {
    let Some(()) = rerun_in_namespaces() else { return };
    let ends = Ends::new("", "");
    let inode = || {
        let table = std::fs::read_to_string("/proc/net/udp").unwrap();
        let mut rows = table.lines().map(|it| Vec::from_iter(it.split_whitespace()));
        rows.find(|it| it[1].ends_with(&format!(":{:04X}", 5001))).unwrap()[9].to_owned()
    };
    let before = inode();
    ends.fixture.edit("crane.toml", "rtp = true", "rtp = true\npriority = 'low'");
    ends.crane.reload().unwrap();
    assert_eq!(inode(), before);
    let (_centre, player) = (ends.start_centre(), socket(6001));
    socket(0).send_to(SENDER_REPORT, local(5001)).unwrap();
    assert_eq!(next(&player).0, SENDER_REPORT);
}

#[test]
fn a_camera_that_sends_only_reports_is_silent_at_both_ends_until_it_comes_back() {
    let Some(()) = rerun_in_namespaces() else { return };
    let ends = Ends::new("silent_after = '300ms'", "silent_after = '300ms'");
    let (_reports, _screen) =
        ([5000, 5001].map(|it| keep_sending(SENDER_REPORT, it)), socket(6000));
    let centre = ends.fixture.start("endpoint centre.toml");
    let is_silent = |end: &Service| {
        let target = Target::local().unwrap().into_iter().find(|it| it.pid() == Some(end.pid()));
        target.and_then(|it| it.get("/status").ok()).map(|it| it.contains("\"silent\""))
    };
    for end in [&ends.crane, &centre] {
        end.wait_for(|it| matches!(it, Event::Alarm { alarm, .. } if alarm.name() == "silent"));
        eventually("the status shows it", || is_silent(end) == Some(true));
    }
    let _pictures = keep_sending(RTP, 5000);
    eventually("the alarms end", || [&ends.crane, &centre].map(is_silent) == [Some(false); 2]);
}

#[test]
fn a_player_that_replaces_another_has_the_camera_asked_from_the_address_that_it_calls() {
    let Some(()) = rerun_in_namespaces() else { return };
    let ends = Ends::new("", "");
    ends.fixture.edit("crane.toml", "127.0.0.1:5000", "0.0.0.0:5002");
    ends.crane.reload().unwrap();
    let listen = || {
        let it = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::DGRAM, None).unwrap();
        it.set_reuse_address(true).and_then(|()| it.bind(&local(6000).into())).unwrap();
        it.set_read_timeout(Some(TIMEOUT)).unwrap();
        UdpSocket::from(it)
    };
    let (old, reports, camera) = (listen(), socket(6001), socket(0));
    let _running = (ends.start_centre(), keep_sending(RTP, 5002));
    camera.connect("127.0.0.2:5003").and_then(|()| camera.send(SENDER_REPORT)).unwrap();
    let first = request(&camera);
    // Another viewer, as of a camera that sends to a group.
    socket(0).send_to(RECEIVER_REPORT, local(5003)).unwrap();
    _ = [&reports, &reports, &old].map(next);
    let _new = listen();
    drop(old);
    assert_eq!(request(&camera), first.wrapping_add(1));
}

#[test]
fn each_player_that_joins_the_gateways_group_has_the_camera_asked() {
    let Some(()) = rerun_in_namespaces() else { return };
    run("ip link add lan up type veth peer far; ip link set far up
        ip address add 10.9.0.1/24 dev lan; ip address add fd09::1/64 dev lan nodad
        ip route add 224.0.0.0/4 dev lan; ip route add multicast ff15::/16 dev lan table local");
    for group in ["239.1.2.3:6000", "[ff15::123]:6000"] {
        let ends = Ends::new("rtcp_gateway = '127.0.0.1:5005'", "");
        ends.fixture.edit("centre.toml", "127.0.0.1:6000", group);
        let (camera, _pictures) = (socket(5005), keep_sending(RTP, 5000));
        let _centre = ends.start_centre();
        let join = || {
            let player = UdpSocket::bind("[::]:0").unwrap();
            match group.parse().unwrap() {
                SocketAddr::V4(it) => player.join_multicast_v4(it.ip(), &0.into()).unwrap(),
                SocketAddr::V6(it) => player.join_multicast_v6(it.ip(), 0).unwrap(),
            }
            player
        };
        let first = request(&camera);
        for players in 1..=3 {
            // The gateway counts the group's members five times a second, and must see that it has none.
            thread::sleep(Duration::from_secs(1));
            let _player = join();
            assert_eq!(request(&camera), first.wrapping_add(players));
        }
    }
}

#[test]
fn a_pause_of_the_service_is_no_silence_of_its_camera() {
    let Some(()) = rerun_in_namespaces() else { return };
    let ends = Ends::new("silent_after = '2s'", "");
    let (_screen, _centre) = (socket(6000), ends.start_centre());
    let began = Instant::now();
    socket(0).send_to(RTP, local(5000)).unwrap();
    thread::sleep(Duration::from_millis(200));
    ends.crane.signal(Signal::STOP);
    let ran = began.elapsed();
    thread::sleep(Duration::from_secs(3));
    let woke = Instant::now();
    ends.crane.signal(Signal::CONT);
    ends.crane.wait_for(|it| matches!(it, Event::Alarm { alarm, .. } if alarm.name() == "silent"));
    assert!(ran + woke.elapsed() > Duration::from_millis(1_500));
}

/// Its own keyframes are an hour apart, so a player gets a picture only if the gateway asks for one.
#[test]
fn the_manuals_gstreamer_camera_gives_a_late_ffmpeg_a_picture() {
    let Some(()) = rerun_in_namespaces() else { return };
    let ends = Ends::new("rtcp_gateway = '127.0.0.1:5005'", "");
    let centre = ends.start_centre();
    let camera = blocks(PAGE, "sh")[0];
    assert!(camera.contains("key-int-max=60"));
    let _camera = ends.spawn(&camera.replace("key-int-max=60", "key-int-max=108000"));
    centre.wait_for(|it| matches!(it, Event::Lost(numbers) if numbers.first > 100));
    ends.fixture.write("video.sdp", blocks(PAGE, "sdp")[0]);
    let input = "-v fatal -protocol_whitelist file,rtp,udp -i video.sdp";
    ends.spawn(&format!("ffmpeg {input} -frames:v 3 -f framemd5 frames")).finish();
    assert_eq!(ends.fixture.read("frames").lines().filter(|it| !it.starts_with('#')).count(), 3);
}

#[test]
fn mistakes_about_rtp_are_named() {
    let fixture = Fixture::new();
    let video = |keys| sends("video", local(5000), keys);
    let received = |text: String| text.replace("peer.send", "peer.receive");
    let neighbours = video("rtp = true") + &sends("audio", local(5001), "");
    for (streams, words) in [
        (neighbours.clone(), "127.0.0.1:5001 is also used"),
        (received(neighbours), "also sends to 127.0.0.1:5001"),
        (received(video("rtp = true\nframed = true")), "cannot read frames"),
        (
            received(video("rtp = true\nrtcp_gateway = '127.0.0.1:5001'")),
            "the player reads this port",
        ),
        (video("rtp = true\nrtcp_gateway = '127.0.0.1:5001'"), "the gateway's own port"),
        (video("rtcp_gateway = '127.0.0.1:5005'"), "`rtp = true`"),
        (sends("video", local(65535), "rtp = true"), "this port and the next"),
        (video("rtp = true\nrtcp_gateway = '[::1]:5005'"), "both be IPv4"),
        (video("silent_after = '1ms'"), "at least 100"),
    ] {
        write_end(&fixture, "end.toml", CRANE, &peer(CRANE, "centre", 1, local(7310), &[streams]));
        fixture.refuses("check end.toml", &[words]);
    }
}

#[test]
fn an_inventory_gives_each_crane_a_pair_of_ports() {
    let fixture = Fixture::new();
    let head = "tokens_expire = '2099-01-01'\ncentre.north.hosts.one = '1-17'\n[[pool]]\n\
        name = 'fibre'\nrate = '10Mbit/s'\nrelays = [{ numbers = '1', address = '10.1.0.1:7300' }]\n";
    let stream = blocks(PAGE, "toml")[1];
    fixture.write(
        "inventory.toml",
        &format!("{head}{stream}centre_rtcp_gateway_base = '127.0.0.1:9000'"),
    );
    fixture.run("fleet inventory.toml --out out");
    let both = "rtp = true, rtcp_gateway = \"127.0.0.1:PORT\", silent_after = \"1s\"";
    assert!(fixture.read("out/cranes/crane-0017.toml").contains(&both.replace("PORT", "5005")));
    let centre = format!("gateway = \"127.0.0.1:8034\", {}", both.replace("PORT", "9034"));
    assert!(fixture.read("out/centres/north/one.toml").contains(&centre));

    fixture.edit("inventory.toml", "9000", "8003");
    fixture.refuses(
        "fleet inventory.toml --out out",
        &["`video.rtcp` of crane-0001 would send that on"],
    );
    fixture.edit("inventory.toml", "rtp = true", "rtp = true\nport_step = 1");
    fixture.refuses("fleet inventory.toml --out out", &["stream[video].port_step", "two ports"]);
}
