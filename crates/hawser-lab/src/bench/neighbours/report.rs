//! The results, and the bar that they are held to.

use std::fmt;

use serde::Serialize;

use super::probe::Delivery;

/// The largest share of its messages that the neighbour may miss.
const MAX_MISSED: f64 = 0.001;
/// The most that its 99th percentile may rise.
const MAX_GAIN_MS: f64 = 1.0;

/// The results of all cases.
#[derive(Debug, Serialize)]
pub struct Report {
    /// In the order in which they ran.
    pub cases: Vec<Outcome>,
}

/// The result of one case.
#[derive(Debug, Serialize)]
pub struct Outcome {
    /// The name of the case.
    pub case: &'static str,
    /// The neighbour's messages while it had the thread to itself.
    pub before: Delivery,
    /// Its messages from the first moment of the attack, or of the cranes' death.
    pub during: Delivery,
    /// What the attacker sent, with IP and UDP headers.
    pub attack_mbit: f64,
    /// The CPU time of the process under test meanwhile, in cores.
    pub cores: f64,
    /// Its peak resident memory.
    pub peak_mib: f64,
}

impl Report {
    /// Whether every message that arrived was intact and in order.
    pub fn is_safe(&self) -> bool {
        self.cases.iter().all(|case| case.before.wrong + case.during.wrong == 0)
    }
}

impl Outcome {
    fn meets_the_bar(&self) -> bool {
        let Self { before, during, .. } = self;
        during.missed as f64 <= during.sent as f64 * MAX_MISSED
            && during.p99_ms <= before.p99_ms + MAX_GAIN_MS
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "case              Mbit/s cores MiB   missed  p99 ms before, during  max ms")?;
        for outcome in &self.cases {
            let Outcome { case, before, during, attack_mbit, cores, peak_mib } = outcome;
            let missed = 100.0 * during.missed as f64 / during.sent as f64;
            write!(f, "{case:18}{attack_mbit:6.0}{cores:6.2}{peak_mib:4.0}{missed:8.2}%")?;
            write!(f, "{:15.2}{:8.2}{:8.1}", before.p99_ms, during.p99_ms, during.max_ms)?;
            writeln!(f, "{}", if outcome.meets_the_bar() { "" } else { " HURT" })?;
        }
        let met = self.cases.iter().filter(|outcome| outcome.meets_the_bar()).count();
        write!(f, "in {met} of {} cases the neighbour kept 99.9% ", self.cases.len())?;
        write!(f, "and gained at most {MAX_GAIN_MS} ms at p99")
    }
}
