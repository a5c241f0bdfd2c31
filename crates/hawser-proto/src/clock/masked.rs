//! Falls of the ceiling that do not go below the path's level, because its delay had just grown.
//!
//! Nearly all of them are bursts that drain, so they lower no floor by themselves. But a pause also lowers every
//! later echo, on every path. So such a fall counts if the echoes reached their floors until about then, and none has since.
//! Bursts are common, so none asks for a new echo. Each waits until the sender has replaced the one that it keeps.

use hawser_wire::{Time, TimeDelta};

use super::falls::LUCKY_WITHIN;
use super::{BestEcho, Limit, Offset, SUDDEN};

/// The time for a report and its echo, with their waits.
const ROUND_TRIP: TimeDelta = TimeDelta::from_millis(300);
/// Packets that are read within this time count as one. They may have waited together for this end.
const TOGETHER: TimeDelta = TimeDelta::from_millis(10);

#[derive(Debug)]
pub struct Masked {
    /// Each path's last three ceilings, the newest first.
    recent: Vec<[Option<Limit>; 3]>,
    /// When the newest report left whose echo reached its path's floor.
    supported_at: Time,
    pending: Option<Fall>,
}

#[derive(Clone, Copy, Debug)]
pub struct Fall {
    /// The time of the last packets before it.
    pub after: Time,
    /// When it was seen. For several, these are the first and the last time, and the size is the greatest.
    seen: [Time; 2],
    /// With what the jitter may have covered.
    pub size: Offset,
    /// The path, and its ceiling before the first of them. With jitter, only later packets show the whole fall.
    from: (usize, Offset),
    /// The least by which an echo since then was below its path's floor.
    pub shortfall: Offset,
}

impl Masked {
    pub fn new(paths: usize) -> Self {
        Self { recent: vec![[None; 3]; paths], supported_at: Time::default(), pending: None }
    }

    /// Takes in a ceiling. If its path is watched, `noise` is the range of its jitter.
    pub fn note(&mut self, path: usize, ceiling: Limit, noise: Option<Offset>) {
        let (now, [last, second, third]) = (ceiling.at, self.recent[path]);
        self.recent[path] = match last.filter(|last| now - last.at < TOGETHER) {
            Some(last) => {
                [Some(Limit { offset: last.offset.min(ceiling.offset), ..last }), second, third]
            }
            None => [Some(ceiling), last, second],
        };
        if let Some(fall) = self.pending.as_mut().filter(|fall| fall.from.0 == path) {
            fall.size = fall.size.max(fall.from.1 - ceiling.offset);
        }
        let (Some(noise), Some(second)) = (noise, second) else { return };
        // One slow packet is no delay that has grown. And the last one may have waited through a part of the pause.
        let before = [last, third].into_iter().flatten().map(|it| it.as_floor(now)).max();
        let before = before.unwrap_or(ceiling.offset).min(second.as_floor(now));
        let size = before + noise - ceiling.offset;
        // The sender may keep one echo for a while, so the support can be that much older than it seems.
        let was_supported = now - self.supported_at <= BestEcho::KEEP + ROUND_TRIP;
        if before - ceiling.offset > SUDDEN + noise && was_supported {
            let (from, shortfall) = ((path, before + noise), Offset::MAX);
            let new = Fall { after: second.at, seen: [now; 2], size, from, shortfall };
            let fall = self.pending.get_or_insert(new);
            (fall.seen[1], fall.size) = (now, fall.size.max(size));
        }
    }

    /// The echo of a report that `left` at this time is so much below its path's floor. Returns a fall that it confirms.
    pub fn answer(&mut self, left: Time, shortfall: Offset) -> Option<Fall> {
        if shortfall <= SUDDEN {
            self.supported_at = self.supported_at.max(left);
        }
        let fall = self.pending.as_mut().filter(|fall| left >= fall.seen[0])?;
        fall.shortfall = fall.shortfall.min(shortfall);
        let (fall, is_cleared) = (*fall, shortfall <= SUDDEN);
        if !is_cleared && left - fall.seen[0] < BestEcho::KEEP + LUCKY_WITHIN {
            return None;
        }
        // Echoes say nothing of the falls after their reports, so the last fall may have to wait for its own.
        let (after, judged) = if is_cleared { (left, left) } else { (fall.after, fall.seen[0]) };
        let rest = Fall { after, seen: [fall.seen[1]; 2], shortfall: Offset::MAX, ..fall };
        self.pending = (fall.seen[1] > judged).then_some(rest);
        (!is_cleared).then_some(fall)
    }
}
