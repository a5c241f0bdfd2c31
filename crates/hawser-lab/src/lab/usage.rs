//! The CPU time and memory that the lab's processes use, from the kernel's accounting.

use std::{fmt, fs};

use serde::{Deserialize, Serialize};

use crate::process::Reading;
use hawser_sim::scenario::Hop;
use hawser_sim::time::Nanos;

/// What a process is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Job {
    /// An endpoint that holds sending ends.
    Sender,
    /// A relay.
    Relay,
    /// An endpoint that holds receiving ends.
    Receiver,
    /// The lab's emulation of the hops.
    Proxy,
    /// The lab itself: the applications at both ends, and the checker.
    Load,
}

impl Job {
    /// The job of the endpoints at the end of `hop`.
    pub(super) fn beside(hop: Hop) -> Self {
        [Self::Sender, Self::Receiver][hop as usize]
    }

    /// Whether it is part of the transport, as opposed to the lab.
    pub fn is_under_test(self) -> bool {
        matches!(self, Self::Sender | Self::Relay | Self::Receiver)
    }
}

impl fmt::Display for Job {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(["sender", "relay", "receiver", "proxy", "load"][*self as usize])
    }
}

/// What one process used while the traffic ran.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Usage {
    /// What it was for.
    pub job: Job,
    /// User and system time.
    pub cpu: Nanos,
    /// Its greatest resident memory.
    pub peak_kib: u64,
    /// The greatest reading of its private memory.
    pub private_kib: u64,
    /// Its resident memory at even intervals, from the start to the end.
    pub resident_kib: Vec<u64>,
    #[serde(skip)]
    cpu_at_start: Nanos,
}

impl Usage {
    /// Starts counting from the reading `first`.
    pub fn new(job: Job, first: Reading) -> Self {
        let Reading { cpu, resident_kib, peak_kib, private_kib } = first;
        let resident_kib = vec![resident_kib];
        Self { job, cpu: 0, peak_kib, private_kib, resident_kib, cpu_at_start: cpu }
    }

    /// Takes note of a later reading.
    pub fn add(&mut self, reading: Reading) {
        self.cpu = reading.cpu.saturating_sub(self.cpu_at_start);
        self.peak_kib = self.peak_kib.max(reading.peak_kib);
        self.private_kib = self.private_kib.max(reading.private_kib);
        self.resident_kib.push(reading.resident_kib);
    }
}

/// The time of all of a machine's processors so far, in the kernel's ticks.
#[derive(Clone, Copy, Debug)]
pub struct Ticks {
    all: u64,
    idle: u64,
    stolen: u64,
}

/// A whole machine's CPU use while the traffic ran, as fractions of all its processors' time.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Machine {
    /// Spent on anything, the lab or not.
    pub busy: f64,
    /// Wanted, but given by the hypervisor to another guest.
    pub steal: f64,
}

impl Ticks {
    /// Asks the kernel.
    pub fn now() -> Self {
        let stat = fs::read_to_string("/proc/stat").unwrap_or_default();
        // User, nice, system, idle, waiting for a disk, interrupts, soft interrupts, stolen.
        let mut fields = stat.split_whitespace().skip(1).map_while(|field| field.parse().ok());
        let ticks: [u64; 8] = std::array::from_fn(|_| fields.next().unwrap_or(0));
        Self { all: ticks.iter().sum(), idle: ticks[3] + ticks[4], stolen: ticks[7] }
    }

    /// How the machine has fared since this reading.
    pub fn since(self) -> Machine {
        let now = Self::now();
        let all = now.all.saturating_sub(self.all).max(1) as f64;
        let [idle, steal] = [(now.idle, self.idle), (now.stolen, self.stolen)]
            .map(|(now, then)| now.saturating_sub(then) as f64 / all);
        Machine { busy: (1.0 - idle - steal).max(0.0), steal }
    }
}
