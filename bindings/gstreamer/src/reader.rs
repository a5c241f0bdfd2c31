//! Takes a stream's events for `hawsersrc`, also while a sink holds its streaming thread.
//!
//! A message that is not read by its deadline is lost. But a sink that synchronises blocks until somewhat
//! after a buffer's deadline. So before such a sink, a thread of its own reads ahead.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{self, RecvTimeoutError, SyncSender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use hawser::{Event, Loan, Receiver, RecvError};
use parking_lot::Mutex;

/// How soon a wait for a message notices that the pipeline is flushing or stopping.
const LOOK_EVERY: Duration = Duration::from_millis(20);
/// The most events that are read ahead. Further messages wait in the library, which numbers those that run out.
const MOST_AHEAD: usize = 1_024;

pub enum Input {
    Message(Loan, Vec<u8>),
    Other(Event),
}

pub struct Reader {
    shared: Arc<Shared>,
    ahead: Option<(mpsc::Receiver<Input>, JoinHandle<()>)>,
}

struct Shared {
    receiver: Mutex<Receiver>,
    is_stopping: AtomicBool,
}

impl Reader {
    pub fn new(receiver: Receiver) -> Self {
        let shared = Shared { receiver: receiver.into(), is_stopping: false.into() };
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
        inputs.recv_timeout(LOOK_EVERY).map_err(|error| match error {
            RecvTimeoutError::Timeout => RecvError::Empty,
            RecvTimeoutError::Disconnected => RecvError::Closed,
        })
    }

    /// Returns all that was read ahead. It waits for the thread, so that the next element finds the stream's receiver
    /// free.
    pub fn stop(&mut self) -> Vec<Input> {
        self.shared.is_stopping.store(true, Relaxed);
        let Some((inputs, thread)) = self.ahead.take() else { return Vec::new() };
        let rest = inputs.iter().collect();
        thread.join().ok();
        rest
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        self.stop();
    }
}

impl Shared {
    fn read(&self) -> Result<Input, RecvError> {
        Ok(match self.receiver.lock().recv_timeout(LOOK_EVERY)? {
            Event::Message(message) => {
                let (loan, bytes) = message.into_loan();
                Input::Message(loan, bytes)
            }
            event => Input::Other(event),
        })
    }

    fn fill(&self, queue: &SyncSender<Input>) {
        while !self.is_stopping.load(Relaxed) {
            let input = match self.read() {
                Ok(input) => input,
                Err(RecvError::Empty) => continue,
                Err(RecvError::Closed) => return,
            };
            if queue.send(input).is_err() {
                return;
            }
        }
    }
}
