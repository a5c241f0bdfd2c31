//! One crane with several consoles, and the judge of promise 7.
//!
//! The judge reads only what the applications were told and what the test did to them.

use std::collections::HashMap;
use std::ops::{Deref, DerefMut};

use hawser_proto::{ConnectionEvent, Console, Handover, HandoverError, PeerKey};
use hawser_proto::{ControlRecord, PrivateKey, Route, TimeDelta, TokenClaims};
use hawser_sim::world::Disk;

use crate::rig::*;

/// The stream from the crane. [`MAIN`] goes to it.
pub const VIDEO: usize = 1;
/// The longest that a command may take to have its effect or to fail.
pub const COMMAND_TIME: Nanos = 3 * SECOND;
/// A crane knows so soon that its controller hears it again.
const HEALS_WITHIN: Nanos = 150 * MS;

pub struct Port {
    rig: Rig,
    /// Each console's end, by its number.
    pub consoles: Vec<usize>,
    takeover_after: Option<Nanos>,
    /// When each command to take was given, at which end, and when it was reported as failed.
    takes: Vec<(Nanos, usize, Nanos)>,
    releases: Vec<(Nanos, usize)>,
    starts: Vec<(Nanos, usize)>,
    boots: Vec<Nanos>,
    /// When each hop of each end was last cut or repaired: from the end, and towards it.
    cuts: Vec<(Nanos, [usize; 2], [bool; 2])>,
    /// How many events there had been at each restart of the crane. A new process has its first at that very time.
    events_at_restarts: Vec<usize>,
    /// How often a console's later term may stop the crane, because the test has set its clock back or has cloned it.
    pub allowed_stops: usize,
    /// The test drains or stalls a controller, and judges itself who gets the crane.
    pub allows_yielding: bool,
}

impl Deref for Port {
    type Target = Rig;

    fn deref(&self) -> &Rig {
        &self.rig
    }
}

impl DerefMut for Port {
    fn deref_mut(&mut self) -> &mut Rig {
        &mut self.rig
    }
}

impl Port {
    /// Every console sends commands all the time, and would take video. Console 0 takes control.
    pub fn open(setup: Setup, count: u8, takeover_after: Option<Nanos>) -> Self {
        let mut rig = setup.streams(1, 250).also(Direction::Back, Priority::Normal).build();
        rig.expect_handovers();
        let twins = (1..count).map(|_| rig.add_twin(CONSOLE));
        let consoles = Vec::from_iter([CONSOLE].into_iter().chain(twins));
        let mut listed = Vec::new();
        for (number, &end) in (0..).zip(&consoles) {
            let (console, key) =
                (Console::new(number).unwrap(), PrivateKey::from_bytes(rig.entropy()));
            listed.push(PeerKey { console, key: key.public() });
            let mut config = rig.ends[end].config.clone();
            (config.key, config.peers[0].console) = (key, console);
            config.handover = Some(Handover { standby: number > 0, ..Handover::default() });
            for (index, path) in config.paths.iter_mut().enumerate() {
                if let Route::Relays { token, .. } = &path.route {
                    path.route = rig.route(index, TokenClaims { console, ..token.claims() });
                }
            }
            rig.ends[end].config = config;
        }
        let crane = &mut rig.ends[CRANE].config;
        crane.peers = listed;
        crane.handover = Some(Handover {
            takeover_after: takeover_after.map(TimeDelta::from_nanos),
            ..Handover::default()
        });
        rig.ends[CONSOLE].is_to_take = true;
        let (takes, releases, starts, boots, events_at_restarts, allowed_stops) =
            Default::default();
        let rig = rig.open();
        Self {
            rig,
            consoles,
            takeover_after,
            takes,
            releases,
            starts,
            boots,
            cuts: Vec::new(),
            events_at_restarts,
            allowed_stops,
            allows_yielding: false,
        }
    }

    pub fn start_take(&mut self, end: usize) -> Result<(), HandoverError> {
        self.start_old_take(end, 0)
    }

    /// Starts a take that was given so long ago.
    pub fn start_old_take(&mut self, end: usize, age: Nanos) -> Result<(), HandoverError> {
        self.outcome(end);
        self.command(end, |it, now| it.take_as_of(now, now - TimeDelta::from_nanos(age)))?;
        self.takes.push((self.rig.now(), end, Nanos::MAX));
        Ok(())
    }

    pub fn start_release(&mut self, end: usize) -> Result<(), HandoverError> {
        self.start_old_release(end, 0)
    }

    pub fn start_old_release(&mut self, end: usize, age: Nanos) -> Result<(), HandoverError> {
        self.outcome(end);
        self.command(end, |it, now| {
            it.release_as_of(now, (now - TimeDelta::from_nanos(age)).into())
        })?;
        self.releases.push((self.rig.now(), end));
        Ok(())
    }

    /// The outcome of a running console's command, if it has just ended.
    pub fn outcome(&mut self, end: usize) -> Option<Result<(), HandoverError>> {
        let outcome = self.ends[end].connection()?.poll_outcome()?;
        for (_, _, failed_at) in self.takes.iter_mut().filter(|it| it.1 == end && outcome.is_err())
        {
            *failed_at = self.rig.now().min(*failed_at);
        }
        Some(outcome)
    }

    pub fn await_outcome(&mut self, end: usize) -> Result<(), HandoverError> {
        let wait = |_| {
            self.run(MS);
            self.outcome(end)
        };
        (0..COMMAND_TIME / MS).find_map(wait).expect("the command ends in time")
    }

    pub fn take(&mut self, end: usize) -> Result<(), HandoverError> {
        self.start_take(end).and_then(|()| self.await_outcome(end))
    }

    pub fn release(&mut self, end: usize) -> Result<(), HandoverError> {
        self.start_release(end).and_then(|()| self.await_outcome(end))
    }

    /// Starts an end, or kills it and starts it again.
    pub fn start(&mut self, end: usize) {
        self.starts.push((self.rig.now(), end));
        self.events_at_restarts.extend((end == CRANE).then_some(self.rig.history().events.len()));
        self.rig.start(end);
    }

    pub fn disk(&mut self) -> &mut Disk {
        &mut self.rig.ends[CRANE].disk
    }

    /// The crane loses power, and starts again.
    pub fn boot(&mut self) {
        self.boots.push(self.rig.now());
        self.disk().lose_power();
        self.start(CRANE);
    }

    /// The crane boots with a disk that has this on it.
    pub fn boot_from(&mut self, record: Option<ControlRecord>) {
        self.disk().synced = record;
        self.boot();
    }

    /// Cuts or repairs all of an end's hops: from it, and towards it.
    pub fn partition(&mut self, end: usize, cut: [bool; 2]) {
        (0..self.ends[end].config.paths.len()).for_each(|path| self.set_cut(end, path, cut));
    }

    pub fn set_cut(&mut self, end: usize, path: usize, cut: [bool; 2]) {
        self.cuts.push((self.rig.now(), [end, path], cut));
        self.rig.set_cut(end, path, cut);
    }

    /// Whether every way from the crane to this console was cut at this time.
    fn was_deaf(&self, end: usize, at: Nanos) -> bool {
        let was_cut = |hop, way: usize| {
            self.cuts.iter().rfind(|it| it.0 <= at && it.1 == hop).is_some_and(|it| it.2[way])
        };
        (0..self.ends[end].config.paths.len())
            .all(|path| was_cut([CRANE, path], 0) || was_cut([end, path], 1))
    }

    /// When an end told its application of each controller, and that controller's end. It begins with the first take.
    pub fn told(&self, end: usize) -> Vec<(Nanos, Option<usize>)> {
        let events = self.history().events.iter().filter(|it| it.end == end);
        let controller = |told: &hawser_sim::world::ToldEvent| match told.event {
            ConnectionEvent::Controller(console) => Some((told.at, self.end_of(console))),
            _ => None,
        };
        events.filter_map(controller).skip_while(|it| it.1.is_none()).collect()
    }

    pub fn controllers(&self, end: usize) -> Vec<Option<usize>> {
        self.told(end).into_iter().map(|(_, controller)| controller).collect()
    }

    /// The controller that an end's present process was last told of.
    pub fn controller_at(&self, end: usize) -> Option<usize> {
        let (at, controller) = self.told(end).pop()?;
        controller.filter(|_| at > self.started_at(end, Nanos::MAX))
    }

    /// When the process began that ran at an end just before this time.
    pub fn started_at(&self, end: usize, time: Nanos) -> Nanos {
        self.starts.iter().rfind(|it| it.1 == end && it.0 < time).map_or(0, |it| it.0)
    }

    /// Whether the crane's present process has said who is in control, or that nobody is.
    pub fn has_decided(&self) -> bool {
        self.told(CRANE).last().is_some_and(|it| it.0 >= self.started_at(CRANE, Nanos::MAX))
    }

    fn end_of(&self, console: Option<Console>) -> Option<usize> {
        console.map(|console| self.consoles[usize::from(console.number())])
    }

    /// Demands that every console agrees with the crane on this controller, and that it has both streams whole.
    #[track_caller]
    pub fn expect_controller(&mut self, controller: Option<usize>) {
        self.run(SECOND);
        for &end in self.consoles.iter().chain([&CRANE]) {
            assert_eq!(self.controller_at(end), controller, "as end {end} was told");
        }
        let since = self.now();
        self.run(SECOND);
        let (missed, sent) = self.missed(since..self.now() - 100 * MS);
        assert_eq!(missed, if controller.is_some() { 0 } else { sent }, "messages missed");
    }

    /// The time from `since` until both streams have delivered a message in an epoch of this console's.
    pub fn moved_after(&self, since: Nanos, console: usize) -> Nanos {
        let first = |stream| {
            let epochs = self.epochs_of(stream, console);
            let later =
                self.history().messages.iter().filter(|it| it.stream == stream && it.at >= since);
            let own =
                later.filter(|it| it.delivered_in.is_some_and(|epoch| epochs.contains(&epoch)));
            own.filter_map(|it| it.delivered_at).min().expect("the stream has moved")
        };
        first(MAIN).max(first(VIDEO)) - since
    }

    /// At any time, all of the crane's epochs are with the one console that it has named, and no other console ever has them.
    fn expect_one_controller_at_a_time(&self) {
        let (mut controller, mut open, mut owners) = (None, 0, HashMap::new());
        for (index, told) in self.history().events.iter().enumerate() {
            if self.events_at_restarts.contains(&index) {
                (controller, open) = (None, 0);
            }
            match told.event {
                _ if told.end != CRANE => {}
                ConnectionEvent::Controller(console) => {
                    assert_eq!(open, 0, "epochs are open at the hand-over {told:?}");
                    controller = self.end_of(console);
                }
                ConnectionEvent::NewEpoch(epoch) => {
                    let owner = controller.expect("an epoch has a controller");
                    assert_eq!(owners.insert(epoch, owner), None, "an epoch begins twice");
                    open += 1;
                }
                ConnectionEvent::EpochEnded { .. } => open -= 1,
                _ => {}
            }
        }
        for &console in &self.consoles {
            let mut known = self.epochs(console).into_iter().filter_map(|epoch| owners.get(&epoch));
            assert!(known.all(|&owner| owner == console), "end {console} has another's epoch");
        }
    }

    /// Each change of controller follows a command, or a long silence or deafness, and a restart is no reason. Each boot leaves the
    /// crane with no controller, whatever its disk has.
    fn expect_a_reason_for_each_change(&self) {
        let told = self.told(CRANE);
        assert_eq!(told.first().map(|it| it.1), Some(Some(CONSOLE)));
        let mut stops = 0;
        for (&(before, old), &(at, new)) in told.iter().zip(&told[1..]) {
            let started = self.started_at(CRANE, at + 1);
            let is_recent = |since: Nanos| (since..since + COMMAND_TIME).contains(&at);
            let taken = self.takes.iter().any(|&(since, end, failed_at)| {
                Some(end) == new && is_recent(since) && at <= failed_at
            });
            let released = new.is_none()
                && self.releases.iter().any(|&(since, end)| Some(end) == old && since <= at);
            let commands = self.history().messages.iter().filter(|it| it.stream == MAIN);
            let last_heard = commands
                .filter(|it| it.delivered_at.is_some_and(|time| time < at))
                .map(|it| it.at)
                .max();
            let silence = at - last_heard.unwrap_or(0).max(started);
            let is_silent = self.takeover_after.is_some_and(|limit| silence >= limit);
            let is_deaf = |old, new, limit| {
                let mut times = (at - HEALS_WITHIN - limit..at - HEALS_WITHIN).step_by(MS as usize);
                !self.was_deaf(new, at - HEALS_WITHIN) && times.all(|it| self.was_deaf(old, it))
            };
            let taken_over = old.zip(new).is_some_and(|(old, new)| {
                is_silent
                    || self.allows_yielding
                    || self.takeover_after.is_some_and(|limit| is_deaf(old, new, limit))
            });
            let is_boot =
                |boot: &Nanos| self.started_at(CRANE, before + 1) < *boot && *boot <= started;
            let booted = self.boots.iter().any(is_boot);
            assert!(!booted || new.is_none(), "at {at} ns, {new:?} has a crane that has booted");
            let takes_waiting =
                |end: usize| self.ends[end].config.handover.is_some_and(|it| it.take_waiting);
            let taken = taken
                || (old.is_none()
                    && self.boots.contains(&before)
                    && new.is_some_and(takes_waiting));
            let has_reason = new == old || booted || taken || released || taken_over;
            stops += usize::from(!has_reason);
            assert!(
                has_reason || (new.is_none() && stops <= self.allowed_stops),
                "at {at} ns, from {old:?} to {new:?}, after a silence of {silence} ns"
            );
        }
    }
}

impl Drop for Port {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            self.expect_one_controller_at_a_time();
            self.expect_a_reason_for_each_change();
        }
    }
}
