//! Datagrams through real processes, set up as `init` and `fleet` leave them.

use std::fs;
use std::time::{Duration, Instant};

use hawser_daemon::adapters::udp::frame::{Body, Frame};
use hawser_daemon::log::Event;
use hawser_testkit::{TIMEOUT, reserve_ports};
use rustix::process::Signal;

use crate::applications::Applications;
use crate::fixture::{Fixture, Service};
use crate::quickstart::Quickstart;

fn new_epoch(service: &Service) -> Event {
    service.wait_for(|event| matches!(event, Event::NewEpoch { .. }))
}

#[test]
fn what_init_writes_carries_datagrams_and_stops_cleanly() {
    let quickstart = Quickstart::new();
    let mut applications = Applications::new(quickstart.port, quickstart.port + 1);
    let mut relays = quickstart.start_relays();
    let mut receiver = quickstart.start_end("receiver");
    let mut sender = quickstart.start_end("sender");
    assert_eq!(new_epoch(&sender), new_epoch(&receiver));
    applications.assert_messages_come_through();

    relays[0].stop(Signal::INT);
    applications.assert_messages_come_through();

    sender.stop(Signal::TERM);
    let ended = receiver.wait_for(|event| matches!(event, Event::EpochEnded { .. }));
    let Event::EpochEnded { next, clean: true, .. } = ended else { panic!("{ended:?}") };
    assert!((200..=applications.sent).contains(&next), "{next} of {}", applications.sent);
    receiver.stop(Signal::INT);
    relays[1].stop(Signal::INT);
    relays[2].stop(Signal::TERM);
    relays[2].wait_for(|event| *event == Event::Drained { connections: 0 });
}

#[test]
fn no_secret_is_ever_printed_not_even_one_that_is_damaged_or_in_the_wrong_place() {
    let (fixture, port) = (Fixture::new(), reserve_ports());
    let mut printed = fixture.run(&format!("init --port {port} --metrics-port {port}"));
    let files = fs::read_dir(fixture.path("keys")).unwrap().map(|file| file.unwrap().path());
    let secrets = Vec::from_iter(files.map(|file| fs::read_to_string(file).unwrap()));

    let mut services = ["relay relay-fibre.toml", "endpoint receiver.toml", "endpoint sender.toml"]
        .map(|service| fixture.start_logging(service, "log"));
    let give_up = Instant::now() + TIMEOUT;
    while fixture.read("log").matches("new_epoch").count() < 2 {
        assert!(Instant::now() < give_up, "{}", fixture.read("log"));
        std::thread::sleep(Duration::from_millis(20));
    }
    Applications::new(port, port + 1).assert_messages_come_through();
    services.iter_mut().rev().for_each(|service| service.stop(Signal::TERM));
    printed += &fixture.read("log");

    let (good, [key, token]) = (
        fixture.read("sender.toml"),
        ["sender.key", "sender-5g.pass"].map(|f| fixture.read(&format!("keys/{f}"))),
    );
    let (key, token) = (key.trim(), token.trim());
    let mistakes = [
        format!("key = \"{key}\"\nkey = \"{key}\""),
        format!("key = \"{key}"),
        format!("key = {key}"),
        format!("key = \"{}\"", &key[1..]),
        format!("key = \"{token}\""),
        format!("key = [\"{key}\"]"),
        format!("key = {{ file = \"{key}\" }}"),
        format!("kye = \"{key}\""),
    ];
    for mistake in mistakes {
        fixture.write("sender.toml", &good);
        fixture.edit("sender.toml", "key = { file = \"keys/sender.key\" }", &mistake);
        for command in ["check sender.toml", "endpoint sender.toml"] {
            let output = fixture.command(command).output().unwrap();
            assert!(!output.status.success());
            printed += &String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        }
    }
    // A token starts with its claims, which are no secret.
    for tail in secrets.iter().map(|secret| &secret[secret.len() - 30..][..20]) {
        assert!(!printed.contains(tail), "{tail} is in\n{printed}");
    }
}

#[test]
fn a_send_with_no_receiver_is_refused_visibly() {
    let quickstart = Quickstart::new();
    let sender = quickstart.start_end("sender");
    Applications::new(quickstart.port, quickstart.port + 1).input.send(b"anybody there?").unwrap();
    let refusal = sender.wait_for(|event| matches!(event, Event::Refused { .. }));
    assert!(matches!(refusal, Event::Refused { count: 1, .. }), "{refusal:?}");
}

#[test]
fn a_framed_gateway_accounts_for_every_number() {
    let quickstart = Quickstart::new();
    quickstart.fixture.edit("receiver.toml", "#framed", "framed");
    let mut applications = Applications::new(quickstart.port, quickstart.port + 1);
    let _relays = quickstart.start_relays();
    let _receiver = quickstart.start_end("receiver");
    let sender = quickstart.start_end("sender");
    let Event::NewEpoch { epoch } = new_epoch(&sender) else { unreachable!() };

    let (mut next, mut messages) = (None, 0);
    for datagram in applications.exchange(100) {
        let frame = Frame::parse(&datagram).unwrap();
        let numbers = match frame.body {
            Body::NewEpoch => {
                assert_eq!(next.replace(0), None);
                continue;
            }
            Body::Message { seq, payload, .. } => {
                assert_eq!(
                    applications.author.verify(payload, Applications::message_len),
                    Ok(seq.0)
                );
                messages += 1;
                seq.0..seq.0 + 1
            }
            Body::Lost(range) => range.start.0..range.end.0,
            _ => continue,
        };
        assert_eq!((frame.id, frame.epoch), (1, epoch));
        assert_eq!(next.replace(numbers.end), Some(numbers.start));
    }
    assert!(messages > 0);
}

/// A fleet on this machine: one relay, and a centre that serves crane 2 from its host `desk`.
struct LocalFleet {
    fixture: Fixture,
    /// The first of the ports that the crane's gateways are among, and the same for the centre's.
    crane_port: u16,
    centre_port: u16,
}

impl LocalFleet {
    fn new() -> Self {
        let (fixture, port) = (Fixture::new(), reserve_ports());
        let [relay, camera, winch, screens, levers] = [0, 1, 2, 3, 6].map(|offset| port + offset);
        let inventory = format!(
            r#"tokens_expire = "2100-01-01"
        centre.north.hosts.desk = "1-2"

        [[pool]]
        name = "fibre"
        rate = "45Mbit/s"
        relays = [{{ numbers = "1", address = "127.0.0.1:{relay}" }}]

        [[stream]]
        name = "video"
        from = "crane"
        crane_gateway = "127.0.0.1:{camera}"
        port_step = 1
        centre_gateway_base = "127.0.0.1:{screens}"

        [[stream]]
        name = "commands"
        from = "centre"
        crane_gateway = "127.0.0.1:{winch}"
        port_step = 1
        centre_gateway_base = "127.0.0.1:{levers}"
        "#
        );
        fixture.write("inventory.toml", &inventory);
        fixture.run("fleet inventory.toml --out .");
        Self { fixture, crane_port: port, centre_port: port }
    }

    fn start_relay_and_crane(&self) -> [Service; 2] {
        ["relay relays/fibre-1.toml", "endpoint cranes/crane-0002.toml"]
            .map(|c| self.fixture.start(c))
    }

    /// The centre's ports for crane 2 are the bases plus two.
    fn assert_video_and_commands_come_through(&self) {
        Applications::new(self.crane_port + 1, self.centre_port + 5).assert_messages_come_through();
        Applications::new(self.centre_port + 8, self.crane_port + 2).assert_messages_come_through();
    }
}

#[test]
fn what_fleet_writes_carries_video_up_and_commands_down() {
    let fleet = LocalFleet::new();
    let _running = fleet.start_relay_and_crane();
    let _desk = fleet.fixture.start("endpoint centres/north/desk.toml");
    fleet.assert_video_and_commands_come_through();
}

#[test]
fn a_crane_is_handed_over_while_its_old_host_still_runs() {
    let mut fleet = LocalFleet::new();
    let _running = fleet.start_relay_and_crane();
    let _desk = fleet.fixture.start("endpoint centres/north/desk.toml");
    fleet.assert_video_and_commands_come_through();

    // Both hosts are this machine, so the new one needs gateways of its own.
    let (fixture, old, new) = (&fleet.fixture, fleet.centre_port, reserve_ports());
    let moved = "centre.south.hosts.desk = \"2\"\nexception = [{ cranes = \"2\", generation = 1 }]";
    fixture.edit("inventory.toml", "centre.north.hosts.desk = \"1-2\"", moved);
    for offset in [3, 6] {
        fixture.edit(
            "inventory.toml",
            &format!(":{}", old + offset),
            &format!(":{}", new + offset),
        );
    }
    // Both hosts are on this machine, so the ports move, and that draws a warning.
    crate::fixture::output(&mut fixture.command("fleet inventory.toml --out ."));
    let _successor = fixture.start("endpoint centres/south/desk.toml");
    fleet.centre_port = new;
    fleet.assert_video_and_commands_come_through();
}
