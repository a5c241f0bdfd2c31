//! One stream's frames, read in order against what its application sent.

use std::collections::HashSet;

use super::{Promise, Verdict, bare, epochs, when};
use crate::record::{
    DEADLINE, Got, Instance, Label, Line, MS, Node, Record, Sent, StreamRecord, What,
};

/// For the error of turning wall time into monotonic time, here and in Hawser.
const CLOCK_ERROR: u64 = 20_000;

/// One epoch, as the receiving application saw it.
pub struct Epoch {
    pub id: u64,
    /// The receiving host.
    pub host: usize,
    pub began: u64,
    /// The first number not accounted for.
    pub next: u64,
    /// The sending host, and the index of its send that has number zero. The first message tells.
    pub origin: Option<(usize, u64)>,
    /// When the first and the last message came.
    pub messages: Option<(u64, u64)>,
    pub ended: Option<(u64, bool)>,
    /// The first number of each loss, and when it was reported.
    pub losses: Vec<(u64, u64)>,
}

pub struct Stream<'a> {
    pub record: &'a Record,
    pub seen: &'a StreamRecord,
    pub frames: &'a [Got],
    /// Whether the application kept all that it was sent. If not, nothing can be made of what is missing.
    pub is_whole: bool,
    pub epochs: Vec<Epoch>,
    /// Whether each send of each sending host came in time.
    pub on_time: [Vec<bool>; 2],
}

pub fn check(record: &Record, seen: &StreamRecord, verdict: &mut Verdict) {
    let on_time = seen.sent.each_ref().map(|sent| vec![false; sent.len()]);
    let is_whole = !seen.overflowed;
    let mut stream =
        Stream { record, seen, frames: &seen.got, is_whole, epochs: Vec::new(), on_time };
    let numbered;
    if !seen.framed {
        let lines =
            || stream.instances(seen.receiver(0)).flat_map(|instance| stream.lines(instance));
        if !is_whole
            || lines().any(|line| ["lost_among", "lines_dropped"].contains(&line.event.as_str()))
        {
            verdict.figures.partial_records += 1;
            return;
        }
        numbered = bare::frames(&seen.got, lines());
        stream.frames = &numbered;
    }
    stream.read(verdict);
    epochs::check(&stream, verdict);
    verdict.figures.add(&stream);
}

impl<'a> Stream<'a> {
    pub fn instances(&self, node: Node) -> impl Iterator<Item = &'a Instance> + use<'a> {
        self.record.instances.iter().filter(move |instance| instance.node == node)
    }

    pub fn life_at(&self, node: Node, time: u64) -> Option<&'a Instance> {
        self.instances(node).take_while(|instance| instance.started <= time).last()
    }

    pub fn lines(&self, instance: &'a Instance) -> impl Iterator<Item = &'a Line> + use<'a> {
        let (peer, name) = (self.seen.crane.to_string(), self.seen.content.name());
        let is_about = move |line: &&Line| {
            ["", &peer].contains(&&*line.peer) && ["", name].contains(&&*line.stream)
        };
        instance.lines.iter().filter(is_about)
    }

    pub fn sent(&self, host: usize, index: u64) -> Option<&'a Sent> {
        self.seen.sent[host].get(index as usize)
    }

    pub fn evidence(&self, time: u64, what: impl std::fmt::Display) -> String {
        format!("{}: {what}", self.place(time))
    }

    pub fn place(&self, time: u64) -> String {
        format!(
            "crane {} {} {}",
            self.seen.crane,
            self.seen.content.name(),
            when(self.record, time)
        )
    }

    /// The latest epoch of a receiving host, by its place in `epochs`.
    fn latest(&self, host: usize) -> Option<usize> {
        self.epochs.iter().rposition(|epoch| epoch.host == host)
    }

    fn read(&mut self, verdict: &mut Verdict) {
        let mut reported_late = HashSet::new();
        for got in self.frames {
            if let What::Late { first, count } = got.what {
                reported_late.extend((first..first + count).map(|number| (got.epoch, number)));
            }
        }
        verdict.figures.reported_late += reported_late.len();
        let mut follows_unread = false;
        for got in self.frames {
            let (first, count) = match got.what {
                What::Message { number, .. } => (number, 1),
                What::Lost { first, count } => (first, count),
                What::Ended { next, .. } => (next, 0),
                What::NewEpoch => {
                    self.begin(got, verdict);
                    continue;
                }
                What::Garbled => {
                    verdict.demand(Promise::Bytes, false, || {
                        self.evidence(got.at, "bytes that were never sent")
                    });
                    continue;
                }
                What::Unread => {
                    follows_unread = true;
                    continue;
                }
                What::Late { .. } | What::LinkDown | What::LinkUp => continue,
            };
            if !self.is_whole
                && self.latest(got.host).is_none_or(|it| self.epochs[it].id != got.epoch)
            {
                self.begin(got, verdict);
            }
            let open = self
                .latest(got.host)
                .filter(|&it| self.epochs[it].id == got.epoch && self.epochs[it].ended.is_none());
            verdict.demand(Promise::Epochs, open.is_some(), || {
                self.evidence(got.at, format!("stray {got:?}"))
            });
            let Some(open) = open else { continue };
            let Epoch { next, origin, .. } = self.epochs[open];
            let may_skip = std::mem::take(&mut follows_unread) || !self.is_whole;
            let follows = first == next || may_skip && first > next;
            verdict.demand(Promise::Numbers, follows, || {
                self.evidence(got.at, format!("{got:?}, not {next}"))
            });
            if let What::Message { number, valid_until, label } = got.what {
                let is_excused = reported_late.contains(&(got.epoch, number)) || !self.is_whole;
                self.message(got, label, valid_until, is_excused, verdict);
                let place = u64::from(label.index)
                    .checked_sub(number)
                    .map(|zero| (label.host.into(), zero));
                verdict.demand(
                    Promise::Numbers,
                    place.is_some() && origin.is_none_or(|_| origin == place),
                    || {
                        self.evidence(
                            got.at,
                            format!("{got:?} is out of its place, as number 0 was {origin:?}"),
                        )
                    },
                );
                let epoch = &mut self.epochs[open];
                epoch.origin = place;
                epoch.messages = Some((epoch.messages.map_or(got.at, |(first, _)| first), got.at));
            }
            let epoch = &mut self.epochs[open];
            epoch.next = first + count;
            match got.what {
                What::Lost { .. } => {
                    epoch.losses.extend((first..first + count).map(|number| (number, got.at)))
                }
                What::Ended { clean, .. } => epoch.ended = Some((got.at, clean)),
                _ => {}
            }
        }
    }

    fn begin(&mut self, got: &Got, verdict: &mut Verdict) {
        let (id, began) = (got.epoch, got.at);
        let is_new = self.epochs.iter().all(|epoch| epoch.id != id);
        verdict.demand(Promise::Epochs, is_new, || self.evidence(began, "an epoch came back"));
        self.epochs.push(Epoch {
            id,
            host: got.host,
            began,
            next: 0,
            origin: None,
            messages: None,
            ended: None,
            losses: Vec::new(),
        });
    }

    fn message(
        &mut self,
        got: &Got,
        label: Label,
        valid_until: Option<u64>,
        is_excused: bool,
        verdict: &mut Verdict,
    ) {
        let host = usize::from(label.host);
        let sent = self
            .sent(host, label.index.into())
            .filter(|sent| sent.len == label.len && sent.before <= got.at);
        verdict.demand(Promise::Bytes, sent.is_some(), || {
            self.evidence(got.at, format!("{label:?} was not sent"))
        });
        let Some(sent) = sent else { return };
        let latest = sent.after + DEADLINE + CLOCK_ERROR;
        verdict.demand(Promise::Deadline, valid_until.is_none_or(|until| until <= latest), || {
            self.evidence(
                got.at,
                format!("{got:?} is valid for too long, as it was sent by {}", sent.after),
            )
        });
        let is_late = got.at > valid_until.map_or(latest, |until| latest.min(until + CLOCK_ERROR));
        verdict.demand(
            Promise::Deadline,
            !is_late || is_excused || self.were_last_words(got) || self.was_last_heard(got.at),
            || {
                self.evidence(
                    got.at,
                    format!("{got:?} came silently after {} us", (got.at - sent.before) / 1000),
                )
            },
        );
        self.on_time[host][label.index as usize] = got.at <= sent.before + DEADLINE;
    }

    /// Whether the application did not read what followed the hand-over at `time`, and so to its being taken back.
    fn was_last_heard(&self, time: u64) -> bool {
        let since = &self.frames[self.frames.partition_point(|got| got.at < time)..];
        since
            .iter()
            .take_while(|got| got.at < time + MS)
            .any(|got| matches!(got.what, What::Unread))
    }

    /// Whether the receiver was killed with nothing said after this hand-over, and so could not take it back.
    fn were_last_words(&self, &Got { at: time, host, .. }: &Got) -> bool {
        let receiver = self.life_at(self.seen.receiver(host), time);
        let spoke_until = |killed| {
            self.frames.iter().any(|got| got.host == host && (time + MS..killed).contains(&got.at))
        };
        receiver.and_then(|instance| instance.killed).is_some_and(|killed| !spoke_until(killed))
    }
}
