//! `fleet`: a change to the inventory changes the hosts that it concerns, and no others.

use std::collections::{BTreeMap, HashSet};
use std::fs;

use hawser::config::{self, EndpointFile, Secret};
use hawser_proto::Priority;

use crate::fixture::{Fixture, output};
use crate::namespace::{is_permitted, shell};

const KESTREL: &str = include_str!("../../../../examples/kestrel.toml");
const RUN: &str = "fleet inventory.toml --out out";

/// Kestrel's inventory with only these centres, made once.
fn fleet_with(centres: &str) -> Fixture {
    let fixture = Fixture::new();
    let (common, _) = KESTREL.split_once("[centre.").unwrap();
    // The example's date will come, and the tests must outlast it.
    let common = common.replace("2036-01-01", "2100-01-01").replace("\ntakeover_after", "\n#");
    fixture.write("inventory.toml", &format!("{common}{centres}\n"));
    fixture.run(RUN);
    fixture
}

fn small_fleet() -> Fixture {
    fleet_with("[centre.north.hosts]\na = \"1, 3\"\nb = \"4-5\"")
}

/// Edits the inventory and runs the command again. Gives the changes that it lists, having checked
/// the list against the files themselves.
fn change(fixture: &Fixture, from: &str, to: &str) -> Vec<String> {
    let before = hosts(fixture);
    fixture.edit("inventory.toml", from, to);
    let listed: Vec<_> = fixture.run(RUN).lines().map(str::to_owned).collect();
    let after = hosts(fixture);
    let differing = before.keys().chain(after.keys()).filter(|&f| before.get(f) != after.get(f));
    let named = listed.iter().map(|line| line.split_once(' ').unwrap().1);
    assert_eq!(named.collect::<HashSet<_>>(), differing.map(String::as_str).collect());
    listed
}

fn hosts(fixture: &Fixture) -> BTreeMap<String, String> {
    let folders = ["relays", "cranes", "centres/north", "centres/east", "centres/south"];
    let names = folders.into_iter().flat_map(|folder| {
        let entries = fs::read_dir(fixture.path("out").join(folder)).into_iter().flatten();
        entries.map(move |entry| format!("{folder}/{}", entry.unwrap().file_name().display()))
    });
    names.map(|name| (name.clone(), fixture.read(&format!("out/{name}")))).collect()
}

/// A file without the comment that names its run.
pub fn settings(text: &str) -> String {
    text.split_inclusive('\n').filter(|it| !it.starts_with("# Run ")).collect()
}

#[test]
fn the_whole_port_has_two_matching_ends_for_every_connection() {
    let [first, spares] = ["[centre.", "[centre.reserve"].map(|it| KESTREL.find(it).unwrap());
    let fixture = fleet_with(&KESTREL[first..spares]);
    let hosts = hosts(&fixture);
    assert_eq!(hosts.len(), 4_000 + 16 + 3 * 32);
    let mut ends = BTreeMap::<_, Vec<_>>::new();
    let mut keys = HashSet::new();
    for (name, text) in &hosts {
        assert_eq!(fixture.mode(&format!("out/{name}")), 0o600, "{name}");
        if name.starts_with("relays") {
            continue;
        }
        for peer in config::from_toml::<EndpointFile>(text).unwrap().peers {
            let Some(Secret::Inline(key)) = peer.key else { panic!("{name}") };
            keys.insert(key.reveal());
            let sent = Vec::from_iter(peer.send.into_iter().map(|it| it.name));
            let received = Vec::from_iter(peer.receive.into_iter().map(|it| it.name));
            assert_eq!(sent.len() + received.len(), 3, "{name}");
            let end = (peer.role, key.public(), peer.public_key.unwrap(), sent, received);
            ends.entry(peer.id).or_default().push(end);
        }
    }
    assert_eq!((ends.len(), keys.len()), (4_000, 2 * 4_000));
    for (id, ends) in ends {
        let [(role, key, peer, sent, received), other] = <[_; 2]>::try_from(ends).unwrap();
        assert_eq!((role.peer(), peer, key, received, sent), other, "connection {id}");
    }
}

#[test]
fn the_examples_spares_have_room_for_any_one_centre() {
    let fixture = Fixture::new();
    fixture.write("inventory.toml", &KESTREL.replace("2036-01-01", "2100-01-01"));
    fixture.run(RUN);
    let peers = |spare| {
        let text = fixture.read(&format!("out/centres/reserve/spare-{spare}.toml"));
        config::from_toml::<EndpointFile>(&text).unwrap().peers
    };
    let spares = Vec::from_iter((1..=6).map(peers));
    for centre in [1..=1_500, 1_501..=2_750, 2_751..=4_000] {
        let covered = spares.iter().map(|peers| {
            let count = peers.iter().filter(|it| centre.contains(&it.id)).count();
            count.min(peers[0].capacity.unwrap() as usize)
        });
        assert_eq!(covered.sum::<usize>(), centre.clone().count());
    }
}

#[test]
fn a_crane_with_six_streams_and_three_paths_takes_at_most_fifty_lines() {
    let stream = |number: u16| {
        let (crane, centre) = (7_410 + 2 * number, 30_000 + 5_000 * number);
        format!(
            "[[stream]]\nname = 'extra-{number}'\nfrom = 'centre'\npriority = 'low'\nport_step = 2\n\
             crane_gateway = '127.0.0.1:{crane}'\ncentre_gateway_base = '127.0.0.1:{centre}'\n"
        )
    };
    let fixture = fleet_with(&([0, 1, 2].map(stream).concat() + "[centre.north.hosts]\na = '1'"));
    let text = fixture.read("out/cranes/crane-0001.toml");
    let peer = config::from_toml::<EndpointFile>(&text).unwrap().peers.remove(0);
    let priorities = Vec::from_iter(peer.send.iter().map(|it| (&*it.name, it.priority)));
    assert_eq!(priorities, [("video", None), ("status", Some(Priority::High))]);
    assert_eq!((peer.receive.len(), peer.paths.len()), (4, 3));
    // The pools' tables are the lists of relays.
    let counted = text.split_inclusive("\n\n").filter(|table| !table.starts_with("[pool."));
    assert!(counted.flat_map(str::lines).count() <= 50, "{text}");
}

#[test]
fn adding_a_crane_touches_no_relay_and_no_other_crane() {
    let fixture = small_fleet();
    let before = settings(&fixture.read("out/centres/north/a.toml"));
    let changes = change(&fixture, "\"1, 3\"", "\"1-3\"");
    assert_eq!(changes, ["changed centres/north/a.toml", "added cranes/crane-0002.toml"]);

    // At the centre too, the others keep their keys, ids, tokens and ports.
    let after = settings(&fixture.read("out/centres/north/a.toml"));
    let others = after.split("[[peer]]").filter(|peer| !peer.contains("crane-0002"));
    assert!(others.eq(before.split("[[peer]]")));

    let changes = change(&fixture, "\"1-3\"", "\"1, 3\"");
    assert_eq!(changes, ["changed centres/north/a.toml", "removed cranes/crane-0002.toml"]);
}

#[test]
fn a_hand_over_touches_only_the_two_hosts() {
    let fixture = small_fleet();
    let moved = "a = \"1\"\nb = \"3-5\"\n[[exception]]\ncranes = \"3\"\ngeneration = 1";
    let changes = change(&fixture, "a = \"1, 3\"\nb = \"4-5\"", moved);
    assert_eq!(changes, ["changed centres/north/a.toml", "changed centres/north/b.toml"]);
    assert_eq!(fixture.read("out/centres/north/b.toml").matches("generation = 1").count(), 1);
}

#[test]
fn new_keys_for_a_crane_touch_only_its_settings_and_its_hosts() {
    let fixture = small_fleet();
    let of_the_other_host = || settings(&fixture.read("out/centres/north/a.toml"));
    let before = of_the_other_host();
    let changes = change(&fixture, "-5\"", "-5\"\n[[exception]]\ncranes = \"4\"\nkey_version = 1");
    let files = ["centres/north/b", "cranes/crane-0004", "centres/north/a"];
    assert_eq!(changes, files.map(|it| format!("changed {it}.toml")));
    assert_eq!(of_the_other_host(), before);
}

#[test]
fn a_metered_pool_is_metered_in_the_cranes_files() {
    let fixture = small_fleet();
    change(&fixture, "mtu = 1500", "mtu = 1500\nmetered = true");
    assert_eq!(fixture.read("out/cranes/crane-0001.toml").matches("metered = true").count(), 1);
}

#[test]
fn a_pools_secret_is_rotated_in_three_steps() {
    let fixture = small_fleet();
    let relays_and_all = |from, to| {
        let changes = change(&fixture, from, to);
        (changes.iter().filter(|line| line.contains("relays/fibre-")).count(), changes.len())
    };
    assert_eq!(relays_and_all("mtu = 1500", "mtu = 1500\nalso_accept_version = 1"), (32, 32));
    let swapped = "secret_version = 1\nalso_accept_version = 0";
    assert_eq!(relays_and_all("also_accept_version = 1", swapped), (0, 2 + 4));
    assert_eq!(relays_and_all("also_accept_version = 0", ""), (32, 32));
}

#[test]
fn the_secrets_come_from_the_fleets_key_alone() {
    let (fixture, other) = (small_fleet(), small_fleet());
    let crane = "out/cranes/crane-0001.toml";
    assert_ne!(fixture.read(crane), other.read(crane));
    assert_eq!(fixture.mode("out/fleet.key"), 0o600);

    fs::rename(fixture.path("out/fleet.key"), other.path("moved.key")).unwrap();
    fixture.refuses(RUN, &["fleet.key is missing", "--key"]);
    fs::remove_dir_all(other.path("out")).unwrap();
    output(&mut other.command(&format!("{RUN} --key moved.key --adopt")));
    let settings = |(name, text): (String, String)| (name, settings(&text));
    assert!(hosts(&fixture).into_iter().map(settings).eq(hosts(&other).into_iter().map(settings)));
}

#[test]
fn a_file_written_by_hand_is_neither_replaced_nor_removed() {
    let fixture = small_fleet();
    fixture.write("out/cranes/crane-0002.toml", "mine");
    assert_eq!(fixture.run(RUN), "");
    fixture.edit("inventory.toml", "\"1, 3\"", "\"1-3\"");
    fixture.refuses(RUN, &["crane-0002.toml", "move it away"]);
    assert_eq!(fixture.read("out/cranes/crane-0002.toml"), "mine");
}

#[test]
fn the_next_run_lists_what_a_run_that_failed_or_was_killed_has_changed() {
    if !is_permitted(shell("strace -o /dev/null true")) {
        return;
    }
    let (renames, removals) = ("?rename,?renameat,renameat2", "?unlink,unlinkat");
    for wrapper in [
        format!("strace -o /dev/null -e inject={renames}:error=EIO:when=4"),
        format!("strace -o /dev/null -e inject={renames}:signal=KILL:when=4"),
        format!("strace -o /dev/null -e inject={removals}:error=EIO:when=2"),
        "exec >/dev/full;".to_owned(),
    ] {
        let fixture = small_fleet();
        fixture.edit("inventory.toml", "2100-01-01", "2101-01-01");
        fixture.edit("inventory.toml", "\"1, 3\"", "\"2\"");
        let script = format!("{wrapper} '{}' {RUN}", env!("CARGO_BIN_EXE_hawser"));
        let failed = shell(&script).current_dir(fixture.path("")).output().unwrap();
        assert!(!failed.status.success(), "{wrapper}");
        let expected = [
            "changed centres/north/a.toml",
            "changed centres/north/b.toml",
            "added cranes/crane-0002.toml",
            "changed cranes/crane-0004.toml",
            "changed cranes/crane-0005.toml",
            "removed cranes/crane-0001.toml",
            "removed cranes/crane-0003.toml",
        ];
        assert_eq!(Vec::from_iter(fixture.run(RUN).lines()), expected, "{wrapper}");
        assert_eq!(fixture.run(RUN), "");
    }
}

#[test]
fn files_that_would_not_survive_a_long_cut_are_not_written() {
    let fixture = small_fleet();
    let before = hosts(&fixture);
    fixture.edit("inventory.toml", "min_delay = \"22ms\"", "");
    fixture.edit("inventory.toml", "min_delay = \"35ms\"", "");
    fixture.refuses(RUN, &["inventory.toml: pool.min_delay", "long cut", "`clock_error`"]);
    assert_eq!(hosts(&fixture), before);
    fixture.edit("inventory.toml", "tokens_expire", "clock_error = '100us'\ntokens_expire");
    fixture.run(RUN);
}

#[test]
fn no_stream_delivers_to_a_port_from_which_another_sends() {
    let (one_host, two_hosts) = ("a = '1-250'", "a = '1', b = '101'");
    let mut last = None;
    for (hosts, output, input, is_refused) in [
        (one_host, "127.0.0.1:20000", "127.0.0.1:20250", false),
        (one_host, "127.0.0.1:20000", "127.0.0.1:20100", true),
        (one_host, "127.0.0.1:20000", "0.0.0.0:20100", true),
        (one_host, "127.0.0.1:20000", "[::]:20100", true),
        (one_host, "10.0.0.5:20000", "10.0.0.6:20100", false),
        (two_hosts, "127.0.0.1:20000", "127.0.0.1:20100", false),
        (two_hosts, "10.0.0.5:20000", "0.0.0.0:20100", true),
    ] {
        let inventory = format!(
            "tokens_expire = '2100-01-01'
            centre.north.hosts = {{ {hosts} }}
            pool = [{{ name = 'fibre', rate = '10Mbit/s', relays = [{{ numbers = '1', address = '127.0.0.1:7400' }}] }}]
            stream = [
              {{ name = 'status', from = 'crane', port_step = 1, centre_gateway_base = '{output}', crane_gateway = '127.0.0.1:7300' }},
              {{ name = 'commands', from = 'centre', port_step = 1, centre_gateway_base = '{input}', crane_gateway = '127.0.0.1:7301' }},
            ]"
        );
        let fixture = last.insert(Fixture::new());
        fixture.write("inventory.toml", &inventory);
        if is_refused {
            fixture.refuses(RUN, &["`status` of crane-0101", "`commands` of crane-0001", ":20101"]);
        } else {
            fixture.run(RUN);
        }
    }
    let fixture = last.unwrap();
    fixture.edit("inventory.toml", "0.0.0.0:20100", "0.0.0.0:21000");
    fixture.edit("inventory.toml", ":7300", ":7301");
    fixture.refuses(RUN, &["cranes/crane-0001.toml", "`commands`", "`status`", ":7301"]);
}

#[test]
fn two_hosts_deliver_no_two_streams_to_one_port_of_an_application() {
    let fixture = Fixture::new();
    for (application, framed, is_refused) in
        [("127.0.0.1", false, false), ("10.0.0.5", false, true), ("10.0.0.5", true, false)]
    {
        let inventory = format!(
            "tokens_expire = '2100-01-01'
            centre.north.hosts = {{ a = '1', b = '101' }}
            centre.south.standby.c = '1'
            pool = [{{ name = 'fibre', rate = '10Mbit/s', relays = [{{ numbers = '1', address = '127.0.0.1:7400' }}] }}]
            stream = [
              {{ name = 'status', from = 'crane', port_step = 1, centre_gateway_base = '{application}:20000', crane_gateway = '127.0.0.1:7300', framed = {framed} }},
              {{ name = 'video', from = 'crane', port_step = 1, centre_gateway_base = '{application}:20100', crane_gateway = '127.0.0.1:7301', framed = {framed} }},
            ]"
        );
        fixture.write("inventory.toml", &inventory);
        if is_refused {
            fixture.refuses(RUN, &["`status` of crane-0101", "`video` of crane-0001", ":20101"]);
        } else {
            fixture.run(RUN);
        }
    }
}

#[test]
fn a_bad_inventory_is_named_and_changes_nothing() {
    let fixture = small_fleet();
    let (good, before) = (fixture.read("inventory.toml"), hosts(&fixture));
    for (from, to, words) in [
        ("\"4-5\"", "\"3-5\"", ["centre.north.hosts.b", "crane 3 is also in"]),
        ("\"4-5\"", "\"5-4\"", ["centre.north.hosts.b", "ascending"]),
        ("b = ", "\"../b\" = ", ["centre.north.hosts[../b]", "not a name"]),
        ("\"4-5\"", "\"1,001-1,003\"", ["centre.north.hosts.b", "thousands"]),
        ("10.1.0.{n}", "10.1.0.0{n}", ["pool[fibre].relays", "leading zeros"]),
        ("100.64.0.{n}", "100.064.0.{n}", ["pool[5g].relays", "leading zeros"]),
        ("127.0.0.1:8000", "127.0.0.001:8000", ["stream[0].centre_gateway_base", "leading zeros"]),
        ("\"high\"", "\"urgent\"", ["stream[1].priority", "low"]),
        ("0.1:7302", "0.1:7300", ["peer[centre].send[status].gateway", "another port"]),
        (":24000", ":65533", ["stream[commands].centre_gateway_base", "lower"]),
        ("2100-01-01", "2020-01-01", ["tokens_expire", "later"]),
        ("\"60ms\"", "\"6ms\"", ["peer[centre].send[video].deadline", "raise it"]),
        ("10.1.0.{n}", "10.1.0.1", ["pool[fibre].relays", "list a relay once"]),
        ("10.1.0.{n}:7300", "10.1.0.{n}", ["pool[fibre].relays", "host:port"]),
        ("mtu =", "mut =", ["pool[0].mut", "`mtu`"]),
        ("mtu =", "threads = 257\nmtu =", ["relays/", "threads: too many"]),
    ] {
        fixture.write("inventory.toml", &good);
        fixture.edit("inventory.toml", from, to);
        fixture.refuses(RUN, &["inventory.toml:", words[0], words[1]]);
    }
    assert_eq!(hosts(&fixture), before);
}

#[test]
fn the_key_that_version_0_1_had_for_the_expiry_gives_the_same_files() {
    assert_eq!(change(&small_fleet(), "tokens_expire", "passes_expire"), [""; 0]);
}

const WITH_STANDBY: &str = "[centre.north.hosts]\na = '1-2'\n[centre.south.standby]\ns = '1-2'";

/// Each console of crane 1 with its number and its key, as the crane lists them.
fn consoles(fixture: &Fixture) -> BTreeMap<String, (u8, String)> {
    let text = fixture.read("out/cranes/crane-0001.toml");
    let listed = config::from_toml::<EndpointFile>(&text).unwrap().peers.remove(0).consoles;
    let entries = listed.into_iter().zip(0..);
    entries
        .map(|(it, place)| (it.name, (it.number.unwrap_or(place), it.public_key.to_string())))
        .collect()
}

/// The edit is refused, and writes nothing. With the exception that the error gives, each console that stays keeps
/// its number and its key.
fn keeps_the_consoles(fixture: &Fixture, from: &str, to: &str) {
    let (files, before) = (hosts(fixture), consoles(fixture));
    fixture.edit("inventory.toml", from, to);
    let refusal = fixture.command(RUN).output().unwrap();
    assert!(!refusal.status.success() && hosts(fixture) == files, "it is not refused");
    let error = String::from_utf8(refusal.stderr).unwrap();
    let exception = &error[error.find("[[exception]]").expect(&error)..];
    fixture.write("inventory.toml", &format!("{}\n{exception}", fixture.read("inventory.toml")));
    let said = fixture.command(RUN).output().unwrap();
    let (errors, after) = (String::from_utf8(said.stderr).unwrap(), consoles(fixture));
    // The only warning is that of a `take`, when the old host has gone.
    let warnings = usize::from(!after.contains_key("north.a"));
    assert!(said.status.success(), "{errors}");
    assert_eq!(["warning", "hawser take"].map(|it| errors.matches(it).count()), [warnings; 2]);
    assert!(after.keys().any(|name| before.contains_key(name)));
    assert!(after.iter().all(|(name, it)| before.get(name).is_none_or(|old| old == it)));
}

#[test]
fn a_standby_that_becomes_the_host_gets_no_other_consoles_key() {
    let swapped = "[centre.north.standby]\na = '1-2'\n[centre.south.hosts]\ns = '1-2'";
    let fixture = fleet_with(WITH_STANDBY);
    keeps_the_consoles(&fixture, WITH_STANDBY, swapped);
    keeps_the_consoles(&fleet_with(WITH_STANDBY), WITH_STANDBY, "[centre.south.hosts]\ns = '1-2'");
    // The old host can now go, with no more to do.
    change(&fixture, "[centre.north.standby]\na = '1-2'", "");
    assert_eq!(consoles(&fixture)["south.s"].0, 1);
}

#[test]
fn a_standby_that_comes_or_goes_gives_no_other_a_new_number() {
    let east = "[centre.east.standby]\ne = '1-2'\n[centre.north";
    keeps_the_consoles(&fleet_with(WITH_STANDBY), "[centre.north", east);
    let three = WITH_STANDBY.replace("[centre.north", east);
    keeps_the_consoles(&fleet_with(&three), east, "[centre.north");
    let last = change(&fleet_with(WITH_STANDBY), "s = '1-2'", "s = '1-2'\nt = '1'");
    assert_eq!(last.len(), 4);
}

/// Whichever host is reloaded first, a standby could be heard while the controller is not.
#[test]
fn no_keys_are_replaced_at_a_crane_that_a_standby_may_take_over() {
    let fixture = fleet_with(WITH_STANDBY);
    let inventory = fixture.read("inventory.toml");
    fixture.write("inventory.toml", &format!("takeover_after = '1s'\n{inventory}"));
    fixture.run(RUN);
    let exception = "s = '1-2'\n[[exception]]\ncranes = '1'\nkey_version = 1";
    fixture.edit("inventory.toml", "s = '1-2'", exception);
    fixture.refuses(RUN, &["key_version", "takeover = false"]);
    fixture.edit("inventory.toml", "key_version = 1", "key_version = 1\ntakeover = false");
    fixture.refuses(RUN, &["key_version", "takeover = false"]);

    assert_eq!(
        change(&fixture, "key_version = 1", "key_version = 0"),
        ["changed cranes/crane-0001.toml"]
    );
    assert_eq!(change(&fixture, "key_version = 0", "key_version = 1").len(), 3);
    assert_eq!(change(&fixture, "takeover = false", ""), ["changed cranes/crane-0001.toml"]);
}

/// The guide's loop knows a host by its file's name, and stops the service of one that is removed.
#[test]
fn a_host_that_changes_its_centre_is_removed_before_it_is_added() {
    let changes = change(&small_fleet(), "[centre.north.hosts]", "[centre.east.hosts]");
    let pair = |host| {
        [format!("removed centres/north/{host}.toml"), format!("added centres/east/{host}.toml")]
    };
    assert_eq!(changes, ["a", "b"].map(pair).concat());
}

#[test]
fn no_console_leaves_a_crane_that_a_standby_may_take_over() {
    let fixture = fleet_with(WITH_STANDBY);
    fixture.write(
        "inventory.toml",
        &format!("takeover_after = '1s'\n{}", fixture.read("inventory.toml")),
    );
    fixture.run(RUN);
    fixture.edit("inventory.toml", "a = '1-2'", "a = '2'\nz = '1'");
    fixture.refuses(RUN, &["cranes 1 over", "takeover = false"]);
}

/// With no list a console has no name, so the crane would know its controller by nothing.
#[test]
fn keys_are_not_replaced_while_a_cranes_list_comes_or_goes() {
    let alone = "[centre.north.hosts]\na = '1-2'";
    for (from, to) in [(alone, WITH_STANDBY), (WITH_STANDBY, alone)] {
        let fixture = fleet_with(from);
        fixture.edit(
            "inventory.toml",
            from,
            &format!("{to}\n[[exception]]\ncranes = '1'\nkey_version = 1"),
        );
        fixture.refuses(RUN, &["key_version", "one after the other"]);
    }
}

#[test]
fn an_old_exception_gives_no_standby_the_controllers_key() {
    let hosts = "[centre.north.hosts]\nw = '1'\n[centre.south.standby]\ns = '1'";
    let fixture = fleet_with(&format!(
        "{hosts}\n[[exception]]\ncranes = '1'\nconsoles = ['north.a', 'south.s']"
    ));
    fixture.edit(
        "inventory.toml",
        hosts,
        "[centre.north.standby]\na = '1'\n[centre.south.hosts]\ns = '1'",
    );
    fixture.refuses(RUN, &["north.a", "the key of another console"]);
}

#[test]
fn a_move_that_needs_a_take_says_so() {
    let fixture = fleet_with(WITH_STANDBY);
    let warns = |from, to| {
        fixture.edit("inventory.toml", from, to);
        let said = fixture.command(RUN).output().unwrap();
        assert!(said.status.success());
        String::from_utf8_lossy(&said.stderr).contains("hawser take")
    };
    assert!(!warns("a = '1-2'", "b = '1-2'"));
    assert!(warns("b = '1-2'", "c = '1-2'\n[[exception]]\ncranes = '1'\nkey_version = 1"));
}

#[test]
fn the_first_of_the_important_cranes_is_the_most_important_at_its_centre() {
    let fixture = small_fleet();
    let list = "\nimportant_cranes = ['3', '1-3']\ntokens_expire";
    assert_eq!(change(&fixture, "\ntokens_expire", list), ["changed centres/north/a.toml"]);
    let file = fixture.read("out/centres/north/a.toml");
    let lines = Vec::from_iter(file.lines().filter(|it| it.starts_with("importance")));
    assert_eq!(lines, ["importance = 1", "importance = 2"]);
}

/// The host's name is one that gives its desks ids among those of drives.
#[test]
fn one_key_gives_desks_the_direct_route_and_keeps_their_ids_apart_from_those_of_drives() {
    let fixture = Fixture::new();
    let inventory = "tokens_expire = '2100-01-01'
        centre.north.hosts.h4426 = '7'
        pool = [{ name = 'fibre', rate = '20Mbit/s', min_delay = '6ms', relays = [{ numbers = '1', address = '10.0.0.1:7100', crane_address = '10.1.0.1:7100' }] }]
        stream = [{ name = 'video', from = 'crane', crane_gateway = '127.0.0.1:7300', desk_gateway = '127.0.0.1:7400' }]
        desks = [{ numbers = '1', may = 'control', pools = ['fibre'] }]";
    fixture.write("inventory.toml", inventory);
    let files = || {
        fixture.run(RUN);
        ["cranes/crane-0007", "desks/desk-0001"].map(|it| {
            config::from_toml::<EndpointFile>(&fixture.read(&format!("out/{it}.toml"))).unwrap()
        })
    };
    let [crane, desk] = files();
    assert!(crane.peers[0].drive.is_empty() && desk.drive.is_none());
    assert!(desk.peers[0].id >= config::ConnectionId::FIRST_DRIVE.0);

    fixture.edit("inventory.toml", "may = 'control'", "may = 'control', route = 'direct'");
    let [crane, desk] = files();
    assert_eq!(crane.peers[0].drive, ["video"]);
    assert!(desk.peers[0].id < config::ConnectionId::FIRST_DRIVE.0);
    let drive = desk.drive.unwrap();
    assert_eq!(drive.distance, Some(hawser_proto::TimeDelta::from_millis(6)));
    assert_eq!(drive.paths[0].relays.as_ref().unwrap()[0].address, "10.0.0.1:7100");

    fixture.edit("inventory.toml", "'control'", "'watch'");
    fixture.refuses(RUN, &["route", "may only watch"]);
    fixture.edit("inventory.toml", "route = 'direct'", "distance = '8ms'");
    fixture.refuses(RUN, &["distance", "route"]);
}
