//! The real-process driver: it plays a scenario against the `hawser` program, over real sockets.
//!
//! ```text
//!  console -> sender -> near proxy ===> relays ===> far proxy -> receiver -> crane and judge
//!  \______ a centre's host _______/  a relay's host  \__________ a crane's host __________/
//! ```
//!
//! Each host plays its share and writes a [`Record`], and the records add up to a [`Summary`]. A
//! lab on one machine is one host with every role. `docs/lab.md` says how to run both kinds.

mod cluster;
mod console;
mod crane;
mod crew;
pub mod demo;
pub mod guest;
mod host;
mod operator;
mod plan;
pub(crate) mod process;
mod proxy;
mod record;
mod site;
mod stage;
mod summary;
mod tether;
mod usage;
mod witness;

use std::num::NonZeroUsize;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::thread;

pub use self::host::play;
pub use self::plan::{CentreRestart, Cluster, Plan, Resize, Role, Seat};
pub use self::proxy::serve as serve_proxy;
pub use self::record::Record;
pub use self::summary::{JobUsage, NetworkSummary, Summary};
pub use self::tether::tether;
pub use self::usage::{Job, Machine};
use hawser_sim::time::Nanos;

/// How one host goes about its share. Hosts need not agree on this.
#[derive(Clone, Debug)]
pub struct Settings {
    /// The `hawser` program.
    pub program: PathBuf,
    /// A process gets a thread for each so many messages a second of the streams that it carries.
    /// With none, that follows from how many cores there are to spare.
    pub pps_per_thread: Option<f64>,
    /// Each endpoint runs in a time namespace of its own, with its own monotonic clock.
    pub own_clocks: bool,
}

impl Settings {
    /// At the least, a thread takes short turns and adds next to no delay. At the most it is cheaper
    /// for each message, and still well under a core, so that it has room for bursts.
    const PPS_PER_THREAD: RangeInclusive<f64> = 16_000.0..=50_000.0;

    /// The defaults, for this `hawser` program.
    pub fn new(program: PathBuf) -> Self {
        Self { program, pps_per_thread: None, own_clocks: false }
    }

    /// The threads for a process that carries `pps` messages a second.
    fn threads(&self, pps: f64) -> NonZeroUsize {
        let cores = thread::available_parallelism().unwrap_or(NonZeroUsize::MIN);
        // No process takes over a third of the cores, unless it has to.
        let (least, most) = Self::PPS_PER_THREAD.into_inner();
        let fitting = (3.0 * pps / cores.get() as f64).clamp(least, most);
        let wanted = (pps / self.pps_per_thread.unwrap_or(fitting)).ceil() as usize;
        NonZeroUsize::new(wanted).map_or(NonZeroUsize::MIN, |wanted| wanted.min(cores))
    }
}

/// How a run stands, told once a second.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    /// The scenario's time.
    pub elapsed: Nanos,
    /// Messages handed to this host's cranes so far.
    pub delivered: u64,
    /// Numbers reported lost to them.
    pub lost: u64,
}
