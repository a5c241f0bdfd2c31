//! Which changes of a path are worth a line in the log.

use std::net::SocketAddr;

use hawser_proto::{PathVitals, TimeDelta};

/// A burst of loss or a stall ends sooner, and the paths of a new session have all been heard by then.
const LASTS: TimeDelta = TimeDelta::from_millis(500);
/// So many looks in a row must agree too, since a stall of this end makes one of them long.
const LOOKS: u32 = 3;

/// A lasting change of one path, while the peer was heard on any.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PathChange {
    /// It has stopped working, in one direction or both.
    Down,
    /// It works again.
    Up,
    /// It works through another relay than it last did.
    Relay {
        /// The one that it has left.
        from: SocketAddr,
        /// The one in use.
        to: SocketAddr,
    },
}

#[derive(Clone, Default)]
pub(super) struct PathWatch {
    pub last: PathVitals,
    /// What was last told.
    is_down: bool,
    relay: Option<SocketAddr>,
    /// For how long, and at how many looks, that has been wrong.
    contradicted: (TimeDelta, u32),
}

impl PathWatch {
    /// Looks at `last`, which is the state after a step of this length.
    pub fn look(
        &mut self,
        length: TimeDelta,
        peer_is_heard: bool,
        mut tell: impl FnMut(PathChange),
    ) {
        let PathVitals { works, relay, .. } = self.last;
        let relay = relay.filter(|_| works);
        self.relay = self.relay.or(relay);
        let moved = self.relay.zip(relay).filter(|(from, to)| from != to);
        let has_flipped = works == self.is_down;
        self.contradicted = match self.contradicted {
            _ if !peer_is_heard || !(has_flipped || moved.is_some()) => Default::default(),
            (_, 0) => (TimeDelta::ZERO, 1),
            (age, looks) => (age + length, looks + 1),
        };
        if self.contradicted.0 < LASTS || self.contradicted.1 < LOOKS {
            return;
        }
        (self.is_down, self.relay) = (!works, relay.or(self.relay));
        self.contradicted = Default::default();
        if let Some((from, to)) = moved {
            tell(PathChange::Relay { from, to });
        }
        if has_flipped {
            tell(if works { PathChange::Up } else { PathChange::Down });
        }
    }

    pub fn is_down(&self) -> bool {
        self.is_down
    }
}
