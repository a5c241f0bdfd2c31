//! A program that is away while its service restarts or reloads gets each number once.

use std::collections::BTreeMap;

use super::*;

fn send_in_next_epoch(pair: &Pair, sender: &Sender, epochs: &mut Vec<Epoch>) {
    eventually("the next epoch begins", || {
        !epochs.contains(&sender.wait_for_epoch(TIMEOUT).unwrap())
    });
    epochs.push(sender.wait_for_epoch(TIMEOUT).unwrap());
    let before = status(&pair.crane).messages.received;
    send(sender, 0..5, 0);
    arrive(&pair.crane, before + 5);
}

#[test]
fn a_reader_gets_the_numbers_of_the_epochs_between_two_orderly_restarts_once() {
    let mut pair = Pair::new(&[("video", "")]);
    let ((_console, sender, _), (_crane, mut receiver)) =
        (pair.sender("video"), pair.receiver("video"));
    let mut epochs = vec![meet(&sender, &mut receiver)];
    carries(&sender, &mut receiver, 0..5);
    // The reader does not find this socket, as if it stood still.
    let other = pair.socket(CRANE).with_file_name("other.sock");
    let file = format!("socket = '{}'\n{}", other.display(), pair.fixture.read("crane.toml"));
    pair.fixture.write("crane.toml", &file);
    for _ in 0..2 {
        pair.crane.stop(Signal::TERM);
        pair.start(CRANE);
        send_in_next_epoch(&pair, &sender, &mut epochs);
    }
    // The last run hands this epoch's losses on by itself.
    pair.fixture.edit("crane.toml", "20s", "21s");
    pair.crane.reload().unwrap();
    send_in_next_epoch(&pair, &sender, &mut epochs);
    fs::rename(other, pair.socket(CRANE)).unwrap();

    let (mut named, mut present) = (BTreeMap::<u64, Vec<u64>>::new(), epochs[0]);
    while named.len() < 3 || named.values().any(|it| it.len() < 5) {
        let (epoch, numbers) = match receiver.recv_timeout(TIMEOUT).unwrap() {
            Event::NewEpoch(epoch) => {
                present = epoch;
                continue;
            }
            Event::Lost(numbers) => (present, numbers),
            Event::LostAfterEnd { epoch, numbers, .. } => (epoch, numbers),
            _ => continue,
        };
        named.entry(epoch.0).or_default().extend(numbers);
    }
    send(&sender, 5..6, 0);
    assert!(matches!(next(&mut receiver), Event::Message(it) if it.seq() == 5));
    assert_eq!(named, epochs[1..].iter().map(|it| (it.0, Vec::from_iter(0..5))).collect());
}

#[test]
fn an_endpoint_that_is_opened_again_beside_the_old_handles_names_what_those_have_not_read() {
    let mut pair = Pair::new(&[("video", "")]);
    let old = pair.open(CRANE, Kind::Linked);
    let mut old_receiver = old.peer("peer").unwrap().receiver("video").unwrap();
    let (_console, sender, _) = pair.sender("video");
    let epoch = meet(&sender, &mut old_receiver);
    send(&sender, 0..5, 0);
    eventually("they arrive", || status(&pair.console).messages.sent == 5);
    assert_eq!(read(&mut old_receiver, 0..1).lost, []);
    drop(old);

    let new = Endpoint::open(pair.fixture.path("crane.toml")).unwrap();
    let (mut receiver, mut named) =
        (new.peer("peer").unwrap().receiver("video").unwrap(), Vec::new());
    while named.len() < 4 {
        if let Event::LostAfterEnd { epoch: of, numbers, .. } = next(&mut receiver) {
            named.extend(numbers.map(|it| (of, it)));
        }
    }
    assert_eq!(named, Vec::from_iter((1..5).map(|it| (epoch, it))));
    let rest = std::iter::from_fn(|| old_receiver.try_recv().ok());
    assert_eq!(rest.filter(|it| matches!(it, Event::Message(_))).count(), 0);
}

#[test]
fn the_successor_of_a_reader_that_hangs_through_a_reload_is_told_what_that_had_not_read() {
    let pair = Pair::new(&[("video", "")]);
    let ((_console, sender, epoch), client) = (pair.sender("video"), pair.client(CRANE, "video"));
    assert_eq!(client.line(), "epoch");
    send(&sender, 0..10, 0);
    client.expect_messages(0..10);
    client.stop();
    send(&sender, 10..20, 0);
    arrive(&pair.crane, 20);
    pair.rewrite(CRANE, &[("video", "deadline = '21s'")]);
    pair.crane.reload().unwrap();
    drop(client);
    let (crane, mut taken) = (pair.attach(CRANE), None);
    eventually("the service has seen its reader go", || {
        taken = crane.peer("peer").unwrap().receiver("video").ok();
        taken.is_some()
    });
    let mut receiver = taken.unwrap();
    let told = std::iter::repeat_with(|| next(&mut receiver)).find_map(|it| match it {
        Event::LostAfterEnd { epoch, numbers, .. } => Some((epoch, numbers)),
        _ => None,
    });
    assert_eq!(told, Some((epoch, 10..20)));
}
