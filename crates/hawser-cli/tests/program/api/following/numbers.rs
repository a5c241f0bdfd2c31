//! A crane names the last commands of a drive, and a desk its last pictures, whatever has ended it.

use hawser::{Endpoint, Epoch};
use hawser_daemon::adapters::udp::frame::{Body, Frame};

use super::*;

const DESK: &str = "fleet/desks/desk-0001.toml";

fn is_end_of(origin: u16) -> impl Fn(&Event) -> bool {
    move |it| matches!(it, Event::EpochEnded { epoch, .. } if epoch.origin() == origin)
}

/// The next such epoch that ends with a message unconfirmed, and its next number.
fn await_unconfirmed_end(sender: &Service, origin: u16) -> (Epoch, u64) {
    loop {
        if let Event::EpochEnded { epoch, next, confirmed, .. } = sender.wait_for(is_end_of(origin))
            && confirmed < next
        {
            return (epoch, next);
        }
    }
}

/// Returns once it has sent more of this stream than can have been on its way.
fn let_it_send(sender: &Service, stream: &str) {
    let sent = || {
        let status = crate::accounts::status(sender.pid());
        status.streams().filter(|it| it.name == stream).map(|it| it.messages.sent).sum::<u64>()
    };
    let before = sent();
    eventually("it sends more", || sent() > before);
}

/// The others keep their notes, since they have mapped them.
fn kill_for_a_boot(fixture: &Fixture, service: &Service) {
    service.signal(Signal::KILL);
    service.last_events();
    let notes = std::fs::read_dir(fixture.runtime_directory()).unwrap().map(Result::unwrap);
    notes
        .filter(|it| it.file_name().to_string_lossy().starts_with("hawser-notes"))
        .for_each(|it| std::fs::remove_file(it.path()).unwrap());
}

fn await_doubt(receiver: &Service, (epoch, next): (Epoch, u64)) {
    receiver.wait_for(
        |it| matches!(it, Event::Unreported(it) if it.epoch == epoch && it.first + it.count >= next),
    );
}

#[test]
fn a_crane_that_boots_under_a_desk_names_the_commands_that_it_had_not_confirmed() {
    for mut site in Site::each() {
        kill_for_a_boot(&site.fixture, &site.crane);
        let_it_send(if site.is_direct { &site.desks[0] } else { &site.hosts[NORTH] }, "commands");
        site.crane = site.fixture.start(&format!("endpoint {CRANE}"));
        site.confirm(NORTH, "take crane-0007");
        let sender = if site.is_direct { &site.desks[0] } else { &site.hosts[NORTH] };
        await_doubt(&site.crane, await_unconfirmed_end(sender, 1));
    }
}

#[test]
fn a_watcher_that_boots_names_the_pictures_that_it_had_not_confirmed() {
    let Some(mut site) = in_own_network().map(|()| Site::start("host")) else { return };
    site.confirm(NORTH, "desk release desk-0001");
    site.hosts[NORTH].wait_for(is_end_of(7));
    kill_for_a_boot(&site.fixture, &site.desks[2]);
    let_it_send(&site.hosts[NORTH], "video");
    site.desks[2] = site.fixture.start("endpoint fleet/desks/desk-0003.toml");
    site.desks[2].wait_for(|it| matches!(it, Event::Unreported(it) if it.epoch.origin() == 7));
}

#[test]
fn a_direct_driver_that_its_hosts_no_longer_hear_tells_the_crane_its_last_number() {
    let Some(site) = in_own_network().map(|()| Site::start("direct")) else { return };
    site.fixture.edit("inventory.toml", "route =", "key_version = 1, route =");
    let old = site.fixture.read(DESK);
    site.fixture.run("fleet inventory.toml --out fleet");
    site.fixture.write(DESK, &old);
    site.hosts.iter().rev().for_each(|it| _ = it.reload().unwrap());
    let Event::EpochEnded { epoch, next: received, .. } = site.crane.wait_for(is_end_of(1)) else {
        unreachable!()
    };
    let (sent_epoch, sent) = await_unconfirmed_end(&site.desks[0], 1);
    assert_eq!(sent_epoch, epoch);
    if received < sent {
        site.crane.wait_for(
            |it| matches!(it, Event::LostAfterEnd(it) if (it.epoch, it.first, it.count) == (epoch, received, sent - received)),
        );
    }
    site.expect(None, &[3]);
}

#[test]
fn a_direct_driver_that_restarts_in_a_cut_tells_its_last_number_through_its_host() {
    for signal in [Signal::TERM, Signal::KILL] {
        let Some(mut site) = in_own_network().map(|()| Site::start("direct")) else { return };
        site.relay.signal(Signal::KILL);
        site.relay.last_events();
        let_it_send(&site.desks[0], "commands");
        let_it_send(&site.desks[0], "commands");
        site.desks[0].signal(signal);
        site.desks[0].last_events();
        site.desks[0] = site.fixture.start(&format!("endpoint {DESK}"));
        site.relay = site.fixture.start("relay fleet/relays/fibre-1.toml");
        site.confirm(NORTH, "take crane-0007");
        site.confirm(NORTH, "desk control desk-0002 crane-0007");
        site.crane.wait_for(|it| matches!(it, Event::LostAfterEnd(it) if it.epoch.origin() == 1));
    }
}

#[test]
fn a_direct_driver_gets_numbers_for_the_sends_that_wait_in_a_ring_when_its_crane_dies() {
    let Some(()) = in_own_network() else { return };
    let scans = "stream = [\n{ name = 'scans', from = 'crane', deadline = '1s', crane_ring = true, \
        desk_gateway = '127.0.0.1:7404', framed = true, checked = true },";
    let mut site = Site::start_from(&INVENTORY.replace("stream = [", scans), "direct");
    let screen = UdpSocket::bind("127.0.0.1:7414").unwrap();
    screen.set_nonblocking(true).unwrap();
    let program =
        Endpoint::attach(site.fixture.runtime_directory().join("crane-0007.sock")).unwrap();
    let sender = program.peers()[0].sender("scans").unwrap();
    let (mut buffer, mut sent, mut numbers) = ([0; 100], 0, 0);
    // Returns the numbers so far, and whether a message has come.
    let mut read = || {
        let mut has_message = false;
        while let Ok(len) = screen.recv(&mut buffer) {
            match Frame::parse(&buffer[..len]).unwrap().body {
                Body::Message { .. } => (numbers, has_message) = (numbers + 1, true),
                Body::Lost(it) | Body::LostAfterEnd(it) => numbers += it.end.0 - it.start.0,
                _ => {}
            }
        }
        (numbers, has_message)
    };
    let send = || u64::from(sender.send(b"scan").is_ok());
    // The desk then has the drive's place in the count.
    eventually("a scan is confirmed", || {
        sent += send();
        read();
        let crane = crate::accounts::status(site.crane.pid());
        crane.streams().any(|it| it.name == "scans" && it.messages.passed_on > 0)
    });
    site.crane.signal(Signal::STOP);
    sent += (0..7).map(|_| send()).sum::<u64>();
    site.crane.signal(Signal::KILL);
    site.crane.last_events();
    read();
    site.crane = site.fixture.start(&format!("endpoint {CRANE}"));
    eventually("a scan comes again", || {
        sent += send();
        read().1
    });
    eventually("each has a number", || read().0 >= sent);
    assert_eq!(read().0, sent);
}

/// The crane waits that long for the desk's call, which need not come.
#[test]
fn the_time_after_a_direct_drive_is_no_incident() {
    let Some(mut site) = in_own_network().map(|()| Site::start("direct")) else { return };
    let stalls = hawser_testkit::Standstills::from_now();
    // This reads its log so far.
    site.crane.reload().unwrap();
    site.confirm(NORTH, "desk release desk-0001");
    thread::sleep(Duration::from_secs(4));
    site.crane.stop(Signal::TERM);
    let stood: Duration = stalls.lengths().iter().sum();
    for event in site.crane.last_events() {
        if let Event::Incident(it) = event {
            let gap = Duration::from_millis(it.gap_ms);
            assert!(gap < stood + Duration::from_secs(3), "{it:?}");
        }
    }
}
