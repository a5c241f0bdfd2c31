//! Coded repairs: which shapes suit a path's losses, and whether the sender or the relay makes them.
//!
//! A *dense* repair combines the whole encoding window. It repairs nothing until there are enough
//! to repair everything, so it suits short bursts. A *sparse* repair combines two or three symbols
//! of very different ages. It repairs one symbol at once, so it suits long fades.

use super::allocation::Share;
use super::estimate::{COVER_FAILURE, LOSSY, PathEstimate};
use super::planner::{Loads, Planner};
use super::protection::CHEAP_CAPACITY;

/// A repair ratio below this goes wholly on dense repairs: so few sparse ones would leave most symbols in none.
const MIN_SPARSE_RATIO: f64 = 0.1;
/// The relay is taken to make this many times the repairs that are counted. The count is noisy, and is a
/// share of all the sender's packets, which include control packets and the repeats of small symbols.
const RECODED_ALLOWANCE: f64 = 1.3;

/// How a path spends the ratio that is left after its copy of the stream.
#[derive(Clone, Copy, Debug)]
struct Profile {
    /// The least [`PathEstimate::window_to_burst`] that the row is for.
    from: f64,
    /// The share that goes on dense repairs. The rest goes on sparse ones.
    dense_share: f64,
    /// The other paths stagger their copies only while this path's repair ratio is below this.
    stagger_below: f64,
}

/// The figures are missed deadlines with the fibre cut, from `journal/decisions/what-goes-where.md`.
const PROFILES: [Profile; 4] = [
    // Fades of 2 ms: all dense misses 0.0013%, and all sparse 0.0070%.
    Profile { from: 12.0, dense_share: 1.0, stagger_below: f64::INFINITY },
    // Bursts of 20 packets: a third dense misses 0.0028%, and all sparse 0.0076%.
    Profile { from: 6.5, dense_share: 1.0 / 3.0, stagger_below: f64::INFINITY },
    // Fades of 5 ms: all sparse misses 0.020%, and all dense 0.024%.
    Profile { from: 4.5, dense_share: 0.0, stagger_below: f64::INFINITY },
    // Fades of 10 ms: all sparse misses 0.065%, and all dense 0.100%. Plain copies on the other
    // path miss 0.052%, and staggered ones 0.055%, because a fade also takes the older symbol.
    Profile { from: 0.0, dense_share: 0.0, stagger_below: 0.4 },
];

impl Profile {
    fn of(path: &PathEstimate) -> Self {
        let window_to_burst = path.window_to_burst();
        let row = PROFILES.into_iter().find(|row| window_to_burst >= row.from);
        row.unwrap_or(PROFILES[PROFILES.len() - 1])
    }
}

impl PathEstimate {
    /// Whether its bursts are too long for dense repairs.
    pub(super) fn fades(&self) -> bool {
        Profile::of(self).dense_share == 0.0
    }
}

/// The fields are those of [`Allocation`](super::Allocation).
pub struct Coding {
    pub staggered: bool,
    pub sparse: f64,
    pub dense: f64,
    pub recoded: f64,
    pub delegated: Option<f64>,
}

impl Planner<'_> {
    /// Copies and sparse repairs of a burst that overflows would leave its end unprotected. Dense repairs cover all of it,
    /// however few get through.
    pub fn allows_sparse(&self, loads: &Loads, path: &PathEstimate) -> bool {
        let overflows =
            |it: &PathEstimate| it.bursts_overflow && !it.stalls() && loads[it.index].ratio >= 1.0;
        let load = &loads[path.index];
        load.is_whole() && load.repairs() >= MIN_SPARSE_RATIO && !self.relied_on().any(overflows)
    }

    pub fn coding(&self, loads: &Loads, path: &PathEstimate, allows_sparse: bool) -> Coding {
        let load = &loads[path.index];
        let repairs = load.repairs();
        let dense = repairs * if allows_sparse { Profile::of(path).dense_share } else { 1.0 };
        // The relay's hop may have room for what the sender's hop has not, unless it is the bottleneck.
        let relay_has_room =
            path.repair_capacity >= path.capacity && !path.congested && !path.may_stall();
        let mut coding = Coding {
            staggered: load.is_whole() && self.may_stagger(loads, path),
            sparse: repairs - dense,
            dense,
            recoded: if relay_has_room { load.excess } else { 0.0 },
            delegated: None,
        };
        // A relay that holds every symbol makes repairs as well as the sender, and spares the first hop. But it knows
        // nothing of congestion.
        if load.is_whole() && !coding.staggered && !path.congested {
            coding.leave_to_relay(path, load.ratio);
        }
        coding
    }

    /// A staggered copy is of use only if a quicker path brings its older symbol.
    fn may_stagger(&self, loads: &Loads, path: &PathEstimate) -> bool {
        let mut quicker = self.paths.iter().take_while(|it| it.index != path.index);
        quicker.find(|it| loads[it.index].sources == Share::ALL).is_some_and(|first| {
            // If that path drops the stream, one more loss leaves all later copies unsolved. It would soon be suspect,
            // unless other streams hide that. They cannot hide a stream that takes much of the path.
            let is_hidden = self.goal.is_minority && first.capacity_alone >= CHEAP_CAPACITY;
            // Nor is it of use if that symbol comes late. Where little is lost and room is short, that is the greater risk.
            let may_be_late = first.may_stall()
                || (first.measured_loss() < LOSSY && (first.is_tight() || path.is_tight()));
            first.is_active()
                && first.loss < COVER_FAILURE
                && !may_be_late
                && !is_hidden
                && loads[first.index].repairs() < Profile::of(first).stagger_below
        })
    }
}

impl Coding {
    /// Asks the relay for the repairs. The sender still makes whatever the relay is not seen to make.
    fn leave_to_relay(&mut self, path: &PathEstimate, ratio: f64) {
        let added = path.recoded * ratio - self.recoded;
        // For sparse ones the loss must be behind the relay, and the path must neither queue nor stall.
        let is_steady = path.is_active() && !path.has_queued && !path.stalls();
        if self.dense == 0.0
            && self.sparse > 0.0
            && path.relay_repairs
            && is_steady
            && path.loss >= LOSSY
        {
            // The relay's packets are counted against the sender's, which are now far fewer than the ratio.
            let made = RECODED_ALLOWANCE * added / (1.0 + path.recoded);
            self.delegated = Some(made.clamp(0.0, self.sparse));
        }
        self.recoded += self.dense;
        // No repair of the relay's brings back what the first hop has lost.
        let most = self.dense / if path.first_hop_is_clean { 1.0 } else { 2.0 };
        self.dense -= added.clamp(0.0, most);
    }
}
