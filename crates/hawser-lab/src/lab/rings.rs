//! The applications of `--interface ring`. They attach to the endpoints through the library's public interface.
//!
//! No kernel dates a delivery here. So the receiving applications wait for each message, and it counts as handed over
//! when the library has returned it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, OnceLock};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use hawser::{Endpoint, Epoch, Event, RecvError, Sender};
use hawser_io::now;
use hawser_sim::checker::Seen;
use hawser_sim::scenario::StreamRef;
use tempfile::TempDir;

use super::config_files::stream_name;
use super::crane::ProgressCounters;
use super::run_state::RunState;
use super::shared_checker::SharedChecker;

/// How often an application tries an endpoint that has not started yet.
const TRY_EVERY: Duration = Duration::from_millis(5);
/// The longest wait before a thread checks whether the run is over.
const LONGEST_WAIT: Duration = Duration::from_millis(50);
/// The counters that all threads share are brought up to date after so many events.
const COUNT_EVERY: u64 = 256;

/// Where one endpoint listens. An endpoint that is killed leaves the file and others beside it, so they get a folder.
pub struct SocketFile {
    path: PathBuf,
    _folder: TempDir,
}

/// The sending handles of the streams that start here, by stream and by whether they are a successor's. Each is set
/// once its endpoint runs.
#[derive(Default)]
pub struct Senders {
    handles: BTreeMap<(StreamRef, bool), OnceLock<Sender>>,
    endpoints: Mutex<Vec<Endpoint>>,
}

/// One stream's receiving application.
struct Crane<'a, 'peers> {
    checker: &'a SharedChecker<'peers>,
    epoch: Option<u64>,
    /// The highest number that it has got in the present epoch, until that ends.
    last: Option<(Epoch, u64)>,
    has_ended: bool,
}

impl SocketFile {
    pub fn new() -> Result<Self> {
        let folder = TempDir::with_prefix("hawser-lab-")?;
        Ok(Self { path: folder.path().join("sock"), _folder: folder })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }
}

impl Senders {
    pub fn new(streams: impl Iterator<Item = (StreamRef, bool)>) -> Self {
        Self { handles: streams.map(|it| (it, OnceLock::new())).collect(), ..Self::default() }
    }

    pub fn of(&self, stream: StreamRef, is_successor: bool) -> Option<&OnceLock<Sender>> {
        self.handles.get(&(stream, is_successor))
    }

    /// How many are missing, not counting the successors'.
    pub fn missing(&self) -> usize {
        self.handles
            .iter()
            .filter(|((_, is_successor), it)| !is_successor && it.get().is_none())
            .count()
    }

    /// Waits for the endpoint at `socket`, and takes its handles of these streams.
    pub fn attach(
        &self,
        socket: &Path,
        streams: &[StreamRef],
        is_successor: bool,
        run_state: &RunState,
    ) -> Result<()> {
        let Some(endpoint) = attach(socket, run_state)? else { return Ok(()) };
        for &stream in streams {
            let sender = endpoint.peer(&stream.main.to_string())?.sender(&stream_name(stream))?;
            self.handles[&(stream, is_successor)].get_or_init(|| sender);
        }
        self.endpoints.lock().expect("no thread panics with it").push(endpoint);
        Ok(())
    }
}

/// There is none if the run is over first.
fn attach(socket: &Path, run_state: &RunState) -> Result<Option<Endpoint>> {
    use std::io::ErrorKind::{ConnectionRefused, NotFound, WouldBlock};
    while !run_state.is_over() {
        match Endpoint::attach(socket) {
            Err(hawser::Error::Attach { cause, .. })
                if matches!(cause.kind(), NotFound | ConnectionRefused | WouldBlock) =>
            {
                thread::sleep(TRY_EVERY);
            }
            outcome => return Ok(Some(outcome?)),
        }
    }
    Ok(None)
}

/// Reads for these streams of the endpoint at `socket`, on this thread, until the run is over, or has settled and all
/// their messages are checked. They must be all that their peers receive there. A successor's streams do not count as
/// coming up.
pub fn listen(
    socket: &Path,
    streams: Vec<(StreamRef, &SharedChecker<'_>)>,
    is_successor: bool,
    run_state: &RunState,
    counters: &ProgressCounters,
) -> Result<u64> {
    let Some(endpoint) = attach(socket, run_state)? else { return Ok(0) };
    let peer = |main: usize| endpoint.peer(&main.to_string());
    let mut mains = BTreeSet::from_iter(streams.iter().map(|it| it.0.main)).into_iter();
    let mut events = peer(mains.next().context("it has no stream")?)?.events()?;
    mains.try_for_each(|main| events.add_peer(&peer(main)?))?;
    #[expect(clippy::mutable_key_type, reason = "a stream's hash is that of its address")]
    let mut cranes = rustc_hash::FxHashMap::default();
    for (stream, checker) in streams {
        let crane = Crane { checker, epoch: None, last: None, has_ended: false };
        cranes.insert(peer(stream.main)?.stream(&stream_name(stream))?, crane);
    }
    let mut delivered = 0;
    loop {
        // One more round after the end reads everything that was delivered before it.
        let is_last = run_state.is_over();
        let next = events
            .try_recv()
            .or_else(|_| events.recv_timeout(if is_last { Duration::ZERO } else { LONGEST_WAIT }));
        if next.is_err() || delivered >= COUNT_EVERY {
            counters.delivered.fetch_add(std::mem::take(&mut delivered), Relaxed);
        }
        match next {
            Ok((stream, event)) => {
                let crane = cranes
                    .get_mut(&stream)
                    .with_context(|| format!("{stream} is not the lab's"))?;
                delivered += u64::from(matches!(event, Event::Message(_)));
                let is_first = crane.epoch.is_none();
                crane.show(&event, counters);
                if is_first && crane.epoch.is_some() && !is_successor {
                    counters.up.fetch_add(1, Relaxed);
                }
            }
            Err(RecvError::Empty) if is_last => return Ok(0),
            Err(RecvError::Empty) if run_state.is_settled.load(Relaxed) => {
                let is_checked = |(stream, crane): (&hawser::Stream, &Crane<'_, '_>)| {
                    crane.last.is_none_or(|(epoch, seq)| seq < stream.checked(epoch))
                };
                if cranes.iter().all(is_checked) {
                    return Ok(0);
                }
            }
            Err(RecvError::Empty) => {}
            Err(RecvError::Closed) => bail!("the streams at {} have closed", socket.display()),
        }
    }
}

impl Crane<'_, '_> {
    fn show(&mut self, event: &Event, counters: &ProgressCounters) {
        let (at, mut locked) = (now(), self.checker.lock());
        let seen = match *event {
            Event::Message(ref payload) => {
                let highest = self.last.map_or(0, |it| it.1).max(payload.seq());
                self.last = Some((payload.epoch(), highest));
                let (epoch, valid_until) = (payload.epoch().0, payload.expiry().to_bits());
                Seen::Delivered { epoch, seq: payload.seq(), payload, valid_until }
            }
            Event::Lost(ref seqs) => {
                counters.lost.fetch_add(seqs.end - seqs.start, Relaxed);
                Seen::Lost { epoch: self.epoch.unwrap_or(0), seqs: seqs.clone() }
            }
            // It may follow its epoch's end. The checker has closed that epoch, so it excuses nothing.
            Event::Late { epoch, ref numbers, .. }
                if self.has_ended || self.epoch != Some(epoch.0) =>
            {
                return locked.count_as_missed(epoch.0, numbers.clone());
            }
            Event::Late { epoch, ref numbers, .. } => {
                return numbers
                    .clone()
                    .for_each(|seq| locked.got(at, Seen::Late { epoch: epoch.0, seq }));
            }
            Event::NewEpoch(epoch) => {
                (self.epoch, self.last, self.has_ended) = (Some(epoch.0), None, false);
                Seen::NewEpoch { epoch: epoch.0 }
            }
            Event::EpochEnded { epoch, next, .. } => {
                (self.last, self.has_ended) = (None, true);
                Seen::EpochEnded { epoch: epoch.0, next }
            }
            Event::LinkDown => Seen::LinkDown,
            Event::LinkUp => Seen::LinkUp,
            // The endpoint's log has the alarms. Any other event leaves a gap, which the checker finds.
            _ => return,
        };
        locked.got(at, seen);
    }
}
