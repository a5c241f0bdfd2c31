//! Whether each send was accounted for, and how long reports and recoveries took.

use std::ops::Range;

use super::outages::{self, Cause};
use super::{Fate, Judge};
use crate::limits::{LINK_DOWN, LINK_DOWN_IDLE, LOSS_REPORT, RESUME, SLOWEST_PATH};
use crate::record::{LINK_DOWN as DOWN, LINK_UP, NEW_EPOCH, Sink, Source};
use crate::sys::MS;

impl Judge<'_> {
    pub(super) fn times(&mut self) {
        for id in 0..self.record.sources.len() {
            self.accounts(id);
            self.resumes(id);
        }
        self.blackouts();
    }

    /// The sends that got their numbers only after their epoch's end. The log has those, and these clients get no frame.
    fn lost_after_end(&self, id: usize) -> Vec<Range<i64>> {
        let mut runs = Vec::new();
        for epoch in &self.seen {
            let Some((_, zero)) = epoch.origin.filter(|it| it.0 == id) else { continue };
            let Sink { node, stream, crane, .. } = *epoch.sink;
            for line in self.lives(node).flat_map(|life| self.lines(life, stream, crane)) {
                if line.text("event") == "lost_after_end" && line.epoch() == epoch.id {
                    let first = zero + line.number("first") as i64;
                    runs.push(first..first + line.number("count") as i64);
                }
            }
        }
        runs
    }

    fn accounts(&mut self, id: usize) {
        let source = &self.record.sources[id];
        let stream = self.stream(source.stream);
        let (deadline, outages) = (stream.deadline_ms * MS, &self.outages[source.crane]);
        let silences = outages.silences(stream.way);
        let before = deadline + LOSS_REPORT + SLOWEST_PATH;
        let restarts: Vec<_> =
            outages.restarts(stream.way).iter().map(|span| (span.0 - before, span.1)).collect();
        let overflowed = self.record.sinks.iter().any(|sink| {
            (sink.stream, sink.crane) == (source.stream, source.crane) && !self.is_whole(sink)
        });
        // An epoch that delivers nothing does not show which sends it has numbered, only how many.
        let own = self
            .seen
            .iter()
            .filter(|it| (it.sink.stream, it.sink.crane) == (source.stream, source.crane));
        let mut unplaced: u64 = own.filter(|it| it.origin.is_none()).map(|it| it.lost).sum();
        // An unbroken run of sends with no number must begin at a restart. How soon it ends is P23's matter.
        let (mut excused, numbered_later) = (false, self.lost_after_end(id));
        for (index, send) in source.sends.iter().enumerate() {
            let place = |judge: &Self| judge.place(source.stream, source.crane, send.after);
            let fate = self.fates[id][index];
            excused = fate == Fate::Unknown && (excused || outages::holds(&restarts, send.after));
            if self.in_charge(source.node, send.after) && !overflowed {
                let good = fate != Fate::Unknown
                    || excused
                    || numbered_later.iter().any(|it| it.contains(&(index as i64)));
                let is_unplaced = !good && unplaced > 0;
                unplaced -= u64::from(is_unplaced);
                let what = match is_unplaced {
                    true => "sends were in an epoch that delivered nothing, away from restarts",
                    false => {
                        "sends were neither delivered nor numbered as lost, away from restarts"
                    }
                };
                self.check_unless_slow(is_unplaced, 2, what, good, place);
            }
            if let Fate::Lost(at) = fate {
                let due = send.after + deadline;
                let silence = silences
                    .iter()
                    .rfind(|span| span.0 < due + LOSS_REPORT && span.1 > due + LOSS_REPORT);
                let (what, from) = match silence {
                    Some(span) => {
                        ("losses were reported late after an outage", span.1 - LOSS_REPORT)
                    }
                    None => ("losses were reported over 100 ms after their deadline", due),
                };
                let example =
                    |judge: &Self| format!("{}, reported at {}", place(judge), judge.seconds(at));
                self.check_time(14, what, (from, at), LOSS_REPORT, example);
            }
        }
    }

    fn resumes(&mut self, id: usize) {
        let source = &self.record.sources[id];
        let outages = &self.outages[source.crane];
        let (planned, dark, path_out) =
            (outages.planned.clone(), outages.dark_either_way.clone(), outages.path_out.clone());
        // Faults that follow each other before the stream had to be back are one.
        let mut group = Vec::new();
        for (i, outage) in planned.iter().enumerate() {
            group.push(outage);
            let until = group.iter().map(|outage| outage.until).max().unwrap();
            if planned.get(i + 1).is_some_and(|next| next.from < until + RESUME) {
                continue;
            }
            let group = std::mem::take(&mut group);
            let allowed = group.iter().map(|outage| outage.allowed).max().unwrap();
            let disturbed = planned.get(i + 1).is_some_and(|next| next.from < until + allowed);
            let a_path_stays =
                path_out.iter().any(|out| outages::overlap(out, (until, until + allowed)) == 0);
            let sending = source.sends.last().is_some_and(|last| last.after > until + allowed)
                && source.sends[0].after < until;
            if !a_path_stays || !sending || !self.in_charge(source.node, until) {
                continue;
            }
            let first = source.sends.partition_point(|send| send.after < until);
            // A stream that is silent then has the time from its next send.
            let until = until.max(source.sends[first].before - 50 * MS);
            let back = self.fates[id][first..]
                .iter()
                .find_map(|fate| if let Fate::OnTime(at) = fate { Some(*at) } else { None });
            let back = back.unwrap_or(self.record.shutdown);
            if disturbed && back > planned[i + 1].from {
                continue;
            }
            let (promise, what) = match group.iter().any(|outage| outage.cause == Cause::Restart) {
                true if allowed > RESUME => {
                    (23, "streams took over 2 s to resume after the centre's restart")
                }
                true => (23, "streams took over 500 ms to resume after the crane's restart"),
                false => (26, "streams took over 500 ms to resume after a blackout or a pause"),
            };
            let place = |judge: &Self| judge.place(source.stream, source.crane, until);
            self.check_time(
                promise,
                what,
                (until, back),
                allowed + outages::overlap(&dark, (until, back)),
                place,
            );
        }
    }

    fn blackouts(&mut self) {
        for sink in &self.record.sinks {
            let outages = &self.outages[sink.crane];
            let long = outages.planned.iter().filter(|outage| {
                outage.cause == Cause::Blackout && outage.until > outage.from + 2 * LINK_DOWN
            });
            let plain = long
                .filter(|outage| outages.alone(outage.from, (outage.from, outage.until + RESUME)));
            let both_ways =
                self.case.cuts.iter().all(|cut| cut.ways.len() == 2 && cut.data_share.is_none());
            let by_cuts_alone = both_ways
                && self
                    .case
                    .faults
                    .iter()
                    .all(|fault| !matches!(fault.node, crate::plan::Node::Relay(..)));
            for outage in plain.filter(|_| by_cuts_alone).copied().collect::<Vec<_>>() {
                let first = |kinds: &[u8], from| {
                    sink.frames
                        .iter()
                        .find(|frame| frame.at > from && kinds.contains(&frame.kind))
                        .map(|frame| frame.at)
                };
                let place = |judge: &Self| judge.place(sink.stream, sink.crane, outage.from);
                let down = first(&[DOWN], outage.from - 100 * MS).unwrap_or(self.record.shutdown);
                let mut sources =
                    self.record.sources.iter().filter(|source| source.crane == sink.crane);
                let last_send = |source: &Source| {
                    source.sends[..source.sends.partition_point(|send| send.after < outage.from)]
                        .last()
                        .copied()
                };
                if !sources.any(|source| {
                    last_send(source).is_some_and(|send| send.after + 100 * MS > outage.from)
                }) {
                    self.check_time(
                        16,
                        "blackouts of idle connections were not reported within 510 ms",
                        (outage.from, down),
                        LINK_DOWN_IDLE,
                        place,
                    );
                    continue;
                }
                self.check_time(
                    15,
                    "blackouts were not reported within 165 ms",
                    (outage.from, down),
                    LINK_DOWN,
                    place,
                );
                let up = first(&[LINK_UP, NEW_EPOCH], outage.until).unwrap_or(self.record.shutdown);
                self.check_time(
                    15,
                    "blackouts' ends were not reported within 500 ms",
                    (outage.until, up),
                    RESUME,
                    place,
                );
            }
        }
    }
}
