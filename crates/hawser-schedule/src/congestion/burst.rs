//! How far ahead of its rate a path may get.
//!
//! A long burst saves sends. But a short queue or a policer's token bucket drops its end, and adds no delay that would warn
//! of that. So the length follows the losses in the reports that cover the end of a burst.
//! See `journal/decisions/one-planner.md`.

use hawser_wire::TimeDelta;

use crate::estimate::Feedback;

/// A video frame then leaves in one system call, and waits no longer in the link's queue than it would have waited here.
const BURST: TimeDelta = TimeDelta::from_millis(4);
/// That risks a short queue, so a path has this burst unless the longer one saves sends.
pub const SHORT_BURST: TimeDelta = TimeDelta::from_millis(2);
/// A thread that loses its core would leave the link idle. So a burst lasts for such an absence, up to this long.
const LONGEST_ABSENCE: TimeDelta = TimeDelta::from_millis(8);
/// A path that has used its burst goes on when this much of it is left.
pub const RESUME_AT: TimeDelta = TimeDelta::from_micros(500);
/// A frame with its repairs. A fast path needs no long burst for it, and a slow one cannot send half of it in one.
pub const FRAME_BYTES: usize = 23_000;
/// The long burst is given up once the evidence against it adds up to this.
const SHORT_QUEUE_AFTER: i32 = 8;

/// A trial lengthens the burst by the first of these after each report with no loss, and by the second once it has failed.
const TRIAL_STEPS: [TimeDelta; 2] = [TimeDelta::from_micros(50), TimeDelta::from_micros(1)];
/// It fails with losses in so many reports in a row. A radio's burst of loss is seldom that long.
const TRIAL_FAILS_AFTER: i32 = 3;

#[derive(Debug)]
pub struct Burst {
    /// Its length while nothing speaks against that.
    wanted: TimeDelta,
    /// See [`LONGEST_ABSENCE`].
    absence: TimeDelta,
    /// See [`SHORT_QUEUE_AFTER`].
    evidence: i32,
    trial: Option<Trial>,
}

/// No other path makes good what a connection's only path loses. So its bursts start short, and grow.
#[derive(Clone, Copy, Debug)]
struct Trial {
    length: TimeDelta,
    has_failed: bool,
    lossy_reports: i32,
}

impl Burst {
    /// `frame` is the time of [`FRAME_BYTES`] at the configured rate.
    pub fn new(frame: TimeDelta, is_only_path: bool) -> Self {
        Self {
            wanted: if frame <= BURST * 2 { frame.clamp(SHORT_BURST, BURST) } else { SHORT_BURST },
            absence: TimeDelta::ZERO,
            evidence: 0,
            trial: is_only_path.then_some(Trial {
                length: RESUME_AT,
                has_failed: false,
                lossy_reports: 0,
            }),
        }
    }

    #[inline]
    pub fn length(&self) -> TimeDelta {
        let most = if self.evidence < SHORT_QUEUE_AFTER {
            self.wanted.max(self.absence)
        } else {
            SHORT_BURST
        };
        self.trial.map_or(most, |trial| trial.length.min(most))
    }

    pub fn expect_absence(&mut self, absence: TimeDelta) {
        self.absence = absence.min(LONGEST_ABSENCE);
    }

    pub fn handle_feedback(&mut self, feedback: &Feedback, is_failing: bool) {
        let ends = |burst: TimeDelta| feedback.longest_burst > burst * 3 / 4;
        if let Some(trial) = self.trial.filter(|trial| ends(trial.length)) {
            self.trial = trial.after(feedback.has_loss).filter(|trial| trial.length < self.wanted);
        }
        self.evidence += match (ends(BURST), feedback.has_loss) {
            (true, true) => 2,
            (true, false) => -1,
            // A path that loses packets anyway says little about its queue.
            (false, true) if !is_failing && self.evidence < SHORT_QUEUE_AFTER => -1,
            (false, _) => 0,
        };
        // The losses of a fault are not the path's usual ones.
        self.evidence = self.evidence.max(if is_failing { 0 } else { -4 * SHORT_QUEUE_AFTER });
    }
}

impl Trial {
    /// It ends if even the shortest bursts lose packets, because the loss then has another cause.
    fn after(mut self, has_loss: bool) -> Option<Self> {
        self.lossy_reports = if has_loss { self.lossy_reports + 1 } else { 0 };
        if !has_loss {
            self.length = self.length + TRIAL_STEPS[usize::from(self.has_failed)];
        } else if self.lossy_reports % SHORT_QUEUE_AFTER == TRIAL_FAILS_AFTER {
            if self.length == RESUME_AT {
                return None;
            }
            (self.length, self.has_failed) = ((self.length - RESUME_AT).max(RESUME_AT), true);
        }
        Some(self)
    }
}
