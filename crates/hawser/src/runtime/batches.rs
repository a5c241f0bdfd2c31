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

/// Why a try has failed.
pub trait Failure: Send {
    /// Whether the command may have had its effect all the same.
    fn may_have_acted(&self) -> bool;
}

/// One crane's part of a command.
struct Task<'a, E> {
    name: &'a str,
    tries: u32,
    /// The failure of an earlier try that may have acted. Only a success may hide it.
    doubt: Option<E>,
}

/// Gives each crane's outcome to `report`, as soon as it is known. `command` may leave cranes out.
/// Once it fails as a whole, so do all the cranes that still wait, each with its `failure`.
pub fn run<E: Failure, F: Send>(
    cranes: &[&str],
    command: impl Fn(&[&str]) -> Result<Vec<Outcome<E>>, F> + Sync,
    failure: impl Fn(&str, &F) -> E,
    mut report: impl FnMut(Outcome<E>),
) {
    let tries = if cranes.len() > BATCH { TRIES } else { 1 };
    let mut waiting =
        VecDeque::from_iter(cranes.iter().map(|&name| Task { name, tries, doubt: None }));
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
                    let outcomes = command(&Vec::from_iter(batch.iter().map(|it| it.name)));
                    end.send((batch, outcomes)).ok();
                });
                (running, began, period) = (running + 1, Instant::now(), NEXT_AFTER);
                continue;
            };
            running -= 1;
            if running == 0 {
                period = period.min(began.elapsed() * 2);
            }
            match outcomes {
                Ok(outcomes) => settle(batch, outcomes, &mut waiting, &mut report),
                Err(error) => {
                    for Task { name, doubt, .. } in batch.into_iter().chain(waiting.drain(..)) {
                        report((name.to_owned(), doubt.or_else(|| Some(failure(name, &error)))));
                    }
                }
            }
        }
    });
}

/// Reports each crane of a batch, or has it wait for its next try.
fn settle<'a, E: Failure>(
    batch: Vec<Task<'a, E>>,
    mut outcomes: Vec<Outcome<E>>,
    waiting: &mut VecDeque<Task<'a, E>>,
    mut report: impl FnMut(Outcome<E>),
) {
    for Task { name, tries, doubt } in batch {
        let outcome = outcomes.iter().position(|it| it.0 == name).map(|it| outcomes.remove(it).1);
        match outcome {
            Some(Some(error)) if tries > 1 => {
                let doubt = doubt.or(Some(error).filter(E::may_have_acted));
                waiting.push_back(Task { name, tries: tries - 1, doubt });
            }
            Some(Some(error)) => report((name.to_owned(), doubt.or(Some(error)))),
            Some(None) => report((name.to_owned(), None)),
            None => doubt.into_iter().for_each(|it| report((name.to_owned(), Some(it)))),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io;
    use std::sync::Barrier;

    use parking_lot::Mutex;

    use super::*;

    const UNCONFIRMED: &str = "unconfirmed";

    impl Failure for String {
        fn may_have_acted(&self) -> bool {
            self == UNCONFIRMED
        }
    }

    fn failure(_: &str, error: &io::Error) -> String {
        error.to_string()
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

    #[test]
    fn only_a_success_hides_a_try_that_may_have_acted() {
        let names = Vec::from_iter((0..=BATCH).map(|it| it.to_string()));
        for (tries, wanted) in [
            ([UNCONFIRMED, "refused", "refused"], Some(UNCONFIRMED)),
            (["refused", UNCONFIRMED, "refused"], Some(UNCONFIRMED)),
            ([UNCONFIRMED, "left out", ""], Some(UNCONFIRMED)),
            ([UNCONFIRMED, "no endpoint", ""], Some(UNCONFIRMED)),
            ([UNCONFIRMED, "done", ""], None),
            (["refused"; 3], Some("refused")),
        ] {
            let (tries, mut outcomes) = (Mutex::new(tries.into_iter()), Vec::new());
            let command = |batch: &[&str]| {
                let next = batch.contains(&"0").then(|| tries.lock().next().unwrap());
                match next.unwrap_or("left out") {
                    "left out" => Ok(Vec::new()),
                    "no endpoint" => Err(io::ErrorKind::NotFound.into()),
                    word => Ok(vec![("0".to_owned(), (word != "done").then(|| word.to_owned()))]),
                }
            };
            let names = Vec::from_iter(names.iter().map(String::as_str));
            run(&names, command, failure, |it| outcomes.push(it));
            outcomes.retain(|it| it.0 == "0");
            assert_eq!(outcomes, [("0".to_owned(), wanted.map(str::to_owned))]);
        }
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
            Ok(batch.iter().map(|&it| (it.to_owned(), Some(UNCONFIRMED.into()))).collect())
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
