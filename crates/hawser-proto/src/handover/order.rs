//! The order of commands at one console: no take or release undoes one that was given after it.
//!
//! It orders its own commands by when they were given. Those of other consoles it knows only from the crane. A take acts
//! only in the state whose challenge it has, so the console withholds that challenge until it knows that the state's last
//! command came first: because it heard of the state before the take was given, or from the age that the crane tells.

use hawser_wire::format::handshake::{Release, ReleaseId, Term};
use hawser_wire::format::packet::SessionId;
use hawser_wire::{Time, TimeDelta};

use super::HandoverError;

/// A reply is taken to have been under way for half its round trip, but no longer than this: the question may have been repeated.
const LONGEST_RETURN: TimeDelta = TimeDelta::from_millis(50);

/// All that a console knows of the order of one crane's commands. A connection that replaces another
/// [goes on with it](crate::Connection::continue_order).
#[derive(Clone, Copy, Debug, Default)]
pub struct Order {
    /// The last take that has begun, and the last that has succeeded.
    take: Take,
    confirmed: Take,
    /// When the latest release was given, whatever came of it.
    released_by: Time,
    /// If the last releases came through one queue: the place of the latest, and `released_by` without them.
    queued_releases: Option<(Queued, Time)>,
    /// The place of the command that is being given.
    queued: Option<Queued>,
    /// An earlier connection ended at this time, with a take that may have acted.
    in_doubt_until: Time,
    /// The last release that it has had to repeat.
    release: KeptRelease,
    /// The crane's last known state, and a time after which no command was given that has led to it.
    state: Option<(SessionId, Time)>,
    /// For a crane that tells no age: a time by which its last command came, as far as this console has seen.
    changed_at: Time,
}

#[derive(Clone, Copy, Debug, Default)]
struct Take {
    given_at: Time,
    began_at: Time,
    queued: Option<Queued>,
}

impl Take {
    /// If the time of a release is in doubt, so is that of a take which has come the same way.
    fn may_follow(self, Given { earliest, latest }: Given) -> bool {
        earliest < if earliest < latest { self.began_at } else { self.given_at }
    }
}

/// When a command was given, if it may have been held up on its way. It undoes only what came before the earliest of these
/// times, and only what comes after the latest undoes it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Given {
    /// It was not given before this.
    pub earliest: Time,
    /// Nor after this.
    pub latest: Time,
}

/// The place of a command with no date in a queue where it has waited. That orders it among the others of that queue, and
/// says nothing of any other command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Queued {
    /// When it left the queue.
    pub until: Time,
    /// Which queue that was.
    pub queue: u8,
}

/// Whether the first is known to have followed the second.
fn is_behind(first: Option<Queued>, second: Option<Queued>) -> bool {
    first.zip(second).is_some_and(|(first, second)| first.queue == second.queue && first > second)
}

/// What a console must keep of a release, so that a later process can repeat it. The default is one of which nothing is known.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct KeptRelease {
    /// Its name at the crane.
    pub id: ReleaseId,
    /// The last term that its console has heard of. There is none until the crane has been heard.
    pub term: Term,
    /// The crane has obeyed it by that term, so a later term shows a later take. Otherwise that take may have come first.
    pub is_confirmed: bool,
    /// Its term before a later take accepted an offer, if nothing has shown since whether that take has acted.
    pub term_before_take: Option<Term>,
}

impl From<Time> for Given {
    fn from(time: Time) -> Self {
        Self { earliest: time, latest: time }
    }
}

impl Order {
    /// For a console that cannot know what an earlier process was commanded until `now`.
    pub fn unknown_until(now: Time) -> Self {
        Self {
            confirmed: Take { given_at: now, began_at: now, queued: None },
            released_by: now,
            ..Self::default()
        }
    }

    /// What holds for the next connection, which may reach the crane in another state.
    pub(crate) fn for_successor(&self, now: Time, has_take_in_doubt: bool) -> Self {
        let Self { confirmed, released_by, .. } = *self;
        let in_doubt_until = if has_take_in_doubt { now } else { self.in_doubt_until };
        Self { confirmed, released_by, in_doubt_until, ..Self::default() }
    }

    pub(crate) fn set_queued(&mut self, queued: Option<Queued>) {
        self.queued = queued;
    }

    pub(crate) fn admit_take(&self, given_at: Time) -> Result<(), HandoverError> {
        let released_by = match self.queued_releases {
            Some((last, others_by)) if is_behind(self.queued, Some(last)) => others_by,
            _ => self.released_by,
        };
        if given_at < self.in_doubt_until {
            Err(HandoverError::NoAnswer)
        } else if given_at < released_by {
            Err(HandoverError::Overtaken)
        } else {
            Ok(())
        }
    }

    pub(crate) fn begin_take(&mut self, now: Time, given_at: Time) {
        self.take = Take { given_at, began_at: now, queued: self.queued };
    }

    pub(crate) fn confirm_take(&mut self) {
        let (old, new) = (self.confirmed, self.take);
        let (given_at, queued) = (old.given_at.max(new.given_at), old.queued.max(new.queued));
        self.confirmed = Take { given_at, queued, ..new };
    }

    /// No earlier take can begin afterwards, whatever comes of the release.
    pub(crate) fn admit_release(
        &mut self,
        given: Given,
        is_taking: bool,
    ) -> Result<(), HandoverError> {
        let may_follow = |take: Take| take.may_follow(given) || is_behind(take.queued, self.queued);
        if may_follow(self.confirmed) || (is_taking && may_follow(self.take)) {
            return Err(HandoverError::Stale);
        }
        self.queued_releases = self.queued.map(|place| match self.queued_releases {
            Some((last, others_by)) if last.queue == place.queue => (last.max(place), others_by),
            _ => (place, self.released_by),
        });
        self.released_by = self.released_by.max(given.latest);
        Ok(())
    }

    pub(crate) fn keep_release(&mut self, release: KeptRelease) {
        self.release = release;
    }

    pub(crate) fn confirm_release(&mut self) {
        self.release.is_confirmed = true;
    }

    pub(crate) fn term_before_take(&self) -> Option<Term> {
        self.release.term_before_take
    }

    /// A take has accepted an offer of this term, so it may end the release unheard. The release may have no term, or that
    /// of an earlier offer, which the crane has made again.
    pub(crate) fn doubt_release(&mut self, heard: Term, offered: Term) {
        let own = self.kept_release(heard).term;
        let is_earlier = own != Term::NONE && offered.is_after(own);
        self.release.term_before_take.get_or_insert(if is_earlier {
            own
        } else {
            offered.previous()
        });
    }

    pub(crate) fn end_doubt(&mut self) {
        self.release.term_before_take = None;
    }

    /// The release that it repeats, if the crane has been `heard` in this term.
    pub(crate) fn kept_release(&self, heard: Term) -> KeptRelease {
        KeptRelease { term: self.release.term.later(heard), ..self.release }
    }

    /// What tells the crane of that release.
    pub(crate) fn release_word(&self, now: Time, term: Term) -> Release {
        Release { id: self.release.id, term, age: now - self.released_by }
    }

    /// What asks the crane for the age of its last command. This console's release is left out, since an admitted take follows that.
    pub(crate) fn question(&self) -> SessionId {
        self.release.id.question()
    }

    /// Whether the take may act in the state that has this challenge.
    pub(crate) fn allows(&self, challenge: SessionId) -> bool {
        self.state.is_some_and(|(known, commanded_by)| {
            known == challenge && commanded_by <= self.take.given_at
        })
    }

    /// The crane has named its state. If it has booted, it obeyed its last command before it was `missing_since`.
    pub(crate) fn hear(&mut self, now: Time, challenge: SessionId, missing_since: Option<Time>) {
        if self.state.is_none_or(|(known, _)| known != challenge)
            && self.state.replace((challenge, now)).is_some()
        {
            self.changed_at = missing_since.map_or(now, |it| it - LONGEST_RETURN);
        }
    }

    /// The same reply has answered a question for the age. A crane of an earlier version tells none.
    pub(crate) fn hear_age(&mut self, now: Time, asked_at: Time, age: Option<TimeDelta>) {
        let written_at = now - ((now - asked_at) / 2).min(LONGEST_RETURN);
        if let Some((_, commanded_by)) = &mut self.state {
            *commanded_by = age.map_or(self.changed_at, |age| written_at - age).min(*commanded_by);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// All were given after 0 ms, in a pause that ended at 1,000.
    #[test]
    fn a_take_that_has_waited_beats_only_the_releases_ahead_of_it_in_its_own_queue() {
        let at = |millis| Time::default() + TimeDelta::from_millis(millis);
        let release = |order: &mut Order, (millis, queue): (u64, Option<u8>)| {
            order.set_queued(queue.map(|queue| Queued { until: at(millis), queue }));
            order.admit_release(at(millis).into(), true).is_ok()
        };
        let take = |order: &mut Order| {
            order.set_queued(Some(Queued { until: at(1_002), queue: 0 }));
            order.admit_take(at(0)).map(|()| order.begin_take(at(1_010), at(0))).is_ok()
        };
        let ahead = (1_001, Some(0));
        for other in [ahead, (1_003, Some(0)), (1_001, Some(1)), (500, None)] {
            for releases in [[ahead, other], [other, ahead]] {
                let mut order = Order::default();
                assert_eq!(releases.map(|it| release(&mut order, it)), [true; 2]);
                assert_eq!(take(&mut order), other == ahead, "{releases:?}");
            }
            let mut order = Order::default();
            assert!(take(&mut order));
            assert_eq!(release(&mut order, other), other != ahead, "{other:?}");
        }
    }

    #[test]
    fn a_booted_crane_that_tells_no_age_obeys_a_take_from_while_it_was_missing() {
        let at = |millis| Time::default() + TimeDelta::from_millis(millis);
        for (missing_since, is_allowed) in [(Some(500), true), (Some(1_100), false), (None, false)]
        {
            let mut order = Order::default();
            order.begin_take(at(1_000), at(1_000));
            order.hear(at(0), SessionId(1), None);
            order.hear(at(1_200), SessionId(2), missing_since.map(at));
            order.hear_age(at(1_220), at(1_200), None);
            assert_eq!(order.allows(SessionId(2)), is_allowed);
        }
    }
}
