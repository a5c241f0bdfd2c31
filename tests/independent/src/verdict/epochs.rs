//! What is promised of whole epochs: how they begin and end, whose they are, and what lies between them.

use super::stream::{Epoch, Stream};
use super::{Promise, Verdict, act_at};
use crate::record::{DEADLINE, Instance, Kind, MS, What};

/// A process that is killed may not have written the lines of its last moments.
const UNWRITTEN: u64 = 2000 * MS;

pub fn check(stream: &Stream, verdict: &mut Verdict) {
    progress(stream, verdict);
    senders(stream, verdict);
    if stream.is_whole {
        endings(stream, verdict);
        for host in 0..if stream.seen.content.goes_back() { 1 } else { 2 } {
            for instance in stream.instances(stream.seen.sender(host)) {
                refusals(stream, host, instance, verdict);
            }
        }
    }
}

fn progress(stream: &Stream, verdict: &mut Verdict) {
    let (_, phases) = stream.record.phases.split_last().expect("a run ends on a silent phase");
    for phase in phases {
        let fresh = phase.healed + DEADLINE..=phase.until;
        let mut messages =
            stream.frames.iter().filter(|got| matches!(got.what, What::Message { .. }));
        let resumed = messages.any(|got| fresh.contains(&got.at));
        verdict.demand(Promise::Progress, resumed, || {
            stream.evidence(phase.healed, "it never resumed")
        });
        if phase.kind == Kind::Blackout && stream.is_whole {
            let news = stream
                .frames
                .iter()
                .filter(|got| matches!(got.what, What::LinkDown | What::LinkUp));
            let mut news = news
                .filter(|got| got.at > phase.from)
                .map(|got| (got.at, matches!(got.what, What::LinkUp)));
            // A later fault's `link_up` must not pass for this one's.
            let is_reported = news.any(|(at, is_up)| at <= phase.until && !is_up)
                && news.next().is_some_and(|(_, is_up)| is_up);
            verdict.demand(Promise::Blackout, is_reported, || {
                stream.evidence(phase.from, "no link_down and link_up")
            });
        }
    }
}

/// Each epoch carries the sends of one process, which knows of it. Its console had the right to the crane.
fn senders(stream: &Stream, verdict: &mut Verdict) {
    let mut taken = [0, 0];
    let mut before: Option<(&Epoch, &Instance)> = None;
    for epoch in &stream.epochs {
        let Some((host, zero)) = epoch.origin else { continue };
        let evidence = |what| move || stream.evidence(epoch.began, what);
        verdict.demand(
            Promise::Epochs,
            zero >= taken[host],
            evidence("it numbers sends of an earlier epoch"),
        );
        taken[host] = zero + epoch.next;
        let instance =
            |index| stream.life_at(stream.seen.sender(host), stream.sent(host, index)?.after);
        let sender = instance(zero).filter(|first| {
            instance(taken[host] - 1).is_some_and(|last| last.started == first.started)
        });
        verdict.demand(
            Promise::Epochs,
            sender.is_some(),
            evidence("it numbers more than one process was sent"),
        );
        let Some(sender) = sender else { continue };
        let is_known =
            stream.lines(sender).any(|line| line.event == "new_epoch" && line.epoch() == epoch.id);
        let died_young = sender.killed.is_some_and(|killed| killed < epoch.began + UNWRITTEN);
        verdict.demand(
            Promise::Epochs,
            is_known || died_young,
            evidence("its sender never announced it"),
        );

        let receiver = stream.life_at(stream.seen.receiver(epoch.host), epoch.began);
        let console = receiver.filter(|_| stream.seen.content.goes_back()).unwrap_or(sender);
        if let Some((old, holder)) = before.filter(|(_, holder)| holder.node != console.node) {
            let was_heard = old.messages.is_some_and(|(_, last)| last + 100 * MS > epoch.began);
            let may = console.generation > holder.generation
                || console.generation == holder.generation && !was_heard;
            verdict.demand(Promise::Generations, may, evidence("a second console took the crane"));
        }
        before = Some((epoch, console));
    }
}

fn endings(stream: &Stream, verdict: &mut Verdict) {
    let receiver = |epoch: &Epoch| {
        stream
            .life_at(stream.seen.receiver(epoch.host), epoch.began)
            .map(|instance| instance.started)
    };
    for (old, new) in stream.epochs.iter().zip(stream.epochs.iter().skip(1)) {
        let evidence = |what| move || stream.evidence(new.began, what);
        let is_told = old.ended.is_some() || receiver(old) != receiver(new);
        verdict.demand(Promise::Epochs, is_told, evidence("the last epoch's end went untold"));
        verdict.demand(
            Promise::Epochs,
            !matches!(old.ended, Some((_, true))),
            evidence("a false clean end"),
        );
        // The rest of an epoch that ends is never numbered, so a cut or a pause must not end one.
        let phase = act_at(stream.record, new.began);
        let keeps_epochs =
            phase.kind.spares_a_path() || matches!(phase.kind, Kind::Blackout | Kind::Stall);
        let has_cause = !keeps_epochs && phase.group.is_none_or(|group| group == stream.seen.group);
        verdict.demand(
            Promise::Epochs,
            has_cause,
            evidence("a new epoch, though neither end restarted"),
        );
    }
    let Some(last) = stream.epochs.last() else { return };
    let unaccounted = last
        .origin
        .map(|(host, zero)| stream.seen.sent[host].len() as i64 - (zero + last.next) as i64);
    verdict.demand(Promise::Numbers, unaccounted == Some(0), || {
        stream.evidence(
            last.began,
            format!("the last epoch leaves {unaccounted:?} sends unaccounted for"),
        )
    });
    // The consoles are stopped first, so they do not hear the cranes stop.
    let is_clean = matches!(last.ended, Some((_, true))) || stream.seen.content.goes_back();
    verdict.demand(Promise::Epochs, is_clean, || {
        stream.evidence(last.began, "no clean end on SIGTERM")
    });
}

/// A sender's lines tell when it had no epoch. All that it was sent meanwhile and did not number must be refused.
fn refusals(stream: &Stream, host: usize, instance: &Instance, verdict: &mut Verdict) {
    let sent = &stream.seen.sent[host];
    let sent_by = |time| sent.partition_point(|sent| sent.before <= time) as u64;
    let written = instance.killed.map_or(u64::MAX, |killed| killed.saturating_sub(UNWRITTEN));
    let (mut since, mut owed, mut refused, mut is_open) = (None, 0, 0, false);
    for line in stream.lines(instance) {
        match line.event.as_str() {
            "ready" | "epoch_ended" => (since, is_open) = (Some(sent_by(line.time_ns)), false),
            "new_epoch" => {
                verdict.demand(Promise::Epochs, !is_open, || {
                    stream.evidence(line.time_ns, "a sender's end untold")
                });
                is_open = true;
                let origin = stream
                    .epochs
                    .iter()
                    .find(|epoch| epoch.id == line.epoch())
                    .and_then(|epoch| epoch.origin);
                if let Some((since, (_, zero))) = since.take().zip(origin) {
                    owed += zero.min(sent_by(written)).saturating_sub(since);
                }
            }
            "refused" => refused += line.count,
            _ => {}
        }
    }
    owed += since.map_or(0, |since| sent_by(written).saturating_sub(since));
    verdict.demand(Promise::Refusals, refused >= owed, || {
        stream.evidence(
            instance.started,
            format!("{owed} sends got no number, but only {refused} were refused"),
        )
    });
}
