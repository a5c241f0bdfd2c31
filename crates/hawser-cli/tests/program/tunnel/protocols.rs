//! A crane's real protocols, with their real tools, while the fibre is cut.

use std::collections::BTreeSet;

use hawser_testkit::{eventually, python_tools};

use super::{Tunnel, may_make_devices, on};
use crate::fixture::{Fixture, Program};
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

/// Runs programs in a fixture's folder, with `machines.py`.
#[derive(Clone, Copy)]
pub(super) struct Tools<'a>(&'a Fixture);

/// Each with its log, what it prints for each success, and its command.
pub(super) struct Clients<'a>(Tools<'a>, Vec<(Program, String, (&'a str, &'a str))>);

impl<'a> Tools<'a> {
    pub fn new(fixture: &'a Fixture) -> Self {
        fixture.write("machines.py", include_str!("machines.py"));
        Self(fixture)
    }

    /// Returns when it listens at this TCP port.
    pub fn serve(self, host: &str, port: u16, command: &str) -> Program {
        let server = self.spawn(host, &format!("{host}-{port}"), command);
        eventually(command, || on(host, "ss -Hltn").contains(&format!(":{port} ")));
        server
    }

    pub fn clients(self, host: &str, all: &[(&'a str, &'a str)]) -> Clients<'a> {
        let logs = (0..).map(|index| format!("{host}-{index}"));
        let start = |(log, &it): (String, &(_, _))| (self.spawn(host, &log, it.1), log, it);
        Clients(self, logs.zip(all).map(start).collect())
    }

    fn spawn(self, host: &str, log: &str, command: &str) -> Program {
        self.0.write(log, "");
        let path = python_tools();
        let script =
            format!("PATH={}:$PATH; exec {command} >>{log} 2>&1 </dev/null", path.display());
        within(host, || Program(shell(&script).current_dir(self.0.path("")).spawn().unwrap()))
    }
}

impl Clients<'_> {
    pub fn all_go_on(&mut self) {
        let Self(Tools(fixture), all) = self;
        let count = |log: &str, success| fixture.read(log).matches(success).count();
        let counts = Vec::from_iter(all.iter().map(|(_, log, it)| count(log, it.0)));
        for ((program, log, (success, command)), before) in all.iter_mut().zip(counts) {
            eventually(command, || {
                assert!(!program.has_ended(), "{}", fixture.read(log));
                count(log, success) >= before + 25
            });
        }
    }
}

#[test]
fn ping_ssh_modbus_opc_ua_and_a_camera_go_on_beside_a_download_without_reconnecting() {
    let Some(()) = may_make_devices() else { return };
    let tunnel = Tunnel::new();
    let _ends = tunnel.start();
    let fixture = &tunnel.fixture;
    run(&format!("cd {}\n{SSH_USER}", fixture.path("").display()));
    let tools = Tools::new(fixture);
    let _servers = SERVERS.map(|(port, command)| tools.serve("crane", port, command));
    let mut clients = tools.clients("centre", &CLIENTS);
    let connections = || {
        let all = on("centre", "ss -Htn state established dst 10.88.0.2");
        BTreeSet::from_iter(all.lines().map(|it| it.split_whitespace().nth(2).unwrap().to_owned()))
    };

    clients.all_go_on();
    let before = connections();
    // One for each server, and one more for iperf3's control.
    assert_eq!(before.len(), SERVERS.len() + 1);
    run("ip -n centre link delete fibre");
    clients.all_go_on();
    assert_eq!(connections(), before);
}
