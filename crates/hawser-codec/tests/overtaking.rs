//! A dense repair that comes just before the last source that it names.

use hawser_codec::{Decoder, Encoder, Equation, Origins};

const LEN: usize = 100;

/// A decoder that has a repair of `count` symbols, and all of them but the last.
fn overtaken(count: u64) -> (Encoder, Decoder) {
    let (mut encoder, mut decoder) = (Encoder::new(0, LEN), Decoder::new(0, LEN));
    for number in 0..count {
        encoder.push(LEN, |it| it.fill(number as u8));
    }
    for number in 0..count - 1 {
        decoder.add_source(number, encoder.symbol(number));
    }
    let mut repair = Vec::new();
    encoder.write_repair(7, &[encoder.window()], &mut repair);
    decoder.add_equation(&Equation::parse(&repair, count).unwrap(), Origins::default());
    (encoder, decoder)
}

#[test]
fn only_a_row_of_many_terms_is_dense() {
    let states =
        [3, 60].map(|count| overtaken(count).1).map(|it| (it.may_yield(), it.is_overtaken()));
    assert_eq!(states, [(true, false), (true, true)]);
}

#[test]
fn the_source_leaves_nothing_to_solve() {
    let (encoder, mut decoder) = overtaken(60);
    assert!(decoder.add_source(59, encoder.symbol(59)));
    assert_eq!((decoder.rows(), decoder.is_overtaken()), (0, false));
    decoder.solve(|number, _| panic!("{number} is solved")).unwrap();
}

#[test]
fn a_row_behind_a_newer_symbol_has_overtaken_nothing() {
    let (_, mut decoder) = overtaken(60);
    assert!(decoder.add_source(60, &[0; LEN]));
    assert_eq!((decoder.may_yield(), decoder.is_overtaken()), (true, false));
}
