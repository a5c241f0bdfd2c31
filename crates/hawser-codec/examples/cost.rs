//! What coding costs on one core: for a single stream, which stays in the cache, and for thousands
//! served in turn, which do not.
//!
//! `cargo run --release -p hawser-codec --example cost -- [STREAMS [WINDOW]]`

use std::collections::VecDeque;
use std::hint::black_box;
use std::ops::Range;
use std::time::Instant;

use fastrand::Rng;
use hawser_codec::field::{self, Kernel};
use hawser_codec::{Decoder, Encoder, Equation, Origins, Recoder};

/// A 1,200-byte message with its seal.
const SYMBOL_LEN: usize = 1250;
/// Live runs start just below this number, so these do too.
const FIRST: u64 = (1 << 32) - 100;
/// One burst of losses comes in each period.
const PERIOD: u64 = 200;
const BURST: Range<u64> = 20..40;
/// How far a slow path's sources trail a quick path's repairs: 17 ms at 2,000 a second.
const LAG: u64 = 34;

/// The costs at one window and one number of streams. Times are in nanoseconds.
#[derive(Debug)]
pub struct Costs {
    /// To add a symbol to the window and write a repair over all of it.
    pub encode_ns: f64,
    /// To hold a source and recode a window of sources.
    pub recode_sources_ns: f64,
    /// To hold a packet and recode a window in which every third is a dense repair.
    pub recode_mixed_ns: f64,
    /// Decoding, for each kind of traffic.
    pub decode: Vec<DecodeCost>,
}

/// The time for each symbol sent, which covers storing it and dealing with half a repair.
#[derive(Debug)]
pub struct DecodeCost {
    /// What arrived.
    pub traffic: Traffic,
    /// With [`Decoder`].
    pub decoder_ns: f64,
    /// With textbook elimination on the same kernels, if that was timed.
    pub naive_ns: Option<f64>,
}

/// What a decoder is given. There is always one repair for every two sources.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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

/// Times everything at one window, on the calling thread. Thousands of streams take gigabytes, and
/// naive elimination is then so slow that it is timed on [`Traffic::Bursts`] only.
///
/// # Panics
/// If a decoder yields wrong bytes, or the two decoders solve different numbers of symbols.
pub fn measure(window: u64, streams: usize) -> Costs {
    let rounds = (40_000 / streams as u64).max(8);
    let periods = (20 / streams as u64).max(1);
    let decode =
        [Traffic::Clean, Traffic::Bursts, Traffic::Early, Traffic::Sparse].map(|traffic| {
            let script = Script::new(traffic, window, periods);
            let (decoder_ns, solved) = script.play(streams, || Decoder::new(FIRST, SYMBOL_LEN));
            let naive_ns = (streams < 100 || traffic == Traffic::Bursts).then(|| {
                let (naive_ns, also_solved) = script.play(streams, || Naive::new(script.memory));
                assert_eq!(solved, also_solved, "{traffic:?}");
                naive_ns
            });
            DecodeCost { traffic, decoder_ns, naive_ns }
        });
    Costs {
        encode_ns: encode(window, streams, rounds),
        recode_sources_ns: recode(window, streams, rounds, None),
        recode_mixed_ns: recode(window, streams, rounds, Some(3)),
        decode: decode.into(),
    }
}

/// The time for each kernel that this processor can run to mix 64 symbols that are in the cache.
pub fn measure_kernels() -> Vec<(&'static str, f64)> {
    let symbols = random_symbols(64);
    let terms: Vec<_> = symbols.window().zip(1..).map(|(n, c)| (c, symbols.symbol(n))).collect();
    let time = |kernel: Kernel| {
        in_turn(&mut [[0; SYMBOL_LEN]], 0..2000, |sum, _| kernel.add_terms(sum, &terms))
    };
    Kernel::available().map(|kernel| (kernel.name(), time(kernel))).collect()
}

fn main() {
    let argument = |index| std::env::args().nth(index).map(|text| text.parse().expect("a number"));
    let streams = argument(1).unwrap_or(1) as usize;
    for (name, ns) in measure_kernels() {
        println!("{name}: {ns:.0} ns to mix 64 symbols");
    }
    for window in argument(2).map_or(vec![64, 128, 256], |window| vec![window]) {
        let Costs { encode_ns, recode_sources_ns, recode_mixed_ns, decode } =
            measure(window, streams);
        print!("{streams} x {window}: encode {encode_ns:.0}, recode {recode_sources_ns:.0}, ");
        print!("mixed {recode_mixed_ns:.0}; decode");
        for DecodeCost { traffic, decoder_ns, naive_ns } in decode {
            let naive = naive_ns.map(|ns| format!(" (naive {ns:.0})")).unwrap_or_default();
            print!(" {traffic:?} {decoder_ns:.0}{naive}");
        }
        println!();
    }
}

/// Gives each stream one step of each round, and returns the mean time of a step.
fn in_turn<S>(streams: &mut [S], rounds: Range<u64>, mut step: impl FnMut(&mut S, u64)) -> f64 {
    let steps = (rounds.end - rounds.start) as f64 * streams.len() as f64;
    let start = Instant::now();
    for round in rounds {
        streams.iter_mut().for_each(|stream| step(black_box(stream), round));
    }
    start.elapsed().as_nanos() as f64 / steps
}

fn random_symbols(count: u64) -> Encoder {
    let (mut encoder, mut rng) = (Encoder::new(FIRST, SYMBOL_LEN), Rng::with_seed(count));
    (0..count).for_each(|_| _ = encoder.push(SYMBOL_LEN, |symbol| rng.fill(symbol)));
    encoder
}

fn encode(window: u64, streams: usize, rounds: u64) -> f64 {
    let mut encoders: Vec<_> = (0..streams).map(|_| Encoder::new(FIRST, SYMBOL_LEN)).collect();
    let mut out = Vec::new();
    let slide = |encoder: &mut Encoder, round: u64| {
        encoder.retire_before(encoder.window().end + 1 - window);
        encoder.push(SYMBOL_LEN, |symbol| symbol.fill(round as u8));
    };
    in_turn(&mut encoders, 0..window + 1, slide);
    in_turn(&mut encoders, 0..rounds, |encoder, round| {
        slide(encoder, round);
        out.clear();
        encoder.write_repair(round as u16, &[encoder.window()], &mut out);
    })
}

/// Every `repair_every`th packet held is a repair, in place of a source that went by another path.
fn recode(window: u64, streams: usize, rounds: u64, repair_every: Option<u64>) -> f64 {
    let symbols = random_symbols(window);
    let (mut repair, mut out) = (Vec::new(), Vec::new());
    symbols.write_repair(0, &[symbols.window()], &mut repair);
    let mut hold = |recoder: &mut Recoder, round: u64| {
        if repair_every.is_some_and(|every| round.is_multiple_of(every)) {
            // Renumbering one repair saves making them all. Its truth has no bearing on the time.
            let first = FIRST + round + 1 - window;
            repair[2..6].copy_from_slice(&(first as u32).to_be_bytes());
            recoder.hold_equation(&Equation::parse(&repair, first).expect("a repair"), round);
        } else {
            recoder.hold_source(FIRST + round, symbols.symbol(FIRST), round);
        }
    };
    let mut recoders: Vec<_> = (0..streams).map(|_| Recoder::new(window as usize)).collect();
    in_turn(&mut recoders, 0..2 * window, &mut hold);
    in_turn(&mut recoders, 2 * window..2 * window + rounds, |recoder, round| {
        hold(recoder, round);
        out.clear();
        assert!(recoder.write_recoded(round as u16, 2 * SYMBOL_LEN, &mut out));
    })
}

enum Packet {
    Source(u64),
    Repair(Vec<u8>),
}

/// The arrivals that every stream is given.
struct Script {
    sent: Encoder,
    /// How many symbols a decoder remembers. That many sources come first, untimed, to fill it.
    memory: u64,
    packets: Vec<(u64, Packet)>,
}

impl Script {
    fn new(traffic: Traffic, window: u64, periods: u64) -> Self {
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
    fn play<S: Solver>(&self, streams: usize, new: impl Fn() -> S) -> (f64, u64) {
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

trait Solver {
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

/// Gauss-Jordan elimination as textbooks give it. Every packet is a row of coefficients and
/// payload, and every operation is done to the whole row.
struct Naive {
    first: u64,
    /// By pivot. A row is a ring of coefficients, one for each symbol remembered, then the payload.
    rows: VecDeque<Option<Vec<u8>>>,
}

impl Naive {
    fn new(memory: u64) -> Self {
        Self { first: FIRST, rows: vec![None; memory as usize].into() }
    }
}

impl Solver for Naive {
    fn receive(
        &mut self,
        packet: &Packet,
        oldest: u64,
        sent: &Encoder,
        mut solved: impl FnMut(u64, &[u8]),
    ) {
        while self.first < oldest {
            self.rows.pop_front();
            self.rows.push_back(None);
            self.first += 1;
        }
        let (first, columns) = (self.first, self.rows.len());
        let column = |number: u64| (number % columns as u64) as usize;
        let mut new = vec![0; columns];
        match packet {
            &Packet::Source(number) => {
                new[column(number)] = 1;
                new.extend(sent.symbol(number));
            }
            Packet::Repair(bytes) => {
                let equation = Equation::parse(bytes, oldest).expect("a repair");
                equation.terms().for_each(|(number, factor)| new[column(number)] ^= factor);
                new.extend(equation.payload());
            }
        }
        let ring = || (column(first)..columns).chain(0..column(first));
        for (row, column) in self.rows.iter().zip(ring()) {
            if let (Some(row), factor @ 1..) = (row, new[column]) {
                field::add_multiple(&mut new, factor, row);
            }
        }
        let Some((index, pivot)) = ring().enumerate().find(|&(_, c)| new[c] != 0) else { return };
        let mut scaled = vec![0; new.len()];
        field::add_multiple(&mut scaled, field::inverse(new[pivot]), &new);
        let mut report = |number, row: &[u8]| {
            let arrived = matches!(*packet, Packet::Source(source) if source == number);
            if !arrived && row[..columns].iter().filter(|&&factor| factor != 0).count() == 1 {
                solved(number, &row[columns..]);
            }
        };
        for (row, number) in self.rows.iter_mut().zip(first..) {
            if let Some(row) = row
                && let factor @ 1.. = row[pivot]
            {
                field::add_multiple(row, factor, &scaled);
                report(number, row);
            }
        }
        report(first + index as u64, &scaled);
        self.rows[index] = Some(scaled);
    }
}
