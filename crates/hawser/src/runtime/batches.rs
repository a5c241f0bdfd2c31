//! Gives a command for many cranes in batches, so that their handshakes do not hold each other up.

use std::collections::VecDeque;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

/// A batch ends within a few round trips. The next one waits as long again, so that running streams keep half of
/// whatever host is short of time.
pub const BATCH: usize = super::RUSH_FROM;
/// A crane that is away holds its batch up for a second or more. So the next one begins after this time at the latest, while
/// no more than so many are under way.
const NEXT_AFTER: Duration = Duration::from_millis(200);
const MAX_BATCHES: usize = 8;
/// How often a crane is tried. In a command of one batch that is once, so that it ends within three seconds.
const TRIES: u32 = 3;

/// A crane's name, and its error.
pub type Outcome<E> = (String, Option<E>);

/// Gives each crane's last outcome to `report`, as soon as it is known. `command` may leave cranes out.
/// Once it fails as a whole, so do all the cranes that still wait, each with its `failure`.
pub fn run<E: Send, F: Send>(
    cranes: &[&str],
    command: impl Fn(&[&str]) -> Result<Vec<Outcome<E>>, F> + Sync,
    failure: impl Fn(&str, &F) -> Outcome<E>,
    mut report: impl FnMut(Outcome<E>),
) {
    let tries = if cranes.len() > BATCH { TRIES } else { 1 };
    let mut waiting = VecDeque::from_iter(cranes.iter().map(|&name| (name, tries)));
    let (end, ended) = mpsc::channel();
    let (mut running, mut began, mut period) = (0, Instant::now(), Duration::ZERO);
    thread::scope(|scope| {
        while running > 0 || !waiting.is_empty() {
            let may_begin = running < MAX_BATCHES && !waiting.is_empty();
            let wait = if may_begin { began + period - Instant::now() } else { Duration::MAX };
            let Ok((batch, outcomes)) = ended.recv_timeout(wait) else {
                let batch = Vec::from_iter(waiting.drain(..waiting.len().min(BATCH)));
                let (end, command) = (&end, &command);
                scope.spawn(move || {
                    let outcomes = command(&Vec::from_iter(batch.iter().map(|it| it.0)));
                    end.send((batch, outcomes))
                });
                (running, began, period) = (running + 1, Instant::now(), NEXT_AFTER);
                continue;
            };
            running -= 1;
            if running == 0 {
                period = period.min(began.elapsed() * 2);
            }
            let outcomes = outcomes.unwrap_or_else(|error| {
                for (name, _) in batch.iter().copied().chain(waiting.drain(..)) {
                    report(failure(name, &error));
                }
                Vec::new()
            });
            for outcome in outcomes {
                match batch.iter().find(|it| it.0 == outcome.0 && outcome.1.is_some()) {
                    Some(&(name, tries @ 2..)) => waiting.push_back((name, tries - 1)),
                    _ => report(outcome),
                }
            }
        }
    });
}

#[cfg(test)]
mod tests {
    use std::io;
    use std::sync::Barrier;

    use parking_lot::Mutex;

    use super::*;

    fn failure(name: &str, error: &io::Error) -> Outcome<String> {
        (name.to_owned(), Some(error.to_string()))
    }

    /// Returns the batches, and the cranes that failed. `fails` gets a crane's number, and how often it was tried before.
    fn play(
        count: usize,
        fails: impl Fn(usize, usize) -> io::Result<bool> + Sync,
    ) -> (Vec<Vec<String>>, Vec<String>) {
        let names = Vec::from_iter((0..count).map(|number| number.to_string()));
        let (batches, mut outcomes) = (Mutex::new(Vec::<Vec<String>>::new()), Vec::new());
        let outcome = |&name: &&str| {
            let tries = batches.lock().iter().flatten().filter(|it| *it == name).count();
            Ok((name.to_owned(), fails(name.parse().unwrap(), tries - 1)?.then(String::new)))
        };
        let command = |batch: &[&str]| {
            batches.lock().push(batch.iter().map(|&name| name.to_owned()).collect());
            batch.iter().map(outcome).collect()
        };
        run(&Vec::from_iter(names.iter().map(String::as_str)), command, failure, |it| {
            outcomes.push(it)
        });
        assert_eq!(outcomes.len(), count);
        (batches.into_inner(), outcomes.into_iter().filter_map(|it| it.1.map(|_| it.0)).collect())
    }

    #[test]
    fn a_large_command_tries_again_and_a_small_one_does_not() {
        let fails = |crane, tried| Ok(crane == 3 || (crane == 5 && tried < 2));
        let (batches, failed) = play(100, fails);
        assert_eq!((batches.concat().len(), failed), (104, vec!["3".into()]));
        assert!(batches.iter().all(|batch| batch.len() <= BATCH));
        assert_eq!(play(BATCH, fails).1, ["3", "5"]);
    }

    /// No batch ends before all have begun.
    #[test]
    fn cranes_that_are_away_do_not_hold_up_the_next_batch() {
        let all = Barrier::new(3);
        let waits = |crane: usize, _| {
            if crane.is_multiple_of(BATCH) {
                all.wait();
            }
            Ok(false)
        };
        assert_eq!(play(3 * BATCH, waits).0.len(), 3);
    }

    #[test]
    fn an_endpoint_that_does_not_answer_is_given_no_more() {
        let (batches, failed) = play(1_000, |_, _| Err(io::ErrorKind::TimedOut.into()));
        assert!(batches.len() <= MAX_BATCHES && failed.len() == 1_000);
    }

    /// Each try of a crane that is off takes a second. A busy machine only makes the command longer.
    #[test]
    fn many_cranes_that_are_off_fail_as_soon_as_a_few() {
        let (names, one_try) =
            (Vec::from_iter((0..6 * BATCH).map(|it| it.to_string())), Duration::from_secs(1));
        let command = |batch: &[&str]| {
            thread::sleep(one_try);
            Ok(batch.iter().map(|it| failure(it, &io::ErrorKind::TimedOut.into())).collect())
        };
        let (began, mut failed) = (Instant::now(), 0);
        run(&Vec::from_iter(names.iter().map(String::as_str)), command, failure, |_| failed += 1);
        let took = began.elapsed();
        assert_eq!(failed, names.len());
        hawser_testkit::known_bug("Z39", "the command took", || {
            assert!(took < one_try * (TRIES + 1), "the command took {took:?}");
        });
    }
}
