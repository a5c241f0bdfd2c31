//! The relay service, under streams that are in use.

use std::net::{SocketAddr, UdpSocket};
use std::time::Duration;

use hawser_proto::Role::{Initiator, Responder};
use hawser_proto::{Recode, RelayConfig};

use crate::test_network::*;

#[test]
fn a_stream_outlives_a_restart_of_its_only_relay() {
    let relay = start_relay(V4, 2);
    let (address, paths) = (relay.local_addr(), [Path::through(&relay)]);
    let (crane, console) = (open(Responder, &paths), open(Initiator, &paths));
    let mut lines = [Line::new(1, &console, &crane)];
    exercise(&mut lines);
    relay.shutdown();
    lines[0].send(10);
    let _relay = start_relay_at(address, 3);
    exercise(&mut lines);
}

#[test]
fn a_draining_relay_is_left_for_its_spare() {
    let relays = [(); 2].map(|()| start_relay(V4, 2));
    let paths = [Path::Pool(relays.iter().map(hawser_daemon::relay::Relay::local_addr).collect())];
    let (crane, console) = (open(Responder, &paths), open(Initiator, &paths));
    let mut lines = [Line::new(1, &console, &crane)];
    exercise(&mut lines);

    let stats = |relay: &hawser_daemon::relay::Relay| relay.control().snapshot().unwrap().protocol;
    let busy = relays.iter().max_by_key(|relay| stats(relay).bytes).unwrap();
    busy.control().set_draining(true).unwrap();
    eventually("the stream has moved", || stats(busy).active_connections == 0);
    exercise(&mut lines);
}

#[test]
fn a_relay_takes_a_new_configuration_as_it_runs() {
    let relay = start_relay(V4, 2);
    let configure = |recode| relay.control().reconfigure(&RelayConfig { recode, ..relay_config() });
    let recoded = || relay.control().snapshot().unwrap().protocol.recoded;
    assert!(matches!(configure(Recode::All { window: 0 }), Err(hawser::Error::Invalid(_))));
    configure(Recode::Off).unwrap();
    let paths = [Path::through(&relay)];
    let (crane, console) = (open(Responder, &paths), open(Initiator, &paths));
    let mut lines = [Line::new(1, &console, &crane)];
    exercise(&mut lines);
    assert_eq!(recoded(), 0);

    configure(Recode::All { window: 16 }).unwrap();
    exercise(&mut lines);
    assert!(recoded() > 0);
}

#[test]
fn a_relay_that_recodes_everything_delivers_a_slow_stream() {
    let relay = start_relay(V4, 1);
    let config = RelayConfig { recode: Recode::All { window: 64 }, ..relay_config() };
    relay.control().reconfigure(&config).unwrap();
    let paths = [Path::through(&relay)];
    let (crane, console) = (open(Responder, &paths), open(Initiator, &paths));
    let mut line = Line::new(1, &console, &crane);
    // At 20 messages a second, a window of 64 is far longer than the receiver remembers.
    hawser_testkit::poll_every(Duration::from_millis(50), "messages get through", || {
        line.send(1);
        line.read();
        line.checker.delivered >= 40
    });
    assert!(relay.control().snapshot().unwrap().protocol.recoded >= 40);
}

#[test]
fn a_run_of_mixed_connections_reaches_their_threads_and_junk_is_counted() {
    let relay = start_relay(V4, 3);
    // Catch a real datagram, and make it claim to be of six groups in turn.
    let bait = UdpSocket::bind(reserve_address_on(V4)).unwrap();
    let _console = open(Initiator, &[Path::Pool(vec![bait.local_addr().unwrap()])]);
    let mut real = [0; 2000];
    let len = bait.recv(&mut real).unwrap();
    let forged = [3, 4, 5, 6, 7, 8].map(|group| {
        let id = group * hawser_proto::Group::SIZE;
        let mut bytes = real[..len].to_vec();
        bytes[hawser_proto::CONNECTION_ID_OFFSET..][..4].copy_from_slice(&id.to_be_bytes());
        bytes
    });

    let socket = hawser_io::Socket::bind((V4, 0).into(), &Default::default()).unwrap();
    socket.send(forged.iter().map(|bytes| (relay.local_addr(), &bytes[..])));
    let snapshot = || relay.control().snapshot().unwrap();
    let refused = || snapshot().datagrams.refused().map(|(_, count)| count).sum::<u64>();
    eventually("all six are refused", || refused() == 6);
    assert_eq!((snapshot().redirected, snapshot().datagrams.sent), (4, 0));
}

#[test]
fn a_relay_on_a_wildcard_answers_each_end_from_the_address_that_it_called() {
    for wildcard in ["0.0.0.0", "::"] {
        let relay = start_relay(wildcard.parse().unwrap(), 2);
        let through_nat = |host| {
            let (inside, outside) = (
                UdpSocket::bind(reserve_address_on(V4)).unwrap(),
                UdpSocket::bind(reserve_address_on(V4)).unwrap(),
            );
            // Being connected, it hears nothing from any other of the relay's addresses.
            outside
                .connect(SocketAddr::from(([127, 0, 0, host], relay.local_addr().port())))
                .unwrap();
            let path = Path::Pool(vec![inside.local_addr().unwrap()]);
            std::thread::spawn(move || translate(&inside, &outside));
            [path]
        };
        let crane = open(Responder, &through_nat(2));
        let console = open(Initiator, &through_nat(3));
        exercise(&mut [Line::new(1, &console, &crane)]);
    }
}

/// Passes datagrams both ways between one end and whatever `outside` is connected to, until either
/// has gone.
fn translate(inside: &UdpSocket, outside: &UdpSocket) -> std::io::Result<()> {
    let pass = |from: &UdpSocket, to: &UdpSocket| -> std::io::Result<()> {
        let mut datagram = [0; 2000];
        from.set_read_timeout(Some(TIMEOUT))?;
        loop {
            let len = from.recv(&mut datagram)?;
            to.send(&datagram[..len])?;
        }
    };
    inside.connect(inside.peek_from(&mut [])?.1)?;
    std::thread::scope(|scope| {
        scope.spawn(|| pass(outside, inside));
        pass(inside, outside)
    })
}
