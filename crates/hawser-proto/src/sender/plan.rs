//! How much each path should carry, from the policy and the state of the paths.

use crate::{MAX_PATHS, PathState, Policy, Rate, Redundancy, Span};

/// Times the stream that is sent while every path works: enough that the others still carry half
/// as much again as the stream in the moment after any one is cut.
const EVERYDAY_LOAD: f64 = 2.55;
/// Times the stream that the survivors of a cut carry between them.
const COVERING_LOAD: f64 = 2.6;

/// What the plan needs to know of a path.
#[derive(Clone, Copy, Debug)]
pub struct Outlook {
    pub state: PathState,
    pub rate: Rate,
    pub delay: Span,
}

/// One path's part in the plan.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Duty {
    /// Its bytes for each byte of sources.
    pub load: f64,
    /// It may be a source's only way.
    pub trusted: bool,
    pub delay: Span,
    /// The oldest that a symbol may be and still arrive in time this way.
    pub horizon: Span,
}

/// `budget` is the deadline less its guard.
pub fn plan(redundancy: Redundancy, budget: Span, paths: &[Outlook]) -> [Duty; MAX_PATHS] {
    let rates = |state: PathState| {
        paths.iter().filter(move |path| path.state == state).map(|path| path.rate.0 as f64)
    };
    let working = rates(PathState::Working).count();
    let (load, among) = if working == 0 {
        // Silence means the worst: protect as if the biggest path were cut.
        let (sum, most) =
            (rates(PathState::Silent).sum::<f64>(), rates(PathState::Silent).fold(0.0, f64::max));
        (COVERING_LOAD, if sum > most { sum - most } else { sum })
    } else if working >= 3 {
        (EVERYDAY_LOAD, rates(PathState::Working).sum())
    } else {
        (COVERING_LOAD, rates(PathState::Working).sum())
    };
    let load = redundancy.budget.map_or(load, |budget| load.min(budget / 1.1));
    let mut duties = [Duty::default(); MAX_PATHS];
    for (duty, path) in duties.iter_mut().zip(paths) {
        let load = match (redundancy.policy, path.state) {
            (Policy::Copies, _) => 1.0,
            (_, PathState::GivenUp) => 0.0,
            _ => load * path.rate.0 as f64 / among,
        };
        let trusted =
            path.state == PathState::Working || (working == 0 && path.state == PathState::Silent);
        // A path that seems too slow may only be so by the clock bound; leave it something to send.
        let horizon = (budget - path.delay).max(budget / 8);
        *duty = Duty { load, trusted, delay: path.delay, horizon };
    }
    duties
}
