//! The relay service: threads that share one address, each with its share of the groups of connections.

mod snapshot;
mod worker;

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::sync::Arc;

use hawser_io::{Options, Socket};
use hawser_proto::RelayConfig;

use hawser::Error;
use hawser::config::{RelaySettings, validate_relay};
use hawser::runtime::pool::{OnPanic, STEERING_KEY, WorkerHandle, WorkerPool};
pub use snapshot::RelaySnapshot;
use worker::Worker;

/// Unless the operator says, there is a thread for each core, up to this many.
const USUAL_THREADS: usize = 8;

/// A running relay. For its metrics, also start a [`Monitor`](crate::monitor::Monitor).
///
/// Dropping it is the same as [`shutdown`](Self::shutdown). A panic on one of its threads aborts the
/// process, so that a supervisor starts it again.
pub struct Relay {
    address: SocketAddr,
    settings: RelaySettings,
    pool: WorkerPool<Worker>,
}

/// Watches and changes a running [`Relay`], from any thread. Each call waits for the workers, which
/// answer between two batches of packets.
#[derive(Clone)]
pub struct RelayControl {
    workers: Arc<[WorkerHandle<Worker>]>,
}

impl Relay {
    /// Opens the sockets and starts the threads.
    pub fn start(settings: RelaySettings) -> Result<Self, Error> {
        settings.validate()?;
        let cores = || std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        let threads =
            settings.threads.map_or_else(|| cores().min(USUAL_THREADS), NonZeroUsize::get);
        let address = settings.listen;
        let destinations = address.ip().is_unspecified();
        let options = Options {
            dscp: settings.dscp,
            destinations,
            ecn: true,
            many_peers: true,
            free_bind: true,
            probes_mtu: true,
            urgent: &hawser_worker::URGENT_PATTERN,
            ..Options::default()
        };
        let sockets = Socket::bind_group(address, &options, threads, STEERING_KEY)
            .map_err(|cause| Error::Bind { place: "listen".to_owned(), address, cause })?;
        let address = sockets[0].local_addr();
        let workers = Worker::for_each(sockets, &settings.config, settings.ecn)?;
        let pool = WorkerPool::start("relay", workers, OnPanic::Abort)?;
        Ok(Self { address, settings, pool })
    }

    /// Where it listens.
    pub fn local_addr(&self) -> SocketAddr {
        self.address
    }

    /// What it was last started or reloaded with.
    pub fn settings(&self) -> &RelaySettings {
        &self.settings
    }

    /// Takes new settings while the connections go on. After an error nothing has changed.
    pub fn reload(&mut self, new: RelaySettings) -> Result<(), Error> {
        new.validate()?;
        let old = &self.settings;
        let fixed = [
            ("listen", old.listen == new.listen),
            ("threads", old.threads == new.threads),
            ("metrics", old.metrics == new.metrics),
            ("dscp", old.dscp == new.dscp),
            ("ecn", old.ecn == new.ecn),
        ];
        if let Some((key, _)) = fixed.into_iter().find(|(_, same)| !same) {
            return Err(Error::NeedsRestart(key));
        }
        self.control().reconfigure(&new.config)?;
        self.settings = new;
        Ok(())
    }

    /// A handle for watching and changing it.
    pub fn control(&self) -> RelayControl {
        RelayControl { workers: self.pool.handles() }
    }

    /// Stops at once, which its connections see as a cut. To spare them that, first
    /// [drain](RelayControl::set_draining) it.
    pub fn shutdown(self) {}
}

impl RelayControl {
    /// What the relay has done.
    pub fn snapshot(&self) -> Result<RelaySnapshot, Error> {
        let mut whole = RelaySnapshot::default();
        for worker in self.workers.iter() {
            whole += worker.call(|worker| worker.snapshot())?;
        }
        Ok(whole)
    }

    /// Returns once every worker has finished a turn, so never while one is stuck.
    pub fn ping(&self) -> Result<(), Error> {
        self.workers.iter().try_for_each(WorkerHandle::ping)
    }

    /// Changes the secrets, the limits or the recoding, while the connections go on.
    pub fn reconfigure(&self, config: &RelayConfig) -> Result<(), Error> {
        validate_relay(config)?;
        self.workers.iter().try_for_each(|worker| {
            let config = config.clone();
            worker.call(|worker| worker.relay.reconfigure(config))
        })
    }

    /// A draining relay goes on forwarding, takes no new connections, and asks those that it has to move.
    /// They have all gone when a [snapshot](Self::snapshot) shows none active.
    pub fn set_draining(&self, draining: bool) -> Result<(), Error> {
        let set = move |worker: &mut Worker| worker.relay.set_draining(draining);
        self.workers.iter().try_for_each(|worker| worker.call(set))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use hawser_proto::PoolSecret;

    use super::*;
    use crate::monitor::{Monitor, Target};
    use hawser::config::{RelayFile, Secret, System};

    #[test]
    fn the_health_check_fails_while_a_worker_is_stuck() {
        let secrets = vec![Secret::Inline(PoolSecret::from_bytes([1; 32]))];
        let mut file = RelayFile::new(hawser_testkit::reserve_address(), secrets);
        file.threads = NonZeroUsize::new(2);
        let relay = Relay::start(file.resolve(&System::beside("".as_ref())).unwrap()).unwrap();
        let _monitor = Monitor::of_relay(&relay).unwrap();
        let is_this = |target: &Target| target.pid() == Some(std::process::id());
        let target = Target::local().unwrap().into_iter().find(is_this).unwrap();

        let ((stuck, is_stuck), (release, held)) = (mpsc::channel(), mpsc::channel::<()>());
        let control = relay.control();
        let hold = move |_: &mut Worker| (stuck.send(()), held.recv());
        let holder = std::thread::spawn(move || control.workers[1].call(hold).is_ok());
        is_stuck.recv().unwrap();
        let health = target.get("/health");
        drop(release);
        assert!(holder.join().unwrap());
        assert_eq!(health.unwrap_err().to_string(), "a worker is not answering");
        assert_eq!(target.get("/health").unwrap(), "ok\n");
    }
}
