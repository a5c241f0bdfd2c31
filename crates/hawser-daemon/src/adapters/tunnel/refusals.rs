//! The packets that the tunnel drops before a stream has numbered them.
//!
//! Nothing shows to which peer and class a packet belonged that the device has dropped. So these are counted for
//! the whole endpoint, and their `refused` lines name no stream.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use hawser_proto::{Time, TimeDelta};

use crate::log::{Event, Logger};

/// A worker writes at most one line for each reason in this time.
const LOG_EVERY: TimeDelta = TimeDelta::from_secs(1);

#[derive(Clone, Copy)]
pub(super) enum Reason {
    DeviceFull,
    WorkerFull,
    NoStream,
    NoPeer,
    NoControl,
    Reset,
    /// These are of the desks' tunnel.
    NoCrane,
    Ended,
    NoForward,
    NotOfDesk,
}

/// The words for each [`Reason`], in its order.
const WORDS: [&str; 10] = [
    "the queue of the tunnel's device was full",
    "the tunnel's queue for a worker thread was full",
    "the tunnel's stream for them was not open",
    "no peer of the tunnel has their destination among its `allowed` addresses",
    "they may have been written while this console had no control",
    "their connections were reset, since they were not opened under the present control; UDP needs a new socket, or its port in `keep_udp`",
    "they are for the desks' tunnel, and this desk controls no crane",
    "their flows in the desks' tunnel were not opened by the desk under its present control; UDP needs a new socket, or its port in `keep_udp`",
    "no `forward` of the desks' tunnel has their port",
    "their source is not the desk's own address in the desks' tunnel",
];

/// The device's own counter of drops, which all workers share.
pub(super) struct DeviceDrops {
    device: String,
    /// How far some worker has counted them.
    counted: AtomicU64,
}

/// One worker's refusals.
pub(super) struct Refusals {
    device: Arc<DeviceDrops>,
    logger: Logger,
    may_have_overflowed: bool,
    total: u64,
    unlogged: [u64; WORDS.len()],
    log_at: Time,
}

impl DeviceDrops {
    pub fn new(device: &str) -> Self {
        // A device that was made to persist has those of earlier runs.
        Self {
            device: device.to_owned(),
            counted: hawser_io::device_drops(device).unwrap_or(0).into(),
        }
    }
}

impl Refusals {
    pub fn new(device: Arc<DeviceDrops>, logger: Logger) -> Self {
        let (may_have_overflowed, total, unlogged, log_at) = Default::default();
        Self { device, logger, may_have_overflowed, total, unlogged, log_at }
    }

    pub fn add(&mut self, reason: Reason, count: u64) {
        self.total += count;
        self.unlogged[reason as usize] += count;
    }

    /// Notes that many packets waited in the device. Its counter is read only after that.
    pub fn note_backlog(&mut self) {
        self.may_have_overflowed = true;
    }

    pub fn total(&self) -> u64 {
        self.total
    }

    /// Call it often.
    pub fn maintain(&mut self, now: Time) {
        self.read_device();
        if now >= self.log_at && self.unlogged != [0; _] {
            self.log_at = now + LOG_EVERY;
            self.log();
        }
    }

    fn read_device(&mut self) {
        if self.may_have_overflowed
            && let Ok(drops) = hawser_io::device_drops(&self.device.device)
        {
            self.may_have_overflowed = false;
            let counted = self.device.counted.fetch_max(drops, Relaxed);
            self.add(Reason::DeviceFull, drops.saturating_sub(counted));
        }
    }

    fn log(&mut self) {
        for (count, reason) in std::mem::take(&mut self.unlogged).into_iter().zip(WORDS) {
            if count > 0 {
                self.logger.write(None, Event::Refused { count, reason: reason.to_owned() });
            }
        }
    }
}

impl Drop for Refusals {
    fn drop(&mut self) {
        self.read_device();
        self.log();
    }
}
