//! What becomes of the [recorders'](hawser::recorder) news: a line in the log, and for an incident also a record on the
//! disk, which `hawser explain` draws. A fleet's machines also keep the lines that tell why, as their [`History`].

mod history;
mod keeper;
mod lasting;
mod names;
mod page;
mod store;

use std::sync::Arc;

use hawser::config::{PeerSettings, StreamSettings};
use hawser::recorder::{self, News, PathChange, Trace};
use hawser::runtime::{Adapter, PeerNames, SendStream, StreamKey, Watcher};
use hawser::stats::Failures;
use hawser::{Error, now};
use hawser_proto::TimeDelta;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub use self::history::{Entry, Excerpt, History, Query, What};
pub use self::keeper::Keeper;
use self::keeper::Queue;
pub use self::page::Page;
pub use self::store::Store;
use crate::log::{Event, Incident, Logger, RateLimit, wall_time};
use crate::switchboard::Switchboard;

/// The lines about paths, and as many about short gaps and about long ones: how many at once, and the interval after
/// those. It is enough for a fault that hits every crane of a centre.
const LINES: (u64, TimeDelta) = (4_000, TimeDelta::from_millis(20));
/// Shorter gaps, however many, never take the room of such a one.
const LONG_GAP_MS: u64 = 100;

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

impl Record {
    /// There is none in a line that a crash has torn.
    fn parse(line: &[u8]) -> Option<Self> {
        let is_whole =
            |Self { trace, .. }: &Self| trace.paths.iter().all(|it| it.len() == trace.steps.len());
        serde_json::from_slice(line).ok().filter(is_whole)
    }

    fn is_long(&self) -> bool {
        self.incident.gap_ms >= LONG_GAP_MS
    }
}

/// An adapter that carries no stream, and only listens.
#[derive(Clone)]
pub struct Reporter {
    logger: Logger,
    switchboard: Switchboard,
    /// Of paths, of short gaps and of long ones.
    limits: Arc<[Mutex<RateLimit>; 3]>,
    records: Option<Queue>,
}

impl Reporter {
    pub fn new(logger: &Logger, switchboard: Switchboard, keeper: Option<&Keeper>) -> Self {
        let limits = [(); 3].map(|()| RateLimit::new(LINES.0, LINES.1).into()).into();
        Self {
            logger: logger.clone(),
            switchboard,
            limits,
            records: keeper.map(|it| it.queue.clone()),
        }
    }

    /// Stores an incident, and gives it as the log has it.
    fn store(&self, names: PeerNames<'_>, seen: &recorder::Incident, is_over: bool) -> Incident {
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
            let id = (record.peer.clone(), seen.times.start, seen.is_of_closed_stream);
            records.add(id, record, is_over, seen.grows);
        }
        incident
    }
}

impl Adapter for Reporter {
    fn handle_news(&mut self, names: PeerNames<'_>, news: &News) {
        let event = match *news {
            News::Lasting(ref incident) => return drop(self.store(names, incident, false)),
            News::Withdrawn(start, is_of_closed_stream) => {
                let id = (names.peer.to_owned(), start, is_of_closed_stream);
                return self.records.iter().for_each(|it| it.withdraw(id.clone()));
            }
            News::Incident(ref incident) => {
                Event::Incident(self.store(names, incident, true).into())
            }
            News::Path(index, change) => match (names.paths[index].clone(), change) {
                (path, PathChange::Down) => Event::PathDown { path },
                (path, PathChange::Up) => Event::PathUp { path },
                (path, PathChange::Relay { from, to }) => Event::RelayChanged { path, from, to },
            },
        };
        let kind = match &event {
            Event::Incident(incident) => 1 + usize::from(incident.gap_ms >= LONG_GAP_MS),
            _ => 0,
        };
        if !self.limits[kind].lock().allows(now()) {
            return self.logger.count_dropped_line();
        }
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

#[cfg(test)]
mod tests {
    use hawser::recorder::Cause;

    use super::*;
    use crate::log::Log;

    #[test]
    fn a_long_gap_is_logged_and_all_are_stored_in_a_flood_of_short_ones() {
        let (directory, (log, writer)) = (tempfile::tempdir().unwrap(), Log::new());
        let (store, file) =
            (|| Store::in_state_directory(directory.path()), directory.path().join("log"));
        let keeper = Keeper::start(store()).unwrap();
        let mut reporter = Reporter::new(
            &log.logger,
            Switchboard::new(log.logger.clone()).unwrap(),
            Some(&keeper),
        );
        reporter.limits =
            [(); 3].map(|()| RateLimit::new(10, TimeDelta::from_secs(600)).into()).into();
        writer.start(std::fs::File::create(&file).unwrap().into()).unwrap();
        for gap_ms in (0..100).chain([250]) {
            let incident = recorder::Incident {
                times: now()..now(),
                gap_ms,
                grows: false,
                is_of_closed_stream: false,
                cause: Cause::Unknown,
                lost: 1,
                sent_lost: 0,
                controller: None,
                already_down: Vec::new(),
                deadline_ms: 60,
                trace: Trace::default(),
                traced_until: now(),
            };
            let names = PeerNames { peer: "crane", paths: &[], consoles: None };
            reporter.handle_news(names, &News::Incident(incident.into()));
        }
        hawser_testkit::eventually("all are stored", || {
            store().of_peer("crane").unwrap().len() == 101
        });
        hawser_testkit::eventually("the long one is logged", || {
            std::fs::read_to_string(&file).unwrap().contains(r#""gap_ms":250"#)
        });
    }
}
