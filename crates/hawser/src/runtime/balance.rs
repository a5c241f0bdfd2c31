//! Which connections should go to which thread. `journal/decisions/placement.md` has the reasons.

use super::peer::Key;

/// A thread that has used more of a core than this gives connections away. The rest is its reserve.
const FULL_FROM: f64 = 0.5;
/// A connection moves only if its new thread would still be this much less busy than the old one was. So it does not come back.
const MARGIN: f64 = 0.15;
/// A connection that takes less of a core is not worth a move.
const LEAST_SHARE: f64 = 0.004;
/// The most connections that move at once. Each has sockets of its own meanwhile.
const MOST_MOVES: usize = 16;

/// One thread, over the last interval.
pub(super) struct ThreadLoad {
    /// The share of a core that it used.
    pub busy: f64,
    /// Its connections that can move, each with its part of that.
    pub movable: Vec<(Key, f64)>,
}

/// The connections to move, each with the index of its new thread.
pub(super) fn plan(mut threads: Vec<ThreadLoad>) -> Vec<(Key, usize)> {
    let mut full = Vec::from_iter((0..threads.len()).filter(|&it| threads[it].busy > FULL_FROM));
    let mut moves = Vec::new();
    while moves.len() < MOST_MOVES {
        let by_load = |a: &usize, b: &usize| threads[*a].busy.total_cmp(&threads[*b].busy);
        let busiest = full.iter().copied().max_by(by_load);
        let Some((from, to)) = busiest.zip((0..threads.len()).min_by(by_load)) else { break };
        let (gap, movable) = (threads[from].busy - threads[to].busy, &mut threads[from].movable);
        let unevenness = |&place: &usize| (movable[place].1 - gap / 2.0).abs();
        let fitting =
            (0..movable.len()).filter(|&it| (LEAST_SHARE..=gap - MARGIN).contains(&movable[it].1));
        let Some(place) = fitting.min_by(|a, b| unevenness(a).total_cmp(&unevenness(b))) else {
            full.retain(|&other| other != from);
            continue;
        };
        let (key, share) = movable.swap_remove(place);
        threads[from].busy -= share;
        threads[to].busy += share;
        moves.push((key, to));
    }
    moves
}

#[cfg(test)]
mod tests {
    use hawser_proto::{ConnectionId, Role};

    use super::*;

    /// Each thread's connections, by their shares. Returns the threads' loads when nothing moves any more, and the moves.
    fn settle(threads: &[Vec<f64>]) -> (Vec<f64>, usize) {
        let placed =
            threads.iter().enumerate().flat_map(|(at, all)| all.iter().map(move |&it| (at, it)));
        let (mut connections, mut count) = (Vec::from_iter(placed), 0);
        loop {
            let loads = Vec::from_iter((0..threads.len()).map(|thread| {
                let own = (0..).zip(&connections).filter(|(_, it)| it.0 == thread);
                let movable =
                    Vec::from_iter(own.map(|(id, it)| ((ConnectionId(id), Role::Initiator), it.1)));
                ThreadLoad { busy: movable.iter().map(|it| it.1).sum(), movable }
            }));
            let (busy, moves) = (Vec::from_iter(loads.iter().map(|it| it.busy)), plan(loads));
            if moves.is_empty() {
                return (busy, count);
            }
            count += moves.len();
            assert!(count <= 2 * connections.len(), "connections go to and fro");
            moves.into_iter().for_each(|((id, _), to)| connections[id.0 as usize].0 = to);
        }
    }

    #[test]
    fn busy_neighbours_spread_over_the_idle_threads() {
        let (loads, moves) =
            settle(&[[vec![0.09; 10], vec![0.001; 22]].concat(), vec![], vec![], vec![]]);
        assert!(loads.iter().all(|&it| it < 0.23 + MARGIN + 0.01), "{loads:?}");
        assert!(moves <= 7);
    }

    #[test]
    fn nothing_moves_from_a_thread_with_a_reserve_or_to_one_as_busy_or_for_no_gain() {
        for threads in
            [[vec![0.015; 32], vec![]], [vec![0.025; 32], vec![0.025; 27]], [vec![0.9], vec![]]]
        {
            assert_eq!(settle(&threads).1, 0, "{threads:?}");
        }
    }

    #[test]
    fn any_load_settles_and_its_busiest_thread_is_no_busier() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..500 {
            let mut thread =
                |_| Vec::from_iter((0..rng.usize(..40)).map(|_| rng.f64().powi(6) / 4.0));
            let threads = Vec::from_iter((0..6).map(&mut thread));
            let before = threads.iter().map(|it| it.iter().sum()).fold(0.0, f64::max);
            assert!(settle(&threads).0.iter().all(|&it| it <= before + 1e-9));
        }
    }
}
