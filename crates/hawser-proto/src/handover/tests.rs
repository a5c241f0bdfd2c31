//! Terms never run out.

use hawser_wire::Console;
use hawser_wire::format::handshake::{Intent, Request, Term};

use super::{Arbiter, ControlRecord, Grounds, Standing};

const TODAY: Term = Term(1_800_000_000);

fn ask(arbiter: &mut Arbiter, number: u8, (intent, term): (Intent, Term), clock: Term) -> bool {
    // Here the term stands for the challenge, so that a term which does not rise shows.
    let is_fresh = arbiter.is_waiting() || term == arbiter.control().term;
    let (console, request) = (Console::new(number).unwrap(), Request { intent, term });
    arbiter.hear(request, clock);
    let granted =
        arbiter.judge(console, request, Grounds { clock, controller_is_silent: false, is_fresh });
    granted.map(|term| arbiter.accept(console, term)).is_some()
}

#[test]
fn of_two_takes_at_once_one_fails_whatever_term_a_clock_a_console_or_the_disk_has_brought() {
    for high in [u32::MAX, u32::MAX - 1, 1 << 31, (1 << 31) - 1].map(Term) {
        let [mut clock, mut refused, mut resumed] =
            [true, true, false].map(|is_listed| Arbiter::new(is_listed, ControlRecord::default()));
        assert!(ask(&mut clock, 0, (Intent::Take, Term::NONE), high));
        assert!(ask(&mut refused, 0, (Intent::Take, Term::NONE), TODAY));
        assert!(!ask(&mut refused, 2, (Intent::Resume, high), TODAY));
        assert!(ask(&mut resumed, 0, (Intent::Resume, high), TODAY));
        let standing = Standing::Held(Console::FIRST);
        let record = ControlRecord { term: high, standing, ..ControlRecord::default() };
        for mut arbiter in [clock, refused, resumed, Arbiter::new(true, record)] {
            for winner in [1, 2, 1] {
                let seen = arbiter.control().term;
                assert!(ask(&mut arbiter, winner, (Intent::Take, seen), TODAY));
                assert!(!ask(&mut arbiter, 0, (Intent::Take, seen), TODAY), "{high:?}");
                assert!(arbiter.control().term.is_after(seen));
            }
        }
    }
}
