//! `fleet` through random edits, failed and overlapping runs, backups and restores.
//!
//! The runs are real. Each host is its file, and takes another by the services' own rule. After every single reload, a
//! judge that knows only the hosts' files looks for a secret that has returned, and for a crane that could move.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::process::Stdio;

use fastrand::Rng;
use hawser::config::{self, EndpointFile, Lineage, PathEntry, PeerEntry, RelayFile, Secret};
use hawser_daemon::secrets::key_file;
use hawser_proto::{PoolSecret, PrivateKey, PublicKey};

use crate::fixture::{Fixture, output};
use crate::fleet_history::{RUN, key};
use crate::namespace::shell;

const HOSTS: [&str; 3] = ["a", "b", "c"];

#[test]
fn no_secret_returns_and_no_crane_moves_unless_the_run_says_so() {
    let mut deployed = 0;
    for seed in 0..12 {
        println!("seed {seed}");
        let mut port = Port::new(seed);
        (0..60).for_each(|_| deployed += usize::from(port.step()));
    }
    assert!(deployed > 200, "only {deployed} edits were accepted");
}

#[derive(Clone, Default)]
struct Inventory {
    cranes: [Crane; 2],
    /// Of each machine. 0 stands for the derived one.
    keys: BTreeMap<String, Vec<u8>>,
    secrets: Vec<u8>,
    port: u8,
    stolen_cranes: Vec<String>,
    stolen_hosts: Vec<String>,
}

#[derive(Clone, Default)]
struct Crane {
    /// Its own is first. With none it is away.
    hosts: Vec<&'static str>,
    versions: Vec<u8>,
    takeover: bool,
    without: Vec<&'static str>,
}

impl Inventory {
    fn edit(&mut self, rng: &mut Rng) {
        let (index, host) = (rng.usize(..2), HOSTS[rng.usize(..3)]);
        let crane = &mut self.cranes[index];
        match rng.u8(..14) {
            0 => crane.hosts.retain(|&it| it != host),
            1 | 2 if !crane.hosts.contains(&host) => crane.hosts.push(host),
            3 if !crane.hosts.contains(&host) => {
                crane.hosts.iter_mut().take(1).for_each(|it| *it = host)
            }
            4 | 5 => rotate(&mut crane.versions, rng),
            6 => rotate(self.keys.entry(host.into()).or_insert(vec![0]), rng),
            7 => rotate(self.keys.entry(format!("crane-000{}", index + 1)).or_insert(vec![0]), rng),
            8 => rotate(&mut self.secrets, rng),
            9 => {
                crane.without = Vec::from_iter(
                    ["fibre", "5g", "microwave"].into_iter().filter(|_| rng.u8(..4) == 0),
                )
            }
            10 => self.port = rng.u8(..2),
            11 if rng.bool() => self.stolen_cranes.push((index + 1).to_string()),
            11 => self.stolen_hosts.push(format!("{{ host = '{host}', cranes = '1-2' }}")),
            _ => crane.takeover ^= true,
        }
    }

    fn text(&self) -> String {
        let versions = |all: &[u8], keys: [&str; 2]| {
            String::from_iter(keys.iter().zip(all).map(|(key, it)| format!("{key} = {it}\n")))
        };
        let mut text = format!(
            "tokens_expire = '2100-01-01'\nclock_error = '1ms'\ntakeover_after = '1s'
            revoked_cranes = {:?}\n{}
            stream = [{{ name = 'commands', from = 'centre', framed = true, \
                centre_gateway_base = '127.0.0.1:5000', crane_gateway = '127.0.0.1:6000' }}]
            [[pool]]\nname = 'fibre'\nrate = '20Mbit/s'\ndirect = '10.1.0.{{n}}:7100'
            [[pool]]\nname = '5g'\nrate = '20Mbit/s'\nrelays = [{{ numbers = '1', address = '10.2.0.1:7100' }}]\n{}
            [[pool]]\nname = 'microwave'\nrate = '20Mbit/s'\ndirect = '10.3.0.{{n}}:710{}'\n[centre.x]\n",
            self.stolen_cranes,
            match &self.stolen_hosts[..] {
                [] => String::new(),
                all => format!("revoked_hosts = [{}]", all.join(", ")),
            },
            versions(&self.secrets, ["secret_version", "also_accept_version"]),
            self.port
        );
        let cranes = Vec::from_iter((1..).zip(&self.cranes).filter(|it| !it.1.hosts.is_empty()));
        let mut tables = BTreeMap::<_, Vec<String>>::new();
        for (number, crane) in &cranes {
            for (place, &host) in crane.hosts.iter().enumerate() {
                let table = if place == 0 { "hosts" } else { "standby" };
                tables.entry((table, host)).or_default().push(format!("{number}"));
            }
        }
        for ((table, host), numbers) in &tables {
            text += &format!("{table}.{host} = '{}'\n", numbers.join(", "));
        }
        text += "[keys]\n";
        for (name, base) in ["a", "b", "c", "crane-0001", "crane-0002"].into_iter().zip(0..) {
            let is_there = tables.keys().any(|it| it.1 == name)
                || cranes.iter().any(|it| name == format!("crane-000{}", it.0));
            let word =
                |&it| if it == 0 { "derived".into() } else { key(50 * base + it).to_string() };
            if let Some(keys) = self.keys.get(name).filter(|_| is_there) {
                text +=
                    &format!("{name} = '{}'\n", Vec::from_iter(keys.iter().map(word)).join(" "));
            }
        }
        for (number, Crane { takeover, versions: all, without, .. }) in cranes {
            text += &format!("[model.m{number}]\ncranes = '{number}'\nwithout = {without:?}\n");
            text += &format!("[[exception]]\ncranes = '{number}'\ntakeover = {takeover}\n");
            text += &versions(all, ["key_version", "also_accept_key_version"]);
        }
        text
    }
}

/// Mostly the next step of a rotation, and otherwise a step back or a leap.
fn rotate(keys: &mut Vec<u8>, rng: &mut Rng) {
    let other = if rng.u8(..4) == 0 { rng.u8(..=keys[0]) } else { keys[0] + rng.u8(1..3) };
    *keys = match (&keys[..], rng.u8(..5)) {
        (_, 0) => vec![other],
        (&[only], _) => vec![only, other],
        (&[first, second], choice) if (first < second) == (choice > 1) => vec![second, first],
        _ => vec![keys[0]],
    };
    keys.dedup();
}

/// The operator's folder, and the hosts.
struct Port {
    fixture: Fixture,
    rng: Rng,
    inventory: Inventory,
    /// The inventory that goes with the folder `backup`.
    backup: Inventory,
    hosts: Hosts,
}

impl Port {
    fn new(seed: u64) -> Self {
        let crane = |hosts| Crane { hosts, versions: vec![0], takeover: true, without: vec![] };
        let cranes = [crane(vec!["a", "b"]), crane(vec!["a"])];
        let inventory = Inventory { cranes, secrets: vec![0], ..Inventory::default() };
        let (fixture, rng, backup) =
            (Fixture::in_memory(), Rng::with_seed(seed), inventory.clone());
        let mut port = Self { fixture, rng, inventory, backup, hosts: Hosts::default() };
        assert!(port.roll_out(port.inventory.clone()));
        port.sh("cp -a out backup");
        port
    }

    fn sh(&self, script: &str) {
        output(shell(script).current_dir(self.fixture.path("")));
    }

    fn edited(&mut self, mut inventory: Inventory) -> Inventory {
        (0..self.rng.u8(1..3)).for_each(|_| inventory.edit(&mut self.rng));
        self.fixture.write("inventory.toml", &inventory.text());
        inventory
    }

    /// Returns whether an edit was deployed.
    fn step(&mut self) -> bool {
        let mut edited = self.edited(self.inventory.clone());
        match self.rng.u8(..16) {
            0 => {
                self.sh("rm -r backup && cp -a out backup");
                self.backup = self.inventory.clone();
            }
            1 => self.restore(),
            2 => edited = self.backup.clone(),
            3 => self.sh("cp -a backup/cranes backup/centres backup/relays out"),
            4 | 5 => {
                let mut run = self.fixture.command(RUN);
                run.stdout(File::create("/dev/full").unwrap()).output().unwrap();
                let further = self.edited(edited.clone());
                return self.roll_out(further) || self.roll_out(edited);
            }
            _ => {}
        }
        self.roll_out(edited)
    }

    /// Goes on from the backup for a while, and offers all its files to the running hosts. Then it undoes that.
    fn restore(&mut self) {
        self.sh("mv out newest && cp -a backup out");
        let (mut hosts, mut inventory) = (self.hosts.clone(), self.backup.clone());
        for _ in 0..3 {
            for name in self.hosts.files.keys() {
                if let Ok(text) = std::fs::read_to_string(self.fixture.path("out").join(name)) {
                    hosts.reload(name, text);
                    hosts.check_secrets();
                }
            }
            inventory = self.edited(inventory);
            self.fixture.command(RUN).output().unwrap();
        }
        self.sh("rm -r out && mv newest out");
    }

    fn roll_out(&mut self, inventory: Inventory) -> bool {
        self.fixture.write("inventory.toml", &inventory.text());
        let start =
            |_| self.fixture.command(RUN).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn();
        let runs = Vec::from_iter((0..=self.rng.u8(..4) / 3).map(start));
        let runs =
            Vec::from_iter(runs.into_iter().map(|it| it.unwrap().wait_with_output().unwrap()));
        let said = String::from_iter(runs.iter().map(|it| String::from_utf8_lossy(&it.stderr)));
        assert!(
            runs.iter().all(|it| it.status == runs[0].status) && !said.contains("panicked"),
            "{said}"
        );
        if !runs[0].status.success() {
            return false;
        }
        let list = String::from_iter(runs.iter().map(|it| String::from_utf8_lossy(&it.stdout)));
        let mut changes = Vec::from_iter(list.lines().filter_map(|it| it.split_once(' ')));
        self.rng.shuffle(&mut changes);
        let (before, about) = (
            self.hosts.clone(),
            [self.inventory.text(), inventory.text(), said.clone()].join("\n----\n"),
        );
        for (change, name) in changes {
            match change {
                "removed" => _ = self.hosts.files.remove(name),
                _ => assert!(self.hosts.reload(name, self.fixture.read(&format!("out/{name}")))),
            }
            self.hosts.check_secrets();
            assert!(
                said.contains("revocation is rolled out") || !self.hosts.could_take_over(&before),
                "{about}"
            );
        }
        assert!(said.contains("hawser take") || !self.hosts.has_released(&before), "{about}");
        for (name, text) in &self.hosts.files {
            assert_eq!(*text, self.fixture.read(&format!("out/{name}")), "{name} is not listed");
        }
        let cranes = inventory.stolen_cranes.iter().skip(self.inventory.stolen_cranes.len());
        let hosts = inventory.stolen_hosts.iter().skip(self.inventory.stolen_hosts.len());
        let hosts = hosts.map(|it| format!("centres/x/{}.toml", it.split('\'').nth(1).unwrap()));
        self.hosts.note_what_left(
            &before,
            cranes.map(|it| format!("cranes/crane-000{it}.toml")).chain(hosts),
        );
        self.hosts.check_secrets();
        self.inventory = inventory;
        true
    }
}

#[derive(Clone, Default)]
struct Hosts {
    files: BTreeMap<String, String>,
    /// The keys and the pool's secrets that have been given up or stolen.
    left: BTreeSet<String>,
    /// The least version of each crane's tokens.
    revoked: BTreeMap<u32, Option<u32>>,
}

impl Hosts {
    fn reload(&mut self, name: &str, text: String) -> bool {
        let old = self.files.get(name).and_then(|it| Lineage::of(it));
        let is_taken = Lineage::check_reload(old.as_ref(), Lineage::of(&text).as_ref()).is_ok();
        self.files.extend(is_taken.then(|| (name.to_owned(), text)));
        is_taken
    }

    fn relay(&self) -> Option<RelayFile> {
        self.files.get("relays/5g-1.toml").map(|it| config::from_toml(it).unwrap())
    }

    fn secrets(&self) -> Vec<PoolSecret> {
        let inline = |it| if let Secret::Inline(it) = it { Some(it) } else { None };
        self.relay().into_iter().flat_map(|it| it.secrets).filter_map(inline).collect()
    }

    /// By the file and the connection's id.
    fn ends(&self) -> BTreeMap<(String, u32), PeerEntry> {
        let mut ends = BTreeMap::new();
        for (name, text) in self.files.iter().filter(|it| !it.0.starts_with("relays")) {
            let peers = config::from_toml::<EndpointFile>(text).unwrap().peers;
            ends.extend(peers.into_iter().map(|it| ((name.clone(), it.id), it)));
        }
        ends
    }

    fn note_what_left(&mut self, before: &Self, stolen: impl Iterator<Item = String>) {
        let (ends, stolen) = (self.ends(), Vec::from_iter(stolen));
        let live = BTreeSet::from_iter(ends.values().flat_map(own_keys));
        for (seat, end) in before.ends() {
            let has_left = |it: &String| {
                stolen.contains(&seat.0) || (ends.contains_key(&seat) && !live.contains(it))
            };
            self.left.extend(own_keys(&end).into_iter().filter(has_left));
        }
        let secrets = Vec::from_iter(self.secrets().iter().map(PoolSecret::reveal));
        self.left.extend(
            before.secrets().iter().map(PoolSecret::reveal).filter(|it| !secrets.contains(it)),
        );
        self.revoked
            .extend(self.relay().unwrap().revoked.iter().map(|it| (it.id, it.below_version)));
    }

    fn check_secrets(&self) {
        let accepted = self.ends().into_values().flat_map(|it| peers(&it)).flat_map(|it| it.1);
        for secret in accepted.chain(self.secrets().iter().map(PoolSecret::reveal)) {
            assert!(!self.left.contains(&secret), "{secret} has returned");
        }
        let list = self.relay().map(|it| it.revoked).unwrap_or_default();
        for (&id, &least) in &self.revoked {
            assert!(
                list.iter().any(|it| it.id == id && it.below_version >= least),
                "tokens of {id}"
            );
        }
    }

    /// Whether a crane allows a takeover while it would not hear a console that may have had it `before`, though a
    /// path is up that is in both their files.
    fn could_take_over(&self, before: &Self) -> bool {
        let (ends, old, secrets) = (self.ends(), before.ends(), self.secrets());
        let is_valid = |it: &PathEntry| matches!(&it.token, Some(Secret::Inline(token)) if secrets.iter().any(|it| it.issue(token.claims()) == *token));
        let meet = |(crane, console): (&PathEntry, &PathEntry)| match crane.listen {
            Some(address) => console.connect == Some(address.to_string()),
            None => is_valid(crane) && is_valid(console),
        };
        let hears = |crane: &PeerEntry, console: &PeerEntry| {
            peers(crane).iter().any(|it| it.1.contains(&own_keys(console)[0]))
                && own_keys(crane).contains(&name(console.public_key.unwrap()))
                && crane.paths.iter().zip(&console.paths).all(meet)
        };
        old.keys().filter(|it| it.0.starts_with("centres")).any(|seat| {
            let crane = ends.get(&(format!("cranes/crane-000{}.toml", seat.1), seat.1));
            let crane = crane.filter(|it| it.takeover_after.is_some());
            crane.is_some_and(|crane| !ends.get(seat).is_some_and(|it| hears(crane, it)))
        })
    }

    /// Whether a crane with a list knows its own host of `before` neither by its key nor by its name.
    fn has_released(&self, before: &Self) -> bool {
        let ends = self.ends();
        before.ends().iter().filter(|it| it.0.0.starts_with("cranes")).any(|(seat, old)| {
            let Some(new) = ends.get(seat) else { return false };
            let (name, keys) = peers(old).remove(0);
            let is_it = |it: &(String, Vec<String>)| it.0 == name || it.1.contains(&keys[0]);
            !peers(new).iter().any(is_it)
        })
    }
}

fn name(key: PublicKey) -> String {
    key_file(key).display().to_string()
}

fn own_keys(end: &PeerEntry) -> Vec<String> {
    let of = |key: &Secret<PrivateKey>| match key {
        Secret::Inline(key) => name(key.public()),
        Secret::File(file) => file.display().to_string(),
        _ => unreachable!(),
    };
    end.key.iter().chain(&end.second_key).map(of).collect()
}

/// The name and the keys of each other end that this one accepts. One that is in no list has an empty name.
fn peers(end: &PeerEntry) -> Vec<(String, Vec<String>)> {
    let keys =
        |first, second: Option<_>| Vec::from_iter([first].into_iter().chain(second).map(name));
    match end.public_key {
        Some(first) => vec![(String::new(), keys(first, end.second_public_key))],
        None => Vec::from_iter(
            end.consoles
                .iter()
                .map(|it| (it.name.clone(), keys(it.public_key, it.second_public_key))),
        ),
    }
}
