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
