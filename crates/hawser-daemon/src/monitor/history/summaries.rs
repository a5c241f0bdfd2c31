//! The paths of all peers, taken together by name and direction.

use std::collections::BTreeSet;

use hawser::Direction;

use super::count_each;
use crate::monitor::counters::PathCounts;
use crate::monitor::status::{DIRECTIONS, OneWay, PathFigures, PathSummary, PeerStatus};

/// The most names that get a summary. A file may give every peer's paths names of their own.
const MOST_NAMES: usize = 32;
/// The most interfaces, and source addresses, that a summary lists.
const MOST_UPLINKS: usize = 8;
/// The summary that the rest go into. No path can have this name.
const OTHER_PATHS: &str = "(other)";

/// Each name, with its totals for each of [`DIRECTIONS`].
#[derive(Default)]
pub struct PathSummaries(Vec<(String, [PathCounts; 2])>);

impl PathSummaries {
    pub fn add(&mut self, name: &str, direction: Direction, increase: &PathCounts) {
        let index = self.index(name);
        self.0[index].1[direction as usize].add(increase);
    }

    /// The totals, with the recent figures of `peers`. A peer that is not heard says nothing about
    /// any one path, and is left out.
    pub fn summarise(&mut self, peers: &[PeerStatus]) -> Vec<PathSummary> {
        let paths =
            peers.iter().flat_map(|peer| peer.paths.iter().map(|path| (path, peer.link_up)));
        let paths =
            Vec::from_iter(paths.map(|(path, is_up)| (self.index(&path.name), path, is_up)));
        let mut summaries = Vec::new();
        for (index, (name, totals)) in self.0.iter().enumerate() {
            let named = || paths.iter().filter(|it| it.0 == index);
            let interfaces = distinct(named().filter_map(|(_, path, _)| path.interface.as_ref()));
            let sources = distinct(named().filter_map(|(_, path, _)| path.source.as_ref()));
            for (direction, counts) in DIRECTIONS.into_iter().zip(*totals) {
                let group = named().filter(|(_, _, is_up)| *is_up);
                let group = Vec::from_iter(group.map(|(_, path, _)| path.one_way(direction)));
                summaries.push(PathSummary {
                    name: name.clone(),
                    direction,
                    interfaces: interfaces.clone(),
                    sources: sources.clone(),
                    states: count_each(group.iter().map(|path| path.state)),
                    figures: combine(counts, &group),
                });
            }
        }
        summaries
    }

    fn index(&mut self, name: &str) -> usize {
        if let Some(index) = self.0.iter().position(|it| it.0 == name) {
            return index;
        }
        if self.0.len() >= MOST_NAMES && name != OTHER_PATHS {
            return self.index(OTHER_PATHS);
        }
        self.0.push((name.to_owned(), Default::default()));
        self.0.len() - 1
    }
}

fn distinct<'a, T: Ord + Clone + 'a>(values: impl Iterator<Item = &'a T>) -> BTreeSet<T> {
    BTreeSet::from_iter(values).into_iter().take(MOST_UPLINKS).cloned().collect()
}

fn combine(counts: PathCounts, group: &[&OneWay]) -> PathFigures {
    let mean = |figure: fn(&PathFigures) -> Option<f64>| {
        let values = || group.iter().filter_map(|path| figure(&path.figures));
        values().reduce(|a, b| a + b).map(|sum| sum / values().count() as f64)
    };
    PathFigures {
        counts,
        bits_per_s: group.iter().fold(0.0, |sum, path| sum + path.figures.bits_per_s),
        loss: mean(|path| path.loss),
        burst: mean(|path| path.burst),
        delay_ms: mean(|path| path.delay_ms),
        useful_share: mean(|path| path.useful_share),
        late_share: mean(|path| path.late_share),
    }
}
