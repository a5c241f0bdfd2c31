//! A scenario's hops between fixed UDP ports, for any transport. The links are those of the lab and
//! the simulator. Every datagram travels alone, as on a radio, so no GSO run survives a hop.
//!
//! It reads a [`Setup`] as a line of JSON. A second line starts the scenario's clock.
//! When the scenario is over, it prints a [`Tally`] for each hop.

use std::io;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::OnceLock;
use std::thread;

use anyhow::{Context, Result};
use hawser_io::{Inbox, Options, Poller, Socket, now};
use hawser_sim::link::{Bottlenecks, Link, LinkId};
use hawser_sim::scenario::{Direction, Hop, Scenario};
use hawser_sim::time::Nanos;
use serde::{Deserialize, Serialize};

use crate::local;

/// Datagrams leave up to this much late, and never early. The kernel dates their arrival, so no
/// sender has to wake this process.
const TURN: Nanos = 250_000;

#[derive(Deserialize)]
struct Setup {
    scenario: String,
    /// The scenario's time from which bytes count.
    count_from: Nanos,
    hops: Vec<Wiring>,
}

/// One hop's ports. Each pair has the sender's side first.
#[derive(Deserialize)]
struct Wiring {
    stream: usize,
    path: usize,
    hop: Hop,
    listens: [u16; 2],
    /// Where each side delivers, until another port has sent to it.
    peers: [u16; 2],
}

#[derive(Default, Serialize)]
struct Tally {
    /// Offered in the forward direction, with IP and UDP headers.
    bytes: u64,
    /// The most by which a datagram left late.
    late: Nanos,
    /// Datagrams that this process's own sockets lost.
    drops: u64,
}

/// A socket, and the link that carries what comes to it.
struct Side {
    socket: Socket,
    peer: SocketAddr,
    link: Link<()>,
    /// A link's time must not go back.
    last_entry: Nanos,
}

struct EmulatedHop {
    sides: Vec<Side>,
    tally: Tally,
}

impl EmulatedHop {
    fn open(scenario: &Scenario, wiring: &Wiring) -> Result<Self> {
        let &Wiring { stream, path, hop, listens, peers } = wiring;
        let options = Options { coalesce: false, ..Options::default() };
        let side = |(index, direction): (usize, _)| {
            let (id, now) = (LinkId { stream, path, hop, direction }, now());
            Ok(Side {
                socket: Socket::bind(local(listens[index]), &options)?,
                peer: local(peers[index]),
                link: Link::new(scenario, id, now, &mut Bottlenecks::default()),
                last_entry: now,
            })
        };
        let sides = Direction::BOTH.into_iter().enumerate().map(side).collect::<Result<_>>()?;
        Ok(Self { sides, tally: Tally::default() })
    }

    fn receive(&mut self, index: usize, inbox: &mut Inbox, counted: &Range<Nanos>) -> Result<()> {
        let side = &mut self.sides[index];
        loop {
            side.socket.recv(inbox)?;
            self.tally.drops += inbox.dropped();
            for datagram in inbox.iter() {
                side.peer = datagram.from;
                side.last_entry = side.last_entry.max(datagram.arrived_by);
                side.link.offer(side.last_entry, (), datagram.bytes);
                if index == 0 && counted.contains(&side.last_entry) {
                    self.tally.bytes += datagram.bytes.len() as u64 + 28;
                }
            }
            if inbox.is_drained() {
                return Ok(());
            }
        }
    }

    fn deliver(&mut self, counted: &Range<Nanos>) {
        let [first, second] = &mut self.sides[..] else { unreachable!("a hop has two sides") };
        let now = now();
        for (link, socket, peer) in [
            (&mut first.link, &second.socket, second.peer),
            (&mut second.link, &first.socket, first.peer),
        ] {
            link.poll(now, |due, (), bytes| {
                self.tally.drops += socket.send([(peer, bytes)]) as u64;
                if counted.contains(&due) {
                    self.tally.late = self.tally.late.max(now - due);
                }
            });
        }
    }
}

fn read_line() -> Result<String> {
    Ok(io::stdin().lines().next().context("the input has ended")??)
}

/// Plays the hops until the scenario is over.
pub fn serve() -> Result<()> {
    static ORIGIN: OnceLock<Nanos> = OnceLock::new();
    let setup: Setup = serde_json::from_str(&read_line()?)?;
    let scenario: Scenario = setup.scenario.parse()?;
    let open = |wiring| EmulatedHop::open(&scenario, wiring);
    let mut hops = setup.hops.iter().map(open).collect::<Result<Vec<_>>>()?;
    let (mut timer, mut sockets, mut inbox) = (Poller::new()?, Poller::new()?, Inbox::new()?);
    for (side, token) in hops.iter().flat_map(|hop| &hop.sides).zip(0..) {
        sockets.add(&side.socket, token)?;
    }
    thread::spawn(|| {
        _ = read_line();
        ORIGIN.set(now())
    });

    let (mut counted, mut end) = (0..0, Nanos::MAX);
    while now() < end {
        let began = now();
        if let Some(&origin) = ORIGIN.get().filter(|_| end == Nanos::MAX) {
            hops.iter_mut().flat_map(|hop| &mut hop.sides).for_each(|side| side.link.start(origin));
            counted = origin + setup.count_from..origin + scenario.traffic_end();
            end = origin + scenario.end();
        }
        for &token in sockets.wait(Some(began))? {
            hops[token as usize / 2].receive(token as usize % 2, &mut inbox, &counted)?;
        }
        hops.iter_mut().for_each(|hop| hop.deliver(&counted));
        timer.wait(Some(began + TURN))?;
    }
    let tallies: Vec<_> = hops.iter().map(|hop| &hop.tally).collect();
    Ok(serde_json::to_writer(io::stdout(), &tallies)?)
}
