//! Isolation: what one crane can do to an honest stream on the same thread.
//!
//! Each case starts a real centre or relay with one thread. It times an honest stream through that
//! process, first by itself and then beside an [`Attacker`] or beside many cranes that have died.

mod attack;
mod attacker;
mod cores;
mod link;
mod probe;
mod report;
mod site;

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use hawser::config::PeerEntry;
use hawser_io::{Inbox, Poller, Socket, now};
use hawser_proto::{Outbox, Role, Time};
use hawser_sim::time::{self, MILLI, Nanos, SECOND};

pub use self::attack::{Attack, Target};
pub use self::attacker::Attacker;
use self::cores::{Cores, Party};
pub use self::probe::Delivery;
use self::probe::Probe;
pub use self::report::{Outcome, Report};
use self::site::start_endpoint;
pub use self::site::{STREAM_NAME, Site, Via, resolve};
use crate::process::Process;

/// The stream ids. The dead cranes' start at `OTHER`.
const HONEST: u16 = 1;
const OTHER: u16 = 2;
const MTU: u16 = 1_400;
/// The interval between the messages for a crane that attacks a sender.
const ATTACKER_INTERVAL: Nanos = MILLI / 2;
/// The time that the dead cranes get to connect, before they die.
const SETTLE: Nanos = 5 * SECOND;

/// What happens beside the honest stream.
#[derive(Clone, Copy, Debug)]
pub enum Case {
    /// One crane attacks.
    Attack(Attack),
    /// Many cranes on the local link of this target lose power together.
    Dead(Target),
}

/// What the operator asks for.
pub struct Options {
    /// The `hawser` program to test.
    pub program: PathBuf,
    /// How long each attack lasts. The time before it is half as long.
    pub seconds: f64,
    /// How many cranes die.
    pub dead: u16,
    /// The messages a second that each of them is sent, alive and dead.
    pub dead_pps: f64,
}

impl Case {
    /// Every case, with its name.
    pub fn all() -> impl Iterator<Item = (Self, &'static str)> {
        let dead = [(Target::Sender, "dead-at-centre"), (Target::Relay, "dead-at-relay")];
        let attacks = Attack::ALL.into_iter().map(|(attack, name)| (Self::Attack(attack), name));
        attacks.chain(dead.map(|(target, name)| (Self::Dead(target), name)))
    }
}

/// Runs one case.
pub fn run((case, name): (Case, &'static str), options: &Options) -> Result<Outcome> {
    // A thread of its own can change its network namespace, and its processes end with it.
    let outcome = thread::scope(|scope| {
        let run = scope.spawn(|| {
            let cores = Cores::new()?;
            cores.pin(Party::Others)?;
            match case {
                Case::Attack(attack) => beside_attacker(name, attack, &cores, options),
                Case::Dead(target) => beside_dead_cranes(name, target, &cores, options),
            }
        });
        run.join().expect("a case does not panic")
    });
    outcome.with_context(|| format!("case `{name}`"))
}

fn beside_attacker(
    name: &'static str,
    attack: Attack,
    cores: &Cores,
    options: &Options,
) -> Result<Outcome> {
    let [a, b] = [fastrand::u8(1..255), fastrand::u8(..)];
    let site = Site::new(Ipv4Addr::new(127, a, b, 1));
    let (target, crane) = (attack.target(), Ipv4Addr::new(127, a, b, 2));
    let [own_end, other_end] = ends(&site, target, OTHER, crane, attack.paths(), attack.mtu());
    let (config, addresses) = resolve(own_end)?;
    let (far_end, at_centre) = match target {
        Target::Relay => (Some(resolve(other_end)?.0), Vec::new()),
        Target::Receiver | Target::Sender => (None, vec![other_end]),
    };
    let attacker = Attacker::new(attack, &config, far_end.as_ref());

    let mut run = Run::start(&site, target, attack.paths().min(3), at_centre, cores, options)?;
    let before = run.probe.measure(time::seconds(options.seconds / 2.0))?;
    let fed = if target == Target::Sender { vec![site.ingress(OTHER)] } else { Vec::new() };
    let (outcome, bytes) = in_background(
        |stop| cores.pin(Party::Attacker).and_then(|()| drive(attacker, &addresses, stop)),
        || {
            in_background(
                |stop| feed(&fed, ATTACKER_INTERVAL, stop),
                || run.measure(name, before, options),
            )
        },
    )?;
    Ok(Outcome { attack_mbit: bytes as f64 * 8e-6 / options.seconds, ..outcome.0 })
}

fn beside_dead_cranes(
    name: &'static str,
    target: Target,
    cores: &Cores,
    options: &Options,
) -> Result<Outcome> {
    link::enter()?;
    let (site, streams) = (Site::new(link::HOME), OTHER..OTHER + options.dead);
    // Not while the cranes live: they load the thread too, which would hide what their death costs.
    let mut alone = Run::start(&site, target, 1, Vec::new(), cores, options)?;
    let before = alone.probe.measure(time::seconds(options.seconds / 2.0))?;
    drop(alone);

    let (mut cranes, mut consoles) = (Vec::new(), Vec::new());
    for stream in streams.clone() {
        let (crane, console) = match target {
            Target::Relay => (Via::Relay(link::crane(stream)), Via::Relay(site.home)),
            _ => (Via::Listen(link::crane(stream)), Via::Connect(link::crane(stream))),
        };
        cranes.push(site.end(stream, Role::Responder, crane, 1, MTU));
        consoles.push(site.end(stream, Role::Initiator, console, 1, MTU));
    }
    let mut cranes = start_endpoint(&options.program, 4, cranes)?;
    let separate = (target == Target::Relay).then(|| std::mem::take(&mut consoles));
    let _consoles = separate.map(|ends| start_endpoint(&options.program, 4, ends)).transpose()?;
    let mut run = Run::start(&site, target, 1, consoles, cores, options)?;

    let fed = Vec::from_iter(streams.map(|stream| site.ingress(stream)));
    let measure = || {
        run.probe.measure(SETTLE)?;
        link::cut_power()?;
        let kill = |_: &AtomicBool| {
            cranes.kill();
            Ok(())
        };
        Ok(in_background(kill, || run.measure(name, before, options))?.0)
    };
    Ok(in_background(|stop| feed(&fed, time::seconds(1.0 / options.dead_pps), stop), measure)?.0)
}

/// The crane's end of a stream, and the other end. At a relay, the crane is the sender.
pub fn ends(
    site: &Site,
    target: Target,
    stream: u16,
    crane: Ipv4Addr,
    paths: usize,
    mtu: u16,
) -> [PeerEntry; 2] {
    let (role, own, other) = match target {
        Target::Receiver => (Role::Initiator, Via::Listen(crane), Via::Connect(crane)),
        Target::Sender => (Role::Responder, Via::Listen(crane), Via::Connect(crane)),
        Target::Relay => (Role::Initiator, Via::Relay(crane), Via::Relay(site.home)),
    };
    [(role, own), (role.peer(), other)].map(|(role, via)| site.end(stream, role, via, paths, mtu))
}

/// The process under test, and the honest stream through it.
struct Run {
    target: Process,
    _honest_ends: Vec<Process>,
    probe: Probe,
}

impl Run {
    /// `at_centre` are the centre's other streams.
    fn start(
        site: &Site,
        target: Target,
        paths: usize,
        mut at_centre: Vec<PeerEntry>,
        cores: &Cores,
        Options { program, .. }: &Options,
    ) -> Result<Self> {
        let paths = if target == Target::Relay { 1 } else { paths };
        let [crane, centre] = ends(site, target, HONEST, site.home, paths, MTU);
        at_centre.push(centre);
        let mut _honest_ends = vec![start_endpoint(program, 1, vec![crane])?];
        if target == Target::Relay {
            _honest_ends.push(start_endpoint(program, 1, std::mem::take(&mut at_centre))?);
        }
        cores.pin(Party::Target)?;
        let target = match target {
            Target::Relay => site.start_relay(program)?,
            Target::Receiver | Target::Sender => start_endpoint(program, 1, at_centre)?,
        };
        cores.pin(Party::Others)?;
        let probe = Probe::new(site.ingress(HONEST), site.egress(HONEST))?;
        let mut run = Self { target, _honest_ends, probe };
        run.probe.connect().or_else(|error| run.target.check().and(Err(error)))?;
        Ok(run)
    }

    fn measure(
        &mut self,
        case: &'static str,
        before: Delivery,
        options: &Options,
    ) -> Result<Outcome> {
        let (began, cpu) = (now(), self.target.reading().cpu);
        let during = self.probe.measure(time::seconds(options.seconds))?;
        self.target.check()?;
        let reading = self.target.reading();
        let cores = (reading.cpu - cpu) as f64 / (now() - began) as f64;
        let peak_mib = reading.peak_kib as f64 / 1024.0;
        Ok(Outcome { case, before, during, attack_mbit: 0.0, cores, peak_mib })
    }
}

/// Runs `background` on another thread, and tells it to stop when `foreground` has returned.
fn in_background<B: Send, F>(
    background: impl FnOnce(&AtomicBool) -> Result<B> + Send,
    foreground: impl FnOnce() -> Result<F>,
) -> Result<(F, B)> {
    let stop = AtomicBool::new(false);
    thread::scope(|scope| {
        let thread = scope.spawn(|| background(&stop));
        let result = foreground();
        stop.store(true, Relaxed);
        Ok((result?, thread.join().expect("the background does not panic")?))
    })
}

/// Sends each of `gateways` a message in every `interval`, evenly spread.
fn feed(gateways: &[SocketAddr], interval: Nanos, stop: &AtomicBool) -> Result<()> {
    let socket = Socket::bind((Ipv4Addr::UNSPECIFIED, 0).into(), &Default::default())?;
    let mut due = now();
    for &gateway in gateways.iter().cycle().take_while(|_| !stop.load(Relaxed)) {
        socket.send([(gateway, &probe::message(due)[..])]);
        due += interval / gateways.len() as u64;
        thread::sleep(Duration::from_nanos(due.saturating_sub(now())));
    }
    Ok(())
}

/// Runs an attacker on a socket for each of its paths. Returns the bytes that it sent.
fn drive(mut attacker: Attacker, addresses: &[SocketAddr], stop: &AtomicBool) -> Result<usize> {
    let bind = |&address| Socket::bind(address, &Default::default());
    let mut sockets = addresses.iter().map(bind).collect::<Result<Vec<_>, _>>()?;
    let (mut poller, mut inbox, mut outbox) = (Poller::new()?, Inbox::new()?, Outbox::default());
    sockets.iter().zip(0..).try_for_each(|(socket, path)| poller.add(socket, path))?;
    let (mut wakeup, mut bytes) = (Time::default(), 0);
    while !stop.load(Relaxed) {
        for &path in poller.wait(Some(wakeup.as_nanos()))? {
            sockets[path as usize].recv(&mut inbox)?;
            let now = Time::from_nanos(inbox.read_at());
            inbox.iter().for_each(|it| attacker.handle(now, it.from, it.bytes, &mut outbox));
        }
        wakeup = attacker.poll(Time::from_nanos(now()), &mut outbox);
        for (path, socket) in sockets.iter().enumerate() {
            let on_path = outbox.iter().filter(|(transmit, _)| transmit.socket == path);
            socket.send(on_path.map(|(transmit, datagram)| (transmit.to, datagram)));
        }
        bytes += outbox.bytes().len() + attacker::IP_AND_UDP_HEADERS * outbox.count();
        outbox.clear();
    }
    Ok(bytes)
}
