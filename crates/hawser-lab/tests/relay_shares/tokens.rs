//! A token does not name a path, so its holder can attach on all eight.

use super::*;

/// It sends nearly the token's 45 Mbit/s on each path.
#[test]
fn one_token_has_its_rate_once_on_all_its_paths_together() {
    for paths in [1, 8] {
        let mut world = World::new(paths);
        for number in 0..8_000 {
            (0..paths)
                .for_each(|path| world.send(CONSOLE, path, kind::SOURCE, source(number, 1_200)));
            if number % 4 == 0 {
                world.step();
            }
        }
        let bits = world.at_crane.iter().map(|it| it.body.len() * 8).sum::<usize>();
        let mbit = bits as f64 / 2.0 / 1e6;
        assert!((38.0..=45.0).contains(&mbit), "{mbit} Mbit/s on {paths} paths");
    }
}
