//! The real-process driver: it plays a scenario against the `hawser` program, over real sockets.
//!
//! ```text
//!  console -> sender -> near proxy ===> relays ===> far proxy -> receiver -> crane, checker
//!  \______ a centre's host _______/  a relay's host  \__________ a crane's host __________/
//! ```
//!
//! Each main stream has a connection of its own, which its `also` streams share. Those that go back
//! have their sending application at the crane's host, and their checker at the centre's.
//!
//! Each host plays its share and writes a [`Record`], and the records add up to a [`Summary`]. A
//! lab on one machine is one host with every role. `docs/testing.md` says how to run both kinds.

mod cluster;
mod config_files;
mod console;
mod crane;
pub mod demo;
pub mod emulator;
mod host;
mod inside;
mod layout;
mod namespaces;
mod parent_guard;
mod plan;
mod ports;
mod proxy;
mod record;
mod rings;
mod run_state;
mod services;
mod shared_checker;
mod sockets;
mod stalls;
mod summary;
pub(crate) mod usage;
mod verdict;
mod watchdog;

use std::num::NonZeroUsize;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread;

use nix::unistd::Pid;

pub use self::cluster::bare::{BareLoad, BareReport, Bundles, measure as measure_network};
pub use self::cluster::placement::{Cluster, Host, Placement, Role};
pub use self::host::play;
pub use self::inside::play_links_inside;
pub use self::parent_guard::exec_guarded;
pub use self::plan::{CentreRestart, Handover, Plan, Resize};
pub use self::proxy::serve as serve_proxy;
pub use self::record::Record;
pub use self::stalls::StallTotals;
pub use self::summary::{HostSummary, JobUsage, NetworkSummary, Summary};
pub use self::usage::{Job, Machine};
pub use self::verdict::{Phase, Sorted, StallVerdict, Streams, StruckMisses, Tally};
use hawser_sim::scenario::{Hop, Scenario};
use hawser_sim::time::Nanos;

/// One host's local settings. They may differ between hosts.
#[derive(Clone, Debug)]
pub struct Settings {
    /// The `hawser` program.
    pub program: PathBuf,
    /// Another build that runs the endpoints and relays.
    pub services: Option<PathBuf>,
    /// An endpoint gets one thread for each this many messages a second. If `None`, the value is
    /// derived from the scenario and the number of cores.
    pub pps_per_thread: Option<f64>,
    /// Each endpoint runs in a time namespace of its own, with its own monotonic clock.
    pub own_clocks: bool,
    /// The transport reaches the proxies over veth pairs that cut every GSO run in software.
    pub veth: bool,
    /// There are no proxies, and each process plays the links of what it reads.
    pub links_inside: bool,
    /// The applications attach to rings in shared memory, and not to UDP gateways.
    pub rings: bool,
    /// The size of a full bundle between machines. If `None`, it is what the route's MTU allows.
    pub bundle_bytes: Option<usize>,
    /// It is told once, shortly before the traffic begins.
    pub started: Option<mpsc::Sender<Started>>,
}

/// A lab whose streams are all up.
pub struct Started {
    /// When the scenario's time begins, on the monotonic clock.
    pub origin: Nanos,
    /// Its endpoints and relays.
    pub processes: Vec<(Job, Pid)>,
}

impl Settings {
    /// At the lower limit a thread adds almost no delay. At the upper limit it costs less for each
    /// message, and still uses well under one core, which leaves room for bursts.
    const PPS_PER_THREAD: RangeInclusive<f64> = 16_000.0..=50_000.0;
    /// A centre on shared hops has few, full threads. Connections choose threads in groups of 32, and
    /// this is one group of consoles. Two overload a thread on a slow machine.
    const PPS_PER_FULL_THREAD: f64 = 64_000.0;
    /// The lab's own threads then use under two thirds of a core each.
    const PPS_PER_LAB_THREAD: f64 = 64_000.0;

    /// The defaults, for this `hawser` program.
    pub fn new(program: PathBuf) -> Self {
        Self {
            program,
            services: None,
            pps_per_thread: None,
            own_clocks: false,
            veth: false,
            links_inside: false,
            rings: false,
            bundle_bytes: None,
            started: None,
        }
    }

    /// The program that runs the endpoints and relays.
    pub(crate) fn services(&self) -> &Path {
        self.services.as_ref().unwrap_or(&self.program)
    }

    /// The threads for an endpoint that carries `pps` messages a second.
    fn threads(&self, scenario: &Scenario, pps: f64) -> NonZeroUsize {
        // No process takes over a third of the cores, unless it has to.
        let (least, most) = Self::PPS_PER_THREAD.into_inner();
        let fitting = match Hop::BOTH.into_iter().any(|hop| scenario.shares(hop)) {
            true => Self::PPS_PER_FULL_THREAD,
            false => (3.0 * pps / cores().get() as f64).clamp(least, most),
        };
        threads_for(pps / self.pps_per_thread.unwrap_or(fitting))
    }

    /// The threads for a proxy that carries `pps` messages a second. On a large machine it gets at
    /// most a quarter of the cores: a busier thread takes longer turns, which cost less. Bundles and
    /// segmentation in software double its work, so a `costly` one gets twice as many.
    fn lab_threads(pps: f64, costly: bool) -> usize {
        let times = 1 + usize::from(costly);
        let wanted = threads_for(times as f64 * pps / Self::PPS_PER_LAB_THREAD);
        wanted.get().min(times * cores().get().max(16) / 4)
    }
}

fn cores() -> NonZeroUsize {
    thread::available_parallelism().unwrap_or(NonZeroUsize::MIN)
}

fn threads_for(wanted: f64) -> NonZeroUsize {
    NonZeroUsize::new(wanted.ceil() as usize).unwrap_or(NonZeroUsize::MIN).min(cores())
}

/// A run's progress, reported once a second.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    /// The scenario's time.
    pub elapsed: Nanos,
    /// Messages handed to this host's cranes so far.
    pub delivered: u64,
    /// Numbers reported lost to them.
    pub lost: u64,
}
