//! When a crane could not be served. These are the checker's only excuses.

use crate::limits::{LOSS_REPORT, RESUME, RESUME_CENTRE, SLOWEST_PATH};
use crate::plan::{Case, Node, Way};
use crate::record::{Record, Span};
use crate::sys::{MS, SIGKILL};

#[derive(Clone, Copy, PartialEq)]
pub enum Cause {
    /// Of an end, or a hand-over.
    Restart,
    /// Of an end.
    Pause,
    /// Each path is cut, or has a relay that is dead or stopped.
    Blackout,
}

#[derive(Clone, Copy)]
pub struct Outage {
    pub from: u64,
    pub until: u64,
    pub cause: Cause,
    /// The time that the promises give for resuming afterwards.
    pub allowed: u64,
}

pub struct Outages {
    /// The faults of the script, by their start.
    pub planned: Vec<Outage>,
    /// For each path, when it was cut or a relay of its pool was out.
    pub path_out: Vec<Vec<Span>>,
    /// For each way, when each path was out or in a long burst of its own loss.
    pub dark: [Vec<Span>; 2],
    /// The same, with a burst in either direction.
    pub dark_either_way: Vec<Span>,
}

pub fn merge(mut spans: Vec<Span>) -> Vec<Span> {
    spans.sort();
    let mut merged: Vec<Span> = Vec::new();
    for span in spans {
        match merged.last_mut() {
            Some(last) if span.0 <= last.1 => last.1 = last.1.max(span.1),
            _ => merged.push(span),
        }
    }
    merged
}

pub fn overlap(spans: &[Span], with: Span) -> u64 {
    spans.iter().map(|span| span.1.min(with.1).saturating_sub(span.0.max(with.0))).sum()
}

pub fn holds(spans: &[Span], time: u64) -> bool {
    spans.iter().any(|span| (span.0..span.1).contains(&time))
}

fn common(all: impl Iterator<Item = Vec<Span>>) -> Vec<Span> {
    let both = |a: Vec<Span>, b: Vec<Span>| {
        a.iter()
            .flat_map(|a| b.iter().map(|b| (a.0.max(b.0), a.1.min(b.1))))
            .filter(|span| span.0 < span.1)
            .collect()
    };
    all.map(merge).reduce(both).unwrap()
}

impl Outages {
    pub fn new(case: &Case, record: &Record, crane: usize) -> Self {
        let (mut planned, mut path_out) = (Vec::new(), vec![Vec::new(); case.paths.len()]);
        for cut in case.cuts.iter().filter(|cut| cut.near || cut.cranes.contains(&crane)) {
            path_out[cut.path].push((record.start + cut.from * MS, record.start + cut.until * MS));
        }
        for (i, life) in record.lives.iter().enumerate() {
            let back = record.lives[i + 1..]
                .iter()
                .find(|next| next.node == life.node)
                .map_or(record.shutdown, |next| next.started);
            let ended = life.signalled.filter(|(at, _)| *at < record.shutdown);
            match life.node {
                Node::Relay(path, _) => {
                    path_out[path].extend(
                        ended.filter(|(_, signal)| *signal == SIGKILL).map(|(at, _)| (at, back)),
                    );
                    path_out[path].extend(&life.pauses);
                }
                node if !case.ends(crane).contains(&node) => {}
                node => {
                    let allowed =
                        if matches!(node, Node::Crane(_)) { RESUME } else { RESUME_CENTRE };
                    planned.extend(ended.map(|(from, _)| Outage {
                        from,
                        until: back,
                        cause: Cause::Restart,
                        allowed,
                    }));
                    planned.extend(life.pauses.iter().map(|&(from, until)| Outage {
                        from,
                        until,
                        cause: Cause::Pause,
                        allowed: RESUME,
                    }));
                }
            }
        }
        planned.extend(record.takes.iter().map(|&(_, (from, until))| Outage {
            from,
            until,
            cause: Cause::Restart,
            allowed: RESUME,
        }));
        let blackouts = common(path_out.iter().cloned());
        planned.extend(blackouts.iter().map(|&(from, until)| Outage {
            from,
            until,
            cause: Cause::Blackout,
            allowed: RESUME,
        }));
        planned.sort_by_key(|outage| outage.from);

        let dark = |ways: &[Way], rejoining: u64| {
            common(path_out.iter().enumerate().map(|(path, out)| {
                let lanes = record.wire.lanes.iter().filter(|lane| {
                    lane.crane == crane && lane.path == path && ways.contains(&lane.way)
                });
                lanes
                    .flat_map(|lane| lane.bursts.clone())
                    .chain(out.iter().map(|span| (span.0, span.1 + rejoining)))
                    .collect()
            }))
        };
        let dark_either_way = dark(&[Way::ToCrane, Way::ToCentre], 0);
        let dark = [dark(&[Way::ToCrane], RESUME), dark(&[Way::ToCentre], RESUME)];
        Self { planned, path_out, dark, dark_either_way }
    }

    /// The times in which a loss need not be reported, each with the time that it then takes to do so.
    pub fn silences(&self, way: Way) -> Vec<Span> {
        let short = LOSS_REPORT + SLOWEST_PATH;
        let planned = self.planned.iter().map(|outage| {
            let brief_pause = outage.cause == Cause::Pause && outage.until - outage.from < RESUME;
            (outage.from, outage.until + if brief_pause { short } else { outage.allowed })
        });
        merge(
            planned
                .chain(self.dark[way as usize].iter().map(|span| (span.0, span.1 + short)))
                .collect(),
        )
    }

    /// Those of the silences that hold a restart.
    pub fn restarts(&self, way: Way) -> Vec<Span> {
        let restart_in = |span: &Span| {
            self.planned
                .iter()
                .any(|outage| outage.cause == Cause::Restart && holds(&[*span], outage.from))
        };
        self.silences(way).into_iter().filter(restart_in).collect()
    }

    /// Whether a restart has begun in this span.
    pub fn has_restart(&self, span: Span) -> bool {
        self.planned.iter().any(|it| it.cause == Cause::Restart && holds(&[span], it.from))
    }

    /// Whether no planned fault, but for this one, comes near the span.
    pub fn alone(&self, from: u64, span: Span) -> bool {
        self.planned.iter().all(|other| {
            other.from == from || other.until + other.allowed < span.0 || other.from > span.1
        })
    }
}
