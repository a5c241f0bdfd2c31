//! The bounds within which the model is checked, and the mistakes that it must find.

use hawser_wire::format::handshake::Term;
use stateright::{Checker, Model};

use super::Disk::*;
use super::{Action, Breach, Budget, Bug, Disk, Handover};

/// Returns the first breach, with the steps that lead to it.
fn check(model: Handover) -> Option<(Breach, Vec<Action>)> {
    let checker = model.checker().threads(4).spawn_dfs().join();
    println!("{} states in {model:?}", checker.unique_state_count());
    let path = checker.discovery("no breach")?;
    Some((path.last_state().breach?, path.into_actions()))
}

fn model(
    disk: Disk,
    [commands, crane_restarts, console_restarts, silences, initiations]: [u8; 5],
) -> Handover {
    let budget = Budget { commands, crane_restarts, console_restarts, silences, initiations };
    Handover { consoles: 2, budget, disks: [disk; 2], ..Handover::default() }
}

fn taking_waiting(disk: Disk, counts: [u8; 5]) -> Handover {
    Handover { take_waiting: true, ..model(disk, counts) }
}

/// The crane loses its disk, its clock goes back, and it is taken and boots again.
fn with_a_wrong_clock() -> Handover {
    let wrong_clock = Some(Term(50));
    Handover { disks: [Empty, NewBoot], wrong_clock, ..model(Empty, [2, 2, 0, 0, 4]) }
}

/// The crane loses its disk, and its clock gives it the term of the first take again.
fn with_a_term_twice() -> Handover {
    Handover { wrong_clock: Some(Term(100)), ..model(Empty, [3, 1, 0, 0, 3]) }
}

fn known(disk: Disk, counts: [u8; 5]) -> Handover {
    Handover { starts_known: true, ..model(disk, counts) }
}

/// It takes five Initiations for control to go from one console to the other and back, and for the first take to act again.
#[test]
fn a_take_acts_once_at_most() {
    assert_eq!(check(known(SameBoot, [2, 0, 0, 0, 5])), None);
    assert_eq!(check(known(Empty, [2, 1, 0, 0, 4])), None);
}

fn if_free(model: Handover) -> Handover {
    Handover { if_free: true, ..model }
}

#[test]
fn a_take_for_a_free_crane_displaces_nobody() {
    assert_eq!(check(if_free(known(SameBoot, [2, 0, 0, 0, 4]))), None);
    assert_eq!(check(if_free(model(SameBoot, [2, 0, 0, 0, 4]))), None);
    assert_eq!(check(if_free(model(Empty, [2, 1, 0, 0, 3]))), None);
}

#[test]
fn no_order_of_events_breaks_a_property() {
    for (consoles, counts) in [(2, [1, 1, 0, 1, 4]), (2, [2, 0, 1, 0, 4]), (3, [2, 0, 0, 0, 4])] {
        assert_eq!(check(Handover { consoles, ..model(SameBoot, counts) }), None);
    }
}

#[test]
fn no_disk_gives_a_crane_that_has_booted_to_any_console() {
    for disk in [NewBoot, Old, Empty] {
        for counts in [[1, 1, 0, 1, 4], [1, 1, 1, 0, 4]] {
            assert_eq!(check(model(disk, counts)), None);
        }
    }
    assert_eq!(check(model(NewBoot, [1, 1, 0, 0, 5])), None);
    assert_eq!(check(with_a_wrong_clock()), None);
}

#[test]
fn a_console_that_takes_waiting_cranes_displaces_nobody_and_undoes_no_release() {
    for disk in [SameBoot, NewBoot] {
        assert_eq!(check(taking_waiting(disk, [1, 1, 1, 0, 4])), None);
    }
    assert_eq!(check(taking_waiting(SameBoot, [2, 0, 0, 0, 4])), None);
}

#[test]
fn a_term_that_is_used_twice_breaks_no_property() {
    assert_eq!(check(with_a_term_twice()), None);
    assert_eq!(check(Handover { wrong_clock: Some(Term(100)), ..with_a_wrong_clock() }), None);
}

#[test]
#[ignore = "it takes minutes"]
fn no_order_of_more_events_breaks_a_property() {
    assert_eq!(check(known(SameBoot, [3, 0, 0, 0, 5])), None);
    for counts in [[2, 1, 0, 0, 5], [2, 1, 1, 1, 4], [1, 2, 0, 1, 5]] {
        assert_eq!(check(model(NewBoot, counts)), None);
    }
    for disk in [Old, Empty] {
        assert_eq!(check(model(disk, [1, 1, 2, 0, 5])), None);
        assert_eq!(check(model(disk, [2, 1, 1, 0, 4])), None);
    }
}

#[test]
fn each_planted_bug_is_found() {
    let bugs = [
        (Bug::SeedOutlivesSession, model(SameBoot, [0, 0, 0, 0, 2]), Breach::EpochTwice),
        (Bug::SeedOutlivesOffer, model(SameBoot, [1, 0, 0, 0, 2]), Breach::FailedTake),
        (Bug::NoCheckAtConfirmation, model(SameBoot, [0, 0, 0, 1, 3]), Breach::NeedlessTakeover),
        (Bug::ResponseMeansControl, model(SameBoot, [0, 0, 0, 0, 1]), Breach::FalseControl),
        (Bug::CopyIsIgnored, model(SameBoot, [0, 1, 0, 0, 0]), Breach::LostControl),
        (Bug::DiskGrants, model(Old, [1, 1, 0, 0, 2]), Breach::TakenBack),
        (Bug::FirstStartNeedsNoTake, model(Empty, [0, 0, 0, 0, 1]), Breach::TakenBack),
        (Bug::DiskDoesNotForbid, taking_waiting(NewBoot, [1, 1, 1, 0, 2]), Breach::UndoneRelease),
        (Bug::TermsAreUnique, with_a_term_twice(), Breach::WrongVictim),
        (Bug::TakeIsNotBound, known(SameBoot, [2, 0, 0, 0, 5]), Breach::TakeTwice),
        (Bug::TakeIsNotBound, known(Empty, [1, 1, 0, 0, 2]), Breach::TakeTwice),
        (
            Bug::ConsoleJudgesWhoIsFree,
            if_free(model(SameBoot, [1, 0, 0, 0, 2])),
            Breach::WrongVictim,
        ),
        (Bug::RetryIsNewCommand, known(Empty, [2, 1, 0, 0, 2]), Breach::TakeTwice),
    ];
    for (bug, model, breach) in bugs {
        let found = check(Handover { bug: Some((bug, breach)), ..model });
        assert_eq!(found.as_ref().map(|found| found.0), Some(breach), "{bug:?}: {found:?}");
    }
}
