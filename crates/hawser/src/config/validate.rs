//! The ranges that settings must be in. A file is checked when it is resolved. A program can also
//! fill the settings in itself, so they are checked again before a worker sees them.

use std::collections::{HashMap, HashSet};
use std::num::NonZeroUsize;

use hawser_proto::{
    Delivery, KEEP_ALIVE_RANGE, MAX_PATHS, MAX_STREAMS, MTU_RANGE, Priority, Recode, Redundancy,
    RelayConfig, TimeDelta,
};

use super::error::{ConfigError, Table};
use super::rtp::Rtp;
use super::settings::{Direction, PeerSettings, RelaySettings, StreamSettings, TwoWayEnd};
use super::text::Text;

/// A stream keeps its messages for its deadline, and may wait as long to stop. A longer delay or
/// clock error would say nothing useful.
const LONGEST_TIME: TimeDelta = TimeDelta::from_secs(60);
/// The least time from a steady latency to the deadline. The protocol keeps the same margin when it
/// stops waiting for a missing message.
const STEADY_MARGIN: TimeDelta = TimeDelta::from_millis(2);
/// A gateway looks for silence every 50 ms.
const SHORTEST_SILENCE: TimeDelta = TimeDelta::from_millis(100);
/// Each thread has its own sockets and buffers, so a typing mistake must not ask for millions.
const MOST_THREADS: usize = 256;
/// The widest window that `recode = { all = ... }` may ask for.
const WIDEST_WINDOW: u16 = 256;

impl PeerSettings {
    /// Checks that every value is in its range, and that the streams fit the paths.
    pub fn validate(&self) -> Result<(), ConfigError> {
        let (table, config) = (Table::of_peer(&self.name), &self.config);
        table.check_name(&self.name)?;
        if !KEEP_ALIVE_RANGE.contains(&config.keep_alive) {
            let (least, most) = KEEP_ALIVE_RANGE.into_inner();
            let message = format!("out of range; use {} to {}", least.to_text(), most.to_text());
            return Err(table.error("keep_alive", message));
        }
        check_time(&table, "clock_error", config.clock_error.unwrap_or_default())?;
        self.check_paths(&table)?;
        self.check_consoles(&table)?;
        self.check_streams(&table)
    }

    fn check_paths(&self, table: &Table) -> Result<(), ConfigError> {
        let count = self.config.paths.len();
        if !(1..=MAX_PATHS).contains(&count) {
            let message = format!("there are {count}; give 1 to {MAX_PATHS} paths");
            return Err(table.error("path", message));
        }
        if self.sockets.len() != count {
            return Err(table.error("sockets", format!("give one for each of the {count} paths")));
        }
        for (path, socket) in self.config.paths.iter().zip(&self.sockets) {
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
        Ok(())
    }

    fn check_streams(&self, table: &Table) -> Result<(), ConfigError> {
        for direction in [Direction::Send, Direction::Receive] {
            let count = self.streams.iter().filter(|stream| stream.direction == direction).count();
            if count > MAX_STREAMS {
                let message = format!("there are {count} streams; give at most {MAX_STREAMS}");
                return Err(table.error(direction.name(), message));
            }
        }
        for (index, stream) in self.streams.iter().enumerate() {
            stream.check(table)?;
            let table = stream.table(table);
            if self.streams[..index].iter().any(|earlier| earlier.name == stream.name) {
                let message = "two streams of this peer have this name; rename one";
                return Err(table.error("name", message));
            }
            if self.min_delays(stream.direction).all(|delay| delay >= stream.deadline) {
                let problem = "is no longer than any path's min_delay, so nothing could arrive";
                let message = format!("{} {problem}; raise it", stream.deadline.to_text());
                return Err(table.error("deadline", message));
            }
        }
        Ok(())
    }
}

impl StreamSettings {
    /// The stream's place in its peer's table.
    pub(super) fn table(&self, peer: &Table) -> Table {
        match self.two_way_entry() {
            _ if self.desk_tunnel.is_some() => Table::named("desk_tunnel"),
            Some(name) => peer.entry("two_way", name),
            None => match self.rtp_entry().filter(|_| self.rtp == Some(Rtp::Control)) {
                Some(name) => peer.entry(self.direction.reverse().name(), name),
                None => peer.entry(self.direction.name(), &self.name),
            },
        }
    }

    /// The key in that table that has its gateway's address.
    pub(super) fn address_key(&self) -> &'static str {
        match self.gateway.and_then(|gateway| gateway.two_way) {
            Some(TwoWayEnd::Clients) => "listen",
            Some(TwoWayEnd::Server) => "forward_to",
            None if self.rtp == Some(Rtp::Control) => "rtcp_gateway",
            None => "gateway",
        }
    }

    /// Checks what does not depend on the paths.
    pub(super) fn check(&self, peer: &Table) -> Result<(), ConfigError> {
        let table = self.table(peer);
        table.check_name(&self.name)?;
        if self.deadline == TimeDelta::ZERO {
            return Err(table.error("deadline", "nothing could arrive in no time; raise it"));
        }
        check_time(&table, "deadline", self.deadline)?;
        self.check_rtp(&table)?;
        if self.silent_after.is_some_and(|it| it < SHORTEST_SILENCE) {
            let message = format!("too short; give at least {}", SHORTEST_SILENCE.to_text());
            return Err(table.error("silent_after", message));
        }
        let Redundancy { policy, target_miss, budget, hop_receipts } = self.redundancy;
        let senders_keys = [
            ("priority", self.priority != Priority::default()),
            ("policy", policy.is_some()),
            ("target_miss", target_miss.is_some()),
            ("budget", budget.is_some()),
            ("hop_receipts", hop_receipts.is_some()),
        ];
        if self.direction == Direction::Receive
            && let Some((key, _)) = senders_keys.iter().find(|(_, given)| *given)
        {
            return Err(table.error(key, "the sender decides this; set it at the other end"));
        }
        self.check_delivery(&table)?;
        check_redundancy(&table, self.redundancy)
    }

    fn check_delivery(&self, table: &Table) -> Result<(), ConfigError> {
        if self.direction == Direction::Send && self.delivery != Delivery::default() {
            return Err(
                table.error("delivery", "the receiver decides this; set it at the other end")
            );
        }
        if let Delivery::Steady(latency) = self.delivery
            && latency + STEADY_MARGIN > self.deadline
        {
            let (margin, deadline) = (STEADY_MARGIN.to_text(), self.deadline.to_text());
            let problem = "leaves no time for a thread that wakes late";
            let remedy = format!("give at least {margin} less than the deadline of {deadline}");
            return Err(
                table.error("delivery", format!("{} {problem}; {remedy}", latency.to_text()))
            );
        }
        Ok(())
    }
}

/// Checks each peer, and that their names differ, and their ids within a role.
pub(crate) fn check_peers(peers: &[PeerSettings]) -> Result<(), ConfigError> {
    let (mut names, mut ids) = (HashSet::new(), HashMap::new());
    for peer @ PeerSettings { name, config, .. } in peers {
        peer.validate()?;
        if !names.insert(name) {
            return Err(Table::of_peer(name).error("name", "two peers have this name; rename one"));
        }
        if let Some(other) = ids.insert((config.id, config.role), name) {
            let message = format!("{} is also the id of `{other}`; give each its own", config.id);
            return Err(Table::of_peer(name).error("id", message));
        }
    }
    Ok(())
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
        let message = "with none, no connection could join; make one with `hawser keygen --pool`";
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
