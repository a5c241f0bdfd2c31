//! Plays the real [`Record`](crate::Record), [`Host`](crate::Host) and [`Desk`](crate::Desk) through every order of a few
//! events, and through long random ones.
//!
//! Any wire may stall for any time, so a host may act on a session that its crane has long left.
//!
//! | | has |
//! | --- | --- |
//! | `world`, `takes` | the parties, and the wires between them |
//! | `clients`, `faults` | what can be commanded, and what can go wrong |
//! | `sight` | what can be seen of all that from outside |
//! | `port`, `reading`, `judge` | what commands mean, and whether one order of them explains what was seen |
//! | `grants` | what must hold of each grant, which the judge does not see |
//! | `lies` | stories that the judge must reject |
//! | `chance` | long random stories |
//! | `stories`, `answers`, `edits`, `ends`, `stops` | stories that are too long for the search, and too rare for chance |

mod answers;
mod chance;
mod clients;
mod edits;
mod ends;
mod faults;
mod grants;
mod judge;
mod lies;
mod overlaps;
mod port;
mod reading;
mod refusals;
mod sight;
mod stops;
mod stories;
mod takes;
mod world;

use stateright::{Checker, Model, Property};

use self::clients::Way;
use self::world::{Action, World};

/// So many commands, faults and stalls come, each at any time. Otherwise the wires take turns, and a request that is held
/// up comes at any time.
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
            world.commands(false, &mut actions);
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
                next.left.commands -=
                    u8::from(matches!(action, Action::Give(..) | Action::Retry(_)));
                next.left.faults -= u8::from(matches!(action, Action::Fault(_)));
                next.world.act(action);
                next.world.counts = Default::default();
                if let Action::Give(_, _, Way::HeldUp) = action {
                    next.stalled |= next.world.held_up();
                }
                next.world.clients.last.take_if(|_| next.left.commands == 0);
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

/// All three are given before any arrives. They arrive in each order, and so many deliveries apart.
fn check_three(start: World, with_all_rights: bool) {
    const GAPS: [usize; 3] = [0, 6, 100];
    const ORDERS: [[usize; 3]; 6] =
        [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];
    let mut all = Vec::new();
    start.commands(with_all_rights, &mut all);
    all.retain(|it| matches!(it, Action::Give(_, _, Way::HeldUp)));
    let count = all.len() as u64;
    chance::for_each(count.pow(3), |number| {
        let three = [1, count, count * count].map(|it| all[(number / it % count) as usize]);
        let mut given = start.clone();
        three.iter().for_each(|&it| given.act(it));
        for (order, gap) in ORDERS.into_iter().flat_map(|it| GAPS.map(|gap| (it, gap))) {
            let mut world = given.clone();
            for place in order {
                world.act(Action::Arrive(place));
                world.step(gap, world.held_up());
            }
            let direct = start.direct;
            assert_eq!(
                world.heal(),
                None,
                "direct: {direct:b}: {three:?} as {order:?}, {gap} apart"
            );
        }
    });
}

#[test]
fn a_drive_holds_through_any_fault_and_any_command() {
    (0..4).for_each(|direct| check(World::new(1, (2, direct), true), [1, 1, 0]));
    (0..2).for_each(|direct| check(World::new(1, (1, direct), true), [1, 1, 1]));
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
fn a_drive_holds_through_any_two_commands() {
    (0..4).for_each(|direct| check(World::new(1, (2, direct), true), [2, 0, 0]));
    (0..2).for_each(|direct| check(World::new(2, (1, direct), true).split(), [2, 0, 0]));
}

#[test]
fn a_drive_holds_through_any_two_commands_and_a_stall() {
    (0..2).for_each(|direct| check(World::new(1, (1, direct), true), [2, 0, 1]));
}

#[test]
fn any_three_commands_at_once_hold() {
    [0, 3].into_iter().for_each(|direct| check_three(World::new(1, (2, direct), true), false));
}

#[test]
#[ignore = "it takes many minutes"]
fn larger_bounds_hold() {
    for direct in 0..4 {
        check(World::new(1, (2, direct), true), [1, 1, 1]);
        check(World::new(1, (2, direct), true), [2, 0, 1]);
    }
    for direct in 0..2 {
        check_three(World::new(2, (1, direct), true).split(), true);
        check(World::new(2, (1, direct), true).split(), [2, 0, 1]);
        for bounds in [[1, 1, 2], [1, 2, 0], [2, 1, 0]] {
            check(World::new(1, (1, direct), true), bounds);
        }
    }
}
