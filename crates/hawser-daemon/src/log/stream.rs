//! One stream's lines, with a limit on their rate.
//!
//! A peer decides how many events its streams have, and a hostile one must not crowd the others out
//! of the log. Over the limit, events wait in a summary. Those that have a count (`lost`, `late`,
//! `refused`) are merged, so the totals stay exact. Of the others, the latest of each kind is kept,
//! and the rest are counted. A stream has limits of its own, and a [`Share`] of those of the process.
//!
//! Where the log is an application's only report of its losses, it keeps every number: see [`Losses::Exact`].

use std::ops::Range;
use std::sync::Arc;

use hawser::config::{ConsoleNames, PeerSettings, StreamSettings};
use hawser::now;
use hawser::runtime::backlog::{Backlog, Record, StreamEvent};
use hawser::runtime::{Note, NoteKind, Notebook};
use hawser_proto::{ConnectionEvent, Epoch, Seq, TargetRate, Time, TimeDelta};

use super::line::StreamName;
use super::rate_limit::RateLimit;
use super::share::Share;
use super::writer::{Logger, StreamQueue};
use crate::diagnosis::Fault;

/// Lines about messages: how many at once, and the interval once those are used up. An ordinary
/// failover takes a few dozen.
const MESSAGES: (u64, TimeDelta) = (200, TimeDelta::from_secs(1));
/// The same for epochs, link changes and alarms.
const CHANGES: (u64, TimeDelta) = (50, TimeDelta::from_secs(1));
/// Lines about epochs and controllers have at least these, however the link flaps.
const EPOCHS: (u64, TimeDelta) = (20, TimeDelta::from_millis(500));
/// The least and the most time for which a stream that is over its share gathers [exact](Losses::Exact) reports.
const GATHER_FOR: (TimeDelta, TimeDelta) = (TimeDelta::from_millis(20), TimeDelta::from_secs(1));
/// A target rate gets a line when it has changed by this factor, or its missed share has crossed
/// this many millionths. The application hears of much smaller changes.
const TARGET_CHANGE: f64 = 1.25;
const PROMISED_MISSED_PPM: u32 = 1_000;

const NO_NOTES: (Fault, &str) = (
    Fault::StateNotSaved,
    "there is no room for this service's notes, or another process runs its file, so a crash would leave messages with no \
     number; make room in its runtime directory or /dev/shm, or stop that process, and restart it",
);

/// Writes one stream's events to the log.
pub(crate) struct StreamLog {
    logger: Logger,
    queue: Arc<StreamQueue>,
    epoch: Epoch,
    /// The last target rate of this epoch that got a line.
    target: Option<TargetRate>,
    /// Its last line about the link is `link_up`, so the start of an epoch needs no other.
    is_link_up: bool,
    /// The limits of lines about messages and about changes. A flood of one kind does not delay the
    /// other.
    messages: RateLimit,
    changes: RateLimit,
    epochs: RateLimit,
    losses: Losses,
    share: Share,
    /// The events that wait for a limit. Any line that is allowed takes them along, to keep the order.
    held: Backlog,
    /// Whether one of those is about messages.
    holds_messages: bool,
    notebook: Option<Notebook>,
}

/// How much the log must say about lost and late messages.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Losses {
    /// The application learns their numbers only from the log, so each goes to the writer at once. Over the stream's
    /// share, they are gathered there for a moment into one line, which lists them all.
    Exact,
    /// The application has them from elsewhere, so a flood of them may be merged.
    Summarised,
}

impl StreamLog {
    pub fn new(
        logger: &Logger,
        name: StreamName,
        (paths, consoles): (Vec<String>, ConsoleNames),
        losses: Losses,
    ) -> Self {
        let queue = StreamQueue { name, paths, consoles, backlog: Default::default() };
        let limit = |(burst, interval)| RateLimit::new(burst, interval);
        Self {
            logger: logger.clone(),
            queue: queue.into(),
            epoch: Epoch(0),
            target: None,
            is_link_up: false,
            messages: limit(MESSAGES),
            changes: limit(CHANGES),
            epochs: limit(EPOCHS),
            held: Backlog::summary(),
            holds_messages: false,
            notebook: None,
            losses,
            share: logger.new_share(losses),
        }
    }

    pub fn of_stream(
        logger: &Logger,
        peer: &PeerSettings,
        stream: &StreamSettings,
        losses: Losses,
    ) -> Self {
        let paths = peer.sockets.iter().map(|path| path.name.clone()).collect();
        let name = StreamName::new(&peer.name, &stream.name);
        let mut log = Self::new(logger, name, (paths, peer.consoles.clone()), losses);
        log.notebook = Some(Notebook::of(peer, stream));
        for note in log.take_notes(NoteKind::Unlogged) {
            log.write_earlier(super::Event::Unreported(super::Numbers::new(
                note.epoch(),
                note.numbers(),
            )));
            log.erase_when_written(vec![note]);
        }
        log
    }

    /// A note about its latest epoch, for the run that follows a crash. One of misses is made only if the log is their
    /// only report.
    pub fn note(&self, kind: NoteKind, numbers: Range<Seq>) -> Option<Note> {
        let is_needed = self.losses == Losses::Exact || !matches!(kind, NoteKind::Unlogged);
        self.notebook.as_ref().filter(|_| is_needed)?.write(kind, self.epoch, numbers)
    }

    pub fn notebook(&self) -> Option<Notebook> {
        self.notebook.clone()
    }

    /// Those that the last run has left.
    pub fn take_notes(&self, kind: NoteKind) -> Vec<Note> {
        self.notebook
            .iter()
            .flat_map(|it| it.take(kind))
            .filter(|it| !it.numbers().is_empty())
            .collect()
    }

    /// Keeps those until the lines that [tell of them](Self::write_earlier) are out.
    pub fn erase_when_written(&self, notes: Vec<Note>) {
        self.logger.erase_when_written(notes);
    }

    /// Another log of the same stream, for what happens after its end.
    pub fn sequel(&self) -> Self {
        Self::new(&self.logger, self.queue.name.clone(), Default::default(), Losses::Summarised)
    }

    pub fn has_name_of(&self, other: &Self) -> bool {
        self.queue.name == other.queue.name
    }

    /// Writes the held events, whatever the limits say.
    pub fn flush(&mut self) {
        self.release(now());
    }

    pub fn peer(&self) -> &str {
        &self.queue.name.peer
    }

    /// The stream's latest epoch, or zero before the first.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// Logs an event, and returns it with its time and epoch.
    pub fn write(&mut self, event: StreamEvent) -> Record {
        if let StreamEvent::Connection(ConnectionEvent::NewEpoch(epoch)) = event {
            (self.epoch, self.target) = (epoch, None);
        }
        let record = Record { at: now(), epoch: self.epoch, event };
        if let StreamEvent::Connection(ConnectionEvent::TargetRate(target)) = record.event {
            if self.target.is_some_and(|logged| is_much_the_same(logged, target)) {
                return record;
            }
            self.target = Some(target);
        }
        match record.event {
            StreamEvent::Connection(ConnectionEvent::LinkUp) if self.is_link_up => return record,
            StreamEvent::Connection(ConnectionEvent::LinkUp) => self.is_link_up = true,
            StreamEvent::Connection(ConnectionEvent::LinkDown) => self.is_link_up = false,
            _ => {}
        }
        let is_change = matches!(record.event, StreamEvent::Connection(_));
        if !is_change && self.losses == Losses::Exact {
            self.report(&record);
            return record;
        }
        self.held.push(record.clone());
        self.holds_messages |= !is_change;
        // A summary keeps only one epoch, so these must not wait for the other streams.
        let is_bound = bounds_an_epoch(&record.event);
        let has_turn = is_bound || self.has_turn(record.at);
        let limit = if is_change { &mut self.changes } else { &mut self.messages };
        let is_reserved = is_bound && self.epochs.allows(record.at);
        if (has_turn && limit.allows(record.at)) || is_reserved {
            self.release(record.at);
        }
        record
    }

    /// Writes a record of a stream with [`Losses::Exact`], behind the changes that wait.
    fn report(&mut self, record: &Record) {
        let is_over_limit = !self.share.has_room(record.at);
        if !is_over_limit {
            self.share.spend(record.at);
        }
        let wait = is_over_limit.then(|| self.share.interval().clamp(GATHER_FOR.0, GATHER_FOR.1));
        self.logger.write_records(&self.queue, wait, |backlog, runs| {
            if is_over_limit {
                backlog.summarise_the_rest();
            }
            std::iter::from_fn(|| self.held.pop()).for_each(|it| backlog.push(it));
            backlog.push(record.clone());
            runs.push(record);
            self.notebook.iter().for_each(|it| runs.note(record, it));
        });
    }

    /// Logs an alarm of the stream's gateway. The caller limits their rate.
    pub fn write_alarm(&self, (alarm, message): (Fault, &str)) {
        let event = super::Event::Alarm { alarm, path: None, message: message.to_owned() };
        self.logger.write(Some(&self.queue.name), event);
    }

    /// Logs misses of an earlier epoch. The caller limits their rate.
    pub fn write_earlier(&self, event: super::Event) {
        self.logger.write(Some(&self.queue.name), event);
    }

    /// Logs numbers of an earlier epoch whose outcome nobody knows.
    pub fn write_unknown(&mut self, epoch: Epoch, numbers: Range<Seq>) {
        if self.changes.allows(now()) {
            self.write_earlier(super::Event::Unreported(super::Numbers::new(epoch, numbers)));
        }
    }

    /// Writes the held events if the limit now allows that. Call this periodically.
    pub fn poll(&mut self) {
        if self.notebook.as_ref().is_some_and(Notebook::take_failure) {
            self.write_alarm(NO_NOTES);
        }
        if self.held.front().is_none() && !self.share.is_in_use() {
            return;
        }
        let now = now();
        let has_turn = self.has_turn(now);
        let limit = if self.holds_messages { &mut self.messages } else { &mut self.changes };
        if has_turn && self.held.front().is_some() && limit.allows(now) {
            self.release(now);
        }
    }

    /// Whether the other streams leave it a line.
    fn has_turn(&mut self, now: Time) -> bool {
        self.share.has_room(now) || self.losses == Losses::Exact
    }

    fn release(&mut self, now: Time) {
        self.holds_messages = false;
        // What cannot wait for room is free, or its debt could silence the stream for hours.
        let mut payer = (self.losses == Losses::Summarised && self.share.has_room(now))
            .then_some(&mut self.share);
        self.logger.write_records(&self.queue, None, |backlog, _| {
            while let Some(record) = self.held.pop() {
                payer.iter_mut().for_each(|share| share.spend(now));
                backlog.push(record);
            }
        });
    }
}

fn bounds_an_epoch(event: &StreamEvent) -> bool {
    use ConnectionEvent::{Controller, EpochEnded, NewEpoch};
    matches!(event, StreamEvent::Connection(NewEpoch(_) | EpochEnded { .. } | Controller(_)))
}

fn is_much_the_same(one: TargetRate, other: TargetRate) -> bool {
    let state = |it: TargetRate| (it.survives_a_cut, it.missed_ppm > PROMISED_MISSED_PPM);
    let are_near = |a: u64, b: u64| a.max(b) as f64 <= a.min(b) as f64 * TARGET_CHANGE;
    state(one) == state(other)
        && are_near(one.rate.0, other.rate.0)
        && are_near(one.largest_burst, other.largest_burst)
}

impl Drop for StreamLog {
    fn drop(&mut self) {
        self.flush();
    }
}

#[cfg(test)]
impl StreamLog {
    /// Its lines go nowhere.
    pub fn for_test() -> Self {
        let (logger, name) = (super::Log::new().0.logger.clone(), StreamName::new("crane", "plc"));
        Self::new(&logger, name, Default::default(), Losses::Exact)
    }
}

#[cfg(test)]
mod tests {
    use std::io::{self, BufRead, BufReader};
    use std::time::{Duration, Instant};

    use hawser::runtime::backlog::only;
    use hawser_proto::Seq;

    use super::*;
    use crate::log::{Event, Line, Log, Numbers};

    /// Logs the loss of every second message while nobody reads the output. Checks that the lines
    /// cover them all in order, and returns how many losses each line stands for.
    fn losses_in_each_line(losses: Losses, count: u64) -> Vec<u64> {
        let (lines, out) = io::pipe().unwrap();
        let (log, writer) = Log::new();
        writer.start(out.into()).unwrap();
        let name = StreamName::new("crane", "video");
        let mut stream = StreamLog::new(&log.logger, name, Default::default(), losses);
        for number in 0..count {
            stream.write(StreamEvent::lost(only(Seq(2 * number))));
        }
        stream.write(StreamEvent::Connection(ConnectionEvent::LinkDown));
        std::thread::sleep(Duration::from_millis(50));
        stream.poll();
        assert!(stream.held.front().is_none(), "the losses hold up the link's change");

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
    fn a_peer_that_causes_endless_alarms_and_epochs_gets_few_lines_and_the_last_state_is_true() {
        let (lines, out) = io::pipe().unwrap();
        let (log, writer) = Log::new();
        writer.start(out.into()).unwrap();
        let reader = std::thread::spawn(move || {
            let parse = |line: io::Result<String>| line.unwrap().parse::<Line>().unwrap().event;
            Vec::from_iter(BufReader::new(lines).lines().map(parse))
        });
        let (name, start) = (StreamName::new("crane", "video"), Instant::now());
        let mut stream = StreamLog::new(&log.logger, name, Default::default(), Losses::Exact);
        for epoch in (1..=200).map(Epoch) {
            for event in [
                ConnectionEvent::NewEpoch(epoch),
                ConnectionEvent::Alarm(hawser_proto::Alarm::DriftExceeded),
                ConnectionEvent::LinkDown,
                ConnectionEvent::LinkUp,
                ConnectionEvent::EpochEnded { epoch, next: Seq(0), confirmed: Seq(0), clean: true },
            ] {
                stream.write(StreamEvent::Connection(event));
            }
        }
        drop((stream, log));
        let events = reader.join().unwrap();
        let most = 60 + 10 * start.elapsed().as_secs();
        assert!(events.len() as u64 <= most, "{} lines", events.len());
        let records = |it: &Event| if let &Event::LinesDropped { count } = it { count } else { 1 };
        assert_eq!(events.iter().map(records).sum::<u64>(), 1_000);
        assert_eq!(
            events.last(),
            Some(&Event::EpochEnded { epoch: Epoch(200), next: 0, confirmed: 0, clean: true })
        );
    }

    #[test]
    fn a_link_that_flaps_holds_up_no_line_about_an_epoch() {
        let mut stream = StreamLog::for_test();
        for epoch in (1..=15).map(Epoch) {
            let flaps = (0..100).flat_map(|_| [ConnectionEvent::LinkDown, ConnectionEvent::LinkUp]);
            for event in flaps.chain([ConnectionEvent::NewEpoch(epoch)]) {
                stream.write(StreamEvent::Connection(event));
            }
            assert!(stream.held.front().is_none());
        }
    }

    const STREAMS: usize = 500;
    const ROUNDS: u64 = 600;

    /// The lines of 1,200,000 events, and how long those took.
    fn overload(losses: Losses) -> (Vec<Line>, Duration) {
        let (lines, out) = io::pipe().unwrap();
        let (log, writer) = Log::new();
        writer.start(out.into()).unwrap();
        let reader = std::thread::spawn(move || {
            let lines =
                BufReader::new(lines).lines().map(|it| it.unwrap().parse::<Line>().unwrap());
            Vec::from_iter(lines.take_while(|it| it.peer.is_some()))
        });
        let mut streams = many_streams(&log, STREAMS, losses);
        let start = Instant::now();
        for round in 0..ROUNDS {
            for stream in &mut streams {
                stream.write(StreamEvent::Connection(ConnectionEvent::LinkDown));
                stream.write(StreamEvent::Connection(ConnectionEvent::LinkUp));
                stream.write(StreamEvent::lost(only(Seq(3 * round))));
                stream.write(StreamEvent::Late(only(Seq(3 * round + 1))));
            }
        }
        let took = start.elapsed();
        drop(streams);
        log.logger.write(None, Event::LinkUp);
        (reader.join().unwrap(), took)
    }

    #[test]
    fn an_overload_of_many_streams_takes_few_lines_and_keeps_the_counts() {
        let (lines, took) = overload(Losses::Summarised);
        let most = 20_000 + 100 * took.as_secs() as usize;
        assert!(lines.len() <= most, "{} lines for 1,200,000 events", lines.len());
        let lost = lines.iter().map(|line| match line.event {
            Event::Lost(Numbers { count: lost, .. }) | Event::LostAmong { lost, .. } => lost,
            _ => 0,
        });
        assert_eq!(lost.sum::<u64>(), STREAMS as u64 * ROUNDS);
    }

    #[test]
    fn an_overload_of_many_unframed_receivers_keeps_every_number() {
        let mut named = vec![[Vec::new(), Vec::new()]; STREAMS];
        for line in overload(Losses::Exact).0 {
            let (kind, span) = match line.event {
                Event::Lost(span) | Event::LostAmong { among: span, .. } => (0, span),
                Event::Late(span) => (1, span),
                _ => continue,
            };
            let runs =
                if line.runs.is_empty() { vec![[span.first, span.count]] } else { line.runs };
            let numbers = runs.into_iter().flat_map(|[first, count]| first..first + count);
            named[line.peer.unwrap().parse::<usize>().unwrap()][kind].extend(numbers);
        }
        let expected = [0, 1].map(|kind| Vec::from_iter((0..ROUNDS).map(|it| 3 * it + kind)));
        assert!(named.iter().all(|it| *it == expected));
    }

    fn many_streams(log: &Log, count: usize, losses: Losses) -> Vec<StreamLog> {
        Vec::from_iter((0..count).map(|index| {
            let name = StreamName::new(&index.to_string(), "video");
            StreamLog::new(&log.logger, name, Default::default(), losses)
        }))
    }

    fn assert_no_report_waits_in_a_failover(cranes: usize) {
        let (log, _) = Log::new();
        let mut streams = many_streams(&log, cranes, Losses::Exact);
        for round in 0..12 {
            for stream in &mut streams {
                for event in [
                    StreamEvent::Connection(ConnectionEvent::LinkDown),
                    StreamEvent::lost(only(Seq(3 * round))),
                    StreamEvent::Late(only(Seq(3 * round + 1))),
                ] {
                    stream.write(event);
                    assert!(stream.held.front().is_none(), "a report waits");
                }
            }
        }
    }

    #[test]
    fn no_report_waits_when_all_cranes_of_a_host_fail_over() {
        assert_no_report_waits_in_a_failover(250);
    }

    #[test]
    fn no_report_waits_in_a_flood() {
        assert_no_report_waits_in_a_failover(4_000);
    }

    #[test]
    fn no_report_waits_in_a_long_flood() {
        let (log, _) = Log::new();
        let mut streams = many_streams(&log, 250, Losses::Exact);
        for round in 0..3_100 {
            streams.iter_mut().for_each(|it| _ = it.write(StreamEvent::lost(only(Seq(2 * round)))));
        }
        assert!(streams.iter().all(|it| it.held.front().is_none()));
    }

    #[test]
    fn over_its_limit_an_unframed_receiver_merges_its_losses_and_names_them_with_no_poll() {
        let (lines, out) = io::pipe().unwrap();
        let (log, writer) = Log::new();
        let mut stream = many_streams(&log, 1, Losses::Exact).remove(0);
        (0..10).for_each(|it| _ = stream.write(StreamEvent::lost(only(Seq(2 * it)))));
        (0..360_000).for_each(|_| stream.share.spend(now()));
        (10..1_000).for_each(|it| _ = stream.write(StreamEvent::lost(only(Seq(2 * it)))));
        writer.start(out.into()).unwrap();
        let last = BufReader::new(lines).lines().nth(10).unwrap().unwrap().parse::<Line>().unwrap();
        assert_eq!(last.runs, Vec::from_iter((10..1_000).map(|it| [2 * it, 1])));
    }

    /// The writer has time for each loss, as on a lossy path with no overload.
    #[test]
    fn steady_losses_of_unframed_receivers_take_few_lines() {
        let (lines, out) = io::pipe().unwrap();
        let (log, writer) = Log::new();
        writer.start(out.into()).unwrap();
        let reader = std::thread::spawn(move || BufReader::new(lines).lines().count());
        let (mut streams, start) = (many_streams(&log, 32, Losses::Exact), Instant::now());
        for round in 0..500 {
            streams.iter_mut().for_each(|it| _ = it.write(StreamEvent::lost(only(Seq(2 * round)))));
            std::thread::sleep(Duration::from_millis(2));
        }
        drop((streams, log));
        let count = reader.join().unwrap() as u64;
        assert!(count <= 3_500 + 300 * start.elapsed().as_secs(), "{count} lines");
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
        assert!(
            (MESSAGES.0 + 1..=MESSAGES.0 + 1 + start.elapsed().as_secs()).contains(&lines),
            "{lines}"
        );
    }
}
