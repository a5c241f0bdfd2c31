//! Plays the real [`Record`](crate::Record), [`Host`](crate::Host) and [`Desk`](crate::Desk) through every order of a few
//! events, and through long random ones.
//!
//! Any wire may stall for any time, so a host may act on a session that its crane has long left. `world` has the parties
//! and the wires between them, and `judge` the invariants.

mod judge;
mod port;
mod world;

use stateright::{Checker, Model, Property};

use self::world::{Action, Fault, World};

/// So many commands, faults and stalls come, each at any time. Otherwise the wires take turns.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Bounds {
    commands: u8,
    faults: u8,
    stalls: u8,
}

struct Search(World, Bounds);

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    world: World,
    left: Bounds,
    /// A bit for each wire.
    stalled: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Move {
    Act(Action),
    Stall(usize),
    Resume(usize),
}

impl Model for Search {
    type State = State;
    type Action = Move;

    fn init_states(&self) -> Vec<State> {
        vec![State { world: self.0.clone(), left: self.1, stalled: 0 }]
    }

    fn actions(&self, State { world, left, stalled }: &State, moves: &mut Vec<Move>) {
        let mut actions = Vec::from_iter(world.next_delivery(*stalled));
        moves.extend(actions.iter().filter(|_| left.stalls > 0).map(|it| Move::Stall(it.wire())));
        moves.extend((0..64).filter(|it| stalled >> it & 1 == 1).map(Move::Resume));
        if left.commands > 0 {
            world.commands(&mut actions);
        }
        if left.faults > 0 {
            world.faults(&mut actions);
        }
        moves.extend(actions.into_iter().map(Move::Act));
    }

    fn next_state(&self, state: &State, step: Move) -> Option<State> {
        let mut next = state.clone();
        match step {
            Move::Stall(wire) => {
                (next.stalled, next.left.stalls) = (next.stalled | 1 << wire, next.left.stalls - 1)
            }
            Move::Resume(wire) => next.stalled &= !(1 << wire),
            Move::Act(action) => {
                next.left.commands -= u8::from(matches!(action, Action::Give { .. }));
                next.left.faults -= u8::from(matches!(action, Action::Fault(_)));
                next.world.act(action);
            }
        }
        Some(next)
    }

    /// Each story comes to rest, if only once its stalls have ended.
    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("the invariants hold", |_, State { world, stalled, .. }: &State| {
            let is_at_rest = *stalled == 0 && world.next_delivery(0).is_none();
            world.judge.breach.is_none() && !(is_at_rest && world.clone().heal().is_some())
        })]
    }
}

fn check(world: World, [commands, faults, stalls]: [u8; 3]) {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let bounds = Bounds { commands, faults, stalls };
    let checker = Search(world, bounds).checker().threads(threads).spawn_dfs().join();
    println!("{bounds:?}: {} states", checker.unique_state_count());
    if let Some(path) = checker.discoveries().into_values().next() {
        panic!("{:?} after {:?}", path.last_state().world.clone().heal(), path.into_actions());
    }
}

#[test]
fn a_drive_holds_through_any_fault_and_any_command() {
    (0..4).for_each(|direct| check(World::new(1, (2, direct), true), [1, 1, 0]));
}

#[test]
fn a_drive_holds_through_any_two_faults() {
    (0..2).for_each(|direct| check(World::new(1, (1, direct), true), [0, 2, 1]));
}

#[test]
fn a_first_assignment_holds_through_any_fault() {
    (0..2).for_each(|direct| check(World::new(1, (1, direct), false), [1, 1, 1]));
}

#[test]
#[ignore = "it takes minutes"]
fn larger_bounds_hold() {
    (0..4).for_each(|direct| check(World::new(1, (2, direct), true), [1, 1, 1]));
    for bounds in [[1, 1, 2], [1, 2, 0], [2, 1, 0]] {
        (0..2).for_each(|direct| check(World::new(1, (1, direct), true), bounds));
    }
}

fn random_story(world: &mut World, dice: &mut fastrand::Rng) -> Vec<Action> {
    let (calm, is_mild, mut stalled, mut story) = (dice.u32(4..60), dice.bool(), 0, Vec::new());
    for _ in 0..dice.u32(20..600) {
        let mut actions = Vec::new();
        match dice.u32(..calm) {
            0 => world.commands(&mut actions),
            1 => world.faults(&mut actions),
            2 => stalled = dice.u64(..) & dice.u64(..) & dice.u64(..),
            _ => world.deliveries(&mut actions),
        }
        // Most faults end a drive, and then no desk has anything to follow.
        let is_harsh = |it: &Action| match it {
            Action::Fault(fault) => matches!(
                fault,
                Fault::CraneRestarts(_) | Fault::DeskRestarts(_) | Fault::Unlisted(_)
            ),
            _ => false,
        };
        actions.retain(|it| !(is_mild && is_harsh(it)) && stalled >> it.wire() & 1 == 0);
        story.extend(dice.choice(actions).inspect(|&it| world.act(it)));
    }
    story
}

/// Leaves out each action that the breach does not need.
fn shorten(start: &World, mut story: Vec<Action>, breach: &str) -> Vec<Action> {
    let replay = |story: &[Action]| {
        let (mut world, mut played) = (start.clone(), Vec::new());
        for &action in story {
            let mut all = Vec::new();
            [World::deliveries, World::commands, World::faults]
                .iter()
                .for_each(|it| it(&world, &mut all));
            played.extend(Some(action).filter(|it| all.contains(it)).inspect(|&it| world.act(it)));
        }
        (world.heal() == Some(breach)).then_some(played)
    };
    let without = |story: &[Action], at: usize| replay(&[&story[..at], &story[at + 1..]].concat());
    while let Some(shorter) = (0..story.len()).rev().find_map(|at| without(&story, at)) {
        story = shorter;
    }
    story
}

/// `HAWSER_STORIES` sets their number, and `HAWSER_FIRST_STORY` their first seed.
#[test]
fn long_random_stories_hold() {
    let stories = std::env::var("HAWSER_STORIES").map_or(20_000, |it| it.parse().unwrap());
    let first: u64 = std::env::var("HAWSER_FIRST_STORY").map_or(0, |it| it.parse().unwrap());
    let (mut confirmed, mut followed) = (0, 0);
    let mut breaches = std::collections::BTreeMap::<_, Vec<_>>::new();
    for seed in first..first + stories {
        let mut dice = fastrand::Rng::with_seed(seed);
        let direct = [0, dice.u8(..8), 7][dice.usize(..3)];
        let start = World::new(dice.u16(1..=2), (dice.u16(1..=3), direct), dice.bool());
        let mut world = start.clone();
        let story = random_story(&mut world, &mut dice);
        if let Some(breach) = world.heal() {
            let is_driven = start.drive_of(0).is_some();
            let all = breaches.entry(breach).or_default();
            let story = if all.len() < 40 { shorten(&start, story, breach) } else { story };
            all.push((
                story.len(),
                format!("seed {seed}, direct: {direct:b}, driven: {is_driven}: {story:?}"),
            ));
        }
        (confirmed, followed) = (confirmed + world.counts.0.0, followed + world.counts.0.1);
    }
    println!(
        "{confirmed} commands were confirmed, and desks followed their cranes {followed} times"
    );
    for (breach, all) in &mut breaches {
        all.sort();
        println!("{breach}: {} stories", all.len());
        all.iter().take(14).for_each(|it| println!("    {}", it.1));
    }
    assert!(breaches.is_empty());
    assert!(confirmed > stories && followed > stories / 4);
}
