//! Reconstructs the send log of a stream whose console is on another host.
//!
//! The checker must learn of each send before its outcome. The order and sizes of the sends come
//! from the scenario's seed, and their times from the [`Stamp`]s in the messages that arrive. A
//! message that never arrives is assumed to have been sent at its planned time. Events wait for the
//! next send's stamp, which bounds how long this send took.

use std::collections::VecDeque;
use std::iter::Peekable;
use std::ops::Range;

use super::stamp::Stamp;
use hawser_sim::checker::{Checker, Seen};
use hawser_sim::payload::Payloads;
use hawser_sim::scenario::{Change, End, Scenario, StreamRef};
use hawser_sim::time::{Nanos, SECOND};
use hawser_sim::traffic::Traffic;

/// The most events that wait for a stamp. Beyond that, the planned send times are used.
const MOST_WAITING: usize = 1 << 16;
/// The assumed duration of a send when no later stamp bounds it.
const UNKNOWN: Nanos = SECOND;

/// Sits between a crane and its checker, and inserts the sends. Times are on the console's clock.
#[derive(Debug)]
pub struct InferredSendLog {
    /// The ends that send and receive the stream, as the scenario's faults name them.
    source: End,
    sink: End,
    payloads: Payloads,
    traffic: Peekable<Traffic>,
    /// How many sends the checker has been told of, and the time of the last.
    told: (u64, Nanos),
    /// Planned incidents of the sender's process that the checker has not been given yet.
    incidents: VecDeque<(Nanos, Change)>,
    waiting: VecDeque<(Nanos, Event)>,
    /// The payloads of the deliveries that wait, without their stamps.
    bytes: Vec<u8>,
    batch: Option<Batch>,
}

#[derive(Debug)]
enum Event {
    Delivered { epoch: u64, seq: u64, position: Range<usize>, valid_until: Nanos },
    Other(Seen<'static>),
    Receiver(Change),
}

/// The messages of one send that have arrived so far.
#[derive(Debug)]
struct Batch {
    at: Nanos,
    indices: Range<u64>,
    /// How many of the waiting events came up to its last delivery.
    events: usize,
}

impl InferredSendLog {
    /// For `stream`, whose sender will go through `incidents`.
    pub fn new(
        scenario: &Scenario,
        stream: StreamRef,
        incidents: VecDeque<(Nanos, Change)>,
    ) -> Self {
        let spec = scenario.stream(stream);
        Self {
            source: spec.source(),
            sink: spec.sink(),
            payloads: Payloads::new(scenario, stream),
            traffic: Traffic::new(scenario, stream).peekable(),
            told: (0, 0),
            incidents,
            waiting: VecDeque::new(),
            bytes: Vec::new(),
            batch: None,
        }
    }

    /// The crane was handed something, at a time that is right to within `clock_error`.
    pub fn got(&mut self, checker: &mut Checker, at: Nanos, clock_error: Nanos, seen: Seen<'_>) {
        let other = match seen {
            Seen::Delivered { epoch, seq, payload, valid_until } => {
                let position = self.keep(checker, clock_error, payload);
                return self.wait(
                    checker,
                    at,
                    Event::Delivered { epoch, seq, position, valid_until },
                );
            }
            Seen::Lost { epoch, seqs } => Seen::Lost { epoch, seqs },
            Seen::Late { epoch, seq } => Seen::Late { epoch, seq },
            Seen::NewEpoch { epoch } => Seen::NewEpoch { epoch },
            Seen::EpochEnded { epoch, next } => Seen::EpochEnded { epoch, next },
            Seen::LinkDown => Seen::LinkDown,
            Seen::LinkUp => Seen::LinkUp,
        };
        self.wait(checker, at, Event::Other(other));
    }

    /// Something is about to be done to a process on this host. The sender's incidents are already
    /// known from the plan.
    pub fn incident(&mut self, checker: &mut Checker, at: Nanos, end: End, change: Change) {
        if end == self.sink {
            self.wait(checker, at, Event::Receiver(change));
        }
    }

    /// The sender's host has been destroyed, at a time that no plan can give. It ran until `alive_at`, and until the
    /// last send that came. The stamps that follow are its spare's, and say nothing of its own sends.
    pub fn sender_was_lost(&mut self, checker: &mut Checker, alive_at: Nanos) {
        let last_send = self.batch.as_ref().map_or(self.told.1, |batch| batch.at);
        for change in [Change::Kill, Change::Restart] {
            checker.incident(alive_at.max(last_send + 1), self.source, change);
        }
        self.close_batch(checker, |at| at + UNKNOWN);
    }

    /// Stops waiting for stamps: gives the checker every send planned by `at`, and every waiting
    /// event.
    pub fn catch_up(&mut self, checker: &mut Checker, at: Nanos) {
        self.close_batch(checker, |at| at + UNKNOWN);
        while self.traffic.peek().is_some_and(|message| message.at <= at) {
            self.tell_send(checker, |planned| planned);
            checker.send_returned(self.told.1 + UNKNOWN);
        }
        self.tell_events(checker, self.waiting.len());
        self.tell_incidents(checker, at);
        self.bytes.clear();
    }

    /// Whether the checker has been told of the last send.
    pub fn is_complete(&mut self) -> bool {
        self.traffic.peek().is_none()
    }

    /// Stores a payload, reads its stamp, and returns its position in `bytes`.
    fn keep(&mut self, checker: &mut Checker, clock_error: Nanos, payload: &[u8]) -> Range<usize> {
        let mut start = self.bytes.len();
        self.bytes.extend_from_slice(payload);
        let next = self.batch.as_ref().map_or(self.told.0, |batch| batch.indices.end);
        let stamped = Stamp::remove(&self.payloads, &mut self.bytes[start..]);
        if let Some((index, stamp)) = stamped.filter(|&(index, _)| index >= next) {
            if self.batch.as_ref().is_some_and(|batch| batch.at != stamp.at) {
                self.close_batch(checker, |at| stamp.bounds(at) + clock_error);
                if !self.waiting.iter().any(|(_, event)| matches!(event, Event::Delivered { .. })) {
                    self.bytes.drain(..std::mem::take(&mut start));
                }
            }
            let first = self.batch.as_ref().map_or(index, |batch| batch.indices.start);
            let events = self.waiting.len() + 1;
            self.batch = Some(Batch { at: stamp.at, indices: first..index + 1, events });
        }
        start..self.bytes.len()
    }

    fn wait(&mut self, checker: &mut Checker, at: Nanos, event: Event) {
        self.waiting.push_back((at, event));
        if self.waiting.len() >= MOST_WAITING {
            self.catch_up(checker, at);
        }
    }

    /// Tells the checker of everything up to the batch's last delivery. `by` gives the latest that a
    /// send can have returned, from when it began.
    fn close_batch(&mut self, checker: &mut Checker, by: impl FnOnce(Nanos) -> Nanos) {
        let Some(Batch { at, indices, events }) = self.batch.take() else { return };
        while self.told.0 < indices.start && self.tell_send(checker, |planned| planned.min(at)) {
            checker.send_returned(self.told.1);
        }
        while self.told.0 < indices.end && self.tell_send(checker, |_| at) {}
        checker.send_returned(by(at));
        self.tell_events(checker, events);
    }

    /// Tells the checker of the next send, if there is one. `time` is given its planned time.
    fn tell_send(&mut self, checker: &mut Checker, time: impl FnOnce(Nanos) -> Nanos) -> bool {
        let Some(message) = self.traffic.next() else { return false };
        self.told = (self.told.0 + 1, time(message.at).max(self.told.1));
        checker.sent(self.told.1, message.len);
        true
    }

    fn tell_events(&mut self, checker: &mut Checker, count: usize) {
        for _ in 0..count {
            let Some((at, event)) = self.waiting.pop_front() else { return };
            self.tell_incidents(checker, at);
            match event {
                Event::Delivered { epoch, seq, position, valid_until } => {
                    let payload = &self.bytes[position];
                    checker.got(at, Seen::Delivered { epoch, seq, payload, valid_until });
                }
                Event::Other(seen) => checker.got(at, seen),
                Event::Receiver(change) => checker.incident(at, self.sink, change),
            }
        }
    }

    fn tell_incidents(&mut self, checker: &mut Checker, until: Nanos) {
        while let Some((at, change)) = self.incidents.pop_front_if(|next| next.0 <= until) {
            checker.incident(at, self.source, change);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hawser_sim::checker::{Offence, Verdict};
    use hawser_sim::scenario::Overrides;
    use hawser_sim::time::MILLI;

    /// What becomes of message 1,000. All the others take 20 ms.
    #[derive(Clone, Copy, PartialEq)]
    enum Fate {
        Takes(Nanos),
        /// It takes 70 ms, of which the console's own send call takes 50.
        StalledInSend,
        Flipped(usize),
        Lost,
        Vanishes,
    }

    fn play(fate: Fate) -> Verdict {
        let short = Overrides { seconds: Some(1.0), ..Overrides::default() };
        let scenario = crate::lab::demo::plan().scenario.with(short).unwrap();
        let (mut checker, payloads) = (Checker::new(&scenario, 0), Payloads::new(&scenario, 0));
        let mut sends = InferredSendLog::new(&scenario, 0.into(), VecDeque::new());
        sends.got(&mut checker, 0, 0, Seen::NewEpoch { epoch: 1 });
        let mut stamp = Stamp::default();
        for (seq, message) in (0..).zip(Traffic::new(&scenario, 0)) {
            let fate = if seq == 1_000 { fate } else { Fate::Takes(20 * MILLI) };
            let mut payload = vec![0; message.len];
            payloads.fill(seq, &mut payload);
            stamp.at = (message.at + 3 * MILLI).max(stamp.previous_by);
            stamp.apply(seq, &mut payload);
            let (call, delay) = match fate {
                Fate::Takes(delay) => (1_000, delay),
                Fate::StalledInSend => (50 * MILLI, 70 * MILLI),
                _ => (1_000, 20 * MILLI),
            };
            stamp.returned(stamp.at + call);
            if let Fate::Flipped(byte) = fate {
                payload[byte] ^= 1;
            }
            let valid_until = stamp.at + scenario.deadline();
            let seen = match fate {
                Fate::Vanishes => continue,
                Fate::Lost => Seen::Lost { epoch: 1, seqs: seq..seq + 1 },
                _ => Seen::Delivered { epoch: 1, seq, payload: &payload, valid_until },
            };
            sends.got(&mut checker, stamp.at + delay, MILLI / 10, seen);
        }
        sends.catch_up(&mut checker, scenario.end());
        checker.finish(scenario.end())
    }

    fn findings(fate: Fate) -> (u64, Vec<Offence>) {
        let verdict = play(fate);
        (verdict.missed, verdict.offences.into_keys().collect())
    }

    #[test]
    fn delays_count_from_the_stamps_and_not_from_the_plan() {
        let verdict = play(Fate::Takes(20 * MILLI));
        assert_eq!((verdict.missed, verdict.breaches()), (0, 0));
        assert_eq!(verdict.delays.quantile(1.0), 20 * MILLI);
    }

    #[test]
    fn a_miss_that_is_no_breach_is_only_counted() {
        assert_eq!(findings(Fate::Lost), (1, vec![]));
        assert_eq!(findings(Fate::StalledInSend), (1, vec![]));
        assert_eq!(findings(Fate::Takes(60 * MILLI + MILLI / 20)), (1, vec![]));
    }

    #[test]
    fn breaches_are_found_from_another_host() {
        assert_eq!(findings(Fate::Takes(61 * MILLI)), (1, vec![Offence::SilentlyLate]));
        assert_eq!(findings(Fate::Vanishes), (1, vec![Offence::Missing]));
        for byte in 0..32 {
            assert_eq!(findings(Fate::Flipped(byte)), (1, vec![Offence::WrongBytes]), "{byte}");
        }
    }
}
