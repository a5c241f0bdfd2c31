//! What a program may expect, whether it links the library or attaches.

use hawser::{Error, RecvError};

use super::*;

/// Runs a call that must not wait for the deadline of 20 s, or for ever.
#[track_caller]
fn returns<T: Send + 'static>(call: impl FnOnce() -> T + Send + 'static) -> T {
    let (done, outcome) = mpsc::channel();
    thread::spawn(move || done.send(call()));
    outcome.recv_timeout(Duration::from_secs(10)).expect("the call hangs")
}

#[test]
fn the_events_of_a_peer_end_when_it_is_closed() {
    for kind in KINDS {
        let mut pair = Pair::new(&[("video", "")]);
        let crane = pair.open(CRANE, kind);
        let peer = crane.peer("peer").unwrap();
        let mut events = peer.events().unwrap();
        peer.close();
        while events.try_recv().is_ok() {}
        assert_eq!(events.try_recv().err(), Some(RecvError::Closed), "{kind:?}");
    }
}

#[test]
fn a_restarted_stream_goes_on_in_its_peers_events() {
    for kind in KINDS {
        let mut pair = Pair::new(&[("video", "")]);
        let (crane, (_console, sender, _)) = (pair.open(CRANE, kind), pair.sender("video"));
        let peer = crane.peer("peer").unwrap();
        let (mut events, mut epochs) = (peer.events().unwrap(), Vec::new());
        for _ in 0..3 {
            eventually("a message of a new epoch comes", || {
                sender.send(b"").ok();
                let mut waiting = std::iter::from_fn(|| events.try_recv().ok());
                let new = waiting.find_map(|(_, event)| match event {
                    Event::Message(it) if !epochs.contains(&it.epoch()) => Some(it.epoch()),
                    _ => None,
                });
                new.inspect(|&it| epochs.push(it)).is_some()
            });
            peer.stream("video").unwrap().restart().unwrap();
        }
    }
}

#[test]
fn a_refused_call_keeps_no_stream() {
    let pair = Pair::new(&[("audio", ""), ("video", "")]);
    let (_first, second) = (pair.receiver("video"), pair.attach(CRANE));
    assert!(matches!(second.events(), Err(Error::InUse(_))));
    assert!(matches!(second.peer("peer").unwrap().events(), Err(Error::InUse(_))));
    pair.receiver("audio");
}

#[test]
fn no_call_waits_for_a_paused_service_and_each_acts_when_that_goes_on() {
    let pair = Pair::new(&[("closed", ""), ("restarted", ""), ("taken", "")]);
    let console = pair.attach(CONSOLE);
    let peer = console.peer("peer").unwrap();
    let [closed, restarted] = ["closed", "restarted"].map(|it| peer.sender(it).unwrap());
    let old = restarted.wait_for_epoch(TIMEOUT).unwrap();
    pair.console.signal(Signal::STOP);
    returns(move || closed.stream().close());
    let restarted = returns(move || restarted.stream().restart()?.sender()).unwrap();
    let taken = returns(move || peer.sender("taken")).unwrap();
    pair.console.signal(Signal::CONT);
    assert_ne!(restarted.wait_for_epoch(TIMEOUT).unwrap(), old);
    taken.wait_for_epoch(TIMEOUT).unwrap();
    pair.sender("closed");
    pair.console.signal(Signal::STOP);
    returns(move || console.shutdown());
}

#[test]
fn a_stream_stays_its_programs_while_the_service_restarts_or_reloads_even_if_that_is_stopped() {
    let mut pair = Pair::new(&[("video", "")]);
    let (first, spare) = (pair.client(CRANE, "video"), pair.attach(CRANE));
    assert_eq!(first.line(), "epoch");
    first.stop();
    let tries = || spare.peer("peer").unwrap().receiver("video");
    pair.crane.stop(Signal::TERM);
    assert!(matches!(tries(), Err(Error::InUse(_))));
    pair.start(CRANE);
    assert!(matches!(tries(), Err(Error::InUse(_))));
    pair.rewrite(CRANE, &[("video", "deadline = '19s'")]);
    pair.crane.reload().unwrap();
    assert!(matches!(tries(), Err(Error::InUse(_))));
    drop(first);
    eventually("it is free", || tries().is_ok());
}

#[test]
fn a_stream_that_restarts_towards_a_dead_peer_holds_up_no_stop() {
    let mut pair = Pair::new(&[("video", "")]);
    let (_console, sender, _) = pair.sender("video");
    pair.crane.signal(Signal::KILL);
    send(&sender, 0..10, 0);
    let stream = sender.stream().clone();
    thread::spawn(move || stream.restart());
    eventually("it has begun", || sender.send(b"") == Err(SendError::Closed));
    thread::sleep(Duration::from_millis(200));
    let began = Instant::now();
    pair.console.stop(Signal::TERM);
    assert!(began.elapsed().as_secs() < 10, "{:?}", began.elapsed());
}

#[test]
fn a_stream_restarts_while_a_reload_waits_for_another_peer() {
    let (fixture, addresses) = (Fixture::in_memory(), [reserve_address(), reserve_address()]);
    let stream =
        |list| [format!("[[peer.{list}]]\nname = 'video'\nring = true\ndeadline = '20s'\n")];
    let cranes = [1, 2].map(|id| {
        let text = peer(CRANE, "peer", id, addresses[id as usize - 1], &stream("receive"));
        start_end(&fixture, &format!("crane-{id}.toml"), CRANE, &text)
    });
    let live = peer(CONSOLE, "live", 1, addresses[0], &stream("send"));
    let dead = peer(CONSOLE, "dead", 2, addresses[1], &stream("send"));
    let console = start_end(&fixture, "console.toml", CONSOLE, &format!("{live}{dead}"));
    let program = Endpoint::attach(fixture.runtime_directory().join("console.sock")).unwrap();
    let [to_live, to_dead] =
        ["live", "dead"].map(|it| program.peer(it).unwrap().sender("video").unwrap());
    let [old, _] = [&to_live, &to_dead].map(|it| it.wait_for_epoch(TIMEOUT).unwrap());
    write_end(&fixture, "console.toml", CONSOLE, &live);
    cranes[1].signal(Signal::KILL);
    console.signal(Signal::HUP);
    eventually("the reload has begun", || to_dead.send(b"").is_err());
    let again = to_live.stream().restart().unwrap().sender().unwrap();
    assert_ne!(again.wait_for_epoch(TIMEOUT).unwrap(), old);
}

#[test]
fn streams_that_return_together_each_get_their_own_rings() {
    let names = Vec::from_iter((0..12).map(|it| format!("s{it}")));
    let mut pair = Pair::new(&Vec::from_iter(names.iter().map(|it| (&**it, ""))));
    let (console, crane) = (pair.attach(CONSOLE), pair.attach(CRANE));
    let ends = |it: &String| {
        (console.peers()[0].sender(it).unwrap(), crane.peers()[0].receiver(it).unwrap())
    };
    let mut ends = Vec::from_iter(names.iter().map(ends));
    for restarted in [None, Some(CRANE), Some(CONSOLE)] {
        restarted.into_iter().for_each(|it| pair.restart(it));
        for (count, (sender, receiver)) in (1..).zip(&mut ends) {
            meet(sender, receiver);
            carries(sender, receiver, 0..count);
        }
    }
}

/// A child that another thread starts has such a copy of each socket, until its `exec`.
#[test]
fn a_reload_waits_for_its_own_port_while_a_copy_of_the_old_socket_lives() {
    let mut pair = Pair::new(&[("hoist", "")]);
    let crane = pair.open(CRANE, Kind::Linked);
    let copy_if_bound_there = |number: i32| {
        // SAFETY: it only asks for the address, which fails if the descriptor has been closed.
        #[allow(unsafe_code, reason = "the endpoint does not show its sockets")]
        let socket = unsafe { std::os::fd::BorrowedFd::borrow_raw(number) };
        let address = rustix::net::getsockname(socket).ok()?;
        (address == pair.address.into()).then(|| socket.try_clone_to_owned().unwrap())
    };
    let open = fs::read_dir("/proc/self/fd").unwrap().flatten();
    let copy = open
        .filter_map(|it| it.file_name().to_str()?.parse().ok())
        .find_map(copy_if_bound_there)
        .unwrap();
    pair.fixture.edit("crane.toml", "name = 'peer'", "name = 'renamed'");
    thread::spawn(move || {
        thread::sleep(Duration::from_millis(1200));
        drop(copy);
    });
    crane.reload().unwrap();
    let (_console, sender, _) = pair.sender("hoist");
    let mut receiver = crane.peer("renamed").unwrap().receiver("hoist").unwrap();
    meet(&sender, &mut receiver);
    carries(&sender, &mut receiver, 0..10);
}
