//! The roll-out of `docs/operations.md`: new tokens, new relays and a new secret, under connections that share trunks.

use hawser_proto::{PoolSecret, Route, TokenClaims};

use crate::rig::*;

const CONNECTIONS: usize = 16;

/// Reloads one side's file, with tokens that end so much later, and with these relays of the four.
fn reload(rig: &mut Rig, side: usize, later: u64, relays: std::ops::Range<usize>) {
    for end in (0..CONNECTIONS).map(|connection| 2 * connection + side) {
        let Route::Relays { token, .. } = &rig.ends[end].config.paths[FIBRE].route else {
            panic!()
        };
        let claims = TokenClaims { expires: token.claims().expires + later, ..token.claims() };
        let mut route = rig.route(FIBRE, claims);
        let Route::Relays { pool, .. } = &mut route else { panic!() };
        pool.retain(|it| {
            rig.relays[relays.clone()].iter().any(|relay| relay.address == it.address)
        });
        rig.set_route(end, FIBRE, route);
        // A thread serves its connections between those of a reload.
        let pause = rig.rng.u64(..MS).pow(2) / MS * rig.rng.u64(1..5);
        rig.run(pause);
    }
}

fn reload_relays(rig: &mut Rig, edit: impl Fn(&mut Vec<PoolSecret>)) {
    for relay in &mut rig.relays {
        edit(&mut relay.config.secrets);
        let config = relay.config.clone();
        relay.host.running().unwrap().reconfigure(config);
    }
}

/// Returns the messages that were lost in each step. Now and then a relay stalls, for less than the deadline.
fn roll_out(seed: u64) -> Vec<u64> {
    let setup = Setup::one_clean_path(seed).via(FIBRE, Via::Relays(4)).streams(CONNECTIONS, 60);
    let mut setup = setup.also(Direction::Back, Priority::Normal).each_path(|path| {
        for hop in [&mut path.near, &mut path.far] {
            (hop.shared, hop.rate_mbit) = (Some(true), Some(1_000.0));
            hop.delay_ms = Some([0.05, 1.0, 5.0][seed as usize % 3]);
        }
    });
    let thread = || Some(toml::from_str(&format!("connections = {CONNECTIONS}")).unwrap());
    (setup.scenario.sender_thread, setup.scenario.receiver_thread) = (thread(), thread());
    setup.traffic.lengths = 200..=200;
    let mut rig = setup.build();
    [CONSOLE, CRANE].into_iter().for_each(|side| reload(&mut rig, side, 0, 0..2));
    let mut rig = rig.open();
    (2..4).for_each(|relay| rig.change_relay(relay, Change::Kill));
    let secret = PoolSecret::from_bytes(rig.entropy());
    let mut before = rig.losses().iter().sum::<u64>();
    let step = |step: usize| {
        match step {
            0 | 1 => reload(&mut rig, step % 2, 1, 0..2),
            2 | 3 => reload(&mut rig, step % 2, 0, 0..4),
            4 => (2..4).for_each(|relay| rig.start_relay(relay)),
            5 => reload_relays(&mut rig, |secrets| secrets.push(secret.clone())),
            6 | 7 => reload(&mut rig, step % 2, 0, 0..4),
            8 => reload_relays(&mut rig, |secrets| drop(secrets.remove(0))),
            9 | 10 => reload(&mut rig, 1 - step % 2, 0, 2..4),
            _ => (0..2).for_each(|relay| rig.change_relay(relay, Change::Kill)),
        }
        let until = rig.now() + 2 * SECOND;
        while rig.now() < until {
            let (relay, pause, wait) =
                (rig.rng.usize(..4), rig.rng.u64(..=35 * MS), rig.rng.u64(60 * MS..200 * MS));
            if rig.relays[relay].host.running().is_some() {
                rig.change_relay(relay, Change::Pause);
                rig.run(pause);
                rig.change_relay(relay, Change::Wake);
            }
            rig.run(wait);
        }
        let lost = rig.losses().iter().sum::<u64>();
        lost - std::mem::replace(&mut before, lost)
    };
    (0..12).map(step).collect()
}

#[test]
fn no_step_of_a_roll_out_costs_a_message() {
    for seed in 0..3 {
        assert_eq!(roll_out(seed), [0; 12], "with seed {seed}");
    }
}
