//! The further rules of a case that plays one fault after another.

use super::{Fate, Finding, Judge, Verdict};
use crate::limits::*;
use crate::plan::{GROUPS, Node, Way};
use crate::record::{self, *};
use crate::site;
use crate::sys::{MS, SIGKILL};

/// A process that is killed may not have written the lines of its last moments.
const UNWRITTEN: u64 = 2000 * MS;

/// What one sink saw of one epoch.
#[derive(Clone, Copy)]
pub(super) struct Seen<'a> {
    pub sink: &'a Sink,
    pub id: u64,
    pub began: u64,
    /// Its source, and the place among that source's sends of the number 0.
    pub origin: Option<(usize, i64)>,
    /// When its first and its last message came.
    pub messages: Option<Span>,
    pub lost: u64,
    pub end: Option<Frame>,
    pub sender: Option<&'a Life>,
}

fn written_until(life: &Life) -> u64 {
    life.signalled
        .filter(|(_, signal)| *signal == SIGKILL)
        .map_or(u64::MAX, |(at, _)| at - UNWRITTEN)
}

impl<'a> Judge<'a> {
    pub(super) fn phases(&mut self) {
        for (stream, about) in self.case.streams.iter().enumerate() {
            for &crane in &about.cranes {
                let is_own = |sink: &Sink| (sink.stream, sink.crane) == (stream, crane);
                let sinks = || self.record.sinks.iter().filter(|sink| is_own(sink));
                let is_whole = sinks().all(|sink| self.is_whole(sink));
                let mut frames: Vec<_> = sinks().flat_map(|sink| self.frames_of(sink)).collect();
                frames.sort_by_key(|frame| frame.at);
                let mut epochs: Vec<_> =
                    self.seen.iter().filter(|it| is_own(it.sink)).copied().collect();
                epochs.sort_by_key(|epoch| epoch.began);
                self.progress(stream, crane, &frames, is_whole);
                self.senders(&epochs);
                self.phase_times(stream, crane, &epochs);
                if is_whole {
                    self.endings(&epochs);
                    self.unnumbered(stream, crane, &epochs);
                }
            }
        }
        self.shares();
        for life in &self.record.lives {
            let is_false = |line: &&Line| !self.is_true_alarm(life.node, line);
            let alarm =
                life.lines.iter().filter(|line| line.text("event") == "alarm").find(is_false);
            self.check(22, "processes raised a false alarm", alarm.is_none(), |judge| {
                let line = alarm.unwrap();
                let phase = judge.phase_at(line.number("time_ns")).map_or("", |it| &it.name);
                format!("{} in \"{phase}\": {}", site::name(life.node), line.0)
            });
        }
    }

    fn is_true_alarm(&self, node: Node, line: &Line) -> bool {
        let was_starved = |node| self.was_starved(node, line.number("time_ns"));
        match line.text("alarm") {
            "peer_taken" => true,
            "overloaded" => was_starved(node),
            "peer_overloaded" => {
                let ends =
                    (1..=GROUPS).map(|it| self.case.ends(it)).filter(|it| it.contains(&node));
                ends.flatten().filter(|it| *it != node).any(was_starved)
            }
            _ => false,
        }
    }

    /// Whether in the second before `time` the script stopped `node` more than once, or the machine did that to one
    /// of its threads. One stall is no overload (P34).
    fn was_starved(&self, node: Node, time: u64) -> bool {
        let second = time.saturating_sub(ALARM)..=time;
        let wakes = self.record.wakes.iter().filter(|it| it.0 == node && second.contains(&it.1));
        let mut holdups =
            self.record.holdups.iter().filter(|it| it.node == node && second.contains(&it.began));
        let mut threads = std::collections::HashSet::new();
        wakes.count() > 1 || holdups.any(|it| !threads.insert(it.thread))
    }

    /// The last phase to have begun by `time`.
    pub(super) fn phase_at(&self, time: u64) -> Option<&'a Phase> {
        let phases = &self.record.phases;
        phases.iter().rfind(|phase| phase.from <= time).or(phases.first())
    }

    fn life_at(&self, node: Node, time: u64) -> Option<&'a Life> {
        self.lives(node).take_while(|life| life.started <= time).last()
    }

    fn progress(&mut self, stream: usize, crane: usize, frames: &[Frame], is_whole: bool) {
        let (_, phases) = self.record.phases.split_last().expect("a run ends on a silent phase");
        for phase in phases {
            let place = |judge: &Self| judge.place(stream, crane, phase.healed);
            let fresh = phase.healed + DEADLINE..=phase.until;
            let resumed = frames.iter().any(|it| it.kind == MESSAGE && fresh.contains(&it.at));
            self.check(26, "streams never resumed", resumed, place);
            if phase.kind == Kind::Blackout && is_whole {
                let is_news = |it: &&Frame| {
                    matches!(it.kind, record::LINK_DOWN | LINK_UP) && it.at > phase.from
                };
                let mut news = frames.iter().filter(is_news);
                // A later fault's `link_up` must not pass for this one's.
                let is_reported = news.any(|it| it.at <= phase.until && it.kind != LINK_UP)
                    && news.next().is_some_and(|it| it.kind == LINK_UP);
                self.check(15, "blackouts had no link_down and link_up", is_reported, place);
            }
        }
    }

    /// Each epoch's sender knows of it, and its console had the right to the crane.
    fn senders(&mut self, epochs: &[Seen<'a>]) {
        let mut before: Option<(&Seen, &Life)> = None;
        for epoch in epochs {
            let (Some((id, zero)), sink) = (epoch.origin, epoch.sink) else { continue };
            let place = |judge: &Self| judge.place(sink.stream, sink.crane, epoch.began);
            let source = &self.record.sources[id];
            let sender =
                source.sends.get(zero as usize).and_then(|it| self.life_at(source.node, it.after));
            let is_known = sender.is_some_and(|life| match epoch.sender {
                Some(logged) => logged.started == life.started,
                None => written_until(life) < epoch.began,
            });
            self.check(24, "epochs were not announced by their sender", is_known, place);
            let goes_back = self.stream(sink.stream).way == Way::ToCentre;
            let console = if goes_back { self.life_at(sink.node, epoch.began) } else { sender };
            let Some(console) = console else { continue };
            if let Some((old, holder)) = before.filter(|(_, holder)| holder.node != console.node) {
                let was_heard = old.messages.is_some_and(|(_, last)| last + 100 * MS > epoch.began);
                let may = console.generation > holder.generation
                    || console.generation == holder.generation && !was_heard;
                self.check(29, "second consoles took a crane", may, place);
            }
            before = Some((epoch, console));
        }
    }

    fn endings(&mut self, epochs: &[Seen]) {
        let is_clean = |epoch: &Seen| epoch.end.is_some_and(|end| end.value == 1);
        for (old, new) in epochs.iter().zip(epochs.iter().skip(1)) {
            let place = |judge: &Self| judge.place(new.sink.stream, new.sink.crane, new.began);
            self.check(24, "epochs ended cleanly with no SIGTERM", !is_clean(old), place);
            // The rest of an epoch that ends is never numbered, so a cut or a pause must not end one.
            let has_cause = self
                .phase_at(new.began)
                .is_some_and(|it| it.kind.ends_epochs() && it.strikes(new.sink.crane));
            self.check(24, "epochs began, though neither end had restarted", has_cause, place);
        }
        let Some(last @ Seen { sink, .. }) = epochs.last() else { return };
        let place = |judge: &Self| judge.place(sink.stream, sink.crane, last.began);
        let is_whole =
            last.origin.is_some_and(|(id, _)| self.fates[id].last() != Some(&Fate::Unknown));
        self.check(12, "last epochs left sends without a number", is_whole, place);
        // The consoles are stopped first, so they do not hear the cranes stop.
        let good = is_clean(last) || self.stream(sink.stream).way == Way::ToCentre;
        self.check(25, "last epochs did not end cleanly on SIGTERM", good, place);
    }

    /// A sender's lines tell when it had no epoch. It must refuse what it was sent meanwhile, even if it is killed later.
    fn unnumbered(&mut self, stream: usize, crane: usize, epochs: &[Seen]) {
        for source in
            self.record.sources.iter().filter(|it| (it.stream, it.crane) == (stream, crane))
        {
            let sent_by = |time| source.sends.partition_point(|send| send.before <= time) as u64;
            for life in self.lives(source.node) {
                let place = |judge: &Self| judge.place(stream, crane, life.started);
                let written = sent_by(written_until(life));
                let (mut since, mut owed, mut refused) = (None, 0, 0);
                for line in self.lines(life, stream, crane) {
                    match line.text("event") {
                        "ready" | "epoch_ended" => since = Some(sent_by(line.number("time_ns"))),
                        "new_epoch" => {
                            self.check(
                                24,
                                "senders did not say where an epoch ended",
                                since.is_some(),
                                place,
                            );
                            let origin = epochs
                                .iter()
                                .find(|it| it.id == line.epoch())
                                .and_then(|it| it.origin);
                            if let Some((since, (_, zero))) = since.take().zip(origin) {
                                owed += written.min(zero as u64).saturating_sub(since);
                            }
                        }
                        "refused" => refused += line.number("count"),
                        _ => {}
                    }
                }
                owed += since.map_or(0, |since| written.saturating_sub(since));
                self.check(
                    19,
                    "senders did not refuse all that got no number",
                    refused >= owed,
                    place,
                );
            }
        }
    }

    fn phase_times(&mut self, stream: usize, crane: usize, epochs: &[Seen]) {
        // The first phase starts every process at once, which is not a restart.
        for phase in self.record.phases[1..].iter().filter(|phase| phase.strikes(crane)) {
            let (promise, what, start, limit) = match phase.kind {
                Kind::Restart => (23, "restarts took over 500 ms", phase.healed, RESUME),
                Kind::Centre => {
                    (23, "restarts of the centre took over 2 s", phase.healed, RESUME_CENTRE)
                }
                Kind::Handover => (29, "higher generations took over 500 ms", phase.from, RESUME),
                _ => continue,
            };
            let fresh = epochs.iter().filter(|it| it.began > phase.from).find_map(|it| it.messages);
            let span = (start, fresh.map_or(self.record.shutdown, |(first, _)| first));
            self.check_time(promise, what, span, limit, |judge| judge.place(stream, crane, start));
        }
        let sources = self.record.sources.iter().enumerate();
        for (id, source) in sources.filter(|(_, it)| (it.stream, it.crane) == (stream, crane)) {
            for (index, send) in source.sends.iter().enumerate() {
                let Fate::Lost(at) = self.fates[id][index] else { continue };
                let due = send.after + DEADLINE;
                let is_outage = |it: &&Phase| {
                    it.strikes(crane) && send.before < it.until && !it.kind.spares_a_path()
                };
                let (what, from, limit) = match self.phase_at(at).filter(is_outage) {
                    Some(phase) => (
                        "losses were reported over 1 s after an outage",
                        due.max(phase.healed),
                        LOSS_REPORT_AFTER,
                    ),
                    None => {
                        ("losses were reported over 100 ms after their deadline", due, LOSS_REPORT)
                    }
                };
                self.check_time(14, what, (from, at), limit, |judge| {
                    judge.place(stream, crane, at)
                });
            }
        }
    }

    /// The shares on time of the busy cranes, of what was sent or on its way during each phase.
    fn shares(&mut self) {
        let mut shares = std::collections::BTreeMap::<_, (u64, u64)>::new();
        let sources = self.record.sources.iter().zip(&self.fates);
        for (source, fates) in
            sources.filter(|(it, _)| !self.stream(it.stream).name.starts_with("light"))
        {
            let (name, crane) = (self.stream(source.stream).name, source.crane);
            for phase in &self.record.phases {
                let own = (3, format!("{name} of crane {crane}, with a path or a relay out"));
                let groups = match phase.kind {
                    Kind::Cut => vec![(3, "with a path cut".into()), own],
                    Kind::Relay => vec![(4, "with a relay killed or paused".into()), own],
                    _ if !phase.strikes(crane) => {
                        vec![(36, "while another stream's end fails".into())]
                    }
                    Kind::NotReading if !self.case.stops_reading(source.stream, crane) => {
                        vec![(36, "beside a crane that stops reading".into())]
                    }
                    _ => continue,
                };
                let sends = source.sends.iter().zip(fates);
                let during = sends.filter(|(send, _)| {
                    (phase.from - DEADLINE..phase.until).contains(&send.before)
                });
                let missed = during.clone().filter(|(send, fate)| !matches!(fate, Fate::OnTime(at) if *at <= send.before + DEADLINE));
                for group in groups {
                    let share = shares.entry(group).or_default();
                    *share = (
                        share.0 + missed.clone().count() as u64,
                        share.1 + during.clone().count() as u64,
                    );
                }
            }
        }
        for ((promise, what), (bad, sent)) in shares {
            let verdict =
                if sent > 0 && bad * ONE_IN <= sent { Verdict::Held } else { Verdict::Broken };
            let text = format!("{what}: {bad} of {sent} missed");
            self.findings.push(Finding { promise, verdict, is_timed: true, bad, text });
        }
    }
}
