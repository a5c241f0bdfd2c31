//! The `hawser` processes: their keys and files, and the signals that they are sent.

use std::collections::HashMap;
use std::fmt::Write;
use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::AtomicU16;

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::Options;
use crate::client::{Client, Controls};
use crate::net::{self, now};
use crate::proxy::{self, FAR, Hop, NEAR, PATHS};
use crate::record::{Content, Instance, MS, Node};

/// Up to eight cranes, which share their endpoint, their consoles' endpoints and the threads that drive them.
#[derive(Default)]
pub struct Group {
    pub clients: Vec<Client>,
    pub hops: Vec<Hop>,
    pub controls: Controls,
    pub cuts: AtomicU16,
}

pub struct Processes {
    hawser: PathBuf,
    directory: PathBuf,
    /// A console's lacks its generation, which is filled in at each start.
    files: HashMap<Node, String>,
    running: HashMap<Node, (usize, Child)>,
    instances: Vec<Instance>,
}

impl Processes {
    /// Makes every key, file and socket. The first crane of each even group takes its video bare.
    pub fn lay_out(options: &Options, directory: &Path) -> Result<(Self, Vec<Group>)> {
        let hawser = options.hawser.canonicalize().context("no hawser program; see --hawser")?;
        let (files, running) = Default::default();
        let mut processes =
            Self { hawser, directory: directory.into(), files, running, instances: Vec::new() };
        // An address of this run's own, and ports below those that the kernel hands out, last through restarts.
        let host =
            Ipv4Addr::new(127, fastrand::u8(128..255), fastrand::u8(..), fastrand::u8(1..255));
        let mut free = (10_000..)
            .map(|port| SocketAddrV4::new(host, port))
            .filter(|at| UdpSocket::bind(at).is_ok());
        let mut address = || free.next().expect("a port is free");

        let relays = [address(), address(), address()];
        for (path, listen) in relays.iter().enumerate() {
            let secret = format!("{}.secret", PATHS[path].name);
            processes.ask(&format!("keygen --pool {secret}"))?;
            let threads = options.cranes.div_ceil(25).min(8);
            let file = format!(
                "listen = '{listen}'\nthreads = {threads}\nsecrets = [{{ file = '{secret}' }}]\n"
            );
            processes.files.insert(Node::Relay(path), file);
        }
        let public = [processes.ask("keygen console.key")?, processes.ask("keygen crane.key")?];
        let mut groups: Vec<Group> =
            (0..options.cranes.div_ceil(8).max(2)).map(|_| Group::default()).collect();
        for crane in 0..options.cranes {
            let place = usize::from(crane) % groups.len();
            let group = &mut groups[place];
            let first_client = group.clients.len();
            for content in Content::ALL {
                let senders = if content.goes_back() { 1 } else { 2 };
                group.clients.push(Client {
                    id: content as u16 * options.cranes + crane,
                    crane,
                    content,
                    framed: place % 2 == 1 || !group.clients.is_empty(),
                    busy: options.busy.is_none_or(|busy| crane < busy),
                    gateways: (0..senders).map(|_| address()).collect(),
                    socket: net::bind(address())?,
                    not_reading: false.into(),
                    last_message_at: 0.into(),
                    sent: Default::default(),
                    accounted: Default::default(),
                });
            }
            let consoles = [Node::Console(place, 0), Node::Console(place, 1)];
            for (side, nodes) in [(NEAR, &consoles[..]), (FAR, &[Node::Crane(place)])] {
                let (key, role, generation) = match side {
                    NEAR => ("console", "initiator", "generation = ?"),
                    _ => ("crane", "responder", ""),
                };
                let head = format!(
                    "[[peer]]\nname = '{crane}'\nid = {crane}\nrole = '{role}'\n{generation}\n\
                     key = {{ file = '{key}.key' }}\npublic_key = '{}'\n",
                    public[1 - side]
                );
                let mut paths = String::new();
                for (path, relay) in relays.into_iter().enumerate() {
                    let front = address();
                    paths += &processes.path_table(&PATHS[path], crane, role, front)?;
                    group.hops.push(Hop { path, side, front: net::bind(front)?, relay });
                }
                for (host, &node) in nodes.iter().enumerate() {
                    let file = processes.files.entry(node).or_default();
                    *file += &head;
                    for client in &group.clients[first_client..] {
                        *file += &stream_table(client, side, host)?;
                    }
                    *file += &paths;
                }
            }
        }
        Ok((processes, groups))
    }

    /// A path whose relay is reached at `front`.
    fn path_table(
        &self,
        path: &proxy::Path,
        crane: u16,
        role: &str,
        front: SocketAddrV4,
    ) -> Result<String> {
        let (name, rate, delay) = (path.name, path.mbit, path.delay_ms.iter().sum::<u64>());
        let token = self
            .ask(&format!("token {name}.secret --id {crane} --role {role} --rate {rate}Mbit/s"))?;
        Ok(format!(
            "[[peer.path]]\nname = '{name}'\nrate = '{rate}Mbit/s'\nmin_delay = '{delay}ms'\n\
             token = '{token}'\nrelays = [{{ name = '{name}', address = '{front}' }}]\n"
        ))
    }

    fn command(&self) -> Command {
        let mut command = Command::new(&self.hawser);
        command.current_dir(&self.directory).stdin(Stdio::null());
        command
    }

    fn ask(&self, arguments: &str) -> Result<String> {
        let output = self.command().args(arguments.split(' ')).output()?;
        ensure!(
            output.status.success(),
            "hawser {arguments}: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(String::from_utf8(output.stdout)?.trim().into())
    }

    fn file(&self, instance: usize, extension: &str) -> PathBuf {
        self.directory.join(format!("{instance}.{extension}"))
    }

    /// Starts `node`, unless it is running.
    pub fn start(&mut self, node: Node, generation: u32) -> Result<()> {
        if self.running.contains_key(&node) {
            return Ok(());
        }
        let instance = self.instances.len();
        fs::write(
            self.file(instance, "toml"),
            self.files[&node].replace('?', &generation.to_string()),
        )?;
        let mut command = self.command();
        command
            .arg(if matches!(node, Node::Relay(_)) { "relay" } else { "endpoint" })
            .arg(self.file(instance, "toml"));
        command
            .stdout(File::create(self.file(instance, "out"))?)
            .stderr(File::create(self.file(instance, "err"))?);
        self.instances.push(Instance {
            node,
            generation,
            started: now(),
            killed: None,
            crash: None,
            lines: Vec::new(),
        });
        self.running.insert(node, (instance, command.spawn()?));
        Ok(())
    }

    /// Signals `node`, if it is running.
    pub fn signal(&self, node: Node, signal: Signal) -> Result<()> {
        if let Some((_, child)) = self.running.get(&node) {
            kill(Pid::from_raw(child.id() as i32), signal)?;
        }
        Ok(())
    }

    pub fn kill(&mut self, node: Node) -> Result<()> {
        if let Some((instance, mut child)) = self.running.remove(&node) {
            self.instances[instance].crash = child.try_wait()?.map(|status| status.to_string());
            self.instances[instance].killed = Some(now());
            child.kill()?;
            child.wait()?;
        }
        Ok(())
    }

    /// Asks `nodes` to stop, and waits for them until `limit`.
    pub fn stop(&mut self, nodes: &[Node], limit: u64) -> Result<()> {
        nodes.iter().try_for_each(|&node| self.signal(node, Signal::SIGTERM))?;
        for node in nodes {
            let Some((instance, mut child)) = self.running.remove(node) else { continue };
            while child.try_wait()?.is_none() && now() < limit {
                net::sleep_until(now() + 10 * MS);
            }
            child.kill()?;
            self.instances[instance].crash =
                Some(child.wait()?).filter(|end| !end.success()).map(|end| end.to_string());
        }
        Ok(())
    }

    /// Every instance, with what it wrote.
    pub fn instances(&self) -> Result<Vec<Instance>> {
        let mut instances = self.instances.clone();
        for (place, instance) in instances.iter_mut().enumerate() {
            // A kill can leave half a line.
            let text = fs::read_to_string(self.file(place, "out"))?;
            let whole = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
            instance.lines = whole.map(serde_json::from_str).collect::<Result<_, _>>()?;
            if let Some(crash) = &mut instance.crash {
                write!(crash, ": {}", fs::read_to_string(self.file(place, "err"))?)?;
            }
        }
        Ok(instances)
    }
}

/// A stream, as one of the hosts at `side` has it.
fn stream_table(client: &Client, side: usize, host: usize) -> Result<String> {
    let name = client.content.name();
    if client.content.goes_back() == (side == FAR) {
        let gateway = client.gateways[host];
        let priority = if client.content == Content::Commands { "high" } else { "normal" };
        return Ok(format!(
            "[[peer.send]]\nname = '{name}'\ngateway = '{gateway}'\npriority = '{priority}'\n"
        ));
    }
    let mut table =
        format!("[[peer.receive]]\nname = '{name}'\ngateway = '{}'\n", client.socket.local_addr()?);
    if client.framed {
        writeln!(table, "framed = true\nframe_id = {}", client.frame_id(host))?;
    }
    Ok(table)
}

impl Drop for Processes {
    fn drop(&mut self) {
        for (_, child) in self.running.values_mut() {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}
