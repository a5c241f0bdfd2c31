//! One epoch at the sender: messages go into the window, and paced datagrams come out.

use super::health::Health;
use super::plan::{Outlook, plan};
use super::scheduler::{Job, Scheduler};
use super::window::Window;
use crate::clock::BestEcho;
use crate::epoch::Channel;
use crate::handshake::Agreement;
use crate::hop::Link;
use crate::pacer::Pacer;
use crate::wire::Kind;
use crate::wire::note::{Echo, Heartbeat, Report};
use crate::{
    Epoch, GUARD, Outbox, PathState, Policy, Rate, Redundancy, Refusal, Role, SenderPathStats,
    SenderStats, Seq, Span, StreamConfig, TICK, Time, WallOffset,
};

/// How far ahead of its rate a path may get. A frame then leaves in one or two system calls, and
/// waits no longer in the link's queue than it would have here.
const BURST: Span = Span::from_millis(2);
/// When a stream falls silent, only heartbeats can number its last losses, and a burst counted in
/// datagrams could swallow a second of them. So for a moment they come more often.
const FLURRY: std::ops::Range<Span> = Span::from_millis(25)..Span::from_millis(125);
const FLURRY_EVERY: Span = Span::from_millis(5);
/// A path that fails for this long, though its relay answers, tries another relay.
const SHUN_AFTER: Span = Span::from_millis(300);

pub struct Outflow {
    pub epoch: Epoch,
    /// The receiver has been heard in this epoch.
    pub confirmed: bool,
    closing: bool,
    redundancy: Redundancy,
    deadline: Span,
    window: Window,
    scheduler: Scheduler,
    paths: Vec<Path>,
    pacers: Vec<Pacer>,
    heartbeat_at: Option<Time>,
    /// The last message's number and time, as last noticed.
    last_message: (Seq, Time),
    /// The newest report's time, on the receiver's clock.
    reported: Time,
    wall: Option<WallOffset>,
    wakeup: Option<Time>,
    rng: fastrand::Rng,
    note: Vec<u8>,
}

struct Path {
    channel: Channel,
    health: Health,
    echo: BestEcho,
    /// Whose echo this path's last heartbeat carried. Each carries all in turn.
    echoed: usize,
    /// A heartbeat waits for room like anything else, or a thin path's own queue would drop them all.
    owes_heartbeat: bool,
    report_every: Span,
    shunned_at: Time,
}

impl Outflow {
    pub fn new(
        now: Time,
        agreement: &Agreement,
        config: &StreamConfig,
        redundancy: Redundancy,
        seed: u64,
    ) -> Self {
        let rates = || agreement.terms.paths.iter().map(|&(rate, _)| rate);
        let path = |(index, rate)| Path {
            channel: Channel::new(agreement, Role::Sender, index),
            health: Health::new(now, rate, config.paths[index].min_delay),
            echo: BestEcho::default(),
            echoed: index,
            owes_heartbeat: false,
            report_every: TICK,
            shunned_at: now,
        };
        let window = Window::new(agreement);
        let mut outflow = Self {
            epoch: agreement.epoch,
            confirmed: false,
            closing: false,
            redundancy,
            deadline: agreement.terms.deadline,
            scheduler: Scheduler::new(redundancy.policy, config.paths.len(), &window),
            window,
            paths: rates().enumerate().map(path).collect(),
            pacers: rates().map(Pacer::new).collect(),
            heartbeat_at: None,
            last_message: (Seq(0), Time::default()),
            reported: Time::default(),
            wall: None,
            wakeup: None,
            rng: fastrand::Rng::with_seed(seed),
            note: Vec::new(),
        };
        outflow.replan();
        outflow
    }

    /// Returns the message's number, and whether it will be carried.
    pub fn send(&mut self, now: Time, sent_at: Time, message: &[u8]) -> (Seq, bool) {
        let (seq, carried) =
            (self.next_seq(), self.scheduler.has_room(now - sent_at, &self.pacers));
        if carried {
            self.window.push(sent_at, message);
            self.scheduler.assign(&self.window, &self.pacers);
        } else {
            self.window.skip(1);
        }
        (seq, carried)
    }

    pub fn skip(&mut self, count: u64) {
        self.window.skip(count);
    }

    pub fn next_seq(&self) -> Seq {
        self.window.next_seq()
    }

    /// Returns how long the last messages still need looking after.
    pub fn close(&mut self) -> Span {
        self.closing = true;
        self.deadline
    }

    pub fn take_report(&mut self, now: Time, path: usize, body: &[u8]) -> Result<(), Refusal> {
        self.paths[path].channel.open_note(body, &mut self.note)?;
        let report = Report::parse(&self.note, self.paths.len())?;
        self.paths[path].echo.offer(Echo { path, left: report.at, arrived: now });
        if report.at > self.reported {
            self.reported = report.at;
            for (path, entry) in self.paths.iter_mut().zip(&report.paths) {
                path.health.take_report(now, entry);
            }
        }
        Ok(())
    }

    /// What a path's relay needs to know: the horizon, and the appetite for recoded datagrams.
    pub fn relay_brief(&self, path: usize) -> (Span, u8) {
        let idle = self.redundancy.policy == Policy::Copies || self.paths[path].health.shut_out;
        let working =
            self.paths.iter().filter(|path| path.health.state() == PathState::Working).count();
        let appetite = if idle {
            0
        } else if working >= 3 {
            1
        } else {
            4
        };
        (self.scheduler.duty(path).horizon, appetite)
    }

    /// Counts the hop's own traffic against a path's rate.
    pub fn charge(&mut self, now: Time, path: usize, bytes: usize) {
        self.pacers[path].spend(now, bytes);
    }

    pub fn tick(&mut self, now: Time, links: &mut [Link], wall: Option<WallOffset>) {
        (self.wall, self.heartbeat_at) = (wall, Some(now));
        for ((path, pacer), link) in self.paths.iter_mut().zip(&mut self.pacers).zip(links) {
            path.health.tick(now);
            // Just under the rate, so that the link's clock being slow builds no queue.
            pacer.set_rate(Rate(path.health.congestion.rate.0 / 200 * 199));
            let failing = path.health.failing_for(now) >= SHUN_AFTER || path.health.shut_out;
            if failing && now - path.shunned_at >= SHUN_AFTER {
                path.shunned_at = now;
                link.shun(now);
            }
        }
        self.replan();
    }

    fn judge_paths(&mut self, now: Time) {
        let works = |path: &Path| path.health.state() == PathState::Working;
        let working = self.paths.iter().filter(|path| works(path)).count();
        let mut changed = false;
        for path in &mut self.paths {
            let another_works = working > usize::from(works(path));
            changed |=
                path.health.judge(now, self.deadline - GUARD, path.report_every, another_works);
        }
        if changed {
            self.replan();
        }
    }

    fn replan(&mut self) {
        let outlook = |Path { health, .. }: &Path| Outlook {
            state: health.state(),
            rate: health.congestion.rate,
            delay: health.delay(),
        };
        let outlooks: Vec<_> = self.paths.iter().map(outlook).collect();
        self.scheduler.set_duties(&plan(self.redundancy, self.deadline - GUARD, &outlooks));
    }

    pub fn transmit(
        &mut self,
        now: Time,
        links: &mut [Link],
        outbox: &mut Outbox,
        stats: &mut [SenderPathStats],
    ) {
        self.window.expire(now, self.deadline);
        self.judge_paths(now);
        let beat = self.heartbeat_is_due(now);
        self.wakeup = self.heartbeat_at;
        for (index, (link, stats)) in links.iter_mut().zip(stats).enumerate() {
            let mut bytes = 0;
            self.paths[index].owes_heartbeat |= beat;
            if self.paths[index].owes_heartbeat && self.pacers[index].backlog(now) <= BURST {
                self.paths[index].owes_heartbeat = false;
                bytes += self.send_heartbeat(now, index, link, outbox);
                self.pacers[index].spend(now, bytes);
            }
            bytes += self.send_data(now, index, link, outbox, stats);
            stats.bytes += bytes as u64;
            let path = &mut self.paths[index];
            if bytes > 0 {
                path.health.sent(now, path.channel.counter, bytes);
            }
            // Waiting for the backlog to go, not just for one datagram's room, makes fewer wake-ups.
            let room = self.pacers[index].drained_to(BURST / 4);
            let data = self.scheduler.next_due(index, &self.window).map(|due| due.max(room));
            let data = path.owes_heartbeat.then_some(room).or(data);
            let overdue = path.health.overdue_at(path.report_every);
            self.wakeup =
                [self.wakeup, data, overdue].into_iter().flatten().filter(|&at| at > now).min();
        }
    }

    fn heartbeat_is_due(&mut self, now: Time) -> bool {
        if self.last_message.0 != self.next_seq() {
            self.last_message = (self.next_seq(), now);
        }
        let due = self.heartbeat_at.take_if(|at| *at <= now).is_some();
        if due && FLURRY.contains(&(now - self.last_message.1)) {
            self.heartbeat_at = Some(now + FLURRY_EVERY);
        }
        due
    }

    fn send_heartbeat(
        &mut self,
        now: Time,
        index: usize,
        link: &mut Link,
        outbox: &mut Outbox,
    ) -> usize {
        let (count, last) = (self.paths.len(), self.paths[index].echoed);
        let echo = (1..=count).find_map(|step| self.paths[(last + step) % count].echo.0);
        let path = &mut self.paths[index];
        path.echoed = echo.map_or(last, |echo| echo.path);
        let (mark, report_every) = (self.window.mark(now), path.report_every);
        let heartbeat =
            Heartbeat { mark, closing: self.closing, report_every, echo, wall: self.wall };
        link.send(Kind::Note, outbox, |out| path.channel.seal_note(out, |out| heartbeat.write(out)))
    }

    fn send_data(
        &mut self,
        now: Time,
        index: usize,
        link: &mut Link,
        outbox: &mut Outbox,
        stats: &mut SenderPathStats,
    ) -> usize {
        let (channel, pacer) = (&mut self.paths[index].channel, &mut self.pacers[index]);
        let (encoder, mut total) = (self.window.encoder(), 0);
        while pacer.backlog(now) <= BURST
            && let Some(job) = self.scheduler.next_job(now, index, &self.window)
        {
            let (kind, count) = match job {
                Job::Source(_) => (Kind::Source, &mut stats.sources),
                Job::Repair(_) => (Kind::Repair, &mut stats.repairs),
            };
            let content = |out: &mut Vec<u8>| match job {
                Job::Source(number) => {
                    out.extend((number as u32).to_be_bytes());
                    out.extend_from_slice(encoder.symbol(number));
                }
                Job::Repair(run) => encoder.write_repair(self.rng.u16(..), &[run], out),
            };
            let bytes = link.send(kind, outbox, |out| channel.tag_data(kind, out, content));
            pacer.spend(now, bytes);
            *count += u64::from(bytes > 0);
            total += bytes;
        }
        total
    }

    pub fn next_wakeup(&self) -> Option<Time> {
        self.wakeup
    }

    pub fn add_readings(&self, stats: &mut SenderStats) {
        stats.epoch = Some(self.epoch);
        for (stats, Path { health, .. }) in stats.paths.iter_mut().zip(&self.paths) {
            stats.state = health.state();
            stats.loss = health.losses.loss();
            stats.burst = health.losses.burst();
            stats.delay = health.delay();
        }
        let working = || stats.paths.iter().filter(|path| path.state == PathState::Working);
        // Two paths that lose up to 5% are what the promise is made for; one that hardly loses will do.
        let clean = working().filter(|path| path.loss < 0.001).count();
        stats.survives_a_cut = working().count() >= 3 || clean >= 2;
    }
}
