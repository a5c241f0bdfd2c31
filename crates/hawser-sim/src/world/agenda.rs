//! What the scenario's faults do to the hosts of a world, in order. Links play their own faults.

use std::ops::Range;

use crate::scenario::{Action, Change, End, Incident, Process, Scenario};
use crate::time::Nanos;

/// One thing that a fault does to a host. Streams are numbered from the world's first.
#[derive(Clone, Copy, Debug)]
pub(super) enum Step {
    End {
        stream: usize,
        end: End,
        change: Change,
    },
    Relay {
        path: usize,
        relay: usize,
        change: Change,
    },
    /// A relay starts the lie of the fault with this index, or with `None` stops it.
    Lie {
        path: usize,
        relay: usize,
        fault: Option<usize>,
    },
    Clock {
        stream: usize,
        end: End,
        by: i64,
    },
    Address {
        stream: usize,
        end: End,
        path: usize,
    },
    /// The stream's rival with this number, counted from 1 in the order of the file.
    Rival {
        stream: usize,
        end: End,
        number: usize,
        change: Change,
    },
}

/// The steps that concern `streams`, with their scenario times, the last first.
pub(super) fn agenda(scenario: &Scenario, streams: Range<usize>) -> Vec<(Nanos, Step)> {
    let mut agenda = Vec::new();
    for Incident { at, process, change } in scenario.incidents() {
        match process {
            Process::End { stream, end } if streams.contains(&stream) => {
                agenda.push((at, Step::End { stream: stream - streams.start, end, change }));
            }
            Process::End { .. } => {}
            Process::Relay { path, relay } => {
                agenda.push((at, Step::Relay { path, relay, change }));
            }
        }
    }
    let mut rivals = vec![0; streams.len()];
    for (index, fault) in scenario.faults.iter().enumerate() {
        if let Action::Lie { ref path, relay, .. } = fault.action {
            let path = scenario.path_index(path).expect("the scenario was checked");
            let step = |fault| Step::Lie { path, relay, fault };
            for active in scenario.active_times(fault).iter() {
                agenda.extend([(active.start, step(Some(index))), (active.end, step(None))]);
            }
        }
        let Some(stream) = fault.action.stream().filter(|it| streams.contains(it)) else {
            continue;
        };
        let stream = stream - streams.start;
        rivals[stream] += usize::from(matches!(fault.action, Action::Rival { .. }));
        for active in scenario.active_times(fault).iter() {
            match fault.action {
                Action::StepClock { end, by_ms, .. } => {
                    let step = |by| Step::Clock { stream, end, by };
                    let by = (by_ms * 1e6) as i64;
                    agenda.extend([(active.start, step(by)), (active.end, step(-by))]);
                }
                Action::ChangeAddress { end, ref path, .. } => {
                    let path = scenario.path_index(path).expect("the scenario was checked");
                    agenda.push((active.start, Step::Address { stream, end, path }));
                }
                Action::Rival { end, .. } => {
                    let step = |change| Step::Rival { stream, end, number: rivals[stream], change };
                    agenda.push((active.start, step(Change::Restart)));
                    agenda.extend(fault.for_s.map(|_| (active.end, step(Change::Kill))));
                }
                _ => {}
            }
        }
    }
    agenda.sort_by_key(|(at, _)| *at);
    agenda.reverse();
    agenda
}
