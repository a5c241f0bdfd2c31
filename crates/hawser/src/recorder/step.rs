//! A connection's last seconds, as a row of small steps.

use hawser_proto::{Flow, TimeDelta, Vitals};
use serde::{Deserialize, Serialize};

use super::period::Period;

/// The steps of one connection, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trace {
    /// What concerns the whole connection.
    pub steps: Vec<Step>,
    /// For each path, one for each step.
    pub paths: Vec<Vec<PathStep>>,
}

/// Declares a step's counts, which saturate, and are left out of JSON while they are zero.
macro_rules! step {
    ($(#[$doc:meta] $field:ident: $kind:ty,)*) => {
        /// What happened between two looks at a connection.
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
        #[serde(default)]
        pub struct Step {
            $(#[$doc] #[serde(skip_serializing_if = "is_zero")] pub $field: $kind,)*
        }

        impl Step {
            pub(super) fn merge(&mut self, next: Self) {
                $(self.$field = self.$field.saturating_add(next.$field);)*
            }
        }
    };
}

step! {
    /// Its length.
    ms: u32,
    /// For how long this end's thread did not serve the connection, although it was due.
    stalled_ms: u32,
    /// A silence of the peer that ended in it.
    unheard_ms: u32,
    /// The part of that from which no packet came afterwards, either.
    absent_ms: u32,
    /// By how much the peer's answer to this end's packets became more overdue, while this end sent messages.
    unanswered_ms: u32,
    /// Its length, if the link was down, or a stream had no path, at its end.
    down_ms: u32,
    /// The peer's messages that were delivered.
    received: u16,
    /// Those that were reported as lost, or that the application did not get in time.
    lost: u16,
    /// Those of them that the peer seems to have shed.
    peer_shed: u16,
    /// This end's messages.
    sent: u16,
    /// Those that it shed.
    shed: u16,
    /// Earlier ones that are now known to be lost, or will never be confirmed.
    sent_lost: u16,
    /// Messages that this end gave up, because it was overloaded.
    paused: u16,
    /// 1 if the peer said that its thread was full.
    peer_full: u8,
    /// 1 if a switchboard at either end did not hear its other side.
    upstream_down: u8,
}

/// One path's part of a step, indexed by [`Direction`](crate::Direction).
pub type PathStep = [Packets; 2];

/// One direction of a path in one step.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "[u16; 3]", into = "[u16; 3]")]
pub struct Packets {
    /// Those that arrived.
    pub arrived: u16,
    /// Those that were found to be missing, because later ones arrived.
    pub missing: u16,
    /// The one-way delay at its end, if any arrived.
    pub delay_ms: u16,
}

impl Step {
    pub(super) fn between(
        last: &Vitals,
        now: &Vitals,
        sums: &[Period; 2],
        length: TimeDelta,
    ) -> Self {
        let ([sent, received], count) = (sums, |count| increase(0, count));
        let unanswered = (now.unanswered - last.unanswered).min(length);
        Self {
            ms: millis(length),
            unheard_ms: millis(now.silences.unheard - last.silences.unheard),
            absent_ms: millis(now.silences.absent - last.silences.absent),
            unanswered_ms: if sent.sent > 0 || !now.has_path { millis(unanswered) } else { 0 },
            received: count(received.taken()),
            lost: count(received.missed()),
            peer_shed: count(received.lost.saturating_sub(received.given_up)),
            sent: count(sent.sent),
            shed: count(sent.shed),
            sent_lost: count(sent.lost),
            paused: count(sent.paused.saturating_add(received.paused)),
            upstream_down: now.is_upstream_down.into(),
            peer_full: now.peer_is_full.into(),
            ..Self::default()
        }
    }

    pub(super) fn has_losses(&self) -> bool {
        self.lost > 0 || self.shed > 0 || self.sent_lost > 0
    }
}

impl Packets {
    pub(super) fn between(earlier: Flow, now: Flow) -> Self {
        let arrived = increase(earlier.arrived, now.arrived);
        let delay_ms = if arrived > 0 { increase(0, millis(now.delay).into()) } else { 0 };
        Self { arrived, missing: increase(earlier.missing, now.missing), delay_ms }
    }

    pub(super) fn merged(self, next: Self) -> Self {
        Self {
            arrived: self.arrived.saturating_add(next.arrived),
            missing: self.missing.saturating_add(next.missing),
            delay_ms: self.delay_ms.max(next.delay_ms),
        }
    }
}

impl From<[u16; 3]> for Packets {
    fn from([arrived, missing, delay_ms]: [u16; 3]) -> Self {
        Self { arrived, missing, delay_ms }
    }
}

impl From<Packets> for [u16; 3] {
    fn from(Packets { arrived, missing, delay_ms }: Packets) -> Self {
        [arrived, missing, delay_ms]
    }
}

pub(super) fn increase(earlier: u64, now: u64) -> u16 {
    now.saturating_sub(earlier).try_into().unwrap_or(u16::MAX)
}

/// Rounded to the nearest.
pub(super) fn millis(span: TimeDelta) -> u32 {
    (span.as_micros().saturating_add(500) / 1_000).try_into().unwrap_or(u32::MAX)
}

fn is_zero<T: Default + PartialEq>(count: &T) -> bool {
    *count == T::default()
}
