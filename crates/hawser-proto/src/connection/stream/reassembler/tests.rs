//! Both ends share a clock here. Times are in milliseconds, and the deadline is 60.

use super::*;
use crate::wire::symbol;

const WHOLE: [bool; 2] = [true, true];
const BEGINNING: [bool; 2] = [true, false];
const END: [bool; 2] = [false, true];

fn at(millis: u64) -> Time {
    Time::default() + TimeDelta::from_millis(1_000 + millis)
}

struct Fixture {
    parameters: StreamParameters,
    reassembler: Reassembler,
    decoder: Decoder,
}

impl Fixture {
    fn new() -> Self {
        let parameters = StreamParameters::example();
        let decoder = Decoder::new(FIRST_NUMBER, parameters.max_symbol);
        Self { reassembler: Reassembler::new(&parameters, Time::default()), decoder, parameters }
    }

    /// The epoch's `nth` symbol arrives, with a piece of message `seq` in it.
    fn arrive(&mut self, nth: u64, seq: u64, sent: u64, [begins, ends]: [bool; 2], text: &str) {
        let piece = Piece { begins, ends, bytes: text.as_bytes() };
        let (number, label) = (FIRST_NUMBER + nth, Label { seq: Seq(seq), sent_at: at(sent) });
        let mut sealed = vec![0; symbol::OVERHEAD + Piece::OVERHEAD + text.len()];
        let mut keys = self.parameters.symbol_keys();
        symbol::seal(&mut keys, number, label, [&piece.head(), piece.bytes], &mut sealed);
        self.decoder.add_source(number, &sealed);
    }

    /// Everything that is reported to the application at this time.
    fn reported(&mut self, now: u64) -> Vec<String> {
        let (clock, mut reported) = (ClockBound::exact(), Vec::new());
        loop {
            reported.push(match self.reassembler.step(at(now), &self.decoder, &clock) {
                Step::Deliver { seq, .. } => {
                    format!("{} {}", seq.0, String::from_utf8_lossy(self.reassembler.payload()))
                }
                Step::Lose(lost) => format!("lost {}..{}", lost.start.0, lost.end.0),
                Step::Finish => return [reported, vec!["finished".into()]].concat(),
                Step::Continue => continue,
                Step::Wait => return reported,
            });
        }
    }
}

#[test]
fn a_message_waits_for_the_one_before_it() {
    let mut fixture = Fixture::new();
    fixture.arrive(1, 1, 10, WHOLE, "down");
    assert!(fixture.reported(20).is_empty());
    fixture.arrive(0, 0, 0, WHOLE, "up");
    assert_eq!(fixture.reported(40), ["0 up", "1 down"]);
}

#[test]
fn a_hole_is_given_up_just_in_time_for_what_follows_and_stays_lost() {
    let mut fixture = Fixture::new();
    fixture.arrive(1, 1, 10, WHOLE, "down");
    assert!(fixture.reported(67).is_empty());
    assert_eq!(fixture.reported(68), ["lost 0..1", "1 down"]);
    fixture.arrive(0, 0, 9, WHOLE, "up");
    assert!(fixture.reported(68).is_empty());
}

#[test]
fn a_message_past_its_deadline_is_a_loss_though_it_came() {
    let mut fixture = Fixture::new();
    fixture.arrive(0, 0, 0, WHOLE, "up");
    fixture.arrive(1, 1, 10, WHOLE, "down");
    assert_eq!(fixture.reported(60), ["lost 0..1", "1 down"]);
}

#[test]
fn a_long_message_comes_whole_or_not_at_all() {
    let mut fixture = Fixture::new();
    fixture.arrive(0, 0, 0, BEGINNING, "ho");
    fixture.arrive(1, 0, 0, END, "ist");
    fixture.arrive(2, 1, 0, BEGINNING, "lo");
    fixture.arrive(4, 1, 0, END, "er");
    fixture.arrive(5, 2, 10, WHOLE, "stop");
    assert_eq!(fixture.reported(20), ["0 hoist"]);
    assert_eq!(fixture.reported(58), ["lost 1..2", "2 stop"]);
}

#[test]
fn a_mark_numbers_the_last_losses_once_they_are_past_saving() {
    let mut fixture = Fixture::new();
    fixture.arrive(0, 0, 0, WHOLE, "up");
    fixture
        .reassembler
        .mark(HighWaterMark { at: at(10), symbol: FIRST_NUMBER + 3, seq: Seq(3) }, true);
    assert_eq!(fixture.reported(20), ["0 up"]);
    assert_eq!(fixture.reported(68), ["lost 1..3", "finished"]);
}

#[test]
fn what_waits_behind_an_abandoned_hole_is_delivered_at_once() {
    let mut fixture = Fixture::new();
    fixture.arrive(1, 1, 0, WHOLE, "up");
    fixture.arrive(4, 4, 0, WHOLE, "down");
    fixture.reassembler.abandon_before(FIRST_NUMBER + 3);
    assert_eq!(fixture.reported(1), ["lost 0..1", "1 up"]);
    fixture.arrive(3, 3, 0, WHOLE, "stop");
    assert_eq!(fixture.reported(2), ["lost 2..3", "3 stop", "4 down"]);
}
