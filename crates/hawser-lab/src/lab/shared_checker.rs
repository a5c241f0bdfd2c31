//! A stream's checker, shared by the threads of the host that runs its crane.

use std::ops::Range;
use std::sync::{Mutex, MutexGuard};

use super::cluster::inferred_sends::InferredSendLog;
use super::cluster::probe::Peer;
use super::run_state::RunState;
use hawser_sim::checker::{Checker, Listing, Seen, Verdict};
use hawser_sim::scenario::{Change, End};
use hawser_sim::time::Nanos;

/// A checker behind a lock. Times are on the host's monotonic clock.
#[derive(Debug)]
pub struct SharedChecker<'a>(Mutex<LockedChecker<'a>>);

/// The locked state of a [`SharedChecker`].
#[derive(Debug)]
pub struct LockedChecker<'a> {
    checker: Checker,
    run_state: &'a RunState,
    /// Present if the stream's console is on another host. The checker then uses that host's clock.
    remote: Option<(InferredSendLog, &'a Peer)>,
    /// The host that sends the stream's second epoch, if the first is to be destroyed.
    spare: Option<&'a Peer>,
    has_had_epoch: bool,
}

impl<'a> SharedChecker<'a> {
    /// `remote` is for a stream whose console is on another host.
    pub fn new(
        checker: Checker,
        run_state: &'a RunState,
        remote: Option<(InferredSendLog, &'a Peer)>,
    ) -> Self {
        Self(Mutex::new(LockedChecker {
            checker,
            run_state,
            remote,
            spare: None,
            has_had_epoch: false,
        }))
    }

    /// Says that the console's host will be destroyed, and that its `spare` is on another.
    pub fn with_spare(self, spare: Option<&'a Peer>) -> Self {
        self.lock().spare = spare;
        self
    }

    /// Locks the checker.
    pub fn lock(&self) -> MutexGuard<'_, LockedChecker<'a>> {
        self.0.lock().expect("no thread panics while it holds the checker")
    }

    /// Ends the run, and returns the verdict, with the listing if one was kept.
    pub fn finish(self, at: Nanos) -> (Verdict, Option<Listing>) {
        let mut locked = self.0.into_inner().expect("no thread panics while it holds the checker");
        let at = locked.catch_up(at);
        locked.checker.finish_with_listing(at)
    }
}

impl LockedChecker<'_> {
    /// The console, which is on this host, sent messages of these sizes in a call that took `times`.
    pub fn sent(&mut self, times: Range<Nanos>, sizes: impl Iterator<Item = usize>) {
        let (at, by) = (self.elapsed(times.start), self.elapsed(times.end));
        for len in sizes {
            self.checker.sent(at, len);
        }
        self.checker.send_returned(by);
    }

    /// The console was told that `count` of its sends had failed.
    pub fn refused(&mut self, at: Nanos, count: u64) {
        self.checker.refused(self.elapsed(at), count);
    }

    /// See [`Checker::count_as_missed`].
    pub fn count_as_missed(&mut self, epoch: u64, seqs: Range<u64>) {
        self.checker.count_as_missed(epoch, seqs);
    }

    /// The crane was handed something.
    pub fn got(&mut self, at: Nanos, mut seen: Seen<'_>) {
        if matches!(seen, Seen::NewEpoch { .. })
            && std::mem::replace(&mut self.has_had_epoch, true)
            && let (Some((sends, peer)), Some(spare)) = (&mut self.remote, self.spare.take())
        {
            sends.sender_was_lost(&mut self.checker, std::mem::replace(peer, spare).last_answer());
        }
        let at = self.elapsed(at);
        if let Seen::Delivered { valid_until, .. } = &mut seen {
            *valid_until = self.elapsed(*valid_until);
        }
        match &mut self.remote {
            None => self.checker.got(at, seen),
            Some((sends, peer)) => sends.got(&mut self.checker, at, peer.clock_error(), seen),
        }
    }

    /// This host is about to do something to the process that holds one of the stream's ends.
    pub fn incident(&mut self, at: Nanos, end: End, change: Change) {
        let at = self.elapsed(at);
        match &mut self.remote {
            None => self.checker.incident(at, end, change),
            Some((sends, _)) => sends.incident(&mut self.checker, at, end, change),
        }
    }

    /// Whether every message is accounted for. Ask only after the scenario's end.
    pub fn is_settled(&mut self, at: Nanos) -> bool {
        self.catch_up(at);
        self.remote.as_mut().is_none_or(|(sends, _)| sends.is_complete())
            && self.checker.is_settled()
    }

    /// Returns the checker's time.
    fn catch_up(&mut self, at: Nanos) -> Nanos {
        let at = self.elapsed(at);
        if let Some((sends, _)) = &mut self.remote {
            sends.catch_up(&mut self.checker, at);
        }
        at
    }

    /// Converts the host's `time` to the checker's; zero before the start. The console may start
    /// before this host does, so add the clock offset before subtracting the origin.
    fn elapsed(&self, time: Nanos) -> Nanos {
        let ahead = self.remote.as_ref().map_or(0, |(_, peer)| peer.ahead());
        let origin = self.run_state.origin.get();
        origin.map_or(0, |&origin| time.saturating_add_signed(ahead).saturating_sub(origin))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::lab::cluster::stamp::Stamp;
    use hawser_sim::payload::Payloads;
    use hawser_sim::scenario::Overrides;
    use hawser_sim::time::{MILLI, SECOND};
    use hawser_sim::traffic::Traffic;

    #[test]
    fn delays_are_true_whichever_host_starts_first() {
        let short = Overrides { seconds: Some(0.5), ..Overrides::default() };
        let scenario = crate::lab::demo::plan().scenario.with(short).unwrap();
        let (origin, payloads) = (9 * SECOND, Payloads::new(&scenario, 0));
        for ahead in [-70 * MILLI as i64, 70 * MILLI as i64] {
            let (run_state, centre) = (RunState::default(), Peer::ahead_by(ahead));
            run_state.origin.set(origin).unwrap();
            let remote = (InferredSendLog::new(&scenario, 0.into(), [].into()), &centre);
            let checker = SharedChecker::new(Checker::new(&scenario, 0), &run_state, Some(remote));
            checker.lock().got(0, Seen::NewEpoch { epoch: 1 });
            for (seq, message) in (0..).zip(Traffic::new(&scenario, 0)) {
                let payload = &mut vec![0; message.len];
                payloads.fill(seq, payload);
                Stamp { at: message.at, previous_by: message.at, slowest_us: 0 }
                    .apply(seq, payload);
                let sent = (origin + message.at).saturating_sub_signed(ahead);
                let valid_until = sent + scenario.deadline();
                let seen = Seen::Delivered { epoch: 1, seq, payload, valid_until };
                checker.lock().got(sent + 8 * MILLI, seen);
            }
            let (verdict, _) = checker.finish(origin + SECOND);
            assert_eq!((verdict.missed, verdict.breaches()), (0, 0));
            assert_eq!([0.001, 1.0].map(|share| verdict.delays.quantile(share)), [8 * MILLI; 2]);
        }
    }
}
