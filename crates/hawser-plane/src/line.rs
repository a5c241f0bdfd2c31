//! What a thread does when it has more work than time, at an end or a relay.
//!
//! Its streams stand in one order, and it carries those in front of a *line*. One number decides the rest: how long
//! its input waits.
//!
//! 1. A stream's input may wait the longer, the nearer its *place* is to the front. What has waited longer is shed. So
//!    a queue grows only until the last streams have made room, and a line that is too far back harms only those.
//! 2. A thread that stays behind runs up a *debt*, the faster the more it sheds. When that is full, the line moves
//!    forward by the share that it sheds.
//! 3. While it keeps up, the line moves back by what fits into its spare time.
//! 4. A stall *excuses* a wait of twice its length. The excuse fades, so only a queue that does not drain outlasts it.
//!
//! `journal/decisions/one-line.md` has the measurements.

use std::ops::RangeInclusive;

use hawser_wire::{Time, TimeDelta};

/// The load is judged over windows of at least this long.
const WINDOW: TimeDelta = TimeDelta::from_millis(25);
/// The time over which the busy share is averaged.
const MEMORY: TimeDelta = TimeDelta::from_millis(100);
/// A thread has caught up once its input waits no longer than this. In longer turns a sender's paths, which send one
/// burst in each, would fall behind.
pub const CAUGHT_UP: TimeDelta = TimeDelta::from_millis(8);
/// Beyond this, a turn or a wait of a thread that keeps up is taken for a stall.
const LONGEST_WORK: TimeDelta = TimeDelta::from_millis(16);
/// The *horizon* is the wait at which a thread sheds nearly everything. Marks that wait for longer than this come too
/// late to report the losses in time. Small sockets bring it nearer.
pub const LONGEST_HORIZON: TimeDelta = TimeDelta::from_millis(50);
/// The nearest horizon.
pub const SHORTEST_HORIZON: TimeDelta = TimeDelta::from_millis(20);
/// The places in this share of the running load may outlast a near horizon, so that some streams stay whole.
pub const FRONT: f64 = 1.0 / 3.0;
/// A stall excuses so many times its length, and that falls to a third in this time.
const EXCUSE: u64 = 2;
const EXCUSE_FADES_IN: TimeDelta = TimeDelta::from_millis(400);
/// A longer standing wait is an excess whatever the deadlines. To number a queue of a second takes a full thread too long.
const LONGEST_QUEUE: TimeDelta = TimeDelta::from_millis(250);
/// The debt at which the line is drawn. A core that is slow for a moment must not reach it. Half of it moves the line further.
const PATIENCE: TimeDelta = TimeDelta::from_millis(150);
/// For each second, the debt grows by the first figure in a queue that sheds nothing, and falls by the second without one.
const LEAST_DEBT: f64 = 0.2;
const REPAYMENT: f64 = 0.3;
/// What a step forward takes of the running load, as a part of the excess: the first step, and the later ones. A stream
/// that is shed costs more than one that is paused.
const GAINS: [f64; 2] = [0.7, 0.5];
const STEPS: RangeInclusive<f64> = 0.1..=0.6;
/// The line moves back until the thread is expected to be this busy. Fixed costs can hide its room, so it always creeps on.
const TARGET: f64 = 0.92;
const GROWTH: RangeInclusive<f64> = 1.002..=MOST_GROWTH;
/// A thread that moves its line back by this factor is too idle to know its room.
pub const MOST_GROWTH: f64 = 4.0;
/// A move takes a round trip to have its effect. The room is then measured for as long again.
const TAKES: TimeDelta = TimeDelta::from_millis(50);
/// A burst can overflow the socket of a thread that has time to spare. So an overflow counts only from this busy share.
const OVERFLOW_FROM: f64 = 0.95;
/// With more junk than this for each honest input, the thread is being flooded.
const FLOOD_SHARE: f64 = 0.25;
/// So it may be if strangers take this share of its time. With less, a thread that is behind is full of its own work.
const FLOOD_TIME: f64 = 1.0 - TARGET;

/// One thread's judge of its own load.
#[derive(Default)]
pub struct Line {
    /// As of the end of the last window.
    pub load: Load,
    /// Those of the present window.
    pub inputs: Inputs,
    /// The busy share that it moves back to, if that is not the usual one.
    pub target: Option<f64>,
    /// Every stream can spare this long.
    pub harmless_wait: TimeDelta,
    window: Window,
    /// The longest wait of this turn's input, if it has had any.
    turn_wait: Option<TimeDelta>,
    /// When the clock was last read.
    read_at: Time,
    /// The longest recent time between two readings, faded.
    stall: TimeDelta,
    /// The longest in this turn, or just before it.
    turn_stall: TimeDelta,
    /// The same as `stall`, as the last window ended.
    last_stall: TimeDelta,
    debt: TimeDelta,
    /// The share of the running load that it has lately shed. It is over one if even that was not enough.
    excess: f64,
    horizon: Option<TimeDelta>,
    /// Some stream is behind it.
    is_drawn: bool,
    /// From when its last step forward has its effect.
    relieved_at: Time,
    /// From when the thread has kept up with the line where it is, and how long it has worked since.
    trial: (Time, TimeDelta),
}

/// How a thread is doing.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    /// The share of the time that it works.
    pub busy: f64,
    /// The *standing wait*: how long the oldest input had waited, in the turn in which that was least. A burst or a
    /// stall does not raise it, unless a queue stays behind (as in CoDel, RFC 8289).
    pub wait: TimeDelta,
    /// The longest wait in any turn.
    pub peak: TimeDelta,
    /// It has not caught up in a whole window.
    pub is_behind: bool,
    /// Its sockets overflow, and it has no time to spare.
    pub overflows: bool,
    /// To give up streams would only finish an attacker's work.
    pub is_flooded: bool,
}

/// Counts of packets.
#[derive(Clone, Copy, Default)]
pub struct Inputs {
    /// Those of its connections, whether it has taken them in or shed them.
    pub honest: u64,
    /// A connection has refused them, or sends more than is fair.
    pub junk: u64,
    /// The time for floods of datagrams that anyone could have sent.
    pub flooded_for: TimeDelta,
    /// A full socket has dropped them.
    pub overflowed: u64,
}

#[derive(Default)]
struct Window {
    began: Time,
    busy: TimeDelta,
    least_wait: Option<TimeDelta>,
    peak: TimeDelta,
    shed: f64,
    /// The same as `busy`, without most of each stall.
    worked: TimeDelta,
    has_rested: bool,
}

/// A turn that has ended.
#[derive(Clone, Copy)]
pub struct Worked {
    /// When it ended.
    pub until: Time,
    /// The part of its time that the thread could not have spared.
    pub busy: TimeDelta,
    /// It was short, and has left nothing waiting. However long its input had waited, the thread has caught up.
    pub may_rest: bool,
}

impl Line {
    /// Call it with each reading of the clock.
    #[inline]
    pub fn note_clock(&mut self, now: Time) {
        self.turn_stall = self.turn_stall.max(now - std::mem::replace(&mut self.read_at, now));
        self.stall = self.stall.max(self.turn_stall);
    }

    /// Notes that an input had waited for so long when the thread got to it.
    #[inline]
    pub fn note_wait(&mut self, waited: TimeDelta) {
        self.turn_wait = self.turn_wait.max(Some(waited));
    }

    /// Notes that a stream with a queue of its own has been shed. The standing wait does not show that.
    pub fn note_shed(&mut self, place: f64) {
        self.window.shed = self.window.shed.max(1.0 - place);
    }

    /// The longest wait of this turn so far.
    pub fn turn_wait(&self) -> TimeDelta {
        self.turn_wait.unwrap_or_default()
    }

    /// About the length of the stall that the thread is working off.
    pub fn stall(&self) -> TimeDelta {
        self.stall
    }

    /// Notes that streams have just been given up. It moves no further until that has had its effect, and `more` time has passed.
    pub fn note_step(&mut self, now: Time, more: TimeDelta) {
        (self.debt, self.relieved_at) = (TimeDelta::ZERO, now + TAKES + more);
        self.trial = (self.relieved_at, TimeDelta::ZERO);
    }

    /// Says whether any stream is behind it.
    pub fn set_drawn(&mut self, is_drawn: bool) {
        self.is_drawn = is_drawn;
    }

    /// Whether any stream is behind it.
    pub fn is_drawn(&self) -> bool {
        self.is_drawn
    }

    /// After this wait, a running stream's input is shed. Its `place` is the share of the running load in front of it.
    pub fn longest_wait(&self, place: f64) -> TimeDelta {
        let (least, span) = self.waits();
        (least + span.scaled(1.0 - place)).max(LONGEST_HORIZON.scaled(1.0 - place / FRONT))
    }

    /// The last place whose input may have `waited` so long.
    pub fn last_place(&self, waited: TimeDelta) -> f64 {
        let (least, span) = self.waits();
        (1.0 - share(waited - least, span)).max(FRONT * (1.0 - share(waited, LONGEST_HORIZON)))
    }

    /// The longest wait of the last place, and how much longer that of the first is.
    fn waits(&self) -> (TimeDelta, TimeDelta) {
        let (horizon, grace) = (self.horizon(), self.horizon() / 2);
        let least = grace - (grace - CAUGHT_UP).scaled(share(self.debt, self.patience()));
        let least = least.max(self.stall * EXCUSE).max(self.harmless_wait);
        (least, (horizon - least).max(grace))
    }

    /// Says how long input can wait, as before a socket overflows.
    pub fn set_horizon(&mut self, horizon: TimeDelta) {
        self.horizon = Some(horizon.clamp(SHORTEST_HORIZON, LONGEST_HORIZON));
    }

    fn horizon(&self) -> TimeDelta {
        self.horizon.unwrap_or(LONGEST_HORIZON)
    }

    fn patience(&self) -> TimeDelta {
        if self.is_drawn { PATIENCE / 2 } else { PATIENCE }
    }

    /// If the turn has ended a window, returns the factor by which the load in front of the line is to change.
    pub fn end_turn(&mut self, Worked { until: now, busy, may_rest }: Worked) -> Option<f64> {
        let (window, wait) = (&mut self.window, self.turn_wait.take());
        window.busy = window.busy + busy;
        window.worked = window.worked + busy.min(LONGEST_WORK);
        // A turn that is as long as a window must not be hidden by the short ones before it.
        if busy >= WINDOW && wait.is_some() {
            (window.least_wait, window.has_rested) = (None, false);
        }
        window.least_wait = window.least_wait.into_iter().chain(wait).min();
        window.peak = window.peak.max(wait.unwrap_or_default());
        window.has_rested |= may_rest;
        // The turn that ends a stall may not have seen its backlog: its poll was interrupted, or came before.
        let turn_stall = std::mem::take(&mut self.turn_stall);
        if may_rest {
            self.stall = turn_stall;
        }
        (now - window.began >= WINDOW).then(|| self.end_window(now))
    }

    fn end_window(&mut self, now: Time) -> f64 {
        let window =
            std::mem::replace(&mut self.window, Window { began: now, ..Window::default() });
        let Inputs { honest, junk, flooded_for, overflowed } = std::mem::take(&mut self.inputs);
        let (length, wait) = (now - window.began, window.least_wait.unwrap_or_default());
        let busy = share(window.busy, length);
        // The first window of a queue may be only a stall.
        let counted = length.min(if self.load.is_behind { MEMORY } else { WINDOW });
        let overflows = overflowed > 0 && busy >= OVERFLOW_FROM;
        self.load = Load {
            busy: self.load.busy + share(length, MEMORY).min(1.0) * (busy - self.load.busy),
            wait,
            peak: window.peak,
            is_behind: overflows || (wait > CAUGHT_UP && !window.has_rested),
            overflows,
            is_flooded: junk as f64 > FLOOD_SHARE * honest as f64,
        };
        // A socket tells of what it dropped in a stall only as the thread catches up.
        let is_at_fault = overflows && window.peak >= self.stall * EXCUSE;
        let dropped =
            if is_at_fault { overflowed as f64 / (overflowed + honest) as f64 } else { 0.0 };
        let allowed = self.longest_wait(1.0).min(LONGEST_QUEUE.max(self.stall * EXCUSE));
        let excess = share(wait - allowed, self.horizon() / 2).max(dropped / GAINS[1]);
        let excess = excess.max(window.shed / GAINS[0]);
        // Beside strangers, only the excess counts that their time does not explain.
        let flood = share(flooded_for, length);
        let is_beside_flood = flood > FLOOD_TIME;
        let excess =
            if is_beside_flood { (excess.min(1.0) - flood / GAINS[1]).max(0.0) } else { excess };
        self.load.is_flooded |= is_beside_flood && excess == 0.0;
        self.excess = excess.max(self.excess.midpoint(excess));
        // A thread may need long for what one long stall has left, but must be done before the next.
        let is_recovering = self.stall > LONGEST_HORIZON && self.stall <= self.last_stall;
        self.stall = self.stall - self.stall.scaled(share(counted, EXCUSE_FADES_IN));
        self.last_stall = self.stall;
        tracing::trace!(load = ?self.load, excess, debt = ?self.debt, "measured the load");
        if self.load.is_behind && !self.load.is_flooded {
            // A small excess costs only the last streams, and may pass. A large one soon costs all, so it counts squared.
            let rate = excess * excess + if is_recovering { 0.0 } else { LEAST_DEBT };
            self.fall_behind(now, counted.min(now - self.relieved_at).scaled(rate))
        } else {
            self.debt = self.debt - length.scaled(REPAYMENT);
            self.keep_up(now, &window)
        }
    }

    fn fall_behind(&mut self, now: Time, debt: TimeDelta) -> f64 {
        self.debt = self.debt + debt;
        self.trial = (now.max(self.relieved_at), TimeDelta::ZERO);
        if self.debt < self.patience() {
            return 1.0;
        }
        self.note_step(now, TimeDelta::ZERO);
        1.0 - within(self.excess * GAINS[usize::from(self.is_drawn)], STEPS)
    }

    fn keep_up(&mut self, now: Time, window: &Window) -> f64 {
        let (since, busy) = &mut self.trial;
        if window.began < *since || !self.is_drawn {
            (*since, *busy) = (now.max(*since), TimeDelta::ZERO);
            return 1.0;
        }
        // A stall is neither work nor room.
        let stalled = (window.busy - window.worked).max(window.peak - LONGEST_WORK);
        (*since, *busy) = (now.min(*since + stalled), *busy + window.worked);
        if now - *since < TAKES {
            return 1.0;
        }
        let factor = self.target.unwrap_or(TARGET) / share(*busy, now - *since);
        self.trial = (now + TAKES, TimeDelta::ZERO);
        within(factor, GROWTH)
    }
}

fn within(value: f64, range: RangeInclusive<f64>) -> f64 {
    value.clamp(*range.start(), *range.end())
}

fn share(part: TimeDelta, whole: TimeDelta) -> f64 {
    part.as_secs_f64() / whole.as_secs_f64()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When the line first moves forward on a thread that is always busy. It begins with a stall of so many
    /// milliseconds, and `wait` gives those of its queue for the time since.
    fn first_step(stall: u64, inputs: Inputs, wait: impl Fn(u64) -> u64) -> Option<u64> {
        let (mut line, ms) = (Line::default(), TimeDelta::from_millis);
        (0..3_000).take_while(|&since| wait(since) > 0).find(|&since| {
            let until = Time::default() + ms(stall + since);
            line.inputs = inputs;
            line.note_clock(until);
            line.note_wait(ms(wait(since)));
            line.end_turn(Worked { until, busy: ms(1), may_rest: false }).is_some_and(|it| it < 1.0)
        })
    }

    const HONEST: Inputs =
        Inputs { honest: 100, junk: 0, flooded_for: TimeDelta::ZERO, overflowed: 0 };

    #[test]
    fn the_longer_a_standing_queue_is_the_sooner_it_moves_the_line() {
        let steps = [5, 9, 30, 80].map(|wait| first_step(0, HONEST, |_| wait));
        assert!(
            matches!(steps, [None, Some(700..=800), Some(250..=450), Some(..=75)]),
            "{steps:?}"
        );
    }

    #[test]
    fn no_stall_moves_it_if_its_queue_drains() {
        for stall in [20, 50, 100, 400] {
            assert_eq!(first_step(stall, HONEST, |since| stall.saturating_sub(since / 2)), None);
        }
        assert!(first_step(100, HONEST, |_| 100).is_some());
    }

    #[test]
    fn a_stall_outlasts_the_turn_that_ends_it_but_no_later_rest() {
        let (mut line, ms) = (Line::default(), TimeDelta::from_millis);
        let stalls = [500, 501].map(|at| {
            let until = Time::default() + ms(at);
            line.note_clock(until);
            line.end_turn(Worked { until, busy: TimeDelta::ZERO, may_rest: true });
            line.stall()
        });
        assert!(stalls[0] > ms(450) && stalls[1] == ms(1), "{stalls:?}");
    }

    #[test]
    fn a_growing_queue_moves_it_far_long_before_a_long_deadline() {
        let ms = TimeDelta::from_millis;
        let mut line = Line { harmless_wait: ms(900), ..Line::default() };
        let first = (0..3_000).find_map(|since| {
            let until = Time::default() + ms(since);
            line.note_clock(until);
            line.note_wait(ms(since * 2 / 3));
            let factor = line.end_turn(Worked { until, busy: ms(1), may_rest: false })?;
            (factor < 1.0).then_some((since, factor))
        });
        assert!(matches!(first, Some((375..=500, ..0.5))), "{first:?}");
    }

    #[test]
    fn a_flood_does_not_move_it() {
        assert_eq!(first_step(0, Inputs { junk: 100, overflowed: 100, ..HONEST }, |_| 80), None);
    }
}
