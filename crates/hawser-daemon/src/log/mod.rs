//! The JSON lines. Workers only add to each stream's [`Backlog`]; a thread of its own formats and
//! writes, so an output that blocks holds up no packet.

mod line;

use std::convert::Infallible;
use std::io::{self, BufWriter, Write};
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use hawser_proto::{ConnectionEvent, Epoch};
use parking_lot::Mutex;

use hawser::now;
use hawser::runtime::backlog::{Backlog, Record, StreamEvent};
pub use line::{Changes, Event, Line, Numbers};

/// How long a shutdown waits for a blocked output.
const PATIENCE: Duration = Duration::from_secs(1);
/// The lines that may wait outside the streams' backlogs: enough for every stream's `ready`.
const MOST_LINES: usize = 1 << 16;

/// Dropping it waits for the lines so far to be written.
pub(crate) struct Log {
    /// A stream is here only when its backlog has something, and only once, which bounds the queue.
    jobs: mpsc::Sender<Job>,
    /// Each [`Job::Line`] holds a copy, so its count is theirs.
    ticket: Arc<()>,
    /// Lines for which there was no room, and that have not been owned up to.
    dropped: AtomicU64,
    finished: Mutex<mpsc::Receiver<Infallible>>,
}

/// The other side of a [`Log`].
pub(crate) struct Writer {
    jobs: mpsc::Receiver<Job>,
    _running: mpsc::Sender<Infallible>,
}

/// One stream's way into the log.
pub(crate) struct StreamLog {
    shared: Arc<Shared>,
    jobs: mpsc::Sender<Job>,
    epoch: Epoch,
}

struct Shared {
    name: String,
    paths: Vec<String>,
    backlog: Mutex<Backlog>,
}

enum Job {
    Line(Line, Arc<()>),
    Stream(Arc<Shared>),
    Finish,
}

impl Log {
    pub fn new() -> (Self, Writer) {
        let ((jobs, queue), (running, finished)) = (mpsc::channel(), mpsc::channel());
        let (ticket, dropped) = Default::default();
        (
            Self { jobs, ticket, dropped, finished: finished.into() },
            Writer { jobs: queue, _running: running },
        )
    }

    pub fn stream(&self, name: &str, paths: Vec<String>) -> StreamLog {
        let shared = Arc::new(Shared { name: name.to_owned(), paths, backlog: Mutex::default() });
        StreamLog { shared, jobs: self.jobs.clone(), epoch: Epoch(0) }
    }

    pub fn ready(&self, stream: &str, address: SocketAddr) {
        self.line(Some(stream), Event::Ready { address });
    }

    pub fn line(&self, stream: Option<&str>, event: Event) {
        if Arc::strong_count(&self.ticket) > MOST_LINES {
            self.dropped.fetch_add(1, Relaxed);
            return;
        }
        let count = self.dropped.swap(0, Relaxed);
        let confession = (count > 0).then_some((None, Event::LinesDropped { count }));
        for (stream, event) in confession.into_iter().chain([(stream, event)]) {
            self.jobs.send(Job::Line(Line::new(now(), stream, event), self.ticket.clone())).ok();
        }
    }
}

impl Drop for Log {
    fn drop(&mut self) {
        self.jobs.send(Job::Finish).ok();
        self.finished.get_mut().recv_timeout(PATIENCE).ok();
    }
}

impl StreamLog {
    /// The stream's latest epoch, or zero before the first.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// Queues a line, and returns what it will say.
    pub fn write(&mut self, event: StreamEvent) -> Record {
        if let StreamEvent::Connection(ConnectionEvent::NewEpoch(epoch)) = event {
            self.epoch = epoch;
        }
        let report = Record { at: now(), epoch: self.epoch, event };
        let mut backlog = self.shared.backlog.lock();
        let first = backlog.front().is_none();
        backlog.push(report.clone());
        drop(backlog);
        if first {
            self.jobs.send(Job::Stream(self.shared.clone())).ok();
        }
        report
    }
}

impl Writer {
    pub fn start(self, out: impl Write + Send + 'static) -> io::Result<()> {
        let thread = std::thread::Builder::new().name("hawser-log".to_owned());
        thread.spawn(move || self.run(BufWriter::new(out))).map(drop)
    }

    /// An output that has been closed loses its lines, but is no reason to stop a crane.
    fn run(self, mut out: impl Write) {
        while let Ok(job) = self.jobs.try_recv().or_else(|_| {
            out.flush().ok();
            self.jobs.recv()
        }) {
            match job {
                Job::Line(line, _ticket) => drop(writeln!(out, "{line}")),
                Job::Stream(stream) => {
                    let mut backlog = std::mem::take(&mut *stream.backlog.lock());
                    while let Some(report) = backlog.pop() {
                        writeln!(out, "{}", stream.line(report)).ok();
                    }
                }
                Job::Finish => break,
            }
        }
        out.flush().ok();
    }
}

impl Shared {
    fn line(&self, Record { at, epoch, event }: Record) -> Line {
        let event = match event {
            StreamEvent::Lost { among, count } => match Numbers::new(epoch, among) {
                all if all.count == count => Event::Lost(all),
                among => Event::LostAmong { among, lost: count },
            },
            StreamEvent::Late(range) => Event::Late(Numbers::new(epoch, range)),
            StreamEvent::Connection(notice) => Event::from_notice(notice, &self.paths),
            StreamEvent::Refused { count, why } => {
                Event::Refused { count, reason: why.to_string() }
            }
            StreamEvent::Dropped(count) => Event::LinesDropped { count },
        };
        Line::new(at, Some(&self.name), event)
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use hawser_proto::Seq;

    use super::*;
    use hawser::runtime::backlog::only;

    #[test]
    fn a_blocked_output_holds_nobody_up_and_hides_no_loss() {
        let (lines, out) = io::pipe().unwrap();
        let (log, writer) = Log::new();
        writer.start(out).unwrap();
        let mut stream = log.stream("crane", Vec::new());
        for number in 0..100_000 {
            stream.write(StreamEvent::lost(only(Seq(2 * number))));
        }

        let (mut lines, mut next, mut blurred) = (BufReader::new(lines).lines(), 0, false);
        while next < 200_000 {
            let (among, lost) = match lines.next().unwrap().unwrap().parse::<Line>().unwrap().event
            {
                Event::Lost(numbers) => (numbers, numbers.count),
                Event::LostAmong { among, lost } => (among, lost),
                other => panic!("{other:?}"),
            };
            assert_eq!((among.first, among.count), (next, 2 * lost - 1));
            next += 2 * lost;
            blurred |= lost > 1;
        }
        assert!(blurred);
    }
}
