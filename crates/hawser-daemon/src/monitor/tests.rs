//! The history, on made-up snapshots in made-up time.

use hawser::stats::{ClockSettings, Handover, ProtocolStats, StreamSnapshot};
use hawser_proto::{Epoch, Obstacle, ReceiverPathStats, ReceiverStats, StreamId, Time, TimeDelta};

use super::history::History;
use super::{EndpointStatus, PathState};
use crate::diagnosis::Fault;

fn at(seconds: u64) -> Time {
    Time::default() + TimeDelta::from_secs(seconds)
}

/// A healthy receiver with three paths, and then whatever `change` does to it.
fn receiver(name: &str, change: impl FnOnce(&mut ReceiverStats)) -> StreamSnapshot {
    let paths = vec![ReceiverPathStats { heard: true, ..Default::default() }; 3];
    let mut stats =
        ReceiverStats { epoch: Some(Epoch(1)), link_up: true, paths, ..Default::default() };
    change(&mut stats);
    StreamSnapshot {
        name: name.to_owned(),
        id: StreamId(1),
        opened: at(0),
        tokens_expire: None,
        paths: ["fibre", "5g", "microwave"].map(String::from).into(),
        clock: ClockSettings {
            deadline: TimeDelta::from_millis(60),
            has_min_delays: true,
            clock_error: None,
        },
        protocol: ProtocolStats::Receiver(stats),
        handover: Handover::default(),
    }
}

fn names(endpoint: &EndpointStatus) -> Vec<&str> {
    endpoint.streams.iter().map(|stream| &*stream.name).collect()
}

#[test]
fn totals_never_fall_though_streams_come_and_go() {
    let mut history = History::default();
    let having = |name, received| receiver(name, |it| it.received = received);
    let mut total = |now, streams: &[_]| history.update(at(now), streams).messages.received;
    assert_eq!(total(1, &[having("a", 100), having("b", 10)]), 110);
    assert_eq!(total(2, &[having("b", 20)]), 120);
    let successor = StreamSnapshot { opened: at(2), ..having("b", 5) };
    assert_eq!(total(3, &[successor]), 125);
}

#[test]
fn a_straggler_takes_back_a_loss_without_a_counter_falling() {
    let mut history = History::default();
    let shown = [5, 3, 6].map(|missing| {
        let stream = receiver("a", |it| it.paths[0].missing = missing);
        history.update(at(1), &[stream]).paths[0].figures.counts.missing
    });
    assert_eq!(shown, [5, 5, 6]);
}

#[test]
fn a_miss_is_remembered_for_a_minute_however_often_one_looks() {
    for step in [1, 5] {
        let mut history = History::default();
        let mut troubled = |now: u64| {
            let stream = receiver("a", |it| {
                (it.received, it.lost) = (2_000 * now, if now >= 100 { 500 } else { 0 });
            });
            history.update(at(now), &[stream]).streams[0].troubles == [Fault::DeadlineMissed]
        };
        let times: Vec<_> = (0..300).step_by(step).filter(|&now| troubled(now)).collect();
        assert_eq!(times, Vec::from_iter((100..160).step_by(step)));
    }
}

#[test]
fn a_message_that_the_application_got_late_is_a_miss_too() {
    let mut stream = receiver("a", |it| it.received = 1_000);
    stream.handover = Handover { lost: 3, late: 2, ..Handover::default() };
    assert_eq!(History::default().update(at(1), &[stream]).streams[0].miss_ratio, 0.005);
}

#[test]
fn recent_figures_forget_the_past() {
    let mut history = History::default();
    let mut look = |now, (arrived, missing, bursts)| {
        let stream = receiver("a", |it| {
            let path = &mut it.paths[1];
            (path.arrived, path.missing, path.bursts) = (arrived, missing, bursts);
            path.bytes = arrived * 1_000;
        });
        let figures = history.update(at(now), &[stream]).paths.remove(1).figures;
        (figures.loss, figures.burst, figures.bits_per_s)
    };
    assert_eq!(look(5, (500, 500, 1)), (Some(0.5), Some(500.0), 800_000.0));
    assert_eq!(look(10, (1_460, 540, 3)), (Some(0.04), Some(20.0), 1_536_000.0));
}

#[test]
fn streams_are_told_worst_first_and_one_trouble_does_not_hide_another() {
    let mut streams = vec![
        receiver("well", |_| {}),
        receiver("cut", |it| it.paths[0].heard = false),
        receiver("lied-to", |it| it.paths[0].quarantined = true),
        receiver("boastful", |it| it.clock_claim_dropped = true),
        receiver("last-path", |it| (it.paths[0].heard, it.paths[1].heard) = (false, false)),
        receiver("lossy", |it| (it.received, it.lost) = (990, 10)),
        receiver("lossier", |it| (it.received, it.lost) = (900, 100)),
    ];
    streams.extend(["off-1", "off-2", "off-3"].map(|name| receiver(name, |it| it.link_up = false)));
    let mut endpoint = History::default().update(at(1), &streams);
    let order = "off-1 off-2 off-3 lossier lossy last-path boastful cut lied-to well";
    assert_eq!(names(&endpoint).join(" "), order);
    assert_eq!(Fault::OF_STREAMS.map(|trouble| endpoint.troubled(trouble)), [3, 0, 2, 1, 1, 3]);
    assert_eq!(
        PathState::ALL.map(|it| endpoint.paths[0].states.get(&it).copied()),
        [Some(4), Some(2), None, Some(1)]
    );

    endpoint.keep_worst(6);
    assert_eq!(names(&endpoint).join(" "), "off-1 off-2 lossier last-path boastful cut");
}

#[test]
fn paths_with_names_of_their_own_are_not_summarised_without_end() {
    let stream = |number| {
        let stream = receiver(&format!("crane-{number}"), |it| it.paths[0].bytes = 1);
        let paths = stream.paths.iter().map(|path| format!("{path}-{number}")).collect();
        StreamSnapshot { paths, ..stream }
    };
    let endpoint = History::default().update(at(1), &Vec::from_iter((0..4_000).map(stream)));
    assert_eq!(endpoint.paths.len(), 33);
    assert_eq!(endpoint.paths.iter().map(|path| path.figures.counts.bytes).sum::<u64>(), 4_000);
}

#[test]
fn an_obstacle_gives_one_diagnosis_however_many_streams_have_it() {
    let stream = |number| {
        receiver(&format!("crane-{number}"), |it| {
            it.paths[0].obstacle = (number > 0).then_some(Obstacle::NoRelay);
            it.paths[2].obstacle = (number > 9).then_some(Obstacle::NoRelay);
        })
    };
    let endpoint = History::default().update(at(1), &Vec::from_iter((0..4_000).map(stream)));
    let [diagnosis] = &endpoint.diagnoses[..] else { panic!("{:?}", endpoint.diagnoses) };
    let start = "the receiver of crane-1 and 3998 more, on fibre, microwave: no relay answers";
    assert!(diagnosis.message.starts_with(start), "{}", diagnosis.message);
}
