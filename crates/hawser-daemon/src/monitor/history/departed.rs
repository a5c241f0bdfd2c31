//! The last minute of streams that have been removed. A reload replaces a stream or its whole connection, often because
//! of an outage, and that outage must still show at the successor.

use std::collections::HashMap;

use hawser::Direction;
use hawser::stats::{PeerSnapshot, Period, StreamSnapshot};
use hawser_proto::{Time, TimeDelta};

const REMEMBERED: TimeDelta = TimeDelta::from_secs(60);
/// A stream with a new name succeeds one whose name has gone, if it was opened so near to that one's end.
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
        let (name, direction, opened) = (last.name.clone(), last.direction(), last.opened);
        let ended = opened + last.life.up + last.life.down + last.life.standby;
        let stream = Stream { name, direction, opened, ended, minute };
        self.0.entry(peer.to_owned()).or_default().push(stream);
    }

    pub fn forget_old(&mut self, now: Time) {
        self.0.values_mut().for_each(|streams| streams.retain(|it| now - it.ended < REMEMBERED));
        self.0.retain(|_, streams| !streams.is_empty());
    }

    /// The last minutes of the streams that this one has replaced.
    pub fn before(&self, peer: &PeerSnapshot, new: &StreamSnapshot) -> Period {
        let all = self.0.get(&peer.name).into_iter().flatten();
        let older = all.filter(|old| old.direction == new.direction() && old.opened < new.opened);
        let is_near =
            |old: &Stream| (new.opened - old.ended).max(old.ended - new.opened) < SAME_RELOAD;
        let has_new_name = !older.clone().any(|old| old.name == new.name && is_near(old))
            && peer.closing.iter().all(|it| it.name != new.name);
        let has_gone = |old: &Stream| peer.streams.iter().all(|it| it.name != old.name);
        let mut sum = Period::default();
        older
            .filter(|old| old.minute.miss_ratio() > 0.0)
            .filter(|old| old.name == new.name || (has_new_name && is_near(old) && has_gone(old)))
            .for_each(|old| sum.add(&old.minute));
        sum
    }
}
