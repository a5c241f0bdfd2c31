//! Safety: what one client got, against what was sent. A stall excuses only its own time in learning of a restart.

use std::collections::HashSet;

use super::phases::Seen;
use super::{Epoch, Fate, Judge, outages};
use crate::limits::{AFTER_STALL, CLOCK_SLACK, RESUME};
use crate::plan::Node;
use crate::record::*;
use crate::sys::{MS, SIGKILL};

impl<'a> Judge<'a> {
    /// Whether a client kept all that it was sent. If not, nothing can be made of what is missing.
    pub fn is_whole(&self, sink: &Sink) -> bool {
        let has_holes = |life| {
            self.lines(life, sink.stream, sink.crane)
                .flat_map(Line::unmerged)
                .any(|line| ["lost_among", "lines_dropped"].contains(&line.text("event")))
                || life.lines.iter().any(|line| {
                    line.text("event") == "lines_dropped" && line.text("stream").is_empty()
                })
        };
        sink.overflows == 0
            && !(self.case.is_bare(sink.stream, sink.crane) && self.lives(sink.node).any(has_holes))
    }

    /// The frames that a gateway without frames would have sent. Each message gets the next number
    /// that no line reports lost, so with wrong lines a number is not its message's place.
    fn frames_from_log(&self, sink: &Sink) -> Vec<Frame> {
        let mut messages = sink.frames.iter().map(|it| Frame { value: it.at, ..*it });
        let (mut frames, mut open, mut next) = (Vec::new(), 0, 0);
        for line in self
            .lives(sink.node)
            .flat_map(|life| self.lines(life, sink.stream, sink.crane))
            .flat_map(Line::unmerged)
        {
            let [first, count, end] = ["first", "count", "next"].map(|key| line.number(key));
            let (kind, number, value, numbers_before, then) = match line.text("event") {
                "new_epoch" => (NEW_EPOCH, 0, 0, 0, 0),
                "lost" => (LOST, first, count, first, first + count),
                "epoch_ended" => {
                    (EPOCH_ENDED, end, (line.text("clean") == "true").into(), end, end)
                }
                "late" => (LATE, first, count, 0, next),
                "link_down" => (LINK_DOWN, 0, 0, 0, next),
                "link_up" => (LINK_UP, 0, 0, 0, next),
                _ => continue,
            };
            let (at, epoch) = (line.number("time_ns"), line.epoch());
            frames.extend((next..numbers_before).zip(&mut messages).map(|(number, it)| Frame {
                epoch,
                number,
                ..it
            }));
            frames.push(Frame { at, kind, epoch, number, value, ..Frame::default() });
            (open, next) = (if kind == NEW_EPOCH { epoch } else { open }, then);
        }
        frames.extend((next..).zip(messages).map(|(number, it)| Frame {
            epoch: open,
            number,
            ..it
        }));
        frames
    }

    /// A client's frames, with reports in place of those that it dropped while it did not read.
    pub(super) fn frames_of(&self, sink: &Sink) -> Vec<Frame> {
        if self.case.is_bare(sink.stream, sink.crane) {
            return self.frames_from_log(sink);
        }
        let (mut frames, mut last, mut next) = (Vec::<Frame>::new(), Frame::default(), 0);
        for &frame in &sink.frames {
            if matches!(frame.kind, MESSAGE | LOST) {
                let was_unread = last.at < sink.unread.1 && sink.unread.0 < frame.at;
                if was_unread && frame.epoch == last.epoch && frame.number > next {
                    let heard_last =
                        frames.iter().find(|it| it.kind == MESSAGE && it.at + MS > last.at);
                    frames.extend(heard_last.map(|it| Frame {
                        kind: LATE,
                        value: next - it.number,
                        ..*it
                    }));
                    frames.push(Frame {
                        kind: LOST,
                        number: next,
                        value: frame.number - next,
                        ..last
                    });
                }
                (last, next) =
                    (frame, frame.number + if frame.kind == LOST { frame.value } else { 1 });
            }
            frames.push(frame);
        }
        frames
    }

    fn epochs(&mut self, sink: &Sink, frames: &[Frame]) -> Vec<Epoch> {
        let mut epochs: Vec<Epoch> = Vec::new();
        for &frame in frames {
            let place = |judge: &Self| judge.place(sink.stream, sink.crane, frame.at);
            let open = epochs.last().filter(|epoch| epoch.end.is_none());
            match frame.kind {
                NEW_EPOCH => {
                    self.check(
                        5,
                        "epochs had been used before",
                        epochs.iter().all(|epoch| epoch.id != frame.epoch),
                        place,
                    );
                    if let Some(last) = epochs.last() {
                        let restarted = self
                            .lives(sink.node)
                            .any(|life| (last.began..frame.at).contains(&life.started));
                        let good = open.is_none() || restarted || sink.overflows > 0;
                        self.check(
                            24,
                            "old epochs had no end, though the receiver lived",
                            good,
                            place,
                        );
                    }
                    epochs.push(Epoch {
                        id: frame.epoch,
                        began: frame.at,
                        frames: Vec::new(),
                        end: None,
                    });
                }
                MESSAGE | LOST | EPOCH_ENDED => {
                    let good = open.is_some_and(|epoch| epoch.id == frame.epoch);
                    self.check(5, "frames were not of the open epoch", good, place);
                    match epochs.last_mut() {
                        Some(epoch) if good && frame.kind == EPOCH_ENDED => epoch.end = Some(frame),
                        Some(epoch) if good => epoch.frames.push(frame),
                        _ => {}
                    }
                }
                _ => {}
            }
        }
        epochs
    }

    /// The life of the sender that logged an epoch.
    fn sender_of(&self, sink: &Sink, epoch: u64) -> Option<&'a Life> {
        let sources = self
            .record
            .sources
            .iter()
            .filter(|source| (source.stream, source.crane) == (sink.stream, sink.crane));
        let mut lives = sources.flat_map(|source| self.lives(source.node));
        lives.find(|life| {
            self.lines(life, sink.stream, sink.crane)
                .any(|line| line.text("event") == "new_epoch" && line.epoch() == epoch)
        })
    }

    /// Whether a node was killed so soon after a time that it may not have said all that it knew.
    fn killed_soon(&self, node: Node, time: u64) -> bool {
        self.lives(node).any(|life| {
            life.signalled
                .is_some_and(|(at, signal)| signal == SIGKILL && at.abs_diff(time) < 100 * MS)
        })
    }

    pub(super) fn frames(&mut self, sink: &'a Sink) {
        if self.case.phased || self.case.from_init {
            let place = |judge: &Self| judge.place(sink.stream, sink.crane, judge.record.shutdown);
            self.check(12, "records had holes", self.is_whole(sink), place);
        }
        let mut newest = vec![None; self.record.sources.len()];
        if self.case.is_bare(sink.stream, sink.crane) && !self.is_whole(sink) {
            // Its numbers cannot be known, but its bytes and their order can.
            let with_holes = Sink { frames: Vec::new(), overflows: 1, ..*sink };
            for run in sink.frames.chunk_by(|a, b| a.source == b.source) {
                let frames = run
                    .iter()
                    .map(|it| Frame { number: it.index.into(), value: it.at, ..*it })
                    .collect();
                self.messages(
                    &with_holes,
                    &Epoch { id: 0, began: 0, frames, end: None },
                    None,
                    &[],
                    &mut newest,
                );
            }
            return;
        }
        let frames = self.frames_of(sink);
        let late: Vec<_> = frames.iter().filter(|frame| frame.kind == LATE).collect();
        for epoch in self.epochs(sink, &frames) {
            let sender = self.sender_of(sink, epoch.id);
            let origin = self.messages(sink, &epoch, sender, &late, &mut newest);
            let delivered = self.numbers(sink, &epoch, origin);
            self.ends(sink, &epoch, sender, &delivered);
            let mut times = epoch.frames.iter().filter(|it| it.kind == MESSAGE).map(|it| it.at);
            let (messages, Epoch { id, began, end, .. }) =
                (times.clone().next().zip(times.next_back()), &epoch);
            self.seen.push(Seen {
                sink,
                id: *id,
                began: *began,
                origin,
                messages,
                lost: epoch.frames.iter().filter(|it| it.kind == LOST).map(|it| it.value).sum(),
                end: *end,
                sender,
            });
        }
    }

    /// Checks each message. Returns the epoch's source, and the place among its sends of the number 0.
    fn messages(
        &mut self,
        sink: &Sink,
        epoch: &Epoch,
        sender: Option<&Life>,
        late: &[&Frame],
        newest: &mut [Option<u32>],
    ) -> Option<(usize, i64)> {
        let (stream, mut origin) = (self.stream(sink.stream), None);
        let deadline = stream.deadline_ms * MS + CLOCK_SLACK;
        for frame in epoch.frames.iter().filter(|frame| frame.kind == MESSAGE) {
            let place = |judge: &Self| {
                format!(
                    "number {} of {}",
                    frame.number,
                    judge.place(sink.stream, sink.crane, frame.at)
                )
            };
            let (id, index) = (frame.source as usize, frame.index as usize);
            let source = self
                .record
                .sources
                .get(id)
                .filter(|source| (source.stream, source.crane) == (sink.stream, sink.crane));
            let sent = source.and_then(|source| {
                Some((source, source.sends.get(index).filter(|send| send.hash == frame.hash)?))
            });
            self.check(1, "deliveries had other bytes than were sent", sent.is_some(), place);
            let Some((source, send)) = sent else { continue };

            let in_order = stream.delivery == "unordered" || newest[id] < Some(frame.index);
            self.check(
                1,
                "deliveries were repeated or out of order",
                in_order && self.fates[id][index] == Fate::Unknown,
                place,
            );
            newest[id] = newest[id].max(Some(frame.index));

            let own = (id, index as i64 - frame.number as i64);
            self.check(
                if self.case.is_bare(sink.stream, sink.crane) { 20 } else { 12 },
                "messages had a number that was not their place",
                *origin.get_or_insert(own) == own,
                place,
            );
            let of_that_life = sender.is_none_or(|life| {
                life.node == source.node
                    && life.started < send.after
                    && life.exited.is_none_or(|(at, _)| send.before < at)
            });
            self.check(
                5,
                "messages came from another sender than their epoch's",
                of_that_life,
                place,
            );

            let in_time = frame.at <= send.after + deadline;
            let reported = |judge: &Self| {
                late.iter().any(|late| {
                    late.epoch == epoch.id
                        && (late.number..late.number + late.value).contains(&frame.number)
                }) || judge.killed_soon(sink.node, frame.at)
                    || sink.overflows > 0
            };
            if !self.record.clock_stepped {
                let age = |judge: &Self| {
                    format!("{}, {:.3} ms old", place(judge), (frame.at - send.after) as f64 / 1e6)
                };
                self.check(2, "deliveries were silently late", in_time || reported(self), age);
                let true_limit = frame.value <= send.after + deadline
                    && (frame.at <= frame.value + CLOCK_SLACK || reported(self));
                self.check(
                    13,
                    "had a valid_until beyond their deadline, or came silently after it",
                    true_limit || !in_time && self.case.is_bare(sink.stream, sink.crane),
                    place,
                );
            }
            let proper =
                self.in_charge(sink.node, frame.at) && self.in_charge(source.node, send.after);
            self.fates[id][index] =
                if in_time && proper { Fate::OnTime(frame.at) } else { Fate::Late(frame.at) };
        }
        origin
    }

    /// Checks that each number is accounted for once. Returns those that were delivered.
    fn numbers(
        &mut self,
        sink: &Sink,
        epoch: &Epoch,
        origin: Option<(usize, i64)>,
    ) -> HashSet<u64> {
        let ordered = self.stream(sink.stream).delivery != "unordered";
        let promise = if self.case.is_bare(sink.stream, sink.crane) {
            20
        } else if ordered {
            12
        } else {
            17
        };
        let sources = self
            .record
            .sources
            .iter()
            .filter(|source| (source.stream, source.crane) == (sink.stream, sink.crane));
        let most = origin.map_or(
            sources.map(|source| source.sends.len() as i64).max().unwrap(),
            |(id, first)| self.fates[id].len() as i64 - first,
        );
        let (mut seen, mut next, mut delivered) =
            (vec![false; most.max(0) as usize], 0, HashSet::new());
        for frame in &epoch.frames {
            let place = |judge: &Self| {
                format!(
                    "number {} of {}",
                    frame.number,
                    judge.place(sink.stream, sink.crane, frame.at)
                )
            };
            let numbers = frame.number..frame.number.saturating_add(if frame.kind == LOST {
                frame.value
            } else {
                1
            });
            let fresh = numbers.end <= seen.len() as u64
                && numbers
                    .clone()
                    .all(|number| !std::mem::replace(&mut seen[number as usize], true));
            let in_turn = !ordered || numbers.start == next || sink.overflows > 0;
            self.check(
                promise,
                "frames skipped, repeated or invented a number",
                fresh && in_turn,
                place,
            );
            next = next.max(numbers.end);
            match origin {
                _ if frame.kind == MESSAGE => drop(delivered.insert(frame.number)),
                Some((id, first)) if fresh => {
                    for index in
                        numbers.filter_map(|number| usize::try_from(first + number as i64).ok())
                    {
                        let once = self.fates[id][index] == Fate::Unknown;
                        self.check(
                            promise,
                            "lost messages had been accounted for already",
                            once,
                            place,
                        );
                        self.fates[id][index] = Fate::Lost(frame.at);
                    }
                }
                _ => {}
            }
        }
        if let Some(end) = epoch.end.filter(|_| sink.overflows == 0) {
            let gaps = seen.iter().take(next as usize).filter(|seen| !**seen).count();
            let place = |judge: &Self| judge.place(sink.stream, sink.crane, end.at);
            self.check(promise, "epochs ended with gaps", gaps == 0, |judge| {
                format!("{gaps} numbers of {}", place(judge))
            });
            self.check(24, "ends named the wrong number", end.number == next, |judge| {
                format!("{} for {next}, {}", end.number, place(judge))
            });
        }
        delivered
    }

    /// Checks an epoch against what its sender logged, and against the faults.
    fn ends(
        &mut self,
        sink: &Sink,
        epoch: &Epoch,
        sender: Option<&'a Life>,
        delivered: &HashSet<u64>,
    ) {
        let restarts = self.outages[sink.crane].restarts(self.stream(sink.stream).way);
        let place = |judge: &Self| {
            judge.place(sink.stream, sink.crane, epoch.end.map_or(epoch.began, |end| end.at))
        };
        let unsaid =
            || self.case.ends(sink.crane).iter().any(|node| self.killed_soon(*node, epoch.began));
        // A sender hears of its epoch after the receiver, and may have ended by then.
        let unused = epoch.frames.is_empty()
            && outages::overlap(&restarts, (epoch.began, epoch.began + RESUME)) > 0;
        // With no number in it, all that is demanded is that the sender hears of it within `RESUME`.
        let is_timed = epoch.frames.is_empty() && !restarts.is_empty();
        self.check_unless_slow(
            is_timed,
            24,
            match is_timed {
                true => "empty epochs were unknown to their sender",
                false => "epochs were unknown to their sender",
            },
            sender.is_some() || unused || unsaid(),
            place,
        );
        // In a phased case the phase decides this.
        if let Some(end) =
            epoch.end.filter(|end| !self.case.phased && end.at < self.record.shutdown)
        {
            // The survivor learns of a restart from the next handshake, which the stalls of the rig and of both ends hold up.
            let is_held_up = |&(from, until): &Span| {
                let ends = self.case.ends(sink.crane);
                let of_ends = self.record.holdups.iter().filter(|it| ends.contains(&it.node));
                let of_rig = self.stalls.iter().map(|it| (it.0, it.1 + AFTER_STALL));
                let stalls = of_rig.chain(of_ends.map(|it| it.span())).collect();
                let stalled = outages::overlap(&outages::merge(stalls), (from, end.at));
                self.outages[sink.crane].has_restart((epoch.began.max(from), end.at.min(until)))
                    && end.at < until + stalled
            };
            // With a standby or a take, that restart may not have been of this epoch's ends.
            let is_late = self.starved
                && self.record.takes.is_empty()
                && self.case.ends(sink.crane).len() == 2
                && restarts.iter().any(is_held_up);
            self.check(
                24,
                "epochs ended with no restart",
                outages::holds(&restarts, end.at) || is_late,
                place,
            );
        }
        let Some(sender) = sender else { return };
        let mut sent = None;
        for line in
            self.lines(sender, sink.stream, sink.crane).filter(|line| line.epoch() == epoch.id)
        {
            let (first, count) = (line.number("first"), line.number("count"));
            match line.text("event") {
                "epoch_ended" => sent = Some(line),
                "shed" => {
                    let came = (first..first + count)
                        .filter(|number| delivered.contains(number))
                        .count() as u64;
                    self.check(
                        19,
                        "shed lines named messages that were delivered",
                        came + line.number("shed") <= count,
                        place,
                    );
                }
                _ => {}
            }
        }
        if let (Some(end), Some(sent)) = (epoch.end, sent) {
            let good = if end.value == 1 {
                end.number == sent.number("next")
            } else {
                end.number <= sent.number("next")
            };
            self.check(24, "ends disagreed with their sender's", good, place);
        }

        // A sender that is told to stop while its peer is there closes the epoch.
        let Some((at, _)) = sender.signalled.filter(|(_, signal)| *signal != SIGKILL) else {
            return;
        };
        let first_to_stop = self.lives(sink.node).all(|life| {
            life.signalled.is_none_or(|(other, _)| !(epoch.began..at + 150 * MS).contains(&other))
        });
        let outages = &self.outages[sink.crane];
        let heard = outages.alone(at, (at, at + 1000 * MS))
            && outages::overlap(&outages.dark_either_way, (at - 100 * MS, at + 200 * MS)) == 0;
        if first_to_stop && heard && epoch.end.is_none_or(|end| end.at > at) {
            self.check_unless_slow(
                true,
                25,
                "epochs did not end cleanly on SIGTERM",
                epoch.end.is_some_and(|end| end.value == 1),
                place,
            );
        }
    }
}
