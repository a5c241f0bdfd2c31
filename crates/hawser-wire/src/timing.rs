//! The intervals that all layers agree on.

use std::ops::RangeInclusive;

use crate::TimeDelta;

/// Period of the one timer for control packets and retransmitted handshakes. While a connection is
/// idle, the timer has the keep-alive interval instead.
pub const TICK: TimeDelta = TimeDelta::from_millis(20);

/// A path that rests leaves out the control packets of up to so many ticks in a row.
pub const REST_TICKS: u8 = 2;

/// Silence after which the peer is reported as down: five control packets.
pub const LINK_DOWN_AFTER: TimeDelta = TimeDelta::from_millis(100);

/// Silence after which another process of the same generation may replace an end. A restart may
/// take 500 ms, and this leaves most of that for the handshake.
pub const TAKEOVER_AFTER: TimeDelta = TimeDelta::from_millis(150);

/// The receiver stops waiting for a missing symbol this long before the next symbol's deadline, so
/// that a late wake-up does not lose that symbol too.
pub const GUARD: TimeDelta = TimeDelta::from_millis(2);

/// The keep-alive intervals that a connection may have.
pub const KEEP_ALIVE_RANGE: RangeInclusive<TimeDelta> =
    TimeDelta::from_millis(20)..=TimeDelta::from_secs(5);

/// With this keep-alive interval, an idle connection over three relay pools sends and receives 36
/// datagrams a second in all.
pub const DEFAULT_KEEP_ALIVE: TimeDelta = TimeDelta::from_millis(250);

/// The default instead, if any path has no relay. Only a relay can wake an idle end when its peer restarts.
/// Without one, that end must miss a keep-alive and then make five round trips within 500 ms.
pub const DIRECT_KEEP_ALIVE: TimeDelta = TimeDelta::from_millis(100);
