//! What a schedule is up against: the traffic, the deadline and the paths.

use serde::{Deserialize, Serialize};

use crate::{Loss, Traffic};

/// One stream and its paths.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct World {
    /// What the application sends.
    pub traffic: Traffic,
    /// The deadline less the receiver's guard.
    pub budget_ms: f64,
    /// The paths, quickest first.
    pub paths: Vec<Path>,
}

/// Two hops with a relay between them. Only the far hop loses and jitters.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Path {
    /// The rate of the near hop, to which the sender paces.
    pub mbit: f64,
    /// The rate of the far hop, if it differs.
    pub far_mbit: Option<f64>,
    /// The least one-way delay of both hops together.
    pub delay_ms: f64,
    /// Uniform extra delay up to this; order is kept.
    pub jitter_ms: f64,
    /// How the far hop loses.
    pub loss: Loss,
}

impl World {
    /// The case that matters most: a console whose fibre is cut, on 5G and microwave.
    pub fn radios(loss: Loss) -> Self {
        let radio =
            |mbit, delay_ms, jitter_ms| Path { mbit, far_mbit: None, delay_ms, jitter_ms, loss };
        Self {
            traffic: Traffic::CONSOLE,
            budget_ms: 58.0,
            paths: vec![radio(40.0, 25.0, 2.0), radio(30.0, 40.0, 1.0)],
        }
    }

    /// The greatest age at which a symbol sent on `path` can still arrive in time.
    pub fn horizon_ms(&self, path: &Path) -> f64 {
        self.budget_ms - path.delay_ms
    }
}

/// How long `bytes` take at `mbit`.
pub(crate) fn airtime_ms(bytes: usize, mbit: f64) -> f64 {
    bytes as f64 * 8.0 / (mbit * 1000.0)
}
