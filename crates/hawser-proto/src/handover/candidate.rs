//! A console's side of the hand-over: what it asks the crane for, and what it makes of the answers.

use hawser_wire::Console;
use hawser_wire::format::handshake::{ControlState, Intent, Request, Term};
use hawser_wire::format::packet::SessionId;

use super::HandoverError;
use crate::Handover;

/// What one console wants of its crane, and knows of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Candidate {
    own: Console,
    /// What it asks for while it has no command to take. The intent is never [`Intent::Take`].
    usual: Request,
    /// The controller that the crane last named, once it has answered.
    known: Option<Option<Console>>,
    /// The crane has not named another controller, or none, since this began or last accepted an offer. So it may be
    /// this console's, also by an answer that was lost or went to an earlier process.
    may_control: bool,
    /// The name of the state that the crane was last in, or 0. A take holds only in that state.
    challenge: SessionId,
    is_challenged: bool,
    /// The state in which the last take has accepted an offer, unless it has succeeded. It may have acted there, so it asks
    /// in no other.
    bound_to: Option<SessionId>,
    command: Option<Command>,
    /// It has released control, but the crane still names it and has lost the session that could carry the
    /// Release frame.
    needs_session: bool,
    /// The crane has last said that it waits for a take.
    crane_waits: bool,
    /// It then asks for the crane with no command.
    takes_waiting: bool,
    /// What it says while it stands by, which depends on how fit its endpoint is for a takeover.
    pub stands_by_as: Intent,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Command {
    /// `from` is the controller that it knew of first. After it has stopped asking, it only waits to hear
    /// whether its last offer was confirmed. `if_waiting` lets it fail at a crane that does not wait for a take.
    Take { from: Option<Option<Console>>, is_asking: bool, if_waiting: bool },
    /// Only the crane knows whether this console has control: an answer may have been lost, or have gone to an
    /// earlier process. So it is always asked.
    Release,
}

/// How a command has ended.
pub type Outcome = Result<(), HandoverError>;

impl Candidate {
    pub fn new(own: Console, Handover { standby, take_waiting, .. }: Handover) -> Self {
        let intent = if standby { Intent::StandBy } else { Intent::Resume };
        Self {
            own,
            usual: Request { intent, term: Term::default() },
            known: None,
            may_control: true,
            challenge: SessionId(0),
            is_challenged: false,
            bound_to: None,
            command: None,
            needs_session: false,
            crane_waits: false,
            takes_waiting: take_waiting && !standby,
            stands_by_as: Intent::StandBy,
        }
    }

    pub fn reconfigure(&mut self, Handover { standby, take_waiting, .. }: Handover) {
        self.takes_waiting = take_waiting && !standby;
    }

    /// Its last term, with itself as the controller if it asks to resume.
    pub fn memory(&self) -> Option<ControlState> {
        let Request { intent, term } = self.usual;
        let controller = (intent == Intent::Resume).then_some(self.own);
        (term != Term::NONE).then_some(ControlState { term, controller })
    }

    /// Goes on from an earlier candidate's [memory](Self::memory).
    pub fn recall(&mut self, ControlState { term, controller }: ControlState) {
        let intent = if controller == Some(self.own) { Intent::Resume } else { Intent::StandBy };
        self.usual = Request { intent, term };
    }

    /// The fields of its next Initiation. When they change, it needs a new ephemeral key.
    pub fn request(&self) -> Request {
        match self.command {
            // A request to resume could displace another console after a restart. This one holds only in its state.
            _ if self.needs_session && self.has_released() => {
                Request { intent: Intent::Take, ..self.usual }
            }
            Some(Command::Take { is_asking: true, .. }) => {
                Request { intent: Intent::Take, ..self.usual }
            }
            None if self.crane_waits && self.takes_waiting && !self.has_released() => {
                Request { intent: Intent::TakeWaiting, ..self.usual }
            }
            None if self.usual.intent == Intent::StandBy => {
                Request { intent: self.stands_by_as, ..self.usual }
            }
            None => self.usual,
            Some(_) => Request { intent: Intent::Watch, ..self.usual },
        }
    }

    /// Whether it has released control, and no other console has had it since. A session then only
    /// carries the Release frame.
    pub fn has_released(&self) -> bool {
        self.usual.intent == Intent::Watch && !self.is_taking()
    }

    /// Whether it is taking back what it has released.
    pub fn is_retaking(&self) -> bool {
        self.usual.intent == Intent::Watch && self.is_taking()
    }

    /// The challenge that its Initiation repeats, if it needs one. Each change of that costs a new Initiation. A *watch* that
    /// has one is a release, and a take that has stopped asking is none.
    pub fn challenge(&self) -> Option<SessionId> {
        let is_wanted = match self.request().intent {
            Intent::Take => true,
            Intent::Watch => self.is_challenged && self.has_released(),
            _ => self.is_challenged,
        };
        Some(self.challenge).filter(|it| is_wanted && it.0 != 0)
    }

    /// Whether the crane's last reply was a Wait with a challenge.
    pub fn is_challenged(&self) -> bool {
        self.is_challenged
    }

    /// Whether the last take may have acted, although it has not succeeded.
    pub fn is_bound(&self) -> bool {
        self.bound_to.is_some()
    }

    /// Whether the crane has left the state that the last take is bound to.
    fn has_moved_on(&self) -> bool {
        self.bound_to.is_some_and(|it| it != self.challenge)
    }

    pub fn is_taking(&self) -> bool {
        matches!(self.command, Some(Command::Take { .. }))
    }

    pub fn may_control(&self) -> bool {
        self.may_control
    }

    /// Whether the crane has said that it is not this console's, and this console does not ask for it.
    pub fn is_standing_by(&self) -> bool {
        self.command.is_none() && self.known.is_some_and(|known| known != Some(self.own))
    }

    /// If it `is_retry`, it is the same command as the last take, and the two act once at most.
    pub fn take(&mut self, is_retry: bool) -> Outcome {
        if is_retry && self.has_moved_on() {
            return Err(HandoverError::Overtaken);
        }
        self.start(Command::Take { from: self.known, is_asking: true, if_waiting: false })?;
        self.bound_to.take_if(|_| !is_retry);
        Ok(())
    }

    /// Has the take that has just begun fail if another console has the crane. It must not ask in a state that has one.
    pub fn expect_nobody(&mut self) {
        if let Some(Command::Take { from, .. }) = &mut self.command {
            *from = Some(None);
        }
        if self.known.flatten().is_some_and(|it| it != self.own) {
            self.challenge = SessionId(0);
        }
    }

    /// The same, unless the crane says that it waits for a take.
    pub fn expect_waiting(&mut self) {
        if let Some(Command::Take { if_waiting, .. }) = &mut self.command {
            *if_waiting = true;
        }
        if !self.crane_waits {
            self.challenge = SessionId(0);
        }
    }

    /// A console that has been told that the crane is not its own only asks whether that still holds.
    pub fn release(&mut self) -> Outcome {
        self.start(Command::Release)?;
        if self.may_control {
            self.repeat_release();
        }
        Ok(())
    }

    /// It tells the crane of a release until that has arrived, or a take has succeeded.
    pub fn repeat_release(&mut self) {
        self.usual.intent = Intent::Watch;
    }

    /// The last term that the crane has told it.
    pub fn term(&self) -> Term {
        self.usual.term
    }

    /// The Busy that it has just handled says that a take has followed its release.
    pub fn end_release(&mut self) {
        if self.has_released() && self.command.is_none() {
            (self.usual.intent, self.needs_session) = (Intent::Resume, false);
        }
    }

    /// A take replaces a release that is under way, and a release a take. The earlier one then has no outcome.
    fn start(&mut self, command: Command) -> Outcome {
        if self.command.is_some_and(|it| (it == Command::Release) == (command == Command::Release))
        {
            return Err(HandoverError::InProgress);
        }
        self.command = Some(command);
        Ok(())
    }

    pub fn stop_asking(&mut self) {
        if let Some(Command::Take { is_asking, .. }) = &mut self.command {
            *is_asking = false;
        }
    }

    /// The command has not been confirmed in time.
    pub fn give_up(&mut self, error: HandoverError) -> Option<Outcome> {
        self.command.take().map(|_| Err(error))
    }

    /// Takes in a Response, whose session it is about to confirm.
    pub fn handle_offer(&mut self) {
        (self.is_challenged, self.may_control) = (false, true);
        if self.is_taking() {
            self.bound_to = Some(self.challenge);
        }
    }

    /// The Busy that it is about to handle names a console that had the crane before the release began.
    pub fn note_earlier_take(&mut self) {
        self.may_control = false;
    }

    /// Takes in a Busy. One that names this console is about another of its processes, and changes no wish.
    pub fn handle_busy(&mut self, control: ControlState, challenge: SessionId) -> Option<Outcome> {
        (self.crane_waits, self.is_challenged) = (false, false);
        self.handle_refusal(control, challenge)
    }

    fn handle_refusal(
        &mut self,
        ControlState { term, controller }: ControlState,
        challenge: SessionId,
    ) -> Option<Outcome> {
        (self.known, self.challenge) = (Some(controller), challenge);
        if controller == Some(self.own) && self.command == Some(Command::Release) {
            self.repeat_release();
        }
        self.needs_session = controller == Some(self.own) && self.has_released();
        if self.needs_session {
            self.usual.term = term;
        }
        let may_have_controlled =
            std::mem::replace(&mut self.may_control, controller == Some(self.own));
        if controller == Some(self.own) {
            // In this state a take displaces nobody.
            self.bound_to = self.bound_to.and(Some(challenge));
            return None;
        }
        let stays_released = self.usual.intent == Intent::Watch && controller.is_none();
        let intent = if stays_released { Intent::Watch } else { Intent::StandBy };
        let (has_moved_on, is_new_term) = (self.has_moved_on(), term != self.usual.term);
        self.usual = Request { intent, term };
        let outcome = match self.command.as_mut()? {
            Command::Release if !may_have_controlled => Err(HandoverError::NotInControl),
            Command::Release if controller.is_none() => Ok(()),
            // The crane does not say whether it has obeyed the release before that take.
            Command::Release => Err(HandoverError::NoAnswer),
            Command::Take { .. } if has_moved_on && is_new_term => Err(HandoverError::Overtaken),
            Command::Take { .. } if has_moved_on => Err(HandoverError::NoAnswer),
            Command::Take { from, if_waiting, .. } => {
                let is_known = *from.get_or_insert(controller) == controller;
                if (controller.is_none() || is_known) && (self.crane_waits || !*if_waiting) {
                    return None;
                }
                Err(HandoverError::Overtaken)
            }
        };
        self.command = None;
        Some(outcome)
    }

    /// Takes in a Wait from a crane that waits for a take. The term stays, since it may be news to another host.
    pub fn handle_waiting(&mut self, challenge: SessionId) -> Option<Outcome> {
        (self.crane_waits, self.is_challenged) = (true, true);
        self.handle_refusal(ControlState { term: self.usual.term, controller: None }, challenge)
    }

    /// Takes in a Wait that only brings a challenge.
    pub fn handle_challenge(&mut self, challenge: SessionId) -> Option<Outcome> {
        // A take with the challenge may get a waiting crane, so it must not be sent only to carry a Release frame.
        (self.needs_session, self.challenge, self.is_challenged) = (false, challenge, true);
        if self.command == Some(Command::Release) && !self.has_released() {
            return self.give_up(HandoverError::NotInControl);
        }
        let is_over = self.is_taking() && self.has_moved_on();
        self.command.take_if(|_| is_over).map(|_| Err(HandoverError::NoAnswer))
    }

    /// Takes in the crane's first control packet of a session that has no Unsaved frame. A Response alone is only an offer.
    pub fn handle_confirmation(&mut self, term: Term) -> Option<Outcome> {
        (self.known, self.crane_waits) = (Some(Some(self.own)), false);
        if self.has_released() {
            return None;
        }
        (self.usual, self.needs_session) = (Request { intent: Intent::Resume, term }, false);
        self.command.take()?;
        self.bound_to = None;
        Some(Ok(()))
    }

    /// Takes in a Term frame.
    pub fn handle_term(&mut self, term: Term) {
        self.usual.term = self.usual.term.later(term);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_release_succeeds_only_if_the_crane_then_obeys_nobody() {
        for (controller, came_first, outcome) in [
            (None, false, Ok(())),
            (Console::new(1), true, Err(HandoverError::NotInControl)),
            (Console::new(1), false, Err(HandoverError::NoAnswer)),
        ] {
            let mut candidate = Candidate::new(Console::FIRST, Handover::default());
            let term = Term::NONE.next();
            candidate.handle_confirmation(term);
            candidate.release().unwrap();
            if came_first {
                candidate.note_earlier_take();
            }
            let busy = ControlState { term: term.next(), controller };
            assert_eq!(candidate.handle_busy(busy, SessionId(1)), Some(outcome));
        }
    }
}
