//! Bounds on the *offset*: the listener's clock minus the prober's.
//!
//! No probe arrives before it left. So each one that goes up bounds the offset from above, and each one that comes
//! down from below. A path's delay is then provably at least its excess over the quickest path's.

use crate::{Micros, SECOND};

/// The bounds are kept for each period of this length.
const PERIOD: Micros = SECOND / 2;
/// The most that the offset changes in a period, in microseconds: the 200 ppm of `docs/clocks.md`.
const DRIFT: i64 = PERIOD as i64 / 5_000;
const UNKNOWN: i64 = i64::MAX / 4;

/// For up and for down: in each period, the most by which the receiver's clock is ahead of the sender's.
#[derive(Clone)]
pub struct Offsets([Vec<i64>; 2]);

impl Offsets {
    pub fn new(until: Micros) -> Self {
        Self([(); 2].map(|()| vec![UNKNOWN; (until / PERIOD) as usize + 1]))
    }

    /// In this direction, the receiver's clock was at most `lag` ahead at `time`.
    pub fn bound(&mut self, direction: usize, time: Micros, lag: i64) {
        if let Some(most) = self.0[direction].get_mut((time / PERIOD) as usize) {
            *most = (lag.clamp(-UNKNOWN, UNKNOWN) + DRIFT).min(*most);
        }
    }

    /// Carries each bound over to the other periods. Returns `None` if the bounds contradict each other.
    pub fn settle(mut self) -> Option<Self> {
        for bounds in &mut self.0 {
            for _ in 0..2 {
                (1..bounds.len()).for_each(|i| bounds[i] = bounds[i].min(bounds[i - 1] + DRIFT));
                bounds.reverse();
            }
        }
        self.0[0].iter().zip(&self.0[1]).all(|(up, down)| up + down >= 0).then_some(self)
    }

    /// The least that the delay of a probe with this `lag` can have been, in microseconds.
    pub fn proved_delay(&self, direction: usize, sent: Micros, lag: i32) -> i64 {
        i64::from(lag) - self.at(direction, sent)
    }

    /// Its delay if the offset is in the middle of its bounds.
    pub fn likely_delay(&self, direction: usize, sent: Micros, lag: i32) -> i64 {
        i64::from(lag) - (self.at(direction, sent) - self.at(1 - direction, sent)) / 2
    }

    fn at(&self, direction: usize, time: Micros) -> i64 {
        self.0[direction][(time / PERIOD) as usize]
    }
}
