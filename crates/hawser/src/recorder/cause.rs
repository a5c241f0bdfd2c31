//! The cause and the length of a gap, from the steps around it. journal/decisions/incidents.md has the measurements.
//!
//! Each cause needs evidence of its own. Where two fit equally, or none does, the cause is unknown.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::step::{Packets, Step, Trace};
use crate::Direction;

/// A loss is known up to a deadline and this much after its cause, and a path shows its own losses this much later still.
const MARGIN_MS: u64 = 300;
/// The share of the deadline from which a path's packets count as late.
const LATE: f64 = 0.9;
/// The share of two steps' packets that a path must lose to count as failing. It is four times the promised 5%.
const LOSSY: f64 = 0.2;
/// Steps that lose a smaller share have single losses, which are no one gap.
const DENSE: f64 = 0.25;
/// A sender whose paths are cut keeps its rate for at least so long.
const KEEPS_SENDING_MS: u64 = 100;
/// The shares of those packets that the best path and the average one lack after a silence: at least, if they were
/// cut, and at most, if they were not.
const CUT: [f64; 2] = [0.25, 0.5];
const INTACT: [f64; 2] = [0.125, 0.35];
/// Heavy loss alone silenced a peer that sends only reports for up to 0.3 s, but never for this long.
const NO_CHANCE_MS: u64 = 500;
/// An answer is usually so much earlier than it would have to be.
const ANSWER_MS: u64 = 30;
/// A link counts as down after so long a silence.
const NOTICED_AFTER_MS: u64 = 120;
/// A step with so many times the usual messages is a surge.
const SURGE: u64 = 3;
/// So many times the usual messages through the whole gap, and so many more, are a flood. A keyframe is none.
const FLOOD: (u64, u64) = (2, 100);

/// Why messages did not get through.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "`meaning` has the text")]
pub enum Cause {
    PathsDown,
    PathsSlow,
    PathsLossy,
    OverCapacity,
    Stalled,
    PeerStalled,
    Overloaded,
    PeerOverloaded,
    PeerRestarted,
    Handover,
    Upstream,
    Undelivered,
    NoEpoch,
    #[serde(other)]
    Unknown,
}

impl Cause {
    /// A sentence for people.
    pub fn meaning(self) -> &'static str {
        match self {
            Self::PathsDown => "Packets were sent, and every path or its relay dropped them.",
            Self::PathsSlow => "Packets arrived, but too late, on every path that worked.",
            Self::PathsLossy => "Every path that worked lost many packets at the same time.",
            Self::OverCapacity => "The application sent more than the paths could carry.",
            Self::Stalled => "This host did not run the connection's thread.",
            Self::PeerStalled => "The peer sent nothing: its process or its host stood still.",
            Self::Overloaded => "This end had too much to do, and paused streams.",
            Self::PeerOverloaded => "The peer had too much to do, while a path worked.",
            Self::PeerRestarted => "The peer lost its session: it was restarted or replaced.",
            Self::Handover => "Control passed to another console, or to none.",
            Self::Upstream => {
                "They were lost on the other side of the switchboard: see that peer at the host."
            }
            Self::Undelivered => {
                "Messages arrived in time, but the application here did not take them."
            }
            Self::NoEpoch => "The peer was heard, but a stream was not open at both ends.",
            Self::Unknown => "What this end saw fits no one cause.",
        }
    }
}

/// The steps of a trace in which a gap, or its cause, may lie.
pub(super) struct Evidence<'a> {
    trace: &'a Trace,
    within: Range<usize>,
    deadline_ms: u64,
    /// Whether the peer's messages pass a switchboard.
    pub is_switched: bool,
    /// This end's messages that it never got from its other side, as a switchboard.
    pub lost_upstream: u64,
    /// The longest time for which one stream surely carried nothing or little.
    pub blocked_ms: u64,
    /// Nine in ten of the missed messages had arrived here in time.
    pub is_undelivered: bool,
}

/// The longest time in which one direction was silent.
struct Silence {
    direction: Direction,
    ms: u64,
    /// The index of the step in which it ended.
    end: usize,
}

impl<'a> Evidence<'a> {
    /// For an incident whose first and last signs were so long before the end of the trace.
    pub fn new(trace: &'a Trace, [first_ms, last_ms]: [u64; 2], deadline_ms: u64) -> Self {
        let steps = &trace.steps;
        let older_than =
            |ms| (0..steps.len()).take_while(|&it| sum(&steps[it..], |it| it.ms) > ms).count();
        let start = older_than(first_ms + deadline_ms + MARGIN_MS);
        Self {
            trace,
            within: start..older_than(last_ms.saturating_sub(MARGIN_MS)),
            deadline_ms,
            is_switched: false,
            lost_upstream: 0,
            blocked_ms: 0,
            is_undelivered: false,
        }
    }

    /// The longest time in which one direction's messages did not get through.
    pub fn longest_gap_ms(&self) -> u64 {
        self.without_messages_ms(DENSE)
    }

    /// The same, with all the losses of steps in a row as one gap, however many messages came between them.
    fn gap_ms(&self) -> u64 {
        self.without_messages_ms(0.0)
    }

    /// A step that has lost no more than this `share` ends a gap.
    fn without_messages_ms(&self, share: f64) -> u64 {
        // Losses are reported in lumps, so their number counts as well as their times.
        let by_count = |lost: fn(&Step) -> u32, all: fn(&Step) -> u32| {
            let ends = |it: &Step| f64::from(lost(it)) <= f64::from(all(it)) * share;
            let most = self.steps().split_inclusive(ends).map(|run| sum(run, lost)).max();
            let steps = &self.trace.steps;
            most.unwrap_or(0) * sum(steps, |it| it.ms) / sum(steps, all).max(1)
        };
        let inwards =
            by_count(|it| it.lost.into(), |it| u32::from(it.lost) + u32::from(it.received));
        let outwards = by_count(|it| it.sent_lost.into(), |it| it.sent.into());
        let losing = self.longest_run(|it| if it.has_losses() { it.ms } else { 0 });
        let pause = self.steps().iter().map(|it| it.unheard_ms.max(it.stalled_ms)).max();
        // The most exact measure comes first, and holds unless another is twice as long.
        let measures = [
            pause.unwrap_or(0).into(),
            self.longest_run(|it| it.down_ms).max(self.silence(Direction::Send).ms),
            inwards.max(outwards).min(losing),
            self.upstream_outage_ms(),
        ];
        measures
            .into_iter()
            .fold(0, |gap, next| if next > gap * 2 { next } else { gap })
            .max(self.blocked_ms)
            .max(1)
    }

    /// The cause within one session.
    pub fn cause(&self) -> Cause {
        let [inwards, outwards] = [Direction::Receive, Direction::Send].map(|it| self.silence(it));
        // A shorter pause cannot have cost the messages their deadline, or explains too little of the gap.
        let enough = (self.gap_ms() / 2).max(self.deadline_ms * 2 / 3);
        let stalled_ms = self.longest_run(|it| it.stalled_ms);
        let has_stalled = stalled_ms >= enough.max(inwards.ms / 2);
        // While the peer is not heard, it cannot answer either.
        let longest = if inwards.ms * 2 >= outwards.ms { inwards } else { outwards };
        let (pause_ms, of_pause) = match has_stalled {
            true => (stalled_ms, Some(Cause::Stalled)),
            false => {
                (longest.ms, (longest.ms >= enough).then(|| self.of_silence(&longest)).flatten())
            }
        };
        let around = self.loss_around(&longest);
        let cause = match (of_pause, self.of_losses(longest.ms)) {
            (Some(Cause::PathsDown), of_losses) if pause_ms < NO_CHANCE_MS && around > LOSSY => {
                if of_losses == Cause::PathsLossy {
                    of_losses
                } else {
                    Cause::Unknown
                }
            }
            (Some(Cause::PathsDown), _) if pause_ms >= NO_CHANCE_MS / 2 && around < LOSSY / 2.0 => {
                Cause::PathsDown
            }
            // The pause may be only a part of the loss around it.
            (Some(_), Cause::PathsLossy) if pause_ms < NO_CHANCE_MS => Cause::Unknown,
            (of_pause, of_losses) => of_pause.unwrap_or(of_losses),
        };
        // A flood fills the paths' queues, so their delay may be only its effect.
        if cause == Cause::PathsSlow && self.has_flood() { Cause::Unknown } else { cause }
    }

    /// Packet numbers tell packets that were dropped from those that were never sent, and timestamps tell those from
    /// packets that were held up. It gives none if the silence is only a part of heavy loss.
    fn of_silence(&self, silence @ &Silence { direction, ms, end }: &Silence) -> Option<Cause> {
        let (steps, start) = (&self.trace.steps, self.start_of(silence));
        let usual_ms = sum(steps, |it| it.ms).saturating_sub(ms).max(1);
        let (mut lacking, mut were_dark, mut are_late) = (Vec::new(), true, true);
        for path in self.working(direction) {
            // A slower path is heard again a little later than the quickest.
            let mut near = end.max(2) - 1..steps.len().min(end + 3);
            let after_dark = near.find(|&it| path[it - 1].arrived == 0 && path[it].arrived > 0);
            let later = || (end..steps.len()).find(|&it| path[it].arrived > 0);
            let Some(first) = after_dark.or_else(later) else { continue };
            let total = |part: &[Packets], count: fn(&Packets) -> u16| -> f64 {
                part.iter().map(|it| f64::from(count(it))).sum()
            };
            let share_of_time = ms.min(KEEPS_SENDING_MS) as f64 / usual_ms as f64;
            let taken_by_a_cut = (total(&path, |it| it.arrived) * share_of_time).max(1.0);
            lacking.push(total(&path[start.min(first)..=first], |it| it.missing) / taken_by_a_cut);
            were_dark &= first > 0 && path[first - 1].arrived == 0;
            are_late &= u64::from(path[first].delay_ms) >= self.deadline_ms.max(ms / 2);
        }
        let least = lacking.iter().copied().reduce(f64::min)?;
        let mean = lacking.iter().map(|it| it.min(1.0)).sum::<f64>() / lacking.len() as f64;
        let absent_ms = sum(&steps[end..steps.len().min(end + 2)], |it| it.absent_ms);
        // A cut makes one silence, and heavy loss makes many.
        let stands_out = were_dark && ms * 3 > self.total(|it| it.unheard_ms) * 2;
        // A peer that is stopped between writing and sending its packets sends a few late ones first.
        let was_absent = direction == Direction::Receive && absent_ms * 2 > ms;
        if are_late && !was_absent {
            Some(Cause::PathsSlow)
        } else if least > CUT[0] && mean > CUT[1] {
            (stands_out || ms >= NO_CHANCE_MS).then_some(Cause::PathsDown)
        } else if least > INTACT[0] || mean > INTACT[1] {
            None
        } else if was_absent {
            Some(Cause::PeerStalled)
        } else {
            (ms >= self.deadline_ms).then_some(Cause::PathsSlow)
        }
    }

    /// The share of packets that were lost before and after a silence. Single steps of a slow stream have too few to tell.
    fn loss_around(&self, silence: &Silence) -> f64 {
        let all = self.working(silence.direction).flat_map(|path| {
            // A path shows what the silence took only when it is heard again, and relays come back one by one.
            let heard = (silence.end..path.len()).find(|&it| path[it].arrived > 0);
            let during = self.start_of(silence)..heard.unwrap_or(silence.end) + 3;
            self.within.clone().filter(move |it| !during.contains(it)).map(move |it| path[it])
        });
        let (missing, arrived) = all.fold((0.0, 0.0), |(missing, arrived), it| {
            (missing + f64::from(it.missing), arrived + f64::from(it.arrived))
        });
        missing / (missing + arrived).max(1.0)
    }

    /// The index of the step in which it began.
    fn start_of(&self, &Silence { ms, end, .. }: &Silence) -> usize {
        (0..=end).rfind(|&it| sum(&self.trace.steps[it..=end], |it| it.ms) >= ms).unwrap_or(0)
    }

    /// The cause of losses while packets arrived, but for so short a silence.
    fn of_losses(&self, silence_ms: u64) -> Cause {
        let inwards = (self.total(|it| it.lost.into()), self.total(|it| it.peer_shed.into()));
        let shed = self.total(|it| it.shed.into());
        let outwards = (self.total(|it| it.sent_lost.into()).max(shed), shed);
        let (direction, (lost, shed)) = match inwards.0 >= outwards.0 {
            true => (Direction::Receive, inwards),
            false => (Direction::Send, outwards),
        };
        let paths = Vec::from_iter(self.working(direction));
        let all_for_ms = |fails: &dyn Fn(Packets) -> bool| -> u64 {
            let pairs = self.within.clone().skip(1).filter(|_| !paths.is_empty());
            let ends =
                pairs.filter(|&end| paths.iter().all(|it| fails(it[end - 1].merged(it[end]))));
            ends.map(|end| u64::from(self.trace.steps[end].ms).max(1)).sum()
        };
        let all_at_once = |fails: &dyn Fn(Packets) -> bool| all_for_ms(fails) > 0;
        let is_late = |it: Packets| f64::from(it.delay_ms) >= self.deadline_ms as f64 * LATE;
        let is_lossy = |it: Packets| {
            f64::from(it.missing) > (f64::from(it.arrived) + f64::from(it.missing)) * LOSSY
        };
        // A short cut takes as many, but makes only one hole.
        let has_holes = paths.iter().all(|path| {
            path[self.within.clone()].iter().filter(|&&it| is_late(it) || is_lossy(it)).count() > 1
        });
        let packets = paths.iter().flat_map(|path| &path[self.within.clone()]);
        let missing: u64 = packets.map(|it| u64::from(it.missing)).sum();
        let is_upstream = match direction {
            Direction::Send => self.lost_upstream * 2 > lost,
            Direction::Receive => self.upstream_outage_ms() > 0,
        };
        // A flood fills a queue or a thread now and then. That is its effect, unless it lasts for a good part of the gap.
        let is_passing = |ms: u64| ms * 3 < self.gap_ms() && self.has_flood();
        let (late_ms, full_ms) =
            (all_for_ms(&is_late), self.total(|it| if it.peer_full > 0 { it.ms } else { 0 }));
        if self.total(|it| it.paused.into()) * 2 > lost {
            Cause::Overloaded
        } else if self.total(|it| it.stalled_ms) >= self.deadline_ms.max(self.gap_ms() / 2) {
            Cause::Stalled
        } else if self.is_undelivered {
            // A message is also late if this end is held up while it hands that over.
            let has_stalled = self.total(|it| it.stalled_ms) * 2 > self.gap_ms();
            if has_stalled || all_at_once(&is_late) { Cause::Unknown } else { Cause::Undelivered }
        } else if late_ms * 2 > all_for_ms(&|it| is_lossy(it) && !is_late(it))
            && !is_passing(late_ms)
        {
            Cause::PathsSlow
        } else if missing >= lost && all_at_once(&|it| is_late(it) || is_lossy(it)) {
            if has_holes { Cause::PathsLossy } else { Cause::Unknown }
        } else if is_upstream {
            Cause::Upstream
        } else if full_ms > 0 && !is_passing(full_ms) {
            if self.has_surge(direction) { Cause::Unknown } else { Cause::PeerOverloaded }
        } else if direction == Direction::Receive && self.is_switched {
            // A loss that was passed on looks like a message that was shed.
            Cause::Unknown
        } else if lost > 0
            && silence_ms * 2 < self.gap_ms()
            && (shed * 8 > lost || (missing < lost && self.has_surge(direction)))
        {
            Cause::OverCapacity
        } else {
            Cause::Unknown
        }
    }

    /// The longest outage beyond a switchboard that ended here. Its losses are passed on only then.
    fn upstream_outage_ms(&self) -> u64 {
        let steps = &self.trace.steps;
        let ends = self.within.clone().filter(|&end| steps[end].upstream_down == 0);
        let runs = ends.filter_map(|end| steps[..end].rsplit(|it| it.upstream_down == 0).next());
        let longest = runs.map(|run| sum(run, |it| it.ms)).max();
        longest.filter(|&it| it > 0).map_or(0, |it| it + NOTICED_AFTER_MS)
    }

    /// The steps that show what is usual.
    fn before(&self) -> &[Step] {
        &self.trace.steps[..self.trace.steps.len().min(self.within.start + 3)]
    }

    fn has_flood(&self) -> bool {
        let counts: [fn(&Step) -> u32; 2] =
            [|it| it.sent.into(), |it| u32::from(it.received) + u32::from(it.lost)];
        let (ms, before_ms) = (self.total(|it| it.ms), sum(self.before(), |it| it.ms).max(1));
        let usual = |count| sum(self.before(), count) * ms / before_ms;
        counts.into_iter().any(|count| self.total(count) > FLOOD.0 * usual(count) + FLOOD.1)
    }

    fn has_surge(&self, direction: Direction) -> bool {
        let count = |it: &Step| u64::from([it.sent, it.received][direction as usize]);
        let before = self.before();
        let (usual, ms) = (before.iter().map(count).sum::<u64>(), sum(before, |it| it.ms));
        self.steps().iter().any(|it| count(it) * ms > SURGE * usual.max(1) * u64::from(it.ms))
    }

    fn silence(&self, direction: Direction) -> Silence {
        let steps = &self.trace.steps;
        let ending_at = |end: usize| {
            let run = steps[self.within.start..=end].rsplit(|it| it.unanswered_ms == 0).next();
            let ms = match (direction, sum(run.unwrap_or_default(), |it| it.unanswered_ms)) {
                (Direction::Receive, _) => steps[end].unheard_ms.into(),
                (Direction::Send, overdue @ ANSWER_MS..) => overdue + ANSWER_MS,
                (Direction::Send, _) => 0,
            };
            Silence { direction, ms, end }
        };
        let longest = self.within.clone().map(ending_at).max_by_key(|it| it.ms);
        longest.unwrap_or(Silence { direction, ms: 0, end: 0 })
    }

    /// One direction of each path that delivered in the last steps. Another has yet to show what it has lost.
    fn working(&self, direction: Direction) -> impl Iterator<Item = Vec<Packets>> {
        let paths = self.trace.paths.iter();
        paths
            .map(move |path| Vec::from_iter(path.iter().map(|it| it[direction as usize])))
            .filter(|path| path[self.within.clone()].iter().rev().take(4).any(|it| it.arrived > 0))
    }

    /// The greatest sum of steps in a row that all have some of this `part`.
    fn longest_run(&self, part: fn(&Step) -> u32) -> u64 {
        self.steps().split(|it| part(it) == 0).map(|run| sum(run, part)).max().unwrap_or(0)
    }

    fn total(&self, part: fn(&Step) -> u32) -> u64 {
        sum(self.steps(), part)
    }

    fn steps(&self) -> &[Step] {
        &self.trace.steps[self.within.clone()]
    }
}

fn sum(steps: &[Step], part: fn(&Step) -> u32) -> u64 {
    steps.iter().map(|step| u64::from(part(step))).sum()
}
