//! The misses of one direction of a drive, as the time for which its worst stream has lacked its messages.
//!
//! That is one number for any streams and rates. It only grows, so a note that is lost costs nothing.

use hawser::stats::Period;
use hawser_proto::{NameHash, Time, TimeDelta};

const SECOND: TimeDelta = TimeDelta::from_secs(1);

#[derive(Default)]
pub(in super::super) struct Lack {
    pub total: TimeDelta,
    /// When this second began, and the total of that time.
    second: (Time, TimeDelta),
    /// Each stream that has been up, with the last second and this one.
    streams: Vec<(NameHash, [Period; 2])>,
}

impl Lack {
    /// Takes a step of one stream.
    pub fn add(&mut self, now: Time, name: NameHash, step: &Period) {
        if now - self.second.0 >= SECOND {
            self.second = (now, self.total);
            self.streams.iter_mut().for_each(|(_, it)| *it = [it[1], Period::default()]);
        }
        if step.up > TimeDelta::ZERO && self.streams.iter().all(|it| it.0 != name) {
            self.streams.push((name, Default::default()));
        }
        let Some((_, [last, this])) = self.streams.iter_mut().find(|it| it.0 == name) else {
            return;
        };
        this.add(step);
        let messages: u64 = [*last, *this].iter().map(|it| it.taken() + it.missed()).sum();
        let of_misses = (last.up + this.up).scaled(this.missed() as f64 / messages.max(1) as f64);
        self.total = self.total.max(self.second.1 + of_misses.min(SECOND).max(this.down));
    }

    /// Call it when the drive ends. The next one's streams have yet to open.
    pub fn end_drive(&mut self) {
        (self.streams, self.second.1) = (Vec::new(), self.total);
    }
}
