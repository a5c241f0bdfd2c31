//! The judge itself: it accepts each true story, and rejects the same with one lie.

use hawser_wire::{Time, TimeDelta};

use super::judge::Outcome::{Done, Failed, Refused, Unknown};
use super::judge::{Judge, Outcome, Sight};
use super::port::{Command, Drives, drive};
use super::stories::for_desk;

#[derive(Clone, Copy, Debug)]
enum Step {
    Give(Command),
    Answer(usize, Outcome),
    /// The drives whose commands arrive, and those whose earlier commands still can.
    See(Drives, Drives),
}

use Step::{Answer, Give, See};

/// The first desk drives at the start.
fn breach(story: &[Step]) -> Option<&'static str> {
    let (hosts, mut now) = ([Some(0), None], Time::default());
    let mut judge = Judge::new(hosts);
    for step in
        [Give(Command::control(0, 0)), See(drive(0, 0), 0), Answer(0, Done)].iter().chain(story)
    {
        now += TimeDelta::from_secs(1);
        match *step {
            Give(command) => _ = judge.give(command, now.into()),
            Answer(place, outcome) => judge.answer(place, 0, outcome),
            See(drives, trails) => judge.look(Sight { drives, trails, hosts }, Drives::MAX),
        }
    }
    judge.breach
}

#[test]
fn the_judge_rejects_each_kind_of_lie() {
    let (first, second, nobody) = (See(drive(0, 0), 0), See(drive(1, 0), 0), See(0, 0));
    let [release, repeat, other] =
        [for_desk(0, None), Command::control(0, 0), Command::control(1, 0)].map(Give);
    let (trails, both) = (See(0, drive(0, 0)), See(drive(0, 0) | drive(1, 0), 0));
    let (done, unknown) = (Answer(0, Done), Answer(0, Unknown));
    // Each has a true and a false ending.
    let stories: [(&[Step], &[Step], &[Step]); 11] = [
        (&[other], &[second], &[both]),
        (&[other], &[second, done], &[done]),
        (&[other, nobody], &[unknown], &[Answer(0, Refused)]),
        (&[other, Answer(0, Refused)], &[first], &[second]),
        (&[other, nobody, Answer(0, Failed)], &[first], &[second]),
        (&[other, second, unknown], &[second], &[first]),
        (&[release, trails], &[nobody, done], &[done]),
        (&[release, nobody, done], &[repeat, first], &[first]),
        (&[release, unknown], &[nobody], &[repeat, Answer(1, Done), nobody]),
        (&[other, repeat, Answer(1, Done)], &[Answer(0, Refused)], &[second]),
        (&[repeat, unknown], &[first], &[nobody]),
    ];
    for (start, truth, lie) in stories {
        assert_eq!(breach(&[start, truth].concat()), None, "{start:?} {truth:?}");
        assert_ne!(breach(&[start, lie].concat()), None, "{start:?} {lie:?}");
    }
}
