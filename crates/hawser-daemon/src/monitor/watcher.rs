//! The one thread that asks the workers for their counters: every few seconds, and when somebody
//! wants to know. However many ask, the workers are disturbed only so often; and if a worker is
//! stuck, it is this thread that waits, while those who asked are told so.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use hawser_proto::{RelayStats, Time, TimeDelta};

use super::ledger::{Ledger, MARK_EVERY, Recent};
use super::{RelayStatus, Service, Status, Subject};
use crate::relay::RelaySnapshot;
use hawser::runtime::clock::Interval;
use hawser::{Error, now};

/// A status is served again until it is this old.
const FRESH_FOR: TimeDelta = TimeDelta::from_millis(250);
/// Workers that take longer than this to answer are not carrying their streams either.
const PATIENCE: Duration = Duration::from_secs(3);
/// The most questions that wait. More are turned away.
const WAITING: usize = 64;

pub(super) struct Watcher {
    window: Window,
    thread: Option<JoinHandle<()>>,
}

/// Asks the watcher, from any thread.
#[derive(Clone)]
pub(super) struct Window(mpsc::SyncSender<Request>);

enum Request {
    Look(mpsc::SyncSender<Arc<Status>>),
    Stop,
}

struct Sampler {
    subject: Subject,
    metrics: SocketAddr,
    started: Time,
    ledger: Ledger,
    relayed: Recent<RelayStats>,
}

impl Watcher {
    pub fn start(subject: Subject, metrics: SocketAddr) -> io::Result<Self> {
        let started = now();
        let relayed = Recent::new(started, RelayStats::default());
        let sampler = Sampler { subject, metrics, started, ledger: Ledger::default(), relayed };
        let (window, requests) = mpsc::sync_channel(WAITING);
        let thread = thread::Builder::new().name("watcher".into());
        let thread = Some(thread.spawn(move || sampler.run(&requests))?);
        Ok(Self { window: Window(window), thread })
    }

    pub fn window(&self) -> Window {
        self.window.clone()
    }
}

impl Drop for Watcher {
    fn drop(&mut self) {
        // Either fails only after a panic, which has been printed already.
        self.window.0.send(Request::Stop).ok();
        self.thread.take().map(JoinHandle::join);
    }
}

impl Window {
    /// How the service is now, unless a worker is stuck or has stopped.
    pub fn look(&self) -> Option<Arc<Status>> {
        let (reply, answer) = mpsc::sync_channel(1);
        self.0.try_send(Request::Look(reply)).ok()?;
        answer.recv_timeout(PATIENCE).ok()
    }
}

impl Sampler {
    fn run(mut self, requests: &mpsc::Receiver<Request>) {
        // A little slow, so that each round finds every stream due for a mark.
        let mut rounds = Interval::new(MARK_EVERY + FRESH_FOR);
        let mut last: Option<(Time, Arc<Status>)> = None;
        loop {
            let reply = match requests.recv_timeout((rounds.next() - now()).into()) {
                Ok(Request::Look(reply)) => Some(reply),
                Err(RecvTimeoutError::Timeout) => None,
                Ok(Request::Stop) | Err(RecvTimeoutError::Disconnected) => return,
            };
            if rounds.is_due(now()) || last.as_ref().is_none_or(|(at, _)| now() - *at > FRESH_FOR) {
                last = self.sample().ok().map(|status| (now(), Arc::new(status)));
            }
            if let (Some(reply), Some((_, status))) = (reply, &last) {
                // Whoever asked may have given up.
                reply.send(status.clone()).ok();
            }
        }
    }

    fn sample(&mut self) -> Result<Status, Error> {
        let (datagrams, service) = match &self.subject {
            Subject::Endpoint(control) => {
                let snapshot = control.snapshot()?;
                let endpoint = self.ledger.update(now(), &snapshot.streams);
                (snapshot.datagrams, Service::Endpoint(Box::new(endpoint)))
            }
            &Subject::Relay(ref control, listen) => {
                let snapshot = control.snapshot()?;
                let relay = self.relay_status(&snapshot, listen);
                (snapshot.datagrams, Service::Relay(relay))
            }
        };
        let refused = datagrams.refused().map(|(refusal, count)| (refusal.to_string(), count));
        let spilled = [("overflowed", datagrams.overflowed), ("unsent", datagrams.unsent)];
        Ok(Status {
            version: env!("CARGO_PKG_VERSION").to_owned(),
            pid: std::process::id(),
            metrics: self.metrics,
            uptime_s: Duration::from(now() - self.started).as_secs(),
            datagrams_received: datagrams.received,
            datagrams_sent: datagrams.sent,
            datagrams_dropped: refused.chain(spilled.map(|(why, n)| (why.into(), n))).collect(),
            service,
        })
    }

    fn relay_status(&mut self, snapshot: &RelaySnapshot, listen: SocketAddr) -> RelayStatus {
        let (now, stats) = (now(), &snapshot.protocol);
        self.relayed.note(now, stats);
        let (before, seconds) = self.relayed.baseline(now);
        RelayStatus {
            listen,
            draining: stats.draining,
            active_streams: stats.active_streams,
            spare_streams: stats.streams.saturating_sub(stats.active_streams),
            forwarded: stats.forwarded,
            recoded: stats.recoded,
            bytes: stats.bytes,
            shed_batches: snapshot.shed_batches,
            forwarded_per_s: (stats.forwarded - before.forwarded) as f64 / seconds,
            recoded_per_s: (stats.recoded - before.recoded) as f64 / seconds,
            bits_per_s: ((stats.bytes - before.bytes) * 8) as f64 / seconds,
        }
    }
}
