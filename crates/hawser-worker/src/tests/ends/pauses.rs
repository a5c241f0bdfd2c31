//! A message can wait for its application long after the clock's check has confirmed its delivery.

use super::*;

#[test]
fn a_hidden_pause_ages_a_message_that_still_waits_and_a_silent_sender_does_not() {
    for is_paused in [true, false] {
        let mut ends = Ends::with_deadline(1, 1, TimeDelta::from_secs(5));
        ends.run(1, true);
        ends.run(300, false);
        assert_eq!(ends.delivered, 1);
        ends.told.clear();
        let read_at = ends.now + TICK;
        if is_paused {
            ends.paused[1] = TimeDelta::from_secs(6);
            ends.now += ends.paused[1];
        } else {
            ends.delay = |_, _| None;
        }
        ends.run(2_000, false);
        let covers_the_read =
            |it: &_| matches!(it, Event::Corrected(it) if (it.since..it.until).contains(&read_at));
        assert_eq!(ends.told.iter().any(covers_the_read), is_paused, "{:?}", ends.told);
    }
}
