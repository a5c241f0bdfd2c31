//! An application of the right user that breaks every rule.

use std::fs::File;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::FileExt;

use hawser::ring::Bell;
use hawser::ring::socket::{self, ListedStream, Reply, Request, VERSION};
use hawser_daemon::log::Event as Logged;
use rustix::event::{PollFd, PollFlags, poll};

use super::*;
use crate::background::Background;

/// Its socket, and the files that it has been given: its bell's, and then those of the answers.
struct Raw {
    socket: OwnedFd,
    files: Vec<File>,
}

impl Raw {
    fn connect(pair: &Pair, role: Role) -> OwnedFd {
        let (socket, address) =
            (socket::open().unwrap(), rustix::net::SocketAddrUnix::new(pair.socket(role)));
        rustix::net::connect(&socket, &address.unwrap()).unwrap();
        socket
    }

    fn request_for(role: Role, name: &str) -> Request {
        let stream =
            ListedStream { name: name.into(), sends: role == CONSOLE, deadline_ns: 20_000_000_000 };
        Request::Attach { peer: "peer".into(), stream, slot: 1 }
    }

    /// Says that it has no more requests, and waits until the service has no more answers.
    fn wait_for_the_end(&self) {
        rustix::net::shutdown(&self.socket, rustix::net::Shutdown::Write).unwrap();
        poll(&mut [PollFd::new(&self.socket, PollFlags::RDHUP)], None).unwrap();
    }

    fn hello(pair: &Pair, role: Role, version: u32, bell: OwnedFd) -> (Self, Reply) {
        let socket = Self::connect(pair, role);
        socket::send(&socket, &Request::Hello { version, takes_any_size: true }, &[bell.as_fd()])
            .unwrap();
        let reply = socket::recv(&socket).unwrap().0;
        (Self { socket, files: vec![bell.into()] }, reply)
    }

    fn attach(pair: &Pair, role: Role, name: &str) -> (Self, Reply) {
        let (mut raw, _) = Self::hello(pair, role, VERSION, Bell::create().unwrap().1);
        socket::send(&raw.socket, &Self::request_for(role, name), &[]).unwrap();
        let (reply, files) = socket::recv(&raw.socket).unwrap();
        raw.files.extend(files.into_iter().map(File::from));
        socket::send(&raw.socket, &Request::Bind { slot: 1 }, &[]).unwrap();
        raw.files.extend(socket::recv::<Reply>(&raw.socket).unwrap().1.into_iter().map(File::from));
        (raw, reply)
    }

    /// Writes random words where the positions, the bells and the first records are.
    fn scribble(&self) {
        for file in self.files.iter().take(3) {
            assert!(file.set_len(0).is_err());
            let start = fastrand::choice([0, 0, 4_096, 4_096 + (136 << 10)]).unwrap();
            let word = fastrand::choice([fastrand::u64(..), fastrand::u64(..64) * 64, u64::MAX, 1])
                .unwrap();
            file.write_at(&word.to_ne_bytes(), start + 8 * fastrand::u64(..64)).ok();
        }
        if let [_, _, bell, waker] = &self.files[..] {
            bell.write_at(&[0xff; 72], 0).unwrap();
            rustix::io::write(waker, &1u64.to_ne_bytes()).unwrap();
        }
    }
}

#[test]
fn rubbish_in_the_memory_harms_only_its_own_stream_and_only_while_it_lasts() {
    let pair = Pair::new(&[("victim", ""), ("neighbour", "")]);
    let ((_console, sender, _), (_crane, mut receiver)) =
        (pair.sender("neighbour"), pair.receiver("neighbour"));
    next(&mut receiver);
    let mut numbers = (0..).step_by(5).map(|first| first..first + 5);
    for role in [CONSOLE, CRANE] {
        let honest = (role == CRANE).then(|| pair.sender("victim"));
        let _traffic = honest.as_ref().map(|it| it.1.clone()).map(|sender| {
            Background::repeat(move || {
                sender.send(&[7; 500]).ok();
                thread::sleep(std::time::Duration::from_millis(1));
            })
        });
        for _ in 0..10 {
            let (raw, reply) = Raw::attach(&pair, role, "victim");
            assert!(matches!(reply, Reply::Attached), "{reply:?}");
            for _ in 0..10 {
                (0..50).for_each(|_| raw.scribble());
                carries(&sender, &mut receiver, numbers.next().unwrap());
            }
            // To close it is not enough: a child that another test is starting has a copy until its `exec`.
            rustix::net::shutdown(&raw.socket, rustix::net::Shutdown::Both).unwrap();
        }
    }
    pair.console
        .wait_for(|it| matches!(it, Logged::Alarm { alarm, .. } if alarm.name() == "ring_corrupt"));

    let ((_console, sender, epoch), (_crane, mut receiver)) =
        (pair.sender("victim"), pair.receiver("victim"));
    let sent = sender.send(b"well again").unwrap();
    assert_eq!(next(&mut receiver), Event::NewEpoch(epoch));
    while !matches!(next(&mut receiver), Event::Message(it) if it.seq() == sent.seq && *it == *b"well again")
    {
    }
}

#[test]
fn a_library_that_lacks_some_kinds_of_record_is_refused() {
    let pair = Pair::new(&[("own", "")]);
    for version in [1, 2] {
        let (_, reply) = Raw::hello(&pair, CRANE, version, Bell::create().unwrap().1);
        assert!(matches!(&reply, Reply::Refused(it) if it.contains("version")), "{reply:?}");
    }
}

#[test]
fn a_bell_that_could_shrink_another_version_and_a_strangers_stream_are_refused() {
    let pair = Pair::new(&[("own", ""), ("theirs", "user = 4242")]);
    let plain = tempfile::tempfile_in(hawser_testkit::in_memory()).unwrap();
    plain.set_len(8_192).unwrap();
    let (_silent, _) = Raw::hello(&pair, CRANE, VERSION, Bell::create().unwrap().1);
    for (reply, words) in [
        (Raw::hello(&pair, CRANE, VERSION, plain.into()).1, "not sealed"),
        (Raw::hello(&pair, CRANE, VERSION + 1, Bell::create().unwrap().1).1, "version"),
        (Raw::attach(&pair, CRANE, "theirs").1, "for this user"),
        (Raw::attach(&pair, CONSOLE, "theirs").1, "for this user"),
    ] {
        assert!(matches!(&reply, Reply::Refused(it) if it.contains(words)), "{reply:?}");
    }
    let names = Vec::from_iter(
        pair.attach(CRANE).peer("peer").unwrap().streams().iter().map(|it| it.name().to_owned()),
    );
    assert_eq!(names, ["own"]);
}

#[test]
fn memory_that_an_application_keeps_after_it_has_detached_is_freed() {
    let pair = Pair::new(&[("video", "")]);
    let ((_console, sender, _), (raw, _)) =
        (pair.sender("video"), Raw::attach(&pair, CRANE, "video"));
    let kib = || std::os::unix::fs::MetadataExt::blocks(&raw.files[1].metadata().unwrap()) / 2;
    send(&sender, 0..10, 50_000);
    eventually("the ring fills", || kib() > 400);
    socket::send(&raw.socket, &Request::Detach { slot: 1, restart: false }, &[]).unwrap();
    assert!(matches!(socket::recv(&raw.socket).unwrap().0, Reply::Done));
    assert_eq!(kib(), 0);
}

/// An honest application may still be copying a message then, and must not get zeros.
#[test]
fn a_session_that_the_service_ends_keeps_its_memory_until_the_application_hangs_up() {
    let pair = Pair::new(&[("video", "")]);
    let ((_console, sender, _), (Raw { socket, files }, _)) =
        (pair.sender("video"), Raw::attach(&pair, CRANE, "video"));
    let kib = || std::os::unix::fs::MetadataExt::blocks(&files[1].metadata().unwrap()) / 2;
    send(&sender, 0..10, 50_000);
    eventually("the ring fills", || kib() > 400);
    socket::send(&socket, &"no request", &[]).unwrap();
    assert!(socket::recv::<Reply>(&socket).is_err());
    thread::sleep(std::time::Duration::from_millis(100));
    assert!(kib() > 400);
    drop(socket);
    eventually("it is freed", || kib() == 0);
}

/// The kernel counts those against the service's user, and past a limit passes none to any application.
#[test]
fn an_application_that_reads_no_answers_keeps_few_descriptors_in_flight() {
    let pair = Pair::new(&[("video", "")]);
    let (raw, _) = Raw::attach(&pair, CONSOLE, "video");
    (0..50).for_each(|_| socket::send(&raw.socket, &Request::Bind { slot: 1 }, &[]).unwrap());
    raw.wait_for_the_end();
    let answers = std::iter::from_fn(|| socket::recv::<Reply>(&raw.socket).ok());
    assert_eq!(answers.map(|it| it.1.len()).sum::<usize>(), 2);

    // Nor can it leave one answer behind in each of ever more sessions.
    let leave_one = || {
        let socket = Raw::connect(&pair, CONSOLE);
        let bell = Bell::create().unwrap().1;
        socket::send(
            &socket,
            &Request::Hello { version: VERSION, takes_any_size: true },
            &[bell.as_fd()],
        )
        .ok()?;
        socket::recv(&socket).ok().filter(|it| matches!(it.0, Reply::Welcome { .. }))?;
        socket::send(&socket, &Raw::request_for(CONSOLE, "video"), &[]).unwrap();
        Some(Raw { socket, files: Vec::new() }).inspect(Raw::wait_for_the_end)
    };
    let kept = Vec::from_iter(std::iter::from_fn(leave_one).take(80));
    assert!(kept.len() < 80);
    drop(kept);
    eventually("they are free again", || leave_one().is_some());
}

#[test]
fn a_flood_of_requests_is_answered_at_a_steady_pace() {
    let pair = Pair::new(&[("video", "")]);
    let ((raw, _), started) = (Raw::attach(&pair, CONSOLE, "video"), std::time::Instant::now());
    for _ in 0..1_000 {
        socket::send(&raw.socket, &Request::Bind { slot: 2 }, &[]).unwrap();
        assert!(matches!(socket::recv(&raw.socket).unwrap().0, Reply::Refused(_)));
    }
    assert!(started.elapsed().as_millis() > 700, "{:?}", started.elapsed());
}
