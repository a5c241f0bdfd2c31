//! When the commands that a crane has obeyed were given, at the latest.

use hawser_wire::Time;
use hawser_wire::format::handshake::{Release, ReleaseId};

/// The last release is kept apart, since its console knows better than the crane whether its own take came later.
pub struct Obeyed {
    others_by: Time,
    release: (ReleaseId, Time),
}

impl Obeyed {
    /// What an earlier process has obeyed counts from this one's start.
    pub fn new(started: Time) -> Self {
        Self { others_by: started, release: Default::default() }
    }

    /// For a take or a takeover.
    pub fn note_take(&mut self, now: Time) {
        self.others_by = now;
    }

    pub fn note_release(&mut self, now: Time, Release { id, age, .. }: Release) {
        let (_, earlier) = std::mem::replace(&mut self.release, (id, now - age));
        self.others_by = self.others_by.max(earlier);
    }

    /// Whether this is the last release.
    pub fn has_release(&self, id: ReleaseId) -> bool {
        self.release.0 == id
    }

    /// No command was given after this time, apart from this release.
    pub fn given_by(&self, apart_from: ReleaseId) -> Time {
        match self.release {
            (id, _) if id == apart_from && id != ReleaseId::default() => self.others_by,
            (_, given_by) => self.others_by.max(given_by),
        }
    }
}
