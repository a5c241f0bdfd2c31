//! `init`, `check`, `keygen` and `token`, and the mistakes that people make with them.

use std::fs;
use std::net::UdpSocket;

use hawser::config::text::Text;
use hawser_proto::{PrivateKey, PublicKey};

use crate::fixture::{Fixture, output};
use crate::namespace::{is_permitted, shell};
use crate::quickstart::Quickstart;

#[test]
fn what_init_writes_passes_the_check_from_any_directory() {
    let fixture = Fixture::new();
    fixture.run("init port");
    let verdicts = fixture.run("check port/sender.toml port/receiver.toml port/relay-5g.toml");
    assert_eq!(verdicts.matches(": ok").count(), 3, "{verdicts}");
}

#[test]
fn the_keys_that_init_leaves_commented_out_are_good_too() {
    let fixture = Fixture::new();
    fixture.run("init");
    for file in ["sender.toml", "receiver.toml", "relay-fibre.toml"] {
        let text = fixture.read(file);
        let uncommented = text.lines().map(|line| match line.strip_prefix('#') {
            Some(setting) if setting.starts_with(char::is_alphabetic) => setting,
            _ => line,
        });
        fixture.write(file, &uncommented.collect::<Vec<_>>().join("\n"));
        assert_ne!(fixture.read(file).trim(), text.trim());
        fixture.run(&format!("check --other-host {file}"));
    }
}

#[test]
fn init_keeps_its_secrets_private_and_out_of_the_configuration() {
    let fixture = Fixture::new();
    fixture.run("init");
    let shared =
        ["sender.toml", "receiver.toml", "relay-5g.toml"].map(|f| fixture.read(f)).concat();
    let secrets: Vec<_> = fs::read_dir(fixture.path("keys")).unwrap().map(Result::unwrap).collect();
    assert_eq!(secrets.len(), 2 + 3 + 6);
    for secret in secrets {
        let name = format!("keys/{}", secret.file_name().display());
        assert_eq!(fixture.mode(&name), 0o600, "{name}");
        assert!(!shared.contains(fixture.read(&name).trim()), "{name}");
    }
}

#[test]
fn nothing_is_ever_overwritten() {
    let fixture = Fixture::new();
    fixture.write("receiver.toml", "mine");
    fixture.refuses("init", &["receiver.toml exists"]);
    fixture.refuses("keygen receiver.toml", &["receiver.toml exists"]);
    assert_eq!(fixture.read("receiver.toml"), "mine");
    assert!(!fixture.path("keys").exists());
}

#[test]
fn a_new_token_can_replace_the_one_that_init_wrote() {
    let fixture = Fixture::new();
    fixture.run("init");
    fixture.run("token keys/5g.secret --id 1 --role initiator --rate 40Mbit/s --out new.pass");
    fixture.edit("sender.toml", "keys/sender-5g.pass", "new.pass");
    fixture.run("check sender.toml");
}

#[test]
fn a_connection_can_be_given_keys_and_tokens_by_hand() {
    let fixture = Fixture::new();
    fixture.run("init");
    assert_eq!(fixture.run("keygen new.key"), fixture.run("keygen --public new.key"));
    assert_eq!(fixture.run("keygen --pool new.secret"), "");
    fixture.run("token new.secret --id 1 --role initiator --rate 40Mbit/s --out new.token");
    assert_eq!(["new.key", "new.secret", "new.token"].map(|file| fixture.mode(file)), [0o600; 3]);
    fixture.edit("sender.toml", "keys/sender.key", "new.key");
    fixture.edit("sender.toml", "keys/sender-5g.pass", "new.token");
    fixture.run("check sender.toml");

    let expired =
        fixture.run("token new.secret --id 1 --role initiator --rate 40Mbit/s --valid-for 0s");
    fixture.write("new.token", &expired);
    fixture.refuses("check sender.toml", &["sender.toml: peer[console].path[5g].token", "expired"]);
}

#[test]
fn a_mistake_in_a_file_is_named_with_its_key_and_its_remedy() {
    for (from, to, words) in [
        ("deadline =", "dead_line =", ["dead_line", "`deadline`"]),
        ("\"60ms\"", "60", ["deadline", "\"60ms\""]),
        (
            "gateway = \"127.0.0.1",
            "gateway = \"localhost",
            ["gateway", "A name, such as localhost"],
        ),
        ("#priority =", "target_miss = '0,1%' #", ["target_miss", "0.001 or"]),
        ("id = 1", "id = 2", ["path[fibre].token", "hawser token"]),
        ("sender-5g.pass", "receiver-5g.pass", ["path[5g].token", "--role initiator"]),
        ("sender.key", "sender-5g.pass", ["sender.toml: key", "hawser keygen"]),
    ] {
        let fixture = Fixture::new();
        fixture.run("init");
        fixture.edit("sender.toml", from, to);
        for command in ["check receiver.toml", "endpoint"] {
            fixture
                .refuses(&format!("{command} sender.toml"), &["sender.toml:", words[0], words[1]]);
        }
    }
}

#[test]
fn a_mistake_on_the_command_line_is_named() {
    let fixture = Fixture::new();
    fixture.run("init");
    fixture.refuses("check absent.toml", &["absent.toml", "cannot be read"]);
    fixture.refuses("relay sender.toml", &["sender.toml", "hawser endpoint"]);
    fixture.refuses("endpoint relay-5g.toml", &["relay-5g.toml", "hawser relay"]);
    fixture
        .refuses("token keys/5g.secret --id 1 --role initiator --rate 40", &["--rate", "Mbit/s"]);
    fixture.refuses("token sender.toml --id 1 --role initiator --rate 4Mbit/s", &["keygen --pool"]);
    fixture.edit("sender.toml", "gateway =", "#");
    fixture.refuses(
        "endpoint sender.toml",
        &["sender.toml: peer[console].send[video].gateway", "missing"],
    );
}

#[test]
fn a_port_that_is_taken_is_named() {
    let Quickstart { fixture, port } = Quickstart::new();
    for (command, file, port) in
        [("endpoint", "sender.toml", port), ("relay", "relay-fibre.toml", port + 2)]
    {
        let _taken = UdpSocket::bind(("127.0.0.1", port)).unwrap();
        fixture.refuses(&format!("{command} {file}"), &[file, &format!("127.0.0.1:{port}")]);
    }
}

#[test]
fn check_warns_of_what_works_but_is_seldom_meant() {
    let warnings = |damage: &str| {
        let fixture = Fixture::new();
        fixture.run("init");
        output(shell(damage).current_dir(fixture.path("")));
        let outcome = fixture.command("check sender.toml relay-5g.toml").output().unwrap();
        assert!(outcome.status.success(), "{outcome:?}");
        String::from_utf8(outcome.stderr).unwrap()
    };
    let inline = "sed -i \"s|^key = .*|key = '$(cat keys/sender.key)'|\" sender.toml";
    for (damage, words) in [
        ("chmod 644 keys/sender.key", "every user may read the secret in keys/sender.key"),
        ("chmod 644 keys/5g.secret", "relay-5g.toml: every user may read"),
        ("chmod 2750 keys", "the service cannot read keys/sender.key; run `chmod 640`"),
        (&format!("{inline}; chmod 755 .; chmod 644 sender.toml"), "it holds a secret"),
        ("sed -i '/^gateway/s/127.0.0.1/0.0.0.0/' sender.toml", "gateway: anyone who reaches"),
        ("sed -i 's/^#priority.*/target_miss = 0.1/' sender.toml", "10% of the messages"),
    ] {
        assert!(warnings(damage).contains(words), "{damage}: {}", warnings(damage));
    }
    assert_eq!(warnings(&format!("{inline}; chmod 755 .; chmod 640 sender.toml")), "");
}

#[test]
fn an_inventory_and_a_private_key_are_recognised_where_they_do_not_belong() {
    let fixture = Fixture::new();
    fixture.write("port.toml", include_str!("../../../../examples/kestrel.toml"));
    fixture.refuses("check port.toml", &["inventory", "`hawser fleet`"]);

    let keys = (0..=255).map(|byte| {
        let mut rng = fastrand::Rng::with_seed(byte);
        PrivateKey::from_bytes(std::array::from_fn(|_| rng.u8(..)))
    });
    let keys = Vec::from_iter(keys);
    assert!(keys.iter().all(|key| PublicKey::parse(&key.public().to_text()).is_ok()));
    let refusals =
        Vec::from_iter(keys.iter().filter_map(|it| PublicKey::parse(&it.reveal()).err()));
    assert!(refusals.len() > 235 && refusals[0].contains("is the private key"), "{refusals:?}");
}

#[test]
fn check_gives_the_costs_of_every_peer_and_those_of_like_peers_once() {
    let fixture = Fixture::new();
    let (_, public) = (fixture.run("keygen own.key"), fixture.run("keygen other.key"));
    let peer = |(id, keep_alive)| {
        format!(
            "[[peer]]\nname = 'crane-{id}'\nrole = 'initiator'\nid = {id}\npublic_key = '{}'\nkeep_alive = '{keep_alive}'
            receive = [{{ name = 'video', gateway = '127.0.0.1:731{id}' }}]
            path = [{{ name = 'fibre', rate = '10Mbit/s', connect = '10.0.0.{id}:7300' }}]\n",
            public.trim()
        )
    };
    let peers = [(1, "1s"), (2, "100ms"), (3, "1s"), (4, "1s")].map(peer).concat();
    fixture.write("centre.toml", &format!("key = {{ file = 'own.key' }}\n{peers}"));
    let printed = fixture.run("check --other-host centre.toml");
    let tables = Vec::from_iter(printed.split("\nPeer ").skip(1));
    let [slow, quick] = tables[..] else { panic!("{printed}") };
    assert!(slow.starts_with("crane-1, and each of 2 more like it, costs"), "{printed}");
    assert!(quick.starts_with("crane-2 costs"), "{printed}");
    let idle = |table: &str| table.lines().find(|it| it.contains("idle")).map(str::to_owned);
    assert_ne!(idle(slow), idle(quick));
}

#[test]
fn check_refuses_just_those_pairs_of_addresses_that_cannot_both_be_bound() {
    let fixture = Fixture::new();
    let (_, public) = (fixture.run("keygen own.key"), fixture.run("keygen other.key"));
    for (one, other, clash) in [
        ("[::]", "127.0.0.1", true),
        ("0.0.0.0", "[::]", true),
        ("127.0.0.1", "[::ffff:127.0.0.1]", true),
        ("[::ffff:127.0.0.1]", "0.0.0.0", true),
        ("0.0.0.0", "[::1]", false),
        ("127.0.0.1", "127.0.0.2", false),
    ] {
        let file = format!(
            "key = {{ file = 'own.key' }}\n[[peer]]\nname = 'centre'\nrole = 'responder'\nid = 1\npublic_key = '{}'
            send = [{{ name = 'video', gateway = '{one}:7300' }}]
            path = [{{ name = 'fibre', rate = '10Mbit/s', listen = '{other}:7300' }}]",
            public.trim()
        );
        fixture.write("crane.toml", &file);
        if clash {
            fixture.refuses("check --allow-outages crane.toml", &["is also used by"]);
        } else {
            output(&mut fixture.command("check --allow-outages --other-host crane.toml"));
        }
    }
}

/// Runs the program under `strace` with these options, and gives the calls that write or sync.
fn traced(fixture: &Fixture, options: &str, arguments: &str) -> String {
    let (program, calls) = (env!("CARGO_BIN_EXE_hawser"), "trace=fsync,write");
    let script = format!("strace -yo calls -e {calls} {options} '{program}' {arguments} || true");
    output(shell(&script).current_dir(fixture.path("")));
    fixture.read("calls")
}

#[test]
fn a_key_and_its_name_are_on_the_disk_before_anything_follows_from_it() {
    if !is_permitted(shell("strace -o /dev/null true")) {
        return;
    }
    let fixture = Fixture::new();
    let inventory = "tokens_expire = '2100-01-01'
        centre.north.hosts.a = '1'
        pool = [{ name = 'fibre', rate = '10Mbit/s', relays = [{ numbers = '1', address = '127.0.0.1:7400' }] }]
        stream = [{ name = 'video', from = 'crane', port_step = 1, centre_gateway_base = '127.0.0.1:8000', crane_gateway = '127.0.0.1:7300' }]";
    fixture.write("inventory.toml", inventory);
    let here = fixture.path("").canonicalize().unwrap();
    for (arguments, synced, first_use) in [
        ("keygen host.key", &["/host.key", ""][..], "write(1<"),
        ("fleet inventory.toml --out a/b", &["/a/b/fleet.key", "/a/b", "/a", ""], "Written by"),
    ] {
        let calls = traced(&fixture, "", arguments);
        let (before, _) = calls.split_once(first_use).expect(&calls);
        for name in synced {
            let file = format!("<{}{name}>", here.display());
            assert!(
                before.lines().any(|it| it.starts_with("fsync") && it.contains(&file)),
                "{file}: {calls}"
            );
        }
    }

    // A key that may not be on the disk is neither shown, nor left for the next run to use.
    let calls = traced(&fixture, "-e inject=fsync:error=EIO", "keygen lost.key");
    assert!(!calls.contains("write(1<") && !fixture.path("lost.key").exists(), "{calls}");
}
