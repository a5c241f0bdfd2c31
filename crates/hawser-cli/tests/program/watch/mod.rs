//! Watching real processes, with the tools that an operator would use.

mod commands;
mod desks;
mod metrics;
mod names;
mod prometheus;

use hawser_daemon::monitor::{self, EndpointStatus, Target};

use crate::fixture::output;
use crate::load::Source;
use crate::quickstart::Quickstart;
use crate::support::manual::Page;

const GUIDE: Page = Page("docs/monitoring.md");
const MONITORING: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../monitoring");

pub fn endpoint_status(target: &Target) -> EndpointStatus {
    match target.status(1).unwrap().service {
        monitor::Service::Endpoint(endpoint) => *endpoint,
        relay => panic!("{relay:?}"),
    }
}

/// Sends a message every 3 ms, until the result is dropped.
fn traffic(quickstart: &Quickstart) -> Source {
    quickstart.source(333, |_| 900)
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
