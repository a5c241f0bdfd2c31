//! A real crane and three real consoles, with malicious relays between them.

use std::collections::HashSet;

use hawser_proto::testing::{HopPayload, TestHops};
use hawser_proto::*;
use hawser_worker::testing::TestEnd;

use crate::fixture::{START, address, connection, mirror, routed};
use crate::tape::{Tape, assert_connects};

const CONSOLES: usize = 3;
/// The index of the crane among the ends, after the consoles.
const CRANE: usize = CONSOLES;

/// Whatever the relays drop, replay, alter or give to another end, and whoever restarts, promise 7 holds. The
/// crane saves its state, so it also changes hands only once by each command that has not failed, or by a takeover.
pub fn consoles(input: &[u8]) {
    let tape = &mut Tape(input);
    let mut world = World::new(tape);
    (0..30).for_each(|_| world.wait(TimeDelta::from_millis(10)));
    while !tape.is_over() {
        world.play(tape);
    }
    assert_connects(
        input,
        world.controller == Some(0) && world.deliveries.iter().all(|&it| it > 0),
    );
}

struct World {
    now: Time,
    ends: Vec<End>,
    /// The relays' hops to each console, and their hops to the crane for each console.
    hops: Vec<[TestHops; 2]>,
    /// Whether the relays drop each console's records: those to it, and those from it.
    cut: [[bool; 2]; CONSOLES],
    /// Every record, with its console, and whether it was for the crane.
    record: Vec<(usize, bool, HopPayload)>,
    /// The last console that the crane has named, in any of its lives.
    controller: Option<usize>,
    /// The consoles that have a reason to get control.
    may_get: [bool; CONSOLES],
    has_takeovers: bool,
    /// No console has had the crane since its boot.
    is_untaken: bool,
    /// The epochs that have begun at the crane, and how many of them have not ended.
    epochs: HashSet<Epoch>,
    open: usize,
    /// At the consoles, and at the crane.
    deliveries: [u64; 2],
}

struct End {
    end: TestEnd,
    sends: StreamId,
}

impl World {
    fn new(tape: &mut Tape<'_>) -> Self {
        let mut first = connection(tape);
        first
            .paths
            .iter_mut()
            .for_each(|it| (it.min_delay, it.min_delay_back) = Default::default());
        let takeover_after = tape.flag().then_some(TimeDelta::from_millis(500));
        let mut crane = mirror(&first);
        crane.handover = Some(Handover { takeover_after, ..Handover::default() });
        crane.peers.clear();
        let mut configs = Vec::from_iter((0..CONSOLES as u8).map(|number| {
            let mut config = routed(&first, &Route::Connect(address(CRANE)));
            let console = Console::new(number).expect("there may be eight");
            (config.key, config.peers[0].console) =
                (PrivateKey::from_bytes([10 + number; 32]), console);
            config.handover =
                Some(Handover { standby: number > 0, take_waiting: true, ..Handover::default() });
            crane.peers.push(PeerKey { console, key: config.key.public() });
            config
        }));
        let hops = configs.iter().zip(0..).map(|(console, number)| {
            let mut hops = [&crane, console].map(|config| TestHops::new(config, [number; 32]));
            hops[0].serve(console.peers[0].console);
            hops
        });
        let hops = hops.collect();
        configs.push(crane);
        Self {
            now: START,
            ends: configs.into_iter().map(|config| End::start(START, config)).collect(),
            hops,
            cut: Default::default(),
            record: Vec::new(),
            controller: None,
            may_get: Default::default(),
            is_untaken: true,
            has_takeovers: takeover_after.is_some(),
            epochs: HashSet::new(),
            open: 0,
            deliveries: [0; 2],
        }
    }

    fn play(&mut self, tape: &mut Tape<'_>) {
        let (console, now) = (tape.below(CONSOLES), self.now);
        match tape.below(16) {
            0..4 => self.wait(tape.pause()),
            4 | 5 => (0..tape.below(32)).for_each(|_| self.wait(TimeDelta::from_millis(20))),
            6 | 7 => {
                self.may_get[console] |= self.ends[console].end.take(now).is_ok();
            }
            8 => _ = self.ends[console].end.release(now),
            9..12 => self.cut[console] = [tape.flag(), tape.flag()],
            12 => self.restart(tape.pick(&[console, CRANE]), console == 0),
            _ => self.replay(tape),
        }
    }

    /// A crane that `boots` has only its disk, and the first console may take it by itself.
    fn restart(&mut self, index: usize, boots: bool) {
        self.wait(TimeDelta::from_millis(1));
        let old = &self.ends[index].end;
        let (saved, mut new) = (old.control_record(), End::start(self.now, old.config().clone()));
        if saved.is_some() {
            new.end.restore_control_record(ControlRecord::recover(
                true,
                saved,
                saved.filter(|_| !boots),
            ));
            self.is_untaken |= boots;
        }
        self.ends[index] = new;
        self.open = if index == CRANE { 0 } else { self.open };
    }

    /// Sends recorded records again: perhaps altered, on another path, or as another console's.
    fn replay(&mut self, tape: &mut Tape<'_>) {
        let from = self.record.len() - tape.len(self.record.len());
        let (count, is_altered) = (1 + tape.below(32), tape.flag());
        for (mut console, is_to_crane, mut payload) in
            Vec::from_iter(self.record[from..].iter().take(count).cloned())
        {
            if is_altered {
                console = (console + tape.below(CONSOLES)) % CONSOLES;
                payload.path =
                    (payload.path + tape.below(2)) % self.ends[CRANE].end.config().paths.len();
                payload.body = tape.corrupt(payload.body);
            }
            self.send(console, is_to_crane, &payload);
        }
    }

    fn wait(&mut self, pause: TimeDelta) {
        self.now += pause;
        for index in 0..self.ends.len() {
            // Each message names the console that it is from or for.
            let console = if index == CRANE { self.controller.unwrap_or(CRANE) } else { index };
            let (End { end, sends, .. }, mut outbox) = (&mut self.ends[index], Outbox::default());
            _ = end.send(self.now, *sends, self.now, &[console as u8]);
            end.poll_transmit(self.now, &mut outbox);
            for (transmit, datagram) in outbox.iter() {
                let to = (0..CONSOLES).find(|&it| address(it) == transmit.to);
                self.forward(to.unwrap_or(index), index != CRANE, datagram);
            }
            self.check(index);
        }
        for (console, is_to_crane) in (0..CONSOLES).flat_map(|it| [(it, false), (it, true)]) {
            self.through(console, is_to_crane, |hops, now, outbox| hops.poll(now, outbox));
        }
    }

    fn forward(&mut self, console: usize, is_to_crane: bool, datagram: &[u8]) {
        let from = address(if is_to_crane { console } else { CRANE });
        for payload in
            self.hops[console][usize::from(!is_to_crane)].receive(self.now, from, datagram)
        {
            if !self.cut[console][usize::from(is_to_crane)] {
                self.send(console, is_to_crane, &payload);
            }
            self.record.push((console, is_to_crane, payload));
        }
    }

    fn send(&mut self, console: usize, is_to_crane: bool, payload: &HopPayload) {
        self.through(console, is_to_crane, |hops, _, outbox| hops.send(payload, outbox));
    }

    fn through(
        &mut self,
        console: usize,
        is_to_crane: bool,
        act: impl FnOnce(&mut TestHops, Time, &mut Outbox),
    ) {
        let mut outbox = Outbox::default();
        act(&mut self.hops[console][usize::from(is_to_crane)], self.now, &mut outbox);
        let (from, to) = if is_to_crane { (console, CRANE) } else { (CRANE, console) };
        for (_, datagram) in outbox.iter() {
            _ = self.ends[to].end.handle_datagram(self.now, address(from), datagram);
            self.check(to);
        }
    }

    fn check(&mut self, index: usize) {
        let (End { end, .. }, is_crane) = (&mut self.ends[index], index == CRANE);
        while end.poll_control_record(self.now).is_some() {
            end.note_control_record_saved();
        }
        if let Some(outcome) = end.poll_outcome() {
            self.may_get[index] &= outcome.is_ok();
        }
        while let Some((_, event)) = end.poll_event(self.now) {
            match event {
                Event::Delivered(messages) => {
                    for hawser_proto::Message { payload, .. } in messages.iter() {
                        let console = if is_crane { self.controller } else { Some(index) };
                        assert_eq!(Some(usize::from(payload[0])), console, "at end {index}");
                        self.deliveries[usize::from(is_crane)] += 1;
                    }
                }
                Event::Connection(ConnectionEvent::Controller(new)) if is_crane => {
                    assert_eq!(self.open, 0, "epochs are open at a hand-over");
                    let new = new.map(|it| usize::from(it.number()));
                    if let Some(console) = new.filter(|_| new != self.controller) {
                        let is_first = std::mem::take(&mut self.is_untaken) && console == 0;
                        let had_reason = std::mem::take(&mut self.may_get[console]);
                        assert!(
                            had_reason || is_first || self.has_takeovers,
                            "{console} has got control"
                        );
                    }
                    self.controller = new;
                }
                Event::Connection(ConnectionEvent::NewEpoch(epoch)) if is_crane => {
                    assert!(self.epochs.insert(epoch), "an epoch begins twice");
                    self.open += 1;
                }
                Event::Connection(ConnectionEvent::EpochEnded { .. }) if is_crane => self.open -= 1,
                _ => {}
            }
        }
    }
}

impl End {
    fn start(now: Time, config: ConnectionConfig) -> Self {
        let mut names = ["commands", "video"].map(String::from);
        names.rotate_left(usize::from(config.role == Role::Responder));
        let [sends, receives] = names;
        // Different for each end and each start, as real entropy is.
        let seed = now.as_nanos()
            ^ u64::from(config.peers[0].console.number()) << 56
            ^ (config.role as u64) << 60;
        let entropy = std::array::from_fn(|index| seed.to_le_bytes()[index % 8]);
        let (mut end, deadline) = (TestEnd::new(config, entropy, now), TimeDelta::from_millis(60));
        let (priority, redundancy, delivery) = Default::default();
        end.add_receiver(now, RecvConfig { name: receives, deadline, delivery }).unwrap();
        let sends = end.add_sender(now, SendConfig { name: sends, deadline, priority, redundancy });
        Self { end, sends: sends.unwrap() }
    }
}
