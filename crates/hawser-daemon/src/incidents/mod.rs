//! What becomes of the [recorders'](hawser::recorder) news: a line in the log, and for an incident also a record on the
//! disk, which `hawser explain` draws.

mod page;
mod store;

use std::io;
use std::path::Path;
use std::sync::{Arc, mpsc};

use hawser::config::{PeerSettings, StreamSettings};
use hawser::recorder::{self, News, PathChange, Trace};
use hawser::runtime::{Adapter, PeerNames, SendStream, StreamKey, Watcher};
use hawser::stats::Failures;
use hawser::{Error, now};
use hawser_proto::TimeDelta;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub use self::page::Page;
pub use self::store::Store;
use crate::errln;
use crate::log::{Event, Incident, Logger, RateLimit, wall_time};
use crate::switchboard::Switchboard;

/// The lines about paths, and as many about incidents: how many at once, and the interval after those. It is enough for
/// a fault that hits every crane of a centre.
const LINES: (u64, TimeDelta) = (3_000, TimeDelta::from_millis(20));

/// An incident, as it is stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// It comes first, so that a search need not parse the rest.
    pub peer: String,
    pub incident: Incident,
    pub deadline_ms: u64,
    /// The names of the trace's paths.
    pub paths: Vec<String>,
    /// From the incident's first sign to the end of the trace.
    pub traced_ms: u64,
    pub trace: Trace,
}

/// An adapter that carries no stream, and only listens.
#[derive(Clone)]
pub struct Reporter {
    logger: Logger,
    switchboard: Switchboard,
    /// Of paths, and of incidents.
    limits: Arc<[Mutex<RateLimit>; 2]>,
    /// The thread that writes to the disk. While that is stuck, the newest records are dropped.
    records: Option<mpsc::SyncSender<Box<Record>>>,
}

impl Reporter {
    pub fn start(
        logger: &Logger,
        switchboard: Switchboard,
        state_directory: Option<&Path>,
    ) -> io::Result<Self> {
        let limits = [(); 2].map(|()| RateLimit::new(LINES.0, LINES.1).into()).into();
        let records = state_directory.map(Store::in_state_directory).map(keep).transpose()?;
        Ok(Self { logger: logger.clone(), switchboard, limits, records })
    }

    fn incident(&self, names: PeerNames<'_>, seen: &recorder::Incident) -> Event {
        let &recorder::Incident { gap_ms, cause, lost, sent_lost, deadline_ms, .. } = seen;
        let since_start = |time: hawser_proto::Time| (time - seen.times.start).as_micros() / 1_000;
        let at_desk = self.switchboard.controller_at(seen.times.start, names.peer);
        let incident = Incident {
            began: wall_time(seen.times.start),
            lasted_ms: since_start(seen.times.end).max(gap_ms),
            gap_ms,
            cause,
            lost,
            sent_lost,
            controller: names.consoles.zip(seen.controller).map(|(names, it)| names.of(it)),
            desk: at_desk.as_ref().map(|it| it.desk.clone()),
            operator: at_desk.and_then(|it| it.operator),
            already_down: seen.already_down.iter().map(|&it| names.paths[it].clone()).collect(),
        };
        if let Some(records) = &self.records {
            let record = Record {
                peer: names.peer.to_owned(),
                incident: incident.clone(),
                deadline_ms,
                paths: names.paths.to_vec(),
                traced_ms: since_start(seen.traced_until),
                trace: seen.trace.clone(),
            };
            records.try_send(record.into()).ok();
        }
        Event::Incident(incident.into())
    }
}

/// Starts the thread that stores records. It ends with the last sender.
fn keep(store: Store) -> io::Result<mpsc::SyncSender<Box<Record>>> {
    let (sender, records) = mpsc::sync_channel::<Box<Record>>(LINES.0 as usize);
    std::thread::Builder::new().name("incidents".into()).spawn(move || {
        let mut failures = records.into_iter().filter_map(|record| store.add(&record).err());
        if let Some(error) = failures.next() {
            errln!("warning: `hawser explain` will lack incidents: {store}: {error}");
        }
        failures.for_each(drop);
    })?;
    Ok(sender)
}

impl Adapter for Reporter {
    fn handle_news(&mut self, names: PeerNames<'_>, news: &News) {
        if !self.limits[usize::from(matches!(news, News::Incident(_)))].lock().allows(now()) {
            return self.logger.count_dropped_line();
        }
        let event = match *news {
            News::Incident(ref incident) => self.incident(names, incident),
            News::Path(index, change) => match (names.paths[index].clone(), change) {
                (path, PathChange::Down) => Event::PathDown { path },
                (path, PathChange::Up) => Event::PathUp { path },
                (path, PathChange::Relay { from, to }) => Event::RelayChanged { path, from, to },
            },
        };
        self.logger.write_of_peer(names.peer, event);
    }

    fn carries(&self, _: &StreamSettings) -> bool {
        false
    }

    fn add_stream(
        &mut self,
        _: StreamKey,
        _: &PeerSettings,
        _: &StreamSettings,
        _: Watcher<'_>,
    ) -> Result<(), Error> {
        Ok(())
    }

    fn close_stream(&mut self, _: &mut SendStream<'_>, _: Watcher<'_>) {}

    fn remove_stream(&mut self, _: StreamKey, _: Watcher<'_>) {}

    fn feed(&mut self, _: &mut SendStream<'_>) {}

    fn handle_event(&mut self, _: StreamKey, _: hawser_proto::Event<'_>) {}

    fn flush(&mut self) {}

    fn failures(&self, _: StreamKey) -> Failures {
        Failures::default()
    }
}
