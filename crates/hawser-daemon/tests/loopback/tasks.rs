//! Applications that run on tokio.

use std::time::Duration;

use hawser::tokio::{Receiver, Sender};
use hawser::{Event, SendError, Seq};
use hawser_proto::Role;
use tokio::time::{interval, timeout};

use crate::test_network::*;

#[tokio::test]
async fn a_task_that_keeps_cancelling_its_wait_misses_no_number() {
    let relay = start_relay(V4, 1);
    let paths = [Path::through(&relay)];
    let (mut crane, mut console) = (open(Role::Responder, &paths), open(Role::Initiator, &paths));
    let mut sender = Sender::new(console.sender(&name(1), STREAM).unwrap()).unwrap();
    let mut receiver = Receiver::new(crane.receiver(&name(1), STREAM).unwrap()).unwrap();

    let task = tokio::spawn(async move {
        sender.wait_for_epoch().await.unwrap();
        let (mut checker, mut sent) = (Checker::default(), 0);
        let mut ticks = interval(Duration::from_millis(1));
        while checker.delivered < 200 {
            tokio::select! {
                _ = ticks.tick() => sent = sender.send(&message(1, Seq(sent))).unwrap().seq.0 + 1,
                event = receiver.recv() => match event.unwrap() {
                    Event::Message(message) => checker.message(1, message.seq(), &message),
                    Event::Lost(range) => checker.lost(range),
                    _ => {}
                },
            }
        }
        tokio::task::spawn_blocking(|| drop((console, crane)));
        while receiver.recv().await.is_some() {}
        while sender.event().await.is_some() {}
        assert_eq!(sender.wait_for_epoch().await, Err(SendError::Closed));
    });
    timeout(TIMEOUT, task).await.unwrap().unwrap();
}
