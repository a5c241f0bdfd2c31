//! Takes a stream's events for `hawsersrc`, also while a sink holds its streaming thread.
//!
//! A message that is not read by its deadline is lost. But a sink that synchronises blocks until somewhat
//! after a buffer's deadline. So before such a sink, a thread of its own reads ahead.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, RecvTimeoutError, SyncSender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use hawser::{Event, Expiry, Receiver, RecvError};
use parking_lot::Mutex;

/// How soon a wait for a message notices that the pipeline is flushing or stopping.
const LOOK_EVERY: Duration = Duration::from_millis(20);
/// The most events that are read ahead. Further messages wait in the library, which numbers those that run out.
const MOST_AHEAD: usize = 1_024;

pub enum Input {
    Message(Header, Vec<u8>),
    Other(Event),
}

/// What is known of a message that came in time.
pub struct Header {
    pub seq: u64,
    /// On [`hawser_io::now`], which also counts a suspension of the host.
    pub sent_at: u64,
    pub expiry: Expiry,
}

/// An input that was read ahead, after so many hand-overs.
type Queued = (u64, Input);

pub struct Reader {
    shared: Arc<Shared>,
    ahead: Option<(mpsc::Receiver<Queued>, JoinHandle<()>)>,
}

struct Shared {
    receiver: Mutex<Receiver>,
    hand_overs: AtomicU64,
    is_stopping: AtomicBool,
}

impl Reader {
    pub fn new(receiver: Receiver) -> Self {
        let (hand_overs, is_stopping) = Default::default();
        let shared = Shared { receiver: receiver.into(), hand_overs, is_stopping };
        Self { shared: shared.into(), ahead: None }
    }

    pub fn reads_ahead(&self) -> bool {
        self.ahead.is_some()
    }

    /// If there is no thread to be had, it goes on without.
    pub fn start_reading_ahead(&mut self) {
        let (shared, (queue, inputs)) = (self.shared.clone(), mpsc::sync_channel(MOST_AHEAD));
        let thread = thread::Builder::new().name("hawsersrc".into());
        self.ahead = thread.spawn(move || shared.fill(&queue)).ok().map(|thread| (inputs, thread));
    }

    /// It waits only for a moment.
    pub fn next(&self) -> Result<Input, RecvError> {
        let Some((inputs, _)) = &self.ahead else { return self.shared.read() };
        match inputs.recv_timeout(LOOK_EVERY) {
            // As in the library, no message of the old console follows a hand-over.
            Ok((hand_overs, Input::Message(Header { seq, .. }, _)))
                if hand_overs != self.shared.hand_overs.load(Relaxed) =>
            {
                Ok(Input::Other(Event::Lost(seq..seq + 1)))
            }
            Ok((_, input)) => Ok(input),
            Err(RecvTimeoutError::Timeout) => Err(RecvError::Empty),
            Err(RecvTimeoutError::Disconnected) => Err(RecvError::Closed),
        }
    }
}

impl Drop for Reader {
    /// It waits for the thread, so that the next element finds the stream's receiver free.
    fn drop(&mut self) {
        self.shared.is_stopping.store(true, Relaxed);
        if let Some((inputs, thread)) = self.ahead.take() {
            drop(inputs);
            thread.join().ok();
        }
    }
}

impl Shared {
    fn read(&self) -> Result<Input, RecvError> {
        Ok(match self.receiver.lock().recv_timeout(LOOK_EVERY)? {
            Event::Message(message) => {
                let sent_at = hawser_io::now().saturating_sub(message.age().as_nanos() as u64);
                let header = Header { seq: message.seq(), sent_at, expiry: message.expiry() };
                Input::Message(header, message.into_bytes())
            }
            event => Input::Other(event),
        })
    }

    fn fill(&self, queue: &SyncSender<Queued>) {
        while !self.is_stopping.load(Relaxed) {
            let input = match self.read() {
                Ok(input) => input,
                Err(RecvError::Empty) => continue,
                Err(RecvError::Closed) => return,
            };
            if let Input::Other(Event::Controller {
                console: Some(_), is_this_end: false, ..
            }) = input
            {
                self.hand_overs.fetch_add(1, Relaxed);
            }
            if queue.send((self.hand_overs.load(Relaxed), input)).is_err() {
                return;
            }
        }
    }
}
