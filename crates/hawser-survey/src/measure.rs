//! Works out a [`Recording`] from what both ends have seen.

use std::collections::BTreeMap;

use anyhow::{Result, bail};

use crate::capacity::Bursts;
use crate::clocks::Offsets;
use crate::probes::STEADY_FROM;
use crate::recording::{Direction, Path, Recording, Runs, SharedFades};
use crate::trace::{Samples, Trace};
use crate::wire::BurstSeen;
use crate::{Micros, Plan, SECOND, floor, losses, tenths};

/// The places of the directions in each pair of values: from the prober, and to it.
pub const UP: usize = 0;
pub const DOWN: usize = 1;
/// A claim leaves a tenth for routes that were not seen, as `docs/clocks.md` says.
const CLAIMED_SHARE: f64 = 0.9;
/// A link that a burst overfills, but delays by less than this, has no queue or one that is full already.
const LEAST_QUEUE_MS: f64 = 2.0;
/// Two paths share their fades if they lose together so many times more than by chance, and for so long in all.
const SHARED_TIMES: f64 = 3.0;
const SHARED_MS: f64 = 100.0;

const CLOCKS_DISAGREE: &str = "the hosts' clocks differ in rate by over 200 ppm, or one host was \
    paused unseen; Hawser cannot keep a deadline between them";

/// What a survey has seen until some time.
pub struct Findings {
    pub(crate) seen: Observations,
    pub(crate) plan: Plan,
    pub(crate) until: Micros,
    pub(crate) failure: Option<String>,
}

#[derive(Clone)]
pub struct Observations {
    pub paths: Vec<[Seen; 2]>,
    /// For each second, a time in it, and the offset if both wall clocks were right.
    pub wall_offsets: BTreeMap<u32, (Micros, i64)>,
}

/// One direction of one path.
#[derive(Clone, Default)]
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

impl Findings {
    /// Works out the recording. What cannot be measured is left out, and named in its `failure`.
    pub fn measure(self) -> Result<Recording> {
        let Self { seen, plan, .. } = &self;
        let mut failures = Vec::from_iter(self.failure.clone());
        let Some((until, proved)) = seen.agreeing(self.until) else { bail!(CLOCKS_DISAGREE) };
        failures.extend((until < self.until).then(|| CLOCKS_DISAGREE.into()));
        let claimed = plan.clock_error_ms.map(|it| seen.with_wall_clocks(proved.clone(), it));
        let is_clock_claim_false = matches!(claimed, Some(None));
        let offsets = claimed.flatten().unwrap_or(proved);

        let (mut paths, mut traces) = (Vec::new(), Vec::new());
        for (seen, (name, address)) in seen.paths.iter().zip(plan.paths.clone()) {
            let ways = [UP, DOWN].map(|way| direction(&seen[way], way, &offsets, plan, until));
            let [Some((up, up_trace)), Some((down, down_trace))] = ways else {
                failures.push(format!(
                    "{name} carried too little to be measured; mend it, or leave it out"
                ));
                continue;
            };
            paths.push(Path { name, address, interface: None, is_metered: false, up, down });
            traces.push([up_trace, down_trace]);
        }
        let failure = failures.join(". Also, ");
        if paths.is_empty() {
            bail!(failure);
        }
        [UP, DOWN].into_iter().for_each(|way| sort_losses(&mut paths, &mut traces, way));
        // A path that loses the probes around a stall still shows it, but one that is down does not.
        let [crane_stalls_ms, centre_stalls_ms] = [UP, DOWN].map(|way| {
            let best = seen.paths.iter().max_by_key(|it| it[way].samples.arrived(until).count());
            best.map(|it| it[way].samples.stalls_ms(until)).unwrap_or_default()
        });
        Ok(Recording {
            seconds: traces[0][UP].trace.len() as f64 / 1e3,
            watched_seconds: None,
            failure: Some(failure).filter(|it| !it.is_empty()),
            is_clock_claim_false,
            crane_stalls_ms,
            centre_stalls_ms,
            shared_fades: shared_fades(&paths, &traces),
            paths,
        })
    }
}

impl Observations {
    pub fn new(paths: usize) -> Self {
        Self { paths: (0..paths).map(|_| <_>::default()).collect(), wall_offsets: BTreeMap::new() }
    }

    /// The latest time up to `until` before which the clocks agree, and their offsets.
    fn agreeing(&self, until: Micros) -> Option<(Micros, Offsets)> {
        let with_offsets = |until| Some((until, self.offsets(until)?));
        with_offsets(until).or_else(|| {
            let ends = Vec::from_iter((STEADY_FROM + SECOND..until).step_by(SECOND as usize));
            let good = ends.partition_point(|&it| self.offsets(it).is_some());
            with_offsets(ends[good.checked_sub(1)?])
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

/// One direction's trace.
struct Watched {
    trace: Trace,
    /// The milliseconds of it in which no burst hid the brief losses.
    for_ms: usize,
}

/// The figures of one direction, but for those that [`sort_losses`] gives, and its trace.
fn direction(
    seen: &Seen,
    way: usize,
    offsets: &Offsets,
    plan: &Plan,
    until: Micros,
) -> Option<(Direction, Watched)> {
    let proved = |(_, sent, lag)| offsets.proved_delay(way, sent, lag);
    let proved_ms = seen.samples.arrived(until).map(proved).min()?.max(0) as f64 / 1e3;
    let mut trace = seen.samples.trace(until, |sent, lag| offsets.likely_delay(way, sent, lag));
    let for_ms = trace.len() - trace.take_out_bursts();
    let loss = Some(trace.loss()).filter(|&it| it < 1.0 && seen.mtu > 0)?;
    let capacity = seen.bursts.capacity(plan.ceiling_mbit, trace.brief_loss())?;
    let slow_burst = seen.bursts.slow_burst(capacity.mbit, until);
    // The offsets come from the quickest path, whose own queue could hide this one's from either measure, but not from both.
    let has_floor = [Offsets::proved_delay, Offsets::likely_delay].iter().all(|delay| {
        let delays = seen
            .samples
            .arrived(until)
            .map(|(_, sent, lag)| (sent, delay(offsets, way, sent, lag)));
        floor::is_steady(&Vec::from_iter(delays), slow_burst)
    });
    let may_be_busy = !has_floor || (!capacity.is_least && capacity.queue_ms < LEAST_QUEUE_MS);
    let direction = Direction {
        rate_mbit: tenths(capacity.mbit),
        is_rate_least: capacity.is_least,
        swing: capacity.swing,
        dips: Some(seen.bursts.dips(&capacity, &seen.samples.times(), until)),
        queue_ms: tenths(capacity.queue_ms),
        mtu: seen.mtu,
        delay_ms: tenths(trace.delay_ms(0.0).max(0.0)),
        min_delay_ms: if may_be_busy { 0.0 } else { tenths(CLAIMED_SHARE * proved_ms) },
        may_be_busy,
        p99_ms: tenths(trace.delay_ms(0.99)),
        loss,
        ..Direction::default()
    };
    Some((direction, Watched { trace, for_ms }))
}

/// Takes the runs out of each path's trace in one direction. What is left are its fades.
fn sort_losses(paths: &mut [Path], traces: &mut [[Watched; 2]], way: usize) {
    let all = Vec::from_iter(traces.iter().map(|it| it[way].trace.losses()));
    for (place, (path, traces)) in paths.iter_mut().zip(traces).enumerate() {
        let mut others = Vec::from_iter(all.iter().map(Vec::as_slice));
        let runs = losses::runs(others.remove(place), &others);
        let Watched { trace, for_ms } = &mut traces[way];
        trace.take_out(&runs);
        let (it, fades) = (if way == UP { &mut path.up } else { &mut path.down }, trace.losses());
        it.runs = Runs::of(&runs, *for_ms);
        it.fades = fades.len();
        it.longest_fade_ms = fades.iter().map(|it| it.len()).max().unwrap_or(0);
        it.delays = trace.to_file(it.delay_ms);
    }
}

fn shared_fades(paths: &[Path], traces: &[[Watched; 2]]) -> Vec<SharedFades> {
    let pairs = (0..paths.len()).flat_map(|b| (0..b).map(move |a| (a, b)));
    let shared = pairs.filter_map(|(a, b)| {
        let together = [UP, DOWN].into_iter().filter_map(|way| {
            // Some of the runs that met by chance have stayed in the traces.
            let [all_a, all_b] = [a, b].map(|it| paths[it].directions()[way].1.loss);
            let [a, b] = [a, b].map(|it| &traces[it][way].trace);
            let share = a.loss_with(b);
            let is_chance = share < (SHARED_TIMES * a.loss() * b.loss()).max(all_a * all_b);
            (!is_chance && share * a.len() as f64 >= SHARED_MS).then_some(share)
        });
        let share = together.reduce(f64::max)?;
        Some(SharedFades { paths: [a, b].map(|it| paths[it].name.clone()), share })
    });
    shared.collect()
}
