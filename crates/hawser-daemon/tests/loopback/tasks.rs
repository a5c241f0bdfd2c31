//! Applications that run on tokio.

use std::time::Duration;

use hawser::{Event, SendError};
use hawser_proto::{Role, Seq};
use tokio::time::{interval, timeout};

use crate::test_network::*;

#[tokio::test]
async fn a_task_that_keeps_cancelling_its_wait_misses_no_number() {
    let relay = start_relay(V4, 1);
    let paths = [Path::through(&relay)];
    let (crane, console) = (open(Role::Responder, &paths), open(Role::Initiator, &paths));
    let sender = console.peer(&name(1)).unwrap().sender(STREAM).unwrap();
    let mut receiver = crane.peer(&name(1)).unwrap().receiver(STREAM).unwrap();

    let task = tokio::spawn(async move {
        sender.wait_for_epoch_async().await.unwrap();
        let (mut checker, mut sent) = (Checker::default(), 0);
        let mut ticks = interval(Duration::from_millis(1));
        while checker.delivered < 200 {
            tokio::select! {
                _ = ticks.tick() => sent = sender.send(&message(1, Seq(sent))).unwrap().seq + 1,
                event = receiver.recv_async() => match event.unwrap() {
                    Event::Message(message) => checker.message(1, Seq(message.seq()), &message),
                    Event::Lost(range) => checker.lost(Seq(range.start)..Seq(range.end)),
                    _ => {}
                },
            }
        }
        tokio::task::spawn_blocking(|| drop((console, crane)));
        while receiver.recv_async().await.is_some() {}
        let mut events = sender.events().unwrap();
        while events.recv_async().await.is_some() {}
        assert_eq!(sender.wait_for_epoch_async().await, Err(SendError::Closed));
    });
    timeout(TIMEOUT, task).await.unwrap().unwrap();
}
