//! Gateways at multicast and broadcast addresses.

use std::net::{SocketAddr, UdpSocket};
use std::time::Duration;

use hawser_testkit::{TIMEOUT, eventually, reserve_address};
use socket2::{Domain, Socket, Type};

use super::{Ends, Kind, ONE_WAY, TWO_WAY, lay_cable, network, socket_at_plc, switch_plc_on};
use crate::direct::{peer, sends, write_end};
use crate::fixture::Fixture;
use crate::namespace::run;
use crate::test_network::CRANE;

const GROUPS: [&str; 4] = ["239.1.1.1", "[ff15::1]", "10.9.0.255", "255.255.255.255"];
const FROM_NEAR: Kind = ["[[peer.send]]\ninterface = 'near'\ngateway", ONE_WAY[1]];

/// A socket of the group's family at the PLC's host, which hears the group and may send to it.
fn member(group: SocketAddr) -> UdpSocket {
    let socket = socket_at_plc(&format!(
        "{}:{}",
        if group.is_ipv4() { "0.0.0.0" } else { "[::]" },
        group.port()
    ));
    match group {
        SocketAddr::V6(group) => socket.join_multicast_v6(group.ip(), 0).unwrap(),
        SocketAddr::V4(group) if group.ip().is_multicast() => {
            socket.join_multicast_v4(group.ip(), &[10, 9, 0, 2].into()).unwrap()
        }
        SocketAddr::V4(_) => socket.set_broadcast(true).unwrap(),
    }
    socket
}

fn application() -> UdpSocket {
    let application = UdpSocket::bind("127.0.0.1:7301").unwrap();
    application.set_read_timeout(Some(Duration::from_millis(50))).unwrap();
    application
}

#[track_caller]
fn expect_carried(group: &str, application: &UdpSocket) {
    let camera = member(group.parse().unwrap());
    eventually(&format!("what is sent to {group} is carried"), || {
        camera.send_to(b"frame", group).ok();
        application.recv(&mut [0; 8]).is_ok_and(|len| len == 5)
    });
}

/// As on a crane, the default route leads away from the camera.
#[test]
fn a_gateway_takes_what_is_sent_to_its_group_also_on_an_interface_that_is_made_again() {
    let Some(()) = network() else { return };
    let plug_in = || {
        switch_plc_on();
        run("ip -n plc route add default dev far");
    };
    plug_in();
    run(
        "ip link add name modem up type veth peer name mast && ip link set dev mast up && ip route add default dev modem",
    );
    for group in GROUPS.map(|it| format!("{it}:7300")) {
        let kind = if group.contains("255") { ONE_WAY } else { FROM_NEAR };
        let (application, _ends) =
            (application(), Ends::start(kind, &group, "127.0.0.1:7301", "5s"));
        expect_carried(&group, &application);
        run("ip link delete near");
        lay_cable();
        plug_in();
        while application.recv(&mut []).is_ok() {}
        expect_carried(&group, &application);
    }
}

#[test]
fn a_reload_joins_a_group_beside_a_viewer_and_only_where_a_route_for_it_leads() {
    let Some(()) = network() else { return };
    switch_plc_on();
    run("ip -n plc route add default dev far && ip route add 239.0.0.0/8 dev near");
    let viewer = Socket::new(Domain::IPV4, Type::DGRAM, None).unwrap();
    viewer.set_reuse_address(true).unwrap();
    viewer.bind(&"239.1.1.1:7300".parse::<SocketAddr>().unwrap().into()).unwrap();
    let (application, ends) =
        (application(), Ends::start(ONE_WAY, "127.0.0.1:7299", "127.0.0.1:7301", "5s"));
    let memberships = || run("ip maddress").matches("239.1.1.1").count();
    ends.fixture.edit("console.toml", "127.0.0.1:7299", "[::ffff:239.1.1.1]:7300");
    ends.console.reload().unwrap();
    expect_carried("239.1.1.1:7300", &application);
    assert_eq!(memberships(), 1);
    ends.fixture.edit("console.toml", "[::ffff:239.1.1.1]:7300", "127.0.0.1:7299");
    ends.console.reload().unwrap();
    assert_eq!(memberships(), 0);
}

#[test]
fn a_gateway_sends_to_a_group_and_a_two_way_client_gets_a_members_reply() {
    let Some(()) = network() else { return };
    switch_plc_on();
    run("ip route add default dev near");
    eventually("the link is ready", || {
        run("ip -6 route show table local dev near").contains("ff00::/8")
    });
    for group in GROUPS.map(|it| format!("{it}:7301")) {
        for kind in [ONE_WAY, TWO_WAY] {
            let (member, ends) =
                (member(group.parse().unwrap()), Ends::towards(kind, &group, "5s"));
            member.set_read_timeout(Some(TIMEOUT)).unwrap();
            for (number, len) in [(0, 8), (1, 4_000)] {
                ends.send(number, len);
                let (received, gateway) = member.recv_from(&mut [0; 5_000]).expect(&group);
                assert_eq!(received, len);
                if kind == TWO_WAY {
                    member.send_to(b"here", gateway).unwrap();
                    assert_eq!(ends.client.recv(&mut [0; 8]).expect(&group), 4);
                }
            }
            assert!(ends.late_and_lost().iter().all(|it| it.is_empty()));
        }
    }
}

#[test]
fn a_group_that_cannot_work_is_refused_with_its_cause() {
    let fixture = Fixture::new();
    let streams = [sends("in", "[ff02::5]:7300".parse().unwrap(), "")];
    let text = peer(CRANE, "console", 1, reserve_address(), &streams);
    write_end(&fixture, "crane.toml", CRANE, &text);
    fixture.refuses("check crane.toml", &["gateway", "name its interface"]);
}

/// The echo would come before the second datagram, since that is sent only after the PLC has heard the first.
#[test]
fn a_group_that_is_carried_both_ways_sends_nothing_back_to_the_peer() {
    let Some(()) = network() else { return };
    switch_plc_on();
    run("ip route add default dev near && ip -n plc route add default dev far");
    eventually("the link is ready", || {
        run("ip -6 route show table local dev near").contains("ff00::/8")
    });
    for group in GROUPS.map(|it| format!("{it}:7300")) {
        for kind in [ONE_WAY, TWO_WAY] {
            let (application, ends) = (application(), Ends::towards(kind, &group, "5s"));
            let listens = if group.contains("255") { ONE_WAY[0] } else { FROM_NEAR[0] };
            for (end, file, table, address) in [
                (&ends.crane, "crane.toml", listens, group.as_str()),
                (&ends.console, "console.toml", ONE_WAY[1], "127.0.0.1:7301"),
            ] {
                let back = format!("{table} = '{address}'\nname = 'back'\ndeadline = '5s'\n");
                ends.fixture.write(file, &(ends.fixture.read(file) + &back));
                ends.fixture.run(&format!("reload {}", end.pid()));
            }
            expect_carried(&group, &application);
            let plc = member(group.parse().unwrap());
            ends.send(0, 8);
            while plc.recv(&mut [0; 9]).unwrap() != 8 {}
            plc.send_to(b"end", &group).unwrap();
            expect_no_stray_before_the_end(&application);
        }
    }
}

#[track_caller]
fn expect_no_stray_before_the_end(application: &UdpSocket) {
    eventually("the last datagram arrives", || {
        let len = application.recv(&mut [0; 9]).ok();
        assert_ne!(len, Some(8), "a stray datagram is carried");
        len == Some(3)
    });
}

#[test]
fn a_gateway_that_names_its_interface_hears_no_other_that_the_host_has_joined() {
    let Some(()) = network() else { return };
    switch_plc_on();
    run("ip link add name other index 77 up type veth peer name other index 78 netns plc
         ip -n plc link set dev other up && ip -n plc address add fd08::2/64 dev other nodad");
    let index = |command| run(command).split_once(':').unwrap().0.parse::<u32>().unwrap();
    let front = format!("[ff15::1%{}]:7300", index("ip link show near"));
    let (application, _ends) =
        (application(), Ends::start(ONE_WAY, &front, "127.0.0.1:7301", "5s"));
    let viewer = UdpSocket::bind("[::]:7302").unwrap();
    viewer.set_read_timeout(Some(Duration::from_millis(50))).unwrap();
    viewer.join_multicast_v6(&"ff15::1".parse().unwrap(), 77).unwrap();
    let (camera, far) = (socket_at_plc("[::]:0"), index("ip -n plc link show far"));
    let send = |interface, bytes: &[u8], port| {
        socket2::SockRef::from(&camera).set_multicast_if_v6(interface).unwrap();
        camera.send_to(bytes, ("ff15::1", port)).is_ok()
    };
    for (interface, port, reader) in [(78, 7302, &viewer), (far, 7300, &application)] {
        eventually("it is heard", || {
            send(interface, b"frame", port) && reader.recv(&mut []).is_ok()
        });
    }
    assert!(send(78, b"stranger", 7300) && send(far, b"end", 7300));
    expect_no_stray_before_the_end(&application);
}

#[test]
fn rtcp_goes_to_a_group_from_the_socket_of_its_rtp_so_that_its_echo_is_known() {
    let Some(()) = network() else { return };
    switch_plc_on();
    run("ip route add default dev near");
    eventually("the link is ready", || {
        run("ip -6 route show table local dev near").contains("ff00::/8")
    });
    let kind = ["[[peer.send]]\nrtp = true\ngateway", "[[peer.receive]]\nrtp = true\ngateway"];
    for group in GROUPS {
        let ends = Ends::start(kind, "127.0.0.1:7200", &format!("{group}:7300"), "5s");
        let [rtp, rtcp] = [(7300, 96), (7301, 200)].map(|(port, kind)| {
            let player = member(format!("{group}:{port}").parse().unwrap());
            ends.client.send_to(&[&[0x80, kind, 0, 6][..], &[0; 24]].concat(), ends.front).unwrap();
            player.recv_from(&mut []).expect(group).1
        });
        assert_eq!(rtp.port(), rtcp.port());
    }
}

#[test]
fn what_goes_to_a_group_on_a_link_with_no_carrier_is_named() {
    let Some(()) = network() else { return };
    run("ip route add default dev near && ip -n plc link set far down");
    eventually("the kernel knows", || run("ip link show near").contains("NO-CARRIER"));
    for group in ["239.1.1.1:7300", "10.9.0.255:7300"] {
        let ends = Ends::towards(ONE_WAY, group, "5s");
        eventually("a message is named", || {
            ends.send(0, 8);
            ends.late_and_lost().iter().any(|it| !it.is_empty())
        });
        assert!(ends.fixture.read("log").contains("no carrier"));
    }
}

/// Another program has joined the group on the modem's link.
#[test]
fn no_gateway_hears_a_link_that_was_not_named_also_once_its_own_is_down() {
    let Some(()) = network() else { return };
    run("ip link add name modem up type veth peer name mast netns plc && ip address add 10.8.0.1/24 dev modem
         ip -n plc link set dev mast up && ip -n plc address add 10.8.0.2/24 dev mast
         ip -n plc route add default dev mast");
    let (viewer, stranger) = (UdpSocket::bind("0.0.0.0:7302").unwrap(), socket_at_plc("0.0.0.0:0"));
    viewer.join_multicast_v4(&[239, 1, 1, 1].into(), &[10, 8, 0, 1].into()).unwrap();
    viewer.set_read_timeout(Some(TIMEOUT)).unwrap();
    let routes = "ip route add 239.1.1.1 dev near && ip route add 224.0.0.0/4 dev modem";
    for (kind, script) in [(ONE_WAY, ":"), (ONE_WAY, routes), (ONE_WAY, ":"), (FROM_NEAR, ":")] {
        run(&format!("ip link set near up && {script}"));
        let (application, _ends) =
            (application(), Ends::start(kind, "239.1.1.1:7300", "127.0.0.1:7301", "5s"));
        run("ip link set near down");
        for _ in 0..30 {
            _ = [7300, 7302]
                .map(|port| stranger.send_to(b"stranger", ("239.1.1.1", port)).unwrap());
            viewer.recv(&mut []).unwrap();
            assert!(application.recv(&mut []).is_err(), "a stray datagram is carried");
        }
    }
}

#[test]
fn a_gateway_starts_before_its_interface_is_there() {
    let Some(()) = network() else { return };
    for (kind, front, group) in [
        (ONE_WAY, "[ff15::1%77]:7300", "[ff15::1]:7300"),
        (ONE_WAY, "[ff02::9%77]:7300", "[ff02::9]:7300"),
        (FROM_NEAR, "[ff02::9]:7300", "[ff02::9]:7300"),
    ] {
        run("ip link delete near");
        let (application, _ends) =
            (application(), Ends::start(kind, front, "127.0.0.1:7301", "5s"));
        run(
            "ip link add name near index 77 up type veth peer name far netns plc && ip -n plc link set far up",
        );
        switch_plc_on();
        expect_carried(group, &application);
    }
}

#[test]
fn a_host_with_two_interfaces_on_one_switch_carries_each_datagram_once() {
    let Some(()) = network() else { return };
    run("ip link add name second up type veth peer name port netns plc && ip address add 10.9.0.3/24 dev second
         for of in all near second; do echo 0 >/proc/sys/net/ipv4/conf/$of/rp_filter; done
         ip -n plc link add lan up type bridge && ip -n plc address add 10.9.0.2/24 dev lan
         for port in far port; do ip -n plc link set dev $port master lan up; done
         ip -n plc route add default dev lan && ip route add 239.1.1.1 dev near");
    let viewer = UdpSocket::bind("0.0.0.0:7302").unwrap();
    viewer.join_multicast_v4(&[239, 1, 1, 1].into(), &[10, 9, 0, 3].into()).unwrap();
    for kind in [ONE_WAY, FROM_NEAR] {
        let (application, _ends) =
            (application(), Ends::start(kind, "239.1.1.1:7300", "127.0.0.1:7301", "5s"));
        expect_carried("239.1.1.1:7300", &application);
        let camera = socket_at_plc("0.0.0.0:0");
        _ = [&b"one time"[..], b"end"].map(|it| camera.send_to(it, "239.1.1.1:7300").unwrap());
        eventually("it arrives", || application.recv(&mut [0; 9]).is_ok_and(|len| len == 8));
        expect_no_stray_before_the_end(&application);
    }
}

#[test]
fn no_message_for_a_group_leaves_by_the_default_route_once_its_own_link_is_down() {
    const TO_NEAR: Kind = [ONE_WAY[0], "[[peer.receive]]\ninterface = 'near'\ngateway"];
    const VIA_NEAR: Kind = [TWO_WAY[0], "[[peer.two_way]]\ninterface = 'near'\nforward_to"];
    let Some(()) = network() else { return };
    switch_plc_on();
    run("ip link add name modem up type veth peer name mast && ip link set dev mast up
         ip route add default dev modem");
    let (group, route) = ("239.1.1.1:7301", "ip route add 239.1.1.1 dev near");
    for (kind, script) in [(ONE_WAY, route), (TO_NEAR, ":"), (VIA_NEAR, ":")] {
        run(&format!("ip link set near up && {script}"));
        eventually("the link is ready", || run("ip link show near").contains("state UP"));
        let (plc, ends) = (member(group.parse().unwrap()), Ends::towards(kind, group, "5s"));
        ends.send(0, 8);
        plc.recv(&mut []).unwrap();
        run("ip link set near down");
        (1..4).for_each(|number| ends.send(number, 8));
        eventually("they are lost", || ends.late_and_lost()[1] == [1, 2, 3].into());
    }
}

#[test]
fn a_gateway_at_a_links_own_group_takes_no_datagram_of_a_server_at_its_port() {
    let Some(()) = network() else { return };
    let server = Socket::new(Domain::IPV6, Type::DGRAM, None).unwrap();
    server.set_reuse_address(true).and_then(|()| server.set_read_timeout(Some(TIMEOUT))).unwrap();
    server.bind(&"[::]:7300".parse::<SocketAddr>().unwrap().into()).unwrap();
    let _ends = Ends::start(FROM_NEAR, "[ff02::9]:7300", "127.0.0.1:7301", "5s");
    UdpSocket::bind("[::1]:0").unwrap().send_to(b"request", "[::1]:7300").unwrap();
    assert_eq!(UdpSocket::from(server).recv(&mut [0; 8]).unwrap(), 7);
}

#[test]
fn a_reload_is_not_refused_for_a_gateway_whose_address_is_absent_as_before() {
    let Some(()) = network() else { return };
    let ends = Ends::start(ONE_WAY, "10.5.0.1:7300", "127.0.0.1:7301", "5s");
    ends.fixture.edit("console.toml", "'5s'", "'4s'");
    ends.console.reload().unwrap();
    ends.fixture.edit("console.toml", "10.5.0.1", "10.5.0.2");
    assert!(ends.console.reload().is_err(), "a new address may be misspelt");
}

#[test]
fn a_gateway_with_no_interface_sends_from_the_address_of_the_groups_route() {
    let Some(()) = network() else { return };
    switch_plc_on();
    run("ip address add 10.9.0.7/24 dev near && ip route add 239.1.1.1 dev near src 10.9.0.7");
    let group = "239.1.1.1:7301";
    let (plc, ends) = (member(group.parse().unwrap()), Ends::towards(ONE_WAY, group, "5s"));
    ends.send(0, 8);
    assert_eq!(plc.recv_from(&mut []).unwrap().1.ip().to_string(), "10.9.0.7");
}

#[test]
fn a_gateway_at_a_subnets_broadcast_address_shares_its_port() {
    let Some(()) = network() else { return };
    let _ends = Ends::start(ONE_WAY, "10.9.0.255:7300", "127.0.0.1:7301", "5s");
    let other = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::DGRAM, None).unwrap();
    other.set_reuse_address(true).unwrap();
    other.bind(&std::net::SocketAddr::from(([0; 4], 7300)).into()).unwrap();
}
