//! Works out a [`Recording`] from what both ends have seen.

use std::collections::BTreeMap;

use anyhow::{Context, Result};

use crate::capacity::Bursts;
use crate::clocks::Offsets;
use crate::recording::{Direction, Path, Recording, SharedFades};
use crate::trace::{Samples, Trace};
use crate::wire::BurstSeen;
use crate::{Micros, Plan, floor};

/// The places of the directions in each pair of values: from the prober, and to it.
pub const UP: usize = 0;
pub const DOWN: usize = 1;
/// What the steady probes take of a full link.
const STEADY_MBIT: f64 = 0.4;
/// A claim leaves a tenth for routes that were not seen, as `docs/clocks.md` says.
const CLAIMED_SHARE: f64 = 0.9;
/// A link that a burst overfills, but delays by less than this, has no queue or one that is full already.
const LEAST_QUEUE_MS: f64 = 2.0;
/// Two paths share their fades if they lose together so many times more than by chance, and for so long in all.
const SHARED_TIMES: f64 = 3.0;
const SHARED_MS: f64 = 100.0;

pub struct Observations {
    pub paths: Vec<[Seen; 2]>,
    /// For each second, a time in it, and the offset if both wall clocks were right.
    pub wall_offsets: BTreeMap<u32, (Micros, i64)>,
}

/// One direction of one path.
#[derive(Default)]
pub struct Seen {
    pub mtu: u16,
    pub bursts: Bursts,
    pub samples: Samples,
}

impl Seen {
    pub fn note(&mut self, mtu: u16, burst: Option<BurstSeen>) {
        self.mtu = self.mtu.max(mtu);
        burst.into_iter().for_each(|it| self.bursts.note(it));
    }
}

impl Observations {
    pub fn new(paths: usize) -> Self {
        Self { paths: (0..paths).map(|_| <_>::default()).collect(), wall_offsets: BTreeMap::new() }
    }

    pub fn measure(&self, plan: &Plan, until: Micros) -> Result<Recording> {
        let proved = self.offsets(until).context(
            "the hosts' clocks differ in rate by over 200 ppm, or one host was paused unseen; \
             Hawser cannot keep a deadline between them",
        )?;
        let claimed = plan.clock_error_ms.map(|it| self.with_wall_clocks(proved.clone(), it));
        let is_claim_false = matches!(claimed, Some(None));
        let offsets = claimed.flatten().unwrap_or(proved);

        let (mut paths, mut traces) = (Vec::new(), Vec::new());
        for (seen, (name, address)) in self.paths.iter().zip(&plan.paths) {
            let [up, down] =
                [UP, DOWN].map(|way| direction(&seen[way], way, &offsets, plan, until));
            let ((up, up_trace), (down, down_trace)) = up.zip(down).with_context(|| {
                format!("{name} carried too little to be measured; mend it, or leave it out")
            })?;
            paths.push(Path {
                name: name.clone(),
                address: *address,
                interface: None,
                is_metered: false,
                up,
                down,
            });
            traces.push([up_trace, down_trace]);
        }
        // A path that loses the probes around a stall still shows it, but one that is down does not.
        let [crane_stalls_ms, centre_stalls_ms] = [UP, DOWN].map(|way| {
            let best = self.paths.iter().max_by_key(|it| it[way].samples.arrived(until).count());
            best.map(|it| it[way].samples.stalls_ms(until)).unwrap_or_default()
        });
        Ok(Recording {
            seconds: traces[0][UP].len() as f64 / 1e3,
            watched_seconds: None,
            failure: None,
            is_clock_claim_false: is_claim_false,
            crane_stalls_ms,
            centre_stalls_ms,
            shared_fades: shared_fades(&paths, &traces),
            paths,
        })
    }

    fn offsets(&self, until: Micros) -> Option<Offsets> {
        let mut offsets = Offsets::new(until);
        for (way, seen) in self.paths.iter().flat_map(|it| it.iter().enumerate()) {
            let arrived = seen.samples.arrived(until);
            arrived.for_each(|(_, sent, lag)| offsets.bound(way, sent, lag.into()));
        }
        offsets.settle()
    }

    fn with_wall_clocks(&self, mut offsets: Offsets, error_ms: f64) -> Option<Offsets> {
        let both_errors = (2e3 * error_ms).ceil() as i64;
        for &(time, offset) in self.wall_offsets.values() {
            offsets.bound(UP, time, both_errors.saturating_add(offset));
            offsets.bound(DOWN, time, both_errors.saturating_sub(offset));
        }
        offsets.settle()
    }
}

/// The figures of one direction, and its delays and fades.
fn direction(
    seen: &Seen,
    way: usize,
    offsets: &Offsets,
    plan: &Plan,
    until: Micros,
) -> Option<(Direction, Trace)> {
    let proved = |(_, sent, lag)| offsets.proved_delay(way, sent, lag);
    let proved_ms = seen.samples.arrived(until).map(proved).min()?.max(0) as f64 / 1e3;
    let mut trace = seen.samples.trace(until, |sent, lag| offsets.likely_delay(way, sent, lag));
    let loss = Some(trace.loss()).filter(|&it| it < 1.0 && seen.mtu > 0)?;
    let capacity = seen.bursts.capacity(plan.ceiling_mbit, trace.brief_loss(), STEADY_MBIT)?;
    // The offsets come from the quickest path, whose own queue could hide this one's from either measure, but not from both.
    let has_floor = [Offsets::proved_delay, Offsets::likely_delay].iter().all(|delay| {
        let delays = seen
            .samples
            .arrived(until)
            .map(|(_, sent, lag)| (sent, delay(offsets, way, sent, lag)));
        floor::is_steady(&Vec::from_iter(delays))
    });
    let may_be_busy = !has_floor || (!capacity.is_least && capacity.queue_ms < LEAST_QUEUE_MS);
    let (delay_ms, runs) = (trace.delay_ms(0.0).max(0.0), trace.take_runs());
    let tenths = |value: f64| (value * 10.0).floor() / 10.0;
    let fades = trace.losses();
    let direction = Direction {
        rate_mbit: tenths(capacity.mbit),
        is_rate_least: capacity.is_least,
        swing: capacity.swing,
        queue_ms: tenths(capacity.queue_ms),
        mtu: seen.mtu,
        delay_ms: tenths(delay_ms),
        min_delay_ms: if may_be_busy { 0.0 } else { tenths(CLAIMED_SHARE * proved_ms) },
        may_be_busy,
        p99_ms: tenths(trace.delay_ms(0.99)),
        loss,
        fades: fades.len(),
        longest_fade_ms: fades.iter().map(|it| it.len()).max().unwrap_or(0),
        runs,
        delays: trace.to_file(tenths(delay_ms)),
    };
    Some((direction, trace))
}

fn shared_fades(paths: &[Path], traces: &[[Trace; 2]]) -> Vec<SharedFades> {
    let pairs = (0..paths.len()).flat_map(|b| (0..b).map(move |a| (a, b)));
    let shared = pairs.filter_map(|(a, b)| {
        let together = traces[a].iter().zip(&traces[b]).filter_map(|(a, b)| {
            let share = a.loss_with(b);
            let is_chance = share < SHARED_TIMES * a.loss() * b.loss();
            (!is_chance && share * a.len() as f64 >= SHARED_MS).then_some(share)
        });
        let share = together.reduce(f64::max)?;
        Some(SharedFades { paths: [a, b].map(|it| paths[it].name.clone()), share })
    });
    shared.collect()
}
