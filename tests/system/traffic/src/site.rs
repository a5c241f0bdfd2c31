//! The program's files and processes. The files are what `hawser fleet` or `hawser init` writes, with other addresses.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::fs;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::Sender;

use crate::limits::MTU;
use crate::plan::{Case, GROUPS, Node, Way};
use crate::record::{Life, Line};
use crate::sys::{self, now};

pub struct Site<'a> {
    pub case: &'a Case,
    pub hawser: PathBuf,
    pub dir: PathBuf,
    pub cores: Vec<usize>,
    pub centre_cores: Vec<usize>,
    pub lives: Vec<Life>,
    pub children: Vec<Child>,
    /// Gets the id of each new process.
    pub started: Sender<(Node, u32)>,
}

/// Stands for each crane's own address in the inventory.
const ANY_CRANE: usize = 254;

pub fn name(node: Node) -> String {
    match node {
        Node::Centre(host) => format!("centre-{}", host + 1),
        Node::Crane(crane) => format!("crane-{crane:04}"),
        Node::Relay(path, relay) => format!("relay-{path}-{}", relay + 1),
    }
}

impl Site<'_> {
    fn address(&self, kind: u8, host: usize, port: usize) -> SocketAddrV4 {
        SocketAddrV4::new(Ipv4Addr::new(127, 10, kind, host as u8), port as u16)
    }

    pub fn relay(&self, path: usize, relay: usize) -> SocketAddrV4 {
        self.address(3, 1, 7001 + path * 10 + relay)
    }

    /// Where a crane, or the centre, dials a relay.
    pub fn front(&self, crane: Option<usize>, path: usize, relay: usize) -> SocketAddrV4 {
        match crane {
            Some(crane) => self.address(1, crane, 7001 + path * 10 + relay),
            None if self.case.large => self.relay(path, relay),
            None => self.near_front(1, path, relay),
        }
    }

    /// In a phased case each crane's console has fronts of its own.
    pub fn near_front(&self, crane: usize, path: usize, relay: usize) -> SocketAddrV4 {
        self.address(4, crane, 7001 + path * 10 + relay)
    }

    pub fn gateway(&self, node: Node, stream: usize, crane: usize) -> SocketAddrV4 {
        match node {
            Node::Centre(host) => self.address(2, host + 1, 10_000 + stream * 1000 + crane),
            _ => self.address(1, crane, 6000 + stream),
        }
    }

    /// Those that run at the start.
    pub fn nodes(&self) -> Vec<Node> {
        let (cranes, hosts) =
            if self.case.phased { (GROUPS, GROUPS) } else { (self.case.cranes, self.case.hosts()) };
        let relays = (0..self.case.paths.len())
            .flat_map(|path| (0..self.case.relays).map(move |relay| Node::Relay(path, relay)));
        relays.chain((1..=cranes).map(Node::Crane)).chain((0..hosts).map(Node::Centre)).collect()
    }

    pub fn state(&self, node: Node) -> PathBuf {
        self.dir.join(format!("{}.state", name(node)))
    }

    fn tool(&self, arguments: &[&str]) -> String {
        let output = Command::new(&self.hawser)
            .args(arguments)
            .current_dir(&self.dir)
            .output()
            .expect("the program runs");
        assert!(
            output.status.success(),
            "hawser {arguments:?}: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        String::from_utf8_lossy(&output.stdout).trim().into()
    }

    fn edit(&self, from: &str, node: Node, change: impl Fn(String) -> String) {
        let text = fs::read_to_string(self.dir.join(from))
            .unwrap_or_else(|error| panic!("{from}: {error}"));
        fs::write(self.dir.join(name(node) + ".toml"), change(text)).unwrap();
    }

    pub fn write_files(&self) {
        match () {
            _ if self.case.phased => self.write_groups(),
            _ if self.case.from_init => self.write_init(),
            _ => self.write_fleet(),
        }
    }

    /// No command writes files in which cranes share a process, or consoles a key.
    fn write_groups(&self) {
        let ask = |arguments: String| self.tool(&arguments.split(' ').collect::<Vec<_>>());
        let mut files = BTreeMap::new();
        for (path, about) in self.case.paths.iter().enumerate() {
            ask(format!("keygen --pool {}.secret", about.name));
            let text = format!(
                "listen = '{}'\nthreads = 1\nsecrets = [{{ file = '{}.secret' }}]\n",
                self.relay(path, 0),
                about.name
            );
            files.insert(name(Node::Relay(path, 0)), text);
        }
        let keys = ["initiator", "responder"].map(|role| (role, ask(format!("keygen {role}.key"))));
        for (crane, node) in
            (1..=self.case.cranes).flat_map(|it| std::iter::repeat(it).zip(self.case.ends(it)))
        {
            let is_crane = matches!(node, Node::Crane(_));
            let (role, other) = (keys[usize::from(is_crane)].0, &keys[usize::from(!is_crane)].1);
            let text =
                files.entry(name(node)).or_insert(format!("key = {{ file = '{role}.key' }}\n"));
            let (peer, id) = (name(Node::Crane(crane)), crane - 1);
            *text += &format!("[[peer]]\nname = '{peer}'\nid = {id}\nrole = '{role}'\n");
            *text += &format!("public_key = '{other}'\n");
            *text += if is_crane { "" } else { "generation = 0\n" };
            for (i, stream) in
                self.case.streams.iter().enumerate().filter(|(_, it)| it.cranes.contains(&crane))
            {
                *text += &match is_crane == (stream.way == Way::ToCentre) {
                    true => format!("[[peer.send]]\npriority = '{}'\n", stream.priority),
                    false => {
                        format!("[[peer.receive]]\nframed = {}\n", !self.case.is_bare(i, crane))
                    }
                };
                *text += &format!(
                    "name = '{}'\ngateway = '{}'\n",
                    stream.name,
                    self.gateway(node, i, crane)
                );
            }
            for (path, about) in self.case.paths.iter().enumerate() {
                let (name, rate, delay) = (about.name, about.mbit, about.near_ms + about.far_ms);
                let token =
                    ask(format!("token {name}.secret --id {id} --role {role} --rate {rate}Mbit/s"));
                let front = if is_crane {
                    self.front(Some(crane), path, 0)
                } else {
                    self.near_front(crane, path, 0)
                };
                *text += &format!(
                    "[[peer.path]]\nname = '{name}'\nrate = '{rate}Mbit/s'\nmin_delay = '{delay}ms'\n\
                     mtu = {MTU}\ntoken = '{token}'\nrelays = [{{ name = '{name}', address = '{front}' }}]\n"
                );
            }
        }
        for (name, text) in files {
            fs::write(self.dir.join(format!("{name}.first")), &text).unwrap();
            fs::write(self.dir.join(name + ".toml"), text).unwrap();
        }
    }

    /// Starts a node of a phased case again.
    pub fn start_as(&mut self, node: Node, generation: u32) {
        self.edit(&(name(node) + ".first"), node, |text| {
            text.replace("generation = 0", &format!("generation = {generation}"))
        });
        self.start(node);
        self.lives.last_mut().unwrap().generation = generation;
    }

    fn write_init(&self) {
        self.tool(&["init", "."]);
        let readdress = |text: String, node, crane: Option<usize>| {
            let gateway = if crane.is_some() { "127.0.0.1:7301" } else { "127.0.0.1:7300" };
            let text = text.replace("[[peer.path]]", &format!("[[peer.path]]\nmtu = {MTU}"));
            let text = text.replace(gateway, &self.gateway(node, 0, 1).to_string());
            let relay = |text: String, path| {
                text.replace(
                    &format!("127.0.0.1:{}", 7302 + path),
                    &self.front(crane, path, 0).to_string(),
                )
            };
            (0..3).fold(text, relay).replace("127.0.0.1:735", "127.10.5.1:735")
        };
        self.edit("sender.toml", Node::Centre(0), |text| readdress(text, Node::Centre(0), None));
        self.edit("receiver.toml", Node::Crane(1), |text| readdress(text, Node::Crane(1), Some(1)));
        for (path, about) in self.case.paths.iter().enumerate() {
            self.edit(&format!("relay-{}.toml", about.name), Node::Relay(path, 0), |text| {
                let text = text.replace(
                    &format!("127.0.0.1:{}", 7302 + path),
                    &self.relay(path, 0).to_string(),
                );
                text.replace("127.0.0.1:735", "127.10.5.1:735")
            });
        }
    }

    fn inventory(&self) -> String {
        let case = self.case;
        let mut text = String::from("tokens_expire = \"2099-01-01\"\n");
        for (path, about) in case.paths.iter().enumerate() {
            let (name, mbit, delay) = (about.name, about.mbit, about.near_ms + about.far_ms);
            writeln!(
                text,
                "[[pool]]\nname = \"{name}\"\nrate = \"{mbit}Mbit/s\"\nmin_delay = \"{delay}ms\"\nmtu = {MTU}\nthreads = 1\nrelays = ["
            )
            .unwrap();
            for relay in 0..case.relays {
                let (centre, crane) =
                    (self.front(None, path, relay), self.front(Some(ANY_CRANE), path, relay));
                let (number, listen) = (relay + 1, self.relay(path, relay));
                writeln!(
                    text,
                    "{{ numbers = \"{number}\", address = \"{centre}\", crane_address = \"{crane}\", listen = \"{listen}\" }},"
                )
                .unwrap();
            }
            text += "]\n";
        }
        for (i, stream) in case.streams.iter().enumerate() {
            let from = if stream.way == Way::ToCrane { "centre" } else { "crane" };
            writeln!(
                text,
                "[[stream]]\nname = \"{}\"\nfrom = \"{from}\"\nframed = true",
                stream.name
            )
            .unwrap();
            writeln!(
                text,
                "priority = \"{}\"\ndeadline = \"{}ms\"",
                stream.priority, stream.deadline_ms
            )
            .unwrap();
            writeln!(text, "delivery = \"{}\"", stream.delivery).unwrap();
            writeln!(text, "crane_gateway = \"{}\"", self.gateway(Node::Crane(0), i, ANY_CRANE))
                .unwrap();
            writeln!(text, "centre_gateway_base = \"{}\"", self.gateway(Node::Centre(0), i, 0))
                .unwrap();
        }
        writeln!(text, "[centre.port]\nthreads = 1\nhosts.centre-1 = \"1-{}\"", case.cranes)
            .unwrap();
        if case.standby {
            writeln!(text, "standby.centre-2 = \"1-{}\"", case.cranes).unwrap();
        }
        text
    }

    /// Takes out the streams that a crane does not have, and any claim that it must not make.
    fn trim(&self, text: &str, mut crane: usize) -> String {
        let mut keep = |line: &str| {
            if let Some(number) = line.strip_prefix("name = \"crane-") {
                crane = number.trim_end_matches('"').parse().unwrap();
            }
            let mut absent =
                self.case.streams.iter().filter(|stream| !stream.cranes.contains(&crane));
            let claim = line.starts_with("min_delay")
                && (self.case.no_claim.contains(&crane) || crane > self.case.proxied);
            !claim
                && !absent.any(|stream| {
                    line.trim_start()
                        .starts_with(&format!("{{ name = \"{}\", gateway", stream.name))
                })
        };
        text.lines().filter(|line| keep(line)).map(|line| format!("{line}\n")).collect()
    }

    fn write_fleet(&self) {
        fs::write(self.dir.join("inventory.toml"), self.inventory()).unwrap();
        self.tool(&["fleet", "inventory.toml", "--out", "fleet"]);
        let host = |kind, host| format!("\"{}:", self.address(kind, host, 0).ip());
        for node in self.nodes() {
            match node {
                Node::Relay(path, relay) => self.edit(
                    &format!("fleet/relays/{}-{}.toml", self.case.paths[path].name, relay + 1),
                    node,
                    |text| text,
                ),
                Node::Centre(number) => {
                    self.edit(&format!("fleet/centres/port/{}.toml", name(node)), node, |text| {
                        self.trim(&text, 0).replace(&host(2, 1), &host(2, number + 1))
                    })
                }
                Node::Crane(crane) => {
                    self.edit(&format!("fleet/cranes/{}.toml", name(node)), node, |text| {
                        let state = format!(
                            "state_directory = \"{}\"\nconsoles = [",
                            self.state(node).display()
                        );
                        let relays =
                            if crane > self.case.proxied { host(3, 1) } else { host(1, crane) };
                        let text = text.replace(
                            &format!("address = {}", host(1, ANY_CRANE)),
                            &format!("address = {relays}"),
                        );
                        self.trim(&text, crane)
                            .replace(&host(1, ANY_CRANE), &host(1, crane))
                            .replace("consoles = [", &state)
                    })
                }
            }
        }
    }

    fn log(&self, life: usize, ending: &str) -> PathBuf {
        self.dir.join(format!("{}.{life}.{ending}", name(self.lives[life].node)))
    }

    pub fn start(&mut self, node: Node) {
        let life = self.lives.len();
        self.lives.push(Life {
            node,
            generation: 0,
            started: now(),
            signalled: None,
            exited: None,
            pauses: Vec::new(),
            lines: Vec::new(),
        });
        let cores = if node == Node::Centre(0) { &self.centre_cores } else { &self.cores };
        let cores: Vec<_> = cores.iter().map(usize::to_string).collect();
        let child = Command::new("taskset")
            .args(["--cpu-list", &cores.join(",")])
            .arg(&self.hawser)
            .arg(if matches!(node, Node::Relay(..)) { "relay" } else { "endpoint" })
            .arg(self.dir.join(name(node) + ".toml"))
            .stdin(Stdio::null())
            .stdout(fs::File::create(self.log(life, "json")).unwrap())
            .stderr(fs::File::create(self.log(life, "err")).unwrap())
            .spawn();
        self.children.push(child.expect("taskset runs"));
        _ = self.started.send((node, self.children[life].id()));
    }

    /// The node's present life, unless it has been told to end or has exited.
    pub fn running(&self, node: Node) -> Option<usize> {
        self.lives
            .iter()
            .position(|life| life.node == node && life.signalled.is_none() && life.exited.is_none())
    }

    /// Starts `hawser take --all` for a centre.
    pub fn take(&self, life: usize) -> Child {
        let arguments = ["take", "--all", "--pid", &self.children[life].id().to_string()];
        Command::new(&self.hawser)
            .args(arguments)
            .stdout(Stdio::null())
            .spawn()
            .expect("the program runs")
    }

    pub fn end(&mut self, life: usize, signal: i32) {
        self.lives[life].signalled = Some((now(), signal));
        sys::signal(self.children[life].id(), signal);
    }

    pub fn has_exited(&mut self, life: usize) -> bool {
        if self.lives[life].exited.is_none() {
            self.lives[life].exited =
                self.children[life].try_wait().unwrap().map(|status| (now(), status.success()));
        }
        self.lives[life].exited.is_some()
    }

    pub fn lines(&self, life: usize) -> Vec<Line> {
        let text = fs::read_to_string(self.log(life, "json")).unwrap_or_default();
        text.lines().filter(|line| line.ends_with('}')).map(|line| Line(line.into())).collect()
    }

    pub fn errors(&self, life: usize) -> String {
        fs::read_to_string(self.log(life, "err")).unwrap_or_default()
    }

    /// The processor time of a life's threads, in nanoseconds.
    pub fn processor_time(&self, life: usize) -> u64 {
        let threads = sys::threads(self.children[life].id());
        threads.filter_map(|it| sys::ran_and_waited(&it)).map(|(ran, _)| ran).sum()
    }
}

impl Drop for Site<'_> {
    fn drop(&mut self) {
        for child in &mut self.children {
            let _ = child.kill();
            let _ = child.wait();
        }
    }
}
