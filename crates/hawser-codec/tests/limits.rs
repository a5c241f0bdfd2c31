//! What the decoder and the recoder do at their bounds.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use hawser_codec::{
    Added, Decoder, Encoder, Equation, MAX_ROWS, MAX_SPAN, OpenSums, Origins, Recoder, Staging,
    Work, field,
};

const LEN: usize = 100;

fn sender(numbers: Range<u64>) -> Encoder {
    let (mut encoder, mut rng) = (Encoder::new(numbers.start, LEN), fastrand::Rng::with_seed(1));
    numbers.for_each(|_| _ = encoder.push(LEN, |symbol| rng.fill(symbol)));
    encoder
}

fn repair(encoder: &Encoder, seed: u16, run: Range<u64>) -> Vec<u8> {
    let mut bytes = Vec::new();
    encoder.write_repair(seed, &[run], &mut bytes);
    bytes
}

fn add(decoder: &mut Decoder, bytes: &[u8]) -> Added {
    decoder.add_equation(&Equation::parse(bytes, decoder.window().end).unwrap(), Origins(1))
}

fn solve(decoder: &mut Decoder, sent: &Encoder) -> Vec<u64> {
    let mut solved = Vec::new();
    let check = |number, bytes: &[u8]| {
        solved.push(number);
        (bytes == sent.symbol(number)).then_some(LEN)
    };
    decoder.solve(check).unwrap();
    solved
}

/// The length of a recoded header and the symbols that it names, once the equation is seen to hold.
fn recode(relay: &mut Recoder, room: usize, sent: &Encoder) -> (usize, BTreeSet<u64>) {
    let mut bytes = Vec::new();
    assert!(relay.write_recoded(9, room, &mut bytes) && bytes.len() <= room);
    let equation = Equation::parse(&bytes, 0).unwrap();
    let mut decoder = Decoder::new(0, LEN);
    sent.window().for_each(|number| _ = decoder.add_source(number, sent.symbol(number)));
    assert_eq!(decoder.audit(&equation), Some(true));
    (bytes.len() - LEN, equation.terms().map(|(number, _)| number).collect())
}

#[test]
fn a_window_that_was_wholly_lost_is_solved_oldest_first() {
    let (sent, mut decoder) = (sender(0..512), Decoder::new(0, LEN));
    (0..515).for_each(|seed| _ = add(&mut decoder, &repair(&sent, seed, 0..512)));
    assert_eq!(solve(&mut decoder, &sent), Vec::from_iter(0..512));
}

#[test]
fn under_a_call_limit_solving_and_forgetting_take_several_calls_and_lose_nothing() {
    const LIMIT: Work = Work::from_micros(20);
    let sent = sender(0..300);
    let mut decoder = Decoder::new(0, LEN).with_call_limit(LIMIT);
    let mut calls = 0;
    let mut end_call = |decoder: &mut Decoder| {
        assert!(decoder.take_work() <= LIMIT + LIMIT);
        calls += 1;
    };
    (0..200).for_each(|number| _ = decoder.add_source(number, sent.symbol(number)));
    (0..99).for_each(|seed| _ = add(&mut decoder, &repair(&sent, seed, 0..300)));
    decoder.take_work();
    while decoder.window().start < 200 {
        decoder.forget_before(200);
        end_call(&mut decoder);
    }
    decoder.add_source(299, sent.symbol(299));
    decoder.take_work();
    let mut solved = Vec::new();
    while decoder.may_yield() {
        solved.extend(solve(&mut decoder, &sent));
        end_call(&mut decoder);
    }
    assert_eq!((solved, decoder.dropped_rows()), (Vec::from_iter(200..299), 0));
    assert!(calls > 20, "{calls} calls");
}

#[test]
fn what_a_call_cannot_afford_is_dropped_and_the_other_rows_stay_true() {
    let sent = sender(0..2000);
    let mut decoder = Decoder::new(0, LEN).with_call_limit(Work::from_micros(20));
    let mut add_pair = |old: u64, new: u64| {
        let mut bytes = Vec::new();
        sent.write_repair(1, &[old..old + 1, new..new + 1], &mut bytes);
        add(&mut decoder, &bytes)
    };
    (1500..2000).for_each(|pivot| assert_eq!(add_pair(1499, pivot), Added::Innovative));
    // This would make all 500 rows wide.
    assert_eq!(add_pair(0, 1499), Added::Innovative);
    let dropped = decoder.dropped_rows() as usize;
    assert!((1..500).contains(&dropped), "{dropped} dropped");

    decoder.add_source(0, sent.symbol(0));
    let mut solved = 0;
    while decoder.may_yield() {
        solved += solve(&mut decoder, &sent).len();
    }
    assert!(solved > 0 && solved + decoder.dropped_rows() as usize == 501, "{solved} solved");
}

#[test]
fn a_full_decoder_refuses_new_rows_until_some_go() {
    let (sent, mut decoder) = (sender(0..2000), Decoder::new(0, LEN));
    let pair = |index: usize| repair(&sent, 0, 2 * index as u64..2 * index as u64 + 2);
    (0..MAX_ROWS).for_each(|index| assert_eq!(add(&mut decoder, &pair(index)), Added::Innovative));
    assert_eq!(add(&mut decoder, &pair(MAX_ROWS)), Added::Overflow);
    assert_eq!(add(&mut decoder, &pair(3)), Added::Dependent);
    decoder.forget_before(1);
    assert_eq!(add(&mut decoder, &pair(MAX_ROWS)), Added::Innovative);
}

#[test]
fn what_is_too_far_ahead_or_too_long_is_refused() {
    let (sent, mut decoder) = (sender(MAX_SPAN - 2..MAX_SPAN + 1), Decoder::new(0, LEN));
    assert_eq!(add(&mut decoder, &repair(&sent, 0, sent.window())), Added::Overflow);
    assert!(!decoder.add_source(MAX_SPAN, &[1]) && !decoder.add_source(0, &[1; LEN + 1]));
    let mut last = repair(&sent, 0, MAX_SPAN - 1..MAX_SPAN);
    assert_eq!(add(&mut decoder, &last), Added::Innovative);
    assert_eq!(solve(&mut decoder, &sent), [MAX_SPAN - 1]);
    last.push(0);
    assert_eq!(add(&mut decoder, &last), Added::Overflow);
}

#[test]
fn nothing_survives_a_jump_past_the_window() {
    for jump in [10, MAX_SPAN, 1 << 32, u64::MAX - 10] {
        let (before, after) = (sender(0..10), sender(jump..jump + 10));
        let mut decoder = Decoder::new(0, LEN);
        (0..8).for_each(|number| _ = decoder.add_source(number, before.symbol(number)));
        add(&mut decoder, &repair(&before, 0, 0..10));
        decoder.forget_before(jump);
        assert_eq!(
            (decoder.window(), decoder.next_known(0), decoder.rows()),
            (jump..jump, None, 0)
        );
        assert!(decoder.add_source(jump + 1, after.symbol(jump + 1)));
        add(&mut decoder, &repair(&after, 0, jump..jump + 2));
        assert_eq!(solve(&mut decoder, &after), [jump]);
    }
}

#[test]
fn a_symbol_given_up_still_lets_later_ones_be_solved() {
    let (sent, mut decoder) = (sender(0..3), Decoder::new(0, LEN));
    (0..2).for_each(|seed| _ = add(&mut decoder, &repair(&sent, seed, 0..3)));
    decoder.forget_before(1);
    assert_eq!(solve(&mut decoder, &sent), []);
    decoder.add_source(2, sent.symbol(2));
    assert_eq!(solve(&mut decoder, &sent), [1]);
}

#[test]
fn a_relay_names_hundreds_of_sources_in_a_few_bytes() {
    let (sent, mut relay) = (sender(0..2000), Recoder::new(256));
    (0..300).for_each(|number| relay.hold_source(number, sent.symbol(number), number));
    assert_eq!(recode(&mut relay, 1400, &sent), (8, (44..300).collect()));

    // A repair over sources that are in the mix anyway is not worth listing.
    relay.hold_equation(&Equation::parse(&repair(&sent, 0, 200..300), 0).unwrap(), 300);
    relay.retire_stamped_before(100);
    assert_eq!(recode(&mut relay, 1400, &sent), (8, (100..300).collect()));

    relay.clear();
    (0..256).step_by(2).for_each(|number| relay.hold_source(number, sent.symbol(number), 0));
    assert_eq!(recode(&mut relay, 1400, &sent), (8 + 32, (0..256).step_by(2).collect()));
    let (_, cramped) = recode(&mut relay, LEN + 8 + 16, &sent);
    assert!(cramped.len() > 55 && cramped.contains(&254), "{cramped:?}");
}

#[test]
fn a_relay_short_of_room_keeps_the_newest_equations() {
    let (sent, mut relay) = (sender(0..100), Recoder::new(64));
    assert!(!relay.write_recoded(0, 1400, &mut Vec::new()));
    for end in 36..=100 {
        let bytes = repair(&sent, end as u16, end - 36..end);
        relay.hold_equation(&Equation::parse(&bytes, 0).unwrap(), end);
    }
    assert_eq!(recode(&mut relay, 1400, &sent), (14 + 99, (1..100).collect()));
    assert_eq!(recode(&mut relay, LEN + 14 + 50, &sent), (14 + 50, (50..100).collect()));
    let mut out = vec![7];
    assert!(!relay.write_recoded(0, LEN + 14 + 35, &mut out));
    assert_eq!(out, [7]);
}

#[test]
fn recoding_twice_loses_no_rank() {
    let (sent, mut decoder) = (sender(0..40), Decoder::new(0, LEN));
    let (mut first, mut second) = (Recoder::new(64), Recoder::new(64));
    (0..20).for_each(|number| first.hold_source(2 * number, sent.symbol(2 * number), 0));
    for seed in 0..22 {
        first.hold_equation(&Equation::parse(&repair(&sent, seed, 0..40), 0).unwrap(), 0);
    }
    let recoded = |relay: &mut Recoder, seed| {
        let mut bytes = Vec::new();
        assert!(relay.write_recoded(seed, 1400, &mut bytes));
        bytes
    };
    for seed in 100..142 {
        second.hold_equation(&Equation::parse(&recoded(&mut first, seed), 0).unwrap(), 0);
    }
    (200..242).for_each(|seed| _ = add(&mut decoder, &recoded(&mut second, seed)));
    assert_eq!(solve(&mut decoder, &sent), Vec::from_iter(0..40));
}

#[test]
fn with_a_mix_for_each_source_each_is_new_true_and_of_the_whole_window() {
    for window in [1, 2, 16, 64, 100, 256] {
        let (sent, mut relay) = (sender(0..600), Recoder::new(window as usize));
        let (mut decoder, mut seeds) = (Decoder::new(0, LEN), BTreeSet::new());
        for number in sent.window() {
            relay.hold_source(number, sent.symbol(number), 0);
            let mut mix = Vec::new();
            assert!(relay.write_recoded(100 * number as u16, 2 * LEN, &mut mix));
            assert!(seeds.insert([mix[0], mix[1]]), "a seed was used twice");
            let named = Equation::parse(&mix, 0).unwrap().terms().map(|(number, _)| number);
            assert!(named.eq((number + 1).saturating_sub(window)..=number));
            add(&mut decoder, &mix);
            assert_eq!(solve(&mut decoder, &sent), [number], "window {window}");
        }
    }
}

/// Sources come with gaps, out of order, twice and too long, beside repairs of those that are missing.
#[test]
fn each_open_sum_is_true_and_has_all_the_sources_since_it_began_that_fit() {
    for seed in 0..60 {
        let (mut rng, is_clean) = (fastrand::Rng::with_seed(seed), seed % 3 == 0);
        let room = if seed % 3 == 1 { 220 } else { 400 };
        let (mut sent, mut relay) = (Encoder::new(0, 500), Recoder::new(256));
        let (mut sums, mut staging) = (OpenSums::default(), Staging::default());
        let (mut begun, mut written) = (VecDeque::new(), 0);
        for frame in 0..500 {
            let is_odd = |rng: &mut fastrand::Rng| !is_clean && rng.u8(..100) == 0;
            for _ in 0..rng.u8(..3) {
                sums.begin(rng.u16(..), frame);
                begun.push_back(sent.window().end);
            }
            for _ in 0..rng.usize(..if is_clean { 12 } else { 40 }) {
                let len = if is_odd(&mut rng) { 500 } else { rng.usize(1..200) };
                let newest = sent.push(len, |symbol| rng.fill(symbol));
                if !is_clean && rng.u8(..6) == 0 {
                    let bytes = repair(&sent, 1, newest..newest + 1);
                    relay.hold_equation(&Equation::parse(&bytes, 0).unwrap(), frame);
                    continue;
                }
                let back = if is_odd(&mut rng) && rng.u8(..4) == 0 { rng.u64(..2_000) } else { 0 };
                let number = newest.saturating_sub(back);
                relay.hold_source(number, sent.symbol(number), frame);
                sums.add(number, sent.symbol(number), room, &mut staging);
            }
            if is_odd(&mut rng) {
                sums.cancel_waiting(&mut staging);
            }
            sums.mix(&mut staging);
            relay.retire_stamped_before(frame.saturating_sub(15));
            while sums.oldest().is_some_and(|(stamp, is_full)| is_full || stamp + 15 <= frame) {
                let (mut bytes, first) = (Vec::new(), begun.pop_front().unwrap());
                if !relay.write_sum(&mut sums, room, &mut bytes) {
                    assert!(bytes.is_empty() && !is_clean, "seed {seed}");
                    continue;
                }
                let equation = Equation::parse(&bytes, 0).unwrap();
                let mut sum = equation.payload().to_vec();
                sum.resize(500, 0);
                for (number, factor) in equation.terms() {
                    field::add_multiple(&mut sum, factor, sent.symbol(number));
                }
                assert!(sum == [0; 500] && bytes.len() <= room, "seed {seed}, frame {frame}");
                assert!(!is_clean || equation.terms().map(|it| it.0).eq(first..sent.window().end));
                written += 1;
            }
        }
        assert!(written > 350, "seed {seed}: {written}");
    }
}

#[test]
fn a_sparse_combination_has_the_named_sources_that_are_held_and_fit() {
    let (sent, mut relay) = (sender(0..100), Recoder::new(256));
    for number in (0..100).filter(|&number| number != 50).chain([3]) {
        relay.hold_source(number, sent.symbol(number), 0);
    }
    let mut bytes = Vec::new();
    assert!(!relay.write_sparse(7, &[50..51, 200..201], 2 * LEN, &mut bytes));
    assert!(!relay.write_sparse(7, &[3..4, 90..91], LEN, &mut bytes) && bytes.is_empty());
    assert!(relay.write_sparse(7, &[3..4, 50..51, 90..91], 2 * LEN, &mut bytes));
    let mut expected = Vec::new();
    sent.write_repair(7, &[3..4, 90..91], &mut expected);
    assert_eq!(bytes, expected);
}
