//! What an attached application can do.

use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake};

use hawser::{Error, MAX_MESSAGE, RecvError};
use rustix::event::{PollFd, PollFlags, Timespec};

use super::*;

#[test]
fn messages_of_every_size_arrive_whole_with_their_numbers_and_expiry() {
    let pair = Pair::new(&[("video", "")]);
    let ((_console, sender, epoch), (_crane, mut receiver)) =
        (pair.sender("video"), pair.receiver("video"));
    assert_eq!(next(&mut receiver), Event::NewEpoch(epoch));
    let edges = [0, 1, 23, 24, 25, MAX_MESSAGE];
    for (seq, len) in
        (0..).zip(edges.into_iter().chain((0..60).map(|_| fastrand::usize(..MAX_MESSAGE))))
    {
        let bytes = Vec::from_iter((0..len).map(|_| fastrand::u8(..)));
        assert_eq!(sender.send(&bytes).unwrap().seq, seq);
        let Event::Message(got) = next(&mut receiver) else { panic!("{len} bytes") };
        assert!((got.epoch(), got.seq()) == (epoch, seq) && *got == bytes, "{len} bytes");
        let left = got.valid_until() - std::time::Instant::now();
        assert!(!got.expiry().has_passed() && left <= sender.stream().deadline());
    }
    assert_eq!(sender.send(&[0; MAX_MESSAGE + 1]), Err(SendError::TooLong));
    eventually("it has a target rate", || sender.target_rate().is_some());
}

/// Each message is sent only when its reader is about to wait, so a wake-up that is missed stops the test.
#[test]
fn readers_are_woken_in_a_call_on_a_descriptor_and_in_a_future_all_at_once() {
    struct Unpark(thread::Thread);
    impl Wake for Unpark {
        fn wake(self: Arc<Self>) {
            self.0.unpark();
        }
    }
    let in_a_call = |receiver: &mut Receiver| receiver.recv_timeout(TIMEOUT).unwrap();
    let on_a_descriptor = |receiver: &mut Receiver| loop {
        let (descriptor, timeout) =
            (receiver.descriptor().unwrap(), Timespec::try_from(TIMEOUT).unwrap());
        assert_eq!(
            rustix::event::poll(&mut [PollFd::new(&descriptor, PollFlags::IN)], Some(&timeout)),
            Ok(1)
        );
        if let Ok(event) = receiver.try_recv() {
            break event;
        }
    };
    let in_a_future = |receiver: &mut Receiver| {
        let (waker, mut future) =
            (Arc::new(Unpark(thread::current())).into(), pin!(receiver.recv_async()));
        loop {
            let began = std::time::Instant::now();
            match future.as_mut().poll(&mut Context::from_waker(&waker)) {
                Poll::Ready(event) => break event.unwrap(),
                Poll::Pending => thread::park_timeout(TIMEOUT),
            }
            assert!(began.elapsed() < TIMEOUT);
        }
    };
    let waits: [fn(&mut Receiver) -> Event; 4] =
        [in_a_call, in_a_call, on_a_descriptor, in_a_future];
    let streams = ["a", "b", "c", "d"].map(|name| (name, ""));
    let pair = Pair::new(&streams);
    let (console, crane) = (pair.attach(CONSOLE), pair.attach(CRANE));
    thread::scope(|scope| {
        for ((name, _), wait) in streams.into_iter().zip(waits) {
            let sender = console.peer("peer").unwrap().sender(name).unwrap();
            let mut receiver = crane.peer("peer").unwrap().receiver(name).unwrap();
            scope.spawn(move || {
                sender.wait_for_epoch(TIMEOUT).unwrap();
                for seq in 0..300 {
                    send(&sender, seq..seq + 1, 0);
                    while !matches!(wait(&mut receiver), Event::Message(it) if it.seq() == seq) {}
                }
            });
        }
    });
}

#[test]
fn one_program_has_a_stream_at_a_time_and_the_rest_is_the_services_business() {
    let pair = Pair::new(&[("video", ""), ("status", "")]);
    let ((_first, receiver), second) = (pair.receiver("video"), pair.attach(CRANE));
    let peer = second.peer("peer").unwrap();
    assert!(matches!(peer.receiver("video"), Err(Error::InUse(_))));
    assert!(matches!(second.events(), Err(Error::InUse(_))));
    peer.receiver("status").unwrap();
    receiver.stream().close();
    peer.receiver("video").unwrap();
    assert!(matches!(
        (peer.stats(), peer.take(), second.reload()),
        (Err(Error::Attached), Err(Error::Attached), Err(Error::Attached))
    ));
}

#[test]
fn a_restart_of_a_send_stream_ends_its_epoch_cleanly_after_its_last_message() {
    let pair = Pair::new(&[("video", "deadline = '5s'")]);
    let ((_console, sender, epoch), (_crane, mut receiver)) =
        (pair.sender("video"), pair.receiver("video"));
    send(&sender, 0..700, 0);
    let again = sender.stream().restart().unwrap().sender().unwrap();
    assert_eq!(sender.send(b""), Err(SendError::Closed));
    assert_eq!(next(&mut receiver), Event::NewEpoch(epoch));
    assert_eq!(read(&mut receiver, 0..700).lost, []);
    assert!(matches!(next(&mut receiver), Event::EpochEnded { next: 700, clean: true, .. }));
    assert_eq!(next(&mut receiver), Event::NewEpoch(again.wait_for_epoch(TIMEOUT).unwrap()));
}

#[test]
fn handles_follow_a_reload() {
    let pair = Pair::new(&[("kept", ""), ("changed", ""), ("removed", "")]);
    let (console, crane) = (pair.attach(CONSOLE), pair.attach(CRANE));
    let [(kept, mut at_kept), (changed, mut at_changed), (removed, mut at_removed)] =
        ["kept", "changed", "removed"].map(|name| {
            let sender = console.peer("peer").unwrap().sender(name).unwrap();
            let mut receiver = crane.peer("peer").unwrap().receiver(name).unwrap();
            assert_eq!(
                next(&mut receiver),
                Event::NewEpoch(sender.wait_for_epoch(TIMEOUT).unwrap())
            );
            carries(&sender, &mut receiver, 0..10);
            (sender, receiver)
        });
    let mut others = crane.events().unwrap();
    for (role, service) in [(CRANE, &pair.crane), (CONSOLE, &pair.console)] {
        let changed = if role == CRANE { "deadline = '10s'" } else { "" };
        pair.rewrite(role, &[("kept", ""), ("changed", changed), ("added", "")]);
        service.reload().unwrap();
    }
    carries(&kept, &mut at_kept, 10..20);
    assert!(matches!(next(&mut at_changed), Event::EpochEnded { next: 10, .. }));
    let Event::NewEpoch(epoch) = next(&mut at_changed) else { panic!() };
    eventually("the sender has it too", || changed.wait_for_epoch(TIMEOUT) == Ok(epoch));
    carries(&changed, &mut at_changed, 0..10);
    assert_eq!(at_changed.stream().deadline().as_secs(), 10);

    assert!(matches!(next(&mut at_removed), Event::EpochEnded { next: 10, .. }));
    assert_eq!(
        (next(&mut at_removed), at_removed.try_recv()),
        (Event::Closed, Err(RecvError::Closed))
    );
    eventually("the sender is closed", || removed.send(b"") == Err(SendError::Closed));
    let (stream, event) = others.recv_timeout(TIMEOUT).unwrap();
    assert!(stream.name() == "added" && matches!(event, Event::NewEpoch(_)), "{stream}: {event:?}");
}

#[test]
fn handles_outlast_a_reload_that_changes_their_peer() {
    let pair = Pair::new(&[("video", "")]);
    let ((_console, sender, epoch), (crane, mut receiver)) =
        (pair.sender("video"), pair.receiver("video"));
    assert_eq!(next(&mut receiver), Event::NewEpoch(epoch));
    for (role, service) in [(CRANE, &pair.crane), (CONSOLE, &pair.console)] {
        pair.fixture.edit(&file(role), "id = 1", "id = 2");
        service.reload().unwrap();
    }
    assert!(matches!(next(&mut receiver), Event::EpochEnded { .. }));
    let Event::NewEpoch(epoch) = next(&mut receiver) else { panic!() };
    eventually("the sender has it too", || sender.wait_for_epoch(TIMEOUT) == Ok(epoch));
    carries(&sender, &mut receiver, 0..10);
    eventually("the change is known", || crane.peer("peer").unwrap().id() == 2);
}
