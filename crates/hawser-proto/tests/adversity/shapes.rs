//! The edges of what a stream may look like. The wires check every datagram against their MTU.

use hawser_proto::{ConnectionEvent, MAX_MESSAGE, Recode, Role, SendError, Time};

use crate::harbour::*;

#[test]
fn a_path_needs_no_relay_whichever_end_listens_and_either_end_may_restart() {
    for (listener, ipv6) in [(Role::Sender, false), (Role::Receiver, false), (Role::Sender, true)] {
        let plan = Plan::one_clean_path(1).via(FIBRE, Via::Direct { listener });
        let mut harbour = Plan { ipv6, ..plan }.open();
        for end in [CONSOLE, CRANE] {
            harbour.start(end);
            harbour.run(1_500 * MS);
            assert_eq!(harbour.missed(harbour.now - SECOND..harbour.now - 60 * MS).0, 0);
        }
        assert_eq!(harbour.ends[CRANE].epochs().len(), 3);
    }
}

#[test]
fn eight_paths_work_and_any_one_of_them_is_enough() {
    let mut plan = Plan::one_clean_path(2).streams(1, 500);
    plan.paths = vec![plan.paths[0].clone(); 8];
    let mut harbour = plan.via(3, Via::Direct { listener: Role::Receiver }).open();
    for path in 0..7 {
        harbour.set_cut(path, true);
        harbour.run(SECOND);
    }
    harbour.expect_the_promise(0);
    harbour.expect_one_epoch();
}

#[test]
fn a_path_that_only_one_end_has_is_silent_and_does_no_harm() {
    for lacking in [CONSOLE, CRANE] {
        let mut plan = Plan::kestrel(4).losing(0.0);
        // The narrowest path decides the longest symbol, which both ends must agree on.
        (plan.paths[MICROWAVE].near.mtu, plan.paths[MICROWAVE].far.mtu) = (1_000, 1_000);
        let mut harbour = plan.streams(1, 500).build();
        harbour.ends[lacking].config.paths.pop();
        let mut harbour = harbour.open();
        let since = harbour.now;
        harbour.run(SECOND);
        harbour.expect_no_miss(since);
    }
}

#[test]
fn messages_of_every_length_arrive_and_no_datagram_is_over_its_mtu() {
    let cases = [
        (576, 1400, true, Recode::Fitted),
        (1400, 1280, true, Recode::Fitted),
        (1400, 1400, false, Recode::Off),
        (1400, 1400, false, Recode::All { window: 64 }),
        (9000, 9000, false, Recode::Fitted),
    ];
    for (near_mtu, far_mtu, ipv6, recode) in cases {
        let mut plan = Plan::kestrel(3).streams(1, 300);
        plan.traffic.lengths = 0..=4_000;
        (plan.paths.iter_mut()).for_each(|it| (it.near.mtu, it.far.mtu) = (near_mtu, far_mtu));
        println!("MTUs {near_mtu} and {far_mtu}, {recode:?}");
        let mut harbour = Plan { ipv6, recode, ..plan }.open();
        for len in [0, 0, 1, MAX_MESSAGE, MAX_MESSAGE - 1, 0] {
            harbour.send(CONSOLE, len);
            harbour.run(500 * MS);
        }
        harbour.expect_no_miss(0);
    }
}

#[test]
fn a_relay_that_recodes_everything_keeps_to_the_mtu_and_loses_nothing_of_a_slow_or_busy_stream() {
    let cases = [(576, 1400, true), (1400, 1280, true), (1400, 1400, false), (9000, 9000, false)];
    for (near_mtu, far_mtu, ipv6) in cases {
        for (per_second, longest) in [(20, 1_200), (100, 1_200), (300, 4_000), (1_000, 2_000)] {
            let mut plan = Plan::kestrel(3).streams(1, per_second);
            plan.traffic.lengths = 0..=longest;
            (plan.paths.iter_mut()).for_each(|it| (it.near.mtu, it.far.mtu) = (near_mtu, far_mtu));
            let mut harbour = Plan { ipv6, recode: Recode::All { window: 32 }, ..plan }.open();
            harbour.run(2 * SECOND);
            println!("MTUs {near_mtu} and {far_mtu}, {per_second} messages a second");
            harbour.expect_no_miss(0);
            assert_eq!(harbour.ends[CRANE].alarms(), []);
        }
    }
}

#[test]
fn a_message_over_64_kib_is_refused() {
    let mut harbour = Plan::one_clean_path(4).open();
    let now: Time = harbour.ends[CONSOLE].clock.read(harbour.now);
    let outcome = harbour.ends[CONSOLE].sender().send(now, now, &vec![0; MAX_MESSAGE + 1]);
    assert_eq!(outcome, Err(SendError::TooLong));
    harbour.run(SECOND);
    harbour.expect_no_miss(0);
}

#[test]
fn twelve_hundred_bytes_travel_in_one_datagram_at_mtu_1400_over_ipv6() {
    let mut harbour = Plan { ipv6: true, ..Plan::one_clean_path(5) }.open();
    let heard = harbour.overhear(SECOND);
    let mut sources = heard.iter().filter(|datagram| datagram.kind() == kind::SOURCE).peekable();
    assert!(sources.peek().is_some() && sources.all(|source| source.bytes.len() > 1_200));
    harbour.expect_no_miss(0);
}

#[test]
fn a_console_that_sends_far_too_much_gets_numbered_losses_and_then_recovers() {
    let mut harbour = Plan::kestrel(6).open();
    let start = harbour.now;
    (0..300).for_each(|_| harbour.send(CONSOLE, MAX_MESSAGE));
    harbour.ends[CONSOLE].traffic.per_second = 40_000;
    harbour.run(SECOND);
    harbour.ends[CONSOLE].traffic.per_second = 2_000;
    harbour.run(3 * SECOND);
    harbour.expect_no_miss(start + 1_200 * MS);
    let (missed, sent) = harbour.missed(start..start + SECOND);
    println!("twenty times too fast: {} of {sent} delivered", sent - missed);
    assert!(missed > sent / 2 && sent - missed > 2_000, "{missed} of {sent} missed");
}

#[test]
fn a_clean_close_delivers_the_last_message_and_tells_both_ends() {
    for seed in 0..20 {
        let mut harbour = Plan::kestrel(seed).streams(1, 500).open();
        harbour.send(CONSOLE, 10_000);
        let now = harbour.ends[CONSOLE].clock.read(harbour.now);
        harbour.ends[CONSOLE].sender().close(now);
        harbour.expect_no_miss(0);
        assert!(harbour.ends[CONSOLE].sender().is_closed());
        let last_words = [CONSOLE, CRANE].map(|end| harbour.ends[end].notices.last().unwrap().1);
        assert!(
            matches!(last_words[0], ConnectionEvent::EpochEnded { clean: true, .. }),
            "seed {seed}"
        );
        assert_eq!(last_words[0], last_words[1], "seed {seed}");
    }
}

/// The end-to-end keys change at the 500th symbol of every epoch, so every scene covers those.
#[test]
fn the_hops_keys_are_renewed_every_ten_minutes_with_no_miss() {
    for via in [Via::Relays(1), Via::Direct { listener: Role::Receiver }] {
        let mut harbour = Plan::one_clean_path(7).via(FIBRE, via).streams(1, 20).open();
        for _ in 0..2 {
            harbour.tap = None;
            harbour.run(595 * SECOND - harbour.now % (600 * SECOND));
            harbour.ends[CONSOLE].traffic.per_second = 2_000;
            let heard = harbour.overhear(10 * SECOND);
            harbour.ends[CONSOLE].traffic.per_second = 20;
            assert!(heard.iter().any(|datagram| datagram.kind() == kind::JOIN));
            // Repairs would hide a datagram that was refused in the change-over.
            let Process::Receiver(receiver) = &harbour.ends[CRANE].process else { panic!() };
            assert_eq!(receiver.stats().paths[FIBRE].missing, 0);
        }
        harbour.expect_no_miss(0);
        harbour.expect_one_epoch();
    }
}
