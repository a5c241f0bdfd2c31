//! What the scenario does to one stream's hosts, in order.

use crate::scenario::{Action, Change, End, Incident, Process, Scenario};
use crate::time::Nanos;

/// Something that befalls a host.
#[derive(Clone, Copy, Debug)]
pub(super) enum Happening {
    End(End, Change),
    Relay { path: usize, relay: usize, change: Change },
    StepClock { end: End, by: i64 },
    ChangeAddress { end: End, path: usize },
}

/// The happenings of `stream` with their times, the last first.
pub(super) fn agenda(
    scenario: &Scenario,
    incidents: &[Incident],
    stream: usize,
) -> Vec<(Nanos, Happening)> {
    let mut agenda = Vec::new();
    for &Incident { at, process, change } in incidents {
        match process {
            Process::End { stream: other, .. } if other != stream => {}
            Process::End { end, .. } => agenda.push((at, Happening::End(end, change))),
            Process::Relay { path, relay } => {
                agenda.push((at, Happening::Relay { path, relay, change }))
            }
        }
    }
    for fault in &scenario.faults {
        let spells = scenario.spells(fault).iter();
        match fault.action {
            Action::StepClock { end, stream: named, by_ms } if named == stream => {
                let step =
                    |at, by_ms: f64| (at, Happening::StepClock { end, by: (by_ms * 1e6) as i64 });
                agenda.extend(
                    spells.flat_map(|spell| [step(spell.start, by_ms), step(spell.end, -by_ms)]),
                );
            }
            Action::ChangeAddress { end, stream: named, ref path } if named == stream => {
                let path = scenario.path_index(path).expect("the scenario was checked");
                agenda.extend(
                    spells.map(|spell| (spell.start, Happening::ChangeAddress { end, path })),
                );
            }
            _ => {}
        }
    }
    agenda.sort_by_key(|(at, _)| *at);
    agenda.reverse();
    agenda
}
