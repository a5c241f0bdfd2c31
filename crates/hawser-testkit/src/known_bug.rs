//! Expected failures: a test that shows an open bug runs with all the others.

use std::any::Any;
use std::panic::{AssertUnwindSafe, catch_unwind};

/// Runs `test`, which asserts the right behaviour and fails because `bug` is still open.
///
/// The failure's message must contain `words`, so that another failure is not taken for the bug.
/// Whoever fixes the bug removes this call. If the bug spoils a figure, or shows on some seeds only,
/// [mark that figure](crate::seeds::Figure::open_bug) instead.
///
/// # Panics
///
/// If `test` passes, or fails for another reason.
#[track_caller]
pub fn known_bug(bug: &str, words: &str, test: impl FnOnce()) {
    let Err(failure) = catch_unwind(AssertUnwindSafe(test)) else {
        panic!("the test of {bug} passes now; remove `known_bug` and the known issue");
    };
    let message = message(&*failure);
    assert!(message.contains(words), "the test of {bug} fails for another reason: {message}");
}

pub(crate) fn message(panic: &(dyn Any + Send)) -> &str {
    let formatted = panic.downcast_ref::<String>().map(String::as_str);
    formatted.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::known_bug;

    #[test]
    fn the_expected_failure_passes() {
        known_bug("Z1", "late", || panic!("late"));
        known_bug("Z1", "late", || assert_eq!(1, 2, "late"));
    }

    #[test]
    #[should_panic(expected = "passes now")]
    fn a_fixed_bug_fails() {
        known_bug("Z1", "late", || {});
    }

    #[test]
    #[should_panic(expected = "another reason")]
    fn another_failure_fails() {
        known_bug("Z1", "late", || panic!("wrong bytes"));
    }
}
