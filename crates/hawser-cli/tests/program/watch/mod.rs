//! Watching real processes, with the tools that an operator would use.

mod commands;
mod metrics;
mod prometheus;

use std::net::UdpSocket;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use hawser_daemon::monitor::{self, EndpointStatus, Target};
use hawser_testkit::Author;

use crate::fixture::output;
use crate::quickstart::{Quickstart, SENDER};

const GUIDE: &str = include_str!("../../../../../docs/monitoring.md");
const MONITORING: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../monitoring");

fn endpoint_status(target: &Target) -> EndpointStatus {
    match target.status(1).unwrap().service {
        monitor::Service::Endpoint(endpoint) => *endpoint,
        relay => panic!("{relay:?}"),
    }
}

/// Sends a message every few milliseconds, until the result is dropped.
fn traffic(quickstart: &Quickstart) -> mpsc::Sender<()> {
    let (socket, gateway) = (UdpSocket::bind("127.0.0.1:0").unwrap(), quickstart.address(SENDER));
    let message = Author::new().message(0, 900);
    let (running, stopped) = mpsc::channel();
    thread::spawn(move || {
        while stopped.recv_timeout(Duration::from_millis(3)) == Err(RecvTimeoutError::Timeout) {
            socket.send_to(&message, gateway).unwrap();
        }
    });
    running
}

/// Waits for something to be there, and gives it.
#[track_caller]
fn eventually<T>(what: &str, mut look: impl FnMut() -> Option<T>) -> T {
    let mut seen = None;
    hawser_testkit::eventually(what, || {
        seen = look();
        seen.is_some()
    });
    seen.unwrap()
}

/// Every word of `text` that is the name of a metric of Hawser's.
fn metric_names(text: &str) -> impl Iterator<Item = &str> {
    text.split(|c: char| !c.is_ascii_alphanumeric() && c != '_')
        .filter(|it| it.starts_with("hawser_"))
}
