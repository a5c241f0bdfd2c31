//! The arrivals that a decoder is timed on.

use std::ops::Range;

use fastrand::Rng;
use hawser_codec::{Decoder, Encoder, Equation, Origins};
use serde::Serialize;

use super::{FIRST, in_turn, random_symbols};

/// There is one loss burst in this many symbols.
const PERIOD: u64 = 200;
const BURST: Range<u64> = 20..40;
/// How many symbols a slow path's sources are behind a fast path's repairs: 17 ms at 2,000 a
/// second.
const LAG: u64 = 34;

/// What a decoder is given. There is always one repair for every two sources.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Traffic {
    /// Dense repairs and no loss, so that every repair is redundant.
    Clean,
    /// Dense repairs, and 20 sources in a row lost of every 200.
    Bursts,
    /// The same, and every other source comes 34 symbols late, after repairs that name it.
    Early,
    /// Repairs of four symbols among the last 60, 5% random loss, and the same late sources.
    Sparse,
}

pub enum Packet {
    Source(u64),
    Repair(Vec<u8>),
}

/// The arrivals that every stream is given.
pub struct Script {
    sent: Encoder,
    /// How many symbols a decoder remembers. That many sources come first, untimed, to fill it.
    pub memory: u64,
    packets: Vec<(u64, Packet)>,
}

impl Script {
    pub fn new(traffic: Traffic, window: u64, periods: u64) -> Self {
        let memory = window + 2 * LAG;
        let sent = random_symbols(memory + periods * PERIOD);
        let mut packets: Vec<_> = (FIRST..FIRST + memory).map(|n| (n, Packet::Source(n))).collect();
        let mut rng = Rng::with_seed(window);
        for (number, step) in (FIRST + memory..sent.window().end).zip(0_u64..) {
            let (lost, late) = match traffic {
                Traffic::Clean => (false, false),
                Traffic::Bursts => (BURST.contains(&(step % PERIOD)), false),
                Traffic::Early => (BURST.contains(&(step % PERIOD)), rng.bool()),
                Traffic::Sparse => (rng.u8(..20) == 0, rng.bool()),
            };
            if !lost {
                packets.push((number + if late { LAG } else { 0 }, Packet::Source(number)));
            }
            if step % 2 == 1 {
                let (dense, mut repair) = (number + 1 - window..number + 1, Vec::new());
                let sparse =
                    [45, 30, 15, 0].map(|age| number - age - rng.u64(..15)).map(|n| n..n + 1);
                let runs = if traffic == Traffic::Sparse { &sparse[..] } else { &[dense] };
                sent.write_repair(step as u16, runs, &mut repair);
                packets.push((number, Packet::Repair(repair)));
            }
        }
        packets.sort_by_key(|&(time, _)| time);
        Self { sent, memory, packets }
    }

    /// The time for each symbol sent, and the number of symbols solved.
    pub fn play<S: Solver>(&self, streams: usize, new: impl Fn() -> S) -> (f64, u64) {
        let mut solvers: Vec<_> = (0..streams).map(|_| new()).collect();
        let mut solved = 0;
        let mut step = |solver: &mut S, index: u64| {
            let (time, packet) = &self.packets[index as usize];
            solver.receive(packet, time + 1 - self.memory, &self.sent, |number, bytes| {
                assert!(bytes == self.sent.symbol(number), "symbol {number} was solved wrongly");
                solved += 1;
            });
        };
        let (packets, symbols) = (self.packets.len() as u64, self.sent.window().end - FIRST);
        in_turn(&mut solvers, 0..self.memory, &mut step);
        let packet_ns = in_turn(&mut solvers, self.memory..packets, &mut step);
        (packet_ns * (packets - self.memory) as f64 / (symbols - self.memory) as f64, solved)
    }
}

pub trait Solver {
    /// Forgets what is before `oldest`, takes in a packet, and reports each symbol solved.
    fn receive(
        &mut self,
        packet: &Packet,
        oldest: u64,
        sent: &Encoder,
        solved: impl FnMut(u64, &[u8]),
    );
}

impl Solver for Decoder {
    fn receive(
        &mut self,
        packet: &Packet,
        oldest: u64,
        sent: &Encoder,
        mut solved: impl FnMut(u64, &[u8]),
    ) {
        self.forget_before(oldest);
        match packet {
            &Packet::Source(number) => _ = self.add_source(number, sent.symbol(number)),
            Packet::Repair(bytes) => {
                self.add_equation(&Equation::parse(bytes, oldest).expect("a repair"), Origins(1));
            }
        }
        let check = |number, bytes: &[u8]| {
            solved(number, bytes);
            Some(bytes.len())
        };
        self.solve(check).expect("no check fails");
    }
}
