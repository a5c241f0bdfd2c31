//! A whole port looks for its peers at once, and the relays or the centre are short of time.
//!
//! Each crane is a host of its own, whose work takes no time. So only what it is told can slow it down.

use hawser_proto::{ConnectionEvent, TimeDelta};
use hawser_sim::scenario::ThreadKeys;
use hawser_testkit::seeds::{Run, on_seeds};

use crate::rig::*;

/// They stand for 4,000, so the costs are 20 times those of a real thread.
const CRANES: usize = 200;
/// So many of them have messages.
const BUSY: usize = 2;

/// A thread that has one part in `slowness` of a core for each 4,000 cranes.
/// A packet's whole cost is in its reading. In a connection's own step it would end that one's slice, which no real packet does.
fn thread(slowness: f64) -> ThreadKeys {
    let [read_us, send_us] = [3.5, 4.0].map(|micros| micros * 20.0 * slowness);
    let (connections, socket_kib) = (CRANES, 256);
    ThreadKeys { connections, read_us, send_us, socket_kib, ..Default::default() }
}

/// Its relays run, and its ends do not yet.
fn port(seed: u64, relays: f64, centre: f64) -> Rig {
    port_on(seed, thread(relays), thread(centre))
}

fn port_on(seed: u64, relays: ThreadKeys, centre: ThreadKeys) -> Rig {
    let mut setup = Setup::kestrel(seed).losing(0.0).all_via(Via::Relays(2)).streams(CRANES, 0);
    setup.scenario.relay_thread = Some(relays);
    setup.scenario.sender_thread = Some(centre);
    let mut rig = setup.build();
    rig.ends.iter_mut().for_each(|it| it.config.keep_alive = TimeDelta::from_secs(5));
    (0..rig.relays.len()).for_each(|relay| rig.start_relay(relay));
    rig
}

/// How many ends have last said that their stream has an epoch, and that its link is up.
fn ends_up(rig: &Rig) -> usize {
    let mut is_up = [false; 2 * CRANES];
    for told in &rig.history().events {
        match told.event {
            ConnectionEvent::NewEpoch(_) | ConnectionEvent::LinkUp => is_up[told.end] = true,
            ConnectionEvent::EpochEnded { .. } | ConnectionEvent::LinkDown => {
                is_up[told.end] = false
            }
            _ => {}
        }
    }
    is_up.into_iter().filter(|&it| it).count()
}

/// Plays until all are up together, or for `limit` seconds and one more, and states how long that took.
fn expect_all_up(run: &mut Run, name: &str, rig: &mut Rig, limit: u64) {
    let since = rig.now();
    while rig.now() - since < (limit + 1) * SECOND && ends_up(rig) < 2 * CRANES {
        rig.run(250 * MS);
    }
    let seconds = (rig.now() - since) as f64 / SECOND as f64;
    run.at_most(name, seconds, limit as f64);
}

fn start_and_return(run: &mut Run, (relays, centre): (f64, f64), (outage, limit): (Nanos, u64)) {
    let mut rig = port(run.seed, relays, centre);
    (0..2 * CRANES).for_each(|end| rig.start(end));
    expect_all_up(run, "seconds to start", &mut rig, limit);
    // It is long enough for each end to miss a keep-alive.
    (0..rig.relays.len()).for_each(|relay| rig.change_relay(relay, Change::Kill));
    rig.run(outage);
    assert_eq!(ends_up(&rig), 0);
    (0..rig.relays.len()).for_each(|relay| rig.start_relay(relay));
    expect_all_up(run, "seconds to return", &mut rig, limit);
}

#[test]
fn a_port_starts_and_returns_within_15_s_through_slow_relays() {
    on_seeds([1], |run| start_and_return(run, (3.0, 0.05), (5_500 * MS, 15)));
}

#[test]
fn a_port_starts_and_returns_within_15_s_at_a_slow_centre() {
    on_seeds([1], |run| start_and_return(run, (0.05, 2.0), (5_500 * MS, 15)));
}

/// Here one packet uses up a connection's slice.
#[test]
fn links_that_are_up_stay_up_at_a_centre_whose_cost_is_in_each_connections_step() {
    on_seeds([1], |run| {
        let slow = thread(2.0);
        let centre =
            ThreadKeys { read_us: slow.read_us / 7.0, packet_us: slow.read_us * 6.0 / 7.0, ..slow };
        let mut rig = port_on(run.seed, thread(0.05), centre);
        (0..2 * CRANES).for_each(|end| rig.start(end));
        rig.run(15 * SECOND);
        let since = rig.now();
        rig.run(15 * SECOND);
        let events = rig.history().events.iter();
        let downs =
            events.filter(|it| it.at >= since && it.event == ConnectionEvent::LinkDown).count();
        assert_eq!(ends_up(&rig), 2 * CRANES);
        run.at_most("links that go down", downs as f64, 0.0);
    });
}

#[test]
fn with_far_too_few_cores_it_is_slower_and_still_ends() {
    on_seeds([1], |run| start_and_return(run, (10.0, 4.0), (8 * SECOND, 45)));
}

#[test]
fn running_streams_go_on_while_the_others_start() {
    on_seeds([1], |run| {
        let mut rig = port(run.seed, 1.0, 0.25);
        (0..2 * BUSY).for_each(|end| rig.start(end));
        rig.run(2 * SECOND);
        const MESSAGES: u64 = 400;
        for step in 0..MESSAGES {
            if step == 100 {
                (2 * BUSY..2 * CRANES).for_each(|end| rig.start(end));
            }
            (0..BUSY).for_each(|stream| rig.send(stream, 100));
            rig.run(20 * MS);
        }
        expect_all_up(run, "seconds to start", &mut rig, 0);
        rig.settle();
        let lost = rig.losses().iter().sum::<u64>() as f64;
        run.share("on time", 1.0 - lost / (MESSAGES * BUSY as u64) as f64, 0.99);
    });
}

/// Each end is a host of its own, and all are up and idle.
fn port_without_threads(seed: u64) -> Rig {
    let setup = Setup::kestrel(seed).losing(0.01).all_via(Via::Relays(3));
    let mut rig = setup.streams(CRANES, 0).build();
    rig.ends.iter_mut().for_each(|it| it.config.keep_alive = TimeDelta::from_secs(5));
    let mut rig = rig.open();
    rig.run(10 * SECOND);
    rig
}

#[test]
fn all_consoles_restart_together_within_2_s() {
    on_seeds([1], |run| {
        let mut rig = port_without_threads(run.seed);
        (0..CRANES).for_each(|crane| rig.start(2 * crane + CONSOLE));
        rig.run(2 * SECOND);
        let slow = (0..2 * CRANES).filter(|&end| rig.epochs(end).len() < 2).count();
        run.at_most("ends with no new epoch", slow as f64, 0.0);
    });
}

/// Their new attachments make a rush at the other relays.
#[test]
fn a_drain_moves_all_idle_cranes_within_5_s() {
    on_seeds([1], |run| {
        let mut rig = port_without_threads(run.seed);
        for relay in &mut rig.relays[..2] {
            relay.host.running().unwrap().set_draining(true);
        }
        rig.run(5 * SECOND);
        let relays = rig.relays[..2].iter_mut().map(|it| it.host.running().unwrap().stats());
        let left: usize = relays.map(|it| it.active_connections).sum();
        run.at_most("connections left", left as f64, 0.0);
    });
}

/// A hundred others have just lost power, so their centre is in a rush.
#[test]
fn a_lone_crane_resumes_within_500_ms_beside_a_rush() {
    on_seeds([1], |run| {
        for dead_for in [0, 100 * MS, 6 * SECOND] {
            let mut rig = port(run.seed, 0.05, 0.05);
            (0..2 * CRANES).for_each(|end| rig.start(end));
            rig.run(3 * SECOND);
            (100..CRANES).for_each(|crane| rig.change_end(2 * crane + CRANE, Change::Kill));
            let phase = rig.rng.u64(..SECOND);
            rig.run(6 * SECOND + phase - dead_for);
            rig.change_end(CRANE, Change::Kill);
            rig.run(dead_for);
            let took = rig.restart_crane(2 * SECOND).expect("it resumes") / MS;
            run.at_most(&format!("ms after {} ms", dead_for / MS), took as f64, 490.0);
        }
    });
}

/// In a rush their calls back off, so each one that is lost costs more.
#[test]
fn cranes_on_lossy_paths_resume_within_a_second_although_they_restart_together() {
    const COUNT: usize = 100;
    on_seeds([1], |run| {
        let mut rig = Setup::one_clean_path(run.seed).fading(0.1, 5.0).streams(COUNT, 0).build();
        rig.ends.iter_mut().for_each(|it| it.config.keep_alive = TimeDelta::from_secs(5));
        rig.start_relay(FIBRE);
        (0..2 * COUNT).for_each(|end| rig.start(end));
        rig.run(15 * SECOND);
        let [few, all] = [10, COUNT].map(|count| {
            let epochs = |rig: &Rig, crane| rig.epochs_of(crane, 2 * crane + CONSOLE).len();
            let before = Vec::from_iter((0..count).map(|crane| epochs(&rig, crane)));
            (0..count).for_each(|crane| rig.start(2 * crane + CRANE));
            let have_resumed = |_: &u64| {
                rig.run(100 * MS);
                (0..count).all(|crane| epochs(&rig, crane) > before[crane])
            };
            (1..100).find(have_resumed).expect("they resume") as f64 / 10.0
        });
        run.at_most("seconds for ten", few, 1.0);
        run.at_most("seconds for all", all, 1.0).open_bug("Z37");
    });
}

/// Until its next keep-alive is due, a dead peer and an idle one send the same: nothing.
#[test]
fn an_idle_cranes_death_is_noticed_within_500_ms() {
    let mut rig = port_without_threads(1);
    (0..10).for_each(|crane| rig.change_end(2 * crane + CRANE, Change::Kill));
    rig.run(500 * MS);
    let noticed = 2 * CRANES - ends_up(&rig);
    rig.run(5 * SECOND);
    assert_eq!(ends_up(&rig), 2 * CRANES - 10);
    hawser_testkit::known_bug("Z38", "are noticed", || {
        assert!(noticed == 10, "{noticed} are noticed")
    });
}
