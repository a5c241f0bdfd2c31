//! Open bugs that a scenario file cannot show. Each test is expected to fail.

use hawser_proto::{ConnectionEvent, Recode};
use hawser_testkit::known_bug;

use crate::rig::*;

/// `stand_still` starts and ends a standstill of 300 ms.
fn assert_losses_are_reported_within_100_ms(stand_still: impl Fn(&mut Rig, bool)) {
    let mut rig = Setup::kestrel(1).losing(0.0).streams(1, 500).open();
    stand_still(&mut rig, true);
    rig.run(300 * MS);
    let reported = rig.losses()[MAIN];
    stand_still(&mut rig, false);
    rig.settle();
    assert!(rig.losses()[MAIN] > 0);
    known_bug("U4", "not reported", || assert!(reported > 0, "not reported"));
}

#[test]
fn losses_are_reported_in_time_while_every_path_stands_still() {
    assert_losses_are_reported_within_100_ms(|rig, is_still| {
        [FIBRE, FIVE_G, MICROWAVE].into_iter().for_each(|path| rig.cut_at_cranes(path, is_still));
    });
}

#[test]
fn losses_are_reported_in_time_while_the_receiver_stands_still() {
    assert_losses_are_reported_within_100_ms(|rig, is_still| {
        rig.change_end(CRANE, if is_still { Change::Pause } else { Change::Wake });
    });
}

/// The sender closes its stream, waits as long as its service would, and starts again.
#[test]
fn messages_get_numbers_although_their_sender_stops_in_a_blackout() {
    let mut rig = Setup::one_clean_path(1).streams(1, 500).open();
    rig.cut_at_cranes(FIBRE, true);
    rig.run(200 * MS);
    let sent = rig.connection(CONSOLE).stats().senders[0].sent;
    rig.close_stream(CONSOLE, MAIN);
    rig.run(SECOND);
    rig.start(CONSOLE);
    rig.run(100 * MS);
    rig.cut_at_cranes(FIBRE, false);
    rig.run(SECOND);
    let end = rig.events(CRANE).find_map(|event| match event {
        ConnectionEvent::EpochEnded { next, clean, .. } => Some((next.0, clean)),
        _ => None,
    });
    let (next, clean) = end.expect("the epoch has ended");
    assert!(next == sent || !clean, "the receiver hides that it lacks the last number");
    known_bug("T30", "have no number", || assert!(next == sent, "{} have no number", sent - next));
}

#[test]
fn a_relay_that_recodes_everything_does_not_make_a_clean_path_seem_lossy() {
    let [fitted, all] = [Recode::Fitted, Recode::All { window: 64 }].map(|recode| {
        let mut rig = Setup { recode, ..Setup::one_clean_path(3).streams(1, 400) }.open();
        rig.run(2 * SECOND);
        rig.connection(CONSOLE).stats().paths[FIBRE].send.loss
    });
    assert!(fitted < 0.01);
    known_bug("T33", "seems to lose", || assert!(all < 0.01, "it seems to lose {all}"));
}
