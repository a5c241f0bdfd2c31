//! Measures a site's links, and tells whether they will carry given traffic. `docs/survey.md` is its manual.
//!
//! A [`Prober`] at the crane and a [`Listener`] at the centre send each other the same probes. Neither does I/O. The
//! prober fetches what the listener has seen, and makes a [`Recording`] of both. The verdict comes from playing that in
//! the simulator.

mod arrivals;
mod capacity;
mod clocks;
pub mod commands;
mod floor;
mod listener;
mod losses;
mod measure;
mod prober;
mod probes;
mod recording;
mod trace;
#[cfg(feature = "judge")]
pub mod verdict;
mod wire;

pub use self::listener::Listener;
pub use self::measure::Findings;
pub use self::prober::{Plan, Prober};
pub use self::recording::{Dip, Direction, Path, Recording, Runs, SharedFades};
pub use self::wire::Key;

/// Microseconds since the start of a survey, on one host's clock.
type Micros = u32;

const MILLI: Micros = 1_000;
const SECOND: Micros = 1_000_000;
/// The longest survey, in seconds. [`Micros`] lasts eleven minutes longer.
const MOST_SECONDS: u32 = 3_600;
const MOST_PATHS: usize = 8;
/// Either end gives up after so long without a word from the other.
const SILENCE: Micros = 60 * SECOND;

/// The value that `share` of the others do not exceed, or zero if there are none.
fn quantile(values: impl IntoIterator<Item = f64>, share: f64) -> f64 {
    let mut values = Vec::from_iter(values);
    let Some(last) = values.len().checked_sub(1) else { return 0.0 };
    *values.select_nth_unstable_by((last as f64 * share).round() as usize, f64::total_cmp).1
}

/// Rounds down to a tenth.
fn tenths(value: f64) -> f64 {
    (value * 10.0).floor() / 10.0
}
