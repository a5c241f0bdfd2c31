//! The threads of a service, and how other threads reach them.
//!
//! A worker shares nothing. Whoever wants to look at it or change it sends a closure, which the
//! worker's own thread runs between two turns.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};

use hawser_io::{Poller, Tempo, Waker};
use hawser_proto::{StreamId, Time, TimeDelta};

use crate::{Error, now};

/// A worker takes a turn no more often than this, unless it is behind. Waking costs more than a
/// packet does, and what gathers meanwhile is sent in runs. The figures are in
/// `journal/wake-ups.md` and `journal/endpoint-speed.md`.
const SHORTEST_TURN: TimeDelta = TimeDelta::from_micros(250);
/// However busy a worker is, its pause makes no timer later than this. The protocol's margins
/// before a deadline are three times as long.
const TIMER_SLACK: TimeDelta = TimeDelta::from_micros(500);

/// What a turn returns if it has left work waiting.
pub(crate) const AT_ONCE: Time = Time::from_nanos(0);

/// The token of a thread's own waker. A worker must not use it.
const CALLED: u64 = u64::MAX;

/// What one thread does.
pub(crate) trait Work: Send + 'static {
    /// How long its turns get when it is busy, which is the most delay that it adds.
    const LONGEST_TURN: TimeDelta;

    /// What it waits on.
    fn poller(&mut self) -> &mut Poller;

    /// Deals with the descriptors that are `ready` and with what is due. Returns the time of the
    /// next turn, should nothing come before then.
    fn turn(&mut self, ready: &[u64]) -> Time;
}

/// What a worker's panic does.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum OnPanic {
    /// It ends the process. A service that has lost some of its streams must not look alive.
    Abort,
    /// It ends the thread, and the application sees its streams close.
    Unwind,
}

/// The place, among `workers`, of the one that has this stream. The kernel steers by the same rule.
pub(crate) fn owner(stream: StreamId, workers: usize) -> usize {
    stream.0 as usize % workers
}

/// Running workers, which stop when this is dropped.
pub(crate) struct Crew<W> {
    remotes: Vec<Remote<W>>,
    threads: Vec<JoinHandle<()>>,
}

/// Reaches one worker. Callers wait for their answers, which bounds the queue.
pub(crate) struct Remote<W> {
    orders: mpsc::Sender<Order<W>>,
    waker: Arc<Waker>,
}

enum Order<W> {
    Call(Box<dyn FnOnce(&mut W) + Send>),
    Stop,
}

impl<W: Work> Crew<W> {
    pub fn start(name: &str, workers: Vec<W>, on_panic: OnPanic) -> io::Result<Self> {
        // Descriptors first: once there are threads, growing their table takes milliseconds.
        let wakers = workers.iter().map(|_| Waker::new()).collect::<io::Result<Vec<_>>>()?;
        let mut crew = Self { remotes: Vec::new(), threads: Vec::new() };
        for (place, (mut worker, waker)) in workers.into_iter().zip(wakers).enumerate() {
            worker.poller().add(&waker, CALLED)?;
            let (waker, (orders, inbox)) = (Arc::new(waker), mpsc::channel());
            crew.remotes.push(Remote { orders, waker: waker.clone() });
            let thread = thread::Builder::new().name(format!("{name}-{place}"));
            crew.threads.push(thread.spawn(move || {
                match catch_unwind(AssertUnwindSafe(|| run(worker, &waker, &inbox))) {
                    Ok(()) => {}
                    Err(_) if on_panic == OnPanic::Abort => std::process::abort(),
                    Err(panic) => resume_unwind(panic),
                }
            })?);
        }
        Ok(crew)
    }

    pub fn remotes(&self) -> Arc<[Remote<W>]> {
        let copy = |remote: &Remote<W>| Remote {
            orders: remote.orders.clone(),
            waker: remote.waker.clone(),
        };
        self.remotes.iter().map(copy).collect()
    }
}

impl<W> Drop for Crew<W> {
    fn drop(&mut self) {
        self.remotes.iter().for_each(|remote| remote.send(Order::Stop));
        for thread in self.threads.drain(..) {
            // A panic has been printed already.
            thread.join().ok();
        }
    }
}

impl<W> Remote<W> {
    /// Runs `call` on the worker's thread, and waits for its result. Packets wait meanwhile.
    pub fn call<R: Send + 'static>(
        &self,
        call: impl FnOnce(&mut W) -> R + Send + 'static,
    ) -> Result<R, Error> {
        self.begin(call).recv().map_err(|_| Error::Stopped)
    }

    /// Runs `call` on all the workers at once, and waits for their results.
    pub fn call_all<R: Send + 'static>(
        workers: &[Self],
        call: impl FnOnce(&mut W) -> R + Clone + Send + 'static,
    ) -> Result<Vec<R>, Error> {
        let results: Vec<_> = workers.iter().map(|worker| worker.begin(call.clone())).collect();
        results.iter().map(|result| result.recv().map_err(|_| Error::Stopped)).collect()
    }

    fn begin<R: Send + 'static>(
        &self,
        call: impl FnOnce(&mut W) -> R + Send + 'static,
    ) -> mpsc::Receiver<R> {
        let (reply, result) = mpsc::sync_channel(1);
        self.send(Order::Call(Box::new(move |worker| drop(reply.send(call(worker))))));
        result
    }

    /// Returns once the worker has finished a turn, so never while it is stuck.
    pub fn ping(&self) -> Result<(), Error> {
        self.call(|_| ())
    }

    fn send(&self, order: Order<W>) {
        if self.orders.send(order).is_ok() {
            self.waker.wake();
        }
    }
}

fn run<W: Work>(mut worker: W, waker: &Waker, orders: &mpsc::Receiver<Order<W>>) {
    let (mut ready, mut next_turn) = (Vec::new(), AT_ONCE);
    let mut tempo = Tempo::new(SHORTEST_TURN.as_nanos()..=W::LONGEST_TURN.as_nanos());
    loop {
        let lay_down = now();
        let tokens = worker.poller().wait(Some(next_turn.as_nanos()));
        let tokens = tokens.expect("waiting on a valid epoll descriptor cannot fail");
        let (woke, called) = (now(), tokens.contains(&CALLED));
        ready.clear();
        ready.extend(tokens.iter().filter(|&&token| token != CALLED));
        next_turn = worker.turn(&ready);
        let done = now();
        tempo.worked((done - woke).as_nanos());
        let turn = TimeDelta::from_nanos(tempo.turn());

        if called {
            waker.clear();
            for order in orders.try_iter() {
                let Order::Call(call) = order else { return };
                call(&mut worker);
            }
            next_turn = AT_ONCE;
        } else if woke - lay_down < turn && next_turn != AT_ONCE {
            // Work came soon after the last turn, so more will. A quiet worker never gets here.
            thread::sleep(((woke + turn).min(next_turn + TIMER_SLACK) - done).into());
        }
    }
}
