//! A stream's judge, as the threads of the host that holds its crane share it.

use std::sync::{Mutex, MutexGuard};

use super::hearsay::Hearsay;
use super::probe::Peer;
use crate::judge::{Judge, Seen, Verdict};
use crate::scenario::{Change, End};
use crate::time::Nanos;

/// Takes evidence on one stream. Times are the scenario's, on this host's clock.
#[derive(Debug)]
pub struct Witness<'a>(Mutex<Evidence<'a>>);

/// A [`Witness`] that is one thread's for the moment.
#[derive(Debug)]
pub struct Evidence<'a> {
    /// A console on this host tells it of the sends directly.
    pub judge: Judge,
    /// Otherwise this does, and the judge keeps the clock of that other host.
    afar: Option<(Hearsay, &'a Peer)>,
}

impl<'a> Witness<'a> {
    /// `afar` is for a stream whose console is on another host.
    pub fn new(judge: Judge, afar: Option<(Hearsay, &'a Peer)>) -> Self {
        Self(Mutex::new(Evidence { judge, afar }))
    }

    /// Waits for this thread's turn.
    pub fn lock(&self) -> MutexGuard<'_, Evidence<'a>> {
        self.0.lock().expect("no thread panics while it judges")
    }

    /// Closes the books.
    pub fn finish(self, at: Nanos) -> Verdict {
        let mut evidence = self.0.into_inner().expect("no thread panics while it judges");
        evidence.catch_up(at);
        evidence.judge.finish(at)
    }
}

impl Evidence<'_> {
    /// The crane was handed something.
    pub fn got(&mut self, at: Nanos, mut seen: Seen<'_>) {
        let Some((hearsay, centre)) = &mut self.afar else { return self.judge.got(at, seen) };
        let (ahead, error) = (centre.ahead(), centre.clock_error());
        if let Seen::Delivered { valid_until, .. } = &mut seen {
            *valid_until = valid_until.saturating_add_signed(ahead);
        }
        hearsay.got(&mut self.judge, at.saturating_add_signed(ahead), error, seen);
    }

    /// This host is about to do something to the process that holds one of the stream's ends.
    pub fn incident(&mut self, at: Nanos, end: End, change: Change) {
        match &mut self.afar {
            None => self.judge.incident(at, end, change),
            Some((hearsay, centre)) => {
                hearsay.incident(&mut self.judge, at.saturating_add_signed(centre.ahead()), change);
            }
        }
    }

    /// Whether every message is accounted for. Ask only once the last has been sent.
    pub fn is_settled(&mut self, at: Nanos) -> bool {
        self.catch_up(at);
        self.judge.is_settled()
    }

    fn catch_up(&mut self, at: Nanos) {
        if let Some((hearsay, centre)) = &mut self.afar {
            hearsay.catch_up(&mut self.judge, at.saturating_add_signed(centre.ahead()));
        }
    }
}
