//! What a host makes of one desk's words. Silence is never good.

use hawser::stats::Gap;
use hawser_proto::{Time, TimeDelta};

use super::{GRACE, TELL_EVERY, ToldGap, Word};

/// One word in a row may be lost, whether it is from a desk of this host's or from one that no host serves.
const SILENT_AFTER: TimeDelta = TimeDelta::from_millis(2_500);
const STRANDED_FOR: TimeDelta = TimeDelta::from_secs(7);
/// A longer time between two looks is a pause of this host, and counts only so much.
const LONGEST_STEP: TimeDelta = TimeDelta::from_millis(100);
/// The recorder of the idlest connection has seen a gap so long after its end.
const SHOWN_FOR: TimeDelta = TimeDelta::from_secs(10);

#[derive(Default)]
pub(in super::super) struct Hearing {
    /// The last, and when it came.
    word: (Word, Time),
    /// The desk's crane at this host, and since when it has had that.
    own: Option<(u16, Time)>,
    /// The host's own messages do not get through to the desk.
    pub is_unreached: bool,
    /// For how long the host has run with no word of that.
    waited: TimeDelta,
    looked_at: Time,
    /// The gap of its last word.
    told: Option<Gap>,
    /// The latest time in which the host has had no word, and whether that is surely a gap.
    silence: Option<(Gap, bool)>,
    /// How much of what each direction has lacked was in that silence.
    in_silence: [TimeDelta; 2],
}

impl Hearing {
    /// Returns what each direction of the desk's crane at this host has lacked since the last word.
    pub fn hear(&mut self, now: Time, (word, sent_at): (Word, Time)) -> [TimeDelta; 2] {
        let (last, last_at) = std::mem::replace(&mut self.word, (word, now));
        let state = |it: Word| (it.crane, it.gap.map(|it| (it.number, it.until.is_some())));
        if state(word) != state(last) {
            let time = |age| sent_at - TimeDelta::from_millis(age);
            let gap =
                |ToldGap { since, until, .. }| Gap { since: time(since), until: until.map(time) };
            self.told = word.gap.map(gap);
        }
        let is_own = word.crane.is_some() && word.crane == self.own.map(|it| it.0);
        if is_own {
            self.waited = TimeDelta::ZERO;
        }
        let follows = is_own && last.crane == word.crane && now - last_at < STRANDED_FOR;
        [0, 1].map(|way| {
            let more = if follows { word.lacked[way].saturating_sub(last.lacked[way]) } else { 0 };
            self.beyond_silence(now, way, TimeDelta::from_micros(more))
        })
    }

    /// A silence has counted already, so what the desk has `lacked` in it only shows that it was a gap.
    fn beyond_silence(&mut self, now: Time, way: usize, lacked: TimeDelta) -> TimeDelta {
        let is_recent = |it: &&mut (Gap, bool)| now - it.0.until.unwrap_or(now) < SILENT_AFTER;
        let Some((gap, is_gap)) = self.silence.as_mut().filter(is_recent) else { return lacked };
        let length = gap.until.unwrap_or(now) - gap.since;
        if length < GRACE {
            return lacked;
        }
        // It was noticed late, and the last of its misses come after its end.
        let counted = lacked.min(length + GRACE - self.in_silence[way]);
        self.in_silence[way] = self.in_silence[way] + counted;
        *is_gap |= counted > TimeDelta::ZERO;
        lacked - counted
    }

    /// Call it often, with the desk's crane at this host, and whether that is driven directly. A direct drive may go on
    /// while the host does not hear its desk.
    pub fn look(&mut self, now: Time, own: Option<(u16, bool)>, is_heard: bool) {
        let step = (now - std::mem::replace(&mut self.looked_at, now)).min(LONGEST_STEP);
        if own.map(|it| it.0) != self.own.map(|it| it.0) {
            (self.own, self.waited, self.silence) =
                (own.map(|it| (it.0, now)), TimeDelta::ZERO, None);
        }
        let Some((_, is_direct)) = own else { return };
        let is_heard = is_heard && !self.is_unreached;
        self.waited = self.waited + step;
        let lasting = self.silence.as_mut().filter(|it| it.0.until.is_none());
        match (lasting, !is_heard || self.waited > SILENT_AFTER) {
            (Some((gap, is_gap)), true) => *is_gap |= !is_direct && now - gap.since >= GRACE,
            (Some((gap, _)), false) => gap.until = Some(now),
            (None, true) => {
                let overdue = if is_heard { self.waited - TELL_EVERY } else { TimeDelta::ZERO };
                self.silence = Some((Gap { since: now - overdue, until: None }, false));
                self.in_silence = Default::default();
            }
            (None, false) => {}
        }
    }

    /// Whether the desk has a crane of this host's, and has long said nothing of that. It does so if it does not hear the host.
    pub fn is_mute(&self) -> bool {
        self.own.is_some() && self.waited > SILENT_AFTER
    }

    /// The cranes of which the desk may get nothing: its own at this host, and one that no host serves it with.
    pub fn unserved(&self, now: Time) -> impl Iterator<Item = u16> {
        let (word, heard_at) = self.word;
        let is_silent = self.silence.is_some_and(|it| it.0.until.is_none());
        let own = self.own.map(|it| it.0);
        let stranded = word.crane.filter(|_| word.is_stranded && now - heard_at < STRANDED_FOR);
        own.filter(|_| is_silent || (word.is_black && word.crane == own))
            .into_iter()
            .chain(stranded)
    }

    /// The latest gap of its crane at this host. One that had ended before the host had that is another host's.
    pub fn gap(&self, now: Time) -> Option<Gap> {
        let (crane, own_since) = self.own?;
        let end = |it: &Gap| it.until.unwrap_or(now);
        let told = self.told.filter(|it| self.word.0.crane == Some(crane) && end(it) >= own_since);
        let silence = self.silence.filter(|it| it.1).map(|it| it.0);
        let later = told.iter().chain(&silence).max_by_key(|it| (end(it), it.until.is_none()))?;
        let overlapping = told.iter().chain(&silence).filter(|it| end(it) >= later.since);
        let since = overlapping.map(|it| it.since).min()?;
        (now - end(later) < SHOWN_FOR).then_some(Gap { since, ..*later })
    }

    pub fn word(&self) -> Word {
        self.word.0
    }
}
