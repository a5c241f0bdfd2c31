//! A crane's real protocols, with their real tools, while the fibre is cut.

use std::collections::BTreeSet;

use hawser_testkit::{eventually, python_tools};

use super::{Tunnel, may_make_devices, on};
use crate::fixture::Program;
use crate::namespace::{run, shell, within};

/// Dropbear cannot log in as root in a user namespace, so it gets a user of its own.
const SSH_USER: &str = r#"
    mkdir -p -m 700 home home/.ssh
    ssh-keygen -q -t ed25519 -N '' -f id && cp id.pub home/.ssh/authorized_keys
    dropbearkey -t ed25519 -f host.key >/dev/null 2>&1
    printf 'root:x:0:0::/nowhere:/bin/sh\nfitter:x:1000:1000::%s:/bin/sh\n' "$PWD/home" >passwd
    mount --bind passwd /etc/passwd"#;

/// The TCP port of each server on the crane, and its command.
const SERVERS: [(u16, &str); 5] = [
    (2222, "unshare --map-user=1000 --map-group=1000 dropbear -F -E -r host.key -p 2222"),
    (502, "python3 machines.py plc"),
    (4840, "python3 machines.py opcua-server"),
    (8554, "python3 machines.py camera"),
    (5201, "iperf3 --server"),
];

/// What each client at the centre prints for each success, and its command.
const CLIENTS: [(&str, &str); 6] = [
    ("bytes from", "ping -i 0.05 -Q 0xb8 10.88.0.2"),
    (
        "still here",
        "ssh -F none -i id -o StrictHostKeyChecking=no -o UserKnownHostsFile=/dev/null -p 2222 \
         fitter@10.88.0.2 'while sleep 0.05; do echo still here; done'",
    ),
    ("4711", "stdbuf -oL mbpoll -l 50 -o 10 10.88.0.2"),
    ("hoist", "python3 machines.py opcua-client"),
    (
        "0x",
        "ffmpeg -v error -rtsp_transport udp -analyzeduration 0.2M -i rtsp://10.88.0.2:8554/hook \
         -flush_packets 1 -f framecrc -",
    ),
    ("Mbits/sec", "iperf3 --client 10.88.0.2 --reverse --dscp 8 -t 100 -i 0.1 -f m --forceflush"),
];

#[test]
fn ping_ssh_modbus_opc_ua_and_a_camera_go_on_beside_a_download_without_reconnecting() {
    let Some(()) = may_make_devices() else { return };
    let tunnel = Tunnel::new();
    let _ends = tunnel.start();
    let fixture = &tunnel.fixture;
    fixture.write("machines.py", include_str!("machines.py"));
    run(&format!("cd {}\n{SSH_USER}", fixture.path("").display()));
    let spawn = |host, log: usize, command| {
        fixture.write(&format!("{host}-{log}"), "");
        let path = python_tools();
        let script =
            format!("PATH={}:$PATH; exec {command} >>{host}-{log} 2>&1 </dev/null", path.display());
        within(host, || Program(shell(&script).current_dir(fixture.path("")).spawn().unwrap()))
    };
    let _servers = SERVERS.map(|(port, command)| spawn("crane", port.into(), command));
    for (port, command) in SERVERS {
        eventually(command, || on("crane", "ss -Hltn").contains(&format!(":{port} ")));
    }
    let mut clients =
        Vec::from_iter((0..).zip(CLIENTS).map(|(log, it)| spawn("centre", log, it.1)));
    let mut all_go_on = || {
        let log = |index| fixture.read(&format!("centre-{index}"));
        let counts = || std::array::from_fn::<_, 6, _>(|it| log(it).matches(CLIENTS[it].0).count());
        for (index, before) in counts().into_iter().enumerate() {
            eventually(CLIENTS[index].1, || {
                assert!(!clients[index].has_ended(), "{}", log(index));
                counts()[index] >= before + 25
            });
        }
    };
    let connections = || {
        let all = on("centre", "ss -Htn state established dst 10.88.0.2");
        BTreeSet::from_iter(all.lines().map(|it| it.split_whitespace().nth(2).unwrap().to_owned()))
    };

    all_go_on();
    let before = connections();
    // One for each server, and one more for iperf3's control.
    assert_eq!(before.len(), SERVERS.len() + 1);
    run("ip -n centre link delete fibre");
    all_go_on();
    assert_eq!(connections(), before);
}
