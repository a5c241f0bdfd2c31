//! `fleet`: what a run must refuse or wait for because of the runs before it.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use hawser_proto::{PrivateKey, PublicKey};

use crate::fixture::{Fixture, output};
use crate::support::manual::Page;

pub const RUN: &str = "fleet inventory.toml --out out";
pub const INVENTORY: &str = "tokens_expire = '2100-01-01'
    clock_error = '1ms'
    centre.north.hosts.a = '1-2'
    pool = [
        { name = 'fibre', rate = '20Mbit/s', direct = '10.1.0.{n}:7100' },
        { name = '5g', rate = '20Mbit/s', relays = [{ numbers = '1', address = '10.2.0.1:7100' }] },
        { name = 'microwave', rate = '20Mbit/s', direct = '10.3.0.{n}:7100' },
    ]
    desks = [{ numbers = '1', may = 'control', address = '10.4.0.{n}:7100' }]
    stream = [{ name = 'commands', from = 'centre', framed = true, \
        desk_gateway = '127.0.0.1:5000', crane_gateway = '127.0.0.1:6000' }]\n";
pub const REVOKED: &str = "revoked_cranes = ['2']\n";

/// A fleet after a run with each of these inventories.
pub fn after(inventories: &[&str]) -> Fixture {
    let fixture = Fixture::new();
    inventories.iter().for_each(|it| accepts(&fixture, it));
    fixture
}

pub fn accepts(fixture: &Fixture, inventory: &str) {
    fixture.write("inventory.toml", inventory);
    output(&mut fixture.command(RUN));
}

pub fn refuses(fixture: &Fixture, inventory: &str, words: &str) {
    fixture.write("inventory.toml", inventory);
    fixture.refuses(RUN, &[words]);
}

pub fn with(more: &str) -> String {
    [INVENTORY, more, "\n"].concat()
}

pub fn key(byte: u8) -> PublicKey {
    PrivateKey::from_bytes([byte; 32]).public()
}

#[test]
fn paths_change_their_places_only_while_no_standby_may_take_over() {
    let old = with("takeover_after = '1s'\ncentre.south.standby.b = '2'");
    let without = |pools| format!("{old}model.yard = {{ cranes = '2', without = [{pools}] }}\n");
    let held = |it: &str| format!("{it}exception = [{{ cranes = '2', takeover = false }}]");
    for (from, to) in [
        (old.clone(), without("'fibre'")),
        (old.clone(), without("'5g'")),
        (without("'fibre'"), old.clone()),
        (without("'5g', 'microwave'"), without("'5g', 'fibre'")),
    ] {
        let fixture = after(&[&from]);
        refuses(&fixture, &to, "could take cranes 2 over");
        refuses(&fixture, &held(&to), "could take cranes 2 over");
        accepts(&fixture, &held(&from));
        refuses(&fixture, &to, "could take cranes 2 over");
        accepts(&fixture, &held(&to));
        accepts(&fixture, &to);
    }
    after(&[&old, &without("'microwave'"), &old]);
}

#[test]
fn a_run_waits_for_another_and_then_reads_the_inventory() {
    let fixture = after(&[INVENTORY]);
    let other = File::open(fixture.path("out")).unwrap();
    other.lock().unwrap();
    let mut command = fixture.command(RUN);
    let mut run = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(run.stderr.take().unwrap()).lines();
    let first = said.next().unwrap().unwrap();
    fixture.write("inventory.toml", &with(REVOKED));
    other.unlock().unwrap();
    let listed = String::from_utf8(run.wait_with_output().unwrap().stdout).unwrap();
    assert!(listed.contains("changed relays/5g-1.toml"), "{first}\n{listed}");
}

#[test]
fn a_rotation_can_go_back_until_its_last_step_and_not_after_it() {
    let crane = with("exception = [{ cranes = '2' }]");
    for (table, first, second) in [
        ("cranes = '2'", "key_version", "also_accept_key_version"),
        ("may = 'control'", "key_version", "also_accept_key_version"),
        ("name = '5g'", "secret_version", "also_accept_version"),
    ] {
        let [one, two, three] =
            [format!("{second} = 1"), format!("{first} = 1, {second} = 0"), format!("{first} = 1")]
                .map(|keys| crane.replace(table, &format!("{table}, {keys}")));
        let given_up = after(&[&crane, &one, &two, &one, &crane]);
        refuses(&given_up, &one, "has been replaced");
        let again = |step: &str| step.replace("version = 1", "version = 2");
        for step in [&one, &two, &three, &three] {
            accepts(&given_up, &again(step));
        }
        for earlier in [&again(&two), &three, &crane] {
            refuses(&given_up, earlier, "give at least 2");
        }
        let fixture = after(&[&crane, &one, &two, &one, &two, &three, &three]);
        for earlier in [&two, &crane] {
            refuses(&fixture, earlier, "give at least 1");
        }
    }
}

#[test]
fn no_generation_or_key_version_falls_even_if_the_crane_was_away() {
    for key in ["generation", "key_version"] {
        let at = |it| with(&format!("exception = [{{ cranes = '2', {key} = {it} }}]"));
        let fixture = after(&[&at(2), &INVENTORY.replace("'1-2'", "'1'")]);
        refuses(&fixture, &at(1), "give at least 2");
        accepts(&fixture, &at(2));
    }
}

#[test]
fn a_key_that_has_been_replaced_never_returns() {
    for machine in ["crane-0002", "a", "desk-0001"] {
        for stolen in [key(1).to_string(), "derived".into()] {
            let [stolen, fresh] =
                [stolen, key(2).to_string()].map(|it| with(&format!("keys.{machine} = '{it}'")));
            refuses(&after(&[&stolen, &fresh, &fresh]), &stolen, "has been replaced");
        }
    }
}

#[test]
fn a_revocation_refuses_a_key_that_left_in_an_earlier_run() {
    let [stolen, fresh] = [1, 2].map(|it| with(&format!("keys.crane-0002 = '{}'", key(it))));
    let away = INVENTORY.replace("'1-2'", "'1'");
    for between in [&fresh, &away] {
        let fixture = after(&[&stolen, between]);
        refuses(&fixture, &(stolen.clone() + REVOKED), "crane-0002");
        accepts(&fixture, &with(REVOKED));
    }
    after(&[&stolen, &away, &stolen]);
}

#[test]
fn no_path_or_pool_is_replaced_and_no_console_leaves_while_a_standby_may_take_over() {
    let old = with("takeover_after = '1s'\ncentre.south.standby = { b = '2', c = '2' }");
    let moved = old.replace("10.3.0.{n}:7100", "10.3.0.{n}:7200");
    let fixture = after(&[&old]);
    for new in [
        moved.clone() + "model.yard = { cranes = '2', without = ['5g'] }",
        moved,
        old.replace("name = '5g'", "name = '5g', secret_version = 1"),
        old.replace("10.2.0.1", "10.2.0.2"),
        old.replace(", c = '2'", ""),
    ] {
        refuses(&fixture, &new, "could take cranes 2 over");
    }
}

#[test]
fn a_crane_that_would_not_know_its_controller_is_named_whoever_has_its_own_key() {
    let standby = "centre.south.standby.b = '2'\n";
    let fixture = after(&[&with(&format!("keys.a = '{}'", key(1)))]);
    fixture.write("inventory.toml", &with(standby).replace("hosts.a", "hosts.c"));
    let done = fixture.command(RUN).output().unwrap();
    assert!(String::from_utf8_lossy(&done.stderr).contains("cranes 2 will count as released"));

    let own = with(&format!("keys.crane-0002 = '{}'", key(1)));
    let new = [&own, standby, "exception = [{ cranes = '2', key_version = 1 }]"].concat();
    refuses(&after(&[&own]), &new, "one after the other");
}

#[test]
fn two_files_for_one_name_need_two_targets() {
    let fixture = after(&[INVENTORY]);
    for name in ["a", "A", "crane-0001", "5g-1"] {
        refuses(&fixture, &with(&format!("centre.south.standby.{name} = '2'")), "both be deployed");
    }
    accepts(&fixture, &with("centre.south.standby.a = '2'\ntargets.'south.a' = 'a.south'"));
}

#[test]
fn a_desk_whose_centre_is_left_with_no_crane_gets_no_file() {
    let fixture = Fixture::new();
    let inventory = crate::docs::blocks(Page("docs/desks.md"), "toml").concat();
    fixture.write("inventory.toml", &(inventory + "centres = ['south']\n"));
    fixture.edit(
        "inventory.toml",
        "centre.north",
        "centre.south.hosts.south-1 = '8'\ncentre.north",
    );
    fixture.run("fleet inventory.toml --out out --only 7");
    let has_file = |desk| fixture.path(&format!("out/desks/desk-000{desk}.toml")).exists();
    assert_eq!([1, 3].map(has_file), [true, false]);
}
