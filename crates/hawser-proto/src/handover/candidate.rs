//! A console's side of the hand-over: what it asks the crane for, and what it makes of the answers.

use hawser_wire::Console;
use hawser_wire::format::handshake::{ControlState, Intent, Request, Term};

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
    command: Option<Command>,
    /// It has released control, but the crane still names it and has lost the session that could carry the
    /// Release frame.
    needs_session: bool,
    /// The crane has last said that it waits for a take.
    crane_waits: bool,
    /// It then asks for the crane with no command.
    takes_waiting: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Command {
    /// `from` is the controller that it knew of first. After it has stopped asking, it only waits to hear
    /// whether its last offer was confirmed.
    Take { from: Option<Option<Console>>, is_asking: bool },
    /// A take has had its effect. A crane with no list confirms it once its disk has dropped the release.
    AwaitDisk,
    /// Only the crane knows whether this console has control: an answer may have been lost, or have gone to an
    /// earlier process. So it is always asked.
    Release { had_control: bool },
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
            command: None,
            needs_session: false,
            crane_waits: false,
            takes_waiting: take_waiting && !standby,
        }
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
            // A request to resume could displace another console after a restart. This one holds only in its term.
            _ if self.needs_session && self.has_released() => {
                Request { intent: Intent::Take, ..self.usual }
            }
            Some(Command::Take { is_asking: true, .. }) => {
                Request { intent: Intent::Take, ..self.usual }
            }
            None if self.crane_waits && self.takes_waiting && !self.has_released() => {
                Request { intent: Intent::TakeWaiting, ..self.usual }
            }
            None | Some(Command::AwaitDisk) => self.usual,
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

    /// Whether its Initiation may repeat the crane's challenge. A *watch* that does is a release, and a take that has
    /// stopped asking is none.
    pub fn answers_challenges(&self) -> bool {
        self.request().intent != Intent::Watch || self.has_released()
    }

    pub fn is_taking(&self) -> bool {
        matches!(self.command, Some(Command::Take { .. }))
    }

    pub fn awaits_disk(&self) -> bool {
        self.command == Some(Command::AwaitDisk)
    }

    /// Whether the crane has said that it is not this console's, and this console does not ask for it.
    pub fn is_standing_by(&self) -> bool {
        self.command.is_none() && self.known.is_some_and(|known| known != Some(self.own))
    }

    pub fn take(&mut self) -> Outcome {
        self.start(Command::Take { from: self.known, is_asking: true })
    }

    pub fn release(&mut self) -> Outcome {
        self.start(Command::Release { had_control: self.usual.intent == Intent::Resume })?;
        self.usual.intent = Intent::Watch;
        Ok(())
    }

    fn start(&mut self, command: Command) -> Outcome {
        if self.command.is_some() {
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

    /// The Busy that a Response stands for, if it would displace a controller that this console does not know of.
    /// The terms cannot show that, since a crane that has booted may use one twice.
    pub fn refusal_in(
        &self,
        ControlState { controller, .. }: ControlState,
    ) -> Option<ControlState> {
        let known = match self.command {
            Some(Command::Take { from, .. }) => from,
            _ => self.known,
        };
        (controller != Some(self.own) && known != Some(controller))
            .then_some(ControlState { term: self.usual.term, controller })
    }

    /// Takes in a Busy. One that names this console is about another of its processes, and changes no wish.
    pub fn handle_busy(
        &mut self,
        ControlState { term, controller }: ControlState,
    ) -> Option<Outcome> {
        // Only a take ends that wait. So if nobody is in control now, another console has taken and released it.
        let has_waited = std::mem::take(&mut self.crane_waits);
        self.known = Some(controller);
        self.needs_session = controller == Some(self.own) && self.has_released();
        if self.needs_session {
            self.usual.term = term;
            if let Some(Command::Release { had_control }) = &mut self.command {
                *had_control = true;
            }
        }
        if controller == Some(self.own) {
            return None;
        }
        let stays_released = self.usual.intent == Intent::Watch && controller.is_none();
        let intent = if stays_released { Intent::Watch } else { Intent::StandBy };
        self.usual = Request { intent, term };
        let outcome = match self.command.as_mut()? {
            Command::AwaitDisk => Err(HandoverError::NoAnswer),
            Command::Release { had_control: true } => Ok(()),
            Command::Release { had_control: false } => Err(HandoverError::NotInControl),
            Command::Take { from, .. } => {
                let is_known = *from.get_or_insert(controller) == controller;
                if controller.map_or(!has_waited, |_| is_known) {
                    return None;
                }
                Err(HandoverError::Overtaken)
            }
        };
        self.command = None;
        Some(outcome)
    }

    /// Takes in a Wait from a crane that waits for a take. The term stays, since it may be news to another host.
    pub fn handle_waiting(&mut self) -> Option<Outcome> {
        self.crane_waits = false;
        let outcome = self.handle_busy(ControlState { term: self.usual.term, controller: None });
        self.crane_waits = true;
        outcome
    }

    /// Takes in a Wait that only brings a challenge.
    pub fn handle_challenge(&mut self) {
        // A take with the challenge may get a waiting crane, so it must not be sent only to carry a Release frame.
        self.needs_session = false;
    }

    /// Takes in the crane's first control packet of a session. A Response alone is only an offer.
    pub fn handle_confirmation(&mut self, term: Term) {
        (self.known, self.crane_waits) = (Some(Some(self.own)), false);
        if self.has_released() {
            return;
        }
        (self.usual, self.needs_session) = (Request { intent: Intent::Resume, term }, false);
        self.command = self.command.map(|_| Command::AwaitDisk);
    }

    /// Takes in a control packet that has no Unsaved frame.
    pub fn handle_saved(&mut self) -> Option<Outcome> {
        self.command.take_if(|it| *it == Command::AwaitDisk).map(|_| Ok(()))
    }

    /// Takes in a Term frame.
    pub fn handle_term(&mut self, term: Term) {
        self.usual.term = self.usual.term.later(term);
    }
}
