//! A configuration for tests that need some connection.

use std::array;

use crate::*;

const CONSOLE: Console = Console::new(2).unwrap();

/// The configuration of an end in the test vectors of `docs/vectors.txt`. It listens on two paths.
pub fn example_config(role: Role) -> ConnectionConfig {
    let keys =
        [0x40, 0x60].map(|first| PrivateKey::from_bytes(array::from_fn(|at| first + at as u8)));
    let (clock_error, paths) = match role {
        Role::Initiator => (Some(TimeDelta::from_micros(100)), [(45, 1500), (40, 1400)]),
        Role::Responder => (None, [(42, 1500); 2]),
    };
    let path = |(mbit, mtu): (u64, u16)| PathConfig {
        rate: Rate(mbit * 1_000_000),
        is_rate_assumed: false,
        mtu,
        min_delay: TimeDelta::ZERO,
        min_delay_back: TimeDelta::ZERO,
        metered: false,
        route: Route::Listen,
    };
    ConnectionConfig {
        id: ConnectionId(4007),
        key: keys[role as usize].clone(),
        peers: vec![PeerKey { console: CONSOLE, key: keys[role.peer() as usize].public() }],
        handover: None,
        role,
        keep_alive: DEFAULT_KEEP_ALIVE,
        importance: 0,
        generation: 3,
        clock_error,
        paths: paths.map(path).into(),
    }
}
