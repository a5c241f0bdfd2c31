//! `fleet`: no secret returns through a failed run, a restore, an absence or an upgrade.

use std::fs::{self, File};

use hawser::config::Lineage;

use crate::fixture::{Fixture, output};
use crate::fleet_history::{INVENTORY, REVOKED, RUN, accepts, after, key, refuses, with};
use crate::namespace::shell;
use crate::stored_files::stored;

const TAKEOVER: &str = "takeover_after = '1s'\ncentre.south.standby.b = '2'\n";
const AS_BEFORE_THE_LEDGER: &str =
    "rm out/ledger.json && find out -name '*.toml' | xargs sed -i 's/^# Run .*//'";

fn sh(fixture: &Fixture, script: &str) {
    output(shell(script).current_dir(fixture.path("")));
}

/// It must succeed. Returns its list, and what it says.
fn run(fixture: &Fixture, inventory: &str, flags: &str) -> [String; 2] {
    fixture.write("inventory.toml", inventory);
    let done = fixture.command(&format!("{RUN} {flags}")).output().unwrap();
    assert!(done.status.success(), "{}", String::from_utf8_lossy(&done.stderr));
    [done.stdout, done.stderr].map(|it| String::from_utf8(it).unwrap())
}

/// It writes all its files, but cannot print its list.
fn fails_at_its_end(fixture: &Fixture, inventory: &str) {
    fixture.write("inventory.toml", inventory);
    let done = fixture.command(RUN).stdout(File::create("/dev/full").unwrap()).output().unwrap();
    assert!(
        !done.status.success() && String::from_utf8_lossy(&done.stderr).contains("as they were")
    );
}

#[test]
fn a_run_is_judged_against_the_last_that_printed_its_list() {
    let fixture = after(&[&with(TAKEOVER)]);
    let revoked = with(TAKEOVER) + REVOKED;
    let crane = fixture.read("out/cranes/crane-0002.toml");
    fails_at_its_end(&fixture, &revoked);
    fixture.write("out/cranes/crane-0002.toml", &crane);
    let [list, said] = run(&fixture, &revoked, "");
    assert!(list.contains("relays/5g-1") && said.contains("could take cranes 2 over"), "{said}");

    let held = revoked + "exception = [{ cranes = '2', takeover = false }]";
    fails_at_its_end(&fixture, &held);
    fixture.refuses("fleet status --out out", &["one whole run"]);
    refuses(&fixture, &held.replace("false", "false, key_version = 1"), "could take cranes 2 over");
}

#[test]
fn another_key_is_refused() {
    let (fixture, other) = (after(&[INVENTORY]), after(&[INVENTORY]));
    fixture.write("out/fleet.key", &other.read("out/fleet.key"));
    fixture.refuses(RUN, &["not the key"]);
    fixture.refuses(&format!("{RUN} --adopt"), &["not the key"]);
    for release in ["2b92335", "0.2.0", "c538f867"] {
        let fixture = stored(release, "fleet");
        fixture.write("out/fleet.key", &other.read("out/fleet.key"));
        fixture.refuses(RUN, &["does not follow from this key"]);
        fixture.refuses(&format!("{RUN} --adopt"), &["does not follow from this key"]);
    }
}

#[test]
fn an_inventory_is_adopted_with_no_wrong_key_and_no_new_one() {
    let (fixture, other) = (after(&[INVENTORY]), after(&[INVENTORY]));
    fixture.write("wrong.key", &other.read("out/fleet.key"));
    sh(&fixture, "rm out/ledger.json && : >out/relays/5g-1.toml");
    for flags in ["", "--adopt"] {
        fixture
            .refuses(&format!("{RUN} --key wrong.key {flags}"), &["does not follow from this key"]);
    }
    run(&fixture, INVENTORY, "--adopt");
    sh(&fixture, "rm -r out");
    fixture.refuses(&format!("{RUN} --adopt"), &["fleet.key is missing"]);
}

#[test]
fn the_tokens_of_a_file_with_an_own_key_show_a_wrong_fleet_key() {
    let own = with(&format!("keys = {{ a = '{}', crane-0001 = '{}' }}", key(11), key(9)));
    for file in ["centres/north/a.toml", "cranes/crane-0001.toml"] {
        let (fixture, other) = (after(&[&own]), after(&[&own]));
        fixture.write("wrong.key", &other.read("out/fleet.key"));
        sh(
            &fixture,
            &format!(
                "mv out lost && mkdir out && cd lost && cp -p --parents fleet.key {file} ../out"
            ),
        );
        fixture
            .refuses(&format!("{RUN} --key wrong.key --adopt"), &["does not follow from this key"]);
        assert!(!run(&fixture, &own, "--adopt")[1].contains("shows whether"));
        sh(&fixture, "rm -r out && mkdir out && cp -p lost/fleet.key out");
        assert!(run(&fixture, &own, "--adopt")[1].contains("shows whether"));
    }
}

#[test]
fn a_theft_of_a_crane_that_never_was_is_named() {
    let fixture = Fixture::new();
    run(&fixture, INVENTORY, "--only 1");
    run(&fixture, &with(REVOKED), "--only 1");
    let mistyped = with("revoked_cranes = ['2', '11']");
    refuses(&fixture, &mistyped, "had cranes 11");
    // It may have left before the runs that are known.
    run(&fixture, &with(REVOKED), "--adopt");
    assert!(run(&fixture, &mistyped, "")[1].contains("had cranes 11"));
    fixture.run(RUN);
}

#[test]
fn no_second_key_takes_the_place_of_another() {
    let derived = with("exception = [{ cranes = '2', also_accept_key_version = 1 }]");
    let fixture = after(&[INVENTORY, &derived]);
    for machine in ["a", "crane-0002"] {
        refuses(
            &fixture,
            &format!("{derived}keys.{machine} = 'derived {}'", key(1)),
            "during another",
        );
    }
    refuses(&fixture, &derived.replace("version = 1", "version = 2"), "during another");
    accepts(&fixture, &derived);
}

#[test]
fn a_copy_of_an_old_output_gets_a_second_set_of_pools_although_standbys_may_take_over() {
    let (fixture, new) = (after(&[&with(TAKEOVER)]), with(TAKEOVER).replace(":7100", ":7400"));
    sh(&fixture, AS_BEFORE_THE_LEDGER);
    refuses(&fixture, &new, "--except");
    assert!(run(&fixture, &new, "--except 1-65535")[0].contains("changed relays/"));
    for moved in ["--only 1", "--only 1-2"] {
        assert!(run(&fixture, &new, moved)[0].contains("added cranes/"));
    }
}

#[test]
fn an_output_that_has_forgotten_a_run_is_refused_until_its_inventory_is_adopted() {
    let own = with(&format!("keys.crane-0002 = '{}'", key(1)));
    for loss in [
        "mv out/fleet.key . && rm -r out && mkdir out && mv fleet.key out",
        "rm out/ledger.json",
        "cp old/ledger.json out",
    ] {
        let fixture = after(&[INVENTORY]);
        sh(&fixture, "cp -a out old");
        accepts(&fixture, &own);
        sh(&fixture, loss);
        refuses(&fixture, &(own.clone() + REVOKED), "--adopt");
        assert_eq!(run(&fixture, &own, "--adopt")[0].lines().count(), 5);
        refuses(&fixture, &(own.clone() + REVOKED), "has been revoked");
        refuses(&fixture, INVENTORY, "has been replaced");
    }
}

#[test]
fn a_stray_file_of_a_live_host_is_not_listed_as_removed() {
    let (fixture, renamed) = (after(&[INVENTORY]), INVENTORY.replace("north", "quay"));
    sh(&fixture, "cp -a out old");
    accepts(&fixture, &renamed);
    sh(&fixture, "cp -a old/centres out");
    assert_eq!(fixture.run(RUN), "");
    assert!(!fixture.path("out/centres/north/a.toml").exists());
    sh(&fixture, "cp -a old/. out");
    fixture.refuses(RUN, &["older than centres/quay/a.toml"]);
}

#[test]
fn a_run_mends_the_modes_of_secrets_and_a_file_that_was_left_empty() {
    let fixture = after(&[INVENTORY]);
    sh(&fixture, "chmod -R go+rX out && : >out/cranes/crane-0001.toml");
    let [list, said] = run(&fixture, INVENTORY, "");
    assert!(list == "changed cranes/crane-0001.toml\n" && said.contains("could read"), "{said}");
    for name in ["fleet.key", "cranes/crane-0002.toml", "relays/5g-1.toml"] {
        assert_eq!(fixture.mode(&format!("out/{name}")), 0o600);
    }
    fixture.run(RUN);
}

#[test]
fn a_crane_that_is_revoked_while_it_is_left_out_cannot_return_with_its_key() {
    let own = with(&format!("keys.crane-0002 = '{}'", key(1)));
    let fixture = after(&[&own]);
    run(&fixture, &own, "--only 1");
    run(&fixture, &(own.clone() + REVOKED), "--only 1");
    fixture.refuses(RUN, &["keys.crane-0002", "has been revoked"]);
}

#[test]
fn a_number_that_is_twice_in_one_theft_is_refused() {
    for entry in
        ["revoked_cranes = ['1, 2, 1']", "revoked_cranes = ['1-2, 1']", "revoked_desks = ['1, 1']"]
    {
        refuses(&Fixture::new(), &with(entry), "1 is twice in one entry");
    }
}

#[test]
fn a_stolen_host_loses_every_secret_that_it_ever_had_and_its_cranes_keep_their_own_keys() {
    let keys =
        |host: u8| format!("keys = {{ a = '{}', crane-0001 = '{}' }}\n", key(10 + host), key(9));
    let moved = INVENTORY.replace("a = '1-2'", "a = '1'\ncentre.north.hosts.b = '2'");
    let fixture = after(&[&with(&keys(1)), &(moved.clone() + &keys(1))]);
    let theft = |host, entry| format!("{moved}{}revoked_hosts = [{{ {entry} }}]", keys(host));
    let whole = "host = 'a', cranes = '1-2', desks = '1'";
    refuses(&fixture, &theft(2, "host = 'z'"), "check its name");
    refuses(
        &fixture,
        &theft(2, "host = 'a', cranes = '1'"),
        "`cranes = \"2\"` and `desks = \"1\"`",
    );
    refuses(&fixture, &theft(1, whole), "keys.a: this key has been revoked");
    assert_eq!(run(&fixture, &theft(2, whole), "")[0].lines().count(), 6);
    refuses(&fixture, &(moved.clone() + &keys(2)), "remove no entry");

    // The relays go on refusing its desks' tokens when it has gone.
    let relay = fixture.read("out/relays/5g-1.toml");
    assert_eq!(relay.matches("below_version = 1").count(), 4);
    let gone = theft(2, whole).replace("hosts.a", "hosts.c").replace("{ a =", "{ c =");
    accepts(&fixture, &gone);
    let later = fixture.read("out/relays/5g-1.toml");
    assert!(relay.lines().filter(|it| it.starts_with("id")).all(|it| later.contains(it)));
}

#[test]
fn a_stolen_only_standby_leaves_in_one_edit() {
    for entry in [REVOKED, "revoked_hosts = [{ host = 'south.b', cranes = '2', desks = '1' }]"] {
        let [_, said] = run(&after(&[&with(TAKEOVER)]), &with(entry), "");
        assert!(said.contains("cranes 2 will count as released"), "{said}");
    }
}

#[test]
fn a_derived_key_that_gave_way_while_its_crane_was_away_does_not_return() {
    let own = with(&format!("keys.crane-0002 = '{}'", key(1)));
    let fixture = after(&[INVENTORY, &INVENTORY.replace("'1-2'", "'1'"), &own]);
    refuses(&fixture, INVENTORY, "has been replaced");
}

#[test]
fn a_key_that_went_with_its_host_to_a_new_name_outlasts_a_new_host_of_the_old_name() {
    let own = with(&format!("keys.a = '{}'", key(1)));
    let renamed = own.replace(".a =", ".b =");
    let reused = renamed.clone() + "centre.north.hosts.a = '3'\n";
    after(&[&own, &renamed, &reused, &reused.replace("'1-2'", "'1-2, 4'")]);
}

#[test]
fn what_c538f867_had_left_behind_returns_neither_in_the_first_run_nor_later() {
    for has_ledger in [false, true] {
        let fixture = stored("c538f867", "fleet");
        let good = fixture.read("inventory.toml");
        if has_ledger {
            assert_eq!(fixture.run(RUN), "");
            assert!(!fixture.path("out/revoked-keys").exists());
        }
        let line = |start| good.lines().find(|it| it.starts_with(start)).unwrap();
        for (from, to, words) in [
            ("key_version = 3", "key_version = 2", "crane-0001 would use or accept 2"),
            ("key_version = 4", "key_version = 0", "desk-0001 would use or accept 0"),
            ("secret_version = 2", "secret_version = 1", "pool 5g would use or accept 1"),
            ("generation = 5", "generation = 4", "give at least 5"),
            ("revoked_cranes = ['2']", "", "remove no entry"),
            (line("keys.crane-0002"), &line("# keys.crane-0002")[2..], "has been revoked"),
            (line("keys.crane-0003"), "", "has been replaced"),
        ] {
            refuses(&fixture, &good.replace(from, to), words);
        }
        let [_, said] = run(&fixture, &good.replace(":21000", ":20001"), "");
        assert!(said.contains("the ports move"), "{said}");
    }
    let fixture = stored("c538f867", "fleet");
    fs::remove_file(fixture.path("out/cranes/crane-0003.toml")).unwrap();
    fixture.refuses(RUN, &["crane-0003", "--adopt"]);
}

#[test]
fn a_fleet_is_adopted_with_its_old_thefts_and_a_new_one_still_counts() {
    let host = "revoked_hosts = [{ host = 'a', cranes = '1-2', desks = '1' }]\n";
    for (name, theft) in
        [("crane-0002", REVOKED), ("desk-0001", "revoked_desks = ['1']\n"), ("a", host)]
    {
        let [stolen, fresh] = [1, 2].map(|it| with(&format!("keys.{name} = '{}'", key(it))));
        for (before, revoked) in [(INVENTORY, with(theft)), (&stolen, fresh + theft)] {
            let fixture = after(&[before, &revoked]);
            sh(&fixture, "rm out/ledger.json");
            run(&fixture, &revoked, "--adopt");
            refuses(&fixture, before, "remove no entry");
        }
        let fixture = after(&[&stolen]);
        sh(&fixture, "rm out/ledger.json");
        fixture.write("inventory.toml", &(stolen + theft));
        fixture.refuses(&format!("{RUN} --adopt"), &["has been revoked"]);
    }
}

#[test]
fn a_standby_with_its_own_key_is_adopted_beside_a_host_with_a_derived_one() {
    let own = with(&format!("{TAKEOVER}keys.b = '{}'", key(1)));
    let fixture = after(&[&own]);
    sh(&fixture, "mv out lost && mkdir out && mv lost/fleet.key out");
    run(&fixture, &own, "--adopt");
    refuses(&fixture, &with(TAKEOVER), "has been replaced");
}

#[test]
fn a_ledger_is_made_in_the_middle_of_two_rotations() {
    let at = |keys| with(&format!("exception = [{{ cranes = '2', {keys} }}]"));
    let second = at("key_version = 1, also_accept_key_version = 0");
    let host = format!("{second}keys.a = 'derived {}'\n", key(1));
    for both in [format!("{host}keys.crane-0002 = 'derived {}'", key(2)), host] {
        let fixture = after(&[&both]);
        sh(&fixture, AS_BEFORE_THE_LEDGER);
        assert_eq!(run(&fixture, &both, "")[0], "");
    }
}

#[test]
fn a_renamed_host_keeps_its_history_under_both_names() {
    let moved = |host: &str, own| {
        let hosts = format!("{host} = '1'\ncentre.north.hosts.b = '2'");
        INVENTORY.replace("a = '1-2'", &hosts) + &format!("keys.{host} = '{}'\n", key(own))
    };
    let first = with(&format!("keys.a = '{}'", key(1)));
    for name in ["a", "c", "d"] {
        let fixture = after(&[&first, &moved("a", 1), &moved("c", 1), &moved("d", 1)]);
        let theft = |own, cranes| {
            moved("d", own)
                + &format!(
                    "revoked_hosts = [{{ host = '{name}', cranes = '{cranes}', desks = '1' }}]"
                )
        };
        refuses(&fixture, &theft(2, "1"), "`cranes = \"2\"`");
        refuses(&fixture, &theft(1, "1-2"), "keys.d: this key has been revoked");
        accepts(&fixture, &theft(2, "1-2"));
    }
}

#[test]
fn a_ledger_that_has_missed_runs_names_what_a_stolen_host_may_have_had() {
    let moved = INVENTORY.replace("a = '1-2'", "a = '1'\ncentre.north.hosts.b = '2-3'")
        + "exception = [{ cranes = '2', generation = 1 }]\n";
    let theft = |cranes| {
        format!("{moved}revoked_hosts = [{{ host = 'a', cranes = '{cranes}', desks = '1' }}]")
    };
    let fixture = after(&[INVENTORY, &moved]);
    sh(&fixture, "rm out/ledger.json");
    run(&fixture, &moved, "--adopt");
    refuses(&fixture, &theft("1"), "the moved cranes 2; cranes 3");
    refuses(&fixture, &theft("1-2"), "`had_no_others = true`: cranes 3");
    let whole = theft("1-2").replace("desks = '1'", "desks = '1', had_no_others = true");
    assert!(run(&fixture, &whole, "")[0].contains("crane-0002"));
    let [_, said] = run(&after(&[&moved]), &theft("1"), "");
    assert!(!said.contains("does not know"), "{said}");
}

#[test]
fn a_host_that_a_lost_revocation_has_not_reached_does_not_take_the_stolen_crane() {
    let first = with("centre.north.hosts.b = '3'");
    let fixture = after(&[&first]);
    sh(&fixture, "cp -a out backup");
    accepts(&fixture, &(first.clone() + REVOKED));
    let lineage = || Lineage::of(&fixture.read("out/centres/north/b.toml"));
    let in_force = lineage();
    sh(&fixture, "rm -r out && mv backup out");
    accepts(&fixture, &first.replace("'1-2'", "'1'").replace("'3'", "'2-3'"));
    assert!(Lineage::check_reload(in_force.as_ref(), lineage().as_ref()).is_err());
}

#[test]
fn a_run_that_retires_a_key_lists_all_who_could_accept_it_after_those_who_do() {
    let first = with(&format!("centre.east.hosts.b = '3'\nkeys.a = '{}'", key(1)));
    let [list, _] = run(&after(&[&first]), &(first.clone() + REVOKED), "");
    let files = ["centres/north/a", "cranes/crane-0002", "relays/5g-1", "centres/east/b"];
    assert_eq!(list, String::from_iter(files.map(|it| format!("changed {it}.toml\n"))));

    let fixture = after(&[&first]);
    sh(&fixture, "cp -a out backup");
    let replaced = first.replace(&key(1).to_string(), &key(2).to_string());
    fails_at_its_end(&fixture, &replaced);
    assert!(run(&fixture, &replaced, "")[0].contains("crane-0003"));
    assert_eq!(fixture.run(RUN), "");
    let lineage = || Lineage::of(&fixture.read("out/cranes/crane-0003.toml"));
    let in_force = lineage();
    sh(&fixture, "rm -r out && mv backup out");
    accepts(&fixture, &first.replace("'1-2'", "'2-3'").replace("b = '3'", "b = '1'"));
    assert!(fixture.read("out/cranes/crane-0003.toml").contains(&key(1).to_string()));
    assert!(Lineage::check_reload(in_force.as_ref(), lineage().as_ref()).is_err());
}

#[test]
fn an_operators_copies_are_set_aside_with_a_word_and_are_no_hosts() {
    let fixture = after(&[INVENTORY]);
    for folder in ["1", "2"] {
        sh(&fixture, "cd out && cp -aT centres/north centres/north.bak");
        sh(&fixture, "cd out/cranes && cp -a crane-0001.toml crane-0001.old.toml");
        let [list, said] = run(&fixture, INVENTORY, "");
        assert_eq!(list, "");
        for (copy, of) in [
            ("centres/north.bak/a.toml", "centres/north/a.toml"),
            ("cranes/crane-0001.old.toml", "cranes/crane-0001.toml"),
        ] {
            assert!(said.contains(copy), "{said}");
            let kept = fixture.read(&format!("out/strays/{folder}/{copy}"));
            assert_eq!(kept, fixture.read(&format!("out/{of}")));
        }
    }
}

#[test]
fn copies_are_no_hosts_in_the_first_run_with_a_ledger_or_in_one_that_adopts() {
    for (has_ledger, flags) in [(false, ""), (false, "--adopt"), (true, "--adopt")] {
        let fixture = stored("c538f867", "fleet");
        if has_ledger {
            fixture.run(RUN);
        }
        let copies = [
            ("relays/old/5g-1.toml", "relays/5g-1.toml"),
            ("cranes/crane-0001 - Copy.toml", "cranes/crane-0001.toml"),
            ("cranes/crane-0001-2.toml", "cranes/crane-0001.toml"),
            ("centres/north.bak/host.toml", "centres/north/host.toml"),
            ("centres/north.bak/spare.toml", "centres/north/spare.toml"),
        ];
        for (copy, of) in copies {
            sh(&fixture, &format!("install -Dm600 out/{of} 'out/{copy}'"));
        }
        sh(&fixture, "echo '# Before an edit.' >>out/centres/north.bak/host.toml");
        let [list, said] = run(&fixture, &fixture.read("inventory.toml"), flags);
        assert!(!list.contains("removed") && list.is_empty() == flags.is_empty(), "{list}");
        for (copy, _) in copies {
            assert!(said.contains(copy), "{said}");
            assert!(fixture.path(&format!("out/strays/1/{copy}")).exists());
        }
    }
}

#[test]
fn a_run_that_cannot_tell_a_copy_from_a_host_lists_it_but_keeps_it() {
    let (fixture, copy) = (stored("c538f867", "fleet"), "centres/north/old.toml");
    sh(&fixture, &format!("cp -a out/centres/north/host.toml out/{copy}"));
    fixture.refuses(RUN, &[copy, "copy"]);
    let [list, _] = run(&fixture, &fixture.read("inventory.toml"), "--adopt");
    assert!(list.contains(&format!("removed {copy}")), "{list}");
    assert!(fixture.path(&format!("out/strays/1/{copy}")).exists());
}

#[test]
fn hidden_files_such_as_those_of_macos_are_left_alone() {
    let (fixture, hidden) = (after(&[INVENTORY]), "out/cranes/._crane-0001.toml");
    fs::write(fixture.path(hidden), b"\0\x05\x16\x07\0\x02\0\0Mac OS X").unwrap();
    assert_eq!(fixture.run(RUN), "");
    assert!(fixture.path(hidden).exists());
}
