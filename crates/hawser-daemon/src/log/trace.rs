//! Shows the `tracing` events of Hawser's crates, such as why a path changed state.
//!
//! The environment variable `HAWSER_LOG` selects them: `debug` for all, or a list such as
//! `hawser_proto=debug,hawser=info`. Without it no subscriber is installed, and each trace point
//! costs one comparison.

use std::io::{self, Write};
use std::sync::Arc;

use anyhow::Context;
use hawser::now;
use hawser_proto::TimeDelta;
use parking_lot::Mutex;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt;
use tracing_subscriber::prelude::*;

use super::line::Event;
use super::rate_limit::RateLimit;
use super::writer::Logger;

// Set, it shows why a path or a stream changed state. That gain was not measured. It is unset by
// default, because it can write 1,000 lines a second. Set it while you look for a fault. No journal
// entry is about it; journal/decisions/watching.md has the rest of the monitoring.
const VARIABLE: &str = "HAWSER_LOG";
/// A service logs at most this many events at once, and this many a second after that.
const LINES_PER_SECOND: u64 = 1_000;

/// The events that the environment asks for.
pub struct Filter(Option<Targets>);

impl Filter {
    /// Reads `HAWSER_LOG`.
    pub fn from_env() -> anyhow::Result<Self> {
        let text = std::env::var(VARIABLE).ok().filter(|text| !text.is_empty());
        let remedy =
            || format!("{VARIABLE}: write `debug`, or a list such as `hawser_proto=debug`");
        text.map(|text| text.parse()).transpose().map(Self).with_context(remedy)
    }

    /// Prints every selected event to standard error. This may block, so it is not for a service.
    pub fn print_to_stderr(self) {
        if let Some(targets) = self.0 {
            let layer =
                fmt::layer().without_time().log_internal_errors(false).with_writer(io::stderr);
            tracing_subscriber::registry().with(with_spans(targets)).with(layer).init();
        }
    }

    /// Logs the selected events as `trace` lines. Those over the rate limit are counted as dropped.
    pub fn write_to(self, logger: Logger) {
        if let Some(targets) = self.0 {
            let interval = TimeDelta::from_secs(1) / LINES_PER_SECOND;
            let lines = Lines { logger, limit: RateLimit::new(LINES_PER_SECOND, interval).into() };
            let layer = fmt::layer().without_time().with_level(false).with_writer(Arc::new(lines));
            tracing_subscriber::registry().with(with_spans(targets)).with(layer).init();
        }
    }
}

/// The drivers' spans say which peer an event belongs to, so they are enabled whatever the targets.
fn with_spans(targets: Targets) -> Targets {
    targets.with_target("hawser::span", tracing::Level::DEBUG)
}

/// Turns each formatted event into one line of the log.
struct Lines {
    logger: Logger,
    limit: Mutex<RateLimit>,
}

impl Write for &Lines {
    /// The formatter writes a whole event in one call.
    fn write(&mut self, text: &[u8]) -> io::Result<usize> {
        if self.limit.lock().allows(now()) {
            let message = String::from_utf8_lossy(text).trim().to_owned();
            self.logger.write(None, Event::Trace { message });
        } else {
            self.logger.count_dropped_line();
        }
        Ok(text.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
