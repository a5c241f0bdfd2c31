//! A thread resumes all its streams after an overload, and no peer or relay can make it pause more.

use std::collections::HashMap;
use std::sync::OnceLock;

use hawser_proto::{Alarm, ConnectionEvent, TimeDelta};
use hawser_sim::adversary::{HopPacket, Lie, lies};
use hawser_sim::overload::slowest_that_fits;
use hawser_sim::scenario::{Preempted, ThreadKeys};
use hawser_testkit::seeds::on_seeds;

use crate::rig::*;

/// The cranes that fill the thread of a [`port`], at a sender and at a receiver.
const FULL: [f64; 2] = [65.0, 81.0];

/// A core that is made slower or faster until [`FULL`] is true of it.
fn measured_core(end: End) -> ThreadKeys {
    const CRANES: usize = 24;
    static SLOWNESS: [OnceLock<f64>; 2] = [const { OnceLock::new() }; 2];
    let fits = |slowness| {
        let mut rig = port_on(ThreadKeys::default().slowed(slowness), end, CRANES);
        load(&mut rig, (end, CRANES), 1.0, 1_500 * MS);
        let lost: u64 = rig.losses().iter().sum();
        println!("a full {end}, {slowness:.3} times slower: {lost} lost");
        lost <= 3 * CRANES as u64
    };
    ThreadKeys::default().slowed(*SLOWNESS[end as usize].get_or_init(|| slowest_that_fits(fits)))
}

/// The main streams of `cranes` connections, with one thread for all of them at `end`. Each connection
/// also has 50 commands a second, of high priority.
fn port(end: End, cranes: usize) -> Rig {
    port_on(measured_core(end), end, cranes)
}

fn port_on(core: ThreadKeys, end: End, cranes: usize) -> Rig {
    let setup = Setup::kestrel(1).losing(0.0).streams(cranes, 2_000);
    let mut setup = setup.also(Direction::Forward, Priority::High);
    let keys = Some(ThreadKeys { connections: cranes, ..core });
    match end {
        End::Sender => setup.scenario.sender_thread = keys,
        End::Receiver => setup.scenario.receiver_thread = keys,
    }
    let mut rig = setup.build();
    rig.traffic[cranes..].fill(Traffic { per_second: 50, lengths: 64..=64 });
    rig.open()
}

/// For `span`, a measured core is so slow that its cranes take this `share` of its capacity.
fn load(rig: &mut Rig, (end, cranes): (End, usize), share: f64, span: Nanos) {
    slow_down(rig, end, share * FULL[end as usize] / cranes as f64, span);
}

/// For `span`, all the thread's work takes so many `times` as long, as when other programs share its core.
fn slow_down(rig: &mut Rig, end: End, times: f64, span: Nanos) {
    let usual = *rig.thread_keys(end);
    let keys = rig.thread_keys(end);
    for cost in [&mut keys.read_us, &mut keys.packet_us, &mut keys.send_us, &mut keys.message_us] {
        *cost *= times;
    }
    rig.run(span);
    *rig.thread_keys(end) = usual;
}

/// Plays a second more, and returns how many of these streams missed messages in it.
fn still_missing(rig: &mut Rig, streams: std::ops::Range<usize>) -> usize {
    let before = rig.losses();
    rig.run(SECOND);
    let after = rig.losses();
    streams.filter(|&stream| after[stream] > before[stream]).count()
}

/// It pauses everything but one crane's commands, and those say little about what it can carry.
#[test]
fn a_thread_that_was_very_slow_for_two_seconds_resumes_every_stream() {
    for end in End::BOTH {
        let mut rig = port(end, 4);
        load(&mut rig, (end, 4), 6.15, 2 * SECOND);
        assert_eq!(still_missing(&mut rig, 0..4), 4, "the {end} was overloaded");
        assert_eq!(still_missing(&mut rig, 0..8), 0, "at the {end}");
    }
}

/// With one peer it has nothing to pause, and its wait falls whenever it has shed enough.
#[test]
fn a_starved_receiver_with_one_peer_raises_the_alarm_within_a_second() {
    let is_silent = |&(for_ms, every_ms): &(f64, f64)| {
        let mut setup = Setup::one_clean_path(1).streams(1, 1_500);
        setup = (1..16).fold(setup, |it, _| it.also(Direction::Forward, Priority::Normal));
        setup.traffic.lengths = 100..=100;
        setup.scenario.paths[FIBRE].rate_mbit = 1_000.0;
        setup.scenario.receiver_thread = Some(ThreadKeys::default());
        let mut rig = setup.open();
        assert_eq!(rig.alarms(CRANE), []);
        rig.thread_keys(End::Receiver).preempted =
            Some(Preempted { for_ms, every_ms, interrupts: false });
        rig.run(SECOND);
        let is_silent = !rig.alarms(CRANE).contains(&Alarm::Overloaded);
        let (missed, sent) = rig.missed(OPENED..OPENED + 800 * MS);
        println!("{for_ms} of {every_ms} ms: {missed} of {sent} missed, silent: {is_silent}");
        is_silent && missed > sent / 20
    };
    let shares = [(28.0, 32.0), (30.0, 32.0), (60.0, 64.0), (85.0, 100.0), (97.0, 100.0)];
    assert_eq!(Vec::from_iter(shares.into_iter().filter(is_silent)), []);
    // Whether one share shows it depends on the phase of the ticks.
    let is_silent = [70.0, 66.0, 68.0, 72.0, 74.0].iter().any(|&share| is_silent(&(share, 100.0)));
    assert!(!is_silent, "no alarm");
}

/// On a host with other busy programs, a thread often gets too little of its core for a moment.
#[test]
fn a_thread_that_waits_for_its_core_for_a_moment_raises_no_alarm() {
    const CRANES: usize = 24;
    for end in End::BOTH {
        let mut rig = port(end, CRANES);
        rig.run(SECOND);
        for _ in 0..3 {
            rig.thread_keys(end).preempted =
                Some(Preempted { for_ms: 4.0, every_ms: 5.0, interrupts: false });
            rig.run(70 * MS);
            rig.thread_keys(end).preempted = None;
            rig.run(430 * MS);
        }
        let alarms = Vec::from_iter((0..rig.ends.len()).flat_map(|host| rig.alarms(host)));
        assert!(!alarms.contains(&Alarm::Overloaded), "at the {end}");
    }
}

/// Its turns grow to 40 ms, so a stream that has nearly starved in one is twice as far behind in the next.
#[test]
fn a_sender_that_loses_most_of_its_core_reports_the_first_losses_in_time() {
    const CRANES: usize = 48;
    on_seeds(1..=4, |run| {
        let setup = Setup::kestrel(run.seed).losing(0.0).streams(CRANES, 300);
        let mut setup = setup.also(Direction::Forward, Priority::High);
        setup.traffic.lengths = 300..=300;
        let (read_us, packet_us, send_us, batch_us) = (1.7, 1.5, 5.0, 12.5);
        let keys = ThreadKeys { read_us, packet_us, send_us, batch_us, ..ThreadKeys::default() };
        setup.scenario.sender_thread = Some(ThreadKeys { connections: CRANES, ..keys });
        let mut rig = setup.build();
        rig.traffic[CRANES..].fill(Traffic { per_second: 50, lengths: 64..=64 });
        let mut rig = rig.open();
        rig.traffic[..CRANES].iter_mut().for_each(|video| video.per_second = 3_000);
        rig.thread_keys(End::Sender).preempted =
            Some(Preempted { for_ms: 12.0, every_ms: 16.0, interrupts: false });
        rig.run(SECOND);
        assert!(rig.losses().iter().sum::<u64>() > 100_000, "it is not overloaded");
        let late: u64 = rig.checkers().flat_map(|it| it.verdict().offences.values()).sum();
        run.at_most("reported late", late as f64, 0.0).open_bug("D3");
    });
}

/// The moment is over before a pause would be, and a pause would lose more than the receiver sheds in it.
#[test]
fn a_busy_receiver_with_half_of_its_core_for_200_ms_raises_no_alarm() {
    let mut rig = port(End::Receiver, 16);
    rig.run(500 * MS);
    let half = Some(Preempted { for_ms: 10.0, every_ms: 20.0, interrupts: false });
    for (preempted, span) in [(None, 300 * MS), (half, 200 * MS), (None, 300 * MS)] {
        rig.thread_keys(End::Receiver).preempted = preempted;
        load(&mut rig, (End::Receiver, 16), 0.7, span);
    }
    assert!((0..rig.ends.len()).all(|host| !rig.alarms(host).contains(&Alarm::Overloaded)));
}

/// It has resumed streams until it is nearly full again, so it falls behind at once.
#[test]
fn a_full_receiver_whose_core_slows_down_keeps_some_streams_whole() {
    const CRANES: usize = 24;
    let mut rig = port(End::Receiver, CRANES);
    load(&mut rig, (End::Receiver, CRANES), 1.185, 1_500 * MS);
    let before = rig.losses();
    load(&mut rig, (End::Receiver, CRANES), 2.015, 700 * MS);
    let after = rig.losses();
    let least = (0..CRANES).map(|it| after[it] - before[it]).min().unwrap();
    assert!(least <= 14, "each stream lost at least {least} of 1,400");
}

/// The usual load fits, but not beside the reserve that it has kept since it fell behind again.
#[test]
fn a_busy_receiver_that_has_fallen_behind_twice_resumes_every_stream() {
    const CRANES: usize = 24;
    const USUAL: f64 = 0.83;
    let mut rig = port(End::Receiver, CRANES);
    for (share, span) in
        [(USUAL, SECOND), (1.185, 1_500 * MS), (2.015, 700 * MS), (USUAL, 2 * SECOND)]
    {
        load(&mut rig, (End::Receiver, CRANES), share, span);
    }
    let before = rig.losses();
    load(&mut rig, (End::Receiver, CRANES), USUAL, 500 * MS);
    assert_eq!(rig.losses(), before);
}

/// The first console numbers half a million commands a second, and does not send them. That costs
/// neither end anything.
#[test]
fn a_peer_that_claims_false_losses_does_not_keep_its_neighbours_paused() {
    const CRANES: usize = 8;
    let play = |claimed: u64| {
        let mut rig = port(End::Receiver, CRANES);
        rig.hostile = Some(CRANES);
        let commands = rig.connection(CONSOLE).stats().senders[0].stream;
        let mut losses = Vec::new();
        for (share, rounds) in [(0.1, 10), (1.2, 100), (0.1, 50), (0.1, 50)] {
            let before = rig.losses();
            for _ in 0..rounds {
                let now = rig.ends[CONSOLE].host.clock.read(rig.now());
                rig.connection(CONSOLE).skip(now, commands, claimed).unwrap();
                load(&mut rig, (End::Receiver, CRANES), share, 20 * MS);
            }
            losses.push((1..CRANES).map(|it| rig.losses()[it] - before[it]).sum::<u64>());
        }
        println!("{claimed} false losses in each tick: the neighbours lost {losses:?}");
        (losses[1], losses[3])
    };
    let ((honest, _), (during, after)) = (play(0), play(10_000));
    assert!(honest > 0 && during <= honest * 5 / 4, "{during} lost, and {honest} with no lie");
    assert_eq!(after, 0, "a second after the overload");
}

/// Forwards only statuses. In place of the rest it sends each crane 100,000 copies a second of the first
/// packet of this kind, cut to a few bytes. That is within the fibre's rate.
fn flood_of(kind: u8) -> Lie {
    let mut floods = HashMap::new();
    let mut falsify = lies::named("false equations").unwrap();
    Box::new(move |truth: HopPacket| {
        let mut packets = Vec::from_iter((truth.kind == kind::STATUS).then(|| truth.clone()));
        if let Some(mut it) = falsify(truth.clone()).into_iter().find(|it| it.kind == kind) {
            it.body.truncate(if kind == kind::RECODED { 16 } else { 1 });
            floods.entry(it.to).or_insert(it);
        }
        if let Some(next) = floods.get_mut(&truth.to).filter(|it| it.to_receiver) {
            while next.at < truth.at + 110 * MS {
                packets.push(next.clone());
                next.at += MS / 100;
            }
        }
        packets
    })
}

/// With the fibre cut, nothing is lost. A thread that took the flood for load would pause its streams.
#[test]
fn a_relay_that_floods_a_thread_is_no_worse_than_a_cut() {
    for kind in [kind::STATUS, kind::CONTROL, kind::RECODED] {
        let mut setup = Setup::kestrel(1).losing(0.0).streams(8, 2_000);
        setup.scenario.receiver_thread =
            Some(ThreadKeys { connections: 8, ..ThreadKeys::default() });
        let mut rig = setup.build();
        rig.relays[FIBRE].compromise();
        let mut rig = rig.open();
        rig.relays[FIBRE].liar().set_lie(Some(flood_of(kind)));
        rig.run(SECOND);
        assert_eq!(still_missing(&mut rig, 0..8), 0, "in a flood of kind {kind}");
    }
}

/// What one live crane loses in the half second after a hundred others die, and in the two seconds after that.
/// Their consoles go on sending, since only the way back may be cut. The thread is so many `times` slower than a
/// real one, so that each stands for so many cranes.
fn lost_beside_dead_cranes(seed: u64, times: f64) -> [u64; 2] {
    const CRANES: usize = 101;
    let mut setup = Setup::kestrel(seed).losing(0.0).streams(CRANES, 1);
    setup.scenario.sender_thread =
        Some(ThreadKeys { connections: CRANES, ..ThreadKeys::default() });
    let mut rig = setup.build();
    rig.traffic[MAIN].per_second = 300;
    let mut rig = rig.open();
    rig.traffic[1..].fill(Traffic { per_second: 20, lengths: 64..=64 });
    (1..CRANES).for_each(|number| rig.change_end(2 * number + CRANE, Change::Kill));
    [SECOND / 2, 2 * SECOND].map(|span| {
        let before = rig.losses()[MAIN];
        slow_down(&mut rig, End::Sender, times, span);
        rig.losses()[MAIN] - before
    })
}

#[test]
fn thousands_of_dead_cranes_cost_a_live_one_no_message() {
    assert_eq!(lost_beside_dead_cranes(1, 25.0), [0, 0]);
}

#[test]
fn dead_cranes_cost_a_live_one_no_message_before_they_are_found_dead() {
    on_seeds([1], |run| {
        let [at_first, later] = lost_beside_dead_cranes(run.seed, 50.0);
        assert_eq!(later, 0);
        run.at_most("lost at first", at_first as f64, 0.0);
    });
}

#[test]
fn dead_cranes_cost_a_live_one_no_message_on_a_thread_that_is_slower_still() {
    on_seeds([1], |run| {
        let [at_first, _] = lost_beside_dead_cranes(run.seed, 60.0);
        run.at_most("lost at first", at_first as f64, 0.0).open_bug("O6");
    });
}

/// A sender that misses the start of an overload may never see it, since its wait then stops growing.
/// It judges in windows that are longer than the 25 ms, so the overload starts at ten places in those.
#[test]
fn a_stall_does_not_hide_the_start_of_an_overload_from_a_sender() {
    let time_to_alarm = |for_ms: f64, phase: Nanos| {
        let mut rig = port(End::Sender, 24);
        rig.run(SECOND);
        rig.thread_keys(End::Sender).preempted =
            Some(Preempted { for_ms, every_ms: 100.0, interrupts: false });
        rig.run(100 * MS);
        rig.thread_keys(End::Sender).preempted = None;
        rig.run(100 * MS + phase);
        let steps = (1..40).find(|_| {
            load(&mut rig, (End::Sender, 24), 2.95, 25 * MS);
            (0..rig.ends.len()).any(|host| rig.alarms(host).contains(&Alarm::Overloaded))
        });
        steps.expect("it is overloaded") * 25 * MS
    };
    let [calm, stalled] = [1.0, 80.0].map(|for_ms| {
        let times = Vec::from_iter((0..10).map(|place| time_to_alarm(for_ms, place * 10 * MS)));
        [times.iter().sum::<Nanos>() / 10, times.into_iter().max().unwrap()]
    });
    assert!(
        (0..2).all(|it| stalled[it] <= calm[it] + 25 * MS),
        "the alarm's mean and worst are {calm:?} ns, and {stalled:?} after a stall"
    );
}

/// Ten of 200 peers send ten messages a second, and the rest are idle. Their receiving thread is so many `times` slower
/// than a real one: at 60 they stand for 4,000 on a third of a core. Returns how many of the ten get nothing in the second
/// that begins so long `after` a stall of that thread, or at the same time with no stall.
fn silent_among_idle_peers(times: f64, is_stalled: bool, after: Nanos) -> usize {
    const PEERS: usize = 200;
    const LIVE: usize = 10;
    const STALL: Nanos = 6 * SECOND;
    let direct = Via::Direct { listener: End::Receiver };
    let mut setup = Setup::one_clean_path(1).all_via(direct).streams(PEERS, 1);
    setup.scenario.deadline_ms = 300.0;
    setup.scenario.receiver_thread =
        Some(ThreadKeys { connections: PEERS, ..ThreadKeys::default() });
    let mut rig = setup.build();
    rig.ends.iter_mut().for_each(|end| end.config.keep_alive = TimeDelta::from_secs(5));
    rig.quiet = true;
    let mut rig = rig.open();
    // Each delivery adds to its stream's delays.
    let delays = |rig: &Rig| Vec::from_iter(rig.checkers().map(|it| it.verdict().delays.clone()));
    let silent_in = |rig: &mut Rig, span: Nanos| {
        let before = delays(rig);
        for stream in (0..LIVE).cycle().take((span / (10 * MS)) as usize) {
            rig.send(stream, 20);
            slow_down(rig, End::Receiver, times, 10 * MS);
        }
        let after = delays(rig);
        (0..LIVE).filter(|&stream| after[stream] == before[stream]).count()
    };
    silent_in(&mut rig, 6 * SECOND);
    assert_eq!(silent_in(&mut rig, SECOND), 0, "before the stall");
    let [for_ms, every_ms] = [STALL, rig.now() + STALL].map(|it| (it / MS) as f64);
    rig.thread_keys(End::Receiver).preempted =
        is_stalled.then_some(Preempted { for_ms, every_ms, interrupts: false });
    silent_in(&mut rig, STALL);
    rig.thread_keys(End::Receiver).preempted = None;
    silent_in(&mut rig, after);
    silent_in(&mut rig, SECOND)
}

#[test]
fn a_thread_with_thousands_of_idle_peers_recovers_from_a_long_stall() {
    let [calm, stalled] = [false, true].map(|it| silent_among_idle_peers(60.0, it, 4 * SECOND));
    assert_eq!(calm, 0, "with no stall");
    assert!(stalled == 0, "{stalled} streams get nothing");
}

/// Their keep-alives come together, and that alone makes the thread late.
#[test]
fn idle_peers_do_not_keep_a_slow_thread_overloaded() {
    assert_eq!([false, true].map(|it| silent_among_idle_peers(90.0, it, 7 * SECOND)), [0, 0]);
}

/// Their keep-alives cost it next to nothing, so it has no reason to slow them.
#[test]
fn a_thread_that_video_fills_finds_its_dead_idle_peers_within_their_keep_alive() {
    const CRANES: usize = 24;
    const IDLE: usize = 8;
    let mut setup = Setup::kestrel(1).losing(0.0).streams(CRANES, 2_000);
    setup.scenario.receiver_thread =
        Some(ThreadKeys { connections: CRANES, ..measured_core(End::Receiver) });
    let mut rig = setup.build();
    rig.ends.iter_mut().for_each(|end| end.config.keep_alive = TimeDelta::from_millis(100));
    rig.traffic[..IDLE].iter_mut().for_each(|it| it.per_second = 0);
    let mut rig = rig.open();
    rig.run(SECOND);
    let delays = Vec::from_iter((0..IDLE).map(|number| {
        load(&mut rig, (End::Receiver, CRANES - IDLE), 1.0, 310 * MS);
        rig.change_end(2 * number + CONSOLE, Change::Kill);
        let is_found = |_: &u64| {
            load(&mut rig, (End::Receiver, CRANES - IDLE), 1.0, 10 * MS);
            rig.events(2 * number + CRANE).any(|it| it == ConnectionEvent::LinkDown)
        };
        (1..100).find(is_found).expect("it is found") * 10
    }));
    // The longest round trip is 82 ms.
    assert!(delays.iter().all(|&ms| ms <= 100 + 82 + 170), "{delays:?}");
}
