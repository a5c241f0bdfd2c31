//! Plays a scenario against the protocol in virtual time.
//!
//! The streams are divided into groups that share nothing. Each group is played in a [`World`] of
//! its own, on whichever thread is free. All sums are of integers, so a seed gives the same report
//! whatever the threads do. The protocol takes no time here, unless the scenario gives its ends
//! threads.

use std::fmt;
use std::time::Duration;

use nix::time::{ClockId, clock_gettime};
use rayon::prelude::*;
use serde::Serialize;

use crate::priority::harm_by_others;
use crate::recovery::excess_misses;
use crate::report::{Limit, Report};
use crate::scenario::{DRIVER_TIMEOUT, Scenario};
use crate::time::SECOND;
use crate::world::{Diagnostics, Played, World};

/// What came of a simulated run.
#[derive(Clone, Debug, Serialize)]
pub struct Outcome {
    /// The checker's findings.
    #[serde(flatten)]
    pub report: Report,
    /// The protocol's own account, which the checker never sees.
    pub diagnostics: Diagnostics,
    /// The simulator's processor time for each message, protocol included. Alone of all these
    /// figures, it differs from run to run.
    pub sim_cpu_us_per_packet: f64,
}

/// Plays `scenario`, which must have passed its [check](Scenario::check).
pub fn run(scenario: &Scenario) -> Outcome {
    let sum = play(scenario);
    let mut report = Report::new(scenario, &sum.verdict, &sum.wire);
    if sum.never_up > 0 {
        report.fail(format!(
            "{} streams were not up after {} s",
            sum.never_up,
            DRIVER_TIMEOUT / SECOND
        ));
    }
    let alarms = sum.diagnostics.blaming_alarms;
    if let Some(most) = scenario.expect.blaming_alarms {
        let reason = format!("blaming_alarms is {alarms}, above {most}");
        report.demand(None, ("blaming_alarms", alarms as f64, Limit::Most(most as f64)), reason);
    }
    let replay = |scenario: &Scenario| play(scenario).verdict;
    if scenario.expect.recovers_fully {
        // The reruns cost time, and a run that has failed already does not need them.
        let excess = report.pass.then(|| excess_misses(scenario, &sum.verdict, replay));
        let [with, without] = excess.flatten().unwrap_or_default();
        let reason = format!(
            "more was missed after healing than without the faults (on average {with:.1} against {without:.1})"
        );
        report.demand(None, ("recovers_fully", with - without, Limit::Most(0.0)), reason);
    }
    for (table, also) in scenario.also_tables().enumerate() {
        let harm = harm_by_others(scenario, table, &sum.verdict, replay);
        let [with, without] = harm.unwrap_or_default();
        let reason = format!(
            "the other streams cost it its share (outside faults, {with:.6} on time against {without:.6} alone)"
        );
        report.demand(Some(&also.name), ("as_if_alone", without - with, Limit::Most(0.0)), reason);
    }
    let sim_cpu_us_per_packet = sum.cpu_time.as_secs_f64() * 1e6 / report.sent.max(1) as f64;
    Outcome { report, diagnostics: sum.diagnostics, sim_cpu_us_per_packet }
}

fn play(scenario: &Scenario) -> Played {
    let (streams, per_world) = (scenario.stream_count(), scenario.coupled_streams());
    let play_world = |first: usize| {
        let began = thread_cpu_time();
        let played = World::new(scenario, first..streams.min(first + per_world)).play();
        Played { cpu_time: thread_cpu_time() - began, ..played }
    };
    let firsts = (0..streams).into_par_iter().step_by(per_world).with_max_len(1);
    firsts.map(play_world).reduce_with(Played::merge).unwrap_or_default()
}

fn thread_cpu_time() -> Duration {
    clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID).map(Duration::from).unwrap_or_default()
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}\n", self.report)?;
        self.diagnostics.write(f, &self.report)?;
        write!(
            f,
            "  simulator     {:.2} µs of processor for each message",
            self.sim_cpu_us_per_packet
        )
    }
}
