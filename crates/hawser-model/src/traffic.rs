//! The application's messages, and the symbols that they become.

use fastrand::Rng;
use serde::{Deserialize, Serialize};

const CAMERAS: usize = 4;
const FRAME_GAP_MS: f64 = 1000.0 / 60.0 / CAMERAS as f64;
const FULL_BYTES: usize = 1200;
const CONTROL_BYTES: usize = 96;
const KEYFRAME_TIMES: f64 = 3.0;
/// What a further message in a packed symbol costs: its length and its send time.
const PACKING_BYTES: usize = 4;

/// What the application sends, as the scenarios describe it.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields, rename_all = "snake_case")]
pub enum Traffic {
    /// A tenth is evenly spaced control; the rest, four cameras' frames, each sent back to back.
    Console {
        /// Mean messages a second.
        pps: f64,
        /// How often each camera sends a frame of three times the usual size.
        keyframe_every_s: Option<f64>,
    },
    /// Evenly spaced messages of one size.
    Steady {
        /// Messages a second.
        pps: f64,
        /// The size of each.
        bytes: usize,
    },
}

/// One message, or several packed together.
#[derive(Clone, Copy)]
pub(crate) struct Symbol {
    /// When its oldest message was sent; ages and the deadline count from here.
    pub born: f64,
    /// When the scheduler gets it.
    pub sealed: f64,
    pub bytes: usize,
    pub messages: usize,
}

impl Traffic {
    /// A crane's console, without keyframes.
    pub const CONSOLE: Self = Self::Console { pps: 2000.0, keyframe_every_s: None };

    /// The messages of the first `span_ms`, one to a symbol.
    pub(crate) fn messages(self, span_ms: f64, rng: &mut Rng) -> Vec<Symbol> {
        let message = |born, bytes| Symbol { born, sealed: born, bytes, messages: 1 };
        let mut ticks = |gap: f64| {
            let phase = rng.f64();
            (0..(span_ms / gap) as usize).map(move |i| (i as f64 + phase) * gap)
        };
        let (pps, keyframe_every_s) = match self {
            Self::Steady { pps, bytes } => {
                return ticks(1000.0 / pps).map(|at| message(at, bytes)).collect();
            }
            Self::Console { pps, keyframe_every_s } => (pps, keyframe_every_s),
        };
        let mut all: Vec<_> = ticks(10_000.0 / pps).map(|at| message(at, CONTROL_BYTES)).collect();
        let mean = 0.9 * pps * FRAME_GAP_MS / 1000.0;
        // An odd period makes the cameras take turns.
        let key_period = keyframe_every_s.map(|s| (s * 60.0) as usize | 1);
        for (frame, at) in ticks(FRAME_GAP_MS).enumerate() {
            let key = key_period.is_some_and(|period| frame % period == 0);
            let times = if key { KEYFRAME_TIMES } else { 1.0 };
            let count = (times * mean * (0.5 + rng.f64()) + rng.f64()) as usize;
            all.extend((1..count).map(|_| message(at, FULL_BYTES)));
            all.push(message(at, rng.usize(32..=FULL_BYTES)));
        }
        all.sort_by(|a, b| a.born.total_cmp(&b.born));
        all
    }
}

/// Holds each short message up to `hold_ms`, for those that follow to join it.
pub(crate) fn pack(messages: Vec<Symbol>, hold_ms: f64) -> Vec<Symbol> {
    let mut symbols: Vec<Symbol> = Vec::with_capacity(messages.len());
    for message in messages {
        if let Some(open) = symbols.last_mut().filter(|open| message.born < open.sealed) {
            let joined = open.bytes + PACKING_BYTES + message.bytes;
            if joined <= FULL_BYTES {
                open.bytes = joined;
                open.messages += 1;
                continue;
            }
            open.sealed = message.born;
        }
        let wait = if message.bytes < FULL_BYTES { hold_ms } else { 0.0 };
        symbols.push(Symbol { sealed: message.born + wait, ..message });
    }
    symbols
}
