//! An outsider hears every datagram, and can send anything from any address with no delay. It has
//! no keys, or only a pass for a stream of its own.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::ops::Range;

use allocation_counter::measure;
use hawser_proto::{ConnectionEvent, PoolSecret, Rate, Role, Route, Token};

use crate::harbour::*;

fn elsewhere(port: u16) -> SocketAddr {
    ([203, 0, 113, 7], port).into()
}

/// One path through a relay, and one without.
fn scenes(seed: u64) -> impl Iterator<Item = Harbour> {
    let [sender, receiver] =
        [Role::Sender, Role::Receiver].map(|listener| Via::Direct { listener });
    [Via::Relays(1), sender, receiver].into_iter().map(move |via| {
        let mut harbour = Plan::one_clean_path(seed).streams(1, 500).via(FIBRE, via).build();
        harbour.tap = Some(Vec::new());
        harbour.open()
    })
}

/// All that was said since the scene opened, through a restart of each end and a clean close.
fn history(harbour: &mut Harbour) -> Vec<Datagram> {
    harbour.start(CRANE);
    harbour.run(SECOND);
    let now = harbour.ends[CONSOLE].clock.read(harbour.now);
    harbour.ends[CONSOLE].sender().close(now);
    harbour.run(SECOND / 2);
    harbour.start(CONSOLE);
    let history = harbour.overhear(SECOND);
    // Until the originals have arrived, a copy would be no replay.
    harbour.run(100 * MS);
    history
}

/// Sends everything again, from where it came and from elsewhere, over two seconds.
fn replay(harbour: &mut Harbour, history: &[Datagram]) {
    for batch in history.chunks(history.len() / 2_000) {
        for datagram in batch {
            _ = harbour.hand_over(&Datagram { from: elsewhere(1), ..datagram.clone() });
            _ = harbour.hand_over(datagram);
        }
        harbour.run(MS);
    }
}

fn notices(harbour: &Harbour) -> Vec<Vec<(Nanos, ConnectionEvent)>> {
    harbour.ends.iter().map(|end| end.notices.clone()).collect()
}

#[track_caller]
fn expect_only_challenges_to_stray(harbour: &Harbour) {
    let strays = harbour.strays.iter().filter(|stray| stray.kind() != kind::CHALLENGE);
    assert_eq!(strays.count(), 0, "the stream was redirected");
}

#[test]
fn nothing_of_a_message_or_a_secret_is_on_the_wire() {
    use base64::Engine;
    let mut harbour = Plan::kestrel(1).streams(1, 200).build();
    harbour.tap = Some(Vec::new());
    let mut harbour = harbour.open();
    let heard = harbour.overhear(SECOND);
    let on_the_wire: HashSet<&[u8]> = heard.iter().flat_map(|it| it.bytes.windows(8)).collect();

    let mut secrets = vec![harbour.stations[0].config.secrets[0].reveal()];
    for end in &harbour.ends {
        let Route::Relays { pass, .. } = &end.config.paths[FIBRE].route else { panic!() };
        secrets.extend([end.config.key.reveal(), pass.reveal()]);
    }
    let decode = |text: &String| base64::engine::general_purpose::STANDARD.decode(text).unwrap();
    let keys = secrets.iter().map(decode).map(|bytes| bytes[bytes.len() - 32..].to_vec());
    for secret in harbour.ledgers[0].messages.iter().map(|message| message.bytes()).chain(keys) {
        assert!(!secret.chunks_exact(8).any(|piece| on_the_wire.contains(piece)));
    }
    let printed = format!("{:?} {:?}", harbour.ends[CONSOLE].config, harbour.stations[0].config);
    assert_eq!(printed.matches("<secret>").count(), 5, "{printed}");
}

#[test]
fn replaying_everything_ever_said_disturbs_nothing() {
    for mut harbour in scenes(2) {
        let history = history(&mut harbour);
        let (since, before) = (harbour.now, notices(&harbour));
        replay(&mut harbour, &history);
        harbour.expect_no_miss(since);
        assert_eq!(notices(&harbour), before);
        expect_only_challenges_to_stray(&harbour);
    }
}

#[test]
fn a_replay_cannot_get_in_first_when_a_relay_or_an_end_has_just_restarted() {
    let restarts: [fn(&mut Harbour); 3] = [
        |harbour| (0..harbour.stations.len()).for_each(|station| harbour.start_relay(station)),
        |harbour| harbour.start(CONSOLE),
        |harbour| harbour.start(CRANE),
    ];
    for restart in restarts {
        for mut harbour in scenes(3) {
            let history = history(&mut harbour);
            restart(&mut harbour);
            let since = harbour.now + 500 * MS;
            for call in history.iter().filter(|it| it.kind() < kind::NOTE) {
                _ = harbour.hand_over(&Datagram { from: elsewhere(1), ..call.clone() });
                _ = harbour.hand_over(call);
            }
            replay(&mut harbour, &history);
            harbour.expect_no_miss(since);
            expect_only_challenges_to_stray(&harbour);
        }
    }
}

#[test]
fn a_copy_that_outruns_the_original_does_not_redirect_the_stream() {
    for mut harbour in scenes(4) {
        let since = harbour.now;
        harbour.overhear(0);
        for _ in 0..2_000 {
            for datagram in harbour.overhear(MS / 2) {
                _ = harbour.hand_over(&Datagram { from: elsewhere(1), ..datagram });
            }
            // Its own doing is not overheard, or it would copy its copies.
        }
        harbour.expect_no_miss(since);
        expect_only_challenges_to_stray(&harbour);
    }
}

/// The outsider passes for the crane's NAT: it copies each knock and join from an address of its
/// own, ahead of the original, and hands the answers back.
#[test]
fn racing_the_knock_after_a_relay_restarts_does_not_redirect_the_stream() {
    for victim in [CONSOLE, CRANE] {
        let mut harbour = Plan::one_clean_path(5).open();
        let (victim, relay) =
            (harbour.ends[victim].ports[FIBRE].address, harbour.stations[0].address);
        harbour.start_relay(0);
        let (since, mut stolen, mut port) = (harbour.now + 200 * MS, 0, 0);
        for _ in 0..4_000 {
            for call in harbour.overhear(MS / 2) {
                if call.from == victim && matches!(call.kind(), kind::KNOCK | kind::JOIN) {
                    port += u16::from(call.kind() == kind::KNOCK);
                    _ = harbour.hand_over(&Datagram { from: elsewhere(port), ..call });
                }
            }
            for answer in std::mem::take(&mut harbour.strays) {
                stolen += usize::from(answer.kind() > kind::STATUS);
                if answer.kind() <= kind::STATUS {
                    _ = harbour.hand_over(&Datagram { from: relay, to: victim, ..answer });
                }
            }
        }
        assert_eq!(stolen, 0);
        harbour.expect_no_miss(since);
    }
}

#[test]
fn no_datagram_with_a_bit_flipped_or_a_byte_missing_is_accepted() {
    for mut harbour in scenes(6) {
        let since = harbour.now + SECOND;
        harbour.start(CONSOLE);
        harbour.start(CRANE);
        harbour.overhear(0);
        let mut kinds = HashSet::new();
        for _ in 0..4_000 {
            // The original is still on its way, so no copy is refused merely as a replay.
            for Datagram { from, to, bytes } in harbour.overhear(MS / 2) {
                let thorough = kinds.insert((bytes[0], to));
                let bits = if thorough { 0..bytes.len() * 8 } else { 0..0 };
                for bit in bits.chain([harbour.rng.usize(..bytes.len() * 8)]) {
                    let mut flipped = bytes.clone();
                    flipped[bit / 8] ^= 1 << (bit % 8);
                    for bytes in [flipped, bytes[..bit / 8].to_vec()] {
                        assert!(harbour.hand_over(&Datagram { from, to, bytes }).is_err());
                    }
                }
            }
        }
        assert!(kinds.len() >= 9);
        harbour.expect_no_miss(since);
    }
}

#[test]
fn nothing_that_an_outsider_sends_draws_as_many_bytes_in_answer() {
    for mut harbour in scenes(7) {
        let history = history(&mut harbour);
        let mut answered = 0;
        for datagram in &history {
            for from in [datagram.from, elsewhere(1)] {
                harbour.overhear(0);
                _ = harbour.hand_over(&Datagram { from, ..datagram.clone() });
                let answer: usize = harbour.overhear(0).iter().map(Datagram::wire_len).sum();
                assert!(
                    answer < datagram.wire_len(),
                    "{answer} bytes for kind {}",
                    datagram.kind()
                );
                answered += usize::from(answer > 0);
            }
        }
        assert!(answered > 0);
        // Nor is an answer put off until later.
        assert!(harbour.overhear(10 * SECOND).iter().all(|it| it.to != elsewhere(1)));
    }
}

#[test]
fn a_flood_from_a_hundred_thousand_addresses_makes_nothing_grow() {
    for mut harbour in scenes(8) {
        let history = history(&mut harbour);
        let calls: Vec<_> = history.iter().filter(|it| it.kind() <= kind::HELLO).collect();
        let (mut rng, since) = (harbour.rng.fork(), harbour.now);
        harbour.tap = None;
        harbour.strays = Vec::new();
        // No time passes meanwhile. Answers would wait on the harbour's wires, and be counted.
        harbour.set_cut(FIBRE, true);
        harbour.ends[CONSOLE].ports[FIBRE].out.cut = true;
        let mut flood = |addresses: Range<u32>| {
            for address in addresses {
                let model =
                    if rng.bool() { rng.choice(&history) } else { rng.choice(&calls).copied() };
                let mut forgery =
                    Datagram { from: (address.to_be_bytes(), 9).into(), ..model.unwrap().clone() };
                match address % 3 {
                    0 => rng.fill(&mut forgery.bytes[1..5]),
                    1 => rng.fill(&mut forgery.bytes[5..]),
                    _ => {}
                }
                _ = harbour.hand_over(&forgery);
                harbour.strays = Vec::new();
            }
        };
        let grown = [0..2_000, 2_000..102_000].map(|from| measure(|| flood(from)).bytes_current);
        assert!(grown[0] < 1_000 && grown[1] <= 0, "{grown:?} bytes more are held");
        harbour.set_cut(FIBRE, false);
        harbour.ends[CONSOLE].ports[FIBRE].out.cut = false;
        harbour.run(SECOND);
        harbour.expect_no_miss(since);
    }
}

#[test]
fn a_flood_of_replayed_knocks_costs_the_stream_nothing() {
    for mut harbour in scenes(9) {
        let history = history(&mut harbour);
        let knocks: Vec<_> = history.iter().filter(|it| it.kind() == kind::KNOCK).collect();
        let since = harbour.now;
        for port in 0..50_000 {
            let knock = harbour.rng.choice(&knocks).unwrap();
            _ = harbour.hand_over(&Datagram { from: elsewhere(port), ..Datagram::clone(knock) });
            harbour.run(10_000);
        }
        harbour.expect_no_miss(since);
    }
}

/// A pass whose terms were edited, keeping its key.
fn doctored(pass: &Token, like: &Token) -> Token {
    // The terms are 21 bytes, which is a whole number of base64 characters.
    format!("{}{}", &like.reveal()[..28], &pass.reveal()[28..]).parse().unwrap()
}

#[test]
fn a_pass_is_good_for_no_other_stream_role_rate_or_pool() {
    let mut harbour = Plan::one_clean_path(10).open();
    let (secret, rate) = (harbour.stations[0].config.secrets[0].clone(), Rate(45_000_000));
    let right = terms(0, Role::Receiver, rate);
    let wrong =
        [terms(1, Role::Receiver, rate), terms(0, Role::Sender, rate)].map(|it| secret.issue(it));
    let slow = secret.issue(terms(0, Role::Receiver, Rate(1_000)));
    let mut passes = wrong.to_vec();
    passes.extend(wrong.iter().chain([&slow]).map(|pass| doctored(pass, &secret.issue(right))));
    passes.push(PoolSecret::from_bytes(harbour.entropy()).issue(right));

    // With a higher generation, any pass that the relay believed would take the crane's seat.
    let thief = harbour.add_twin(CRANE);
    harbour.ends[thief].config.generation = 9;
    let mut relay_answers = |pass: Token| {
        let Route::Relays { pool, .. } = harbour.route(FIBRE, right) else { panic!() };
        harbour.set_route(thief, FIBRE, Route::Relays { pool, pass });
        harbour.start(thief);
        harbour
            .overhear(300 * MS)
            .iter()
            .any(|it| it.to == harbour.ends[thief].ports[FIBRE].address)
    };
    for pass in passes {
        assert!(!relay_answers(pass));
    }
    assert!(relay_answers(secret.issue(right)));
}

#[test]
fn a_stream_far_over_its_rate_gets_its_rate_and_its_neighbour_loses_nothing() {
    const ALLOWED: Rate = Rate(5_000_000);
    let mut plan = Plan::one_clean_path(11).streams(2, 2_000);
    (plan.paths[0].near.rate, plan.paths[0].far.rate) = (Rate(500_000_000), Rate(500_000_000));
    let mut harbour = plan.build();
    harbour.set_route(CONSOLE, FIBRE, harbour.route(FIBRE, terms(0, Role::Sender, ALLOWED)));
    harbour.ends[CONSOLE].traffic.per_second = 20_000;
    let mut harbour = harbour.open();
    let since = harbour.now;
    // Starting afresh buys nothing either.
    for _ in 0..4 {
        harbour.start(CONSOLE);
        harbour.run(SECOND / 2);
    }
    let greedy =
        harbour.stations[0].carried.iter().filter(|&&(at, stream, _)| at > since && stream == 0);
    let bits: u64 = greedy.map(|&(.., bytes)| bytes as u64 * 8).sum();
    assert!((ALLOWED.0 / 2..ALLOWED.0 * 21 / 10).contains(&bits), "{bits} bits in two seconds");
    harbour.settle();
    assert!(harbour.ledgers[1].messages.iter().all(|message| message.delivered_by.is_some()));
}
