//! Real sockets on loopback.

use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

use hawser_io::{Ecn, Inbox, Options, Outgoing, Socket, now};
use hawser_testkit::reserve_address_on;

fn bind(ip: &str, options: &Options) -> Socket {
    Socket::bind(reserve_address_on(ip.parse().unwrap()), options).unwrap()
}

/// Reads until `count` datagrams have come or been counted as dropped; a drop is `None`.
fn read(socket: &mut Socket, count: usize) -> Vec<Option<Vec<u8>>> {
    let (mut inbox, mut all) = (Inbox::new().unwrap(), Vec::new());
    let give_up = now() + 10_000_000_000;
    while all.len() < count {
        assert!(now() < give_up, "only {} of {count} accounted for", all.len());
        socket.audit_drops().unwrap();
        socket.recv(&mut inbox).unwrap();
        for datagram in inbox.iter() {
            all.extend((0..datagram.dropped_before).map(|_| None));
            all.push(Some(datagram.bytes.to_vec()));
        }
        all.extend((0..inbox.dropped_after()).map(|_| None));
    }
    all
}

#[test]
fn datagrams_of_any_sizes_keep_their_bounds_and_order() {
    let mut rng = fastrand::Rng::with_seed(1);
    for (ip, coalesce) in [("127.0.0.1", true), ("127.0.0.1", false), ("::1", true)] {
        let options = Options { coalesce, dscp: Some(46), ..Options::default() };
        let (sender, mut receiver) = (bind(ip, &options), bind(ip, &options));
        for _ in 0..100 {
            let mut sent = Vec::new();
            for _ in 0..3 {
                let (len, most) = [(0, 3), (1, 70), (96, 9), (1200, 9), (9000, 2)][rng.usize(..5)];
                for _ in 0..rng.usize(1..=most) {
                    sent.push(Some((0..len).map(|_| rng.u8(..)).collect::<Vec<_>>()));
                }
            }
            let to = receiver.local_addr();
            assert_eq!(sender.send(sent.iter().flatten().map(|bytes| (to, &bytes[..]))), 0);
            assert_eq!(read(&mut receiver, sent.len()), sent);
        }
    }
}

#[test]
fn overflow_is_counted_exactly_and_in_its_place() {
    let options = Options { buffer: 64 << 10, coalesce: false, ..Options::default() };
    let (sender, mut receiver) = (bind("127.0.0.1", &options), bind("127.0.0.1", &options));
    let to = receiver.local_addr();
    let sent: Vec<_> = (0..2_000u32).map(|number| number.to_be_bytes().repeat(50)).collect();
    let send = |part: &[Vec<u8>]| sender.send(part.iter().map(|bytes| (to, &bytes[..])));

    assert_eq!(send(&sent[..1_000]), 0);
    let mut got = read(&mut receiver, 64);
    assert_eq!(send(&sent[1_000..]), 0);
    got.extend(read(&mut receiver, sent.len() - got.len()));

    assert_eq!(got.len(), sent.len());
    assert!(got[999].is_none() && got[1_000].is_some() && got[1_999].is_none());
    assert!(got.iter().zip(&sent).all(|(got, sent)| got.as_ref().is_none_or(|got| got == sent)));
}

#[test]
fn a_datagram_that_waited_looks_as_old_as_it_is() {
    let mut socket = bind("127.0.0.1", &Options::default());
    let mut inbox = Inbox::new().unwrap();
    // The kernel takes a moment to start stamping, and until then datagrams look older.
    let stamped = (0..100).any(|_| {
        std::thread::sleep(Duration::from_millis(5));
        let before = now();
        socket.send([(socket.local_addr(), &b"tick"[..])]);
        let after = now();
        std::thread::sleep(Duration::from_millis(30));
        socket.recv(&mut inbox).unwrap();
        let arrived = inbox.iter().next().unwrap().arrived;
        assert!(arrived <= after);
        arrived + 1_000_000 > before
    });
    assert!(stamped);
}

#[test]
fn what_cannot_be_sent_is_counted_and_the_rest_goes_only_if_asked() {
    let mut socket = bind("127.0.0.1", &Options::default());
    let (good, bad) = (socket.local_addr(), "[::1]:9".parse().unwrap());
    let datagrams = |bytes: &'static [u8]| [good, bad, bad, good].map(|to| (to, bytes));
    assert_eq!(socket.send_run(datagrams(b"once").map(Into::into)).unwrap(), 1);
    assert_eq!(socket.send(datagrams(b"twice")), 2);
    assert_eq!(read(&mut socket, 3), ["once", "twice", "twice"].map(|text| Some(text.into())));
}

#[test]
fn a_run_that_the_kernel_refuses_goes_singly() {
    // Loopback's MTU is 65,536 and takes any run, but no socket that omits checksums may send one.
    let mut socket = bind("127.0.0.1", &Options::default());
    let (fd, on) = (socket.as_fd().as_raw_fd(), 1i32);
    #[allow(unsafe_code)]
    // SAFETY: the kernel reads the four bytes of `on`.
    let result = unsafe {
        libc::setsockopt(fd, libc::SOL_SOCKET, libc::SO_NO_CHECK, (&raw const on).cast(), 4)
    };
    assert_eq!(result, 0);
    assert_eq!(socket.send([(socket.local_addr(), &b"same"[..]); 3]), 0);
    assert_eq!(read(&mut socket, 3), vec![Some(b"same".to_vec()); 3]);
}

#[test]
fn a_dual_stack_socket_speaks_plain_ipv4() {
    let (mut dual, mut v4) =
        (bind("::", &Options::default()), bind("127.0.0.1", &Options::default()));
    assert_eq!(dual.send([(v4.local_addr(), &b"out"[..]); 2]), 0);
    assert_eq!(read(&mut v4, 2).len(), 2);

    v4.send([(SocketAddr::from(([127, 0, 0, 1], dual.local_addr().port())), &b"back"[..])]);
    let mut inbox = Inbox::new().unwrap();
    while inbox.iter().next().is_none() {
        dual.recv(&mut inbox).unwrap();
    }
    assert_eq!(inbox.iter().next().unwrap().from, v4.local_addr());
}

#[test]
fn a_group_steers_by_key_and_admits_no_stranger() {
    hawser_testkit::isolate();
    let (any, options) = ("127.0.0.1:0".parse().unwrap(), Options::default());
    let mut group =
        Socket::bind_group(any, &options, 3, hawser_io::SteeringKey { offset: 1, divisor: 1 })
            .unwrap();
    let (to, sender) = (group[0].local_addr(), Socket::bind(any, &options).unwrap());
    assert!(
        Socket::bind_group(to, &options, 3, hawser_io::SteeringKey { offset: 1, divisor: 1 })
            .is_err()
    );

    let datagram = |key: u32| [&[0xff][..], &key.to_be_bytes()].concat();
    for key in 0..30 {
        sender.send([(to, &datagram(key)[..])]);
    }
    for (place, socket) in (0..).zip(&mut group) {
        let expected: Vec<_> = (place..30).step_by(3).map(|key| Some(datagram(key))).collect();
        assert_eq!(read(socket, 10), expected);
    }
}

#[test]
fn a_wildcard_socket_answers_from_the_address_at_which_it_was_reached() {
    let mut inbox = Inbox::new().unwrap();
    let mut next = |socket: &mut Socket| {
        let give_up = now() + 10_000_000_000;
        loop {
            assert!(now() < give_up, "nothing came");
            socket.recv(&mut inbox).unwrap();
            if let Some(datagram) = inbox.iter().next() {
                return (datagram.from, datagram.to);
            }
        }
    };
    for (wildcard, caller, alias) in [
        ("0.0.0.0", "127.0.0.1", "127.0.1.1"),
        ("::", "127.0.0.1", "127.0.1.2"),
        ("::", "::1", "::1"),
    ] {
        let mut server = bind(wildcard, &Options { destinations: true, ..Options::default() });
        let mut client = bind(caller, &Options::default());
        let address = SocketAddr::new(alias.parse().unwrap(), server.local_addr().port());
        for count in [1, 3] {
            client.send([(address, &b"ping"[..])]);
            let (from, to) = next(&mut server);
            assert_eq!(to, Some(address.ip()));
            assert_eq!(server.send_from(address.ip(), vec![(from, &b"pong"[..]); count]), 0);
            assert_eq!(next(&mut client), (address, None));
        }
    }
}

#[test]
fn each_datagram_keeps_its_ecn_field_in_runs_and_in_both_families() {
    let marks = [Ecn::Ect0, Ecn::Ce, Ecn::NotEct, Ecn::Ect1];
    let sent =
        Vec::from_iter([1, 5].iter().flat_map(|&run| marks.map(|ecn| vec![ecn; run])).flatten());
    let mut inbox = Inbox::new().unwrap();
    for (from, to, called) in [
        ("127.0.0.1", "127.0.0.1", "127.0.0.1"),
        ("::", "127.0.0.1", "127.0.0.1"),
        ("127.0.0.1", "::", "127.0.0.1"),
        ("::", "::", "::1"),
    ] {
        for coalesce in [true, false] {
            // With every kind of control message, so that they must all fit.
            let (ecn, destinations, dscp) = (true, true, Some(46));
            let options = Options { ecn, destinations, coalesce, dscp, ..Options::default() };
            let (sender, mut receiver) = (bind(from, &options), bind(to, &options));
            let to = SocketAddr::new(called.parse().unwrap(), receiver.local_addr().port());
            let datagram = |&ecn| Outgoing {
                bytes: &[7; 100],
                to,
                from: Some(to.ip()),
                ecn,
                is_confirmed: false,
            };
            assert_eq!(sender.send_each(sent.iter().map(datagram)), 0);
            let mut got = Vec::new();
            hawser_testkit::eventually("all have come", || {
                receiver.recv(&mut inbox).unwrap();
                got.extend(inbox.iter().map(|datagram| datagram.ecn));
                got.len() >= sent.len()
            });
            assert_eq!(got, sent, "from {from} to {to}");
        }
    }
}

#[test]
fn an_ecn_field_leaves_the_dscp_as_it_is() {
    let sender = bind("127.0.0.1", &Options { dscp: Some(46), ..Options::default() });
    let receiver = std::net::UdpSocket::bind(hawser_testkit::reserve_address()).unwrap();
    receiver.set_read_timeout(Some(hawser_testkit::TIMEOUT)).unwrap();
    let to = receiver.local_addr().unwrap();
    let receiver = socket2::Socket::from(receiver);
    receiver.set_recv_tos_v4(true).unwrap();
    sender.send_each([Outgoing { ecn: Ecn::Ect1, ..(to, &b"marked"[..]).into() }]);
    let mut control = [std::mem::MaybeUninit::new(0); 24];
    receiver.recvmsg(&mut socket2::MsgHdrMut::new().with_control(&mut control), 0).unwrap();
    #[allow(unsafe_code)]
    // SAFETY: every byte was initialised above.
    let tos = unsafe { control[size_of::<libc::cmsghdr>()].assume_init() };
    assert_eq!(tos, 46 << 2 | 0b01);
}
