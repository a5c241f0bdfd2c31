//! Handles that a tokio task can await.
//!
//! The streams are still carried by the [`Endpoint`](crate::Endpoint)'s own threads, so a busy
//! runtime delays only the application. Dropping the endpoint blocks until its epochs are closed;
//! do that after the runtime's work, or in `spawn_blocking`.
//!
//! ```no_run
#![doc = include_str!("../../examples/echo.rs")]
//! ```

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::time::Duration;

use hawser_proto::{ConnectionEvent, Epoch};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::task::coop;

use super::{Event, RecvError, SendError, Sent};

/// A [`Receiver`](crate::Receiver) whose events can be awaited.
#[derive(Debug)]
pub struct Receiver {
    receiver: super::Receiver,
    readiness: Readiness,
}

/// A [`Sender`](crate::Sender) whose epoch and connection events can be awaited.
#[derive(Debug)]
pub struct Sender {
    sender: super::Sender,
    readiness: Readiness,
}

/// A handle's descriptor, in the runtime's care.
#[derive(Debug)]
struct Readiness(AsyncFd<OwnedFd>);

impl Receiver {
    /// Registers the handle with the current runtime. Panics outside one that has I/O enabled.
    pub fn new(receiver: super::Receiver) -> io::Result<Self> {
        Ok(Self { readiness: Readiness::new(&receiver)?, receiver })
    }

    /// Waits for the next event. There is none once the stream is closed.
    ///
    /// A message is taken and checked against the clock in the very poll that returns it. So one
    /// whose task was woken too late comes as a loss, and cancelling this loses nothing. One that is
    /// held past its time, across an `await` or not, is followed by [`Event::Late`].
    pub async fn recv(&mut self) -> Option<Event<'_>> {
        let item = self.readiness.until(|| self.receiver.pop()).await?;
        Some(self.receiver.hand_over(item))
    }
}

impl Sender {
    /// Registers the handle with the current runtime. Panics outside one that has I/O enabled.
    pub fn new(sender: super::Sender) -> io::Result<Self> {
        Ok(Self { readiness: Readiness::new(&sender)?, sender })
    }

    /// Sends a message. This never has to wait.
    pub fn send(&self, message: &[u8]) -> Result<Sent, SendError> {
        self.sender.send(message)
    }

    /// Waits until there is an epoch, and so messages can be sent. It takes no connection event away.
    pub async fn wait_for_epoch(&mut self) -> Result<Epoch, SendError> {
        let epoch = || match self.sender.wait_for_epoch(Duration::ZERO) {
            Ok(epoch) => Ok(epoch),
            Err(SendError::NoEpoch) => Err(RecvError::Empty),
            Err(_) => Err(RecvError::Closed),
        };
        self.readiness.until(epoch).await.ok_or(SendError::Closed)
    }

    /// Waits for the next connection event. There is none once the stream is closed. Cancelling this loses
    /// nothing.
    pub async fn event(&mut self) -> Option<ConnectionEvent> {
        self.readiness.until(|| self.sender.events.pop_connection_event()).await
    }
}

impl Readiness {
    #[allow(deprecated, reason = "it is unsound only for a descriptor that it does not own")]
    fn new(handle: &impl AsFd) -> io::Result<Self> {
        AsyncFd::with_interest(handle.as_fd().try_clone_to_owned()?, Interest::READABLE).map(Self)
    }

    /// Tries now and after each wake-up, until it succeeds or the stream or the runtime ends.
    async fn until<T>(&self, mut attempt: impl FnMut() -> Result<T, RecvError>) -> Option<T> {
        // A stream that always has something must not starve the runtime's other tasks.
        coop::consume_budget().await;
        loop {
            match attempt() {
                Err(RecvError::Empty) => self.0.readable().await.ok()?.clear_ready(),
                outcome => return outcome.ok(),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::task::{Context, Waker};

    use hawser_proto::{Seq, Time, TimeDelta};

    use super::*;
    use crate::endpoint::receiver::tests::push;
    use crate::now;
    use crate::runtime::MessageSource;
    use crate::runtime::backlog::only;

    fn is_pending(future: std::pin::Pin<&mut impl Future>) -> bool {
        future.poll(&mut Context::from_waker(Waker::noop())).is_pending()
    }

    fn block_until(time: Time) {
        std::thread::sleep((time - now()).into());
    }

    #[tokio::test]
    async fn a_task_that_runs_too_late_gets_a_loss_and_one_that_lingers_is_told() {
        let (receiver, mut sink) = crate::Receiver::new().unwrap();
        let mut receiver = Receiver::new(receiver).unwrap();
        {
            let mut waiting = pin!(receiver.recv());
            assert!(is_pending(waiting.as_mut()));
            let soon = now() + TimeDelta::from_millis(50);
            push(&mut sink, 0, soon);
            block_until(soon);
            assert!(matches!(waiting.await, Some(Event::Lost(range)) if range == only(Seq(0))));
        }

        let soon = now() + TimeDelta::from_millis(500);
        push(&mut sink, 1, soon);
        let held = receiver.recv().await;
        assert!(matches!(held, Some(Event::Message(_))));
        tokio::time::sleep((soon - now()).into()).await;
        drop(held);
        assert!(matches!(receiver.recv().await, Some(Event::Late(Seq(1)))));
        drop(sink);
        assert!(receiver.recv().await.is_none());
    }

    #[tokio::test]
    async fn an_epoch_is_seen_behind_events_that_nobody_has_read() {
        let (sender, mut source) = crate::Sender::new().unwrap();
        let mut sender = Sender::new(sender).unwrap();
        let events = [ConnectionEvent::LinkDown, ConnectionEvent::NewEpoch(Epoch(7))];
        let notify = async {
            for event in events {
                tokio::time::sleep(Duration::from_millis(10)).await;
                source.notify(event);
            }
        };
        let waiting = tokio::time::timeout(Duration::from_secs(30), sender.wait_for_epoch());
        let began = now();
        assert_eq!(tokio::join!(waiting, notify).0, Ok(Ok(Epoch(7))));
        assert!(now() - began < TimeDelta::from_secs(30), "only the timer woke it");
        for event in events {
            assert_eq!(sender.event().await, Some(event));
        }
    }
}
