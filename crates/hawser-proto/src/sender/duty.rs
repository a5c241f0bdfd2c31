//! What each path does with the load that the plan gives it.
//!
//! Loads are spent in layers. First every symbol gets a source, on the quickest path with room.
//! Then it gets a second chance on another path, at once, which is what survives a cut. What is
//! left goes on repairs spread over time, which is what survives two paths failing together.

use arrayvec::ArrayVec;

use super::lane::Reach;
use super::plan::Outlook;
use crate::{MAX_PATHS, TimeDelta};

// These are fitted: see `journal/what-goes-where.md`. A fade's length is given by how many such
// would fit in the path's reach.

/// Staggering gives way to plain copies once the first path has this much spare load, and fades
/// as long as this.
const LATE_REPAIRS_FROM: f64 = 0.4;
const LONG_FADES: f64 = 4.5;
/// A spare load goes wholly on dense repairs if it is below this, or fades are as short as this.
const LEAST_DEALT: f64 = 0.1;
const BRIEF_FADES: f64 = 12.0;

/// One path's part in the plan. Rates are datagrams for each symbol.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Duty {
    /// The symbols whose source goes this way.
    pub sources: Stripe,
    /// Those that go this way at once, as sources or not.
    pub carries: Stripe,
    /// Each of the latter is mixed with one that is about to expire here.
    pub staggered: bool,
    /// The rate of repairs that mix a few symbols of different ages.
    pub dealt: f64,
    /// The rate of repairs that mix the whole window.
    pub dense: f64,
    /// The rate of recoded datagrams that the relay is asked for.
    pub recoded: f64,
    /// It may be a source's only way.
    pub trusted: bool,
    /// Nothing else covers its sources, so a cut has to be noticed in time to make it good.
    pub watched: bool,
    pub delay: TimeDelta,
    pub reach: Reach,
}

impl Duty {
    pub fn load(&self) -> f64 {
        self.carries.share() + self.dealt + self.dense
    }
}

/// A share of the symbols, evenly scattered through the stream.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Stripe {
    from: f64,
    to: f64,
}

impl Stripe {
    pub const ALL: Self = Self { from: 0.0, to: 1.0 };

    pub fn share(self) -> f64 {
        self.to - self.from
    }

    pub fn contains(self, number: u64) -> bool {
        // Multiples of the golden ratio fill any interval more evenly than those of any other.
        let place = (number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40) as f64 / f64::from(1 << 24);
        (self.from..self.to).contains(&place)
    }

    /// The next `share` after this one, as far as there is any.
    fn then(self, share: f64) -> Self {
        Self { from: self.to, to: if self.to + share > 0.999 { 1.0 } else { self.to + share } }
    }
}

/// `paths` are quickest first, and `loads` are theirs, in times the stream.
pub fn share_out(paths: &[Outlook], loads: &[f64], duties: &mut [Duty; MAX_PATHS]) {
    let trusted = || paths.iter().zip(loads).filter(|(path, _)| path.trusted);
    // With less room than the stream needs, every source still gets a path, and queues or is shed.
    let stretch = 1.0 / trusted().map(|(_, load)| load).sum::<f64>().clamp(0.001, 1.0);
    let mut stripe = Stripe::default();
    for (path, &load) in paths.iter().zip(loads) {
        let duty = &mut duties[path.index];
        if path.trusted {
            stripe = stripe.then(load * stretch);
            duty.sources = stripe;
        }
        duty.carries = if load >= 1.0 && !path.crowded { Stripe::ALL } else { duty.sources };
    }
    // Copies and sparse repairs of a frame that does not fit would leave its end bare. Dense ones
    // cover all of it, however few get through.
    let crowded = trusted().any(|(path, &load)| path.crowded && load >= 1.0);

    // If no other path can cover the first by itself, they may be able to between them.
    let whole = trusted().filter(|(path, _)| duties[path.index].carries == Stripe::ALL).count();
    let partial = || {
        trusted()
            .filter(|(_, load)| **load < 1.0)
            .filter(|(path, _)| duties[path.index].carries.share() == 0.0)
    };
    let cover = partial().map(|(_, load)| load).sum::<f64>();
    let sharers: ArrayVec<_, MAX_PATHS> =
        partial().filter(|_| whole == 1 && cover >= 1.0).collect();
    let mut stripe = Stripe::default();
    for &(path, &load) in &sharers {
        stripe = stripe.then(load);
        duties[path.index].carries = stripe;
    }

    let mut stagger = false;
    for (path, &load) in paths.iter().zip(loads) {
        let duty = &mut duties[path.index];
        let whole = duty.carries == Stripe::ALL;
        let spare = (load - duty.carries.share()).max(0.0);
        duty.staggered = whole && stagger;
        // A staggered repair needs a path that brings most of its partners. Once that path has
        // late repairs for long fades, plain copies do better: they depend on nothing.
        stagger |= path.working
            && duty.sources == Stripe::ALL
            && (spare < LATE_REPAIRS_FROM || path.bursts_in_reach() > LONG_FADES);

        let may_deal = (whole && !crowded) || !sharers.is_empty();
        duty.dense = if may_deal { spare * dense_share(path, spare) } else { spare };
        duty.dealt = spare - duty.dense;
        if whole && !duty.staggered {
            // A relay that holds every source can mix them as well as the sender, and spares the
            // first hop. The sender makes up whatever it is not seen to add.
            let added = (path.recoded * load - duty.recoded).clamp(0.0, duty.dense);
            duty.recoded += duty.dense;
            duty.dense -= added;
        }
    }
}

/// The part of a `spare` load that is best spent on dense repairs. When bursts are short beside the
/// window they mend everything; when bursts are long they often mend nothing.
fn dense_share(path: &Outlook, spare: f64) -> f64 {
    if spare < LEAST_DEALT || path.bursts_in_reach() >= BRIEF_FADES {
        1.0
    } else if path.has_short_bursts() {
        1.0 / 3.0
    } else {
        0.0
    }
}

#[cfg(test)]
mod tests {
    use super::super::plan::tests::path;
    use super::*;

    fn shared(loads: [f64; 2]) -> [Duty; MAX_PATHS] {
        let mut duties = [Duty::default(); MAX_PATHS];
        share_out(&[path(0, 25, 0.05), path(1, 40, 0.05)], &loads, &mut duties);
        duties
    }

    #[test]
    fn every_symbol_has_one_source_however_short_of_room_the_paths_are() {
        for loads in [[1.5, 1.0], [0.7, 0.7], [0.2, 0.1]] {
            let [one, other, ..] = shared(loads);
            assert!((0..1_000).all(|n| one.sources.contains(n) != other.sources.contains(n)));
        }
    }

    #[test]
    fn second_chances_are_staggered_until_the_first_path_has_late_repairs() {
        assert!(shared([1.2, 1.0])[1].staggered);
        let [first, second, ..] = shared([1.5, 1.0]);
        assert_eq!((first.dealt, second.carries, second.staggered), (0.5, Stripe::ALL, false));
    }
}
