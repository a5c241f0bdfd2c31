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

fn slow(disk: Disk, counts: [u8; 5]) -> Handover {
    Handover { is_disk_slow: true, ..model(disk, counts) }
}

fn with_saved_terms(disk: Disk, counts: [u8; 5]) -> Handover {
    Handover { consoles_save_terms: true, ..model(disk, counts) }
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

#[test]
fn no_order_of_events_breaks_a_property() {
    for (consoles, counts) in [(2, [1, 1, 0, 1, 4]), (2, [2, 0, 1, 0, 4]), (3, [2, 0, 0, 0, 4])] {
        assert_eq!(check(Handover { consoles, ..model(SameBoot, counts) }), None);
    }
}

#[test]
fn a_crane_that_saves_its_state_is_not_taken_back_after_a_restart() {
    assert_eq!(check(model(NewBoot, [1, 1, 0, 1, 4])), None);
    assert_eq!(check(slow(SameBoot, [1, 1, 0, 1, 3])), None);
    assert_eq!(check(slow(NewBoot, [1, 1, 1, 0, 4])), None);
    assert_eq!(check(slow(NewBoot, [1, 1, 0, 0, 5])), None);
}

#[test]
fn a_crane_with_an_old_or_empty_disk_is_not_taken_back() {
    for model in [model(Old, [1, 1, 0, 1, 4]), model(Empty, [1, 1, 0, 1, 4]), with_a_wrong_clock()]
    {
        assert_eq!(check(model), None);
    }
}

#[test]
fn no_disk_undoes_a_command_whose_console_saves_its_term() {
    for disk in [Old, Empty] {
        assert_eq!(check(with_saved_terms(disk, [1, 1, 1, 0, 4])), None);
    }
}

#[test]
fn an_old_disk_undoes_no_command_whose_console_forgets_its_term() {
    assert_eq!(check(model(Old, [1, 1, 1, 0, 4])), None);
}

#[test]
fn a_term_that_is_used_twice_breaks_no_property() {
    assert_eq!(check(with_a_term_twice()), None);
    assert_eq!(check(Handover { wrong_clock: Some(Term(100)), ..with_a_wrong_clock() }), None);
}

#[test]
#[ignore = "it takes minutes"]
fn no_order_of_more_events_breaks_a_property() {
    for counts in [[2, 1, 0, 0, 5], [2, 1, 1, 1, 4], [1, 2, 0, 1, 5]] {
        assert_eq!(check(model(NewBoot, counts)), None);
    }
    for disk in [Old, Empty] {
        assert_eq!(check(with_saved_terms(disk, [1, 1, 2, 0, 5])), None);
        assert_eq!(check(with_saved_terms(disk, [2, 1, 1, 0, 4])), None);
    }
}

#[test]
fn each_planted_bug_is_found() {
    let bugs = [
        (Bug::SeedOutlivesSession, model(SameBoot, [0, 0, 0, 0, 2]), Breach::EpochTwice),
        (Bug::SeedOutlivesOffer, model(SameBoot, [1, 0, 0, 0, 2]), Breach::FailedTake),
        (Bug::NoCheckAtConfirmation, model(SameBoot, [0, 0, 0, 1, 3]), Breach::NeedlessTakeover),
        (Bug::ResponseMeansControl, model(SameBoot, [0, 0, 0, 0, 1]), Breach::FalseControl),
        (Bug::SavedStateIsIgnored, model(SameBoot, [1, 1, 0, 0, 2]), Breach::TakenBack),
        (Bug::TakeIsNotReserved, slow(NewBoot, [1, 1, 1, 0, 3]), Breach::TakenBack),
        (Bug::ReservationNamesTheConsole, slow(NewBoot, [1, 1, 0, 0, 5]), Breach::FailedTake),
        (Bug::TakeIsConfirmedUnsaved, slow(NewBoot, [1, 0, 0, 0, 2]), Breach::UnsavedTake),
        (Bug::TermsAreUnique, with_a_term_twice(), Breach::WrongVictim),
        (Bug::ReleaseIsConfirmedUnsaved, slow(NewBoot, [1, 1, 1, 0, 4]), Breach::TakenBack),
        (Bug::AnyDiskIsBelieved, model(Empty, [1, 1, 0, 0, 2]), Breach::TakenBack),
        (Bug::ReplayIsBelieved, model(Empty, [1, 1, 0, 0, 3]), Breach::TakenBack),
        (Bug::AllTermsAreOrdered, with_a_wrong_clock(), Breach::TakenBack),
        (
            Bug::ConfirmedBeforeTermIsSaved,
            with_saved_terms(Empty, [1, 1, 1, 0, 4]),
            Breach::TakenBack,
        ),
        (Bug::SavedTermIsIgnored, with_saved_terms(Empty, [1, 1, 1, 0, 4]), Breach::TakenBack),
        (Bug::ForgetfulConsoleIsHeard, model(Old, [1, 1, 1, 0, 4]), Breach::TakenBack),
    ];
    for (bug, model, breach) in bugs {
        let found = check(Handover { bug: Some(bug), ..model });
        // A console that has lost the crane to an old one is also refused, and either may be seen first.
        let same = |it| if it == Breach::LaterRefused { Breach::TakenBack } else { it };
        assert_eq!(found.as_ref().map(|found| same(found.0)), Some(breach), "{bug:?}: {found:?}");
    }
}
