//! What else could be done with the same paths.

use fastrand::Rng;
use serde_json::{Value, json};

use crate::transmit::SOURCE_OVERHEAD;
use crate::world::airtime_ms;
use crate::{Goal, Lane, Loss, PathRule, Rule, World, search};

/// Every message on every path.
pub fn copies(world: &World) -> Rule {
    let path = PathRule { lanes: vec![Lane::plain(1.0, 0.0)], ..PathRule::default() };
    Rule { paths: vec![path; world.paths.len()], hold_ms: 0.0 }
}

/// Copies, and `share` of the messages once more on the quickest path, as late as is safe.
pub fn copies_and_repeat(world: &World, share: f64) -> Rule {
    let mut rule = copies(world);
    rule.paths[0].lanes.push(Lane::plain(share, 0.78));
    rule
}

/// The best systematic Reed-Solomon block code within `wire_ratio`, tuned to this very world:
/// its block length, each path's parity and when that is sent. Sources take the quickest path,
/// and small symbols have blocks of their own so as not to be padded. Takes minutes of CPU time.
///
/// The limit is a price, not a wall, so plot the wire ratio that [`measure`](crate::measure) finds.
pub fn reed_solomon(world: &World, wire_ratio: f64, seed: u64) -> Rule {
    let goal = |seconds| Goal {
        worlds: vec![(world.clone(), 1.0)],
        wire_ratio,
        path_ratios: Vec::new(),
        seconds,
        exhaustive: false,
        generations: 25,
    };
    // Short and long blocks are different optima, and one search would find only one of them.
    let tuned = ["0.1..3", "3..9", "9..17"].map(|periods| {
        let family = block_family(world.paths.len(), periods);
        let rule = search(&family, &goal(400.0), seed).expect("the family describes a rule");
        (goal(30_000.0).score(&rule, seed), rule)
    });
    tuned.into_iter().min_by(|a, b| a.0.total_cmp(&b.0)).expect("there are three").1
}

fn block_family(paths: usize, periods_ms: &str) -> Value {
    let parity = |path: usize, sizes| {
        let spread = [format!("from{path}=0..1"), format!("to{path}=0..1")];
        let block = json!({ "period_ms": format!("period={periods_ms}"), "spread": spread });
        json!({ "sizes": sizes, "rate": format!("rate{path}=0..1.6"), "shape": { "block": block } })
    };
    let lanes = |path| {
        let mut lanes = Vec::from_iter((path == 0).then(|| json!(Lane::plain(1.0, 0.0))));
        lanes.extend([parity(path, "small"), parity(path, "large")]);
        json!({ "lanes": lanes })
    };
    json!({ "paths": (0..paths).map(lanes).collect::<Vec<_>>() })
}

/// The share missed by a sender that foresees every fade, and so sends each message once, on the
/// slowest path that will deliver it in time. Bursts counted in packets cost such a sender nothing.
pub fn foresight(world: &World, seconds: f64, seed: u64) -> f64 {
    const SPAN_MS: f64 = 60_000.0;
    let mut rng = Rng::with_seed(seed);
    let (mut sent, mut missed) = (0u64, 0u64);
    for _ in 0..(seconds * 1000.0 / SPAN_MS).ceil() as usize {
        let mut links: Vec<_> = (world.paths.iter().rev())
            .map(|path| {
                let mut fades = match path.loss {
                    Loss::Fades { .. } => path.loss.outages(&[], SPAN_MS, &mut rng),
                    Loss::Bursts { .. } => Vec::new(),
                };
                fades.reverse();
                (path, fades, 0f64)
            })
            .collect();
        for message in world.traffic.messages(SPAN_MS, &mut rng) {
            let carried = links.iter_mut().any(|(path, fades, free)| {
                let airtime = airtime_ms(message.bytes + SOURCE_OVERHEAD, path.mbit);
                *free = free.max(message.born);
                while let Some(fade) = fades.pop_if(|fade| fade.start <= *free + airtime) {
                    *free = free.max(fade.end - airtime);
                }
                let in_time = *free + airtime <= message.born + world.horizon_ms(path);
                if in_time {
                    *free += airtime;
                }
                in_time
            });
            sent += 1;
            missed += u64::from(!carried);
        }
    }
    missed as f64 / sent.max(1) as f64
}
