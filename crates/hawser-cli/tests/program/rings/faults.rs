//! Applications and services that are stopped or killed.

use std::io::Write;

use hawser_daemon::log::Event as Logged;

use super::*;

/// Waits until the crane's log has named a loss that ends with this number.
fn logs_loss_until(service: &Service, end: u64) {
    service.wait_for(|it| matches!(it, Logged::Lost(it) if it.first + it.count == end));
}

#[test]
fn the_successor_of_a_killed_reader_is_told_exactly_what_that_had_not_taken() {
    let pair = Pair::new(&[("video", "")]);
    let ((_console, sender, epoch), client) = (pair.sender("video"), pair.client(CRANE, "video"));
    assert_eq!(client.line(), "epoch");
    send(&sender, 0..100, 0);
    client.expect_messages(0..100);
    client.stop();
    send(&sender, 100..200, 0);
    assert!(matches!(
        pair.attach(CRANE).peer("peer").unwrap().receiver("video"),
        Err(hawser::Error::InUse(_))
    ));
    drop(client);
    send(&sender, 200..300, 0);
    logs_loss_until(&pair.crane, 300);

    let (_crane, mut receiver) = pair.receiver("video");
    assert_eq!(
        [next(&mut receiver), next(&mut receiver)],
        [Event::NewEpoch(epoch), Event::Lost(100..300)]
    );
    carries(&sender, &mut receiver, 300..400);
}

#[test]
fn a_reader_that_was_stopped_past_the_deadline_gets_numbers_and_no_old_message() {
    let pair = Pair::new(&[("commands", "deadline = '1s'")]);
    let ((_console, sender, _), client) = (pair.sender("commands"), pair.client(CRANE, "commands"));
    assert_eq!(client.line(), "epoch");
    client.stop();
    send(&sender, 0..50, 0);
    logs_loss_until(&pair.crane, 50);
    client.program.signal(Signal::CONT);
    assert_eq!(client.line(), "lost 50 from 0");
}

#[test]
fn a_full_ring_makes_numbered_losses_and_costs_its_neighbour_nothing() {
    const LEN: usize = 60_000;
    // The ring has 16 MiB at this deadline, and each record a label.
    const FIT: u64 = (16u64 << 20).div_ceil(LEN as u64 + 96);
    let pair = Pair::new(&[("video", ""), ("status", "")]);
    let ((_console, video, _), (_crane, mut unread)) =
        (pair.sender("video"), pair.receiver("video"));
    let ((_other, status, _), (_again, mut at_status)) =
        (pair.sender("status"), pair.receiver("status"));
    assert!(matches!(
        (next(&mut unread), next(&mut at_status)),
        (Event::NewEpoch(_), Event::NewEpoch(_))
    ));
    // The path may be too slow for some, and those never come to the ring.
    let (mut told, mut shed, mut sent) = (video.events().unwrap(), Vec::new(), 0);
    let mut note_shed = |shed: &mut Vec<u64>| {
        while let Ok(event) = told.try_recv() {
            if let Event::Shed { among, .. } = event {
                shed.extend(among);
            }
        }
    };
    while sent < FIT + 40 + shed.len() as u64 {
        send(&video, sent..sent + 1, LEN);
        carries(&status, &mut at_status, sent..sent + 1);
        thread::sleep(std::time::Duration::from_millis(8));
        note_shed(&mut shed);
        sent += 1;
    }
    logs_loss_until(&pair.crane, sent);
    note_shed(&mut shed);
    let delivered = Vec::from_iter(read(&mut unread, 0..sent).delivered.into_iter().flatten());
    assert_eq!(
        delivered,
        Vec::from_iter((0..sent).filter(|it| !shed.contains(it)).take(FIT as usize))
    );
    carries(&video, &mut unread, sent..sent + 10);
}

#[test]
fn a_send_to_a_stopped_service_is_refused_once_the_ring_is_full_and_nothing_taken_is_lost() {
    let pair = Pair::new(&[("video", "")]);
    let ((_console, sender, _), (_crane, mut receiver)) =
        (pair.sender("video"), pair.receiver("video"));
    pair.console.signal(Signal::STOP);
    let taken =
        (0..100_000).take_while(|&seq| sender.send(&message(seq, 1_000)).is_ok()).count() as u64;
    assert_eq!(sender.send(&message(taken, 1_000)), Err(SendError::TooFast));
    pair.console.signal(Signal::CONT);
    next(&mut receiver);
    assert_eq!(read(&mut receiver, 0..taken).lost, []);
}

#[test]
fn what_a_killed_sender_had_sent_still_goes_and_its_successor_goes_on_with_the_numbers() {
    let pair = Pair::new(&[("commands", "")]);
    let ((_crane, mut receiver), mut client) =
        (pair.receiver("commands"), pair.client(CONSOLE, "commands"));
    let mut type_lines = |numbers: Range<u64>| {
        for seq in numbers {
            writeln!(client.program.0.stdin.as_mut().unwrap(), "{seq}").unwrap();
            assert_eq!(client.line(), format!("sent {seq}"));
        }
    };
    type_lines(0..1);
    // More than one feed takes are in the ring when it dies.
    pair.console.signal(Signal::STOP);
    type_lines(1..1_500);
    drop(client);
    pair.console.signal(Signal::CONT);
    let (_console, sender, epoch) = pair.sender("commands");
    send(&sender, 1_500..1_600, 0);
    assert_eq!(next(&mut receiver), Event::NewEpoch(epoch));
    assert_eq!(read(&mut receiver, 0..1_600).lost, []);
}

#[test]
fn handles_outlast_a_killed_service_at_either_end_and_each_epoch_ends_where_its_account_does() {
    let mut pair = Pair::new(&[("video", "")]);
    let ((_console, sender, mut epoch), (_crane, mut receiver)) =
        (pair.sender("video"), pair.receiver("video"));
    let mut told = sender.events().unwrap();
    for role in [CRANE, CONSOLE, CRANE] {
        assert_eq!(
            [next(&mut receiver), next(&mut told)],
            [Event::NewEpoch(epoch), Event::NewEpoch(epoch)]
        );
        carries(&sender, &mut receiver, 0..100);
        pair.restart(role);
        for event in [next(&mut receiver), next(&mut told)] {
            assert!(
                matches!(event, Event::EpochEnded { epoch: it, next: 100, clean: false, .. } if it == epoch),
                "{event:?}"
            );
        }
        let old = std::mem::replace(&mut epoch, sender.wait_for_epoch(TIMEOUT).unwrap());
        assert_ne!(old, epoch);
    }
}

#[test]
fn a_send_fails_while_the_service_is_away() {
    let pair = Pair::new(&[("commands", "")]);
    let (_console, sender, _) = pair.sender("commands");
    let mut told = sender.events().unwrap();
    pair.console.signal(Signal::KILL);
    assert!(matches!(
        (next(&mut told), next(&mut told)),
        (Event::NewEpoch(_), Event::EpochEnded { clean: false, .. })
    ));
    assert_eq!(sender.send(b"stop"), Err(SendError::NoEpoch));
}

#[test]
fn a_message_that_waits_in_a_ring_is_not_confirmed_to_its_sender() {
    let mut pair = Pair::new(&[("commands", "")]);
    let ((_console, sender, _), (_crane, mut receiver)) =
        (pair.sender("commands"), pair.receiver("commands"));
    let mut told = sender.events().unwrap();
    assert!(matches!(
        (next(&mut told), next(&mut receiver)),
        (Event::NewEpoch(_), Event::NewEpoch(_))
    ));
    send(&sender, 0..50, 0);
    assert_eq!(read(&mut receiver, 0..20).lost, []);
    // Several tallies come in this time, if the machine lets them. It is enough to fail without the rule.
    thread::sleep(std::time::Duration::from_secs(1));
    pair.restart(CRANE);
    let Event::EpochEnded { next: 50, confirmed, .. } = next(&mut told) else { panic!() };
    assert!(confirmed <= 20, "{confirmed} are confirmed");
}

#[test]
fn no_command_of_the_old_console_waits_in_any_ring_once_another_has_the_crane() {
    no_command_waits_once_the_controller_is(Some("south.b"));
}

#[test]
fn no_command_waits_in_any_ring_after_a_release() {
    no_command_waits_once_the_controller_is(None);
}

fn no_command_waits_once_the_controller_is(controller: Option<&str>) {
    let fixture = Fixture::in_memory();
    let stream = |name| {
        format!(
            "{{ name = '{name}', from = 'centre', centre_ring = true, crane_ring = true, deadline = '20s' }}"
        )
    };
    let inventory = "tokens_expire = '2100-01-01'
        take_waiting = true
        pool = [{ name = 'fibre', rate = '20Mbit/s', relays = [{ numbers = '1', address = '127.0.0.1:7301' }] }]
        centre.north.hosts.a = '1'
        centre.south.standby.b = '1'";
    fixture.write(
        "inventory.toml",
        &format!("{inventory}\nstream = [{}, {}]", stream("hoist"), stream("slew")),
    );
    fixture.run("fleet inventory.toml --out out");
    let _relay = fixture.start("relay out/relays/fibre-1.toml");
    let [(_crane, at_crane), (first, at_first), (second, _)] =
        ["cranes/crane-0001", "centres/north/a", "centres/south/b"].map(|file| {
            let service = fixture.start(&format!("endpoint out/{file}.toml"));
            let socket = fixture
                .runtime_directory()
                .join(file.rsplit('/').next().unwrap())
                .with_extension("sock");
            (service, Endpoint::attach(socket).unwrap())
        });
    let [(hoist, mut at_hoist), (slew, mut at_slew)] = ["hoist", "slew"].map(|name| {
        let (sender, mut receiver) = (
            at_first.peers()[0].sender(name).unwrap(),
            at_crane.peers()[0].receiver(name).unwrap(),
        );
        let epoch = sender.wait_for_epoch(TIMEOUT).unwrap();
        while next(&mut receiver) != Event::NewEpoch(epoch) {}
        (sender, receiver)
    });
    send(&slew, 0..10, 0);
    assert_eq!(read(&mut at_slew, 0..1).lost, []);
    carries(&hoist, &mut at_hoist, 0..10);
    // A take is refused unless its console knows whom it displaces.
    second.wait_for(|it| *it == Logged::Controller { console: Some("north.a".into()) });
    fixture.run(&match controller {
        Some(_) => format!("take crane-0001 --pid {}", second.pid()),
        None => format!("release crane-0001 --pid {}", first.pid()),
    });
    while !matches!(next(&mut at_hoist), Event::Controller { console, .. } if console.as_deref() == controller)
    {
    }
    assert_eq!(read(&mut at_slew, 1..10).delivered, []);
}
