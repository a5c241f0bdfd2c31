//! The cost of coding on one core: for a single stream, which stays in the cache, and for thousands
//! of streams served round-robin, which do not.

mod naive;
mod script;

use std::collections::BTreeMap;
use std::fmt;
use std::hint::black_box;
use std::ops::Range;
use std::time::Instant;

use fastrand::Rng;
use hawser_codec::field::Kernel;
use hawser_codec::{Decoder, Encoder, Equation, Recoder};
use serde::Serialize;

use self::naive::Naive;
use self::script::Script;
pub use self::script::Traffic;

/// The size of the symbol for a 1,200-byte message.
const SYMBOL_LEN: usize = 1250;
/// Real symbol numbers start just below 2^32, so these do too.
const FIRST: u64 = (1 << 32) - 100;

/// Everything that was timed.
#[derive(Debug, Serialize)]
pub struct Report {
    /// Each kernel's time to combine 64 symbols that are in the cache, in nanoseconds.
    pub kernels_ns: BTreeMap<&'static str, f64>,
    /// For each number of streams, at each window.
    pub costs: Vec<Costs>,
}

/// Times each of the `windows` with each number of `streams`, and calls `done` after each pair.
pub fn run(streams: &[usize], windows: &[u64], mut done: impl FnMut()) -> Report {
    let pairs = streams.iter().flat_map(|&streams| windows.iter().map(move |&w| (w, streams)));
    let costs = pairs.map(|(window, streams)| measure(window, streams)).inspect(|_| done());
    Report { kernels_ns: measure_kernels(), costs: costs.collect() }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "Nanoseconds for each packet; naive elimination is in brackets.\n")?;
        write!(f, "streams  window  encode  recode   mixed")?;
        for traffic in ["decode: clean", "bursts", "early", "sparse"] {
            write!(f, "{traffic:>15}")?;
        }
        for costs in &self.costs {
            let Costs { streams, window, encode_ns, recode_sources_ns, recode_mixed_ns, .. } =
                costs;
            write!(f, "\n{streams:7}{window:8}{encode_ns:8.0}")?;
            write!(f, "{recode_sources_ns:8.0}{recode_mixed_ns:8.0}")?;
            for DecodeCost { decoder_ns, naive_ns, .. } in &costs.decode {
                let naive = naive_ns.map(|ns| format!(" ({ns:.0})")).unwrap_or_default();
                write!(f, "{:>15}", format!("{decoder_ns:.0}{naive}"))?;
            }
        }
        let kernels = self.kernels_ns.iter().map(|(name, ns)| format!("{name} {ns:.0}"));
        write!(f, "\n\nTo combine 64 symbols in the cache: {}", Vec::from_iter(kernels).join(", "))
    }
}

/// The costs at one window and one number of streams. Times are in nanoseconds.
#[derive(Debug, Serialize)]
pub struct Costs {
    /// The number of streams, served round-robin.
    pub streams: usize,
    /// The encoding window, in symbols.
    pub window: u64,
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
#[derive(Debug, Serialize)]
pub struct DecodeCost {
    /// What arrived.
    pub traffic: Traffic,
    /// With [`Decoder`].
    pub decoder_ns: f64,
    /// With textbook elimination on the same kernels, if that was timed.
    pub naive_ns: Option<f64>,
}

/// Times everything at one window, on the calling thread. Thousands of streams take gigabytes, and
/// naive elimination is then so slow that it is timed on [`Traffic::Bursts`] only.
///
/// # Panics
/// If a decoder yields wrong bytes, or the two decoders solve different numbers of symbols.
fn measure(window: u64, streams: usize) -> Costs {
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
        streams,
        window,
        encode_ns: encode(window, streams, rounds),
        recode_sources_ns: recode(window, streams, rounds, None),
        recode_mixed_ns: recode(window, streams, rounds, Some(3)),
        decode: decode.into(),
    }
}

/// Times each kernel that this processor supports, on 64 symbols that are in the cache.
fn measure_kernels() -> BTreeMap<&'static str, f64> {
    let symbols = random_symbols(64);
    let terms: Vec<_> = symbols.window().zip(1..).map(|(n, c)| (c, symbols.symbol(n))).collect();
    let time = |kernel: Kernel| {
        in_turn(&mut [[0; SYMBOL_LEN]], 0..2000, |sum, _| kernel.add_terms(sum, &terms))
    };
    Kernel::available().map(|kernel| (kernel.name(), time(kernel))).collect()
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
            // Renumber one repair in place of making them all. The time does not depend on whether
            // the equation is true.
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
