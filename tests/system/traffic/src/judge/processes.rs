//! What the processes logged and how they ended, and what the proxies saw.

use super::{Finding, Judge, Verdict};
use crate::limits::{EXIT, EXIT_RELAY, RATE_PERCENT};
use crate::plan::{Node, Way};
use crate::record::{Line, Source};
use crate::site::name;
use crate::sys::{MS, SIGKILL};

const BLAMING: [&str; 4] =
    ["min_delay_contradicted", "clock_claim_contradicted", "drift_exceeded", "relay_quarantined"];

impl Judge<'_> {
    pub(super) fn processes(&mut self) {
        for life in &self.record.lives {
            let who = |_: &Self| name(life.node);
            let ended_well = match life.signalled {
                // A signal in its first moments finds no handler yet.
                Some((at, _)) if at < life.started + 100 * MS && life.lines.is_empty() => {
                    life.exited.is_some()
                }
                Some((_, signal)) => {
                    life.exited.is_some_and(|(_, success)| success || signal == SIGKILL)
                }
                None => false,
            };
            self.check(
                30,
                "processes exited unasked, with an error, or not at all",
                ended_well,
                who,
            );
            if let (Some((told, signal)), Some((gone, _))) = (life.signalled, life.exited) {
                match life.node {
                    _ if signal == SIGKILL => {}
                    Node::Relay(..) => self.check_time(
                        28,
                        "relays took over 5.2 s to stop",
                        (told, gone),
                        EXIT_RELAY,
                        who,
                    ),
                    _ => {
                        self.check_time(25, "ends took over 1.2 s to stop", (told, gone), EXIT, who)
                    }
                }
            }
            let blame = life.lines.iter().find(|line| BLAMING.contains(&line.text("alarm")));
            self.check(
                22,
                "processes blamed a true claim or an honest relay",
                blame.is_none(),
                |_| blame.unwrap().0.clone(),
            );
        }
        self.refusals();

        let wire = &self.record.wire;
        let mut say = |promise, bad, text| {
            self.findings.push(Finding {
                promise,
                verdict: if bad > 0 { Verdict::Broken } else { Verdict::Held },
                is_timed: false,
                bad,
                text,
            });
        };
        say(
            21,
            wire.oversize,
            format!("{} of {} datagrams were over the MTU", wire.oversize, wire.datagrams),
        );
        let (readable, sampled, replayed) = (wire.readable, wire.datagrams / 256, wire.replayed);
        say(
            57,
            readable,
            format!(
                "{readable} of {sampled} sampled datagrams showed plain text; {replayed} were replayed or damaged"
            ),
        );
        for lane in wire.lanes.iter().filter(|lane| lane.way == Way::ToCentre || self.case.phased) {
            let path = &self.case.paths[lane.path];
            let percent = lane.fullest as f64 * 8e-4 / path.mbit as f64;
            let example =
                |_: &Self| format!("crane {} on {}, {percent:.1}%", lane.crane, path.name);
            self.check_unless_slow(
                true,
                21,
                "cranes' hops carried over 102% of their rate in some second",
                percent <= RATE_PERCENT as f64,
                example,
            );
        }
    }

    /// A sender that was not killed has numbered or refused all that reached its socket.
    fn refusals(&mut self) {
        for source in &self.record.sources {
            for life in self.lives(source.node) {
                let (Some((told, signal)), Some((gone, _))) = (life.signalled, life.exited) else {
                    continue;
                };
                let lines: Vec<_> = self.lines(life, source.stream, source.crane).collect();
                let Some(ready) = lines.iter().find(|line| line.text("event") == "ready") else {
                    continue;
                };
                if signal == SIGKILL
                    || life.lines.iter().any(|line| line.text("event") == "lines_dropped")
                {
                    continue;
                }
                let sum = |event, key| {
                    lines
                        .iter()
                        .filter(|line| line.text("event") == event)
                        .map(|line| line.number(key))
                        .sum::<u64>()
                };
                let (numbered, refused, ready) =
                    (sum("epoch_ended", "next"), sum("refused", "count"), ready.number("time_ns"));
                let least = source
                    .sends
                    .iter()
                    .filter(|send| send.before > ready && send.after < told)
                    .count() as u64;
                let most = source
                    .sends
                    .iter()
                    .filter(|send| send.after > life.started && send.before < gone)
                    .count() as u64;
                let example = |judge: &Self| {
                    format!(
                        "{}: {numbered} numbered and {refused} refused, of {least} to {most}",
                        judge.place(source.stream, source.crane, told)
                    )
                };
                self.check(
                    19,
                    "senders' numbers and refusals did not add up",
                    (least..=most).contains(&(numbered + refused)),
                    example,
                );
                // A slow stop numbers sends beyond `least`, and those could hide missing refusals.
                let owed = self.passed_over(source, &lines);
                self.check(
                    19,
                    "senders refused fewer than they were sent between epochs",
                    refused >= owed,
                    example,
                );
            }
        }
    }

    /// The sends that came after a sender's start or an epoch's end, but before the number 0 of the next epoch.
    fn passed_over(&self, source: &Source, lines: &[&Line]) -> u64 {
        let (mut since, mut count) = (None, 0);
        for line in lines {
            match line.text("event") {
                "ready" | "epoch_ended" => {
                    since =
                        Some(source.sends.partition_point(|it| it.before <= line.number("time_ns"))
                            as i64)
                }
                "new_epoch" => {
                    let origins = self
                        .seen
                        .iter()
                        .filter(|it| it.id == line.epoch())
                        .filter_map(|it| it.origin);
                    let zero = origins
                        .filter(|it| std::ptr::eq(&self.record.sources[it.0], source))
                        .map(|it| it.1)
                        .min();
                    count += since
                        .take()
                        .zip(zero)
                        .map_or(0, |(since, zero)| (zero - since).max(0) as u64);
                }
                _ => {}
            }
        }
        count
    }
}
