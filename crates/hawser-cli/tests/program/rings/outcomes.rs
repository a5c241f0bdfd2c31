//! The reader's own record, the log and the counters of both ends must say the same of each message.

use hawser_daemon::log::Event as Logged;

use super::*;

/// What the console counts as received and as lost, once it has settled so many.
fn outcomes_at_sender(pair: &Pair, sent: u64) -> [u64; 2] {
    let counts = || {
        let counts = status(&pair.console).messages;
        [counts.peer_received, counts.peer_lost]
    };
    eventually("all are settled", || counts().iter().sum::<u64>() == sent);
    counts()
}

/// What all the readers of one epoch were given.
#[derive(Default)]
struct Record {
    taken: Vec<u64>,
    lost: Vec<u64>,
    late: u64,
}

impl Record {
    fn note(&mut self, event: Event) {
        match event {
            Event::Message(it) => self.taken.push(it.seq()),
            Event::Lost(these) => self.lost.extend(these),
            Event::Late { numbers, .. } => self.late += numbers.count() as u64,
            _ => {}
        }
    }
}

fn all_agree(kind: Kind, seed: u64) {
    let mut rng = fastrand::Rng::with_seed(seed);
    let mut pair = Pair::new(&[("video", "deadline = '100ms'")]);
    if !rng.bool() {
        pair.rewrite(CRANE, &[("video", "deadline = '100ms'\ndelivery = 'unordered'")]);
        // In the other order, the crane could begin an epoch with the console that is about to end.
        pair.restart(CONSOLE);
        pair.restart(CRANE);
    }
    let (mut crane, (_console, sender, _)) = (pair.open(CRANE, kind), pair.sender("video"));
    let open = |crane: &Endpoint| crane.peer("peer").unwrap().receiver("video").unwrap();
    let mut receiver = open(&crane);
    let (epoch, mut record, mut sent) = (meet(&sender, &mut receiver), Record::default(), 0);
    let mut has_died = false;
    for _ in 0..60 {
        let count = rng.u64(1..40);
        send(&sender, sent..sent + count, 0);
        sent += count;
        if rng.u8(..10) == 0 {
            drop(receiver);
            if kind == Kind::Attached {
                (crane, has_died) = (pair.attach(CRANE), true);
            }
            thread::sleep(Duration::from_millis(rng.u64(..150)));
            receiver = open(&crane);
        }
        let longest = if rng.u8(..6) == 0 { 150 } else { 20 };
        thread::sleep(Duration::from_millis(rng.u64(..longest)));
        (0..rng.u64(..30)).map_while(|_| receiver.try_recv().ok()).for_each(|it| record.note(it));
    }
    while ((record.taken.len() + record.lost.len()) as u64) < sent {
        record.note(receiver.recv_timeout(TIMEOUT).unwrap());
    }
    std::iter::from_fn(|| receiver.try_recv().ok()).for_each(|it| record.note(it));

    let case = format!("{kind:?}, seed {seed}");
    let mut all = [&record.taken[..], &record.lost].concat();
    all.sort_unstable();
    assert!(all.into_iter().eq(0..sent), "{case}");
    let (lost, [_, missed]) = (record.lost.len() as u64, outcomes_at_sender(&pair, sent));
    let [counted_lost, counted_late] = match kind {
        Kind::Linked => {
            receiver.stream().stats().map(|it| [it.lost + it.expired, it.late]).unwrap()
        }
        Kind::Attached => {
            let counts = status(&pair.crane).messages;
            [counts.lost + counts.undelivered + counts.unreachable, counts.late]
        }
    };
    assert_eq!(counted_lost, lost, "{case}");
    // A reader may die before it has read that a message was late. And that is found after the read, which the sender
    // may have heard of already.
    assert!(counted_late == record.late || (has_died && counted_late > record.late), "{case}");
    assert!((lost..=lost + counted_late).contains(&missed), "{case}: {missed} and {lost}");
    if kind == Kind::Attached {
        pair.crane.stop(Signal::TERM);
        let mut logged =
            Vec::from_iter(pair.crane.last_events().into_iter().flat_map(|it| match it {
                Logged::Lost(it) if it.epoch == epoch => it.first..it.first + it.count,
                _ => 0..0,
            }));
        [&mut logged, &mut record.lost].into_iter().for_each(|it| it.sort_unstable());
        assert_eq!(logged, record.lost, "{case}");
    }
}

#[test]
fn every_record_agrees_with_linked_readers_that_stall_end_and_start_late() {
    (0..3).for_each(|seed| all_agree(Kind::Linked, seed));
}

#[test]
fn every_record_agrees_with_attached_readers_that_stall_end_and_start_late() {
    (0..3).for_each(|seed| all_agree(Kind::Attached, seed));
}

#[test]
fn the_losses_of_one_epoch_are_not_charged_to_the_next() {
    let mut pair = Pair::with_own_id(&[("video", "")]);
    let ((_console, sender, _), (_crane, mut receiver)) =
        (pair.sender("video"), pair.receiver("video"));
    let old = meet(&sender, &mut receiver);
    send(&sender, 0..50, 0);
    arrive(&pair.crane, 50);
    pair.fixture.edit("console.toml", "same_host", "generation = 1\nsame_host");
    pair.restart(CONSOLE);
    eventually("a new one begins", || {
        ![None, Some(old)].contains(&receiver.stream().epoch().unwrap())
    });
    assert_eq!(read(&mut receiver, 0..50).delivered, []);
    meet(&sender, &mut receiver);
    // The service looks at the ring in this time, if the machine lets it.
    thread::sleep(Duration::from_millis(200));
    carries(&sender, &mut receiver, 0..100);
    assert_eq!(outcomes_at_sender(&pair, 100), [100, 0]);
}

#[test]
fn a_full_ring_keeps_its_messages_and_the_end_of_its_epoch_when_the_service_stops() {
    let mut pair = Pair::new(&[("video", "")]);
    let ((_console, sender, _), (_crane, mut receiver)) =
        (pair.sender("video"), pair.receiver("video"));
    meet(&sender, &mut receiver);
    let mut sent = 0;
    while status(&pair.crane).messages.undelivered == 0 {
        send(&sender, sent..sent + 2, 60_000);
        thread::sleep(Duration::from_millis(10));
        sent += 2;
    }
    eventually("all have numbers", || {
        let counts = status(&pair.crane).messages;
        counts.received + counts.lost == sent
    });
    let counts = status(&pair.crane).messages;
    pair.crane.stop(Signal::TERM);
    let delivered = read(&mut receiver, 0..sent).delivered.into_iter().flatten().count() as u64;
    assert_eq!(delivered, counts.received - counts.undelivered);
    assert!(matches!(next(&mut receiver), Event::EpochEnded { next, .. } if next == sent));
}

#[test]
fn a_send_stream_that_a_reload_ends_leaves_an_outcome_for_each_message() {
    let pair = Pair::new(&[("video", "deadline = '200ms'")]);
    let (_console, sender, _) = pair.sender("video");
    pair.crane.signal(Signal::KILL);
    send(&sender, 0..50, 0);
    pair.rewrite(CONSOLE, &[("video", "")]);
    pair.console.reload().unwrap();
    eventually("each has one", || {
        let counts = status(&pair.console).messages;
        counts.unconfirmed + counts.peer_lost == 50
    });
}

#[test]
fn what_a_reader_leaves_of_an_earlier_epoch_is_logged() {
    let pair = Pair::new(&[("video", "")]);
    let ((_console, sender, old), reader) = (pair.sender("video"), pair.receiver("video"));
    send(&sender, 0..30, 0);
    sender.stream().restart().unwrap().sender().unwrap().wait_for_epoch(TIMEOUT).unwrap();
    drop(reader);
    let among = hawser_daemon::log::Numbers { epoch: old, first: 0, count: 30 };
    pair.crane.wait_for(|it| *it == Logged::LostEarlier { among, lost: 30 });
}

#[test]
fn a_message_that_proves_late_in_the_next_epoch_is_logged() {
    let pair = Pair::new(&[("video", "")]);
    let ((_console, sender, _), (_crane, mut receiver)) =
        (pair.sender("video"), pair.receiver("video"));
    let old = meet(&sender, &mut receiver);
    receiver.stream().lend_for(TIMEOUT);
    send(&sender, 0..1, 0);
    let Event::Message(held) = next(&mut receiver) else { panic!("it is lost") };
    sender.stream().restart().unwrap().sender().unwrap().wait_for_epoch(TIMEOUT).unwrap();
    assert!(held.into_loan().0.hand_over(true));
    let among = hawser_daemon::log::Numbers { epoch: old, first: 0, count: 1 };
    pair.crane.wait_for(|it| *it == Logged::LateEarlier { among, late: 1 });
}

#[test]
fn a_loan_that_is_kept_too_long_is_lost_once_and_hides_no_later_loss() {
    for kind in [Kind::Attached, Kind::Linked] {
        let mut pair = Pair::new(&[("video", "deadline = '2s'")]);
        let (crane, (_console, sender, _)) = (pair.open(CRANE, kind), pair.sender("video"));
        let mut receiver = crane.peer("peer").unwrap().receiver("video").unwrap();
        meet(&sender, &mut receiver);
        receiver.stream().lend_for(Duration::from_millis(100));
        send(&sender, 0..20, 0);
        let Event::Message(held) = next(&mut receiver) else { panic!("it is lost") };
        assert_eq!(outcomes_at_sender(&pair, 20), [0, 20], "{kind:?}");

        assert!(!held.into_loan().0.hand_over(false));
        assert!(matches!(next(&mut receiver), Event::Lost(it) if it == (1..20)));
        send(&sender, 20..21, 0);
        let Event::Message(fresh) = next(&mut receiver) else { panic!("it is lost") };
        assert!(fresh.into_loan().0.hand_over(false));
        assert_eq!(outcomes_at_sender(&pair, 21), [1, 20], "{kind:?}");
    }
}
