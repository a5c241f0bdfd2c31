//! The `hawser` processes: their keys and files, and the signals that they are sent.

use std::collections::HashMap;
use std::fmt::Write;
use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicU16, AtomicU64};

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::Options;
use crate::client::{Client, Controls};
use crate::net::{self, now};
use crate::proxy::{FAR, Hop, NEAR, PATHS};
use crate::record::{Instance, MS, Node};

/// Up to eight cranes, which share a sending process, a receiving process and the threads that drive them.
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
    /// A sender's lacks its generation, which is filled in at each start.
    files: HashMap<Node, String>,
    running: HashMap<Node, (usize, Child)>,
    instances: Vec<Instance>,
}

impl Processes {
    /// Makes every key, file and socket. The first crane of each even group takes bare messages.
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
        let public = [processes.ask("keygen sender.key")?, processes.ask("keygen receiver.key")?];
        let mut groups: Vec<Group> =
            (0..options.cranes.div_ceil(8).max(2)).map(|_| Group::default()).collect();
        for id in 0..options.cranes {
            let place = usize::from(id) % groups.len();
            let group = &mut groups[place];
            let framed = place % 2 == 1 || !group.clients.is_empty();
            let (gateways, egress) = ([address(), address()], address());
            let mut ends = [String::new(), String::new()];
            for (side, role) in [(NEAR, "sender"), (FAR, "receiver")] {
                let (end, peer) = (&mut ends[side], &public[1 - side]);
                writeln!(end, "role = '{role}'\nkey = {{ file = '{role}.key' }}\npeer = '{peer}'")?;
                for (path, relay) in relays.into_iter().enumerate() {
                    let (name, rate, front) = (PATHS[path].name, PATHS[path].mbit, address());
                    let delay: u64 = PATHS[path].delay_ms.iter().sum();
                    let pass = processes.ask(&format!(
                        "pass {name}.secret --id {id} --role {role} --rate {rate}Mbit/s"
                    ))?;
                    writeln!(
                        end,
                        "[[stream.path]]\nname = '{name}'\nrate = '{rate}Mbit/s'\nmin_delay = '{delay}ms'"
                    )?;
                    writeln!(
                        end,
                        "pass = '{pass}'\nrelays = [{{ name = '{name}', address = '{front}' }}]"
                    )?;
                    group.hops.push(Hop { path, side, front: net::bind(front)?, relay });
                }
            }
            let mut add = |node, keys: String, end: &str| {
                write!(
                    processes.files.entry(node).or_default(),
                    "[[stream]]\nname = '{id}'\nid = {id}\n{keys}\n{end}"
                )
            };
            for (console, gateway) in gateways.iter().enumerate() {
                add(
                    Node::Sender(place, console),
                    format!("gateway = '{gateway}'\ngeneration = ?"),
                    &ends[NEAR],
                )?;
            }
            add(
                Node::Receiver(place),
                format!("gateway = '{egress}'\nframed = {framed}"),
                &ends[FAR],
            )?;
            let (busy, socket) = (options.busy.is_none_or(|busy| id < busy), net::bind(egress)?);
            let (sent, accounted, last_message_at) =
                (Default::default(), Default::default(), AtomicU64::new(0));
            group.clients.push(Client {
                id,
                framed,
                busy,
                gateways,
                socket,
                not_reading: false.into(),
                last_message_at,
                sent,
                accounted,
            });
        }
        Ok((processes, groups))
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

impl Drop for Processes {
    fn drop(&mut self) {
        for (_, child) in self.running.values_mut() {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}
