//! A crane whose disk may be old asks its consoles who had control last.
//!
//! It must hear all of them, since any one may be the only one that knows of a take or a release. For the
//! same reason, one that has forgotten its term does not count as heard.

use hawser_wire::format::handshake::{ControlState, Intent, Request, Term};
use hawser_wire::{Console, ConsoleSet};

/// What the consoles have said so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Inquiry {
    listed: ConsoleSet,
    /// The disk shows that the crane has given out a term.
    has_had_term: bool,
    /// A term that the disk has reserved. Some console may have got it.
    reserved: Option<Term>,
    heard: [Option<Request>; Console::COUNT as usize],
}

impl Inquiry {
    pub fn new(listed: ConsoleSet, saved: Option<ControlState>, reserved: Option<Term>) -> Self {
        let has_had_term = saved.is_some() || reserved.is_some();
        Self { listed, has_had_term, reserved, heard: Default::default() }
    }

    pub fn reserved(&self) -> Option<Term> {
        self.reserved
    }

    pub fn hear(&mut self, console: Console, request: Request) {
        let heard = &mut self.heard[usize::from(console.number())];
        // A console that restarts forgets what it knew.
        if heard.is_none_or(|earlier| !earlier.term.is_after(request.term)) {
            *heard = Some(request);
        }
    }

    /// The consoles that it waits for. If nobody knows of a term, the crane is new, and none has forgotten one.
    pub fn unheard(&self) -> ConsoleSet {
        let is_new = !self.has_had_term && self.last_term(Term::NONE) == Term::NONE;
        let may_have_forgotten = !is_new && self.listed.iter().count() > 1;
        let forgetful = self.requests().filter(|it| may_have_forgotten && it.1.term == Term::NONE);
        self.silent().iter().chain(forgetful.map(|(console, _)| console)).collect()
    }

    /// The consoles that have said nothing at all.
    pub fn silent(&self) -> ConsoleSet {
        self.requests().fold(self.listed, |unheard, (console, _)| unheard.without(console))
    }

    /// The last term that the disk or any console knows of.
    pub fn last_term(&self, saved: Term) -> Term {
        self.requests().fold(saved, |last, (_, request)| last.later(request.term))
    }

    /// Who has control, once all have been heard. It is `None` if there has never been a controller, and
    /// none asks to be.
    pub fn verdict(
        &self,
        saved: ControlState,
        unordered: ConsoleSet,
        clock: Term,
    ) -> Option<ControlState> {
        // A console that has had the reserved term knows it, unless it is the only one and has forgotten all.
        // One that died before it could save the term has had no command confirmed.
        let may_have_had = |term: Term| {
            self.requests().any(|(_, it)| it.term == Term::NONE || !term.is_after(it.term))
        };
        let given = self.reserved.filter(|&term| may_have_had(term));
        let saved = given.map_or(saved, |term| ControlState { term, controller: None });
        let last = self.last_term(saved.term);
        let resumes = Request { intent: Intent::Resume, term: last };
        let mut claims = self.requests().filter(|it| it.1 == resumes).map(|(console, _)| console);
        let in_a_new_term =
            |controller| ControlState { term: last.next().later(clock), controller };
        if last == Term::NONE {
            let has_released = self.requests().any(|(_, it)| it.intent == Intent::Watch);
            return if has_released { Some(None) } else { claims.next().map(Some) }
                .map(in_a_new_term);
        }
        Some(match (claims.next(), claims.next()) {
            _ if saved.term == last && saved.controller.is_some() => saved,
            (Some(console), None) if !unordered.contains(console) => {
                ControlState { term: last, controller: Some(console) }
            }
            _ if saved.term == last => saved,
            // That term was a release, or its controller has forgotten it. Only a take is safe.
            _ => in_a_new_term(None),
        })
    }

    fn requests(&self) -> impl Iterator<Item = (Console, Request)> {
        self.listed.iter().filter_map(|it| Some((it, self.heard[usize::from(it.number())]?)))
    }
}
