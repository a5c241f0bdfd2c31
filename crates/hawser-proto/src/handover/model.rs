//! Checks epochs and hand-over with the stateright model checker.
//!
//! The model runs the real [`Arbiter`] and [`Candidate`]. Around them it has the handshake, with numbers in
//! place of keys, and no clock: a timer may fire at any time. A message that was sent may arrive any number
//! of times, in any order, or never, which covers loss, partitions, and a relay that holds and replays.
//!
//! | property | means |
//! | --- | --- |
//! | [`Breach::EpochTwice`] | a session, and so the epochs that are derived from it, starts at most once |
//! | [`Breach::FalseControl`] | a console is told that it has control only in a session that the crane has started |
//! | [`Breach::FailedTake`] | a take that was reported as failed never takes effect afterwards |
//! | [`Breach::WrongVictim`] | a command displaces only the controller that its console knew of |
//! | [`Breach::NeedlessTakeover`] | a standby displaces only a controller that is silent, and never follows a release |
//! | [`Breach::TakenBack`] | a console never resumes in the place of one that got control later |
//! | [`Breach::LaterRefused`] | nor is it refused in favour of one that got control earlier |
//!
//! A crane that saves its state keeps all of these across its restart. One that does not keeps them within each life.
//!
//! It assumes that the crane's wall clock has passed all its terms by the time that it has restarted.

use std::collections::BTreeSet;

use stateright::{Checker, Model, Property};

use super::candidate::Outcome;
use super::{Arbiter, Candidate, Grounds};
use crate::Console;
use crate::wire::handshake::{ControlState, Intent, Request, Term};

/// What may happen in one run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Budget {
    commands: u8,
    crane_restarts: u8,
    console_restarts: u8,
    silences: u8,
    /// Different Initiations, of all consoles together.
    initiations: u8,
    /// The crane saves who is in control.
    saves: bool,
}

struct Handover {
    consoles: u8,
    budget: Budget,
    bug: Option<Bug>,
}

/// Mistakes that the checker must find.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Bug {
    SeedOutlivesSession,
    SeedOutlivesOffer,
    NoCheckAtConfirmation,
    ResponseMeansControl,
    TermsRestartAtZero,
    SavedStateIsIgnored,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Breach {
    EpochTwice,
    FalseControl,
    FailedTake,
    WrongVictim,
    NeedlessTakeover,
    TakenBack,
    LaterRefused,
}

/// Stands for a session's keys, which come from the Initiation and the crane's seed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Keys {
    initiation: u8,
    seed: u8,
}

/// A term, and the true order of the grant that it stands for. Only the checks see that order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Tenure {
    term: Term,
    order: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Initiation {
    id: u8,
    console: Console,
    request: Request,
    current: Option<Keys>,
    /// For the checks: what its console knew, and whether its command has been reported as failed.
    order: u8,
    knew: Option<Console>,
    has_failed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Message {
    Initiation(Initiation),
    Response { keys: Keys, term: Term },
    Busy { id: u8, control: ControlState },
    ToCrane { keys: Keys, release: bool },
    ToConsole { keys: Keys, tenure: Tenure },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Crane {
    arbiter: Arbiter,
    offers: BTreeSet<(Keys, Term)>,
    session: Option<Keys>,
    controller_is_silent: bool,
    /// For the checks.
    order: u8,
    is_released: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Process {
    candidate: Candidate,
    attempt: Option<u8>,
    session: Option<Keys>,
    is_confirmed: bool,
    /// For the checks.
    order: u8,
    knew: Option<Console>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    crane: Crane,
    consoles: Vec<Process>,
    network: BTreeSet<Message>,
    left: Budget,
    seed: u8,
    clock: Term,
    /// For the checks: the sessions that have started, and the number of grants.
    started: BTreeSet<Keys>,
    grants: u8,
    breach: Option<Breach>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Deliver(Message),
    /// A new Initiation, and the arrival of its first copy.
    Ask(Console),
    Take(Console),
    Release(Console),
    StopAsking(Console),
    GiveUp(Console),
    RestartConsole(Console),
    RestartCrane,
    FallSilent,
}

impl Process {
    /// Console 0 is the primary.
    fn new(console: Console) -> Self {
        let candidate = Candidate::new(console, console != Console::FIRST);
        Self { candidate, attempt: None, session: None, is_confirmed: false, order: 0, knew: None }
    }
}

impl State {
    fn console(&mut self, console: Console) -> &mut Process {
        &mut self.consoles[usize::from(console.number())]
    }

    fn initiations(&self) -> impl Iterator<Item = Initiation> {
        self.network
            .iter()
            .map_while(|it| if let Message::Initiation(it) = *it { Some(it) } else { None })
    }

    fn initiation(&self, id: u8) -> Initiation {
        self.initiations().find(|it| it.id == id).expect("it is kept while it is in use")
    }

    fn check(&mut self, holds: bool, breach: Breach) {
        self.breach = self.breach.or((!holds).then_some(breach));
    }

    fn grounds(&self, clock: Term) -> Grounds {
        Grounds { clock, controller_is_silent: self.crane.controller_is_silent }
    }

    /// A seed that has made no keys is as good as a new one, which keeps the number of states down.
    fn new_seed(&mut self) {
        let sessions = self.consoles.iter().filter_map(|it| it.session);
        let messages = self.network.iter().filter_map(|it| match *it {
            Message::Response { keys, .. } | Message::ToCrane { keys, .. } => Some(keys),
            _ => None,
        });
        self.seed += u8::from(sessions.chain(messages).any(|keys| keys.seed == self.seed));
    }

    /// As `InitiatorState::update` does.
    fn update(&mut self, console: Console, change: impl FnOnce(&mut Candidate) -> Option<Outcome>) {
        let process = self.console(console);
        let (before, was_taking) = (process.candidate.request(), process.candidate.is_taking());
        let outcome = change(&mut process.candidate);
        process.attempt.take_if(|_| process.candidate.request() != before);
        if was_taking && matches!(outcome, Some(Err(_))) {
            let is_own_take =
                |it: &Initiation| it.console == console && it.request.intent == Intent::Take;
            for old in Vec::from_iter(self.initiations().filter(is_own_take)) {
                self.network.remove(&Message::Initiation(old));
                self.network.insert(Message::Initiation(Initiation { has_failed: true, ..old }));
            }
        }
    }

    /// Drops what can have no effect any more, so that equivalent states are equal.
    fn forget(&mut self) {
        let Self { consoles, crane, seed, network, started, .. } = self;
        let is_attempt = |id| consoles.iter().any(|it| it.attempt == Some(id));
        let is_held = |keys| consoles.iter().any(|it| it.session == Some(keys));
        let can_open = |keys: Keys| keys.seed == *seed || crane.session == Some(keys);
        network.retain(|message| match *message {
            Message::Response { keys: Keys { initiation: id, .. }, .. }
            | Message::Busy { id, .. } => is_attempt(id),
            Message::ToConsole { keys, .. } => is_held(keys),
            Message::ToCrane { keys, .. } => {
                can_open(keys) || crane.offers.iter().any(|it| it.0 == keys)
            }
            Message::Initiation(_) => true,
        });
        let confirmations = Vec::from_iter(network.iter().filter_map(|message| match *message {
            Message::ToCrane { keys, .. } => Some(keys.initiation),
            _ => None,
        }));
        let may_start = |id| is_attempt(id) || confirmations.contains(&id);
        let is_in_use = |id| {
            may_start(id)
                || consoles.iter().any(|it| it.session.is_some_and(|keys| keys.initiation == id))
        };
        // An old request to resume can still raise the term.
        network.retain(|message| !matches!(*message, Message::Initiation(it) if !is_in_use(it.id) && it.request.intent != Intent::Resume));
        started.retain(|&keys| can_open(keys) || is_held(keys));
        crane.offers.retain(|(keys, _)| may_start(keys.initiation));
    }
}

impl Handover {
    fn has(&self, bug: Bug) -> bool {
        self.bug == Some(bug)
    }

    fn answer(
        &self,
        state: &mut State,
        Initiation { id, console, request, current, order, .. }: Initiation,
    ) {
        let is_offered = state.crane.offers.iter().any(|&(keys, _)| Some(keys) == current);
        if current.is_some() && (current == state.crane.session || is_offered) {
            return;
        }
        if let Some(term) = state.crane.arbiter.judge(console, request, state.grounds(state.clock))
        {
            let keys = Keys { initiation: id, seed: state.seed };
            state.crane.offers.insert((keys, term));
            state.network.insert(Message::Response { keys, term });
            return;
        }
        state.crane.arbiter.refuse(console, request);
        let control = state.crane.arbiter.control();
        let is_later = request.intent == Intent::Resume
            && control.controller.is_some()
            && order > state.crane.order;
        state.check(!is_later, Breach::LaterRefused);
        state.network.insert(Message::Busy { id, control });
    }

    fn confirm(&self, state: &mut State, keys: Keys) -> Option<()> {
        let &(_, offered) = state.crane.offers.iter().find(|(it, _)| *it == keys)?;
        let Initiation { console, request, order, knew, has_failed, .. } =
            state.initiation(keys.initiation);
        let judged = state.crane.arbiter.judge(console, request, state.grounds(offered));
        let term = if self.has(Bug::NoCheckAtConfirmation) { offered } else { judged? };
        let Crane { controller_is_silent, is_released, .. } = state.crane;
        let old = state.crane.arbiter.control().controller;
        match request.intent {
            Intent::Resume if old == Some(console) => {
                state.crane.order = order.max(state.crane.order)
            }
            _ if old == Some(console) => {}
            Intent::Resume => {
                let is_first = old.is_none() && state.crane.order == 0;
                state.check(
                    !is_released && (is_first || order > state.crane.order),
                    Breach::TakenBack,
                );
                state.crane.order = order;
            }
            intent => {
                let is_take = intent == Intent::Take;
                state.check(!has_failed, Breach::FailedTake);
                state.check(!is_take || old.is_none() || old == knew, Breach::WrongVictim);
                state.check(
                    is_take || (controller_is_silent && !is_released),
                    Breach::NeedlessTakeover,
                );
                state.grants += 1;
                state.crane.order = state.grants;
            }
        }
        let is_new = state.started.insert(keys);
        state.check(is_new, Breach::EpochTwice);
        state.crane.arbiter.accept(console, request, term);
        self.start_again(state, Some(keys));
        Some(())
    }

    fn start_again(&self, state: &mut State, session: Option<Keys>) {
        let Crane { arbiter, order, .. } = state.crane;
        state.crane =
            Crane { arbiter, order, session, is_released: session.is_none(), ..Crane::default() };
        if !self.has(Bug::SeedOutlivesSession) {
            state.new_seed();
        }
    }

    fn deliver(&self, state: &mut State, message: Message) {
        match message {
            Message::Initiation(initiation) => self.answer(state, initiation),
            Message::ToCrane { keys, release } => {
                self.confirm(state, keys);
                if state.crane.session == Some(keys) && release {
                    state.crane.arbiter.release(state.clock);
                    self.start_again(state, None);
                } else if state.crane.session == Some(keys) {
                    state.crane.controller_is_silent = false;
                    let tenure = Tenure {
                        term: state.crane.arbiter.control().term,
                        order: state.crane.order,
                    };
                    state.network.insert(Message::ToConsole { keys, tenure });
                }
            }
            Message::Response { keys, term } => {
                let console = state.initiation(keys.initiation).console;
                let process = state.console(console);
                (process.attempt, process.session, process.is_confirmed) =
                    (None, Some(keys), false);
                let release = process.candidate.has_released();
                state.network.insert(Message::ToCrane { keys, release });
                if self.has(Bug::ResponseMeansControl) {
                    self.deliver(
                        state,
                        Message::ToConsole { keys, tenure: Tenure { term, order: 0 } },
                    );
                }
            }
            Message::Busy { id, control } => {
                let console = state.initiation(id).console;
                let process = state.console(console);
                if process.session.take().is_some() {
                    process.attempt = None;
                }
                if control.controller != Some(console) {
                    process.knew = control.controller;
                }
                state.update(console, |it| it.handle_busy(control));
            }
            Message::ToConsole { keys, tenure } => {
                let console = state.initiation(keys.initiation).console;
                state.check(state.started.contains(&keys), Breach::FalseControl);
                let process = state.console(console);
                let is_first = !std::mem::replace(&mut process.is_confirmed, true);
                (process.order, process.knew) = (tenure.order, Some(console));
                if is_first {
                    state.update(console, |it| it.handle_confirmation(tenure.term));
                }
                state.update(console, |it| {
                    it.handle_term(tenure.term);
                    None
                });
            }
        }
    }
}

fn spend(count: &mut u8) -> Option<()> {
    count.checked_sub(1).map(|left| *count = left)
}

impl Model for Handover {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            crane: Crane::default(),
            consoles: (0..self.consoles).filter_map(Console::new).map(Process::new).collect(),
            network: BTreeSet::new(),
            left: self.budget,
            seed: 0,
            clock: Term(if self.has(Bug::TermsRestartAtZero) { 0 } else { 100 }),
            started: BTreeSet::new(),
            grants: 0,
            breach: None,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend(state.network.iter().copied().map(Deliver));
        for console in (0..self.consoles).filter_map(Console::new) {
            actions.extend(
                [Ask, Take, Release, StopAsking, GiveUp, RestartConsole]
                    .map(|action| action(console)),
            );
        }
        actions.extend([RestartCrane, FallSilent]);
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        let mut state = last.clone();
        match action {
            Action::Deliver(message) => self.deliver(&mut state, message),
            Action::Ask(console) => {
                spend(&mut state.left.initiations)?;
                let id = state.left.initiations;
                let process = state.console(console);
                process.attempt.replace(id).is_none().then_some(())?;
                let Process { candidate, session: current, order, knew, .. } = *process;
                let (request, has_failed) = (candidate.request(), false);
                let initiation =
                    Initiation { id, console, request, current, order, knew, has_failed };
                state.network.insert(Message::Initiation(initiation));
                self.answer(&mut state, initiation);
            }
            Action::Take(console) => {
                spend(&mut state.left.commands)?;
                let process = state.console(console);
                process.session.take_if(|_| process.candidate.has_released());
                process.candidate.take().ok()?;
                process.attempt = None;
            }
            Action::Release(console) => {
                spend(&mut state.left.commands)?;
                let process = state.console(console);
                process.candidate.release().ok()?;
                process.attempt = None;
                let frame = process.session.map(|keys| Message::ToCrane { keys, release: true });
                state.network.extend(frame);
            }
            Action::StopAsking(console) => state.update(console, |it| {
                it.stop_asking();
                None
            }),
            // It waits for longer than the crane keeps its offers and their seed.
            Action::GiveUp(console) => {
                state.console(console).candidate.is_taking().then_some(())?;
                state.update(console, Candidate::give_up);
                state.crane.offers.clear();
                if !self.has(Bug::SeedOutlivesOffer) {
                    state.new_seed();
                }
            }
            Action::RestartConsole(console) => {
                spend(&mut state.left.console_restarts)?;
                *state.console(console) = Process::new(console);
            }
            Action::RestartCrane => {
                spend(&mut state.left.crane_restarts)?;
                let Crane { arbiter, order, is_released, .. } = std::mem::take(&mut state.crane);
                if let Some(saved) = arbiter.to_save().filter(|_| state.left.saves) {
                    (state.crane.order, state.crane.is_released) = (order, is_released);
                    if !self.has(Bug::SavedStateIsIgnored) {
                        state.crane.arbiter = Arbiter::restored(saved);
                    }
                }
                state.clock = Term(2 * state.clock.0);
                state.new_seed();
            }
            Action::FallSilent => {
                spend(&mut state.left.silences)?;
                state.crane.controller_is_silent = true;
            }
        }
        state.forget();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("no breach", |_, state: &State| state.breach.is_none())]
    }
}

/// Returns the first breach, with the steps that lead to it.
fn check(consoles: u8, budget: Budget, bug: Option<Bug>) -> Option<(Breach, Vec<Action>)> {
    let checker = Handover { consoles, budget, bug }.checker().threads(4).spawn_dfs().join();
    println!("{} states with {consoles} consoles and {budget:?}", checker.unique_state_count());
    let path = checker.discovery("no breach")?;
    Some((path.last_state().breach?, path.into_actions()))
}

const fn budget(
    [commands, crane_restarts, console_restarts, silences, initiations]: [u8; 5],
) -> Budget {
    Budget { commands, crane_restarts, console_restarts, silences, initiations, saves: false }
}

#[test]
fn no_order_of_events_breaks_a_property() {
    for (consoles, counts) in [(2, [1, 1, 0, 1, 4]), (2, [2, 0, 1, 0, 4]), (3, [2, 0, 0, 0, 4])] {
        assert_eq!(check(consoles, budget(counts), None), None);
    }
}

#[test]
fn a_crane_that_saves_its_state_is_not_taken_back_after_a_restart() {
    let saving = Budget { saves: true, ..budget([1, 1, 0, 1, 4]) };
    assert_eq!(check(2, saving, None), None);
    let found = check(2, saving, Some(Bug::SavedStateIsIgnored));
    assert_eq!(found.map(|found| found.0), Some(Breach::TakenBack));
}

#[test]
#[ignore = "it has 80 million states, and takes minutes"]
fn no_order_of_more_events_breaks_a_property() {
    for counts in [[2, 1, 0, 0, 5], [2, 1, 1, 1, 4], [1, 2, 0, 1, 5]] {
        assert_eq!(check(2, budget(counts), None), None);
    }
}

#[test]
fn each_planted_bug_is_found() {
    let bugs = [
        (Bug::SeedOutlivesSession, [0, 0, 0, 0, 2], Breach::EpochTwice),
        (Bug::SeedOutlivesOffer, [1, 0, 0, 0, 2], Breach::FailedTake),
        (Bug::NoCheckAtConfirmation, [0, 0, 0, 1, 3], Breach::NeedlessTakeover),
        (Bug::ResponseMeansControl, [0, 0, 0, 0, 1], Breach::FalseControl),
        (Bug::TermsRestartAtZero, [1, 1, 0, 0, 3], Breach::LaterRefused),
    ];
    for (bug, counts, breach) in bugs {
        assert_eq!(
            check(2, budget(counts), Some(bug)).map(|found| found.0),
            Some(breach),
            "{bug:?}"
        );
    }
}
