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
//! | [`Breach::UnsavedTake`] | a take succeeds only when the disk names its console |
//! | [`Breach::WrongVictim`] | a command displaces only the controller that its console knew of |
//! | [`Breach::NeedlessTakeover`] | a standby displaces only a controller that is silent, and never follows a release |
//! | [`Breach::TakenBack`] | a console never resumes after a take or a release that was confirmed |
//! | [`Breach::LaterRefused`] | nor is it refused in favour of one that got control earlier |
//!
//! They hold across the crane's restarts, with each kind of [`Disk`]. A slow disk finishes a write at any time or never,
//! which covers one that fails. A console that saves its terms has such a disk too. One that does not may restart beside an
//! old disk, but not beside an empty one: that looks like a new crane.

mod runs;

use std::collections::BTreeSet;

use hawser_wire::Console;
use hawser_wire::format::handshake::{ControlState, Intent, Request, Term};
use stateright::{Model, Property};

use super::candidate::Outcome;
use super::{Arbiter, Candidate, ControlRecord, Grounds, HandoverError};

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
    /// What was synced.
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
    is_disk_slow: bool,
    /// A command then counts as confirmed only when its console's disk has the term.
    consoles_save_terms: bool,
    /// The crane's wall clock after a restart, if it does not go on. It may be the very second of an earlier term.
    wrong_clock: Option<Term>,
    bug: Option<Bug>,
}

/// Mistakes that the checker must find.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Bug {
    SeedOutlivesSession,
    SeedOutlivesOffer,
    NoCheckAtConfirmation,
    ResponseMeansControl,
    SavedStateIsIgnored,
    TakeIsNotReserved,
    ReservationNamesTheConsole,
    TakeIsConfirmedUnsaved,
    ReleaseIsConfirmedUnsaved,
    AnyDiskIsBelieved,
    ReplayIsBelieved,
    AllTermsAreOrdered,
    TermsAreUnique,
    ConfirmedBeforeTermIsSaved,
    SavedTermIsIgnored,
    ForgetfulConsoleIsHeard,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Breach {
    EpochTwice,
    FalseControl,
    FailedTake,
    UnsavedTake,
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
    /// It has the challenge of the crane's present inquiry.
    is_fresh: bool,
    /// For the checks: what its console knew, and whether its command has been reported as failed.
    knew: Option<Console>,
    has_failed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Message {
    Initiation(Initiation),
    Response { keys: Keys, control: ControlState },
    Busy { id: u8, control: ControlState, release: u8 },
    ToCrane { keys: Keys, release: bool },
    ToConsole { keys: Keys, tenure: Tenure, is_saved: bool },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Crane {
    arbiter: Arbiter,
    offers: BTreeSet<(Keys, Term)>,
    reservation: Option<(Keys, Term)>,
    session: Option<Keys>,
    controller_is_silent: bool,
}

/// For the checks: the takes, takeovers and releases, numbered in their true order from 1.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Changes {
    count: u8,
    /// The last that gave each console control, the last release, and the last that its console has heard of.
    grants: [u8; 3],
    release: u8,
    confirmed: u8,
    /// The crane's present process has been released.
    is_released: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Process {
    candidate: Candidate,
    attempt: Option<u8>,
    session: Option<Keys>,
    is_confirmed: bool,
    /// What its disk has.
    saved: Option<ControlState>,
    /// For the checks: the controller that it knows of, and the last of its own changes that it has heard of.
    knew: Option<Console>,
    heard_of: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    crane: Crane,
    consoles: Vec<Process>,
    network: BTreeSet<Message>,
    left: Budget,
    seed: u8,
    clock: Term,
    synced: Option<ControlRecord>,
    copy: Option<ControlRecord>,
    /// What a disk that will be old holds.
    backup: Option<ControlRecord>,
    /// For the checks: the sessions that have started.
    started: BTreeSet<Keys>,
    changes: Changes,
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
    SaveTerm(Console),
    RestartCrane,
    /// The disk finishes a write, and the crane hears of that.
    Sync,
    NoteSaved,
    FallSilent,
}

impl Process {
    /// Console 0 is the primary.
    fn new(console: Console) -> Self {
        let candidate = Candidate::new(console, console != Console::FIRST);
        let (attempt, session, is_confirmed, saved, knew, heard_of) = Default::default();
        Self { candidate, attempt, session, is_confirmed, saved, knew, heard_of }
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
    fn forget(&mut self, keeps_replays: bool) {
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
        let matters = |it: Initiation| {
            keeps_replays || is_in_use(it.id) || it.request.intent == Intent::Resume
        };
        network.retain(|message| !matches!(*message, Message::Initiation(it) if !matters(it)));
        started.retain(|&keys| can_open(keys) || is_held(keys));
        crane.offers.retain(|(keys, _)| may_start(keys.initiation));
    }
}

impl Handover {
    fn has(&self, bug: Bug) -> bool {
        self.bug == Some(bug)
    }

    fn record(&self, state: &State) -> ControlRecord {
        let next = |(keys, term): (Keys, Term)| (state.initiation(keys.initiation).console, term);
        let next = state.crane.reservation.map(next);
        let mut record = state.crane.arbiter.record(next);
        if let Some((console, term)) = next.filter(|_| self.has(Bug::ReservationNamesTheConsole)) {
            record.control = Some(ControlState { term, controller: Some(console) });
            record.reserved = None;
        }
        record
    }

    fn is_saved(&self, state: &State) -> bool {
        state.synced == Some(self.record(state))
    }

    fn is_named_on_disk(&self, state: &State, console: Console) -> bool {
        !self.is_disk_slow || state.synced.and_then(|it| it.control?.controller) == Some(console)
    }

    /// A console has heard that the crane has made its take, its takeover or its release.
    fn hear_of(&self, state: &mut State, console: Console, change: u8) {
        let waits = self.consoles_save_terms && !self.has(Bug::ConfirmedBeforeTermIsSaved);
        let last =
            if waits { &mut state.console(console).heard_of } else { &mut state.changes.confirmed };
        *last = change.max(*last);
    }

    fn answer(&self, state: &mut State, initiation: Initiation) {
        let Initiation { id, console, mut request, current, is_fresh, .. } = initiation;
        if self.has(Bug::ForgetfulConsoleIsHeard) && state.crane.arbiter.unheard().is_some() {
            // It is before every term that the crane gives out.
            request.term = request.term.later(Term(1));
        }
        let is_believed = is_fresh || self.has(Bug::ReplayIsBelieved);
        if (current.is_some() && current == state.crane.session)
            || (state.crane.arbiter.unheard().is_some() && !is_believed)
        {
            return;
        }
        if state.crane.arbiter.hear(console, request, state.clock) {
            self.start_again(state, None);
        }
        if state.crane.offers.iter().any(|&(keys, _)| Some(keys) == current) {
            return;
        }
        if let Some(term) = state.crane.arbiter.judge(console, request, state.grounds(state.clock))
        {
            let keys = Keys { initiation: id, seed: state.seed };
            state.crane.offers.insert((keys, term));
            let displaces = request.intent == Intent::Take && !self.has(Bug::TermsAreUnique);
            let displaced = state.crane.arbiter.control().controller.filter(|_| displaces);
            let control = ControlState { term, controller: displaced.or(Some(console)) };
            state.network.insert(Message::Response { keys, control });
            return;
        }
        state.crane.arbiter.refuse(console, request);
        let arbiter = state.crane.arbiter;
        let is_unsaved = self.is_disk_slow && arbiter.is_released() && !self.is_saved(state);
        let is_commanded = matches!(request.intent, Intent::Take | Intent::Watch);
        if arbiter.unheard().is_some()
            || (is_commanded && is_unsaved && !self.has(Bug::ReleaseIsConfirmedUnsaved))
        {
            return;
        }
        let (control, Changes { grants, confirmed, release, .. }) =
            (arbiter.control(), &state.changes);
        let own = grants[usize::from(console.number())];
        let is_later = |it: Console| grants[usize::from(it.number())] < own && own <= *confirmed;
        let is_later = request.intent == Intent::Resume && control.controller.is_some_and(is_later);
        let release = if control.controller.is_none() { *release } else { 0 };
        state.check(!is_later, Breach::LaterRefused);
        state.network.insert(Message::Busy { id, control, release });
    }

    fn confirm(&self, state: &mut State, keys: Keys) -> Option<()> {
        let &(_, offered) = state.crane.offers.iter().find(|(it, _)| *it == keys)?;
        let (Initiation { console, request, .. }, term) = self.judge_again(state, keys, offered)?;
        if state.crane.arbiter.must_reserve(console, request) && !self.has(Bug::TakeIsNotReserved) {
            state.crane.reservation.get_or_insert((keys, term));
        } else {
            self.accept(state, keys, term);
        }
        Some(())
    }

    fn judge_again(&self, state: &State, keys: Keys, offered: Term) -> Option<(Initiation, Term)> {
        let initiation @ Initiation { console, request, .. } = state.initiation(keys.initiation);
        let judged = state.crane.arbiter.judge(console, request, state.grounds(offered));
        Some((initiation, if self.has(Bug::NoCheckAtConfirmation) { offered } else { judged? }))
    }

    fn note_saved(&self, state: &mut State) -> Option<()> {
        self.is_saved(state).then_some(())?;
        let (keys, term) = state.crane.reservation.take()?;
        if self.judge_again(state, keys, term).is_some_and(|(_, judged)| judged == term) {
            self.accept(state, keys, term);
        }
        Some(())
    }

    fn accept(&self, state: &mut State, keys: Keys, term: Term) {
        let Initiation { console, request, knew, has_failed, .. } =
            state.initiation(keys.initiation);
        let (old, index) =
            (state.crane.arbiter.control().controller, usize::from(console.number()));
        let Changes { count, grants, release, confirmed, is_released } = state.changes;
        let is_grant = request.intent != Intent::Resume && old != Some(console);
        if is_grant {
            let is_take = request.intent == Intent::Take;
            let is_released = is_released || (release > 0 && [count, confirmed] == [release; 2]);
            state.check(!has_failed, Breach::FailedTake);
            state.check(!is_take || old.is_none() || old == knew, Breach::WrongVictim);
            let is_due = state.crane.controller_is_silent && !is_released;
            state.check(is_take || is_due, Breach::NeedlessTakeover);
            state.changes.count += 1;
            (state.changes.grants[index], state.changes.is_released) = (count + 1, false);
        } else {
            state.check(grants[index] > 0 || console == Console::FIRST, Breach::FailedTake);
            state.check(grants[index] >= confirmed && !is_released, Breach::TakenBack);
        }
        let is_new = state.started.insert(keys);
        state.check(is_new, Breach::EpochTwice);
        state.crane.arbiter.accept(console, term);
        self.start_again(state, Some(keys));
    }

    fn start_again(&self, state: &mut State, session: Option<Keys>) {
        state.crane = Crane { arbiter: state.crane.arbiter, session, ..Crane::default() };
        if !self.has(Bug::SeedOutlivesSession) {
            state.new_seed();
        }
    }

    fn restart_crane(&self, state: &mut State) {
        let disk = self.disks[1 - usize::from(state.left.crane_restarts)];
        (state.synced, state.copy) = match disk {
            Disk::SameBoot => (state.synced, state.copy),
            Disk::NewBoot => (state.synced, None),
            Disk::Old => (state.backup, None),
            Disk::Empty => (None, None),
        };
        let mut record = ControlRecord::recover(state.synced, state.copy);
        match self.bug {
            Some(Bug::SavedStateIsIgnored) => record.control = None,
            Some(Bug::AnyDiskIsBelieved) => record.is_current = true,
            Some(Bug::AllTermsAreOrdered) => record.unordered = Default::default(),
            _ => {}
        }
        let listed = (0..self.consoles).filter_map(Console::new).collect();
        state.crane = Crane { arbiter: Arbiter::restored(record, listed), ..Crane::default() };
        state.changes.is_released &= disk == Disk::SameBoot;
        for old in Vec::from_iter(state.initiations()) {
            state.network.remove(&Message::Initiation(old));
            state.network.insert(Message::Initiation(Initiation { is_fresh: false, ..old }));
        }
        state.clock = self.wrong_clock.unwrap_or(Term(2 * state.clock.0));
        state.new_seed();
    }

    /// What the driver does after each step. It keeps only what a restart can still read.
    fn save(&self, state: &mut State) {
        if !self.is_disk_slow {
            state.synced = Some(self.record(state));
            self.note_saved(state);
            state.synced = Some(self.record(state));
        }
        let (record, may_restart) = (self.record(state), state.left.crane_restarts > 0);
        let reads = |disk| may_restart && self.disks.contains(&disk);
        state.copy = Some(record).filter(|it| it.is_current).or(state.copy);
        state.copy.take_if(|_| !reads(Disk::SameBoot));
        state.backup = state.backup.or(state.synced.filter(|it| it.control.is_some()));
        state.backup.take_if(|_| !reads(Disk::Old));
        if state.left.console_restarts == 0 {
            state.consoles.iter_mut().for_each(|it| it.saved = None);
        }
    }

    fn deliver(&self, state: &mut State, message: Message) {
        match message {
            Message::Initiation(initiation) => self.answer(state, initiation),
            Message::ToCrane { keys, release } => {
                self.confirm(state, keys);
                if state.crane.session == Some(keys) && release {
                    state.crane.arbiter.release(state.clock);
                    let changes = &mut state.changes;
                    changes.count += 1;
                    (changes.release, changes.is_released) = (changes.count, true);
                    self.start_again(state, None);
                } else if state.crane.session == Some(keys) {
                    state.crane.controller_is_silent = false;
                    let console = state.initiation(keys.initiation).console;
                    let tenure = Tenure {
                        term: state.crane.arbiter.control().term,
                        order: state.changes.grants[usize::from(console.number())],
                    };
                    let is_saved = self.is_named_on_disk(state, console)
                        || self.has(Bug::TakeIsConfirmedUnsaved);
                    state.network.insert(Message::ToConsole { keys, tenure, is_saved });
                }
            }
            Message::Response { keys, control } => {
                let console = state.initiation(keys.initiation).console;
                let process = state.console(console);
                if let Some(control) = process.candidate.refusal_in(control) {
                    process.attempt = None;
                    return self.deliver(
                        state,
                        Message::Busy { id: keys.initiation, control, release: 0 },
                    );
                }
                (process.attempt, process.session, process.is_confirmed) =
                    (None, Some(keys), false);
                let release = process.candidate.has_released();
                state.network.insert(Message::ToCrane { keys, release });
                if self.has(Bug::ResponseMeansControl) {
                    let tenure = Tenure { term: control.term, order: 0 };
                    self.deliver(state, Message::ToConsole { keys, tenure, is_saved: true });
                }
            }
            Message::Busy { id, control, release } => {
                let console = state.initiation(id).console;
                let process = state.console(console);
                if process.session.take().is_some() {
                    process.attempt = None;
                }
                if control.controller != Some(console) {
                    process.knew = control.controller;
                }
                let mut outcome = None;
                state.update(console, |it| *outcome.insert(it.handle_busy(control)));
                if outcome == Some(Some(Ok(()))) {
                    self.hear_of(state, console, release);
                }
            }
            Message::ToConsole { keys, tenure, is_saved } => {
                let console = state.initiation(keys.initiation).console;
                state.check(state.started.contains(&keys), Breach::FalseControl);
                let process = state.console(console);
                let is_first = !std::mem::replace(&mut process.is_confirmed, true);
                process.knew = Some(console);
                self.hear_of(state, console, tenure.order);
                let mut outcome = None;
                state.update(console, |it| {
                    if is_first {
                        it.handle_confirmation(tenure.term);
                    }
                    it.handle_term(tenure.term);
                    *outcome.insert(is_saved.then(|| it.handle_saved()).flatten())
                });
                let is_last = outcome.flatten().is_some() && tenure.order == state.changes.count;
                state.check(!is_last || self.is_named_on_disk(state, console), Breach::UnsavedTake);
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
            clock: Term(100),
            synced: Some(Arbiter::default().record(None)),
            copy: Some(Arbiter::default().record(None)),
            backup: None,
            started: BTreeSet::new(),
            changes: Changes::default(),
            breach: None,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend(state.network.iter().copied().map(Deliver));
        for console in (0..self.consoles).filter_map(Console::new) {
            actions.extend(
                [Ask, Take, Release, StopAsking, GiveUp, RestartConsole, SaveTerm]
                    .map(|action| action(console)),
            );
        }
        actions.extend([RestartCrane, FallSilent, Sync, NoteSaved]);
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        let mut state = last.clone();
        match action {
            Action::Deliver(message) => self.deliver(&mut state, message),
            Action::Ask(console) => {
                spend(&mut state.left.initiations)?;
                let id = state.left.initiations;
                // The console has first had a Wait, with the challenge.
                let is_fresh = state.crane.arbiter.unheard().is_some();
                let process = state.console(console);
                if is_fresh {
                    (process.attempt, process.session) = (None, None);
                    process.candidate.handle_inquiry();
                }
                process.attempt.replace(id).is_none().then_some(())?;
                let Process { candidate, session: current, knew, .. } = *process;
                let (request, has_failed) = (candidate.request(), false);
                let initiation =
                    Initiation { id, console, request, current, is_fresh, knew, has_failed };
                state.network.insert(Message::Initiation(initiation));
                self.answer(&mut state, initiation);
            }
            Action::Take(console) => {
                spend(&mut state.left.commands)?;
                let process = state.console(console);
                process
                    .session
                    .take_if(|_| process.candidate.has_released() || !process.is_confirmed);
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
                let candidate = state.console(console).candidate;
                (candidate.is_taking() || candidate.awaits_disk()).then_some(())?;
                state.update(console, |it| it.give_up(HandoverError::NoAnswer));
                (state.crane.offers, state.crane.reservation) = Default::default();
                if !self.has(Bug::SeedOutlivesOffer) {
                    state.new_seed();
                }
            }
            Action::RestartConsole(console) => {
                spend(&mut state.left.console_restarts)?;
                let process = state.console(console);
                *process = Process { saved: process.saved, ..Process::new(console) };
                let saved = process.saved.filter(|_| !self.has(Bug::SavedTermIsIgnored));
                saved.into_iter().for_each(|it| process.candidate.recall(it));
            }
            Action::SaveTerm(console) => {
                self.consoles_save_terms.then_some(())?;
                let process = state.console(console);
                process.saved = process.candidate.memory();
                let heard_of = std::mem::take(&mut process.heard_of);
                state.changes.confirmed = state.changes.confirmed.max(heard_of);
            }
            Action::RestartCrane => {
                spend(&mut state.left.crane_restarts)?;
                self.restart_crane(&mut state);
            }
            Action::Sync => {
                (!self.is_saved(&state)).then_some(())?;
                state.synced = Some(self.record(&state));
            }
            Action::NoteSaved => self.note_saved(&mut state)?,
            Action::FallSilent => {
                spend(&mut state.left.silences)?;
                state.crane.controller_is_silent = true;
            }
        }
        self.save(&mut state);
        state.forget(self.has(Bug::ReplayIsBelieved));
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("no breach", |_, state: &State| state.breach.is_none())]
    }
}
