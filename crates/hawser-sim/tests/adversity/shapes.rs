//! The edges of what a stream may look like. The rig checks every datagram against its MTU.

use hawser_proto::{ConnectionEvent, MAX_MESSAGE, Recode, SendError, Time};
use hawser_sim::scenario::Path;

use crate::rig::*;

#[test]
fn a_path_needs_no_relay_whichever_end_listens_and_either_end_may_restart() {
    for (listener, ipv6) in [(End::Sender, false), (End::Receiver, false), (End::Sender, true)] {
        let setup = Setup::one_clean_path(1).via(FIBRE, Via::Direct { listener });
        let mut rig = setup.ipv6(ipv6).open();
        for end in [CONSOLE, CRANE] {
            rig.start(end);
            rig.run(1_500 * MS);
            assert_eq!(rig.missed(rig.now() - SECOND..rig.now() - 60 * MS).0, 0);
        }
        assert_eq!(rig.epochs(CRANE).len(), 3);
    }
}

#[test]
fn eight_paths_work_and_any_one_of_them_is_enough() {
    let mut setup = Setup::one_clean_path(2).streams(1, 500);
    setup.scenario.paths =
        (0..8).map(|n| Path { name: format!("p{n}"), ..setup.scenario.paths[0].clone() }).collect();
    let mut rig = setup.via(3, Via::Direct { listener: End::Receiver }).open();
    for path in 0..7 {
        rig.cut_at_cranes(path, true);
        rig.run(SECOND);
    }
    rig.expect_the_promise(0);
    rig.expect_one_epoch();
}

#[test]
fn a_path_that_only_one_end_has_is_silent_and_does_no_harm() {
    for lacking in [CONSOLE, CRANE] {
        let mut setup = Setup::kestrel(4).losing(0.0);
        // The narrowest path decides the longest symbol, which both ends must agree on.
        setup.mtus[MICROWAVE] = [1_000; 2];
        let mut rig = setup.streams(1, 500).build();
        rig.ends[lacking].config.paths.pop();
        let mut rig = rig.open();
        let since = rig.now();
        rig.run(SECOND);
        rig.expect_no_miss(since);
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
        let mut setup = Setup::kestrel(3).streams(1, 300);
        setup.traffic.lengths = 0..=4_000;
        setup.mtus.fill([near_mtu, far_mtu]);
        println!("MTUs {near_mtu} and {far_mtu}, {recode:?}");
        let mut rig = Setup { recode, ..setup }.ipv6(ipv6).open();
        for len in [0, 0, 1, MAX_MESSAGE, MAX_MESSAGE - 1, 0] {
            rig.send(0, len);
            rig.run(500 * MS);
        }
        rig.expect_no_miss(0);
    }
}

#[test]
fn a_relay_that_recodes_everything_keeps_to_the_mtu_and_loses_nothing_of_a_slow_or_busy_stream() {
    let cases = [(576, 1400, true), (1400, 1280, true), (1400, 1400, false), (9000, 9000, false)];
    for (near_mtu, far_mtu, ipv6) in cases {
        for (per_second, longest) in [(20, 1_200), (100, 1_200), (300, 4_000), (1_000, 2_000)] {
            let mut setup = Setup::kestrel(3).streams(1, per_second);
            setup.traffic.lengths = 0..=longest;
            setup.mtus.fill([near_mtu, far_mtu]);
            let mut rig = Setup { recode: Recode::All { window: 32 }, ..setup }.ipv6(ipv6).open();
            rig.run(2 * SECOND);
            println!("MTUs {near_mtu} and {far_mtu}, {per_second} messages a second");
            rig.expect_no_miss(0);
            assert_eq!(rig.alarms(CRANE), []);
        }
    }
}

#[test]
fn a_message_over_64_kib_is_refused() {
    let mut rig = Setup::one_clean_path(4).open();
    let now: Time = rig.ends[CONSOLE].host.clock.read(rig.now());
    let stream = rig.ends[CONSOLE].main_stream();
    let outcome = rig.connection(CONSOLE).send(now, stream, now, &vec![0; MAX_MESSAGE + 1]);
    assert_eq!(outcome, Err(SendError::TooLong));
    rig.run(SECOND);
    rig.expect_no_miss(0);
}

#[test]
fn twelve_hundred_bytes_travel_in_one_datagram_at_mtu_1400_over_ipv6() {
    let mut rig = Setup::one_clean_path(5).ipv6(true).open();
    let heard = rig.overhear(SECOND);
    let mut sources = heard.iter().filter(|datagram| datagram.has(&[kind::SOURCE])).peekable();
    assert!(sources.peek().is_some() && sources.all(|source| source.bytes.len() > 1_200));
    rig.expect_no_miss(0);
}

#[test]
fn a_console_that_sends_far_too_much_gets_numbered_losses_and_then_recovers() {
    let mut rig = Setup::kestrel(6).open();
    let start = rig.now();
    (0..300).for_each(|_| rig.send(0, MAX_MESSAGE));
    rig.traffic[0].per_second = 40_000;
    rig.run(SECOND);
    rig.traffic[0].per_second = 2_000;
    rig.run(3 * SECOND);
    rig.expect_no_miss(start + 1_200 * MS);
    let (missed, sent) = rig.missed(start..start + SECOND);
    println!("twenty times too fast: {} of {sent} delivered", sent - missed);
    assert!(missed > sent / 2 && sent - missed > 2_000, "{missed} of {sent} missed");
}

#[test]
fn a_clean_close_delivers_the_last_message_and_tells_both_ends() {
    for seed in 0..20 {
        let mut rig = Setup::kestrel(seed).streams(1, 500).open();
        rig.send(0, 10_000);
        rig.close_stream(CONSOLE, MAIN);
        rig.expect_no_miss(0);
        let stream = rig.ends[CONSOLE].main_stream();
        assert!(rig.connection(CONSOLE).is_closed(stream));
        let last_words = [CONSOLE, CRANE].map(|end| rig.events(end).last().unwrap());
        assert!(
            matches!(last_words[0], ConnectionEvent::EpochEnded { clean: true, .. }),
            "seed {seed}"
        );
        assert_eq!(last_words[0], last_words[1], "seed {seed}");
    }
}

/// The end-to-end keys change at the 500th symbol of every epoch, so every rig covers those.
#[test]
fn the_hops_keys_are_renewed_every_ten_minutes_with_no_miss() {
    for via in [Via::Relays(1), Via::Direct { listener: End::Receiver }] {
        let mut rig = Setup::one_clean_path(7).via(FIBRE, via).streams(1, 20).open();
        for _ in 0..2 {
            rig.tap_mut().capture = None;
            rig.run(595 * SECOND - rig.now() % (600 * SECOND));
            rig.traffic[0].per_second = 2_000;
            let heard = rig.overhear(10 * SECOND);
            rig.traffic[0].per_second = 20;
            assert!(heard.iter().any(|datagram| datagram.kind() == kind::INITIAL_WITH_COOKIE));
            // Repairs would hide a datagram that was refused in the change-over.
            assert_eq!(rig.connection(CRANE).stats().paths[FIBRE].recv.missing, 0);
        }
        rig.expect_no_miss(0);
        rig.expect_one_epoch();
    }
}
