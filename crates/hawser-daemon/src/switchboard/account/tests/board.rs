//! What a host's board makes of its desks' words, in made-up time.

use hawser_control::Order;
use hawser_proto::{Answer, TimeDelta};

use super::super::super::board::Board;
use super::super::Word;
use super::at;
use crate::log::Log;

const CRANE: u16 = 7;
const DRIVER: u16 = 1;
const OTHER: u16 = 2;

/// One whose crane has got its driver at this time. Its desks have no streams.
fn board(ms: u64) -> Board {
    let mut board = Board::new(Log::new().0.logger.clone(), 1);
    board.add_crane(CRANE, "crane");
    board.add_desk(DRIVER, "driver", true, None);
    board.add_desk(OTHER, "other", true, None);
    board.apply(|rules| {
        rules.set_loading(at(ms), false);
        let number = rules.question(at(ms), CRANE, &mut Order::default()).unwrap().number;
        let answer = Answer { number, driver: Some((DRIVER, 1)), ..Answer::default() };
        rules.handle_answer(at(ms), CRANE, answer);
    });
    board.cranes.get_mut(&CRANE).unwrap().books.set_driver(at(ms), Some(DRIVER));
    board
}

#[test]
fn a_crane_waits_for_its_restarted_driver_until_that_desk_is_removed() {
    let mut board = board(0);
    let is_left = |board: &Board| board.cranes[&CRANE].books.is_left();
    board.hear(at(100), DRIVER, (Word { crane: Some(CRANE), ..Word::default() }, at(100)));
    assert!(!is_left(&board));
    board.hear(at(2_000), DRIVER, (Word { is_new: true, ..Word::default() }, at(2_000)));
    assert!(is_left(&board));

    // A desk with no stream left is removed.
    board.follow_desk(OTHER);
    assert!(!board.desks.contains_key(&OTHER) && is_left(&board));
    board.follow_desk(DRIVER);
    assert!(board.desks.is_empty() && !is_left(&board));
}

#[test]
fn a_new_driver_is_charged_with_its_misses_only_after_the_change() {
    let mut board = board(5_000);
    // When the desk speaks, what it has lacked by then, and how much of that the crane has.
    for (ms, lacked, charged) in
        [(5_000, 0, 0), (5_250, 40, 0), (5_950, 60, 0), (6_000, 70, 10), (7_000, 100, 40)]
    {
        board.desks.get_mut(&DRIVER).unwrap().hearing.look(at(ms), Some((CRANE, true)), true);
        let word = Word { crane: Some(CRANE), lacked: [lacked * 1_000; 2], ..Word::default() };
        board.hear(at(ms), DRIVER, (word, at(ms)));
        assert_eq!(board.cranes[&CRANE].books.lacked, [TimeDelta::from_millis(charged); 2], "{ms}");
    }
}
