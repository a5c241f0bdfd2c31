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

#[test]
fn a_read_after_a_hidden_pause_never_counts_as_checked_if_the_sender_is_not_heard_again() {
    let mut ends = Ends::with_deadline(1, 1, TimeDelta::from_secs(5));
    let epoch = first_epoch(&ends);
    let checked_until =
        |ends: &Ends| ends.ends[1].checked(ends.now - ends.paused[1], epoch).map(|it| it.until);
    let sent_at = ends.now;
    ends.run(1, true);
    ends.run(300, false);
    assert!(ends.delivered == 1 && checked_until(&ends) > Some(sent_at + TICK));
    let read_at = ends.now + TICK;
    (ends.paused[1], ends.delay) = (TimeDelta::from_secs(6), |_, _| None);
    ends.now += ends.paused[1];
    for _ in 0..2_000 {
        ends.run(10, false);
        assert!(checked_until(&ends) < Some(read_at));
    }
}

#[test]
fn the_check_of_a_clean_end_waits_a_little_for_a_reader_and_goes_on_while_the_sender_stays() {
    for (reads_after, leaves) in
        [1, 25, 45, 400].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut ends = Ends::with_deadline(1, 1, TimeDelta::from_secs(5));
        let epoch = first_epoch(&ends);
        ends.run(1, true);
        ends.run(1, false);
        assert_eq!(ends.delivered, 1);
        let none = Undelivered::none(epoch);
        ends.ends[1].set_undelivered(Undelivered { held_from: Some(Seq(0)), ..none });
        ends.ends[0].close_stream(ends.now, ends.streams[0]);
        let read_at = ends.now + STEP * reads_after;
        for step in 0..2_000 {
            if step == reads_after + 1 {
                ends.ends[1].set_undelivered(none);
            }
            if leaves && ends.ends[0].stats().senders.is_empty() {
                ends.delay = |_, _| None;
            }
            ends.run(1, false);
        }
        let checked = ends.ends[1].checked(ends.now, epoch).unwrap();
        let is_abandoned = leaves && reads_after == 400;
        assert_eq!(checked.until <= read_at, is_abandoned, "after {reads_after} ms");
        assert!(!is_abandoned || checked.abandoned_until > read_at);
        assert!(!ends.told.iter().any(|it| matches!(it, Event::Corrected(_))), "nothing is lost");
    }
}

fn first_epoch(ends: &Ends) -> Epoch {
    let epoch = ends.told.iter().find_map(|it| match it {
        Event::Connection(hawser_proto::ConnectionEvent::NewEpoch(epoch)) => Some(*epoch),
        _ => None,
    });
    epoch.unwrap()
}
