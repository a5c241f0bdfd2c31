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

/// The token has the sum of the two paths' rates. The second path's datagrams were held back, and now come at twice that.
#[test]
fn a_burst_on_one_path_of_a_token_costs_its_other_path_nothing() {
    let mut world = World::with_console(2, |console| {
        [console.paths[0].rate, console.paths[1].rate] = [Rate(35_000_000), Rate(10_000_000)];
    });
    for number in 0..3_000 {
        (0..3).for_each(|_| world.send(CONSOLE, 1, kind::SOURCE, source(number, 1_200)));
        world.send(CONSOLE, 0, kind::SOURCE, source(number, 1_200));
        if number % 3 == 0 {
            world.step();
        }
    }
    world.step();
    assert_eq!(world.at_crane.iter().filter(|it| it.path == 0).count(), 3_000);
}

#[test]
fn one_token_takes_up_a_relays_room_once_for_all_its_paths() {
    let mut world = World::new(5);
    let config = Site::new(Ipv4Addr::LOCALHOST).relay().resolve(&System::beside("".as_ref()));
    let (max_connections, max_rate) = (1, Some(Rate(50_000_000)));
    world.relay.reconfigure(RelayConfig { max_connections, max_rate, ..config.unwrap().config });
    (0..5).for_each(|path| world.send(CONSOLE, path, kind::SOURCE, source(0, 100)));
    world.step();
    assert_eq!(world.at_crane.iter().filter(|it| it.kind == kind::SOURCE).count(), 5);
}
