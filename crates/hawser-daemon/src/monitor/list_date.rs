//! When a command began, by the clock of the endpoint that it is for.
//!
//! Each list has that clock's time. The date is that time less all that has passed here since the first request, so it is
//! never too late. It is too early by the time for which the answer was under way, which includes any stall of either side.

use hawser_proto::{Time, TimeDelta};

/// After a slower answer, a take could seem older than its crane's start or release.
const PROMPT: TimeDelta = TimeDelta::from_millis(5);
const MOST_FURTHER_REQUESTS: usize = 3;

/// Call it as soon as a list that was `asked_at` has come with `made_at`. After a slow answer it asks `again`, for as long as
/// its `patience` lasts.
pub(super) fn date(
    (asked_at, made_at): (Time, u64),
    patience: TimeDelta,
    now: impl Fn() -> Time,
    mut again: impl FnMut() -> Option<u64>,
) -> u64 {
    let (mut last_asked_at, mut read_at) = (asked_at, now());
    let mut date = made_at.saturating_sub((read_at - asked_at).as_nanos());
    for _ in 0..MOST_FURTHER_REQUESTS {
        let is_worth_it = read_at - last_asked_at > PROMPT && read_at - asked_at < patience;
        let Some(made_at) = is_worth_it.then(&mut again).flatten() else { break };
        last_asked_at = std::mem::replace(&mut read_at, now());
        date = date.max(made_at.saturating_sub((read_at - asked_at).as_nanos()));
    }
    date
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    const MS: TimeDelta = TimeDelta::from_millis(1);
    /// The endpoint's clock when the command begins.
    const BEGAN: u64 = 1 << 50;

    /// Each request takes so many milliseconds there and back. Returns how early the date is, and the requests that were made.
    fn play(requests: &[[u64; 2]], patience: u64) -> (TimeDelta, usize) {
        let (clock, mut left) = (Cell::new(Time::default()), requests.iter());
        let mut ask = || {
            let &[there, back] = left.next()?;
            let made_at = clock.get() + MS * there;
            clock.set(made_at + MS * back);
            Some(BEGAN + made_at.as_nanos())
        };
        let first = (Time::default(), ask().unwrap());
        let date = date(first, MS * patience, || clock.get(), ask);
        assert!(date <= BEGAN, "an old command could undo a later one");
        (TimeDelta::from_nanos(BEGAN - date), requests.len() - left.len())
    }

    #[test]
    fn a_stall_of_either_side_does_not_change_the_date() {
        for stalled in [[1, 300], [300, 1], [150, 150]] {
            for stalls in 0..=MOST_FURTHER_REQUESTS {
                let requests = [vec![stalled; stalls], vec![[1, 1]; 4]].concat();
                assert_eq!(play(&requests, 2_000), (MS, stalls + 1));
            }
        }
    }

    #[test]
    fn further_requests_are_bounded_and_may_fail() {
        assert_eq!(play(&[[20, 20]; 9], 2_000), (MS * 20, 1 + MOST_FURTHER_REQUESTS));
        assert_eq!(play(&[[500, 100]; 9], 500), (MS * 100, 1));
        assert_eq!(play(&[[1, 50], [1, 300]], 2_000), (MS * 50, 2));
    }
}
