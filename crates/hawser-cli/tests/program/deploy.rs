//! `scripts/deploy`, with hosts that are only folders, and units that are only files.

use std::fs;
use std::process::Output;

use crate::fixture::Fixture;
use crate::package::packaging_shell;

/// The host `$down` is out of reach, and the unit `$failing` does not start.
const STAND_INS: &str = r#"
    ssh() (
        set +e
        if [ "$1" = -n ]; then exec </dev/null; shift; fi
        [ "$1" != "${down:-}" ] && mkdir -p "hosts/$1/etc" && cd "hosts/$1" && shift &&
            root=$PWD && eval "$(echo "$*" | sed "s|/etc/hawser|$root/etc|g")"
    )
    systemctl() {
        for unit; do :; done
        case "$1 $2" in
        disable*) shift 2; for unit; do rm -f "$root/$unit".*; done ;;
        is-enabled*) [ -e "$root/$unit.enabled" ] && echo enabled ;;
        is-active*) [ -e "$root/$unit.running" ] ;;
        "enable --now") touch "$root/$unit.enabled" && systemctl restart "$unit" ;;
        enable*) touch "$root/$unit.enabled" ;;
        *) [ "$unit" != "${failing:-}" ] && touch "$root/$unit.running" && echo "$1" >"$root/verb" ;;
        esac
    }
    . scripts/deploy"#;
const INVENTORY: &str = "tokens_expire = '2100-01-01'
    centre.north.hosts.a = '1-2'
    pool = [{ name = 'fibre', rate = '10Mbit/s', relays = [{ numbers = '1', address = '127.0.0.1:7400' }] }]
    stream = [{ name = 'video', from = 'crane', port_step = 1, centre_gateway_base = '127.0.0.1:8000', crane_gateway = '127.0.0.1:7300' }]\n";
const RELAY: [&str; 2] = ["fibre-1", "relays/fibre-1.toml"];

struct Office(Fixture);

impl Office {
    /// It has rolled this inventory out.
    fn new() -> Self {
        let office = Self(Fixture::new());
        office.0.write("inventory.toml", INVENTORY);
        office.succeeds("roll_out");
        office
    }

    fn add(&self, lines: &str) {
        self.0.write("inventory.toml", &(self.0.read("inventory.toml") + lines + "\n"));
    }

    fn shell(&self, commands: &str) -> Output {
        fs::remove_file(self.0.path("scripts")).ok();
        packaging_shell(&self.0, &format!("{STAND_INS}\n{commands}")).output().unwrap()
    }

    #[track_caller]
    fn succeeds(&self, commands: &str) {
        let done = self.shell(commands);
        assert!(done.status.success(), "{commands}: {done:?}");
    }

    #[track_caller]
    fn fails(&self, commands: &str, words: &str) {
        let done = self.shell(commands);
        let said = String::from_utf8_lossy(&done.stderr);
        assert!(!done.status.success() && said.contains(words), "{commands}: {done:?}");
    }

    fn file_at(&self, host: &str) -> Option<Vec<u8>> {
        fs::read(self.0.path(&format!("hosts/{host}/etc/main.toml"))).ok()
    }

    fn has_its_file(&self, [host, file]: [&str; 2]) -> bool {
        self.file_at(host) == Some(fs::read(self.0.path(&format!("fleet/{file}"))).unwrap())
    }

    fn units(&self, host: &str) -> Vec<String> {
        let names = fs::read_dir(self.0.path(&format!("hosts/{host}"))).unwrap();
        let names = names.map(|it| it.unwrap().file_name().into_string().unwrap());
        let mut units = Vec::from_iter(names.filter(|it| it.contains('@')));
        units.sort();
        units
    }
}

#[test]
fn a_file_is_put_byte_for_byte() {
    let office = Office::new();
    let text = office.0.read("fleet/cranes/crane-0001.toml");
    let bytes = Vec::from_iter(format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes));
    fs::write(office.0.path("saved.toml"), &bytes).unwrap();
    office.succeeds("put crane-0001 <saved.toml");
    assert!(office.file_at("crane-0001") == Some(bytes));
}

#[test]
fn a_host_whose_new_unit_does_not_start_goes_on_with_its_old_one() {
    let office = Office::new();
    let before = (office.file_at("crane-0001"), office.units("crane-0001"));
    assert_eq!(before.1, ["hawser-endpoint@main.enabled", "hawser-endpoint@main.running"]);
    office.add("tunnel.centre_address = '172.20.255.254/16'");
    office.fails("failing=hawser-tunnel@main; roll_out", "crane-0001");
    assert_eq!((office.file_at("crane-0001"), office.units("crane-0001")), before);

    // A file that cannot work does not get so far as to stop anything.
    office.add(&format!("keys.crane-0001 = 'derived {}'", crate::fleet_history::key(1)));
    office.fails(
        "systemctl() { :; }; hawser fleet inventory.toml --out fleet; deploy crane-0001",
        ".key",
    );
    assert_eq!(office.file_at("crane-0001"), before.0);
}

#[test]
fn a_second_tunnel_restarts_the_cranes_and_no_host() {
    let office = Office::new();
    office.add("tunnel.centre_address = '172.20.255.254/16'");
    office.add("desks = [{ numbers = '1', may = 'control', address = '127.0.0.1:7409' }]");
    office.0.edit("inventory.toml", "port_step = 1, centre_gateway_base", "desk_gateway");
    office.succeeds("roll_out");
    office.add("desk_tunnel = { crane_address = '172.25.255.254/16', forward = [{ name = 'plc', port = 502 }] }");
    office.succeeds("roll_out");
    let verbs = ["crane-0001", "a"].map(|it| office.0.read(&format!("hosts/{it}/verb")));
    assert_eq!(verbs, ["restart\n", "reload-or-restart\n"]);
}

#[test]
fn a_unit_that_was_stopped_stays_so_if_it_does_not_start() {
    let office = Office::new();
    office.succeeds("stop_on crane-0001");
    office.fails("failing=hawser-endpoint@main; deploy crane-0001", "");
    assert!(office.units("crane-0001").is_empty());
}

#[test]
fn one_that_runs_is_not_stopped_for_refusing_its_file() {
    let office = Office::new();
    office.fails(
        "rm hosts/crane-0001/*.enabled; failing=hawser-endpoint@main; deploy crane-0001",
        "",
    );
    assert!(office.units("crane-0001").contains(&"hawser-endpoint@main.running".into()));
}

#[test]
fn a_stolen_crane_is_listed_also_if_it_has_left_the_fleet_or_the_list_is_lost() {
    let office = Office::new();
    office.add("revoked_cranes = ['2']");
    office.0.edit("inventory.toml", "'1-2'", "'1'");
    office.succeeds("roll_out");
    office.0.edit("inventory.toml", "a = '1'", "a = '1-2'");
    office.succeeds("roll_out");
    assert!(office.units("crane-0002").is_empty());
    office.succeeds("rm fleet/stolen; hawser fleet inventory.toml --out fleet --adopt");
    office.fails("deploy crane-0002", "stolen");
}

#[test]
fn a_machine_that_is_called_by_its_address_is_not_taken_for_one_that_has_left() {
    let office = Office::new();
    office.fails("ln -s crane-0002 hosts/10.0.0.2; deploy 10.0.0.2", "cranes/crane-0002.toml");
    assert_eq!(office.units("crane-0002").len(), 2);
    office.0.edit("inventory.toml", "'1-2'", "'1'");
    office.succeeds("hawser fleet inventory.toml --out fleet; deploy 10.0.0.2");
    assert!(office.units("crane-0002").is_empty());
}

#[test]
fn a_stolen_crane_gets_no_file_until_it_has_been_replaced() {
    let (office, crane) = (Office::new(), ["crane-0001", "cranes/crane-0001.toml"]);
    let before = office.file_at("crane-0001");
    for edit in ["revoked_cranes = ['1']", "keep_alive = '300ms'"] {
        office.add(edit);
        office.succeeds("roll_out");
        office.fails("deploy crane-0001", "stolen");
        assert!(office.file_at("crane-0001") == before && office.has_its_file(RELAY));
    }
    office.succeeds(": >fleet/stolen; roll_out");
    assert!(office.has_its_file(crane));
    office.0.edit("inventory.toml", "2100", "2101");
    office.succeeds("roll_out");
    assert!(office.has_its_file(crane));
}

#[test]
fn no_machine_gets_the_files_of_two_hosts_of_its_name() {
    let office = Office::new();
    let before = office.file_at("a");
    office.add("centre.south.hosts.a = '3'\ntargets = { 'north.a' = 'north.test', 'south.a' = 'south.test' }");
    office.fails("roll_out", "several hosts");
    office.fails("deploy a", "several hosts");
    assert!(office.file_at("a") == before);
    assert!(office.has_its_file(["crane-0003", "cranes/crane-0003.toml"]));
}

#[test]
fn no_roll_out_succeeds_while_a_host_lacks_an_earlier_ones_file() {
    let office = Office::new();
    office.add("revoked_cranes = ['1']");
    for _ in 0..2 {
        office.fails("down=fibre-1; roll_out", "not in force on: fibre-1\n");
    }
    office.succeeds("roll_out");
    assert!(office.has_its_file(RELAY));
    office.succeeds("down=fibre-1; roll_out");
}

#[test]
fn the_list_of_a_run_that_is_killed_at_its_end_is_deployed_by_the_next() {
    let office = Office::new();
    office.add("revoked_cranes = ['1']");
    office.0.edit("inventory.toml", "'1-2'", "'1'");
    office.fails(r#"hawser() { command hawser "$@"; printf 'changed rel'; false; }; roll_out"#, "");
    office.succeeds("roll_out");
    assert!(office.has_its_file(RELAY) && office.units("crane-0002").is_empty());
}

/// The commands of the upgrade's step that has these words.
fn block_with(words: &str) -> String {
    let changelog = include_str!("../../../../CHANGELOG.md");
    let steps = changelog.split_once("### Upgrading from 0.3.0").unwrap().1;
    steps.split("```").skip(1).step_by(2).find(|it| it.contains(words)).unwrap()[2..].to_owned()
}

#[test]
fn the_way_back_from_an_upgrade_keeps_a_revocation() {
    let office = Office::new();
    let steps = ["old() {", "divide() {", "old stop_on"].map(block_with).concat();
    let (theft, back) = ("echo 'revoked_cranes = [\"1\"]' >>inventory.toml", block_with("patch"));
    office.succeeds(&format!(
        "OLD_HAWSER=$(command -v hawser) relays=fibre-1\n{steps}\n{theft}\n{back}"
    ));
    let relays_file = String::from_utf8(office.file_at("fibre-1").unwrap()).unwrap();
    assert!(relays_file.contains("below_version"), "{relays_file}");
}

/// The new program writes keys that the old hosts refuse.
#[test]
fn the_old_side_of_an_upgrade_gets_its_files_from_the_old_program() {
    let office = Office::new();
    let functions = block_with("old() {") + &block_with("divide() {");
    let before = office.0.read("fleet/centres/north/a.toml");
    office.0.write("old", "#!/bin/sh\necho \"$@\" >>told\n");
    office.succeeds(&format!("chmod +x old; OLD_HAWSER=$PWD/old\n{functions}\ndivide 1"));
    assert!(office.0.read("fleet/centres/north/a.toml") == before);
    assert_eq!(office.0.read("told"), "fleet inventory.toml --out fleet --except 1\n");
    assert!(!office.0.path("v4/fleet/cranes/crane-0002.toml").exists());
}
