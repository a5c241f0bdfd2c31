//! A player gets its RTP and its RTCP from the same ports in each run of its service.

use std::net::{SocketAddr, UdpSocket};

use hawser_proto::Role;
use hawser_testkit::eventually;

use crate::direct::{LONG, peer, sends, write_end};
use crate::fixture::Fixture;
use crate::namespace::{rerun_in_namespaces, run};
use crate::test_network::CONSOLE;

const CAMERAS: u16 = 12;
const RTP: &[u8] = b"\x80\x60\0\x01\0\0\0\0SSRC";
const SENDER_REPORT: &[u8] = b"\x80\xc8\0\x06SSRC\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0";

fn local(port: u16) -> SocketAddr {
    ([127, 0, 0, 1], port).into()
}

/// The kernel has few ports to hand out, so the paths' sockets would soon take one of them.
#[test]
fn no_other_socket_of_the_service_takes_a_gateways_source_port_even_after_a_boot_or_a_reload() {
    let Some(()) = rerun_in_namespaces() else { return };
    run("echo 40000 40099 >/proc/sys/net/ipv4/ip_local_port_range");
    let (fixture, cameras) = (Fixture::in_memory(), || (0..CAMERAS).map(|it| 2 * it));
    let keys = format!("rtp = true\n{LONG}");
    let [cranes, centre] = [(Role::Responder, 5000, "peer.send"), (CONSOLE, 6000, "peer.receive")]
        .map(|(role, base, table)| {
            let stream = |it| sends("video", local(base + it), &keys).replace("peer.send", table);
            String::from_iter(cameras().map(|it| {
                peer(
                    role,
                    &format!("peer-{it}"),
                    u32::from(it) + 1,
                    local(7000 + it),
                    &[stream(it)],
                )
            }))
        });
    write_end(&fixture, "cranes.toml", Role::Responder, &cranes);
    write_end(&fixture, "centre.toml", CONSOLE, &format!("threads = 2\n{centre}"));
    let camera = UdpSocket::bind(local(4000)).unwrap();
    let runs = [false, false, true].map(|reloads| {
        fixture.boot();
        let players =
            Vec::from_iter((0..2 * CAMERAS).map(|it| UdpSocket::bind(local(6000 + it)).unwrap()));
        // The cranes start last, since their sockets are another program's.
        let services = ["centre", "cranes"].map(|it| fixture.start(&format!("endpoint {it}.toml")));
        if reloads {
            fixture.write("centre.toml", &fixture.read("centre.toml").replace("'5s'", "'6s'"));
            services[0].reload().unwrap();
        }
        let mut sources = vec![None; players.len()];
        eventually("each player has both", || {
            for ((player, source), it) in players.iter().zip(&mut sources).zip(0..) {
                camera
                    .send_to(if it % 2 == 0 { RTP } else { SENDER_REPORT }, local(5000 + it))
                    .unwrap();
                player.set_nonblocking(true).unwrap();
                *source = source.or(player.recv_from(&mut [0]).ok().map(|it| it.1.port()));
            }
            sources.iter().all(Option::is_some)
        });
        sources
    });
    assert!(runs.iter().all(|it| *it == runs[0]), "{runs:?}");
}

/// The kernel's range has a hundred ports, so two gateways that are so far apart have the same first choice.
#[test]
fn a_gateway_that_is_added_takes_no_older_ones_source_port() {
    let Some(()) = rerun_in_namespaces() else { return };
    run("echo 40000 40099 >/proc/sys/net/ipv4/ip_local_port_range");
    let (fixture, camera) = (Fixture::in_memory(), UdpSocket::bind(local(4000)).unwrap());
    let file = |role, streams: &[String]| peer(role, "peer", 1, local(7000), streams);
    write_end(
        &fixture,
        "crane.toml",
        Role::Responder,
        &file(Role::Responder, &[sends("old", local(5000), LONG)]),
    );
    let [old, new] = [("old", 6100), ("new", 6000)]
        .map(|it| sends(it.0, local(it.1), LONG).replace("peer.send", "peer.receive"));
    let runs = [vec![old.clone()], vec![new.clone(), old.clone()], vec![old, new]];
    let sources = Vec::from_iter(runs.iter().zip([false, false, true]).map(|(streams, boots)| {
        boots.then(|| fixture.boot());
        write_end(&fixture, "centre.toml", CONSOLE, &file(CONSOLE, streams));
        let player = UdpSocket::bind(local(6100)).unwrap();
        player.set_nonblocking(true).unwrap();
        let (_services, mut source) =
            (["centre", "crane"].map(|it| fixture.start(&format!("endpoint {it}.toml"))), None);
        eventually("it has a picture", || {
            camera.send_to(RTP, local(5000)).unwrap();
            source = player.recv_from(&mut [0]).ok().map(|it| it.1);
            source.is_some()
        });
        source
    }));
    assert_eq!(sources, [sources[0]; 3]);
}
