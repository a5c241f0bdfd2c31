//! One stream's lines, with a limit on their rate.
//!
//! Over the limit, events that have a count (`lost`, `late`, `refused`) are merged and written later,
//! so the totals stay exact. Epochs, link changes and alarms are never delayed.

use std::sync::Arc;

use hawser::now;
use hawser::runtime::backlog::{Record, StreamEvent};
use hawser_proto::{ConnectionEvent, Epoch, TimeDelta};

use super::line::StreamName;
use super::rate_limit::RateLimit;
use super::writer::{Logger, StreamQueue};

/// The lines that a stream may write at once. An ordinary failover takes a few dozen.
const BURST: u64 = 200;
/// The interval between lines once the burst is used up.
const INTERVAL: TimeDelta = TimeDelta::from_secs(1);

/// Writes one stream's events to the log.
pub(crate) struct StreamLog {
    logger: Logger,
    queue: Arc<StreamQueue>,
    epoch: Epoch,
    losses: Losses,
    limit: RateLimit,
    /// The events that wait for the limit: at most one of each kind, all of the current epoch.
    held: Vec<Record>,
}

/// How much the log must say about lost and late messages.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Losses {
    /// The application learns their numbers only from the log, so no limit applies to them.
    Exact,
    /// The application has them from elsewhere, so a flood of them may be merged.
    Summarised,
}

impl StreamLog {
    pub fn new(logger: &Logger, name: StreamName, paths: Vec<String>, losses: Losses) -> Self {
        let queue = StreamQueue { name, paths, backlog: Default::default() };
        Self {
            logger: logger.clone(),
            queue: queue.into(),
            epoch: Epoch(0),
            losses,
            limit: RateLimit::new(BURST, INTERVAL),
            held: Vec::new(),
        }
    }

    /// The stream's latest epoch, or zero before the first.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// Logs an event, and returns it with its time and epoch.
    pub fn write(&mut self, event: StreamEvent) -> Record {
        if let StreamEvent::Connection(ConnectionEvent::NewEpoch(epoch)) = event {
            self.epoch = epoch;
        }
        let record = Record { at: now(), epoch: self.epoch, event };
        let can_wait = match record.event {
            StreamEvent::Lost { .. } | StreamEvent::Late(_) => self.losses == Losses::Summarised,
            StreamEvent::Refused { .. } | StreamEvent::Dropped(_) => true,
            StreamEvent::Connection(_) => false,
        };
        if !self.held.iter_mut().any(|held| held.event.merge(&record.event)) {
            self.held.push(record.clone());
        }
        if !can_wait || self.limit.allows(record.at) {
            self.release();
        }
        record
    }

    /// Writes the held events if the limit now allows that. Call this periodically.
    pub fn poll(&mut self) {
        if !self.held.is_empty() && self.limit.allows(now()) {
            self.release();
        }
    }

    fn release(&mut self) {
        self.held.drain(..).for_each(|record| self.logger.write_record(&self.queue, record));
    }
}

impl Drop for StreamLog {
    fn drop(&mut self) {
        self.release();
    }
}

#[cfg(test)]
mod tests {
    use std::io::{self, BufRead, BufReader};
    use std::time::Instant;

    use hawser::runtime::backlog::only;
    use hawser_proto::Seq;

    use super::*;
    use crate::log::{Event, Line, Log};

    /// Logs the loss of every second message while nobody reads the output. Checks that the lines
    /// cover them all in order, and returns how many losses each line stands for.
    fn losses_in_each_line(losses: Losses, count: u64) -> Vec<u64> {
        let (lines, out) = io::pipe().unwrap();
        let (log, writer) = Log::new();
        writer.start(out.into()).unwrap();
        let name = StreamName::new("crane", "video");
        let mut stream = StreamLog::new(&log.logger, name, Vec::new(), losses);
        for number in 0..count {
            stream.write(StreamEvent::lost(only(Seq(2 * number))));
        }
        stream.write(StreamEvent::Connection(ConnectionEvent::LinkDown));

        let (mut next, mut counts) = (0, Vec::new());
        for line in BufReader::new(lines).lines() {
            let (among, lost) = match line.unwrap().parse::<Line>().unwrap().event {
                Event::Lost(numbers) => (numbers, numbers.count),
                Event::LostAmong { among, lost } => (among, lost),
                Event::LinkDown => break,
                other => panic!("{other:?}"),
            };
            assert_eq!((among.first, among.count), (next, 2 * lost - 1));
            next += 2 * lost;
            counts.push(lost);
        }
        assert_eq!(next, 2 * count);
        counts
    }

    #[test]
    fn a_blocked_output_holds_nobody_up_and_hides_no_loss() {
        assert!(losses_in_each_line(Losses::Exact, 100_000).iter().any(|&lost| lost > 1));
    }

    #[test]
    fn a_flood_of_losses_is_merged_unless_the_log_is_their_only_report() {
        assert_eq!(losses_in_each_line(Losses::Exact, 1_000), [1; 1_000]);
        let start = Instant::now();
        let lines = losses_in_each_line(Losses::Summarised, 1_000).len() as u64;
        assert!((BURST + 1..=BURST + 1 + start.elapsed().as_secs()).contains(&lines), "{lines}");
    }
}
