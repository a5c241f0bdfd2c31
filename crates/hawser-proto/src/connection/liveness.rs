//! Whether the peer is alive now.
//!
//! An authentic packet is not enough. A hop needs no key to hold packets and release them slowly,
//! long after their writer has died. So each packet is dated by the timestamp inside it. Its
//! *staleness* is how much longer it took than the quickest packet that the peer has sent.
//!
//! Silence is not enough either, if the peer has said that it is idle. Its silence counts only from
//! when it has had time to answer a wake-up request.

use hawser_wire::format::control::Control;
use hawser_wire::{KEEP_ALIVE_RANGE, LINK_DOWN_AFTER, TAKEOVER_AFTER, TICK, Time, TimeDelta};

use crate::{MAX_DRIFT_PPM, Silences};

/// How late a control packet may be before this end sends a wake-up request.
const OVERDUE_AFTER: TimeDelta = TimeDelta::from_millis(50);
/// A connection is *unused* so long after its last message's deadline.
const UNUSED_AFTER: TimeDelta = TimeDelta::from_millis(500);

#[derive(Debug)]
pub struct Liveness {
    /// The longest deadline of any stream. A packet that is much staler is too old to be of use.
    pub deadline: TimeDelta,
    /// The least arrival time less timestamp, in nanoseconds, and when it was last updated. It is
    /// the quickest one-way delay plus the offset between the two clocks.
    quickest: Option<(i64, Time)>,
    /// When the newest packet would have arrived over the quickest path. No hop can move this past
    /// the peer's death, so it decides when the peer may be replaced.
    alive_at: Time,
    /// When a packet last arrived that was new enough to be of use. This decides whether the link
    /// is reported as up, also when only a slow path is left.
    heard_at: Time,
    /// The newest control packet's timestamp, when its first copy came, and the interval that it
    /// announced.
    newest: Time,
    newest_arrived_at: Time,
    interval: TimeDelta,
    /// When an idle peer's answer to the wake-up request is due.
    answer_due: Option<Time>,
    /// An idle peer that does not hear this end never answers, but its keep-alives still come. The link
    /// is reported as up until this time, so that it does not flap between them.
    deaf_until: Time,
    /// See [`excuse`](Self::excuse). It holds until the next control packet.
    is_excused: bool,
    pub silences: Silences,
}

impl Liveness {
    pub fn new(now: Time) -> Self {
        Self {
            deadline: TimeDelta::ZERO,
            quickest: None,
            alive_at: now,
            heard_at: now,
            newest: Time::default(),
            newest_arrived_at: now,
            interval: TICK,
            answer_due: None,
            deaf_until: Time::default(),
            is_excused: false,
            silences: Silences::default(),
        }
    }

    /// Takes in a control packet. If it answers something from
    /// this end, `not_before` is the local time of that. A jump of the peer's clock then does not make
    /// the peer seem dead for ever. A peer that answers calls without waking has no other way to show that, so
    /// any new packet of such a one `is_answer`.
    pub fn handle_control(
        &mut self,
        now: Time,
        control: &Control,
        not_before: Option<Time>,
        is_answer: bool,
    ) {
        let drifted = |(quickest, at): (i64, Time)| {
            quickest.saturating_add_unsigned((now - at).as_nanos() / (1_000_000 / MAX_DRIFT_PPM))
        };
        let known = self.quickest.map_or(i64::MAX, drifted);
        let proven = not_before.map_or(i64::MIN, |time| time.nanos_after(control.at));
        self.quickest = Some((known.max(proven).min(now.nanos_after(control.at)), now));
        self.handle_packet(now, control.at);
        if self.is_newest(control) {
            if self.newest > Time::default() && !self.is_excused {
                let intervals = [now - self.newest_arrived_at, control.at - self.newest];
                self.silences.add(intervals, self.interval);
            }
            (self.newest, self.newest_arrived_at, self.is_excused) = (control.at, now, false);
            // A packet that is too old to be of use does not excuse the silence after it.
            let longest = if self.heard_at == now { *KEEP_ALIVE_RANGE.end() } else { TICK };
            self.interval = control.interval.clamp(TICK, longest);
            if self.interval == TICK || is_answer {
                (self.answer_due, self.deaf_until) = (None, Time::default());
            } else if self.answer_due.take_if(|due| *due <= self.alive_at).is_some() {
                // One of its keep-alives may be lost.
                self.deaf_until = self.alive_at + self.interval * 2 + OVERDUE_AFTER;
            }
        }
    }

    pub fn is_newest(&self, control: &Control) -> bool {
        control.at > self.newest
    }

    /// Takes in any packet that the peer wrote at `timestamp` or later.
    pub fn handle_packet(&mut self, now: Time, timestamp: Time) {
        let Some((quickest, _)) = self.quickest else { return };
        let staleness = TimeDelta::between_nanos(quickest, now.nanos_after(timestamp));
        self.alive_at = self.alive_at.max(now - staleness);
        if staleness <= self.deadline + LINK_DOWN_AFTER {
            self.heard_at = now;
        }
    }

    /// The longest time between the peer's control packets, as it last announced it.
    pub fn peer_interval(&self) -> TimeDelta {
        self.interval
    }

    /// Lets the peer of an unused connection go idle unheard, because a thread is full. Its last message was at `used_at`.
    /// A peer that is not called must not be taken for dead, so its silence then counts as an idle one's does.
    /// That is so only if its newest packet was new enough to be of use.
    pub fn excuse(&mut self, used_at: Time) {
        self.is_excused |= self.is_unused(used_at) && self.heard_at >= self.newest_arrived_at;
    }

    pub fn is_excused(&self) -> bool {
        self.is_excused
    }

    /// Whether it was unused when the newest control packet came.
    pub fn is_unused(&self, used_at: Time) -> bool {
        self.is_unused_at(self.newest_arrived_at, used_at)
    }

    /// Whether a connection whose last message was at `used_at` has had none for about as long as makes it idle.
    pub fn is_unused_at(&self, now: Time, used_at: Time) -> bool {
        now - used_at > self.deadline + UNUSED_AFTER
    }

    /// Whether its silence counts only once it has been called.
    fn may_be_idle(&self) -> bool {
        self.interval > TICK || self.is_excused
    }

    /// Whether a busy end is now waking the peer. One that said it was awake is not idle before it is overdue.
    pub fn needs_waking(&self, now: Time) -> bool {
        self.interval > TICK || (self.may_be_idle() && now >= self.overdue_at())
    }

    /// Notes that this end is sending a wake-up request, and expects the answer by `due`.
    pub fn expect_answer(&mut self, due: Time) {
        if self.may_be_idle() {
            self.answer_due.get_or_insert(due);
        }
    }

    /// Notes that this end asks for no more answers. One that is not late yet is no longer expected.
    pub fn stop_asking(&mut self, now: Time) {
        if self.unheard_for(now) <= LINK_DOWN_AFTER {
            self.answer_due = None;
        }
    }

    /// When the peer's next control packet is overdue.
    pub fn overdue_at(&self) -> Time {
        self.heard_at.min(self.newest_arrived_at) + self.interval + OVERDUE_AFTER
    }

    /// The same, but no sooner than a keep-alive after the newest one was read, if the connection had by then gone
    /// without messages for about as long as makes it idle. The last was at `used_at`.
    pub fn overdue_at_if_unused(&self, used_at: Time, keep_alive: TimeDelta) -> Time {
        let usual = self.overdue_at();
        if self.is_unused(used_at) { usual.max(self.newest_arrived_at + keep_alive) } else { usual }
    }

    /// Whether another initiator of the same generation may replace the peer. If an idle peer's
    /// control packet is overdue, the wait for that packet counts as silence too.
    pub fn may_be_replaced(&self, now: Time) -> bool {
        let was_overdue = self.answer_due.is_some_and(|due| due > self.overdue_at());
        let waited = if was_overdue { OVERDUE_AFTER } else { TimeDelta::ZERO };
        self.dead_for(now) + waited >= TAKEOVER_AFTER
    }

    /// For how long the peer has shown no sign of life, although it should have.
    pub fn dead_for(&self, now: Time) -> TimeDelta {
        self.silence_since(self.alive_at, now)
    }

    /// For how long nothing of use has arrived, although it should have.
    pub fn unheard_for(&self, now: Time) -> TimeDelta {
        self.silence_since(self.heard_at, now)
    }

    pub fn was_alive_since(&self, since: Time) -> bool {
        self.alive_at >= since
    }

    pub fn is_alive(&self, now: Time) -> bool {
        self.dead_for(now) <= LINK_DOWN_AFTER
    }

    pub fn link_is_up(&self, now: Time) -> bool {
        now < self.deaf_until || self.unheard_for(now) <= LINK_DOWN_AFTER
    }

    /// If the link is down: when the peer was last heard.
    pub fn down_since(&self, now: Time) -> Option<Time> {
        (!self.link_is_up(now)).then_some(self.heard_at.min(self.newest_arrived_at))
    }

    /// Whether a newer control packet than all before it was read lately, however long it had waited.
    pub fn has_news(&self, now: Time) -> bool {
        self.without_news_for(now) <= LINK_DOWN_AFTER
    }

    pub fn without_news_for(&self, now: Time) -> TimeDelta {
        now - self.newest_arrived_at
    }

    /// Whether the link is up for one stream. Packets may be new enough for another stream, and too old for this.
    pub fn link_is_up_for(&self, now: Time, deadline: TimeDelta) -> bool {
        let is_fresh =
            now < self.deaf_until || self.dead_for(now) <= deadline + LINK_DOWN_AFTER * 2;
        self.link_is_up(now) && is_fresh
    }

    fn silence_since(&self, last: Time, now: Time) -> TimeDelta {
        match self.answer_due {
            _ if !self.may_be_idle() => now - last,
            Some(due) => now - last.max(due),
            None => TimeDelta::ZERO,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(millis: u64) -> Time {
        Time::default() + TimeDelta::from_millis(millis)
    }

    fn control(millis: u64, interval: TimeDelta) -> Control {
        let (echo, wall, report) = (None, None, None);
        Control {
            failover: None,
            at: at(millis),
            busy: false,
            load: Default::default(),
            interval,
            report_every: TICK,
            rush: false,
            rests: false,
            overflows: false,
            aside: false,
            echo,
            wall,
            report,
            handover: Default::default(),
        }
    }

    #[test]
    fn a_held_packet_is_no_sign_of_life_unless_it_proves_that_the_clock_jumped() {
        let mut liveness = Liveness::new(at(0));
        liveness.handle_control(at(10_000), &control(70_000, TICK), None, false);
        liveness.handle_control(at(13_000), &control(70_020, TICK), None, false);
        assert!(!liveness.is_alive(at(13_000)) && !liveness.link_is_up(at(13_000)));

        liveness.handle_control(at(14_000), &control(70_040, TICK), Some(at(13_980)), false);
        assert!(liveness.is_alive(at(14_000)) && liveness.link_is_up(at(14_000)));
    }

    #[test]
    fn the_link_to_an_idle_peer_that_is_heard_but_never_answers_goes_down_only_once() {
        let (mut liveness, interval) = (Liveness::new(at(0)), TimeDelta::from_millis(250));
        let is_up = |millis| {
            if millis % 250 == 0 && millis < 5_000 {
                liveness.handle_control(at(millis), &control(millis + 1, interval), None, false);
            }
            liveness.expect_answer(at(millis + 30));
            liveness.link_is_up_for(at(millis), TimeDelta::from_millis(60))
        };
        let mut states = Vec::from_iter((0..6_000).map(is_up));
        states.dedup();
        assert_eq!(states, [true, false, true, false]);
    }

    #[test]
    fn only_an_unused_connection_gives_a_full_thread_a_keep_alive() {
        let (mut liveness, keep_alive) = (Liveness::new(at(0)), TimeDelta::from_secs(5));
        liveness.handle_control(at(1_000), &control(1_000, TICK), None, false);
        assert_eq!(liveness.overdue_at_if_unused(at(400), keep_alive), at(6_000));
        for used_at in [600, 3_000] {
            assert_eq!(liveness.overdue_at_if_unused(at(used_at), keep_alive), at(1_070));
        }
    }

    #[test]
    fn an_idle_peer_is_dead_only_once_it_has_failed_to_answer() {
        let mut liveness = Liveness::new(at(0));
        liveness.handle_control(at(1_000), &control(1_000, TimeDelta::from_secs(1)), None, false);
        assert!(liveness.is_alive(at(1_900)));
        liveness.expect_answer(at(1_950));
        assert!(liveness.is_alive(at(2_050)) && !liveness.is_alive(at(2_051)));
    }
}
