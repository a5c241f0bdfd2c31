//! A session outlasts a rotation only if the other end has the new key.

use super::*;

impl Ends {
    /// Gives one end its keys and the other's, each as the byte that stands for it.
    fn set_keys(&mut self, end: usize, own: &[u8], other: &[u8]) {
        let key = |&byte| PrivateKey::from_bytes([byte; 32]);
        let public = |bytes: &[u8]| {
            Vec::from_iter(bytes.iter().map(|it| PrivateKey::from_bytes([*it; 32]).public().into()))
        };
        self.ends[end].set_consoles(self.now, public(&other[..1]), None);
        let second = SecondKeys { own: own.get(1).map(key), peers: public(&other[1..]) };
        self.ends[end].rotate_keys(self.now, key(&own[0]), &second);
    }
}

#[test]
fn whoever_has_only_the_old_key_loses_its_session_with_the_last_step() {
    for (holder, is_thief) in [(0, false), (1, false), (0, true), (1, true)] {
        let mut ends = Ends::new(2, 1);
        let (old, new, others) = (1 + holder as u8, 9, [2 - holder as u8]);
        for step in [&[old, new][..], &[new, old], &[new]] {
            ends.expect_delivery();
            ends.set_keys(1 - holder, &others, step);
            if !is_thief {
                ends.set_keys(holder, step, &others);
            }
        }
        let before = ends.delivered;
        _ = ends.ends[0].send(ends.now, ends.streams[0], ends.now, &[7; 100]);
        ends.run(100, false);
        assert_eq!(ends.delivered - before, usize::from(!is_thief), "{holder} {is_thief}");
    }
}

#[test]
fn a_rotation_that_is_one_step_behind_the_other_ends_loses_no_message() {
    for (leader, first) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
        let mut ends = Ends::new(2, 1);
        ends.expect_delivery();
        for edit in 1..=4 {
            let keys = [0, 1].map(|end| {
                let (old, new) = (1 + end as u8, 8 + end as u8);
                let steps = [&[old][..], &[old, new], &[new, old], &[new], &[new]];
                steps[edit - usize::from(end != leader)].to_vec()
            });
            for end in [first, 1 - first] {
                ends.set_keys(end, &keys[end], &keys[1 - end]);
                let before = ends.delivered;
                ends.run(1, true);
                ends.run(100, false);
                assert_eq!(ends.delivered - before, 1, "{leader} {first} {edit} {end}");
                ends.expect_delivery();
            }
        }
    }
}

#[test]
fn no_walk_of_two_rotations_forwards_and_back_loses_a_message() {
    for seed in 0..60 {
        let (mut ends, mut rng) = (Ends::new(2, 1), fastrand::Rng::with_seed(seed));
        let mut keys = [vec![1], vec![2]];
        ends.expect_delivery();
        for edit in 2..20 {
            for (end, keys) in (0..).zip(&mut keys) {
                match (keys.len(), rng.u8(..4)) {
                    (_, 0) => {}
                    (1, _) => keys.push(2 * edit + end),
                    (_, 1) => keys.truncate(1),
                    _ => keys.reverse(),
                }
            }
            let first = rng.usize(..2);
            for end in [first, 1 - first] {
                ends.set_keys(end, &keys[end], &keys[1 - end]);
                let before = ends.delivered;
                ends.run(1, true);
                ends.run(100, false);
                assert_eq!(ends.delivered - before, 1, "seed {seed}: {keys:?}");
            }
        }
    }
}
