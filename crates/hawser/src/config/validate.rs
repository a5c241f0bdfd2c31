//! The ranges that settings must be in. A file is checked when it is resolved. A program can also
//! fill the settings in itself, so they are checked again before a worker sees them.

use std::num::NonZeroUsize;

use hawser_proto::{MAX_PATHS, MTU_RANGE, Recode, Redundancy, RelayConfig, TimeDelta};

use super::error::{ConfigError, Table};
use super::text::Text;
use super::{RelaySettings, StreamSettings};

/// A stream keeps its messages for its deadline, and may wait as long to stop. A longer delay or
/// clock error would say nothing useful.
const LONGEST_TIME: TimeDelta = TimeDelta::from_secs(60);
/// Each thread has its own sockets and buffers, so a typing mistake must not ask for millions.
const MOST_THREADS: usize = 256;
/// The widest window that `recode = { all = ... }` may ask for.
const WIDEST_WINDOW: u16 = 256;

impl StreamSettings {
    /// Checks that every value is in its range.
    pub fn validate(&self) -> Result<(), ConfigError> {
        let (table, config) = (Table::of_stream(&self.name), &self.config);
        let count = config.paths.len();
        if !(1..=MAX_PATHS).contains(&count) {
            let message =
                format!("there are {count}; give 1 to {MAX_PATHS} [[stream.path]] tables");
            return Err(table.error("path", message));
        }
        if self.sockets.len() != count {
            return Err(table.error("sockets", format!("give one for each of the {count} paths")));
        }
        check_time(&table, "deadline", config.deadline)?;
        if config.paths.iter().all(|path| path.min_delay >= config.deadline) {
            let problem = "is no longer than any path's min_delay, so nothing could be delivered";
            let message = format!("{} {problem}; raise it", config.deadline.to_text());
            return Err(table.error("deadline", message));
        }
        check_time(&table, "clock_error", config.clock_error.unwrap_or_default())?;
        for (path, socket) in config.paths.iter().zip(&self.sockets) {
            let table = table.entry("path", &socket.name);
            if !MTU_RANGE.contains(&path.mtu) {
                let (least, most) = MTU_RANGE.into_inner();
                let message = format!("{} is out of range; use {least} to {most}", path.mtu);
                return Err(table.error("mtu", message));
            }
            if path.rate.0 == 0 {
                return Err(table.error("rate", "nothing could be sent; give a rate above zero"));
            }
            check_time(&table, "min_delay", path.min_delay)?;
            check_time(&table, "min_delay_back", path.min_delay_back)?;
            check_dscp(&table, socket.dscp)?;
        }
        check_redundancy(&table, self.redundancy)
    }
}

impl RelaySettings {
    /// Checks that every value is in its range.
    pub fn validate(&self) -> Result<(), ConfigError> {
        validate_relay(&self.config)?;
        check_threads(self.threads)?;
        check_dscp(&Table::default(), self.dscp)?;
        // The packaged unit waits only a little longer than this for a relay to stop.
        check_time(&Table::default(), "drain", self.drain)
    }
}

/// Checks the part of a relay's settings that can change while it runs.
pub fn validate_relay(config: &RelayConfig) -> Result<(), ConfigError> {
    if config.secrets.is_empty() {
        let message = "with none, no stream could join; make one with `hawser keygen --pool`";
        return Err(ConfigError::new("secrets", message));
    }
    if let Recode::All { window } = config.recode
        && !(1..=WIDEST_WINDOW).contains(&window)
    {
        let message = format!("no window is {window} wide; use 1 to {WIDEST_WINDOW}");
        return Err(ConfigError::new("recode.all", message));
    }
    Ok(())
}

pub(crate) fn check_threads(threads: Option<NonZeroUsize>) -> Result<(), ConfigError> {
    if threads.is_some_and(|threads| threads.get() > MOST_THREADS) {
        let remedy = format!("give at most {MOST_THREADS}, and no more than there are cores");
        return Err(ConfigError::new("threads", format!("too many; {remedy}")));
    }
    Ok(())
}

fn check_time(table: &Table, key: &str, time: TimeDelta) -> Result<(), ConfigError> {
    if time > LONGEST_TIME {
        return Err(table.error(key, format!("too long; give at most {}", LONGEST_TIME.to_text())));
    }
    Ok(())
}

fn check_dscp(table: &Table, dscp: Option<u8>) -> Result<(), ConfigError> {
    if dscp.is_some_and(|dscp| dscp >= 64) {
        return Err(table.error("dscp", "out of range; use 0 to 63 (expedited forwarding is 46)"));
    }
    Ok(())
}

fn check_redundancy(table: &Table, redundancy: Redundancy) -> Result<(), ConfigError> {
    if redundancy.target_miss.is_some_and(|share| !(share > 0.0 && share < 1.0)) {
        return Err(table.error("target_miss", "give a share between 0 and 1, such as 0.001"));
    }
    if redundancy.budget.is_some_and(|ratio| !(1.0..f64::INFINITY).contains(&ratio)) {
        let message = "give the wire bytes for each byte of messages: at least 1, such as 2.5";
        return Err(table.error("budget", message));
    }
    Ok(())
}
