//! Each thread's readings of the host's [count of dropped input](input_drops). All its gateways share them.

use std::cell::RefCell;
use std::net::SocketAddr;

use hawser::now;
use hawser_io::input_drops;
use hawser_proto::{Time, TimeDelta};

/// Packets that other cores are handling make a reading too high. The highest of so many allows for that.
const READINGS: usize = 8;
/// What was dropped since an older baseline would put too many messages in doubt.
const BASELINE_LASTS: TimeDelta = TimeDelta::from_millis(200);
/// A thread reads the count around a send at most this often, since that takes far longer than the send.
const BRACKET_EVERY: TimeDelta = TimeDelta::from_millis(5);

thread_local! {
    static FAMILIES: RefCell<[Readings; 2]> = RefCell::default();
}

#[derive(Default)]
struct Readings {
    /// The newest is first.
    recent: [Option<i64>; READINGS],
    read_at: Time,
    bracketed_at: Time,
}

#[derive(Clone, Copy)]
pub(super) struct Reading {
    pub count: i64,
    pub at: Time,
}

/// The count for the family of one destination. There is none if the kernel does not show it.
#[derive(Clone, Copy)]
pub(super) struct HostDrops {
    is_ipv6: bool,
}

impl HostDrops {
    pub fn towards(to: SocketAddr) -> Self {
        Self { is_ipv6: to.ip().to_canonical().is_ipv6() }
    }

    /// What a later reading will be at most, if nothing is dropped from now on.
    pub fn baseline(self, now: Time) -> Option<i64> {
        self.since(now - BASELINE_LASTS);
        self.with(|it| it.recent.into_iter().max()?)
    }

    /// A reading of this time or later.
    pub fn since(self, time: Time) -> Option<i64> {
        self.with(|it| {
            if it.read_at <= time {
                it.recent.rotate_right(1);
                (it.read_at, it.recent[0]) = (now(), input_drops(self.is_ipv6));
            }
            it.recent[0]
        })
    }

    /// A reading just before a send, if the thread has time for one.
    pub fn open_bracket(self, now: Time) -> Option<Reading> {
        self.with(|it| (now - it.bracketed_at >= BRACKET_EVERY).then(|| it.bracketed_at = now))?;
        Some(Reading { count: input_drops(self.is_ipv6)?, at: now })
    }

    /// The reading after that send.
    pub fn close_bracket(self) -> Option<Reading> {
        Some(Reading { count: input_drops(self.is_ipv6)?, at: now() })
    }

    fn with<T>(self, work: impl FnOnce(&mut Readings) -> T) -> T {
        FAMILIES.with_borrow_mut(|all| work(&mut all[usize::from(self.is_ipv6)]))
    }
}
