//! Unordered and steady delivery, between two users of the library, over real relays and the port's paths.

use std::thread;
use std::time::{Duration, Instant};

use hawser::{Endpoint, Event};
use hawser_testkit::{Author, TIMEOUT};

use crate::lab_network::LabNetwork;

const FRAME_EVERY: Duration = Duration::from_millis(4);
const MESSAGES_IN_A_FRAME: usize = 4;
const FRAMES: usize = 1_750;
const CUT_FIBRE: &str = r#"do = "cut", path = "fibre", at_s = 3, for_s = 3"#;
const STEADY_LATENCY: Duration = Duration::from_millis(55);

/// Some messages need two symbols.
fn length(index: u64) -> usize {
    Author::HEADER + index as usize * 331 % 1_800
}

/// A message that was delivered.
struct Arrival {
    seq: usize,
    /// From just before its send to its return, on this host's one clock.
    latency: Duration,
    age: Duration,
}

/// Sends frames through a cut of the fibre. Checks that every number is delivered intact or reported as
/// lost, exactly once. Returns the deliveries in their order.
fn play(delivery: &str) -> Vec<Arrival> {
    let command = "hawser lab network examples/harbour.toml --files .";
    let network = LabNetwork::start(command, &[], &[CUT_FIBRE]);
    let keys = format!("name = \"stream\", delivery = \"{delivery}\"");
    network.fixture.edit("far.toml", "name = \"stream\"", &keys);
    let [near, far] =
        ["near.toml", "far.toml"].map(|it| Endpoint::open(network.fixture.path(it)).unwrap());
    let sender = near.peer("far").unwrap().sender("stream").unwrap();
    let mut receiver = far.peer("near").unwrap().receiver("stream").unwrap();
    sender.wait_for_epoch(TIMEOUT).unwrap();

    let (author, count) = (&Author::new(), FRAMES * MESSAGES_IN_A_FRAME);
    let (mut reports, mut delivered, mut unreported) = (vec![0; count], Vec::new(), count);
    let sent_at = thread::scope(|scope| {
        let sending = scope.spawn(|| {
            let start = Instant::now();
            Vec::from_iter((0..count).map(|seq| {
                let due = start + FRAME_EVERY * (seq / MESSAGES_IN_A_FRAME) as u32;
                thread::sleep(due.saturating_duration_since(Instant::now()));
                let message = author.message(seq as u64, length(seq as u64));
                let sent_at = Instant::now();
                assert_eq!(sender.send_at(&message, sent_at).map(|it| it.seq), Ok(seq as u64));
                sent_at
            }))
        });
        while unreported > 0 {
            let numbers = match receiver.recv_timeout(TIMEOUT).unwrap() {
                Event::Message(message) => {
                    delivered.push((message.seq() as usize, Instant::now(), message.age()));
                    assert_eq!(author.verify(&message, length), Ok(message.seq()));
                    message.seq()..message.seq() + 1
                }
                Event::Lost(numbers) => numbers,
                _ => continue,
            };
            for seq in numbers {
                reports[seq as usize] += 1;
                unreported -= 1;
            }
        }
        sending.join().unwrap()
    });
    assert!(reports.iter().all(|&times| times == 1));
    println!("{} of {count} were delivered", delivered.len());
    let arrival =
        |(seq, at, age): (usize, Instant, _)| Arrival { seq, latency: at - sent_at[seq], age };
    delivered.into_iter().map(arrival).collect()
}

/// The 99th percentile of how far the latency of a frame's last message is from the median.
fn jitter(arrivals: &[Arrival]) -> Duration {
    let percentile = |mut all: Vec<Duration>, percent| {
        all.sort_unstable();
        all[all.len() * percent / 100]
    };
    let last = arrivals.iter().filter(|it| (it.seq + 1) % MESSAGES_IN_A_FRAME == 0);
    let median = percentile(last.clone().map(|it| it.latency).collect(), 50);
    let jitter = percentile(last.map(|it| it.latency.abs_diff(median)).collect(), 99);
    println!("a median latency of {median:?}, and {jitter:?} of jitter");
    jitter
}

#[test]
fn an_unordered_stream_overtakes_its_holes_and_reports_every_number_once() {
    let arrivals = play("unordered");
    assert!(!arrivals.is_sorted_by_key(|it| it.seq));
    assert!(arrivals.iter().all(|it| it.age >= it.latency), "an age is too low");
}

#[test]
fn a_steady_stream_is_in_order_and_never_early() {
    let arrivals = play(&format!("{STEADY_LATENCY:?}"));
    assert!(!arrivals.is_empty() && arrivals.is_sorted_by_key(|it| it.seq));
    assert!(arrivals.iter().all(|it| it.age >= STEADY_LATENCY));
}

#[test]
#[ignore = "a real-time figure, which needs a quiet machine"]
fn a_steady_stream_has_under_2_ms_of_jitter_through_a_fibre_cut() {
    assert!(jitter(&play("ordered")) > Duration::from_millis(2));
    assert!(jitter(&play(&format!("{STEADY_LATENCY:?}"))) < Duration::from_millis(2));
}
