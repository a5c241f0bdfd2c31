//! The crane's decision: which console may start a session.

use crate::Console;
use crate::wire::handshake::{ControlState, Intent, Request, Term};

/// Who is in control, and why.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Arbiter {
    control: ControlState,
    basis: Basis,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Basis {
    /// It has had no controller since it started.
    #[default]
    Started,
    /// The controller said that it had control before. One with a later term may still come.
    Resumed,
    /// The controller was commanded to take control, or has taken over from a silent one.
    Granted,
    /// The last controller gave control up.
    Released,
}

/// What the crane knows from its clocks.
#[derive(Clone, Copy, Debug)]
pub struct Grounds {
    /// The wall clock. New terms start from it, so that they are above those from before a restart.
    pub clock: Term,
    /// The controller has been silent for long enough that this console may take over by itself.
    pub controller_is_silent: bool,
}

impl Arbiter {
    /// For a crane that has saved its state before a restart. The last change may not have been saved, so a
    /// console with a later term can still resume.
    pub fn restored(control: ControlState) -> Self {
        Self { control, basis: control.controller.map_or(Basis::Released, |_| Basis::Resumed) }
    }

    /// What [`restored`](Self::restored) needs, once there has been a controller.
    pub fn to_save(self) -> Option<ControlState> {
        self.has_had_a_controller().then_some(self.control)
    }

    pub fn control(&self) -> ControlState {
        self.control
    }

    pub fn has_had_a_controller(&self) -> bool {
        self.basis != Basis::Started
    }

    /// The term that the console would have control in, or `None` if it may not have it.
    pub fn judge(&self, console: Console, request: Request, grounds: Grounds) -> Option<Term> {
        let ControlState { term, controller } = self.control;
        let next = term.next().max(grounds.clock);
        match (request.intent, self.basis) {
            (Intent::Watch, _) => None,
            (Intent::Resume, _) if controller == Some(console) => Some(term.max(request.term)),
            _ if controller == Some(console) => Some(term),
            // A command applies only to the state that it was given in.
            (Intent::Take, _) => (request.term == term).then_some(next),
            (Intent::StandBy, Basis::Released) => None,
            (Intent::StandBy, _) => grounds.controller_is_silent.then_some(next),
            (Intent::Resume, Basis::Started) => Some(request.term.max(term.next())),
            (Intent::Resume, Basis::Resumed) => (request.term > term).then_some(request.term),
            (Intent::Resume, Basis::Granted | Basis::Released) => None,
        }
    }

    /// Notes that a console has started a session, in the term that [`judge`](Self::judge) gave.
    pub fn accept(&mut self, console: Console, request: Request, term: Term) {
        if self.control.controller != Some(console) {
            self.basis =
                if request.intent == Intent::Resume { Basis::Resumed } else { Basis::Granted };
        }
        self.control = ControlState { term, controller: Some(console) };
    }

    /// Notes that a console is refused. If the wall clock was wrong, its old term may be above the present
    /// one, and it would win after the next restart. So the term is raised above it.
    pub fn refuse(&mut self, console: Console, request: Request) {
        let ControlState { term, controller } = &mut self.control;
        let is_outdated = request.intent == Intent::Resume && *controller != Some(console);
        if is_outdated && self.basis == Basis::Granted {
            *term = request.term.next().max(*term);
        }
    }

    /// The controller gives control up.
    pub fn release(&mut self, clock: Term) {
        self.control = ControlState { term: self.control.term.next().max(clock), controller: None };
        self.basis = Basis::Released;
    }
}
