//! A connection with nothing to send is quiet, and is still ready for the next message.

use hawser_proto::{ConnectionEvent, Obstacle, PathState, Policy, TimeDelta};

use crate::rig::*;

/// The stream that [`two_way`] adds.
const BACK: usize = 1;
/// The microwave path's, with its jitter.
const LONGEST_ROUND_TRIP: Nanos = 82 * MS;

fn two_way(seed: u64) -> Setup {
    Setup::kestrel(seed).losing(0.0).streams(1, 100).also(Direction::Back, Priority::Normal)
}

fn idle(setup: Setup, keep_alive_ms: u64) -> Rig {
    let mut rig = setup.build();
    rig.ends.iter_mut().for_each(|it| it.config.keep_alive = TimeDelta::from_millis(keep_alive_ms));
    let mut rig = rig.open();
    rig.fall_silent();
    rig
}

/// Sends one message each way, and demands that both are on time.
#[track_caller]
fn expect_a_message_each_way(rig: &mut Rig, len: usize) {
    let since = rig.now();
    rig.send(MAIN, len);
    rig.send(BACK, len);
    rig.expect_no_miss(since);
}

#[test]
fn an_idle_connection_costs_each_end_at_most_40_datagrams_a_second() {
    const SECONDS: u64 = 60;
    for (relays, streams) in [(1, 1), (3, 1), (3, 20)] {
        let setup = Setup::kestrel(1).all_via(Via::Relays(relays)).streams(1, 50);
        let add = |setup: Setup, n: usize| setup.also(Direction::BOTH[n % 2], Priority::Normal);
        let mut rig = (1..streams).fold(setup, add).open();
        rig.fall_silent();
        let heard = rig.overhear(SECONDS * SECOND);
        for end in [CONSOLE, CRANE] {
            let own = [FIBRE, FIVE_G, MICROWAVE].map(|path| rig.address(end, path));
            let count = heard.iter().filter(|it| own.contains(&it.from) || own.contains(&it.to));
            let per_second = count.count() as f64 / SECONDS as f64;
            println!("{relays} relays, {streams} streams, end {end}: {per_second:.1} a second");
            assert!(per_second > 0.0 && per_second <= 40.0);
            assert_eq!(rig.epochs(end).len(), streams);
        }
    }
}

#[test]
fn an_idle_end_whose_own_link_is_cut_costs_no_more_than_that() {
    const SECONDS: u64 = 20;
    for end in [CONSOLE, CRANE] {
        let mut rig = Setup::kestrel(1).losing(0.0).all_via(Via::Relays(3)).streams(1, 50).open();
        rig.fall_silent();
        rig.set_cut(end, FIBRE, [true; 2]);
        rig.run(5 * SECOND);
        let heard = rig.overhear(SECONDS * SECOND);
        let own = [FIBRE, FIVE_G, MICROWAVE].map(|path| rig.address(end, path));
        // What is sent to it over the cut link does not arrive.
        let count = heard.iter().filter(|it| own.contains(&it.from) || own[1..].contains(&it.to));
        let per_second = count.count() as f64 / SECONDS as f64;
        println!("end {end}: {per_second:.1} datagrams a second");
        assert!(per_second <= 40.0);
    }
}

/// The datagrams a second that the console sends, from one to six seconds after the crane `dies`.
fn sent_by_the_console(via: Via, messages: bool, dies: bool) -> usize {
    let mut rig = Setup::one_clean_path(1).all_via(via).streams(1, 20).open();
    if !messages {
        rig.fall_silent();
    }
    if dies {
        rig.change_end(CRANE, Change::Kill);
    }
    rig.run(SECOND);
    let console = rig.address(CONSOLE, FIBRE);
    rig.overhear(5 * SECOND).iter().filter(|it| it.from == console).count() / 5
}

#[test]
fn a_dead_peer_is_sent_little_more_than_a_live_one() {
    for via in [Via::Relays(1), Via::Direct { listener: End::Receiver }] {
        let [idle, alive, dead] = [(false, true), (true, false), (true, true)]
            .map(|(messages, dies)| sent_by_the_console(via, messages, dies));
        println!("{via:?}: {idle} with no messages; with them {alive} alive and {dead} dead");
        assert!(idle <= 55);
        assert!(dead <= alive + 55);
    }
}

#[test]
fn a_dead_peer_is_noticed_within_a_keep_alive_a_round_trip_and_150_ms() {
    for keep_alive_ms in [20, 100, 250, 1_000, 5_000] {
        let limit = keep_alive_ms * MS + LONGEST_ROUND_TRIP + 150 * MS;
        let mut longest = 0;
        for (dead, phase) in (0..8).flat_map(|phase| [(CONSOLE, phase), (CRANE, phase)]) {
            let mut rig = idle(two_way(phase), keep_alive_ms);
            rig.run(keep_alive_ms * MS * (24 + phase) / 8);
            let died = rig.now();
            rig.change_end(dead, Change::Kill);
            rig.run(2 * limit);
            for stream in [MAIN, BACK] {
                let mut told = rig.history().events.iter().filter(|it| it.stream == Some(stream));
                let down = told.find(|it| it.event == ConnectionEvent::LinkDown).expect("noticed");
                assert!(down.at >= died, "a live peer was taken for dead");
                longest = longest.max(down.at - died);
            }
        }
        println!("keep-alive {keep_alive_ms} ms: noticed within {} ms", longest / MS);
        assert!(longest <= limit);
    }
}

/// The service logs an obstacle that it finds twice, 1.5 s apart.
#[test]
fn a_console_does_not_blame_the_keys_when_its_idle_crane_dies() {
    for keep_alive_ms in [250, 1_000, 2_000, 5_000] {
        let mut rig = idle(Setup::one_clean_path(1), keep_alive_ms);
        rig.run(3 * keep_alive_ms * MS);
        rig.change_end(CRANE, Change::Kill);
        let obstacles = Vec::from_iter((0..400).map(|_| {
            rig.run(100 * MS);
            rig.connection(CONSOLE).stats().paths[FIBRE].obstacle
        }));
        let tenths = obstacles.iter().filter(|&&it| it == Some(Obstacle::NoHandshake)).count();
        assert!(tenths < 15, "{tenths} tenths of a second, at {keep_alive_ms} ms");
        assert_eq!(obstacles.last(), Some(&Some(Obstacle::NoPeer)));
    }
}

/// Its relay refuses it for a moment, in favour of its last process.
#[test]
fn a_console_that_restarts_with_a_wrong_key_blames_no_rival() {
    for keep_alive_ms in [250, 1_000, 5_000] {
        let mut rig = idle(Setup::one_clean_path(1), keep_alive_ms);
        let config = &mut rig.ends[CONSOLE].config;
        config.peers[0].key = config.key.public();
        rig.start(CONSOLE);
        rig.run(1_500 * MS);
        let obstacle = rig.connection(CONSOLE).stats().paths[FIBRE].obstacle;
        assert_eq!(obstacle, Some(Obstacle::NoHandshake), "at {keep_alive_ms} ms");
        assert_eq!(rig.alarms(CONSOLE), []);
    }
}

#[test]
fn a_rival_that_has_gone_is_not_blamed_while_the_crane_is_away() {
    let setup = Setup::one_clean_path(1).all_via(Via::Direct { listener: End::Receiver });
    let mut rig = setup.open();
    let second = rig.add_twin(CONSOLE);
    rig.start(second);
    let obstacle = |rig: &mut Rig| rig.connection(second).stats().paths[FIBRE].obstacle;
    rig.run(4 * SECOND);
    assert_eq!(obstacle(&mut rig), Some(Obstacle::Taken));
    rig.change_end(CRANE, Change::Kill);
    rig.change_end(CONSOLE, Change::Kill);
    rig.run(40 * SECOND);
    let is_blamed = obstacle(&mut rig) == Some(Obstacle::Taken);
    assert!(!is_blamed, "the rival is still blamed");
}

#[test]
fn a_refusal_is_named_for_as_long_as_it_is_repeated_and_no_longer() {
    for via in [Via::Relays(1), Via::Direct { listener: End::Receiver }] {
        for refusal in [Obstacle::Taken, Obstacle::OldGeneration] {
            for keep_alive_ms in [250, 5_000] {
                let mut rig = idle(Setup::one_clean_path(1).all_via(via), keep_alive_ms);
                let refused = if refusal == Obstacle::Taken {
                    let second = rig.add_twin(CONSOLE);
                    rig.start(second);
                    second
                } else {
                    for generation in [2, 1] {
                        rig.ends[CRANE].config.generation = generation;
                        rig.start(CRANE);
                        rig.run(10 * SECOND);
                    }
                    CONSOLE
                };
                let is_named_after = |rig: &mut Rig, span| {
                    rig.run(span);
                    rig.connection(refused).stats().paths[FIBRE].obstacle == Some(refusal)
                };
                let case = format!("{via:?}, {refusal:?}, {keep_alive_ms} ms");
                rig.run(15 * SECOND);
                assert!((0..40).all(|_| is_named_after(&mut rig, 170 * MS)), "{case}");
                rig.change_end(CRANE, Change::Kill);
                if refused == CONSOLE {
                    // The hop names a crane that is away. This one is there, but does not answer.
                    let config = &mut rig.ends[CRANE].config;
                    config.peers[0].key = config.key.public();
                    rig.start(CRANE);
                } else {
                    rig.change_end(CONSOLE, Change::Kill);
                }
                assert!(!is_named_after(&mut rig, 40 * SECOND), "still named: {case}");
            }
        }
    }
}

#[test]
fn the_first_message_after_a_silence_is_on_time_though_any_one_path_was_just_cut() {
    for policy in [None, Some(Policy::Lean)] {
        for path in [FIBRE, FIVE_G, MICROWAVE] {
            for (cut_ms_before, len) in [(0, 64), (0, 4_000), (30, 1_200), (200, 64), (900, 64)] {
                println!("{policy:?}, path {path} cut {cut_ms_before} ms before {len} bytes");
                let mut setup = two_way(2);
                setup.scenario.transport.policy = policy;
                let mut rig = idle(setup, 250);
                rig.cut_at_cranes(path, true);
                rig.run(cut_ms_before * MS);
                expect_a_message_each_way(&mut rig, len);
            }
        }
    }
}

#[test]
fn an_end_that_restarts_during_a_silence_resumes_within_500_ms() {
    let [sender, receiver] = End::BOTH.map(|listener| Via::Direct { listener });
    let cases = [(Via::Relays(1), 250), (Via::Relays(1), 5_000), (Via::Relays(3), 250)];
    let mut slow = Vec::new();
    for (via, keep_alive_ms) in cases.into_iter().chain([(sender, 250), (receiver, 250)]) {
        for (end, dead_ms) in
            [0, 100, 3_000].into_iter().flat_map(|ms| [(CONSOLE, ms), (CRANE, ms)])
        {
            for phase in 0..5 {
                let mut rig = idle(two_way(phase).all_via(via), keep_alive_ms);
                rig.run(keep_alive_ms * MS * phase / 5);
                rig.change_end(end, Change::Kill);
                rig.run(dead_ms * MS);
                // As after a real restart, unless it listens.
                (0..3).for_each(|path| rig.change_address(end, path));
                rig.start(end);
                // The fastest path needs 8 ms.
                rig.run(490 * MS);
                let since = rig.now();
                [MAIN, BACK].into_iter().for_each(|stream| rig.send(stream, 100));
                rig.settle();
                if rig.missed(since..rig.now()).0 > 0 {
                    slow.push(format!("{via:?}, keep-alive {keep_alive_ms}, end {end}, dead for {dead_ms}, phase {phase}"));
                }
            }
        }
    }
    assert!(slow.is_empty(), "{slow:#?}");
}

/// The relay is stopped as soon as it carries nothing, or after the 5 s that it waits by default.
#[test]
fn a_drain_moves_an_idle_connection_within_5_s_and_costs_no_message() {
    for (keep_alive_ms, loss) in [(250, 0.0), (500, 0.0), (1_000, 0.0), (5_000, 0.0), (5_000, 0.05)]
    {
        for phase in 0..10 {
            let mut setup = Setup::one_clean_path(phase).via(FIBRE, Via::Relays(2)).streams(1, 100);
            setup = setup.also(Direction::Back, Priority::Normal);
            setup.scenario.paths[0].near.loss = Some(loss);
            let mut rig = idle(setup, keep_alive_ms);
            rig.run(keep_alive_ms * MS * phase / 2);
            let carries = |rig: &mut Rig, relay: usize| {
                rig.relays[relay].host.running().unwrap().stats().active_connections > 0
            };
            let relay = (0..2).find(|&relay| carries(&mut rig, relay)).unwrap();
            rig.relays[relay].host.running().unwrap().set_draining(true);
            let began = rig.now();
            while carries(&mut rig, relay) {
                assert!(
                    rig.now() - began < 5 * SECOND,
                    "keep-alive {keep_alive_ms}, phase {phase}"
                );
                rig.run(10 * MS);
            }
            rig.change_relay(relay, Change::Kill);
            if loss == 0.0 {
                expect_a_message_each_way(&mut rig, 100);
            }
        }
    }
}

/// The console's hop loses 5% at random. The crane reboots, which takes a minute.
#[test]
fn an_idle_connection_resumes_within_500_ms_on_a_lossy_path() {
    let resume_ms = |seed| {
        let mut setup = Setup::one_clean_path(seed).streams(1, 100);
        setup.scenario.paths[0].near.loss = Some(0.05);
        let mut rig = idle(setup, 5_000);
        rig.change_end(CRANE, Change::Kill);
        rig.run(60 * SECOND + seed * 37 * MS);
        rig.restart_crane(40 * SECOND).expect("it resumes") / MS
    };
    let slow = Vec::from_iter((0..200).map(resume_ms).filter(|&ms| ms > 500));
    assert!(slow.is_empty(), "of 200 restarts, in ms: {slow:?}");
}

#[test]
fn a_peer_that_died_during_a_long_pause_is_noticed_and_can_come_back() {
    for via in [Via::Relays(1), Via::Direct { listener: End::Receiver }] {
        let mut rig = idle(Setup::kestrel(5).losing(0.0).all_via(via).streams(1, 100), 250);
        rig.change_end(CONSOLE, Change::Pause);
        rig.change_end(CRANE, Change::Kill);
        rig.run(11 * SECOND);
        rig.change_end(CONSOLE, Change::Wake);
        rig.run(SECOND);
        assert!(rig.events(CONSOLE).any(|it| it == ConnectionEvent::LinkDown), "{via:?}");
        rig.run(600 * SECOND);
        assert!(!rig.connection(CONSOLE).stats().link_up, "{via:?}");
        assert!(rig.restart_crane(500 * MS).is_some(), "{via:?}");
    }
}

#[test]
fn an_idle_connection_knows_which_paths_are_cut_whatever_the_keep_alives() {
    for keep_alives_ms in [[250, 250], [1_000, 1_000], [5_000, 5_000], [5_000, 250], [250, 5_000]] {
        let mut rig = Setup::kestrel(6).losing(0.0).streams(1, 100).build();
        for (end, ms) in rig.ends.iter_mut().zip(keep_alives_ms) {
            end.config.keep_alive = TimeDelta::from_millis(ms);
        }
        let mut rig = rig.open();
        rig.fall_silent();
        [FIBRE, FIVE_G].into_iter().for_each(|path| rig.cut_at_cranes(path, true));
        rig.run(30 * SECOND);
        for _ in 0..900 {
            rig.run(300 * MS);
            let stats = rig.connection(CONSOLE).stats();
            let active = stats.paths.iter().map(|path| path.send.state == PathState::Active);
            assert!(active.take(2).all(|is_active| !is_active), "{keep_alives_ms:?}");
            assert!(!stats.survives_a_cut, "{keep_alives_ms:?}");
        }
    }
}

#[test]
fn an_idle_end_finds_a_peer_that_was_dead_for_long_within_500_ms() {
    let is_found_after = |dead: Nanos| {
        (0..5).all(|phase| {
            let direct = Via::Direct { listener: End::Receiver };
            let mut rig = Setup::one_clean_path(phase).all_via(direct).streams(1, 100).build();
            rig.ends.iter_mut().for_each(|it| it.config.keep_alive = TimeDelta::from_secs(1));
            let mut rig = rig.open();
            rig.fall_silent();
            rig.change_end(CRANE, Change::Kill);
            rig.run(dead + phase * SECOND / 5);
            rig.restart_crane(500 * MS).is_some()
        })
    };
    assert!(is_found_after(3 * SECOND));
    assert!(is_found_after(15 * SECOND));
}
