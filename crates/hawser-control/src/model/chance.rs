//! Long random stories, with every kind of command and fault.

use std::collections::BTreeMap;
use std::thread;

use super::faults::Fault;
use super::world::{Action, World};

/// The cranes, the desks with a bit for each direct one, whether the first drives, and whether each host has a crane.
type Start = (u16, (u16, u8), bool, bool);

fn world_at((cranes, desks, is_driven, is_split): Start) -> World {
    let world = World::new(cranes, desks, is_driven);
    if is_split && cranes == 2 { world.split() } else { world }
}

fn random_story(world: &mut World, dice: &mut fastrand::Rng) -> Vec<Action> {
    let (calm, mildness, mut stalled, mut story) = (dice.u32(4..60), dice.u8(..3), 0, Vec::new());
    let (races, is_for_desks) = (dice.u32(..3), dice.bool());
    for _ in 0..dice.u32(20..600) {
        let mut actions = Vec::new();
        match dice.u32(..calm) {
            0 => world.commands(true, &mut actions),
            1 => world.faults(&mut actions),
            2 => stalled = dice.u64(..) & dice.u64(..) & dice.u64(..),
            it if it < 3 + races && it + 1 < calm => world.commands(true, &mut actions),
            _ => world.deliveries(&mut actions),
        }
        // Many faults end a drive, and then no desk has anything to follow.
        let harshness = |it: &Action| match it {
            Action::Fault(
                Fault::Removes { .. } | Fault::Reloads { .. } | Fault::DeskReloads(_),
            ) => 2,
            Action::Fault(
                Fault::CraneRestarts(_) | Fault::DeskRestarts(_) | Fault::Unlisted(_),
            ) => 1,
            Action::Give(_, command, _) if is_for_desks && command.desk().is_none() => 3,
            _ => 0,
        };
        actions.retain(|it| harshness(it) <= mildness && stalled >> it.wire() & 1 == 0);
        story.extend(dice.choice(actions).inspect(|&it| world.act(it)));
        if world.judge.breach.is_some() {
            break;
        }
    }
    story
}

/// Leaves out each action that cannot happen. Returns the others.
pub fn replay(world: &mut World, story: &[Action]) -> Vec<Action> {
    let can_happen = |world: &World, action: &Action| {
        let mut all = Vec::new();
        match action {
            Action::Give(..) | Action::Retry(_) => world.commands(true, &mut all),
            Action::Fault(_) => world.faults(&mut all),
            _ => world.deliveries(&mut all),
        }
        all.contains(action)
    };
    story
        .iter()
        .copied()
        .filter(|it| can_happen(world, it).then(|| world.act(*it)).is_some())
        .collect()
}

/// Leaves out each action that the breach does not need.
fn shorten(start: &World, mut story: Vec<Action>, breach: &str) -> Vec<Action> {
    for run in [32, 8, 2, 1, 1, 1] {
        for at in (0..story.len()).step_by(run).rev() {
            let (mut world, mut rest) = (start.clone(), story.clone());
            rest.drain(at.min(story.len())..story.len().min(at + run));
            let played = replay(&mut world, &rest);
            if world.heal() == Some(breach) {
                story = played;
            }
        }
    }
    story
}

fn play(seed: u64) -> (Start, World, Vec<Action>) {
    let mut dice = fastrand::Rng::with_seed(seed);
    let direct = [0, dice.u8(..8), 7][dice.usize(..3)];
    let start = (dice.u16(1..=2), (dice.u16(1..=3), direct), dice.bool(), dice.u8(..4) > 0);
    let mut world = world_at(start);
    let story = random_story(&mut world, &mut dice);
    world.heal();
    (start, world, story)
}

/// With each of these numbers, on all cores.
pub fn for_each<T: Send>(count: u64, work: impl Fn(u64) -> T + Sync) -> Vec<T> {
    let (threads, work) = (thread::available_parallelism().map_or(1, usize::from), &work);
    thread::scope(|scope| {
        let share =
            |first| scope.spawn(move || Vec::from_iter((first..count).step_by(threads).map(work)));
        let shares = Vec::from_iter((0..threads as u64).map(share));
        shares.into_iter().flat_map(|it| it.join().unwrap()).collect()
    })
}

/// `HAWSER_STORIES` sets their number, and `HAWSER_FIRST_STORY` their first seed.
#[test]
fn long_random_stories_hold() {
    let stories = std::env::var("HAWSER_STORIES").map_or(20_000, |it| it.parse().unwrap());
    let first: u64 = std::env::var("HAWSER_FIRST_STORY").map_or(0, |it| it.parse().unwrap());
    let (mut outcomes, mut follows, mut breaches) = ([0; 5], 0, BTreeMap::<_, Vec<_>>::new());
    for (seed, breach, counts, length) in for_each(stories, |it| {
        let (_, world, story) = play(first + it);
        (first + it, world.judge.breach, world.counts, story.len())
    }) {
        counts.answers.iter().for_each(|it| outcomes[it.1 as usize] += 1);
        follows += counts.follows;
        breach.into_iter().for_each(|it| breaches.entry(it).or_default().push((length, seed)));
    }
    println!(
        "{outcomes:?} commands were done, done here, refused, unknown and failed; desks followed {follows} times"
    );
    for (breach, seeds) in &mut breaches {
        seeds.sort();
        println!("{} stories: {breach}", seeds.len());
        let tell = |it| {
            let seed = seeds[it as usize].1;
            let (start, _, story) = play(seed);
            let mut world = world_at(start);
            let story = shorten(&world, story, breach);
            replay(&mut world, &story);
            world.heal();
            format!(
                "  seed {seed}, from {start:?}: {story:?}\n    {:?} {:?}",
                world.counts.answers,
                world.port()
            )
        };
        for_each(seeds.len().min(10) as u64, tell).iter().for_each(|it| println!("{it}"));
    }
    assert!(breaches.is_empty());
    assert!(outcomes[0] > stories && follows > stories / 4);
}
