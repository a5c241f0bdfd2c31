//! An endpoint whose file names ports among those that the kernel hands out.

use std::net::UdpSocket;

use crate::fixture::Fixture;
use crate::namespace::{rerun_in_namespaces, run};

const CENTRE: &str = "endpoint out/centres/north/a.toml";
/// Of the kernel's 400 ports, the commands have up to 100 after the first, and the video 100 after the second.
const COMMANDS: u16 = 40_000;
const VIDEO: u16 = 40_100;

fn write_files(fixture: &Fixture, cranes: u16) {
    let inventory = format!(
        "tokens_expire = '2100-01-01'
        centre.north.hosts.a = '1-{cranes}'
        pool = [{{ name = 'fibre', rate = '10Mbit/s', relays = [{{ numbers = '1', address = '127.0.0.1:7400' }}] }}]
        stream = [
          {{ name = 'commands', from = 'centre', port_step = 1, centre_gateway_base = '127.0.0.1:{COMMANDS}', crane_gateway = '127.0.0.1:7301' }},
          {{ name = 'video', from = 'crane', port_step = 1, centre_gateway_base = '127.0.0.1:{VIDEO}', crane_gateway = '127.0.0.1:7300' }},
        ]"
    );
    fixture.write("inventory.toml", &inventory);
    fixture.run("fleet inventory.toml --out out");
}

fn set_kernels_ports(first: u16, last: u16) {
    run(&format!("echo {first} {last} >/proc/sys/net/ipv4/ip_local_port_range"));
}

fn expect_free_video_ports(cranes: u16) {
    for crane in 1..=cranes {
        UdpSocket::bind(("127.0.0.1", VIDEO + crane)).expect("the application's port is free");
    }
}

#[test]
fn a_centre_leaves_its_gateways_ports_free() {
    let Some(()) = rerun_in_namespaces() else { return };
    let fixture = Fixture::new();
    set_kernels_ports(COMMANDS, COMMANDS + 399);
    write_files(&fixture, 100);
    let _centre = fixture.start(CENTRE);
    expect_free_video_ports(100);
}

/// The paths' sockets cannot move, so the first start gives them ports that no file names.
#[test]
fn receive_streams_give_up_the_ports_that_a_reload_names() {
    let Some(()) = rerun_in_namespaces() else { return };
    let fixture = Fixture::new();
    set_kernels_ports(50_000, 50_399);
    write_files(&fixture, 1);
    let centre = fixture.start(CENTRE);
    set_kernels_ports(COMMANDS, COMMANDS + 399);
    for cranes in [30, 100] {
        write_files(&fixture, cranes);
        assert_eq!(centre.reload().map(|it| it.stopped), Ok(0));
        expect_free_video_ports(cranes);
    }
}

#[test]
fn a_reload_that_names_the_port_of_a_path_is_refused() {
    let Some(()) = rerun_in_namespaces() else { return };
    let fixture = Fixture::new();
    set_kernels_ports(VIDEO + 2, VIDEO + 100);
    write_files(&fixture, 1);
    let centre = fixture.start(CENTRE);
    set_kernels_ports(50_000, 50_399);
    write_files(&fixture, 100);
    let why = centre.reload().unwrap_err();
    assert!(why.contains("this service has it") && why.contains("restart"), "{why}");
}
