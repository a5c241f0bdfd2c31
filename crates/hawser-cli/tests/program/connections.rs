//! What the streams between two ends share: one connection, with its paths and its owner.

use std::net::UdpSocket;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

use hawser_daemon::log::Event;
use hawser_daemon::monitor;
use hawser_testkit::{eventually, reserve_address};
use rustix::process::Signal;

use crate::applications::Applications;
use crate::fixture::Service;
use crate::proxy::Proxy;
use crate::quickstart::{PATHS, Quickstart, RECEIVER, SENDER};
use crate::stalls::Stalls;
use crate::test_network::{COMMANDS, CRANE, TestNetwork};

/// One connection, on which the console sends commands and the crane sends video and status.
fn three_streams(id: u32) -> (TestNetwork, Service) {
    let mut network = TestNetwork::new();
    let relay = network.add_relay("a");
    network.add_connection(id);
    network.add_stream(id, "video", CRANE);
    network.add_stream(id, "status", CRANE);
    (network, relay)
}

#[test]
fn streams_go_both_ways_on_one_connection_and_restart_together() {
    let (network, relay) = three_streams(1);
    let mut ends = network.start_ends();
    network.all_flow();

    drop(ends.crane);
    ends.crane = network.fixture.start("endpoint crane.toml");
    network.loads().for_each(|load| load.flows_in(2));
    drop(ends.console);
    ends.console = network.fixture.start("endpoint console.toml");
    network.loads().for_each(|load| load.flows_in(3));

    relay.signal(Signal::TERM);
    let draining = relay.wait_for(|event| matches!(event, Event::Draining { .. }));
    assert_eq!(draining, Event::Draining { connections: 1 });
}

/// The new console has no `status` stream, and the old console must lose that one too.
#[test]
fn all_of_a_cranes_streams_change_hands_together() {
    // Every crane on the host with the same key and id remembers the generation.
    const ID: u32 = 9_001;
    let (mut network, _relay) = three_streams(ID);
    let _ends = network.start_ends();
    network.all_flow();

    let status = network.remove_stream(ID, "status").load;
    let (new_input, new_output) = (reserve_address(), reserve_address());
    network.stream(ID, COMMANDS).input = new_input;
    network.stream(ID, "video").output = new_output;
    network.write_ends();
    network.fixture.edit("console.toml", "\nrole =", "\ngeneration = 1\nrole =");
    let [commands, video] = [COMMANDS, "video"].map(|name| network.remove_stream(ID, name).load);
    let new_video = video.second_sink(UdpSocket::bind(new_output).unwrap());
    let _successor = network.fixture.start("endpoint console.toml");
    new_video.flows_in(1);
    eventually("the commands have a new epoch", || commands.received().epochs.len() == 2);

    // The old console still runs, and is still given commands.
    let with_old_console = || [&commands, &video, &status].map(|it| it.received().delivered);
    let before = with_old_console();
    sleep(Duration::from_secs(3));
    assert_eq!(with_old_console(), before);
    assert!(video.received().last_index < new_video.received().first_index);

    commands.send_to(new_input);
    commands.flows_in(2);
    new_video.flows_in(1);
}

/// A stall of the machine rightly wakes the connection, so only the spans in which it stayed idle are counted.
/// With no stall, it must stay idle.
#[test]
fn an_idle_connection_costs_at_most_40_datagrams_a_second_and_wakes_up() {
    let quickstart = Quickstart::new();
    let mut applications = Applications::new(quickstart.port, quickstart.port + RECEIVER);
    let proxies =
        ["sender", "receiver"].map(|end| PATHS.map(|path| Proxy::insert(&quickstart, end, path)));
    let _services = quickstart.start();
    applications.assert_messages_come_through();
    let is_idle = |end| {
        let status = quickstart.target(end).status(1).unwrap().service;
        matches!(status, monitor::Service::Endpoint(endpoint) if endpoint.peers[0].idle)
    };
    for end in [SENDER, RECEIVER] {
        eventually("the end is idle", || is_idle(end));
    }

    let counts = Vec::from_iter(proxies.as_flattened().iter().map(|proxy| {
        let count = Arc::new(AtomicU32::new(0));
        let shared = count.clone();
        proxy.filter(move |_, _| {
            shared.fetch_add(1, Relaxed);
            true
        });
        count
    }));
    // For each end, what it sends and what it is sent, on all three paths.
    let totals =
        || [0, 1].map(|end| counts[3 * end..][..3].iter().map(|it| it.load(Relaxed)).sum::<u32>());
    let (mut spans, mut false_wake_ups) = (Vec::new(), 0);
    let mut next_stalls = Stalls::from_now();
    for _ in 0..20 {
        // A stall just before a span can show only in it.
        let stalls = std::mem::replace(&mut next_stalls, Stalls::from_now());
        eventually("both ends are idle", || is_idle(SENDER) & is_idle(RECEIVER));
        match rates_if_idle(totals, || is_idle(SENDER) & is_idle(RECEIVER), &stalls) {
            Ok(rates) => spans.push(rates),
            Err(Break::Stall) => {}
            Err(Break::FalseWakeUp) => false_wake_ups += 1,
        }
        if spans.len() == 5 {
            break;
        }
    }
    // Not every stall can be seen.
    assert!(false_wake_ups < 3, "it woke {false_wake_ups} times with no stall");
    println!("datagrams a second: {spans:.1?}");
    if spans.len() < 5 {
        hawser_testkit::skip(
            "the machine stalls too often to count an idle connection's datagrams",
        );
    } else {
        // Every few seconds a status is older than its look, so one span may hide a wake-up.
        spans.sort_by(|one, other| (one[0] + one[1]).total_cmp(&(other[0] + other[1])));
        let means = [0, 1].map(|end| spans[..4].iter().map(|it| it[end]).sum::<f64>() / 4.0);
        assert!(means.iter().all(|&mean| mean <= 40.0), "{spans:.1?}");
    }
    // That is about five seconds of keep-alives.
    eventually("every hop is kept alive", || counts.iter().all(|it| it.load(Relaxed) >= 40));
    applications.assert_messages_come_through();
}

/// Why a span was not counted.
enum Break {
    Stall,
    FalseWakeUp,
}

/// The rates of `totals` over five keep-alives, if the connection was idle all that time. A status is fresh
/// after 250 ms, and an end that wakes stays awake for 300 ms. So looks that come between those miss little.
fn rates_if_idle(
    totals: impl Fn() -> [u32; 2],
    is_idle: impl Fn() -> bool,
    stalls: &Stalls,
) -> Result<[f64; 2], Break> {
    /// Between two looks, an idle end has about 7 datagrams and one that is awake about 75.
    const BURST: u32 = 30;
    let mut looks = Vec::<(Instant, [u32; 2])>::new();
    let (mut last, mut bursts) = ((Instant::now(), totals()), 0);
    for _ in 0..6 {
        sleep(Duration::from_millis(251));
        let (look, is_idle) = ((Instant::now(), totals()), is_idle());
        let is_late = last.0.elapsed() >= Duration::from_millis(300);
        bursts += usize::from((0..2).any(|end| look.1[end] - last.1[end] > BURST));
        if is_late || (!is_idle && stalls.may_have_come()) {
            return Err(Break::Stall);
        } else if !is_idle {
            return Err(Break::FalseWakeUp);
        }
        last = look;
        looks.push(look);
    }
    // An old status can hide a wake-up, but not one that lasts through every look.
    if (1..looks.len()).contains(&bursts) && stalls.may_have_come() {
        return Err(Break::Stall);
    }
    let ((start, before), (end, after)) = (looks[0], looks[5]);
    Ok([0, 1].map(|it| f64::from(after[it] - before[it]) / (end - start).as_secs_f64()))
}
