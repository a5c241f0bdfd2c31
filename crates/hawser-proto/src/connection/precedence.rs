//! Whether a take was given after the last command that its crane has obeyed. Only then may it act.
//!
//! A take acts only in the state whose challenge it has. So the console withholds that challenge until it knows that the
//! state's last command came first: because it heard of the state before the take was given, or from the age that the crane tells.

use hawser_wire::format::packet::SessionId;
use hawser_wire::{Time, TimeDelta};

/// A reply is taken to have been under way for half its round trip, but no longer than this: the question may have been repeated.
const LONGEST_RETURN: TimeDelta = TimeDelta::from_millis(50);

#[derive(Default)]
pub struct Precedence {
    /// When the last take was given.
    pub given_at: Time,
    /// The crane's last known state, and a time after which no command has led to it.
    state: Option<(SessionId, Time)>,
    /// For a crane that tells no age: a time by which its last command came, as far as this console has seen.
    changed_at: Time,
}

impl Precedence {
    /// Whether the take may act in the state that has this challenge.
    pub fn allows(&self, challenge: SessionId) -> bool {
        self.state.is_some_and(|(known, commanded_by)| {
            known == challenge && commanded_by <= self.given_at
        })
    }

    /// The crane has named its state. If it has booted, it obeyed its last command before it was `missing_since`.
    pub fn hear(&mut self, now: Time, challenge: SessionId, missing_since: Option<Time>) {
        if self.state.is_none_or(|(known, _)| known != challenge)
            && self.state.replace((challenge, now)).is_some()
        {
            self.changed_at = missing_since.map_or(now, |it| it - LONGEST_RETURN);
        }
    }

    /// The same reply has answered a question for the age. A crane of an earlier version tells none.
    pub fn hear_age(&mut self, now: Time, asked_at: Time, age: Option<TimeDelta>) {
        let written_at = now - ((now - asked_at) / 2).min(LONGEST_RETURN);
        if let Some((_, commanded_by)) = &mut self.state {
            *commanded_by = age.map_or(self.changed_at, |age| written_at - age).min(*commanded_by);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_booted_crane_that_tells_no_age_obeys_a_take_from_while_it_was_missing() {
        let at = |millis| Time::default() + TimeDelta::from_millis(millis);
        for (missing_since, is_allowed) in [(Some(500), true), (Some(1_100), false), (None, false)]
        {
            let mut precedence = Precedence { given_at: at(1_000), ..Precedence::default() };
            precedence.hear(at(0), SessionId(1), None);
            precedence.hear(at(1_200), SessionId(2), missing_since.map(at));
            precedence.hear_age(at(1_220), at(1_200), None);
            assert_eq!(precedence.allows(SessionId(2)), is_allowed);
        }
    }
}
