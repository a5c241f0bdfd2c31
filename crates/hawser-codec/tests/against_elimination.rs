//! The decoder against textbook Gaussian elimination, which is given the same packets and must
//! determine the same symbols at the same moments.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use fastrand::Rng;
use hawser_codec::{Added, Decoder, Encoder, Equation, MAX_SPAN, Origins, Recoder, field};

const MAX_LEN: usize = 200;

/// Every equation ever accepted, sources included, as one reduced matrix with a column for every
/// symbol. It forgets nothing, so it also shows that forgetting loses nothing about later symbols.
struct Textbook {
    first: u64,
    columns: usize,
    rows: BTreeMap<usize, Vec<u8>>,
}

impl Textbook {
    /// Returns whether the rank rose.
    fn add(&mut self, terms: impl IntoIterator<Item = (u64, u8)>) -> bool {
        let mut new = vec![0; self.columns];
        for (number, factor) in terms {
            new[(number - self.first) as usize] ^= factor;
        }
        for (&pivot, row) in &self.rows {
            subtract(&mut new, row, pivot);
        }
        let Some(pivot) = new.iter().position(|&factor| factor != 0) else { return false };
        let scale = field::inverse(new[pivot]);
        new.iter_mut().for_each(|factor| *factor = field::mul(*factor, scale));
        self.rows.values_mut().for_each(|row| subtract(row, &new, pivot));
        self.rows.insert(pivot, new);
        true
    }

    fn determined(&self, from: u64) -> BTreeSet<u64> {
        let alone = |(&pivot, row): (&usize, &Vec<u8>)| {
            let number = self.first + pivot as u64;
            (number >= from && row[pivot + 1..].iter().all(|&factor| factor == 0)).then_some(number)
        };
        self.rows.iter().filter_map(alone).collect()
    }
}

fn subtract(from: &mut [u8], row: &[u8], pivot: usize) {
    let factor = from[pivot];
    if factor != 0 {
        from.iter_mut().zip(row).for_each(|(from, &byte)| *from ^= field::mul(factor, byte));
    }
}

#[derive(Clone)]
enum Packet {
    Source(u64),
    Coded(Vec<u8>),
}

/// A sender, two relays in a row, and what is left of their packets after loss and reordering.
struct Traffic {
    sent: Encoder,
    arrivals: Vec<Packet>,
}

impl Traffic {
    fn new(rng: &mut Rng) -> Self {
        let first = [0, (1 << 32) - 100, (7 << 32) - 3, u64::MAX - 400][rng.usize(..4)];
        let width = [4, 16, 36, 64, 256, 300][rng.usize(..6)];
        let (loss, repairs, sparse) = (rng.f64() * 0.5, rng.f64() * 0.7, rng.f64());
        let (source_delay, jitter) = (rng.u64(..40), rng.u64(1..30));
        let mut sent = Encoder::new(first, MAX_LEN);
        let mut relays = [(); 2].map(|()| Recoder::new(rng.usize(1..80)));
        let mut arrivals = Vec::new();
        for now in 0..rng.u64(50..400) {
            let len = [1, 64, MAX_LEN, rng.usize(1..=MAX_LEN)][rng.usize(..4)];
            let mut packets = vec![Packet::Source(sent.push(len, |symbol| rng.fill(symbol)))];
            if rng.f64() < repairs {
                let end = sent.window().end;
                let window = end.saturating_sub(width).max(first)..end;
                let runs = if rng.f64() < sparse { scatter(rng, window) } else { vec![window] };
                let mut repair = Vec::new();
                sent.write_repair(rng.u16(..), &runs, &mut repair);
                packets.push(Packet::Coded(repair));
            }
            for relay in &mut relays {
                packets.retain(|_| rng.f64() > loss / 3.0);
                for packet in packets.iter().chain(packets.first().filter(|_| rng.u8(..10) == 0)) {
                    match packet {
                        Packet::Source(n) => relay.hold_source(*n, sent.symbol(*n), now),
                        Packet::Coded(bytes) => relay.hold_equation(&parse(bytes, first), now),
                    }
                }
                relay.retire_stamped_before(now.saturating_sub(width));
                let (room, mut recoded) = (rng.usize(..2 * MAX_LEN + 300), Vec::new());
                if rng.f64() < repairs / 3.0 && relay.write_recoded(rng.u16(..), room, &mut recoded)
                {
                    assert!(recoded.len() <= room);
                    packets.push(Packet::Coded(recoded));
                }
            }
            packets.retain(|_| rng.f64() > loss / 2.0);
            for packet in packets {
                let delay = if matches!(packet, Packet::Source(_)) { source_delay } else { 10 };
                arrivals.push((now + delay + rng.u64(..jitter), packet));
            }
        }
        arrivals.sort_by_key(|&(time, _)| time);
        Self { sent, arrivals: arrivals.into_iter().map(|(_, packet)| packet).collect() }
    }

    /// Stands in for the seal: the true length if the bytes are right.
    fn check(&self, number: u64, padded: &[u8]) -> Option<usize> {
        let symbol = self.sent.symbol(number);
        padded.strip_prefix(symbol)?.iter().all(|&byte| byte == 0).then_some(symbol.len())
    }

    /// The numbers that `decoder` knows, having compared their bytes.
    fn known_to(&self, decoder: &Decoder) -> BTreeSet<u64> {
        std::iter::successors(decoder.next_known(0), |number| decoder.next_known(number + 1))
            .inspect(|&number| assert_eq!(decoder.symbol(number), Some(self.sent.symbol(number))))
            .collect()
    }
}

fn scatter(rng: &mut Rng, window: Range<u64>) -> Vec<Range<u64>> {
    let numbers: BTreeSet<u64> = (0..rng.u8(2..=6)).map(|_| rng.u64(window.clone())).collect();
    numbers.into_iter().map(|number| number..number + 1).collect()
}

fn parse(bytes: &[u8], near: u64) -> Equation<'_> {
    Equation::parse(bytes, near).expect("our own equation")
}

#[test]
fn symbols_are_determined_at_the_same_moments_as_by_full_elimination() {
    let (mut solved, mut outcomes) = (0, BTreeMap::new());
    for seed in 0..300 {
        let mut rng = Rng::with_seed(seed);
        let traffic = Traffic::new(&mut rng);
        let Range { start: first, end } = traffic.sent.window();
        let memory = [20, 70, 150, MAX_SPAN][rng.usize(..4)];
        let mut decoder = Decoder::new(first, MAX_LEN);
        let mut textbook =
            Textbook { first, columns: (end - first) as usize, rows: BTreeMap::new() };
        for packet in &traffic.arrivals {
            let oldest = decoder.window().start;
            match packet {
                &Packet::Source(number) => {
                    let wanted = number >= oldest && decoder.symbol(number).is_none();
                    assert_eq!(decoder.add_source(number, traffic.sent.symbol(number)), wanted);
                    if wanted {
                        textbook.add([(number, 1)]);
                    }
                }
                Packet::Coded(bytes) => {
                    let equation = parse(bytes, decoder.window().end);
                    let all_known = equation.terms().all(|(n, _)| decoder.symbol(n).is_some());
                    assert_eq!(decoder.audit(&equation), all_known.then_some(true), "seed {seed}");
                    let expected = match equation.span().start < oldest {
                        true => Added::Stale,
                        false if textbook.add(equation.terms()) => Added::Innovative,
                        false if all_known => Added::Redundant,
                        false => Added::Dependent,
                    };
                    assert_eq!(
                        decoder.add_equation(&equation, Origins(1)),
                        expected,
                        "seed {seed}"
                    );
                    *outcomes.entry(format!("{expected:?}")).or_insert(0) += 1;
                }
            }
            // A caller may also add several packets, and forget some, before it solves.
            if rng.u8(..8) > 0 {
                let outcome = decoder.solve(|number, padded| {
                    solved += 1;
                    traffic.check(number, padded)
                });
                assert_eq!(outcome, Ok(()), "seed {seed}");
                assert_eq!(traffic.known_to(&decoder), textbook.determined(oldest), "seed {seed}");
            }
            let leap = if rng.u8(..200) == 0 { rng.u64(..memory.min(100) + 20) } else { 0 };
            decoder.forget_before(decoder.window().end.saturating_sub(memory).saturating_add(leap));
        }
    }
    assert!(solved > 5000, "only {solved} solved");
    assert!(outcomes.len() == 4 && outcomes.values().all(|&count| count > 100), "{outcomes:?}");
}

#[test]
fn a_polluted_row_is_blamed_on_its_origin_and_never_becomes_known() {
    const LIAR: Origins = Origins(0b100);
    let (mut caught, mut solved) = (0, 0);
    for seed in 1000..1300 {
        let mut rng = Rng::with_seed(seed);
        let traffic = Traffic::new(&mut rng);
        let mut decoder = Decoder::new(traffic.sent.window().start, MAX_LEN);
        for packet in &traffic.arrivals {
            match packet.clone() {
                Packet::Source(number) => {
                    _ = decoder.add_source(number, traffic.sent.symbol(number))
                }
                Packet::Coded(mut bytes) => {
                    let origins = Origins(1 << rng.u8(..3));
                    let near = decoder.window().end;
                    let lie = origins == LIAR && rng.u8(..4) == 0;
                    if lie {
                        let at = bytes.len() - 1 - rng.usize(..parse(&bytes, near).payload().len());
                        bytes[at] ^= rng.u8(1..);
                    }
                    let equation = parse(&bytes, near);
                    assert_ne!(decoder.audit(&equation), Some(lie), "seed {seed}");
                    decoder.add_equation(&equation, origins);
                }
            }
            while let Err(blamed) = decoder
                .solve(|number, padded| traffic.check(number, padded).inspect(|_| solved += 1))
            {
                assert_eq!(blamed | LIAR, blamed, "seed {seed}");
                caught += 1;
                // All the liar's rows went with the bad one, so what is left is sound.
                assert_eq!(
                    decoder.solve(|n, padded| traffic.check(n, padded)),
                    Ok(()),
                    "seed {seed}"
                );
            }
            traffic.known_to(&decoder);
            decoder.forget_before(decoder.window().end.saturating_sub(120));
        }
    }
    assert!(caught > 100 && solved > 1000, "{caught} caught, {solved} solved");
}

#[test]
fn mangled_equations_never_panic_and_never_become_known() {
    let (mut parsed, mut refused) = (0, 0);
    for seed in 2000..2300 {
        let mut rng = Rng::with_seed(seed);
        let traffic = Traffic::new(&mut rng);
        let sent = traffic.sent.window();
        let (mut decoder, mut relay) = (Decoder::new(sent.start, MAX_LEN), Recoder::new(40));
        for packet in &traffic.arrivals {
            let mut bytes = match packet {
                &Packet::Source(number) => {
                    decoder.add_source(number, traffic.sent.symbol(number));
                    relay.hold_source(number ^ (1 << rng.u8(..64)) >> rng.u8(..64), b"x", 0);
                    continue;
                }
                Packet::Coded(bytes) => bytes.clone(),
            };
            for _ in 0..rng.u8(..4) {
                let at = rng.usize(..bytes.len().min(24));
                bytes[at] ^= if rng.bool() { 1 << rng.u8(..8) } else { rng.u8(..) };
            }
            bytes.truncate(rng.usize(..4 * bytes.len()));
            let Ok(equation) = Equation::parse(&bytes, decoder.window().end) else {
                refused += 1;
                continue;
            };
            parsed += 1;
            assert!(equation.terms().all(|(number, _)| equation.span().contains(&number)));
            decoder.audit(&equation);
            decoder.add_equation(&equation, Origins(rng.u16(..)));
            _ = decoder.solve(|n, padded| sent.contains(&n).then(|| traffic.check(n, padded))?);
            traffic.known_to(&decoder);
            decoder.forget_before(decoder.window().end.saturating_sub(120));

            relay.hold_equation(&equation, 0);
            let (room, mut recoded) = (rng.usize(..1500), Vec::new());
            let wrote = relay.write_recoded(rng.u16(..), room, &mut recoded);
            assert!(recoded.len() <= room, "seed {seed}");
            assert_eq!(Equation::parse(&recoded, 1 << 40).is_ok(), wrote, "seed {seed}");
        }
    }
    assert!(parsed > 1000 && refused > 1000, "{parsed} parsed, {refused} refused");
}
