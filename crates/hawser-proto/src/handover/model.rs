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
//! | [`Breach::TakeTwice`] | a command changes the controller at most once, with all its retries |
//! | [`Breach::WrongVictim`] | a command displaces only the controller that its console knew of, and one that is only for a free crane displaces none |
//! | [`Breach::NeedlessTakeover`] | a standby displaces only a controller that is silent, and never follows a release |
//! | [`Breach::TakenBack`] | a console resumes only if the last change was its own take or takeover, and no boot has followed |
//! | [`Breach::UndoneRelease`] | no console takes a crane by itself after a release that the disk has, or if one has had it since the boot |
//! | [`Breach::LostControl`] | a controller loses the crane only by a command, a takeover, a boot or a clock that went back |
//!
//! They hold across the crane's restarts and boots, with each kind of [`Disk`], and across the consoles' restarts.

mod runs;

use std::collections::BTreeSet;

use hawser_wire::Console;
use hawser_wire::format::handshake::{ControlState, Intent, Request, Term};
use hawser_wire::format::packet::SessionId;
use stateright::{Model, Property};

use super::candidate::Outcome;
use super::{Arbiter, Candidate, ControlRecord, Grounds, HandoverError, Standing};

/// What may happen in one run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Budget {
    commands: u8,
    crane_restarts: u8,
    console_restarts: u8,
    silences: u8,
    /// Different Initiations, of all consoles together.
    initiations: u8,
}

/// What a crane finds when it restarts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Disk {
    /// Only the process has ended, so the copy in memory is there too.
    #[default]
    SameBoot,
    /// What was last saved.
    NewBoot,
    /// The record of the first controller.
    Old,
    Empty,
}

#[derive(Clone, Copy, Debug, Default)]
struct Handover {
    consoles: u8,
    budget: Budget,
    /// At the last restart but one, and at the last.
    disks: [Disk; 2],
    take_waiting: bool,
    /// A take may also be only for a crane that is free.
    if_free: bool,
    /// It starts once all have heard that the first console has the crane, which leaves more Initiations for the rest.
    starts_known: bool,
    /// The crane's wall clock after a restart, if it does not go on. It may be the very second of an earlier term.
    wrong_clock: Option<Term>,
    /// With the breach that it must lead to, among any others.
    bug: Option<(Bug, Breach)>,
}

/// Mistakes that the checker must find.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Bug {
    SeedOutlivesSession,
    SeedOutlivesOffer,
    NoCheckAtConfirmation,
    ResponseMeansControl,
    CopyIsIgnored,
    DiskGrants,
    FirstStartNeedsNoTake,
    DiskDoesNotForbid,
    TermsAreUnique,
    TakeIsNotBound,
    RetryIsNewCommand,
    ConsoleJudgesWhoIsFree,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Breach {
    EpochTwice,
    FalseControl,
    FailedTake,
    TakeTwice,
    WrongVictim,
    NeedlessTakeover,
    TakenBack,
    UndoneRelease,
    LostControl,
}

/// Stands for a session's keys, which come from the Initiation and the crane's seed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Keys {
    initiation: u8,
    seed: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Initiation {
    id: u8,
    console: Console,
    request: Request,
    current: Option<Keys>,
    /// It has the crane's present challenge.
    is_fresh: bool,
    /// For the checks: the number of its command.
    command: u8,
    /// For the checks: what its console knew, and whether its command has been reported as failed.
    knew: Option<Console>,
    has_failed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Message {
    Initiation(Initiation),
    Response { keys: Keys, control: ControlState },
    Busy { id: u8, control: ControlState, challenge: u8 },
    ToCrane { keys: Keys, release: bool },
    ToConsole { keys: Keys, term: Term },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Crane {
    arbiter: Arbiter,
    offers: BTreeSet<(Keys, Term)>,
    session: Option<Keys>,
    controller_is_silent: bool,
}

/// For the checks: what has really happened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Truth {
    /// The console whose take or takeover is the last change, unless the crane has booted or stopped since.
    rightful: Option<Console>,
    /// The last change is a release, and the disk has not been replaced since.
    is_released: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Process {
    candidate: Candidate,
    attempt: Option<u8>,
    session: Option<Keys>,
    is_confirmed: bool,
    /// For the checks: the controller that it knows of.
    knew: Option<Console>,
    /// For the checks: the number of its last take, unless that has succeeded.
    command: u8,
    /// For the checks: that take is only for a crane that is free.
    if_free: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    crane: Crane,
    consoles: Vec<Process>,
    network: BTreeSet<Message>,
    left: Budget,
    seed: u8,
    challenge: u8,
    /// Some reply has had that challenge.
    is_challenge_told: bool,
    clock: Term,
    /// What a disk that will be old holds.
    backup: Option<ControlRecord>,
    /// For the checks: the sessions that have started.
    started: BTreeSet<Keys>,
    /// For the checks: the commands that have changed the controller, as one bit for each.
    acted: u8,
    truth: Truth,
    breach: Option<Breach>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Deliver(Message),
    /// A new Initiation, and the arrival of its first copy.
    Ask(Console),
    /// With whether it is only for a crane that is free.
    Take(Console, bool),
    /// The take that has failed, once more.
    Retry(Console, bool),
    Release(Console),
    StopAsking(Console),
    GiveUp(Console),
    RestartConsole(Console),
    RestartCrane,
    FallSilent,
}

impl Process {
    /// Console 0 is the primary.
    fn new(console: Console, take_waiting: bool) -> Self {
        let standby = console != Console::FIRST;
        let candidate = Candidate::new(
            console,
            crate::Handover { standby, take_waiting, ..Default::default() },
        );
        let (attempt, session, is_confirmed, knew, command, if_free) = Default::default();
        Self { candidate, attempt, session, is_confirmed, knew, command, if_free }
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

    fn grounds(&self, clock: Term, is_fresh: bool) -> Grounds {
        Grounds { clock, controller_is_silent: self.crane.controller_is_silent, is_fresh }
    }

    fn tell_challenge(&mut self) -> SessionId {
        self.is_challenge_told = true;
        SessionId(self.challenge.into())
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

    /// One that nobody was told is as good as a new one.
    fn new_challenge(&mut self) {
        self.challenge += u8::from(std::mem::take(&mut self.is_challenge_told));
        for old in Vec::from_iter(self.initiations()) {
            self.network.remove(&Message::Initiation(old));
            self.network.insert(Message::Initiation(Initiation { is_fresh: false, ..old }));
        }
    }

    /// As `InitiatorState::update` does.
    fn update(&mut self, console: Console, change: impl FnOnce(&mut Candidate) -> Option<Outcome>) {
        let process = self.console(console);
        let wish = |it: &Candidate| (it.request(), it.challenge());
        let (before, was_taking) = (wish(&process.candidate), process.candidate.is_taking());
        let outcome = change(&mut process.candidate);
        process.attempt.take_if(|_| wish(&process.candidate) != before);
        if outcome == Some(Ok(())) {
            process.command = 0;
        }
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
        // A replay matters only if it can be news. An offer that it brings can be confirmed by nobody.
        let is_news = |it: Initiation| it.is_fresh && crane.arbiter.is_news(it.request);
        let matters = |it: Initiation| is_news(it) || is_in_use(it.id);
        network.retain(|message| !matches!(*message, Message::Initiation(it) if !matters(it)));
        started.retain(|&keys| can_open(keys) || is_held(keys));
        crane.offers.retain(|(keys, _)| may_start(keys.initiation));
    }
}

impl Handover {
    fn has(&self, bug: Bug) -> bool {
        self.bug.is_some_and(|it| it.0 == bug)
    }

    fn answer(&self, state: &mut State, initiation: Initiation) {
        let Initiation { id, console, request, current, is_fresh, .. } = initiation;
        let before = state.crane.arbiter;
        let is_challenged = before.is_waiting() || before.is_news(request);
        if (current.is_some() && current == state.crane.session) || (is_challenged && !is_fresh) {
            return;
        }
        state.crane.arbiter.hear(request, state.clock);
        if before.is_news(request) && !before.is_waiting() {
            state.truth.rightful.take_if(|_| self.wrong_clock.is_some());
            self.start_again(state, None);
        }
        if state.crane.offers.iter().any(|&(keys, _)| Some(keys) == current) {
            return;
        }
        let has_term = self.has(Bug::TermsAreUnique) && request.term == before.control().term;
        let grounds = state.grounds(state.clock, is_fresh || has_term);
        if let Some(term) = state.crane.arbiter.judge(console, request, grounds) {
            let keys = Keys { initiation: id, seed: state.seed };
            state.crane.offers.insert((keys, term));
            let control = ControlState { term, controller: Some(console) };
            state.network.insert(Message::Response { keys, control });
            return;
        }
        if !state.crane.arbiter.is_waiting() {
            let (control, challenge) =
                (state.crane.arbiter.control(), state.tell_challenge().0 as u8);
            state.network.insert(Message::Busy { id, control, challenge });
        }
    }

    fn confirm(&self, state: &mut State, keys: Keys) -> Option<()> {
        let &(_, offered) = state.crane.offers.iter().find(|(it, _)| *it == keys)?;
        let Initiation { console, request, knew, has_failed, command, .. } =
            state.initiation(keys.initiation);
        let judged = state.crane.arbiter.judge(console, request, state.grounds(offered, true));
        let term = if self.has(Bug::NoCheckAtConfirmation) { offered } else { judged? };
        let Truth { rightful, is_released } = state.truth;
        match request.intent {
            _ if rightful == Some(console) => {}
            Intent::Take => {
                state.check(!has_failed, Breach::FailedTake);
                state.check(state.acted >> command & 1 == 0, Breach::TakeTwice);
                state.acted |= 1 << command;
                state.check(rightful.is_none() || rightful == knew, Breach::WrongVictim);
            }
            Intent::TakeWaiting => {
                state.check(rightful.is_none() && !is_released, Breach::UndoneRelease)
            }
            Intent::StandBy | Intent::Stalling | Intent::Unanswered => {
                let is_due = state.crane.controller_is_silent && rightful.is_some();
                state.check(is_due, Breach::NeedlessTakeover);
            }
            Intent::Resume | Intent::Watch | Intent::Full => state.check(false, Breach::TakenBack),
        }
        state.truth = Truth { rightful: Some(console), is_released: false };
        let is_new = state.started.insert(keys);
        state.check(is_new, Breach::EpochTwice);
        state.crane.arbiter.accept(console, term);
        self.start_again(state, Some(keys));
        Some(())
    }

    fn start_again(&self, state: &mut State, session: Option<Keys>) {
        state.crane = Crane { arbiter: state.crane.arbiter, session, ..Crane::default() };
        state.new_challenge();
        if !self.has(Bug::SeedOutlivesSession) {
            state.new_seed();
        }
    }

    fn restart_crane(&self, state: &mut State) {
        let disk = self.disks[1 - usize::from(state.left.crane_restarts)];
        let last = Some(state.crane.arbiter.record());
        let (saved, copy) = match disk {
            Disk::SameBoot => (last, last),
            Disk::NewBoot => (last, None),
            Disk::Old => (state.backup, None),
            Disk::Empty => (None, None),
        };
        let record = match self.bug.map(|it| it.0) {
            Some(Bug::CopyIsIgnored) => ControlRecord::recover(true, saved, None),
            Some(Bug::DiskDoesNotForbid) => ControlRecord::recover(true, None, copy),
            Some(Bug::DiskGrants) => saved.unwrap_or_default(),
            _ => ControlRecord::recover(true, saved, copy),
        };
        state.crane = Crane { arbiter: Arbiter::new(true, record), ..Crane::default() };
        state.truth.rightful.take_if(|_| disk != Disk::SameBoot);
        state.truth.is_released &= saved == last;
        state.clock = self.wrong_clock.unwrap_or(Term(2 * state.clock.0));
        state.new_challenge();
        state.new_seed();
    }

    /// It keeps only what a restart can still read.
    fn back_up(&self, state: &mut State) {
        let record = Some(state.crane.arbiter.record());
        state.backup =
            state.backup.or(record.filter(|it| matches!(it.standing, Standing::Held(_))));
        state
            .backup
            .take_if(|_| state.left.crane_restarts == 0 || !self.disks.contains(&Disk::Old));
    }

    fn deliver(&self, state: &mut State, message: Message) {
        match message {
            Message::Initiation(initiation) => self.answer(state, initiation),
            Message::ToCrane { keys, release } => {
                self.confirm(state, keys);
                if state.crane.session == Some(keys) && release {
                    state.crane.arbiter.release(state.clock);
                    state.truth = Truth { rightful: None, is_released: true };
                    self.start_again(state, None);
                } else if state.crane.session == Some(keys) {
                    state.crane.controller_is_silent = false;
                    let term = state.crane.arbiter.control().term;
                    state.network.insert(Message::ToConsole { keys, term });
                }
            }
            Message::Response { keys, control } => {
                let console = state.initiation(keys.initiation).console;
                let process = state.console(console);
                if !self.has(Bug::TakeIsNotBound) {
                    process.candidate.handle_offer();
                }
                (process.attempt, process.session, process.is_confirmed) =
                    (None, Some(keys), false);
                let release = process.candidate.has_released();
                state.network.insert(Message::ToCrane { keys, release });
                if self.has(Bug::ResponseMeansControl) {
                    self.deliver(state, Message::ToConsole { keys, term: control.term });
                }
            }
            Message::Busy { id, control, challenge } => {
                let console = state.initiation(id).console;
                let process = state.console(console);
                if process.session.take().is_some() {
                    process.attempt = None;
                }
                if control.controller != Some(console) {
                    process.knew = control.controller;
                }
                state.update(console, |it| it.handle_busy(control, SessionId(challenge.into())));
            }
            Message::ToConsole { keys, term } => {
                let console = state.initiation(keys.initiation).console;
                state.check(state.started.contains(&keys), Breach::FalseControl);
                let process = state.console(console);
                let is_first = !std::mem::replace(&mut process.is_confirmed, true);
                process.knew = Some(console);
                state.update(console, |it| {
                    let outcome = is_first.then(|| it.handle_confirmation(term));
                    it.handle_term(term);
                    outcome.flatten()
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

    /// At a first start, and when the first console has just taken the crane.
    fn init_states(&self) -> Vec<State> {
        let arbiter = Arbiter::new(!self.has(Bug::FirstStartNeedsNoTake), ControlRecord::default());
        let consoles = (0..self.consoles).filter_map(Console::new);
        let new = State {
            crane: Crane { arbiter, ..Crane::default() },
            consoles: consoles.map(|it| Process::new(it, self.take_waiting)).collect(),
            network: BTreeSet::new(),
            left: self.budget,
            seed: 0,
            challenge: 1,
            is_challenge_told: false,
            acted: 0,
            clock: Term(100),
            backup: None,
            started: BTreeSet::new(),
            truth: Truth::default(),
            breach: None,
        };
        let mut taken = new.clone();
        taken.crane.arbiter.accept(Console::FIRST, Term(1));
        taken.truth.rightful = Some(Console::FIRST);
        self.back_up(&mut taken);
        let mut known = taken.clone();
        let (control, challenge) = (known.crane.arbiter.control(), known.tell_challenge());
        for process in &mut known.consoles[1..] {
            process.candidate.handle_busy(control, challenge);
            process.knew = control.controller;
        }
        if self.starts_known { vec![known] } else { vec![new, taken] }
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend(state.network.iter().copied().map(Deliver));
        for console in (0..self.consoles).filter_map(Console::new) {
            for if_free in [false].into_iter().chain(self.if_free.then_some(true)) {
                actions.extend([Take(console, if_free), Retry(console, if_free)]);
            }
            actions.extend(
                [Ask, Release, StopAsking, GiveUp, RestartConsole].map(|action| action(console)),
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
                // The console has first had a Wait, with the challenge.
                let arbiter = state.crane.arbiter;
                let is_challenged = arbiter.is_waiting()
                    || arbiter.is_news(state.console(console).candidate.request());
                if is_challenged {
                    let challenge = state.tell_challenge();
                    state.update(console, |it| match arbiter.is_waiting() {
                        true => it.handle_waiting(challenge),
                        false => it.handle_challenge(challenge),
                    });
                    let process = state.console(console);
                    (process.attempt, process.session) = (None, None);
                }
                let present = Some(SessionId(state.challenge.into()));
                let process = state.console(console);
                process.attempt.replace(id).is_none().then_some(())?;
                let Process { candidate, session: current, knew, command, if_free, .. } = *process;
                let knew = knew.filter(|_| !if_free);
                let (request, has_failed) = (candidate.request(), false);
                let is_fresh = current.is_none() && candidate.challenge() == present;
                let initiation = Initiation {
                    id,
                    console,
                    request,
                    current,
                    is_fresh,
                    command,
                    knew,
                    has_failed,
                };
                state.network.insert(Message::Initiation(initiation));
                self.answer(&mut state, initiation);
            }
            Action::Take(console, if_free) | Action::Retry(console, if_free) => {
                let (is_retry, number) = (matches!(action, Action::Retry(..)), state.left.commands);
                spend(&mut state.left.commands)?;
                let process = state.console(console);
                (!is_retry || process.command > 0).then_some(())?;
                process.command = if is_retry { process.command } else { number };
                process
                    .session
                    .take_if(|_| process.candidate.has_released() || !process.is_confirmed);
                process.candidate.take(is_retry && !self.has(Bug::RetryIsNewCommand)).ok()?;
                if if_free && self.has(Bug::ConsoleJudgesWhoIsFree) {
                    process.knew.is_none_or(|it| it == console).then_some(())?;
                } else if if_free {
                    process.candidate.expect_nobody();
                }
                (process.attempt, process.if_free) = (None, if_free);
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
                let candidate = state.console(console).candidate;
                candidate.is_taking().then_some(())?;
                state.update(console, |it| it.give_up(HandoverError::NoAnswer));
                state.crane.offers.clear();
                if !self.has(Bug::SeedOutlivesOffer) {
                    state.new_seed();
                }
            }
            Action::RestartConsole(console) => {
                spend(&mut state.left.console_restarts)?;
                *state.console(console) = Process::new(console, self.take_waiting);
            }
            Action::RestartCrane => {
                spend(&mut state.left.crane_restarts)?;
                self.restart_crane(&mut state);
            }
            Action::FallSilent => {
                spend(&mut state.left.silences)?;
                state.crane.controller_is_silent = true;
            }
        }
        let controller = state.crane.arbiter.control().controller;
        state.check(
            state.truth.rightful.is_none_or(|it| controller == Some(it)),
            Breach::LostControl,
        );
        self.back_up(&mut state);
        state.forget();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("no breach", |model: &Self, state: &State| {
            state.breach.is_none_or(|breach| model.bug.is_some_and(|it| it.1 != breach))
        })]
    }
}
