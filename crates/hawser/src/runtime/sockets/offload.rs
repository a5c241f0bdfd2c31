//! Finds out by trial whether the host spoils the runs of datagrams that it sends with segmentation offload (GSO).
//!
//! Some kernels and network cards do so with no error. Single datagrams pass, so the peer is heard, and little else arrives.

use hawser_proto::{PathState, PathStats, Time, TimeDelta};

/// With more paths on a socket, the time that a trial takes could overload their thread.
pub(super) const MOST_PATHS: usize = 16;
/// A trial begins once no path has worked for this long, and lasts for the other time.
const FAILING_FOR: TimeDelta = TimeDelta::from_secs(1);
const TRIAL: TimeDelta = TimeDelta::from_secs(2);
const BETWEEN_TRIALS: TimeDelta = TimeDelta::from_secs(30);
/// A path may have healed by chance, so runs are soon tried again. Each further trial that helps makes that wait longer.
const FIRST_HOLD: TimeDelta = TimeDelta::from_secs(10);
const HOLD_FACTOR: u64 = 20;
const LONGEST_HOLD: TimeDelta = TimeDelta::from_secs(24 * 3_600);
/// Short runs leave a path active, with such a loss rate.
const HEAVY_LOSS: f64 = 0.25;

#[derive(Default)]
pub(super) struct Offload {
    failing_since: Option<Time>,
    is_on_trial: bool,
    singly_until: Time,
    next_trial: Time,
    hold: TimeDelta,
}

impl Offload {
    /// Takes note of one of the socket's paths. Returns whether datagrams are to go singly.
    pub fn note(&mut self, now: Time, path: &PathStats) -> bool {
        let works = path.send.state == PathState::Active && path.send.loss < HEAVY_LOSS;
        if works && std::mem::take(&mut self.is_on_trial) && now < self.singly_until {
            self.hold = (self.hold * HOLD_FACTOR).clamp(FIRST_HOLD, LONGEST_HOLD);
            (self.singly_until, self.next_trial) = (now + self.hold, now + self.hold);
        }
        if works || !path.recv.heard || path.obstacle.is_some() {
            self.failing_since = None;
            if works && now > self.singly_until + BETWEEN_TRIALS {
                self.hold = TimeDelta::ZERO;
            }
        } else if now - *self.failing_since.get_or_insert(now) >= FAILING_FOR
            && now >= self.next_trial
        {
            self.is_on_trial = true;
            (self.singly_until, self.next_trial) = (now + TRIAL, now + BETWEEN_TRIALS);
        }
        now < self.singly_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For how many half seconds of an hour it sends singly, and for how many its path fails.
    fn play(is_heard: bool, works: impl Fn(u64, bool) -> bool) -> [usize; 2] {
        let (mut offload, mut path) = (Offload::default(), PathStats::default());
        let (mut is_singly, mut counts) = (false, [0; 2]);
        path.recv.heard = is_heard;
        for step in 0..7_200 {
            let works = works(step, is_singly);
            path.send.state = if works { PathState::Active } else { PathState::Suspect };
            is_singly = offload.note(Time::default() + TimeDelta::from_millis(500) * step, &path);
            counts = [counts[0] + usize::from(is_singly), counts[1] + usize::from(!works)];
        }
        counts
    }

    #[test]
    fn it_sends_singly_for_long_only_if_that_helps_again_and_again() {
        assert_eq!(play(true, |_, is_singly| is_singly)[1], 9, "runs are spoilt");
        assert_eq!(play(true, |step, _| step > 3)[0], 22, "it heals during the trial");
        assert_eq!(play(true, |_, _| false)[0], 7_200 / 15, "it never works");
        assert_eq!([play(false, |_, _| false)[0], play(true, |_, _| true)[0]], [0, 0]);
    }
}
