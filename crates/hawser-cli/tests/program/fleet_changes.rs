//! A running fleet through rotations and revocations, with its models and its status.

use std::fs;
use std::process::Command;

use hawser::config::{self, EndpointFile};
use hawser_daemon::log::Event;
use hawser_testkit::eventually;

use crate::background::Background;
use crate::direct::{Reader, keep_sending};
use crate::docs::blocks;
use crate::fixture::{Fixture, Service, output};
use crate::fleet::settings;
use crate::namespace::{rerun_in_namespaces, shell};
use crate::support::manual::Page;

const PAGE: Page = Page("docs/fleet.md");
const KESTREL: &str = include_str!("../../../../examples/kestrel.toml");
const RUN: &str = "fleet inventory.toml --out out";
const RELAYED: &str = "relays = [{ numbers = '1', address = '127.0.0.1:7100' }]";
const DIRECT: &str = "direct = '127.0.0.{n}:7100'";
const INVENTORY: &str = "tokens_expire = '2100-01-01'
    centre.north.hosts.a = '17'
    targets = { relays = '127.0.0.1:9001', centres = '127.0.0.1:9002', cranes = '127.0.0.1:90{n}' }
    pool = [{ name = 'fibre', rate = '20Mbit/s', ROUTE }]
    stream = [{ name = 'commands', from = 'centre', framed = true, deadline = '30s', \
        centre_gateway_base = '127.0.0.1:5000', crane_gateway = '127.0.0.1:6000' }]\n";
const STANDBY: &str = "take_waiting = true\ncentre.south.standby.b = '17'\n";

const CRANE: usize = 0;
const CENTRE: usize = 1;
const RELAY: usize = 2;
const FILES: [&str; 3] = ["cranes/crane-0017", "centres/north/a", "relays/fibre-1"];

/// Each machine has a folder, which is named by its number. Commands flow all the time.
struct Site {
    services: Vec<Service>,
    commands: Reader,
    _sending: Background,
    inventory: String,
    fixture: Fixture,
}

impl Site {
    fn start(route: &str, more: &str) -> Self {
        let (fixture, inventory) = (Fixture::in_memory(), INVENTORY.replace("ROUTE", route) + more);
        let commands = Reader::at("127.0.0.1:6000".parse().unwrap());
        let _sending = keep_sending("127.0.0.1:5017".parse().unwrap());
        let mut site = Self { services: Vec::new(), commands, _sending, inventory, fixture };
        site.make("");
        for machine in CRANE..=if route == DIRECT { CENTRE } else { RELAY } {
            fs::create_dir(site.fixture.path(&machine.to_string())).unwrap();
            site.copy(machine);
            site.services.push(site.spawn(machine));
        }
        site.commands.flows_in(1);
        site
    }

    fn make(&self, more: &str) -> String {
        self.fixture.write("inventory.toml", &format!("{}{more}", self.inventory));
        self.fixture.run(RUN)
    }

    fn copy(&self, machine: usize) {
        let text = self.fixture.read(&format!("out/{}.toml", FILES[machine]));
        self.fixture.write(&format!("{machine}/main.toml"), &text.replace('\n', "\r\n"));
    }

    fn spawn(&self, machine: usize) -> Service {
        let kind = if machine == RELAY { "relay" } else { "endpoint" };
        self.fixture.start(&format!("{kind} {machine}/main.toml"))
    }

    /// Returns how many streams it has stopped.
    fn deploy(&self, machine: usize) -> usize {
        self.copy(machine);
        self.services[machine].reload().unwrap().stopped
    }

    /// Kills it, starts it, and waits for the commands of a new epoch.
    fn restart(&mut self, machine: usize) {
        let epochs = self.commands.flows_in(1).len();
        self.services.remove(machine);
        self.services.insert(machine, self.spawn(machine));
        self.commands.flows_in(epochs + 1);
    }

    /// Moves both ends from derived keys to their own, and calls `check` after each reload.
    fn rotate(&mut self, order: [usize; 2], check: impl Fn(&mut Self, usize)) {
        let [crane, centre] = [CRANE, CENTRE].map(|it| self.fixture.run(&format!("keygen {it}")));
        for step in ["derived NEW", "NEW derived", "NEW"] {
            let [crane, centre] = [&crane, &centre].map(|it| step.replace("NEW", it.trim()));
            self.make(&format!("keys = {{ crane-0017 = '{crane}', a = '{centre}' }}"));
            for machine in order {
                assert_eq!(self.deploy(machine), 0, "{step}");
                check(self, machine);
            }
        }
        for machine in order {
            assert!(self.fixture.read(&format!("{machine}/main.toml")).contains("key = { file = "));
        }
    }

    fn expect_status(&self, lines: &[(&str, usize)]) {
        let expected =
            String::from_iter(lines.iter().map(|(it, at)| format!("{it} {}.toml\n", FILES[*at])));
        eventually(&format!("the status is {expected:?}"), || {
            let status = self.fixture.command("fleet status --out out").output().unwrap();
            status.stdout == expected.as_bytes() && status.status.success() == lines.is_empty()
        });
    }
}

#[test]
fn keys_are_rotated_in_either_order_within_one_epoch() {
    let Some(()) = rerun_in_namespaces() else { return };
    for (route, more) in [(RELAYED, STANDBY), (DIRECT, "")] {
        for order in [[CRANE, CENTRE], [CENTRE, CRANE]] {
            Site::start(route, more).rotate(order, |site, _| {
                let delivered = || site.commands.flows_in(1).last().unwrap().delivered;
                let before = delivered();
                eventually("more come", || delivered() > before + 20);
                let mut runs = site.commands.flows_in(1);
                // A listed crane names its controller before the first epoch.
                runs.retain(|it| it.epoch.0 != 0);
                assert!(matches!(&runs[..], [only] if only.lost == 0), "{runs:?}");
            });
        }
    }
}

#[test]
fn either_end_may_restart_at_any_point_of_a_rotation_and_the_old_key_is_then_useless() {
    let Some(()) = rerun_in_namespaces() else { return };
    for (route, more) in [(RELAYED, ""), (DIRECT, STANDBY)] {
        for order @ [first, _] in [[CRANE, CENTRE], [CENTRE, CRANE]] {
            let mut site = Site::start(route, more);
            let old = site.fixture.read("1/main.toml");
            site.rotate(order, |site, reloaded| site.restart(CRANE + CENTRE - reloaded));
            if (route, first) == (RELAYED, CENTRE) {
                site.services.remove(CENTRE);
                site.fixture.write("1/main.toml", &old);
                fs::rename(site.fixture.path("1"), site.fixture.path("stolen")).unwrap();
                let _thief = site.fixture.start("endpoint stolen/main.toml");
                site.services[CRANE].wait_for(|it| format!("{it:?}").contains("BadHandshake"));
            }
        }
    }
}

#[test]
fn a_key_that_is_replaced_in_one_step_loses_its_session_although_a_second_key_stays() {
    let Some(()) = rerun_in_namespaces() else { return };
    let fresh = hawser_proto::PrivateKey::from_bytes([1; 32]);
    for (more, is_own) in [("", false), ("", true), (STANDBY, false)] {
        let site = Site::start(DIRECT, more);
        site.make("exception = [{ cranes = '17', also_accept_key_version = 1 }]");
        assert_eq!(site.deploy(CRANE), 0);
        let mut file: EndpointFile = config::from_toml(&site.fixture.read("0/main.toml")).unwrap();
        let peer = &mut file.peers[0];
        match peer.consoles.first_mut() {
            _ if is_own => peer.key = Some(config::Secret::Inline(fresh.clone())),
            Some(controller) => controller.public_key = fresh.public(),
            None => peer.public_key = Some(fresh.public()),
        }
        site.fixture.write("0/main.toml", &file.to_toml().unwrap());
        assert_eq!(site.services[CRANE].reload().unwrap().stopped, 1, "{more} {is_own}");
    }
}

#[test]
fn a_relay_drops_a_revoked_crane_and_the_status_names_who_lacks_its_file() {
    let Some(()) = rerun_in_namespaces() else { return };
    let mut site = Site::start(RELAYED, "");
    site.expect_status(&[]);
    site.make("revoked_cranes = ['17']");
    site.expect_status(&[("old", RELAY), ("old", CRANE), ("old", CENTRE)]);

    site.deploy(RELAY);
    site.services[CRANE].wait_for(|it| *it == Event::LinkDown);
    site.services[RELAY].wait_for(|it| format!("{it:?}").contains("RevokedToken"));
    // A file that is refused is not in force.
    site.copy(CRANE);
    site.fixture.edit("0/main.toml", "9017", "9018");
    site.services[CRANE].reload().unwrap_err();
    site.expect_status(&[("old", CRANE), ("old", CENTRE)]);

    assert_eq!([CRANE, CENTRE].map(|it| site.deploy(it)), [1, 1]);
    site.commands.flows_in(2);
    site.expect_status(&[]);
    site.services.remove(RELAY);
    site.expect_status(&[("unreachable", RELAY)]);
}

#[test]
fn running_hosts_refuse_the_files_of_a_restored_output_until_it_is_adopted() {
    let Some(()) = rerun_in_namespaces() else { return };
    let site = Site::start(RELAYED, "");
    let sh = |script| output(shell(script).current_dir(site.fixture.path("")));
    sh("cp -a out backup");
    site.make("revoked_cranes = ['17']");
    _ = [RELAY, CENTRE].map(|it| site.deploy(it));
    sh("rm -r out && mv backup out");
    let others = "\ncentre.north.hosts.b = '1-2'";
    // The later runs have higher numbers than the one that was lost.
    for more in ["", "revoked_cranes = ['1']\nkeep_alive = '1s'", "revoked_cranes = ['1', '2']"] {
        site.make(&[more, if more.is_empty() { "" } else { others }].concat());
        site.fixture.refuses("fleet status --out out", &["could undo a revocation"]);
        for machine in [RELAY, CENTRE] {
            site.copy(machine);
            assert!(site.services[machine].reload().unwrap_err().contains("is older"));
        }
    }
    site.fixture.edit("inventory.toml", "'2']", "'2', '17']");
    site.fixture.edit("inventory.toml", others, "");
    site.fixture.run(&format!("{RUN} --adopt"));
    _ = [RELAY, CENTRE, CRANE].map(|it| site.deploy(it));
    site.expect_status(&[]);
}

#[test]
fn a_service_does_not_start_with_a_file_from_before_a_revocation() {
    let Some(()) = rerun_in_namespaces() else { return };
    let mut site = Site::start(RELAYED, "");
    let files = [CRANE, CENTRE, RELAY].map(|it| site.fixture.read(&format!("{it}/main.toml")));
    site.make("revoked_cranes = ['17']");
    _ = [RELAY, CENTRE].map(|it| site.deploy(it));
    site.copy(CRANE);
    site.restart(CRANE);
    site.services.clear();
    for (machine, kind) in [(CRANE, "endpoint"), (CENTRE, "endpoint"), (RELAY, "relay")] {
        site.fixture.write(&format!("{machine}/main.toml"), &files[machine]);
        site.fixture.refuses(
            &format!("{kind} out/../{machine}/main.toml"),
            &["is older", "main.state/fleet-run-"],
        );
        output(
            shell(&format!("rm {machine}/main.state/fleet-run-*"))
                .current_dir(site.fixture.path("")),
        );
        site.spawn(machine);
    }
}

#[test]
fn a_file_keeps_its_age_however_it_was_saved() {
    let Some(()) = rerun_in_namespaces() else { return };
    let site = Site::start(RELAYED, "");
    let old = site.fixture.read("out/relays/fibre-1.toml");
    site.make("revoked_cranes = ['17']");
    site.deploy(RELAY);
    let new = site.fixture.read("out/relays/fibre-1.toml");
    for (marks, line_end) in [("\u{feff}\u{feff}", "\n"), ("", "\n\n"), ("\u{feff}", " \r\n\r\n")] {
        let is_taken = [&old, &new].map(|text| {
            site.fixture.write("2/main.toml", &(marks.to_owned() + &text.replace('\n', line_end)));
            site.services[RELAY].reload().is_ok()
        });
        assert_eq!(is_taken, [false, true], "{marks:?} {line_end:?}");
    }
}

#[test]
fn the_status_names_a_removed_machine_for_as_long_as_it_runs() {
    let Some(()) = rerun_in_namespaces() else { return };
    let mut site = Site::start(RELAYED, "");
    site.inventory = site.inventory.replace(RELAYED, DIRECT);
    for more in ["", "keep_alive = '1s'"] {
        site.make(more);
        _ = [CRANE, CENTRE].map(|it| site.deploy(it));
        site.expect_status(&[("removed", RELAY)]);
    }
    site.services.remove(RELAY);
    site.expect_status(&[]);
}

/// Nobody may be able to stop a host that is not trusted, and a rotation waits for the status.
#[test]
fn a_removed_host_fails_the_status_until_its_keys_and_tokens_have_been_replaced() {
    let Some(()) = rerun_in_namespaces() else { return };
    let stolen = "revoked_hosts = [{ host = 'a', cranes = '17' }]\n";
    for route in [DIRECT, RELAYED] {
        let mut site = Site::start(route, "");
        for (old, new) in [("hosts.a", "hosts.c"), (":9002", ":9003"), (".1:5000", ".2:5000")] {
            site.inventory = site.inventory.replace(old, new);
        }
        for (more, version, is_harmless) in
            [("", 0, false), ("", 1, route == DIRECT), (stolen, 1, true)]
        {
            site.make(&format!(
                "{more}exception = [{{ cranes = '17', generation = 1, key_version = {version} }}]"
            ));
            (0..site.services.len()).filter(|&it| it != CENTRE).for_each(|it| _ = site.deploy(it));
            let _successor = site.fixture.start("endpoint out/centres/north/c.toml");
            eventually("only the removed host is listed", || {
                let status = site.fixture.command("fleet status --out out").output().unwrap();
                status.stdout == b"removed centres/north/a.toml\n"
                    && status.status.success() == is_harmless
            });
        }
    }
}

/// Kestrel's inventory with fifty cranes and two hosts.
fn port() -> (Fixture, String) {
    let (fixture, (common, _)) = (Fixture::new(), KESTREL.split_once("[centre.").unwrap());
    let centre = "[centre.north.hosts]\nnorth-1 = '1-25'\nnorth-2 = '26-50'\n";
    let inventory = common.replace("2036", "2100") + centre;
    fixture.write("inventory.toml", &inventory);
    fixture.run(RUN);
    (fixture, inventory)
}

#[test]
fn a_revocation_touches_no_other_cranes_or_hosts_settings_and_cannot_be_undone() {
    let (fixture, inventory) = port();
    let of_the_other_host = || settings(&fixture.read("out/centres/north/north-2.toml"));
    let before = of_the_other_host();
    fixture.write("inventory.toml", &format!("{}{inventory}", blocks(PAGE, "toml")[2]));
    let changes = fixture.run(RUN);
    let others = Vec::from_iter(changes.lines().filter(|it| !it.contains("relays/")));
    let files = ["centres/north/north-1", "cranes/crane-0017", "centres/north/north-2"];
    assert_eq!(others, files.map(|it| format!("changed {it}.toml")));
    assert_eq!(of_the_other_host(), before);
    fixture.write("inventory.toml", &inventory);
    fixture.refuses(RUN, &["have been revoked"]);
    fixture.edit("inventory.toml", "'1-25'", "'1-16'");
    fixture.refuses(RUN, &["tokens of crane 17 again"]);
}

#[test]
fn a_crane_that_is_listed_with_its_derived_key_rotates_that() {
    let (fixture, inventory) = port();
    let more =
        "[keys]\ncrane-0003 = 'derived'\n[[exception]]\ncranes = '3'\nalso_accept_key_version = 1";
    fixture.write("inventory.toml", &(inventory + more));
    fixture.run(RUN);
    assert!(fixture.read("out/cranes/crane-0003.toml").contains("second_key"));
}

#[test]
fn a_revocation_is_not_held_up_by_a_standby_that_may_take_over() {
    let (fixture, inventory) = (Fixture::new(), INVENTORY.replace("ROUTE", RELAYED) + STANDBY);
    fixture.write("inventory.toml", &(inventory + "takeover_after = '1s'"));
    fixture.run(RUN);
    fixture.edit("inventory.toml", "takeover_after", "revoked_cranes = ['17']\ntakeover_after");
    let said = fixture.command(RUN).output().unwrap();
    let warning = String::from_utf8_lossy(&said.stderr);
    assert!(said.status.success() && warning.contains("could take cranes 17 over"), "{warning}");
}

#[test]
fn the_manuals_models_have_their_own_streams_and_paths_at_both_ends_and_in_the_targets() {
    let (fixture, inventory) = port();
    let camera = "[[stream]]\nname = 'boom-camera'\nfrom = 'crane'\nrtp = true\n\
        crane_gateway = '127.0.0.1:7310'\ncentre_gateway_base = '127.0.0.1:9000'\n";
    fixture.write("inventory.toml", &[&inventory, camera, blocks(PAGE, "toml")[0]].concat());
    assert_eq!(fixture.run(RUN).lines().count(), 4 + 10 + 2);
    let peer = |file: String, id| {
        let file = config::from_toml::<EndpointFile>(&fixture.read(&file)).unwrap();
        file.peers.into_iter().find(|it| it.id == id).unwrap()
    };
    for (id, host, streams, paths) in [(1, 1, 4, 3), (5, 1, 3, 3), (41, 2, 3, 2)] {
        let crane = peer(format!("out/cranes/crane-{id:04}.toml"), id);
        for end in [&crane, &peer(format!("out/centres/north/north-{host}.toml"), id)] {
            assert_eq!((end.send.len() + end.receive.len(), end.paths.len()), (streams, paths));
            assert_eq!(
                end.paths[0].rate.unwrap().0,
                if id == 41 { 10_000_000 } else { 45_000_000 }
            );
        }
        let own = (crane.paths[0].interface.as_deref(), crane.send[0].gateway.unwrap().port());
        assert_eq!(own, if id == 41 { (Some("usb0"), 5000) } else { (Some("eth0"), 7300) });
    }

    fixture.write(
        "prometheus.yml",
        &blocks(PAGE, "yaml")[0].replace("targets.json", "out/targets.json"),
    );
    let mut promtool = Command::new("promtool");
    output(promtool.args(["check", "config", "prometheus.yml"]).current_dir(fixture.path("")));
    let targets = fixture.read("out/targets.json");
    let line = |name| targets.lines().find(|it| it.contains(name)).unwrap();
    assert!(line("crane-0041:9740").contains(r#""model":"yard""#));
    assert!(line("10.2.0.7:9740").contains(r#""instance":"5g-7""#));
}

#[test]
fn mistakes_in_keys_models_and_targets_are_named() {
    let (fixture, inventory) = port();
    let key = fixture.run("keygen .");
    for (more, words) in [
        ("[keys]\ncrane-17 = 'KEY'", "keys.crane-17: no crane"),
        ("[keys]\ncrane-0017 = 'KEY'\nnorth-1 = 'KEY'", "the same key"),
        ("[keys]\ncrane-0017 = 'KEY KEY'", "two different ones"),
        ("[keys]\ncrane-0017 = 'KEY derived'", "skips a step"),
        (
            "[[exception]]\ncranes = '3'\nkey_version = 1\nalso_accept_key_version = 0",
            "skips a step",
        ),
        ("[model.a]\ncranes = '51'", "no centre has crane 51"),
        ("[model.a]\ncranes = '1-5'\n[model.b]\ncranes = '5'", "crane 5 is also a `a`"),
        ("[model.a]\ncranes = '1'\nwithout = ['fiber']", "model.a.without"),
        ("[targets]\ncentres = '10.0.0.{n}'", "for north-1, only `{name}`"),
        ("[targets]\nnorth-3 = '10.0.0.3'", "targets.north-3"),
    ] {
        fixture.write("inventory.toml", &(inventory.clone() + &more.replace("KEY", key.trim())));
        fixture.refuses(RUN, &[words]);
    }
}

#[test]
fn a_revoked_crane_with_no_relay_keeps_no_key_and_gets_none_back() {
    let (fixture, inventory) = (Fixture::new(), INVENTORY.replace("ROUTE", DIRECT));
    let [stolen, new] = [1, 2].map(|it| hawser_proto::PrivateKey::from_bytes([it; 32]).public());
    let write = |revoked: &str, key| {
        let text =
            format!("revoked_cranes = [{revoked}]\n{inventory}\n[keys]\ncrane-0017 = '{key}'");
        fixture.write("inventory.toml", &text);
    };
    write("", stolen);
    fixture.run(RUN);
    for _ in 0..2 {
        write("'17'", stolen);
        fixture.refuses(RUN, &["keys.crane-0017", "has been revoked"]);
        write("'17'", new);
        fixture.run(RUN);
    }
    write("", new);
    fixture.refuses(RUN, &["have been revoked"]);
}

#[test]
fn a_stolen_crane_that_leaves_the_fleet_is_remembered() {
    let (fixture, inventory) = (Fixture::new(), INVENTORY.replace("ROUTE", DIRECT));
    let stolen = hawser_proto::PrivateKey::from_bytes([1; 32]).public();
    let (revoked, keys) =
        ("revoked_cranes = ['17']\n", format!("\n[keys]\ncrane-0017 = '{stolen}'"));
    for text in [[&*inventory, &keys], [revoked, &inventory.replace("'17'", "'18'")]] {
        fixture.write("inventory.toml", &text.concat());
        fixture.run(RUN);
    }
    assert!(!fixture.path("out/cranes/crane-0017.toml").exists());
    fixture.write("inventory.toml", &[revoked, &inventory, &keys].concat());
    fixture.refuses(RUN, &["keys.crane-0017", "has been revoked"]);
    fixture.write("inventory.toml", &inventory);
    fixture.refuses(RUN, &["have been revoked"]);
}

#[test]
fn a_revocation_is_held_up_neither_by_a_rotation_nor_by_a_standby_with_no_relay() {
    let own = hawser_proto::PrivateKey::from_bytes([1; 32]).public();
    let rotation = format!("\n[keys]\na = 'derived {own}'");
    for more in [format!("{STANDBY}takeover_after = '1s'"), rotation] {
        let (fixture, inventory) = (Fixture::new(), INVENTORY.replace("ROUTE", DIRECT) + &more);
        for revoked in ["", "revoked_cranes = ['17']\n"] {
            fixture.write("inventory.toml", &[revoked, &inventory].concat());
            output(&mut fixture.command(RUN));
        }
    }
}

#[test]
fn the_status_does_not_call_a_renamed_host_removed_although_its_old_target_leads_to_it() {
    let Some(()) = rerun_in_namespaces() else { return };
    let mut site = Site::start(RELAYED, "");
    site.inventory =
        site.inventory.replace("hosts.a", "hosts.b").replace("127.0.0.1:9002", "localhost:9002");
    site.make("");
    _ = [CRANE, RELAY].map(|it| site.deploy(it));
    eventually("only its file is old", || {
        let status = site.fixture.command("fleet status --out out").output().unwrap();
        status.stdout == b"old centres/north/b.toml\n"
    });
    site.services.remove(CENTRE);
    site.fixture.write("1/main.toml", &site.fixture.read("out/centres/north/b.toml"));
    let _renamed = site.spawn(CENTRE);
    site.expect_status(&[]);
}

#[test]
fn a_machine_with_a_new_name_is_not_left_stopped_under_its_old_one() {
    let by_name = INVENTORY.replace("centres = '127.0.0.1:9002', ", "");
    for (inventory, [old, new], [removed, added]) in [
        (INVENTORY, ["hosts.a", "hosts.alpha"], ["centres/north/a", "centres/north/alpha"]),
        (&by_name, ["hosts.a", "hosts.A"], ["centres/north/a", "centres/north/A"]),
        (INVENTORY, ["fibre", "glass"], ["relays/fibre-1", "relays/glass-1"]),
    ] {
        let fixture = Fixture::new();
        fixture.write("inventory.toml", &inventory.replace("ROUTE", RELAYED));
        fixture.run(RUN);
        fixture.edit("inventory.toml", old, new);
        let changes = fixture.run(RUN);
        assert!(
            changes.contains(&format!("removed {removed}.toml\nadded {added}.toml")),
            "{changes}"
        );
    }
}

/// A host of c538f867 does not say which run wrote its file. Nor does this one, with the file's header cut off.
#[test]
fn the_status_does_not_call_a_file_old_that_the_output_has_never_had() {
    let Some(()) = rerun_in_namespaces() else { return };
    let site = Site::start(RELAYED, "");
    let sh = |script| output(shell(script).current_dir(site.fixture.path("")));
    sh("cp -a out backup");
    site.make("revoked_cranes = ['17']");
    site.copy(RELAY);
    sh("sed -i 1,2d 2/main.toml && rm -r out && mv backup out");
    site.services[RELAY].reload().unwrap();
    let status = site.fixture.command("fleet status --out out").output().unwrap();
    assert_eq!((status.status.success(), &*String::from_utf8_lossy(&status.stdout)), (false, ""));
    site.fixture
        .refuses("fleet status --out out", &["relays/fibre-1.toml", "could undo a revocation"]);
}
