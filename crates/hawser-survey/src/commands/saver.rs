//! Saves a survey while it runs, so that a kill or a power cut leaves a recording.

use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::Scope;

use crate::{Findings, Prober};

const FIRST_AT_S: u32 = 15;
/// Each save works through the whole survey, so they get rarer: this far apart, plus a twentieth of the time so far.
const LEAST_EVERY_S: u32 = 5;

/// Hands the findings to a thread of its own, since the probes must not wait for the disk.
pub struct Saver {
    findings: SyncSender<Findings>,
    next_at_s: u32,
}

impl Saver {
    pub fn start<'a>(scope: &'a Scope<'a, '_>, save: impl Fn(Findings) + Send + 'a) -> Self {
        let (findings, taken) = sync_channel(0);
        scope.spawn(move || taken.into_iter().for_each(save));
        Self { findings, next_at_s: FIRST_AT_S }
    }

    /// A save that is due while the last is still under way is left out.
    pub fn poll(&mut self, prober: &Prober, seconds: u32) {
        if seconds >= self.next_at_s {
            self.next_at_s = seconds + LEAST_EVERY_S + seconds / 20;
            if let Some(findings) = prober.salvage("`probe` was killed, or is still running") {
                self.findings.try_send(findings).ok();
            }
        }
    }
}
