//! How much each path should carry: its *load*, in times the stream.
//!
//! The operator gives a deadline and rates, and may give a target or a budget. The rest follows
//! from what the paths have been doing.

use arrayvec::ArrayVec;

use super::duty::{Duty, Stripe, share_out};
use super::forecast::repairs_for;
use super::lane::Reach;
use super::spending::Allowance;
use crate::{GUARD, MAX_PATHS, Policy, Redundancy, TimeDelta};

/// With no target given, this one is pursued for as long as that is cheaper than three copies...
const DEFAULT_TARGET: f64 = 2e-5;
const THRIFTY_REPAIRS: f64 = 0.5;
/// ...and this one, which leaves the promise of 0.1% some room, at any cost.
const PROMISE_TARGET: f64 = 6e-4;

/// A few dense repairs beside the sources mend a stray loss before a slower path can.
const SOURCE_LOAD: f64 = 1.02;
/// What three or more paths carry between them: sources, their cover, and some repairs for the
/// moment between a cut and its being noticed.
const EVERYDAY_LOAD: f64 = 2.4;
/// The most that is spent to let the quickest path's share hold the whole stream.
const GENEROUS_LOAD: f64 = 3.0;
/// The quickest path may go over its share by this factor for the same end.
const LEEWAY: f64 = 1.05;
/// No path has a use for more than a source and two repeats.
const MAX_LOAD: f64 = 3.0;

/// Past this loss on the quickest path, the everyday load misses more than two paths would.
const SICK_LOSS: f64 = 0.005;

/// A path that loses less than this needs no help. The `lean` policy leans on no other.
pub const CLEAN_LOSS: f64 = 0.001;
const LEAN_LOAD: f64 = 1.05;
/// The room that the path leant on needs, and the one that would have to catch up after a cut.
const LEAN_ROOM: f64 = LEAN_LOAD * 1.1;
const TAKEOVER_ROOM: f64 = 1.25;
/// How often a watched path is reported on. Two such periods past its round trip, it is silent.
pub const WATCH_EVERY: TimeDelta = TimeDelta::from_millis(3);

/// What the plan knows of a path.
#[derive(Clone, Copy, Debug)]
pub struct Outlook {
    /// Its place in the configuration.
    pub index: usize,
    pub working: bool,
    pub given_up: bool,
    /// It works, or none does and it has not been given up.
    pub trusted: bool,
    /// Its rate, in times the stream.
    pub room: f64,
    /// Whatever its room, some frames are more than it can send within its horizon.
    pub crowded: bool,
    pub delay: TimeDelta,
    /// From sending a datagram on it to reading a report of that.
    pub round: TimeDelta,
    pub reach: Reach,
    /// A cautious guess at the share that it loses.
    pub loss: f64,
    /// What it was seen to lose lately, once enough has been seen.
    pub proven_loss: Option<f64>,
    /// How long a burst goes on after a typical lost datagram.
    pub burst_left: TimeDelta,
    /// What its relay is seen to add, for each datagram.
    pub recoded: f64,
}

impl Outlook {
    /// How many times over that would fit in the ages at which the path can save a symbol.
    pub fn bursts_in_reach(&self) -> f64 {
        self.reach.aim.as_secs_f64() / self.burst_left.as_secs_f64().max(1e-6)
    }

    /// Whether dense repairs are worth any of its bytes.
    pub fn has_short_bursts(&self) -> bool {
        self.bursts_in_reach() >= 6.5
    }
}

type Loads = [f64; MAX_PATHS];

/// Each path's duty, by its place in the configuration. `paths` are quickest first.
pub fn plan(redundancy: Redundancy, allowance: Allowance, paths: &[Outlook]) -> [Duty; MAX_PATHS] {
    let mut duties = [Duty::default(); MAX_PATHS];
    for &Outlook { index, trusted, delay, reach, .. } in paths {
        duties[index] = Duty { trusted, delay, reach, ..Duty::default() };
    }
    if redundancy.policy == Policy::Copies {
        duties.iter_mut().for_each(|duty| duty.carries = Stripe::ALL);
        return duties;
    }

    // A silent path may be cut or may be fine, so each path carries enough for either. With all of
    // them silent, any one may be cut.
    let planner = Planner { redundancy, allowance: allowance.load, paths };
    let mut wanted = planner.loads(|path| !path.given_up);
    let mut alive = paths.iter().filter(|path| !path.given_up);
    if let Some(first) = alive.next() {
        let (cover, room) = alive.fold((0.0, 0.0), |(cover, room), other| {
            (cover + wanted[other.index], room + other.room)
        });
        duties[first.index].watched = cover < 1.0 && room > 1.0;
    }
    let mut cover = |loads: Loads| {
        wanted.iter_mut().zip(loads).for_each(|(most, load)| *most = load.max(*most))
    };
    if let Some(doubted) = doubted(paths) {
        cover(planner.loads(|path| !path.given_up && path.index != doubted));
    }
    if paths.iter().any(|path| path.working) {
        cover(planner.loads(|path| path.working));
    } else {
        paths
            .iter()
            .for_each(|cut| cover(planner.loads(|path| !path.given_up && path.index != cut.index)));
    }

    if allowance.overdrawn {
        keep_within(allowance.load, paths, &mut wanted);
    }

    let mut loads = [0.0; MAX_PATHS];
    for (place, path) in paths.iter().enumerate() {
        loads[place] = wanted[path.index].min(path.room);
        // What the sender's own hop has no room for, the relay's may have.
        duties[path.index].recoded = wanted[path.index] - loads[place];
    }
    spill(paths, &mut loads, &duties);
    share_out(paths, &loads[..paths.len()], &mut duties);
    duties
}

/// The everyday load is enough only while the sources' own path hardly loses. Otherwise the others
/// also carry what they would without the lossiest, so that a sick path is no worse than a dead one.
fn doubted(paths: &[Outlook]) -> Option<usize> {
    let alive = || paths.iter().filter(|path| !path.given_up);
    let sick = alive().next()?.proven_loss? > SICK_LOSS && alive().count() >= 3;
    alive().filter(|_| sick).max_by(|a, b| a.loss.total_cmp(&b.loss)).map(|path| path.index)
}

/// Being ready for several cases can cost more than any one. It is the silent paths that give way,
/// down to a tenth, which is enough to show whether they work.
fn keep_within(allowance: f64, paths: &[Outlook], wanted: &mut Loads) {
    let silent = || paths.iter().filter(|path| !path.working).map(|path| path.index);
    let (all, theirs): (f64, f64) =
        (wanted.iter().sum(), silent().map(|index| wanted[index]).sum());
    if all > allowance {
        let share = (1.0 - (all - allowance) / theirs).max(0.1);
        silent().for_each(|index| wanted[index] *= share);
    }
    // With room for two whole copies, it is better to stay in debt than to cut into either.
    let all: f64 = wanted.iter().sum();
    if all > allowance && allowance < 2.0 {
        wanted.iter_mut().for_each(|load| *load *= allowance / all);
    }
}

/// Moves what one path has no room for onto the quickest that have.
fn spill(paths: &[Outlook], loads: &mut Loads, duties: &[Duty]) {
    let mut excess: f64 =
        paths.iter().filter(|path| path.trusted).map(|path| duties[path.index].recoded).sum();
    for (path, load) in paths.iter().zip(loads).filter(|(path, _)| path.trusted) {
        let taken = (path.room.min(MAX_LOAD) - *load).clamp(0.0, excess);
        *load += taken;
        excess -= taken;
    }
}

struct Planner<'a> {
    redundancy: Redundancy,
    allowance: f64,
    paths: &'a [Outlook],
}

impl Planner<'_> {
    /// What is wanted of each path, if just those that pass `alive` turn out to work.
    fn loads(&self, alive: impl Fn(&Outlook) -> bool) -> Loads {
        let paths: ArrayVec<_, MAX_PATHS> = self.paths.iter().filter(|path| alive(path)).collect();
        let mut loads = [0.0; MAX_PATHS];
        let Some(first) = paths.first() else { return loads };
        if self.redundancy.policy == Policy::Lean && can_lean(&paths) {
            loads[first.index] = LEAN_LOAD;
            return loads;
        }
        if paths.len() >= 3 {
            return self.in_proportion(&paths, EVERYDAY_LOAD, &[SOURCE_LOAD]);
        }
        let chances = paths.len() as f64;
        // A crowded stream gets only dense repairs, and in long bursts it takes more of those.
        let dense_in_long_bursts =
            paths.iter().any(|path| path.crowded) && !first.has_short_bursts();
        let make_up = if dense_in_long_bursts { THRIFTY_REPAIRS } else { 0.0 };
        let repairs =
            (self.repairs(&paths) + make_up).max(SOURCE_LOAD - 1.0).min(self.allowance - chances);
        let on_first = if paths.len() == 1 { repairs } else { repairs.clamp(0.0, 1.0) };
        let needs = [1.0 + on_first, 1.0 + (repairs - on_first)];
        if paths.len() == self.paths.len() {
            return self.in_proportion(&paths, chances + repairs, &needs);
        }
        // There is a cliff at one: a survivor with less than the whole stream cannot cover for the
        // other. After a cut that matters more than proportion.
        paths.iter().zip(needs).for_each(|(path, need)| loads[path.index] = need);
        loads
    }

    fn repairs(&self, paths: &[&Outlook]) -> f64 {
        match self.redundancy.target_miss {
            Some(target) => repairs_for(paths, target),
            None => repairs_for(paths, DEFAULT_TARGET)
                .min(THRIFTY_REPAIRS)
                .max(repairs_for(paths, PROMISE_TARGET)),
        }
    }

    /// Shares at least `least` by rate, and more if that lets the first paths meet their `needs`.
    fn in_proportion(&self, paths: &[&Outlook], least: f64, needs: &[f64]) -> Loads {
        let rooms: f64 = paths.iter().map(|path| path.room).sum();
        let needed =
            || paths.iter().zip(needs).map(|(path, need)| need * rooms / (path.room * LEEWAY));
        let total = needed()
            .filter(|&total| total <= GENEROUS_LOAD)
            .fold(least, f64::max)
            .min(self.allowance);
        let mut loads = [0.0; MAX_PATHS];
        for (place, path) in paths.iter().enumerate() {
            let share = total * path.room / rooms;
            let need = needs.get(place).map_or(0.0, |need| need.min(share * LEEWAY));
            loads[path.index] = share.max(need).min(MAX_LOAD);
        }
        loads
    }
}

/// Whether the first path can carry the stream alone, with another quick enough to take over the
/// live window when its silence is noticed. The oldest symbol may use half of the guard.
fn can_lean(paths: &[&Outlook]) -> bool {
    let [first, second, ..] = paths else { return false };
    let noticed_after = first.round + WATCH_EVERY * 2;
    first.proven_loss.is_some_and(|loss| loss < CLEAN_LOSS)
        && first.room > LEAN_ROOM
        && second.room > TAKEOVER_ROOM
        && noticed_after <= second.reach.horizon + GUARD / 2
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    /// A working path, with room for three times the stream, that loses in fades of 10 ms.
    pub fn path(index: usize, delay_ms: u64, loss: f64) -> Outlook {
        let delay = TimeDelta::from_millis(delay_ms);
        Outlook {
            index,
            working: true,
            given_up: false,
            trusted: true,
            room: 3.0,
            crowded: false,
            delay,
            round: delay * 2,
            reach: Reach::new(TimeDelta::from_millis(58), delay, TimeDelta::from_micros(250)),
            loss,
            proven_loss: Some(loss),
            burst_left: TimeDelta::from_millis(10),
            recoded: 0.0,
        }
    }

    /// Fibre, 5G and microwave.
    fn harbour() -> [Outlook; 3] {
        [path(0, 8, 0.0001), path(1, 25, 0.05), path(2, 40, 0.05)]
    }

    fn duties(policy: Policy, paths: &[Outlook]) -> [Duty; MAX_PATHS] {
        let no_budget = Allowance { load: f64::INFINITY, overdrawn: false };
        plan(Redundancy { policy, ..Redundancy::default() }, no_budget, paths)
    }

    #[test]
    fn sources_take_the_quickest_path_and_the_others_cover_it_between_them() {
        let [fibre, radio, microwave, ..] = duties(Policy::Proportional, &harbour());
        assert_eq!((fibre.sources, fibre.watched), (Stripe::ALL, false));
        assert!((0..1_000).all(|n| radio.carries.contains(n) != microwave.carries.contains(n)));
        assert!(fibre.load() + radio.load() + microwave.load() < 3.0);
    }

    #[test]
    fn a_silent_path_is_still_used_but_nothing_depends_on_it() {
        let mut paths = harbour();
        (paths[0].working, paths[0].trusted) = (false, false);
        let [fibre, radio, microwave, ..] = duties(Policy::Proportional, &paths);
        assert!(fibre.load() >= 1.0 && fibre.sources.share() == 0.0);
        assert_eq!((radio.sources, microwave.carries), (Stripe::ALL, Stripe::ALL));

        paths[0].given_up = true;
        assert_eq!(duties(Policy::Proportional, &paths)[0].load(), 0.0);
    }

    #[test]
    fn lean_uses_one_watched_path_while_that_is_clean_and_can_be_replaced_in_time() {
        let others_load = |paths: [Outlook; 3]| {
            let [fibre, radio, microwave, ..] = duties(Policy::Lean, &paths);
            (fibre.watched, radio.load() + microwave.load() >= 1.0)
        };
        let [fibre, radio, microwave] = harbour();
        assert_eq!(others_load([fibre, radio, microwave]), (true, false));
        assert_eq!(others_load([path(0, 8, 0.002), radio, microwave]), (false, true));
        assert_eq!(others_load([fibre, path(1, 39, 0.05), microwave]), (false, true));
    }
}
