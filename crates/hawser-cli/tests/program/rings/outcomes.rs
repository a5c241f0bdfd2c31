//! The outcomes of messages at the edges of epochs and rings. `accounts` has the random test.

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

#[test]
fn what_a_reader_misses_after_a_reload_has_ended_its_ring_is_logged_and_counted() {
    let pair = Pair::new(&[("video", "")]);
    let ((_console, sender, _), (_crane, mut receiver)) =
        (pair.sender("video"), pair.receiver("video"));
    let epoch = meet(&sender, &mut receiver);
    receiver.stream().lend_for(TIMEOUT);
    send(&sender, 0..3, 0);
    arrive(&pair.crane, 3);
    pair.rewrite(CRANE, &[("video", "deadline = '19s'")]);
    pair.crane.reload().unwrap();
    eventually("it has the next ring", || {
        ![None, Some(epoch)].contains(&receiver.stream().epoch().unwrap())
    });
    let [taken, lost, late] = [(); 3].map(|()| match next(&mut receiver) {
        Event::Message(it) => it.into_loan().0,
        other => panic!("{other:?}"),
    });
    let only = |first| hawser_daemon::log::Numbers { epoch, first, count: 1 };
    assert!(taken.hand_over(false));
    lost.lose();
    pair.crane.wait_for(|it| *it == Logged::LostEarlier { among: only(1), lost: 1 });
    assert!(late.hand_over(true));
    pair.crane.wait_for(|it| *it == Logged::LateEarlier { among: only(2), late: 1 });
    eventually("they are counted", || {
        let counts = status(&pair.crane).messages;
        [counts.undelivered, counts.late] == [1, 1]
    });
}

#[test]
fn a_service_that_stops_names_what_it_leaves_in_a_ring() {
    let mut pair = Pair::new(&[("video", "")]);
    let ((_console, sender, _), (_crane, mut receiver)) =
        (pair.sender("video"), pair.receiver("video"));
    let epoch = meet(&sender, &mut receiver);
    carries(&sender, &mut receiver, 0..2);
    send(&sender, 2..5, 0);
    arrive(&pair.crane, 5);
    pair.crane.stop(Signal::TERM);
    let among = hawser_daemon::log::Numbers { epoch, first: 2, count: 3 };
    assert!(pair.crane.last_events().contains(&Logged::LeftUnread { among, unread: 3 }));
}

#[test]
fn the_successor_of_a_killed_service_names_what_that_left_in_a_ring() {
    let pair = Pair::new(&[("video", "")]);
    let ((_console, sender, _), (_crane, mut receiver)) =
        (pair.sender("video"), pair.receiver("video"));
    let epoch = meet(&sender, &mut receiver);
    carries(&sender, &mut receiver, 0..2);
    assert_eq!(outcomes_at_sender(&pair, 2), [2, 0]);
    send(&sender, 2..5, 0);
    arrive(&pair.crane, 5);
    pair.crane.signal(Signal::KILL);
    pair.crane.last_events();
    let threads = format!("/proc/{}/task", pair.crane.pid());
    eventually("it has gone", || fs::read_dir(&threads).unwrap().count() == 1);
    let _next = pair.fixture.start_logging("endpoint crane.toml", "crane.log");
    let among = hawser_daemon::log::Numbers { epoch, first: 2, count: 3 };
    eventually("its log names them", || {
        let log = pair.fixture.read("crane.log");
        let mut lines = log.lines().filter_map(|it| it.parse::<hawser_daemon::log::Line>().ok());
        lines.any(|it| it.event == Logged::LeftUnread { among, unread: 3 })
    });
}

#[test]
fn the_next_program_hears_of_what_was_lost_before_two_reloads() {
    let pair = Pair::new(&[("video", "")]);
    let (_console, sender, epoch) = pair.sender("video");
    send(&sender, 0..20, 0);
    arrive(&pair.crane, 20);
    for keys in ["deadline = '21s'", "deadline = '22s'"] {
        pair.rewrite(CRANE, &[("video", keys)]);
        pair.crane.reload().unwrap();
    }
    let (_crane, mut receiver) = pair.receiver("video");
    assert_eq!([(); 2].map(|()| next(&mut receiver)), [Event::NewEpoch(epoch), Event::Lost(0..20)]);
    assert!(matches!(next(&mut receiver), Event::EpochEnded { next: 20, .. }));
}

#[test]
fn what_is_shed_at_a_full_ring_is_a_numbered_loss() {
    let pair = Pair::new(&[("video", "deadline = '2s'")]);
    let ((_console, sender, _), (_crane, mut receiver)) =
        (pair.sender("video"), pair.receiver("video"));
    meet(&sender, &mut receiver);
    pair.console.signal(Signal::STOP);
    (0..3_000)
        .for_each(|seq| assert_eq!(sender.send_or_shed(&message(seq, 1_200)).unwrap().seq, seq));
    pair.console.signal(Signal::CONT);
    send(&sender, 3_000..3_001, 0);
    assert_ne!(read(&mut receiver, 0..3_001).lost, []);
}
