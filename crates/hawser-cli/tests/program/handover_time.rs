//! How long `hawser take` needs on real processes, over paths of 8, 25 and 40 ms. It is a measurement:
//!
//!     CRANES=100 cargo test --release -p hawser-cli --test program handover_time -- --ignored --nocapture

use std::collections::HashMap;
use std::net::{SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use hawser_daemon::adapters::udp::frame::{Body, Frame};
use hawser_testkit::eventually;

use crate::fixture::Fixture;

/// Each path's name, its one-way delay in ms, and the share that it loses at random.
const PATHS: [(&str, u64, f64); 3] = [("fibre", 8, 0.0), ("5g", 25, 0.05), ("microwave", 40, 0.1)];
const CONSOLES: [&str; 2] = ["out/centres/north/a.toml", "out/centres/south/b.toml"];
/// Each application sends a message of 1,000 bytes this often.
const INTERVAL: Duration = Duration::from_millis(5);
const TAKES: usize = 10;

/// When each crane's commands and video first came from or to each console, since the table was cleared.
type Arrivals = Mutex<HashMap<(u16, u8, bool), Instant>>;

#[test]
#[ignore = "a measurement"]
fn the_time_of_a_hand_over() {
    let cranes = std::env::var("CRANES").map_or(1, |it| it.parse().unwrap());
    let fixture = write_files(cranes);
    let is_cut = [0, 1, 2].map(|path| {
        let is_cut = Arc::<AtomicBool>::default();
        (0..2).for_each(|console| delay(console, path, &is_cut));
        is_cut
    });
    let _relays = PATHS.map(|(name, ..)| fixture.start(&format!("relay out/relays/{name}-1.toml")));
    let start = |file: &str| fixture.start(&format!("endpoint {file}"));
    let _cranes = Vec::from_iter((1..=cranes).map(|it| start(&crane_file(it))));
    let (consoles, arrivals) = (CONSOLES.map(start), run_applications(cranes));

    for (case, cut) in ["all paths", "fibre cut", "only the microwave"].into_iter().zip(is_cut) {
        let mut times = Vec::new();
        thread::sleep(Duration::from_secs(2));
        for console in [1, 0].into_iter().cycle().take(TAKES) {
            thread::sleep(Duration::from_millis(700));
            arrivals.lock().unwrap().clear();
            let began = Instant::now();
            fixture.run(&format!("take --all --pid {}", consoles[usize::from(console)].pid()));
            for key in (1..=cranes).map(|it| [(it, console, false), (it, console, true)]) {
                let both = || key.map(|key| arrivals.lock().unwrap().get(&key).copied());
                eventually("both streams move", || both().iter().all(Option::is_some));
                let [commands, video] = both();
                times.push((commands.max(video).unwrap() - began).as_millis());
            }
        }
        times.sort_unstable();
        let (count, over) = (times.len(), times.iter().filter(|&&time| time > 300).count());
        let (median, worst) = (times[count / 2], times[count - 1]);
        println!("{case}: median {median} ms, worst {worst} ms, {over} of {count} over 300 ms");
        cut.store(true, Relaxed);
    }
}

fn crane_file(crane: u16) -> String {
    format!("out/cranes/crane-{crane:04}.toml")
}

/// Console `n` has its gateways at 127.0.0.`n + 1`, and reaches the relays through [`delay`].
fn write_files(cranes: u16) -> Fixture {
    let fixture = Fixture::in_memory();
    let pools = (0..).zip(PATHS).map(|(path, (name, ms, _))| {
        let addresses = format!("address = '127.0.0.1:740{path}', crane_address = '127.0.0.1:730{path}'");
        let relay = format!("numbers = '1', {addresses}, listen = '127.0.0.1:730{path}'");
        format!("{{ name = '{name}', rate = '20Mbit/s', min_delay = '{ms}ms', relays = [{{ {relay} }}] }},")
    });
    let inventory = format!(
        "tokens_expire = '2100-01-01'
        take_waiting = true
        pool = [{}]
        stream = [
          {{ name = 'commands', from = 'centre', centre_gateway_base = '127.0.0.1:10000', crane_gateway = '127.0.0.9:9000', framed = true }},
          {{ name = 'video', from = 'crane', centre_gateway_base = '127.0.0.1:20000', crane_gateway = '127.0.0.9:30000', framed = true }},
        ]
        centre.north.hosts.a = '1-{cranes}'
        centre.south.standby.b = '1-{cranes}'",
        String::from_iter(pools)
    );
    fixture.write("inventory.toml", &inventory);
    fixture.run("fleet inventory.toml --out out");
    for crane in 1..=cranes {
        fixture.edit(&crane_file(crane), ":30000", &format!(":{}", 30_000 + crane));
        CONSOLES
            .iter()
            .for_each(|file| fixture.edit(file, &format!(":{}\"", 20_000 + crane), ":9000\""));
    }
    fixture.write(CONSOLES[1], &fixture.read(CONSOLES[1]).replace("127.0.0.1:", "127.0.0.2:"));
    fixture
}

fn host(console: u8, port: u16) -> SocketAddr {
    ([127, 0, 0, console + 1], port).into()
}

/// Each message starts with its crane's number and, if it is a command, its console's.
fn run_applications(cranes: u16) -> Arc<Arrivals> {
    let arrivals = Arc::<Arrivals>::default();
    // The cranes' applications have the address of a ninth console.
    for console in [0, 1, 8] {
        let (socket, arrivals) = (UdpSocket::bind(host(console, 9_000)).unwrap(), arrivals.clone());
        let (sender, is_video) = (socket.try_clone().unwrap(), console < 8);
        thread::spawn(move || {
            let mut buffer = [0; 2_000];
            while let Ok(len) = socket.recv(&mut buffer) {
                if let Body::Message { payload, .. } = Frame::parse(&buffer[..len]).unwrap().body {
                    let crane = u16::from_be_bytes([payload[0], payload[1]]);
                    let key = (crane, if is_video { console } else { payload[2] }, is_video);
                    arrivals.lock().unwrap().entry(key).or_insert_with(Instant::now);
                }
            }
        });
        thread::spawn(move || {
            let (base, mut message) = (if is_video { 10_000 } else { 30_000 }, [console; 1_000]);
            for due in std::iter::successors(Some(Instant::now()), |&at| Some(at + INTERVAL)) {
                thread::sleep(due - Instant::now());
                for crane in 1..=cranes {
                    message[..2].copy_from_slice(&crane.to_be_bytes());
                    _ = sender.send_to(&message, host(console, base + crane));
                }
            }
        });
    }
    arrivals
}

/// Delays and loses what passes between one console and one path's relay, like a NAT on a long link.
fn delay(console: u8, path: u16, is_cut: &Arc<AtomicBool>) {
    let (front, is_cut) = (bind(host(console, 7_400 + path)), is_cut.clone());
    thread::spawn(move || {
        let (mut flows, mut buffer) = (HashMap::new(), [0; 2_000]);
        while let Ok((len, from)) = front.recv_from(&mut buffer) {
            let to_relay = flows.entry(from).or_insert_with(|| {
                let back = bind(host(0, 0));
                let to_relay = link(&back, host(0, 7_300 + path), path, &is_cut);
                let (to_console, mut buffer) = (link(&front, from, path, &is_cut), [0; 2_000]);
                thread::spawn(move || {
                    while let Ok(len) = back.recv(&mut buffer) {
                        _ = to_console.send((Instant::now(), buffer[..len].to_vec()));
                    }
                });
                to_relay
            });
            _ = to_relay.send((Instant::now(), buffer[..len].to_vec()));
        }
    });
}

fn bind(address: SocketAddr) -> UdpSocket {
    let socket = UdpSocket::bind(address).unwrap();
    rustix::net::sockopt::set_socket_recv_buffer_size(&socket, 4 << 20).unwrap();
    socket
}

/// One direction of a path. It takes each datagram with the time at which it entered.
fn link(
    from: &UdpSocket,
    to: SocketAddr,
    path: u16,
    is_cut: &Arc<AtomicBool>,
) -> mpsc::Sender<(Instant, Vec<u8>)> {
    let (socket, is_cut, (_, ms, loss)) =
        (from.try_clone().unwrap(), is_cut.clone(), PATHS[usize::from(path)]);
    let (entrance, datagrams) = mpsc::channel::<(Instant, Vec<u8>)>();
    thread::spawn(move || {
        for (at, datagram) in
            datagrams.iter().filter(|_| !is_cut.load(Relaxed) && fastrand::f64() >= loss)
        {
            thread::sleep(at + Duration::from_millis(ms) - Instant::now());
            _ = socket.send_to(&datagram, to);
        }
    });
    entrance
}
