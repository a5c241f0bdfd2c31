//! Both ends share a clock here. Times are in milliseconds, and the deadline is 60.

use super::*;
use crate::TimeDelta;
use crate::wire::symbol;

const WHOLE: [bool; 2] = [true, true];
const BEGINNING: [bool; 2] = [true, false];
const END: [bool; 2] = [false, true];

fn at(millis: u64) -> Time {
    Time::default() + TimeDelta::from_millis(1_000 + millis)
}

struct Scene {
    agreement: Agreement,
    order: Reassembler,
    decoder: Decoder,
}

impl Scene {
    fn new() -> Self {
        let agreement = Agreement::example();
        let decoder = Decoder::new(FIRST_NUMBER, agreement.offer.max_symbol());
        Self { order: Reassembler::new(&agreement), decoder, agreement }
    }

    /// The epoch's `nth` symbol arrives, with a piece of message `seq` in it.
    fn arrive(&mut self, nth: u64, seq: u64, sent: u64, [begins, ends]: [bool; 2], text: &str) {
        let piece = Piece { begins, ends, bytes: text.as_bytes() };
        let (number, label) = (FIRST_NUMBER + nth, Label { seq: Seq(seq), sent_at: at(sent) });
        let mut sealed = vec![0; symbol::OVERHEAD + Piece::OVERHEAD + text.len()];
        let mut keys = symbol_keys(&self.agreement);
        symbol::seal(&mut keys, number, label, [&piece.head(), piece.bytes], &mut sealed);
        self.decoder.add_source(number, &sealed);
    }

    /// Everything that is reported to the application at this time.
    fn told(&mut self, now: u64) -> Vec<String> {
        let (clock, mut told) = (ClockBound::exact(self.agreement.offer.deadline), Vec::new());
        loop {
            told.push(match self.order.step(at(now), &self.decoder, &clock) {
                Step::Deliver { seq, .. } => {
                    format!("{} {}", seq.0, String::from_utf8_lossy(self.order.payload()))
                }
                Step::Lose(lost) => format!("lost {}..{}", lost.start.0, lost.end.0),
                Step::Finish => return [told, vec!["finished".into()]].concat(),
                Step::Wait => return told,
            });
        }
    }
}

#[test]
fn a_message_waits_for_the_one_before_it() {
    let mut scene = Scene::new();
    scene.arrive(1, 1, 10, WHOLE, "down");
    assert!(scene.told(20).is_empty());
    scene.arrive(0, 0, 0, WHOLE, "up");
    assert_eq!(scene.told(40), ["0 up", "1 down"]);
}

#[test]
fn a_hole_is_given_up_just_in_time_for_what_follows_and_stays_lost() {
    let mut scene = Scene::new();
    scene.arrive(1, 1, 10, WHOLE, "down");
    assert!(scene.told(67).is_empty());
    assert_eq!(scene.told(68), ["lost 0..1", "1 down"]);
    scene.arrive(0, 0, 9, WHOLE, "up");
    assert!(scene.told(68).is_empty());
}

#[test]
fn a_message_past_its_deadline_is_a_loss_though_it_came() {
    let mut scene = Scene::new();
    scene.arrive(0, 0, 0, WHOLE, "up");
    scene.arrive(1, 1, 10, WHOLE, "down");
    assert_eq!(scene.told(60), ["lost 0..1", "1 down"]);
}

#[test]
fn a_long_message_comes_whole_or_not_at_all() {
    let mut scene = Scene::new();
    scene.arrive(0, 0, 0, BEGINNING, "ho");
    scene.arrive(1, 0, 0, END, "ist");
    scene.arrive(2, 1, 0, BEGINNING, "lo");
    scene.arrive(4, 1, 0, END, "er");
    scene.arrive(5, 2, 10, WHOLE, "stop");
    assert_eq!(scene.told(20), ["0 hoist"]);
    assert_eq!(scene.told(58), ["lost 1..2", "2 stop"]);
}

#[test]
fn a_heartbeat_numbers_the_last_losses_once_they_are_past_saving() {
    let mut scene = Scene::new();
    scene.arrive(0, 0, 0, WHOLE, "up");
    scene.order.mark(HighWaterMark { at: at(10), symbol: FIRST_NUMBER + 3, seq: Seq(3) }, true);
    assert_eq!(scene.told(20), ["0 up"]);
    assert_eq!(scene.told(68), ["lost 1..3", "finished"]);
}

#[test]
fn what_waits_behind_an_abandoned_hole_is_delivered_at_once() {
    let mut scene = Scene::new();
    scene.arrive(1, 1, 0, WHOLE, "up");
    scene.arrive(4, 4, 0, WHOLE, "down");
    scene.order.abandon_before(FIRST_NUMBER + 3);
    assert_eq!(scene.told(1), ["lost 0..1", "1 up"]);
    scene.arrive(3, 3, 0, WHOLE, "stop");
    assert_eq!(scene.told(2), ["lost 2..3", "3 stop", "4 down"]);
}
