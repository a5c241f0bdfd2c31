//! Whoever guesses at the 64-bit tags gets few guesses at one key, and stops nothing by using them up.

use hawser_proto::{DropReason, PrivateKey};
use hawser_sim::adversary::record::records;

use crate::rig::*;

fn trunks_opened(heard: &[Datagram]) -> usize {
    let openings = heard.iter().filter(|it| it.kind() == kind::INITIAL_WITH_COOKIE);
    openings.map(|it| &it.bytes[28..60]).collect::<std::collections::HashSet<_>>().len()
}

#[test]
fn a_million_guesses_at_a_trunks_tag_bring_new_keys_and_cost_no_message() {
    for at_relay in [false, true] {
        let mut rig = Setup::one_clean_path(1).streams(1, 500).open();
        let crane = rig.address(CRANE, FIBRE);
        let is_model = |it: &Datagram| {
            (if at_relay { it.from } else { it.to }) == crane && !it.has(kind::DATA)
        };
        let mut guess = rig.overhear(100 * MS).into_iter().rfind(is_model).unwrap();
        // A packet number that is still to come.
        guess.bytes[5] += 1;
        for _ in 0..1_100 {
            for _ in 0..1_000 {
                assert_eq!(rig.inject(&guess), Err(DropReason::Forged));
            }
            rig.run(MS / 10);
        }
        assert_eq!(trunks_opened(&rig.overhear(SECOND)), 1, "at the relay: {at_relay}");
        rig.expect_no_miss(0);
    }
}

/// A trunk's tag does not cover a repair's equation, so an outsider can try other equations under the same tags.
#[test]
fn guesses_at_the_tags_of_repairs_do_not_stop_the_repairs() {
    let mut setup = Setup::one_clean_path(2).fading(0.03, 0.5);
    setup.recode = hawser_proto::Recode::Off;
    let mut rig = setup.open();
    let (crane, since, mut refused) = (rig.address(CRANE, FIBRE), rig.now(), 0);
    for _ in 0..6_000 {
        for mut guess in rig.overhear(MS / 2).into_iter().filter(|it| it.to == crane) {
            if records(&guess.bytes).next().is_some_and(|it| it.kind == kind::REPAIR) {
                for _ in 0..20 {
                    guess.bytes[100] = guess.bytes[100].wrapping_add(1);
                    refused += usize::from(rig.inject(&guess) == Err(DropReason::Tampered));
                }
            }
        }
    }
    assert!(refused > 10_000, "{refused}");
    rig.expect_the_promise(since);
}

/// A relay knows an end only by its token.
#[test]
fn the_thief_of_a_token_cannot_cut_its_path() {
    hawser_testkit::known_bug("O8", "missed beside the thief", || {
        let mut rig = Setup::one_clean_path(3).streams(1, 200).open();
        let (thief, key) = (rig.add_twin(CRANE), PrivateKey::from_bytes(rig.entropy()));
        (rig.ends[thief].config.key, rig.ends[thief].config.generation) = (key, 9);
        let since = rig.now();
        rig.start(thief);
        rig.run(2 * SECOND);
        assert_eq!(rig.missed(since..rig.now() - 100 * MS).0, 0, "missed beside the thief");
    });
}
