//! An endpoint's metrics across reloads.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::time::Duration;

use hawser_daemon::monitor::Target;
use hawser_testkit::{eventually, reserve_address};
use rustix::process::Signal;

use crate::direct::*;
use crate::fixture::Fixture;
use crate::test_network::{CONSOLE, CRANE};

/// The sum of the series that start with one of `names`. No series may be there twice.
fn total(address: SocketAddr, names: &[&str]) -> u64 {
    let page = address.to_string().parse::<Target>().unwrap().get("/metrics").unwrap();
    let lines = page.lines().filter(|line| !line.starts_with('#'));
    let (mut seen, mut sum) = (HashSet::new(), 0);
    for (series, value) in lines.map(|line| line.rsplit_once(' ').unwrap()) {
        assert!(seen.insert(series), "{series} is there twice");
        if names.iter().any(|name| series.starts_with(name)) {
            sum += value.parse::<u64>().unwrap();
        }
    }
    sum
}

#[test]
fn the_totals_count_each_message_once_while_reloads_replace_streams_and_peers() {
    let (fixture, application) = (Fixture::new(), Reader::new());
    let [port, input, at_console, at_crane] = [(); 4].map(|()| reserve_address());
    let console_text = |name, priority| {
        let stream = sends("video", input, &format!("{LONG}\npriority = '{priority}'"));
        format!("metrics = '{at_console}'\n{}", peer(CONSOLE, name, 1, port, &[stream]))
    };
    let crane_text = |name, seconds| {
        let stream = receives("video", application.address, &format!("deadline = '{seconds}s'"));
        format!("metrics = '{at_crane}'\n{}", peer(CRANE, name, 1, port, &[stream]))
    };
    let console = start_end(&fixture, "console.toml", CONSOLE, &console_text("a", "normal"));
    let crane = start_end(&fixture, "crane.toml", CRANE, &crane_text("a", 5));
    let load = keep_sending(input);
    let reloads = [
        (&console, "console.toml", CONSOLE, console_text("a", "high")),
        (&crane, "crane.toml", CRANE, crane_text("a", 4)),
        (&console, "console.toml", CONSOLE, console_text("b", "high")),
        (&crane, "crane.toml", CRANE, crane_text("b", 4)),
    ];
    for (round, (end, file, role, text)) in reloads.into_iter().enumerate() {
        application.flows_in(1 + round);
        write_end(&fixture, file, role, &text);
        end.reload().unwrap();
    }
    application.flows_in(5);
    drop(load);
    let sent = || total(at_console, &["hawser_sent_messages_total"]);
    let mut told = 0;
    eventually("both ends count what the application was told", || {
        told = application.flows_in(5).iter().map(|run| run.delivered + run.lost).sum();
        [sent(), total(at_crane, &["hawser_messages_total"])] == [told; 2]
    });

    // With its peer gone, a send stream goes on closing beside its successor for its whole deadline.
    crane.signal(Signal::KILL);
    write_end(&fixture, "console.toml", CONSOLE, &console_text("b", "low"));
    console.reload().unwrap();
    for _ in 0..3 {
        std::thread::sleep(Duration::from_millis(300));
        assert!(sent() == told);
    }
}
