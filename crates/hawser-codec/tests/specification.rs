//! The vectors of `docs/coding-vectors.txt`, and what `docs/coding.md` claims of coefficients and numbers.

use std::collections::BTreeMap;
use std::ops::Range;

use hawser_codec::{
    Added, Decoder, Encoder, Equation, Origins, coefficient, expand, field, max_header_len,
};

/// For each line that starts with `kind`: the next word, and the rest of the line.
fn vectors(kind: &str) -> Vec<(&'static str, &'static str)> {
    let lines = include_str!("../../../docs/coding-vectors.txt").lines();
    let found: Vec<_> = lines
        .filter_map(|line| line.strip_prefix(kind)?.strip_prefix(' ')?.split_once(' '))
        .collect();
    assert!(found.len() >= 3, "the file has lost its {kind} vectors");
    found
}

fn hex(text: &str) -> Vec<u8> {
    let digits = text.replace(' ', "");
    let byte = |at| u8::from_str_radix(&digits[at..at + 2], 16).unwrap();
    (0..digits.len()).step_by(2).map(byte).collect()
}

fn symbol(number: u64) -> Vec<u8> {
    (0..=number % 4).map(|index| (number + 17 * index) as u8).collect()
}

fn holds(equation: &Equation<'_>) -> bool {
    let mut decoder = Decoder::new(equation.span().start, 4);
    equation.span().for_each(|number| _ = decoder.add_source(number, &symbol(number)));
    decoder.audit(equation) == Some(true)
}

#[test]
fn products() {
    for (a, rest) in vectors("product") {
        assert_eq!(field::mul(hex(a)[0], hex(rest)[0]), hex(rest)[1]);
    }
}

#[test]
fn coefficients() {
    for (seed, rest) in vectors("coefficients") {
        let (first, expected) = rest.split_once(' ').unwrap();
        let (seed, first) = (u16::from_str_radix(seed, 16).unwrap(), first.parse::<u64>().unwrap());
        let found: Vec<u8> = (first..first + 8).map(|number| coefficient(seed, number)).collect();
        assert_eq!(found, hex(expected));
    }
}

#[test]
fn repairs() {
    for (runs, bytes) in vectors("repair") {
        let ends = runs.split(',').map(|run| run.split_once("..").unwrap());
        let runs: Vec<Range<u64>> =
            ends.map(|(a, b)| a.parse().unwrap()..b.parse().unwrap()).collect();
        let (bytes, span) = (hex(bytes), runs[0].start..runs[runs.len() - 1].end);
        let mut encoder = Encoder::new(span.start, 4);
        for symbol in span.clone().map(symbol) {
            encoder.push(symbol.len(), |slot| slot.copy_from_slice(&symbol));
        }
        let mut written = Vec::new();
        encoder.write_repair(u16::from_be_bytes([bytes[0], bytes[1]]), &runs, &mut written);
        assert_eq!(written, bytes, "{runs:?}");

        let equation = Equation::parse(&bytes, span.end).unwrap();
        assert!(bytes.len() - equation.payload().len() <= max_header_len(runs.len()));
        assert_eq!(equation.span(), span);
        assert!(holds(&equation), "{runs:?}");
    }
}

#[test]
fn recoded_equations() {
    for (expected, bytes) in vectors("equation") {
        let bytes = hex(bytes);
        let equation = Equation::parse(&bytes, 0).unwrap();
        let mut terms = BTreeMap::<u64, u8>::new();
        equation.terms().for_each(|(number, factor)| *terms.entry(number).or_default() ^= factor);
        let terms: Vec<_> = terms.iter().map(|(n, factor)| format!("{n}:{factor:02x}")).collect();
        assert_eq!(terms.join(","), expected);
        assert!(holds(&equation), "{expected}");
    }
}

#[test]
fn refusals() {
    for (reason, bytes) in vectors("refuse") {
        let outcome = Equation::parse(&hex(bytes), 0).map(|_| ());
        assert_eq!(format!("{outcome:?}"), format!("Err({reason})"), "{bytes}");
    }
}

#[test]
fn widening_finds_the_nearest_number_without_wrapping() {
    for base in [0, (1 << 32) - 32, u64::MAX - 63] {
        for (near, low) in (base..=base + 63).flat_map(|near| (0..16).map(move |low| (near, low))) {
            let candidates = near.saturating_sub(16)..=near.saturating_add(16);
            let nearest = candidates.filter(|n| n % 16 == low).min_by_key(|n| n.abs_diff(near));
            assert_eq!(Some(expand(low, 4, near)), nearest, "{low} near {near}");
        }
    }
    assert_eq!(expand(5, 64, u64::MAX), 5);
}

/// Senders count seeds upwards, so neighbouring seeds and numbers must give unrelated coefficients.
/// Eight random equations in eight unknowns fall short once in 255: 157 ± 13 of these trials.
#[test]
fn consecutive_seeds_are_as_independent_as_random_ones() {
    let mut short = 0;
    for trial in 0..40_000_u64 {
        let first = (1 << 32) - 100_000 + 5 * trial;
        let (mut encoder, mut decoder) = (Encoder::new(first, 1), Decoder::new(first, 1));
        (0..8).for_each(|_| _ = encoder.push(1, |_| ()));
        let full_rank = (trial..trial + 8).all(|seed| {
            let mut repair = Vec::new();
            encoder.write_repair(seed as u16, &[encoder.window()], &mut repair);
            let equation = Equation::parse(&repair, first).unwrap();
            decoder.add_equation(&equation, Origins(1)) == Added::Innovative
        });
        short += u32::from(!full_rank);
    }
    assert!((100..220).contains(&short), "{short}");
}
