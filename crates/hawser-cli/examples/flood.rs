//! Floods a real relay or endpoint while `hawser lab` plays a scenario through it, and prints what
//! that did to the streams and to the victim's memory. It sends only to the lab's own processes, on
//! loopback, and stops when the lab does.
//!
//! ```sh
//! cargo build --release --bins --example flood -p hawser-cli
//! target/release/examples/flood scenarios/promises/fibre-cut.toml relay initials
//! ```

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum};
use hawser::config::{EndpointSettings, RelaySettings};
use hawser_proto::testing::kind;
use hawser_proto::{Outbox, Received, Role, Time};
use hawser_worker::testing::TestEnd;

/// Long enough for the lab to start, and for the victim's memory to have settled.
const WARM_UP: Duration = Duration::from_secs(5);

#[derive(Parser)]
struct Args {
    scenario: PathBuf,
    victim: Victim,
    flood: Flood,
    /// Datagrams a second
    #[arg(long, default_value_t = 100_000)]
    pps: u32,
    /// The path whose relay is flooded
    #[arg(long, default_value_t = 1)]
    path: usize,
    /// How long the scenario is played for
    #[arg(long, default_value_t = 15)]
    seconds: u64,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Victim {
    Relay,
    Sender,
    Receiver,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Flood {
    /// Nothing, to compare with.
    None,
    /// Full-size sources for live streams, wrong only in their tags.
    Data,
    /// Initials at a relay, cookie replies at an end, and handshake initiations, wrong only in their MACs.
    Handshakes,
    /// Valid Initials, as an eavesdropper records them. A relay answers every one.
    Initials,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let mut lab = Command::new(env::current_exe()?.with_file_name("..").join("hawser"))
        .args(["lab", "--json", "--seconds", &args.seconds.to_string()])
        .arg(&args.scenario)
        .stdout(Stdio::piped())
        .spawn()?;
    thread::sleep(WARM_UP);
    let outcome = attack(&args, lab.id()).inspect_err(|_| _ = lab.kill());
    let report = lab.wait_with_output()?.stdout;
    let (outcome, report): (_, serde_json::Value) = (outcome?, serde_json::from_slice(&report)?);
    print!("{:?} {:?}: {outcome}", args.victim, args.flood);
    for key in ["on_time", "worst_stream_on_time", "breaches", "epochs", "emulator_late_max_ms"] {
        print!(" {key}={}", report[key]);
    }
    println!();
    Ok(())
}

fn attack(args: &Args, lab: u32) -> Result<String> {
    let children =
        fs::read_dir("/proc")?.filter_map(|it| it.ok()?.file_name().to_str()?.parse().ok());
    let children: Vec<u32> =
        children.filter(|&pid| status(pid, "PPid:") == Some(lab.into())).collect();
    // The lab gives each service its configuration as a file on standard input.
    let services = |name: &'static str| {
        let runs = move |pid: &&u32| {
            fs::read_to_string(format!("/proc/{pid}/cmdline")).is_ok_and(|line| line.contains(name))
        };
        children.iter().filter(runs).map(|&pid| (pid, PathBuf::from(format!("/proc/{pid}/fd/0"))))
    };
    let endpoint = |role| {
        let loaded = services("\0endpoint\0")
            .filter_map(|(pid, file)| Some((pid, EndpointSettings::load(&file).ok()?)));
        { loaded }
            .find(|(_, it)| it.peers[0].config.role == role)
            .context("the lab has no such endpoint")
    };
    let (_, console) = endpoint(Role::Initiator)?;
    let (pid, targets) = match args.victim {
        Victim::Relay => {
            let initial = &initials(&console, args.path)[0];
            let serves = |file: &PathBuf| {
                let settings = RelaySettings::load(file).ok()?;
                let mut relay =
                    hawser_proto::Relay::new(settings.config, [0; 32], hawser_proto::WallOffset(0));
                let received = Received::new(settings.listen, Time::default(), initial);
                relay.handle_datagram(Time::default(), received, &mut Outbox::default()).ok()?;
                Some(vec![settings.listen])
            };
            services("\0relay\0")
                .find_map(|(pid, file)| Some((pid, serves(&file)?)))
                .context("no relay")?
        }
        Victim::Sender | Victim::Receiver => {
            let role =
                if let Victim::Sender = args.victim { Role::Initiator } else { Role::Responder };
            let (pid, settings) = endpoint(role)?;
            (pid, path_sockets(pid, &settings)?)
        }
    };
    ensure!(
        targets.iter().all(|target| target.ip().is_loopback()),
        "{targets:?} are not all local"
    );

    let datagrams = forgeries(args, initials(&console, args.path));
    let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
    let (before, start, mut sent) = (status(pid, "VmRSS:"), Instant::now(), 0);
    let lasts = Duration::from_secs(args.seconds).saturating_sub(WARM_UP);
    while start.elapsed() < lasts {
        if datagrams.is_empty() || sent as f64 > start.elapsed().as_secs_f64() * f64::from(args.pps)
        {
            thread::sleep(Duration::from_micros(100));
            continue;
        }
        socket.send_to(&datagrams[sent % datagrams.len()], targets[sent % targets.len()])?;
        sent += 1;
    }
    let [before, after] = [before, status(pid, "VmRSS:")].map(Option::unwrap_or_default);
    let (pps, sockets) = (sent as f64 / lasts.as_secs_f64(), targets.len());
    Ok(format!("pps={pps:.0} sockets={sockets} rss_kib={before}->{after}"))
}

/// What each console says first on a path.
fn initials(console: &EndpointSettings, path: usize) -> Vec<Vec<u8>> {
    let mut outbox = Outbox::default();
    for peer in &console.peers {
        let (config, now) = (peer.config.clone(), Time::from_nanos(1));
        TestEnd::new(config, [1; 32], now).poll_transmit(now, &mut outbox);
    }
    outbox.iter().filter(|(it, _)| it.socket == path).map(|(_, initial)| initial.to_vec()).collect()
}

/// The headers come from real Initials, so that every forgery is for a live connection and path.
fn forgeries(args: &Args, initials: Vec<Vec<u8>>) -> Vec<Vec<u8>> {
    // The datagram's type, its length, and the kind of its one record if it is in a trunk.
    const INITIAL: (u8, usize, Option<u8>) = (0, 83, None);
    const COOKIE_REPLY: (u8, usize, Option<u8>) = (1, 63, None);
    const INITIATION: (u8, usize, Option<u8>) = (14, 140, Some(kind::INITIATION));
    const SOURCE: (u8, usize, Option<u8>) = (14, 1_265, Some(kind::SOURCE));
    /// A trunk's header, packet number and tag, and a record's head.
    const TRUNK_OVERHEAD: usize = 20;
    let shapes = match (args.flood, args.victim) {
        (Flood::None, _) => return Vec::new(),
        (Flood::Initials, _) => return initials,
        (Flood::Data, _) => [SOURCE; 2],
        (Flood::Handshakes, Victim::Relay) => [INITIAL, INITIATION],
        (Flood::Handshakes, _) => [COOKIE_REPLY, INITIATION],
    };
    let forge = |index: usize| {
        let (initial, (kind, len, record)) =
            (&initials[index / 2 % initials.len()], shapes[index % 2]);
        let mut bytes = vec![0; len];
        fastrand::fill(&mut bytes);
        let kept = if kind == INITIAL.0 { len - 16 } else { 5 };
        bytes[..kept].copy_from_slice(&initial[..kept]);
        bytes[0] = kind << 4 | initial[0] & if let Victim::Sender = args.victim { 7 } else { 15 };
        // A counter or a time that is not refused before the tag is checked.
        bytes[5] = if kind == INITIAL.0 { initial[5] } else { 0x3f };
        if let Some(record) = record {
            let [high, low] = ((len - TRUNK_OVERHEAD) as u16).to_be_bytes();
            bytes[8..12].copy_from_slice(&[record << 4, initial[4] & 31, high, low]);
        }
        bytes
    };
    (0..4_001).map(forge).collect()
}

/// The sockets that an endpoint's paths use. Its gateways are not an outsider's to reach.
fn path_sockets(pid: u32, settings: &EndpointSettings) -> Result<Vec<SocketAddr>> {
    let links =
        fs::read_dir(format!("/proc/{pid}/fd"))?.filter_map(|it| it.ok()?.path().read_link().ok());
    let links: Vec<_> = links.collect();
    let address = |line: &str| {
        let fields: Vec<_> = line.split_whitespace().collect();
        let (ip, port) = fields[1].split_once(':')?;
        let ip = Ipv4Addr::from(u32::from_str_radix(ip, 16).ok()?.to_ne_bytes());
        let own = links.contains(&format!("socket:[{}]", fields[9]).into());
        own.then_some(SocketAddr::from((ip, u16::from_str_radix(port, 16).ok()?)))
    };
    let gateways = || settings.peers.iter().flat_map(|it| &it.streams).flat_map(|it| &it.gateway);
    let is_a_path = |address: &SocketAddr| {
        address.ip() == settings.peers[0].sockets[0].bind.ip()
            && !gateways().any(|it| it.address == *address)
    };
    let local = |address: SocketAddr| match address.ip().is_unspecified() {
        true => (Ipv4Addr::LOCALHOST, address.port()).into(),
        false => address,
    };
    Ok(fs::read_to_string("/proc/net/udp")?
        .lines()
        .filter_map(address)
        .filter(is_a_path)
        .map(local)
        .collect())
}

fn status(pid: u32, key: &str) -> Option<u64> {
    let text = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    text.lines().find_map(|line| line.strip_prefix(key)?.split_whitespace().next()?.parse().ok())
}
