//! The rates and times, against their limits.

use std::collections::BTreeMap;
use std::fmt;

use super::act_at;
use super::stream::Stream;
use crate::record::{DEADLINE, Kind, MS, Phase, What, Wire};

#[derive(Clone, Copy, Default)]
struct Share {
    sent: u64,
    missed: u64,
    /// Of those missed, the ones sent within a deadline of the fault's beginning.
    missed_at_onset: u64,
}

impl Share {
    fn add(&mut self, other: Self) {
        self.sent += other.sent;
        self.missed += other.missed;
        self.missed_at_onset += other.missed_at_onset;
    }

    fn percent(self) -> f64 {
        100.0 - 100.0 * self.missed as f64 / self.sent.max(1) as f64
    }

    fn line(self, what: &str) -> (bool, String) {
        let (percent, sent) = (self.percent(), self.sent);
        (
            sent > 0 && self.missed * 1000 <= sent,
            format!("99.9% on time {what}: {percent:.4}% of {sent}"),
        )
    }
}

/// The longest of some times, and where it was.
#[derive(Default)]
struct Longest {
    count: u64,
    time: u64,
    place: String,
}

impl Longest {
    fn add(&mut self, time: u64, place: impl FnOnce() -> String) {
        self.count += 1;
        if time > self.time {
            (self.time, self.place) = (time, place());
        }
    }

    fn line(&self, limit_ms: u64, what: &str) -> (bool, String) {
        let Self { count, time, place } = self;
        (
            *time <= limit_ms * MS,
            format!("{limit_ms} ms {what}: longest of {count} is {} ms ({place})", time / MS),
        )
    }
}

#[derive(Default)]
pub struct Figures {
    by_act: BTreeMap<String, Share>,
    cut: Share,
    relay: Share,
    bystanders: Share,
    beside_not_reading: Share,
    worst: Option<Share>,
    loss_report: Longest,
    loss_report_after: Longest,
    resume: Longest,
    resume_centre: Longest,
    handover: Longest,
    pub reported_late: usize,
    pub partial_records: usize,
    pub wire: Wire,
}

impl Figures {
    pub fn add(&mut self, stream: &Stream) {
        self.partial_records += usize::from(!stream.is_whole);
        let strikes = |phase: &Phase| phase.group.is_none_or(|group| group == stream.seen.group);
        let stopped_reading = stream.frames.iter().any(|got| matches!(got.what, What::Unread));
        let mut one_path_out = Share::default();
        for (place, phase) in stream.record.phases.iter().enumerate() {
            // The first phase starts every process at once, which is not a restart.
            if strikes(phase) && place > 0 {
                self.add_resume(stream, phase);
            }
            let total = match phase.kind {
                _ if !stream.seen.busy => continue,
                Kind::Cut => &mut self.cut,
                Kind::Relay => &mut self.relay,
                _ if !strikes(phase) => &mut self.bystanders,
                Kind::NotReading if !stopped_reading => &mut self.beside_not_reading,
                _ => continue,
            };
            let share = share(stream, phase);
            total.add(share);
            if matches!(phase.kind, Kind::Cut | Kind::Relay) {
                one_path_out.add(share);
                self.by_act.entry(phase.name.clone()).or_default().add(share);
            } else if share.missed > 0 {
                let name = format!("{}, bystanders with misses", phase.name);
                self.by_act.entry(name).or_default().add(share);
            }
        }
        if stream.seen.busy
            && self.worst.is_none_or(|worst| one_path_out.percent() < worst.percent())
        {
            self.worst = Some(one_path_out);
        }
        for epoch in &stream.epochs {
            let Some((host, zero)) = epoch.origin else { continue };
            for &(number, at) in &epoch.losses {
                let Some(sent) = stream.sent(host, zero + number) else { continue };
                let (due, phase) = (sent.after + DEADLINE, act_at(stream.record, at));
                let place = || stream.evidence(at, number);
                if strikes(phase) && sent.before < phase.until && !phase.kind.spares_a_path() {
                    self.loss_report_after.add(at.saturating_sub(due.max(phase.healed)), place);
                } else {
                    self.loss_report.add(at.saturating_sub(due), place);
                }
            }
        }
    }

    fn add_resume(&mut self, stream: &Stream, phase: &Phase) {
        let (longest, start) = match phase.kind {
            Kind::Restart => (&mut self.resume, phase.healed),
            Kind::Centre => (&mut self.resume_centre, phase.healed),
            Kind::Handover => (&mut self.handover, phase.from),
            _ => return,
        };
        let fresh = stream
            .epochs
            .iter()
            .filter(|epoch| epoch.began > phase.from)
            .find_map(|epoch| epoch.messages);
        let time = fresh.map_or(u64::MAX, |(first, _)| first.saturating_sub(start));
        longest.add(time, || stream.place(start));
    }

    pub fn write_acts(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.by_act.iter().try_for_each(|(name, Share { sent, missed, missed_at_onset })| {
            writeln!(f, "{name}: {missed} of {sent} missed, {missed_at_onset} of them at its onset")
        })
    }

    /// Whether each limit was met, and its line.
    pub fn lines(&self) -> Vec<(bool, String)> {
        let (partial, late, Wire { datagrams, fullest_second, held_up, longest_hold, .. }) =
            (self.partial_records, self.reported_late, self.wire);
        let held_up = 100.0 * held_up as f64 / datagrams.max(1) as f64;
        vec![
            self.cut.line("with a path cut"),
            self.relay.line("with a relay killed or paused"),
            self.worst.unwrap_or_default().line("for the worst stream in those two"),
            self.bystanders.line("while another stream's end fails"),
            self.beside_not_reading.line("beside a crane that stops reading"),
            (
                // A second's worth, and the burst that pacing allows.
                fullest_second <= 1020,
                format!(
                    "102% of a hop's rate in its fullest second: {:.1}%",
                    fullest_second as f64 / 10.0
                ),
            ),
            self.loss_report.line(100, "from a deadline to its loss report"),
            self.loss_report_after
                .line(1000, "from the end of a blackout or a pause to its loss reports"),
            self.resume.line(500, "from a restart to a message"),
            self.resume_centre.line(2000, "from a centre's restart to a message"),
            self.handover.line(500, "from a higher generation's start to its message"),
            (
                partial == 0,
                format!(
                    "a whole record: {partial} streams have holes; {late} messages were reported late; \
                     the proxies held up {held_up:.2}% of {datagrams} datagrams by over 2 ms, and one by {} ms",
                    longest_hold / MS
                ),
            ),
        ]
    }
}

/// Of the messages that were sent, or still on their way, during `phase`.
fn share(stream: &Stream, phase: &Phase) -> Share {
    let mut share = Share::default();
    for (sent, on_time) in stream.seen.sent.iter().zip(&stream.on_time) {
        let [first, onset, end] = [phase.from - DEADLINE, phase.from + DEADLINE, phase.until]
            .map(|time| sent.partition_point(|sent| sent.before < time));
        let missed_before =
            |end| on_time[first..end].iter().filter(|on_time| !**on_time).count() as u64;
        share.add(Share {
            sent: (end - first) as u64,
            missed: missed_before(end),
            missed_at_onset: missed_before(onset),
        });
    }
    share
}
