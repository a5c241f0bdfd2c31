//! Takes a stream's events for `hawsersrc`, also while a sink holds its streaming thread.
//!
//! A message that is not read by its deadline is lost. But a sink that synchronises blocks until somewhat
//! after a buffer's deadline. So before such a sink, a thread of its own reads ahead.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{self, RecvTimeoutError, SyncSender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use hawser::{Epoch, Event, Loan, Receiver, RecvError};
use parking_lot::Mutex;

/// How soon a wait for a message notices that the pipeline is flushing or stopping.
const LOOK_EVERY: Duration = Duration::from_millis(20);
/// The most events that are read ahead. Further messages wait in the library, which numbers those that run out.
const MOST_AHEAD: usize = 1_024;

pub enum Input {
    Message(Loan, Vec<u8>),
    Other(Event),
    /// These numbers are now [checked](hawser::Stream::checked).
    Checked(Range<u64>),
}

pub struct Reader {
    shared: Arc<Shared>,
    ahead: Option<(mpsc::Receiver<Input>, JoinHandle<()>)>,
}

struct Shared {
    inputs: Mutex<Inputs>,
    is_stopping: AtomicBool,
}

/// A stream's events, with the steps of the clock's check among them.
struct Inputs {
    receiver: Receiver,
    /// The epoch of the last message, and the number up to which that has been told as checked.
    told: Option<(Epoch, u64)>,
    /// The first message of an epoch, while the last step of the one before goes ahead of it.
    held: Option<Input>,
}

impl Reader {
    pub fn new(receiver: Receiver) -> Self {
        let inputs = Inputs { receiver, told: None, held: None };
        let shared = Shared { inputs: inputs.into(), is_stopping: false.into() };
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
        let Some((inputs, _)) = &self.ahead else { return self.shared.inputs.lock().read() };
        inputs.recv_timeout(LOOK_EVERY).map_err(|error| match error {
            RecvTimeoutError::Timeout => RecvError::Empty,
            RecvTimeoutError::Disconnected => RecvError::Closed,
        })
    }

    /// Returns all that was read ahead. It waits for the thread, so that the next element finds the stream's receiver
    /// free.
    pub fn stop(&mut self) -> Vec<Input> {
        self.shared.is_stopping.store(true, Relaxed);
        let mut rest = Vec::new();
        if let Some((inputs, thread)) = self.ahead.take() {
            rest.extend(inputs);
            thread.join().ok();
        }
        rest.extend(self.shared.inputs.lock().held.take());
        rest
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        self.stop();
    }
}

impl Inputs {
    fn read(&mut self) -> Result<Input, RecvError> {
        if let Some(input) = self.held.take().or_else(|| self.take_step()) {
            return Ok(input);
        }
        let (loan, bytes) = match self.receiver.recv_timeout(LOOK_EVERY)? {
            Event::Message(message) => message.into_loan(),
            event => return Ok(Input::Other(event)),
        };
        let mut step = None;
        if self.told.is_none_or(|it| it.0 != loan.epoch()) {
            step = self.take_step();
            self.told = Some((loan.epoch(), 0));
        }
        self.held = Some(Input::Message(loan, bytes));
        step.or_else(|| self.held.take()).ok_or(RecvError::Empty)
    }

    fn take_step(&mut self) -> Option<Input> {
        let (epoch, told) = self.told.as_mut()?;
        let next = self.receiver.stream().checked(*epoch);
        (next > *told).then(|| Input::Checked(std::mem::replace(told, next)..next))
    }
}

impl Shared {
    fn fill(&self, queue: &SyncSender<Input>) {
        while !self.is_stopping.load(Relaxed) {
            let input = match self.inputs.lock().read() {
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
