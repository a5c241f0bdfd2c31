//! What a thread does when it has more work than time, at an end or a relay.
//!
//! Its streams stand in one order, and it carries those in front of a *line*. Every wait is a share of its *slack*: the
//! time that its input can spare.
//!
//! 1. The first stream's input may wait for all of the slack, and the last one's for half. What has waited longer is shed.
//! 2. While a queue stands, the thread measures which share of its load it gets done. If that stays under one, the line
//!    moves forward to that share. To catch up once ends the measurement.
//! 3. The line moves back only by what fits into the spare time that it has measured.
//!
//! Both go by the share of a core that the thread usually gets. What a stall or a slow spell takes beyond that is neither
//! work nor room: it is mostly over before a pause could have its effect.
//!
//! `journal/decisions/measured-room.md` has the measurements.

use std::ops::RangeInclusive;

use hawser_wire::{Time, TimeDelta};

/// The load is judged over windows of at least this long.
const WINDOW: TimeDelta = TimeDelta::from_millis(25);
/// The time over which the busy share is averaged.
const MEMORY: TimeDelta = TimeDelta::from_millis(100);
/// The share of a core that it usually gets is that of so much time in which it wanted to run. A hypervisor's slow
/// spells last for up to about half of that.
const CORE_MEMORY: TimeDelta = TimeDelta::from_secs(1);
/// If it is behind for longer, the share that it gets now is the usual one.
const LONGEST_SPELL: TimeDelta = TimeDelta::from_millis(600);
/// Over a few windows, the thread's share falls short of the usual one by chance, by about this part of what others take.
const UNEVEN: f64 = 0.25;
/// It often waits for its core if others usually take this share.
const SHARED_FROM: f64 = 0.2;
/// The share of the slack that a thread which keeps up may use. In longer turns a sender's paths, which send one burst in
/// each, would fall behind.
const USUAL_WAIT: f64 = 0.16;
/// A longer time between two readings of the clock is a stall.
const LONGEST_WORK: TimeDelta = TimeDelta::from_millis(16);
/// The slack that it goes by. With less, usual turns would be too long. With more, marks would wait too long to report
/// the losses in time.
const SLACKS: RangeInclusive<TimeDelta> = TimeDelta::from_millis(20)..=TimeDelta::from_millis(50);
/// The places in this share of the running load may outlast a small socket, so that some streams stay whole.
pub const FRONT: f64 = 1.0 / 3.0;
/// Nothing is shed for its place that has waited for under twice the last stall. That falls to a third in this time.
const EXCUSE_FADES_IN: TimeDelta = TimeDelta::from_millis(400);
/// A longer queue counts whatever the deadlines. To number a queue of a second takes a full thread too long.
const LONGEST_QUEUE: TimeDelta = TimeDelta::from_millis(250);
/// The line moves forward when the work that is left undone reaches the first multiple of the slack, or a queue has stood
/// for the second. Half of that moves it further.
const PATIENCE: [f64; 2] = [1.5, 6.0];
/// A queue that sheds nothing counts in full from this share of the slack. The slower paths are of no use by then.
const HARMFUL_WAIT: f64 = 0.65;
/// A queue *drains* if the thread gets so many times its load done.
const DRAINING: f64 = 1.05;
/// What a packet that is shed costs, beside one that is taken in, and the same for a message that is only numbered.
const SHED_COST: f64 = 0.5;
const NUMBERED_COST: f64 = 0.1;
/// The line moves to where the thread is expected to be this busy. The second figure is for a long measurement of its room.
const TARGET: f64 = 0.92;
const SURE_TARGET: f64 = 0.96;
/// The factors by which one step may change the load. A thread that is nearly idle has room for a large stream.
const STEPS: RangeInclusive<f64> = 0.25..=64.0;
/// A move takes a round trip to have its effect. The room is then measured for as long again.
const TAKES: TimeDelta = TimeDelta::from_millis(50);
/// Frames and a shared core make so short a measurement uneven. So a step by less than this needs the longer one.
const SMALL_STEP: f64 = 1.2;
const SURE_AFTER: TimeDelta = TimeDelta::from_millis(300);
/// A burst can overflow the socket of a thread that has time to spare. So an overflow counts only from this busy share.
const OVERFLOW_FROM: f64 = 0.95;
/// With more junk than this for each honest input, the thread is being flooded.
const FLOOD_SHARE: f64 = 0.25;

/// One thread's judge of its own load.
#[derive(Default)]
pub struct Line {
    /// As of the end of the last window.
    pub load: Load,
    /// Those of the present window.
    pub inputs: Inputs,
    /// What all of its input can spare, and for how long its sockets hold that.
    pub slack: Option<TimeDelta>,
    /// See [`slack`](Self::slack).
    pub socket_time: Option<TimeDelta>,
    /// Some stream is behind it.
    pub is_drawn: bool,
    window: Window,
    /// The longest wait of this turn's input, if it has had any.
    turn_wait: Option<TimeDelta>,
    /// When the clock was last read.
    read_at: Time,
    /// The longest recent time between two readings, faded.
    stall: TimeDelta,
    /// The longest in this turn, or just before it.
    turn_stall: TimeDelta,
    /// From when its last step has its effect, or a long stall is over.
    settled_at: Time,
    /// Its processor time when the last window ended.
    run_time: TimeDelta,
    core: Core,
    /// For how long it has not caught up. One stall counts for no more than [`MEMORY`].
    behind_for: TimeDelta,
    queue: Option<Queue>,
    /// The short and the long measurement of its room.
    rooms: [Room; 2],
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
    /// The same if the thread often waits for its core, and else zero. Its next turn may well be as late.
    pub absence: TimeDelta,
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
    /// Those of them that were shed because they had waited until their deadline.
    pub late: u64,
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
    /// The processor time that it has had.
    ran: TimeDelta,
    /// The sum of its stalls.
    stalled: TimeDelta,
    /// What was left of the last one when it began.
    earlier_stall: TimeDelta,
    has_rested: bool,
}

/// The windows for which a queue has stood.
#[derive(Default)]
struct Queue {
    length: TimeDelta,
    /// The time for floods, and the thread's processor time.
    flooded: TimeDelta,
    ran: TimeDelta,
    /// Their length again. One in which nothing is lost counts only by how near it has come to that.
    harm: TimeDelta,
    /// For how long the input had come that the thread has got done, in seconds.
    done: f64,
}

/// Some windows.
#[derive(Default)]
struct Room {
    length: TimeDelta,
    busy: TimeDelta,
    ran: TimeDelta,
}

/// The share of a core that usually goes to others while the thread wants to run, and the time over which that is known.
#[derive(Default)]
struct Core {
    taken: f64,
    evidence: TimeDelta,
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
        let gap = now - std::mem::replace(&mut self.read_at, now);
        if gap > self.turn_stall.min(LONGEST_WORK) {
            (self.turn_stall, self.stall) = (self.turn_stall.max(gap), self.stall.max(gap));
            self.window.stalled = self.window.stalled + gap * u64::from(gap > LONGEST_WORK);
        }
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

    /// Notes that streams have just been paused or resumed. It judges only the input that comes after that has had its effect.
    pub fn note_step(&mut self, now: Time) {
        (self.settled_at, self.queue, self.rooms) = (now + TAKES, None, Default::default());
    }

    /// After this wait, a running stream's input is shed. Its `place` is the share of the running load in front of it.
    pub fn longest_wait(&self, place: f64) -> TimeDelta {
        let front = self.usable_slack().scaled(1.0 - place / FRONT);
        (self.last_wait() + self.span().scaled(1.0 - place)).max(front)
    }

    /// The last place whose input may have `waited` so long.
    pub fn last_place(&self, waited: TimeDelta) -> f64 {
        let front = FRONT * (1.0 - share(waited, self.usable_slack()));
        (1.0 - share(waited - self.last_wait(), self.span())).max(front)
    }

    /// The slack, within the limits of what a thread can use.
    pub fn usable_slack(&self) -> TimeDelta {
        self.slack.unwrap_or(*SLACKS.end()).clamp(*SLACKS.start(), *SLACKS.end())
    }

    /// The thread has caught up once its input waits no longer than this.
    pub fn usual_wait(&self) -> TimeDelta {
        self.usable_slack().scaled(USUAL_WAIT)
    }

    /// The longest wait of the last place.
    fn last_wait(&self) -> TimeDelta {
        self.span().max(self.stall * 2).max(self.harmless_wait())
    }

    /// How much longer the first place may wait.
    fn span(&self) -> TimeDelta {
        let slack = self.usable_slack();
        self.socket_time.unwrap_or(slack).clamp(*SLACKS.start(), slack) / 2
    }

    fn harmless_wait(&self) -> TimeDelta {
        self.slack.unwrap_or_default() - *SLACKS.end() * 2
    }

    /// If the turn has ended a window, returns the factor by which the load in front of the line is to change.
    /// Only then does it ask for the thread's processor time.
    pub fn end_turn(
        &mut self,
        Worked { until: now, busy, may_rest }: Worked,
        run_time: impl FnOnce() -> TimeDelta,
    ) -> Option<f64> {
        let (window, wait) = (&mut self.window, self.turn_wait.take());
        window.busy = window.busy + busy;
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
        (now - window.began >= WINDOW).then(|| self.end_window(now, run_time()))
    }

    fn end_window(&mut self, now: Time, run_time: TimeDelta) -> f64 {
        self.window.ran = run_time - std::mem::replace(&mut self.run_time, run_time);
        let window =
            std::mem::replace(&mut self.window, Window { began: now, ..Window::default() });
        let (inputs, last) = (std::mem::take(&mut self.inputs), self.load);
        let (length, wait) = (now - window.began, window.least_wait.unwrap_or_default());
        let busy = share(window.busy, length);
        let overflows = inputs.overflowed > 0 && busy >= OVERFLOW_FROM;
        // A queue that it has shed leaves the next turn a short wait, but it has not caught up.
        let loses = overflows || (window.shed > 0.0 && busy >= OVERFLOW_FROM);
        let has_junk = inputs.junk as f64 > FLOOD_SHARE * inputs.honest as f64;
        self.load = Load {
            busy: last.busy + share(length, MEMORY).min(1.0) * (busy - last.busy),
            wait,
            peak: window.peak,
            absence: window.peak * u64::from(self.core.taken >= SHARED_FROM),
            is_behind: loses || (wait > self.usual_wait() && !window.has_rested),
            overflows,
            is_flooded: has_junk || share(inputs.flooded_for, length) > 1.0 - TARGET,
        };
        tracing::trace!(load = ?self.load, "measured the load");
        let is_harmless = !loses && wait <= self.harmless_wait().min(LONGEST_QUEUE);
        // What has come in a long stall is no sample of the load: its senders have taken the silence for a cut.
        // But a thread whose every step is so long must be judged.
        if window.stalled > (*SLACKS.end()).max(window.earlier_stall * 2) {
            self.settled_at = self.settled_at.max(now);
        }
        let room = self.measure_room(length, &window);
        let factor =
            if !self.load.is_behind || has_junk || is_harmless || now - wait < self.settled_at {
                self.queue = None;
                if self.load.is_behind { 1.0 } else { room }
            } else {
                self.measure_queue(length, &window, inputs, last.wait)
            };
        // The first window of a queue may be only a stall.
        let counted = length.min(if last.is_behind { MEMORY } else { WINDOW });
        self.stall = self.stall - self.stall.scaled(share(counted, EXCUSE_FADES_IN));
        self.window.earlier_stall = self.stall;
        let wanted = if self.load.is_behind { length } else { window.busy };
        self.core.add(wanted, window.ran);
        self.behind_for = (self.behind_for + length.min(MEMORY)) * u64::from(self.load.is_behind);
        if self.behind_for > LONGEST_SPELL {
            self.core.evidence = self.core.evidence.min(MEMORY);
        }
        if factor < 1.0 {
            self.note_step(now);
            // This spell has not passed, so the next steps go by the share that it gets from now on.
            self.core.evidence = TimeDelta::ZERO;
        }
        factor.clamp(*STEPS.start(), *STEPS.end())
    }

    /// Input is read in the order of its arrival. So by as much as its wait grows, the thread gets less done than comes.
    fn measure_queue(
        &mut self,
        length: TimeDelta,
        window: &Window,
        inputs: Inputs,
        last_wait: TimeDelta,
    ) -> f64 {
        let Load { wait, overflows, .. } = self.load;
        // No stall excuses a wait beyond the deadline, and to shed all that keeps the wait from growing.
        let late = inputs.late as f64 / inputs.honest.max(1) as f64;
        let shed = (1.0 - self.last_place(wait)).max(late).min(1.0);
        let saved = (shed * (1.0 - SHED_COST)).max(window.shed * (1.0 - NUMBERED_COST));
        // A socket tells of what it dropped in a stall only as the thread catches up.
        let dropped =
            if overflows && window.peak >= self.stall * 2 { inputs.overflowed } else { 0 };
        let read = 1.0 - dropped as f64 / (inputs.honest + dropped).max(1) as f64;
        let patience = self.usable_slack() / if self.is_drawn { 2 } else { 1 };
        let harm = if saved > 0.0 || overflows {
            1.0
        } else {
            (share(wait, self.usable_slack()) / HARMFUL_WAIT).min(1.0)
        };
        // The first window only shows where the wait starts from.
        let Some(queue) = &mut self.queue else {
            self.queue = Some(Queue::default());
            return 1.0;
        };
        let reached = (length + last_wait).as_secs_f64() - wait.as_secs_f64();
        queue.done += reached * (1.0 - saved) * read;
        queue.length = queue.length + length;
        queue.flooded = queue.flooded + inputs.flooded_for;
        queue.ran = queue.ran + window.ran;
        queue.harm = queue.harm + length.scaled(harm);
        let lost = self.core.lost(queue.length, queue.ran);
        let had = (queue.length - lost - queue.flooded).as_secs_f64();
        if had - queue.done < patience.as_secs_f64() * PATIENCE[0]
            && queue.harm - lost < patience.scaled(PATIENCE[1])
        {
            return 1.0;
        }
        let done = std::mem::take(queue).done / had;
        if done < DRAINING { done.min(1.0) * TARGET } else { 1.0 }
    }

    fn measure_room(&mut self, length: TimeDelta, window: &Window) -> f64 {
        if window.began < self.settled_at || !self.is_drawn {
            return 1.0;
        }
        let needs = [(TAKES, TARGET, SMALL_STEP), (SURE_AFTER, SURE_TARGET, 1.0)];
        let factors =
            self.rooms.iter_mut().zip(needs).filter_map(|(room, (takes, target, least))| {
                room.length = room.length + length;
                (room.busy, room.ran) = (room.busy + window.busy, room.ran + window.ran);
                let lost = self.core.lost(room.busy, room.ran);
                let Room { length, busy, .. } =
                    (room.length - lost >= takes).then(|| std::mem::take(room))?;
                Some(target / share(busy - lost, length - lost)).filter(|&it| it > least)
            });
        factors.fold(1.0, f64::max)
    }
}

impl Core {
    /// One stall counts for no more than [`MEMORY`], however long it is.
    fn add(&mut self, wanted: TimeDelta, ran: TimeDelta) {
        let counted = wanted.min(MEMORY);
        if counted > TimeDelta::ZERO {
            self.evidence = (self.evidence + counted).min(CORE_MEMORY);
            self.taken +=
                share(counted, self.evidence) * (share(wanted - ran, wanted) - self.taken);
        }
    }

    /// What others have taken beyond their usual share, if the thread `wanted` to run for so long, and `ran` for so long.
    fn lost(&self, wanted: TimeDelta, ran: TimeDelta) -> TimeDelta {
        wanted - ran.scaled(1.0 / (1.0 - self.taken) / (1.0 - self.taken * UNEVEN))
    }
}

fn share(part: TimeDelta, whole: TimeDelta) -> f64 {
    part.as_secs_f64() / whole.as_secs_f64()
}

#[cfg(test)]
mod tests {
    use super::*;

    const HONEST: Inputs =
        Inputs { honest: 100, late: 0, junk: 0, flooded_for: TimeDelta::ZERO, overflowed: 0 };

    fn ms(millis: u64) -> TimeDelta {
        TimeDelta::from_millis(millis)
    }

    /// Plays 4 s of a thread that would be `load` busy if it ran always and shed nothing, and that stands still whenever it
    /// `is_stalled`. Returns when the line first moves, and by what factor.
    fn first_step(
        mut line: Line,
        load: f64,
        inputs: Inputs,
        is_stalled: impl Fn(u64) -> bool,
    ) -> Option<(u64, f64)> {
        let (mut waited, mut ran) = (0.0, TimeDelta::ZERO);
        (1..4_000).find_map(|now| {
            waited += 1.0;
            if is_stalled(now) {
                return None;
            }
            let (until, wait) = (Time::default() + ms(now), ms(1).scaled(waited));
            let shed = (1.0 - line.last_place(wait)).min(1.0);
            let could = (1.0 - share(inputs.flooded_for, ms(1))) / load / (1.0 - shed * SHED_COST);
            let busy = ms(1).scaled((waited / could).min(1.0));
            (waited, ran) = ((waited - could).max(0.0), ran + busy);
            line.inputs.honest += inputs.honest;
            line.inputs.junk += inputs.junk;
            line.inputs.flooded_for = line.inputs.flooded_for + inputs.flooded_for;
            line.note_clock(until);
            line.note_wait(wait);
            let factor = line.end_turn(Worked { until, busy, may_rest: waited == 0.0 }, || ran)?;
            (factor != 1.0).then_some((now, factor))
        })
    }

    fn with_slack(millis: u64) -> Line {
        Line { slack: Some(ms(millis)), ..Line::default() }
    }

    #[test]
    fn the_first_step_goes_to_what_the_thread_gets_done_and_comes_sooner_with_less_slack() {
        for load in [1.2, 2.0, 3.0] {
            let [long, short] =
                [50, 25].map(|it| first_step(with_slack(it), load, HONEST, |_| false).unwrap());
            assert!(short.0 < long.0 && long.0 <= 450, "{load}: {long:?} {short:?}");
            assert!(
                [long, short].iter().all(|it| (0.8..1.0).contains(&(it.1 * load))),
                "{load}: {long:?} {short:?}"
            );
        }
    }

    #[test]
    fn no_stall_moves_it_if_its_queue_drains() {
        for stall in [20, 50, 100, 400, 1_000] {
            assert_eq!(
                first_step(with_slack(30), 0.8, HONEST, |now| (100..100 + stall).contains(&now)),
                None
            );
        }
    }

    /// Stalls of 3 to 40 ms take a third of the time.
    #[test]
    fn a_busy_hypervisor_does_not_move_it_on_a_thread_that_has_room() {
        for seed in 0..200 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let spells =
                (0..200).flat_map(|_| [(false, rng.usize(1..86)), (true, rng.usize(3..=40))]);
            let stalled =
                Vec::from_iter(spells.flat_map(|(it, length)| std::iter::repeat_n(it, length)));
            assert_eq!(
                first_step(with_slack(30), 0.3, HONEST, |now| stalled[now as usize]),
                None,
                "seed {seed}"
            );
        }
    }

    /// From 2 s on the thread gets a fifth of its core, in slices that are too short to be stalls.
    #[test]
    fn a_slow_spell_moves_it_only_if_it_lasts() {
        let first = |lasts: u64| {
            let is_stalled = |now| (2_000..2_000 + lasts).contains(&now) && now % 5 > 0;
            first_step(with_slack(30), 0.5, HONEST, is_stalled)
        };
        assert_eq!(first(500), None);
        assert!(matches!(first(2_000), Some((2_500..3_500, ..1.0))), "{:?}", first(2_000));
    }

    /// It runs once in 40 ms, and its wait stays at the deadline only because it sheds what is later.
    #[test]
    fn input_that_is_shed_as_late_is_not_done_although_a_stall_excuses_its_wait() {
        let moves = |late| {
            let mut line = with_slack(50);
            (1..25).any(|turn| {
                let until = Time::default() + ms(40 * turn);
                line.inputs = Inputs { late, ..HONEST };
                line.note_clock(until);
                line.note_wait(ms(60));
                let worked = Worked { until, busy: ms(40), may_rest: false };
                line.end_turn(worked, || ms(4 * turn)).is_some_and(|factor| factor < 0.8)
            })
        };
        assert_eq!([0, 70].map(moves), [false, true]);
    }

    #[test]
    fn neither_a_short_standing_wait_nor_a_flood_that_overflows_moves_it() {
        let flood = Inputs { junk: 100, overflowed: 100, ..HONEST };
        for (wait, inputs) in [(ms(5), HONEST), (ms(30), flood)] {
            let mut line = Line::default();
            for since in (1..3_000).map(ms) {
                let until = Time::default() + since;
                line.inputs = inputs;
                line.note_clock(until);
                line.note_wait(wait);
                let worked = Worked { until, busy: ms(1), may_rest: false };
                assert_eq!(line.end_turn(worked, || since).unwrap_or(1.0), 1.0, "{wait:?}");
            }
        }
    }

    #[test]
    fn it_moves_back_only_into_room_and_at_once_if_that_is_large() {
        let step =
            |load| first_step(Line { is_drawn: true, ..with_slack(30) }, load, HONEST, |_| false);
        assert!(matches!(
            [0.04, 0.4, 0.85, 0.97].map(step),
            [Some((50, 22.0..24.0)), Some((50, 2.2..2.4)), Some((300, 1.1..1.15)), None]
        ));
    }

    #[test]
    fn a_stall_outlasts_the_turn_that_ends_it_but_no_later_rest() {
        let mut line = Line::default();
        let stalls = [500, 501].map(|at| {
            let until = Time::default() + ms(at);
            line.note_clock(until);
            line.end_turn(
                Worked { until, busy: TimeDelta::ZERO, may_rest: true },
                TimeDelta::default,
            );
            line.stall()
        });
        assert!(stalls[0] > ms(450) && stalls[1] == ms(1), "{stalls:?}");
    }

    #[test]
    fn a_growing_queue_moves_it_far_long_before_a_long_deadline() {
        let first = first_step(with_slack(1_000), 3.0, HONEST, |_| false);
        assert!(matches!(first, Some((375..=550, ..0.5))), "{first:?}");
    }

    #[test]
    fn a_peers_junk_does_not_move_it() {
        assert_eq!(
            first_step(Line::default(), 2.0, Inputs { junk: 100, ..HONEST }, |_| false),
            None
        );
    }

    #[test]
    fn beside_a_flood_it_moves_only_if_the_thread_would_be_overloaded_without_that() {
        let flood = Inputs { flooded_for: ms(1).scaled(0.55), ..HONEST };
        let moves =
            [0.85, 1.5].map(|load| first_step(Line::default(), load, flood, |_| false).is_some());
        assert_eq!(moves, [false, true]);
    }
}
