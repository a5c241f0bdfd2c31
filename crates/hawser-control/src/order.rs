//! The order of commands at one console: no take or release undoes a command that was given after it, an assignment included.
//!
//! It orders its own commands by when they were given. Those of other consoles it knows only from the crane. A take acts
//! only in the state whose challenge it has, so the console withholds that challenge until it knows that the state's last
//! command came first: because it heard of the state before the take was given, or from the age that the crane tells.

use hawser_wire::format::handshake::{History, Release, ReleaseId, Term};
use hawser_wire::format::packet::SessionId;
use hawser_wire::format::record::Answer;
use hawser_wire::{Time, TimeDelta};

/// A reply is taken to have been under way for half its round trip, but no longer than this: the question may have been repeated.
const LONGEST_RETURN: TimeDelta = TimeDelta::from_millis(50);
/// No clock gains more than one part in so many on another.
const DRIFT_PARTS: u64 = 1_000;
/// A take asks so often for the age, while the answers leave it open which command came first.
const MOST_QUESTIONS: u8 = 3;

/// When a command was given, by the clock of the host that has it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Given {
    /// It was not given before this.
    pub earliest: Time,
    /// Nor after this.
    pub latest: Time,
}

impl Given {
    /// What holds for the later of two commands.
    pub(crate) fn later(self, other: Self) -> Self {
        Self { earliest: self.earliest.max(other.earliest), latest: self.latest.max(other.latest) }
    }
}

impl From<Time> for Given {
    fn from(time: Time) -> Self {
        Self { earliest: time, latest: time }
    }
}

/// All that a console knows of the order of one crane's commands. A connection that replaces another
/// goes on with it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Order {
    /// The last take that has begun, and the last that has succeeded.
    take: Take,
    confirmed: Take,
    /// When the latest release was given, whatever came of it.
    released_by: Time,
    /// The date of its last command that gave a desk control, and a time by which all before its session were given.
    granted_by: Time,
    inherited_by: Option<Time>,
    /// When its last take came, and its last takeover.
    take_came_at: Time,
    taken_over_at: Time,
    /// The crane's last answer has named a driver.
    has_driver: bool,
    /// An earlier connection ended at this time, with a take that may have acted.
    in_doubt_until: Time,
    /// The last release that it has had to repeat.
    release: KeptRelease,
    /// The crane's last known state, and a time after which no command was given that has led to it. The second time
    /// leaves the assignments out.
    state: Option<(SessionId, [Time; 2])>,
    /// The last take leaves the crane its driver, so it undoes no assignment.
    keeps_driver: bool,
    /// How often the last take may still ask for the age.
    questions: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Take {
    given_at: Time,
}

impl Take {
    fn may_follow(self, release: Given) -> bool {
        release.earliest < self.given_at
    }
}

/// Why a command may not start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OutOfOrder {
    /// A take of an earlier connection may have acted after this take was given.
    InDoubt,
    /// A release was given after this take.
    Released,
    /// A take or an assignment was given after this release.
    Taken,
}

/// What a console must keep of a release, so that a later process can repeat it. The default is one of which nothing is known.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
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

impl Order {
    /// For a console that cannot know what an earlier process was commanded until `now`.
    pub fn unknown_until(now: Time) -> Self {
        Self { confirmed: Take { given_at: now }, released_by: now, ..Self::default() }
    }

    /// What holds for the next connection, which may reach the crane in another state.
    pub fn for_successor(&self, now: Time, has_take_in_doubt: bool) -> Self {
        let Self {
            confirmed,
            released_by,
            granted_by,
            inherited_by,
            take_came_at,
            taken_over_at,
            ..
        } = *self;
        let in_doubt_until = if has_take_in_doubt { now } else { self.in_doubt_until };
        Self {
            confirmed,
            released_by,
            granted_by,
            inherited_by,
            take_came_at,
            taken_over_at,
            in_doubt_until,
            ..Self::default()
        }
    }

    /// An assignment that gives control must have been given after this, which follows all its own takes and releases.
    pub(crate) fn commanded_by(&self) -> Time {
        self.take_came_at.max(self.confirmed.given_at).max(self.released_by)
    }

    /// Its host asks the crane to give control, for a command with this date. A release need only have a later date.
    pub(crate) fn note_grant(&mut self, date: Time) {
        self.granted_by = self.granted_by.max(date);
    }

    /// It is about to take the crane over from another console, which may have taken that after an earlier release.
    pub fn note_takeover(&mut self, now: Time) {
        self.taken_over_at = now;
    }

    /// A session begins in which the crane may have a driver of any age, until it has answered.
    pub fn doubt_driver(&mut self, now: Time) {
        self.inherited_by = Some(now);
    }

    /// The crane has answered its host.
    pub fn note_answer(&mut self, now: Time, answer: &Answer) {
        let bound = answer.driver.map(|_| latest_of(now, answer.age));
        (self.inherited_by, self.has_driver) = (self.inherited_by.min(bound), bound.is_some());
    }

    /// A release stops the crane's driver at once, since the crane may be out of reach. It has then had an effect, even if
    /// the crane turns out to be another console's.
    pub fn release_stops_driver(&self) -> bool {
        self.has_driver
    }

    /// Whether a take may start.
    pub fn admit_take(&self, given_at: Time) -> Result<(), OutOfOrder> {
        if given_at < self.in_doubt_until {
            Err(OutOfOrder::InDoubt)
        } else if given_at < self.released_by {
            Err(OutOfOrder::Released)
        } else {
            Ok(())
        }
    }

    /// An admitted take starts.
    pub fn begin_take(&mut self, now: Time, given_at: Time) {
        self.take_came_at = now;
        self.take = Take { given_at };
        (self.questions, self.keeps_driver) = (MOST_QUESTIONS, false);
    }

    /// That take leaves the crane its driver.
    pub fn keep_driver(&mut self) {
        self.keeps_driver = true;
    }

    /// See [`keep_driver`](Self::keep_driver).
    pub fn keeps_driver(&self) -> bool {
        self.keeps_driver
    }

    /// The crane has obeyed the last take that has begun.
    pub fn confirm_take(&mut self) {
        self.confirmed = Take { given_at: self.confirmed.given_at.max(self.take.given_at) };
    }

    /// No earlier take can begin afterwards, whatever comes of the release.
    pub fn admit_release(&mut self, given: Given, is_taking: bool) -> Result<(), OutOfOrder> {
        if self.confirmed.may_follow(given)
            || (is_taking && self.take.may_follow(given))
            || given.earliest < self.granted_by.max(self.taken_over_at)
            || Some(given.earliest) < self.inherited_by
        {
            return Err(OutOfOrder::Taken);
        }
        self.released_by = self.released_by.max(given.latest);
        Ok(())
    }

    /// This release must be repeated until a take ends it.
    pub fn keep_release(&mut self, release: KeptRelease) {
        self.release = release;
    }

    /// The crane has obeyed that release.
    pub fn confirm_release(&mut self) {
        self.release.is_confirmed = true;
    }

    /// See [`KeptRelease::term_before_take`].
    pub fn term_before_take(&self) -> Option<Term> {
        self.release.term_before_take
    }

    /// A take has accepted an offer of this term, so it may end the release unheard. The release may have no term, or that
    /// of an earlier offer, which the crane has made again.
    pub fn doubt_release(&mut self, heard: Term, offered: Term) {
        let own = self.kept_release(heard).term;
        let is_earlier = own != Term::NONE && offered.is_after(own);
        self.release.term_before_take.get_or_insert(if is_earlier {
            own
        } else {
            offered.previous()
        });
    }

    /// The crane has shown whether that take has acted.
    pub fn end_doubt(&mut self) {
        self.release.term_before_take = None;
    }

    /// The release that it repeats, if the crane has been `heard` in this term.
    pub fn kept_release(&self, heard: Term) -> KeptRelease {
        KeptRelease { term: self.release.term.later(heard), ..self.release }
    }

    /// What tells the crane of that release.
    pub fn release_word(&self, now: Time, term: Term) -> Release {
        Release { id: self.release.id, term, age: now - self.released_by }
    }

    /// What asks the crane for the age of its last command. This console's release is left out, since an admitted take follows that.
    pub fn question(&self) -> SessionId {
        self.release.id.question()
    }

    /// Whether the take may act in the state that has this challenge.
    pub fn allows(&self, challenge: SessionId) -> bool {
        self.state.is_some_and(|(known, commanded_by)| {
            known == challenge && commanded_by[usize::from(self.keeps_driver)] <= self.take.given_at
        })
    }

    /// The crane has named its state.
    pub fn hear(&mut self, now: Time, challenge: SessionId) {
        if self.state.is_none_or(|(known, _)| known != challenge) {
            self.state = Some((challenge, [now; 2]));
        }
    }

    /// The same reply has answered a question for the age.
    pub fn hear_age(&mut self, now: Time, asked_at: Time, history: History) {
        let ages = [history.age.min(history.grant_age), history.age];
        let written_at = now - ((now - asked_at) / 2).min(LONGEST_RETURN);
        if let Some((_, commanded_by)) = &mut self.state {
            *commanded_by = [0, 1].map(|it| (written_at - ages[it]).min(commanded_by[it]));
        }
        // A reply that was held up makes the last command seem later than it was.
        let may_be_earlier = asked_at - ages[usize::from(self.keeps_driver)] <= self.take.given_at;
        self.questions = if may_be_earlier { self.questions.saturating_sub(1) } else { 0 };
    }

    /// Whether the take must fail in the state that has this challenge, since another question would not help.
    pub fn forbids(&self, challenge: SessionId) -> bool {
        self.questions == 0 && !self.allows(challenge)
    }
}

/// The latest time of what another party says to be so old. Each delay of its word only makes that later.
pub(crate) fn latest_of(heard_at: Time, age: TimeDelta) -> Time {
    heard_at - (age - age / DRIFT_PARTS)
}

/// The earliest time of the same, if that word was not written before `sent_at`.
pub(crate) fn earliest_of(sent_at: Time, age: TimeDelta) -> Time {
    sent_at - (age + age / DRIFT_PARTS)
}
