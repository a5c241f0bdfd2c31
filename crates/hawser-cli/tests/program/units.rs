//! The package's units under a real systemd, in their sandbox, on a machine whose fibre is dead.

use crate::support::machine::Machine;

const FILES: &str = r#"
    dpkg --force-depends --force-unsafe-io --install /hawser.deb
    cd /etc/hawser
    hawser init
    hawser init --tunnel --centre 127.0.0.1 --port 7500
    hawser init --two-way --port 7400 two
    for file in two/*.toml; do sed 's|"keys/|"two/keys/|' $file >two-${file#two/}; done
    # This test is not about time, and must pass on a busy machine.
    sed -i 's/"60ms"/"2s"/' *sender.toml *receiver.toml
    sed -i 's/^name = "5g"/&\ninterface = "lo"/' sender.toml

    # These have the fibre's address, or a neighbour's there, for all that they can.
    hawser init --port 7600 fibre
    for file in fibre/*.toml; do
        sed 's|"keys/|"fibre/keys/|; s/127.0.0.1/10.1.0.2/; s/"60ms"/"2s"/' $file >fibre-${file#fibre/}
    done
    chmod -R g+rX .

    # All the examples have the id 1, so they may not share a directory.
    for unit in endpoint@two-receiver endpoint@fibre-receiver tunnel@crane; do
        mkdir /etc/systemd/system/hawser-$unit.service.d
        printf '[Service]\nStateDirectory=\nStateDirectory=%s\n' ${unit#*@} >/etc/systemd/system/hawser-$unit.service.d/own.conf
    done"#;

/// It has the dependencies of `systemd-suspend.service`, and does nothing.
const PREPARE_FOR_SLEEP: &str =
    "systemd-run -p Type=oneshot -p Requires=sleep.target -p After=sleep.target true";

/// A script that starts the relays and the ends whose files have this prefix.
fn start(prefix: &str) -> String {
    format!(
        "for path in fibre 5g microwave; do systemctl start hawser-relay@{prefix}relay-$path; done
        systemctl start hawser-endpoint@{prefix}sender hawser-endpoint@{prefix}receiver"
    )
}

/// A script that succeeds if what is sent to this port comes out at the next.
fn carries(host: &str, port: u16) -> String {
    format!(
        "(sleep 0.2; echo hello | socat -u - udp-sendto:{host}:{port}) &
        timeout 1 socat -u udp-recvfrom:{} - | grep hello",
        port + 1
    )
}

#[test]
fn the_units_work_under_a_real_systemd() {
    let Some(machine) = Machine::boot() else { return };
    machine.run(FILES);
    machine.run(PREPARE_FOR_SLEEP);
    nothing_waits_for_a_dead_link(&machine);
    the_sandbox_allows_every_feature(&machine);
    the_host_cannot_sleep(&machine);
    only_its_user_attaches_to_a_ring(&machine);
    only_a_good_file_is_reloaded(&machine);
    a_stuck_service_is_restarted(&machine);
    an_upgrade_restarts_nothing(&machine);
    a_start_that_cannot_work_is_not_repeated_at_once(&machine);
    assert_eq!(
        machine
            .run("systemctl stop 'hawser-*'; systemctl --failed --no-legend list-units 'hawser-*'"),
        ""
    );
}

fn property(machine: &Machine, unit: &str, name: &str) -> String {
    machine.run(&format!("systemctl show -P {name} hawser{unit}"))
}

fn nothing_waits_for_a_dead_link(machine: &Machine) {
    // So ifupdown waits for DHCP on a link that is dead.
    machine.run(
        "systemd-run --no-block --unit dhcp -p Type=oneshot -p Before=network.target sleep infinity
        systemctl stop network.target; systemd-run --no-block -p Wants=network.target true",
    );
    machine.run(&format!("timeout 60 sh -ec '{}'; systemctl stop dhcp", start("")));
    machine.wait_until(&carries("127.0.0.1", 7300));

    machine.run(&start("fibre-"));
    for unit in ["relay@fibre-relay-5g", "endpoint@fibre-sender"] {
        machine.wait_until(&format!("journalctl -u hawser-{unit} | grep 'no address 10.1.0.2'"));
    }
    machine.run("ip link set far0 up");
    machine.wait_until(&carries("10.1.0.2", 7600));
    machine.run("hawser status 10.1.0.2:7650 10.1.0.2:7652; systemctl stop 'hawser-*@fibre-*'");
}

fn the_sandbox_allows_every_feature(machine: &Machine) {
    assert!(property(machine, "-endpoint@sender", "ControlGroup").starts_with("/hawser.slice/"));
    assert_eq!(property(machine, ".slice", "CPUWeight"), "1000");

    hawser_testkit::outlast_boot();
    machine.run(&start("two-"));
    machine.wait_until(
        "timeout 1 socat udp-recvfrom:7401 exec:cat &
        sleep 0.2; echo hello | socat - udp:127.0.0.1:7400 | grep hello",
    );
    machine.run("ls /var/lib/two-receiver/two-way* /run/hawser/*");
    assert_eq!(machine.run("hawser status --json").lines().count(), 10);

    let pid = property(machine, "-endpoint@sender", "MainPID");
    machine.run(&format!("hawser release console --pid {pid}; ls /var/lib/hawser/controller-1"));
    machine.run(&format!("hawser take console --pid {pid}"));
    machine.run("systemctl start hawser-tunnel@crane; ip link show hawser0");
}

fn the_host_cannot_sleep(machine: &Machine) {
    machine.run(&format!("if {PREPARE_FOR_SLEEP}; then exit 1; fi; systemctl reset-failed"));
}

fn only_its_user_attaches_to_a_ring(machine: &Machine) {
    let example = include_str!("../../../hawser-c/examples/attached.c");
    machine.run(&format!("gcc -x c - -lhawser -o /run/attached <<'END'\n{example}END"));
    machine.run(
        r#"chmod 755 /run/attached; cd /etc/hawser; cp -p receiver.toml receiver.udp
        sed -i 's/^gateway = .*/ring = true\nuser = 4242/' receiver.toml
        systemctl reload hawser-endpoint@receiver"#,
    );
    let attach = |user| {
        let program = "/run/attached /run/hawser/receiver.sock crane video";
        format!("timeout 1 setpriv --reuid {user} --regid {user} --clear-groups {program} 2>&1")
    };
    let send = "(sleep 0.3; echo hello | socat -u - udp-sendto:127.0.0.1:7300) &";
    machine.wait_until(&format!("{send}\n{} | grep ': hello'", attach(4242)));
    machine.run(&format!("{} | grep 'no stream there is for user 4243'", attach(4243)));
    machine.run(
        "cd /etc/hawser; mv receiver.udp receiver.toml; systemctl reload hawser-endpoint@receiver",
    );
}

fn only_a_good_file_is_reloaded(machine: &Machine) {
    let pid = property(machine, "-endpoint@sender", "MainPID");
    machine.run(
        "systemctl reload hawser-endpoint@sender hawser-relay@relay-5g
        echo = >>/etc/hawser/sender.toml
        if systemctl reload hawser-endpoint@sender; then exit 1; fi
        sed -i '$d' /etc/hawser/sender.toml",
    );
    assert_eq!(property(machine, "-endpoint@sender", "MainPID"), pid);

    machine.run("systemctl restart systemd-journald; systemctl reload hawser-relay@relay-fibre");
    machine.wait_until("journalctl -u hawser-relay@relay-fibre | grep reloaded");
}

fn a_stuck_service_is_restarted(machine: &Machine) {
    machine.run(&format!("kill -STOP {}", property(machine, "-endpoint@receiver", "MainPID")));
    machine.wait_until("test $(systemctl show -P NRestarts hawser-endpoint@receiver) = 1");
    machine.wait_until(&carries("127.0.0.1", 7300));
    machine.wait_until("journalctl -p warning -u hawser-endpoint@sender | grep link_down");
}

fn an_upgrade_restarts_nothing(machine: &Machine) {
    let pid = || property(machine, "-endpoint@receiver", "MainPID");
    let before = pid();
    machine
        .run("dpkg --force-depends --force-unsafe-io --install /hawser.deb; needrestart -l -r a");
    assert_eq!(pid(), before);
    // This shows that the package's file is what spares it.
    machine.run("rm /etc/needrestart/conf.d/hawser.conf; systemctl stop 'hawser-endpoint@*sender'; needrestart -l -r a");
    assert_ne!(pid(), before);
}

fn a_start_that_cannot_work_is_not_repeated_at_once(machine: &Machine) {
    machine.run("cd /etc/hawser; echo = >bad.toml; cp -p relay-5g.toml twin.toml");
    for unit in ["-endpoint@bad", "-relay@bad", "-endpoint@absent"] {
        machine.run(&format!("if systemctl start hawser{unit}; then exit 1; fi"));
        machine.wait_until(&format!("systemctl is-failed hawser{unit}"));
        assert_eq!(property(machine, unit, "NRestarts"), "0");
    }
    machine.run("systemctl reset-failed");

    // A port that is taken may become free.
    let began = std::time::Instant::now();
    machine.run("systemctl start --no-block hawser-relay@twin");
    machine.wait_until("test $(systemctl show -P NRestarts hawser-relay@twin) -gt 0");
    assert!(began.elapsed().as_secs() >= 2);
    machine.run("systemctl stop hawser-relay@relay-5g");
    machine.wait_until("systemctl is-active hawser-relay@twin");
}
