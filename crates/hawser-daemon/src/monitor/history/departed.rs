//! The last minute of streams that have been removed. A reload replaces a stream or its whole connection, often because
//! of an outage, and that outage must still show at the successor.

use std::collections::HashMap;

use hawser::Direction;
use hawser::stats::{Period, StreamSnapshot};
use hawser_proto::{Time, TimeDelta};

const REMEMBERED: TimeDelta = TimeDelta::from_secs(60);
/// A stream with another name is a successor if it was opened so near to the old one's end.
const SAME_RELOAD: TimeDelta = TimeDelta::from_secs(2);

/// By the name of their peer.
#[derive(Default)]
pub struct Departed(HashMap<String, Vec<Stream>>);

struct Stream {
    name: String,
    direction: Direction,
    opened: Time,
    ended: Time,
    minute: Period,
}

impl Departed {
    pub fn add(&mut self, peer: &str, last: &StreamSnapshot, minute: Period) {
        if minute.miss_ratio() > 0.0 {
            let (name, direction, opened) = (last.name.clone(), last.direction(), last.opened);
            let ended = opened + last.life.up + last.life.down + last.life.standby;
            let stream = Stream { name, direction, opened, ended, minute };
            self.0.entry(peer.to_owned()).or_default().push(stream);
        }
    }

    pub fn forget_old(&mut self, now: Time) {
        self.0.values_mut().for_each(|streams| streams.retain(|it| now - it.ended < REMEMBERED));
        self.0.retain(|_, streams| !streams.is_empty());
    }

    /// The last minutes of the streams that this one has replaced.
    pub fn before(&self, peer: &str, new: &StreamSnapshot) -> Period {
        let is_replaced = |old: &&Stream| {
            let is_near = (new.opened - old.ended).max(old.ended - new.opened) < SAME_RELOAD;
            (old.direction == new.direction() && old.opened < new.opened)
                && (old.name == new.name || is_near)
        };
        let mut sum = Period::default();
        self.0
            .get(peer)
            .into_iter()
            .flatten()
            .filter(is_replaced)
            .for_each(|it| sum.add(&it.minute));
        sum
    }
}
