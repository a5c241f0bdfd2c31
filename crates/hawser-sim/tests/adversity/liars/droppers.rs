//! A relay that drops a part of the data, or one stream, or drops only now and then.

use hawser_proto::Alarm;
use hawser_sim::adversary::HopPacket;

use super::{lies, turn, with_liar};
use crate::rig::*;

/// The light stream beside the video.
const STATUS: usize = 1;

/// The customer's first paths. 5G loses 5% in bursts of 20, so alone it misses about 0.05% of the video.
fn port(seed: u64, paths: usize) -> Setup {
    let mut setup = Setup::kestrel(seed).losing(0.05);
    setup.scenario.paths.truncate(paths);
    setup
}

fn with_status(setup: Setup, liar: usize) -> Rig {
    let mut rig = setup.also(Direction::Forward, Priority::Normal).build();
    rig.traffic[STATUS] = Traffic { per_second: 200, lengths: 200..=200 };
    rig.relays[liar].compromise();
    rig.open()
}

/// The fibre's relay tells a lie for `lasting` of `every`. Returns the share of a stream that is missed from its
/// second turn on.
fn missed_by_turns(mut rig: Rig, stream: usize, lie: &str, [lasting, every]: [Nanos; 2]) -> f64 {
    let since = rig.now() + every;
    while rig.now() < since + 8 * SECOND {
        turn(&mut rig, FIBRE, lies::named(lie).unwrap());
        rig.run(lasting);
        rig.relays[FIBRE].liar().set_lie(None);
        rig.run(every - lasting);
    }
    rig.settle();
    let (missed, sent) = rig.missed_of(stream, since..rig.now());
    missed as f64 / sent as f64
}

/// Demands no more misses than a cut of the fibre costs the video, over three seeds.
#[track_caller]
fn expect_no_worse(name: &str, missed: impl Fn(u64) -> f64) {
    let missed = (1..=3).map(missed).sum::<f64>() / 3.0;
    assert!(missed <= 0.000_5, "{name}: {:.3}% missed", missed * 100.0);
}

#[test]
fn with_two_paths_a_relay_that_drops_much_is_no_worse_than_its_cut() {
    for (lie, turns) in
        [("30% of data dropped", [SECOND, SECOND]), ("50% of sources dropped", [SECOND, SECOND])]
    {
        let rig = |seed| with_liar(port(seed, 2), FIBRE);
        expect_no_worse(lie, |seed| missed_by_turns(rig(seed), MAIN, lie, turns));
    }
}

#[test]
fn a_relay_gains_nothing_by_waiting_until_its_loss_rate_is_low_again() {
    let (rig, lie) = (|seed| with_liar(port(seed, 2), FIBRE), "45% of data dropped");
    expect_no_worse(lie, |seed| missed_by_turns(rig(seed), MAIN, lie, [200 * MS, 1_500 * MS]));
}

#[test]
fn with_two_paths_a_relay_that_drops_one_stream_is_no_worse_than_its_cut() {
    for (lie, turns) in [
        ("the second stream dropped", [SECOND, SECOND]),
        ("40% of the second stream dropped", [SECOND, SECOND]),
        ("the second stream dropped", [300 * MS, 3 * SECOND]),
    ] {
        let rig = |seed| with_status(port(seed, 2), FIBRE);
        let missed = (1..=3).map(|seed| missed_by_turns(rig(seed), STATUS, lie, turns));
        // A cut costs so light a stream up to 0.2% here.
        let missed = missed.sum::<f64>() / 3.0;
        assert!(missed <= 0.002, "{lie}: {:.3}% missed", missed * 100.0);
    }
}

/// Until it is found out, the stream loses about what the other path does.
#[test]
fn one_loss_does_not_spoil_the_later_copies_of_a_stream_that_is_dropped() {
    let missed = |seed| {
        let mut setup = port(seed, 2);
        (
            setup.scenario.paths[FIVE_G].far.burst_packets,
            setup.scenario.paths[FIVE_G].far.burst_shape,
        ) = (None, None);
        let mut rig = with_status(setup, FIBRE);
        let since = rig.now();
        turn(&mut rig, FIBRE, lies::named("the second stream dropped").unwrap());
        rig.run(SECOND);
        rig.settle();
        rig.missed_of(STATUS, since..rig.now()).0
    };
    let missed: usize = (1..=8).map(missed).sum();
    assert!(missed <= 20, "{missed} missed");
}

#[test]
fn a_relay_that_drops_one_stream_raises_an_alarm() {
    for (seed, liar) in [(1, FIBRE), (1, FIVE_G), (2, FIVE_G), (3, FIVE_G), (4, FIVE_G)] {
        let mut rig = with_status(port(seed, 3), liar);
        turn(&mut rig, liar, lies::named("the second stream dropped").unwrap());
        rig.run(8 * SECOND);
        assert!(rig.alarms(CONSOLE).contains(&Alarm::StreamDropped { path: liar }));
        let stats = rig.connection(CONSOLE).stats();
        let counts = stats.paths.iter().map(|it| it.send.dropped_streams);
        assert!(counts.eq((0..3).map(|path| u64::from(path == liar))));
    }
}

/// The packets do arrive, but are of no use.
#[test]
fn a_relay_that_delays_one_stream_is_found_out_like_one_that_drops_it() {
    let missed = |seed| {
        let mut rig = with_status(port(seed, 2), FIBRE);
        let delay = |mut packet: HopPacket| {
            let is_status = kind::DATA.contains(&packet.kind) && packet.body.get(2) == Some(&1);
            packet.at += if is_status { 80 * MS } else { 0 };
            vec![packet]
        };
        turn(&mut rig, FIBRE, Box::new(delay));
        rig.run(SECOND);
        let since = rig.now();
        rig.run(7 * SECOND);
        rig.settle();
        let (missed, sent) = rig.missed_of(STATUS, since..rig.now());
        let has_alarm = rig.alarms(CONSOLE).contains(&Alarm::StreamDropped { path: FIBRE });
        assert!(has_alarm, "seed {seed}: no alarm, and {missed} of {sent} missed");
        missed as f64 / sent as f64
    };
    let missed = (1..=3).map(missed).sum::<f64>() / 3.0;
    assert!(missed <= 0.002, "{:.3}% missed", missed * 100.0);
}

/// It sheds the copies that it does not need, and those come on the slower path.
#[test]
fn a_receiver_that_is_behind_gets_no_relay_blamed() {
    for message_us in [300.0, 400.0, 450.0, 500.0, 600.0, 1_000.0] {
        let mut rig = with_status(port(1, 2).work_ns(1.0), FIBRE);
        rig.thread_keys(End::Receiver).message_us = message_us;
        rig.run(8 * SECOND);
        let is_blame = |alarm: &Alarm| matches!(alarm, Alarm::StreamDropped { .. });
        assert!(!rig.alarms(CONSOLE).iter().any(is_blame), "{message_us} µs for a message");
    }
}

#[test]
fn loss_that_spares_no_stream_or_no_path_raises_no_alarm() {
    let mut rig = with_status(port(1, 3).fading(0.1, 20.0), FIBRE);
    turn(&mut rig, FIBRE, lies::named("30% of data dropped").unwrap());
    rig.run(8 * SECOND);
    assert_eq!(rig.alarms(CONSOLE), []);

    let mut rig = port(1, 2).losing(0.0).also(Direction::Forward, Priority::Normal).build();
    rig.traffic[STATUS].per_second = 200;
    rig.relays.iter_mut().for_each(|relay| relay.compromise());
    let mut rig = rig.open();
    for path in [FIBRE, FIVE_G] {
        turn(&mut rig, path, lies::named("the second stream dropped").unwrap());
    }
    rig.run(8 * SECOND);
    assert_eq!(rig.alarms(CONSOLE), []);
}
