//! One epoch at the sender: messages go into the window, and paced datagrams come out.

use std::collections::VecDeque;
use std::ops::Range;

use super::health::Health;
use super::pulse::Pulse;
use super::scheduler::Scheduler;
use super::steering::Steering;
use super::window::Window;
use crate::clock::BestEcho;
use crate::handshake::Agreement;
use crate::hop::FirstHop;
use crate::pacer::Pacer;
use crate::protection::PacketProtection;
use crate::wire::Kind;
use crate::wire::control::{Echo, Heartbeat, HighWaterMark, Report};
use crate::{
    DropReason, Epoch, Outbox, PathConfig, Rate, Redundancy, Role, SenderPathStats, SenderStats,
    Seq, StreamConfig, TICK, Time, TimeDelta, WallOffset,
};

/// How far ahead of its rate a path may get. A frame then leaves in one or two system calls, and
/// waits no longer in the link's queue than it would have here.
pub const BURST: TimeDelta = TimeDelta::from_millis(2);
/// When a stream falls silent, only heartbeats can number its last losses, and a burst counted in
/// datagrams could swallow a second of them. So for a moment they come more often, as they do
/// while no path is known to carry it.
const FLURRY: Range<TimeDelta> = TimeDelta::from_millis(25)..TimeDelta::from_millis(125);
const FLURRY_EVERY: TimeDelta = TimeDelta::from_millis(5);
/// A loss is to be reported this soon after its deadline. With a deadline shorter still, the first
/// heartbeat after an outage is in time for that.
const REPORT_LOSS_WITHIN: TimeDelta = TimeDelta::from_millis(100);
/// A path that fails for this long, though its relay answers, tries another relay.
const BACK_OFF_AFTER: TimeDelta = TimeDelta::from_millis(300);

pub struct Outflow {
    pub epoch: Epoch,
    /// The receiver has been heard in this epoch.
    pub confirmed: bool,
    closing: bool,
    deadline: TimeDelta,
    window: Window,
    scheduler: Scheduler,
    steering: Steering,
    paths: Vec<Path>,
    pacers: Vec<Pacer>,
    heartbeat_at: Option<Time>,
    /// One from each tick of the last deadline or so, if that is long enough to need them.
    marks: VecDeque<HighWaterMark>,
    /// The last message's number and time, as last noticed.
    last_message: (Seq, Time),
    wall: Option<WallOffset>,
    wakeup: Option<Time>,
    rng: fastrand::Rng,
    note: Vec<u8>,
    mix: Vec<Range<u64>>,
}

struct Path {
    channel: PacketProtection,
    echo: BestEcho,
    /// Whose echo this path's last heartbeat carried. Each carries all in turn.
    echoed: usize,
    pulse: Pulse,
    backed_off_at: Time,
}

impl Outflow {
    pub fn new(
        now: Time,
        agreement: &Agreement,
        config: &StreamConfig,
        redundancy: Redundancy,
        seed: u64,
    ) -> Self {
        let rates = || agreement.offer.paths.iter().map(|path| path.rate);
        let deadline = agreement.offer.deadline;
        let health = |(rate, path): (Rate, &PathConfig)| Health::new(now, rate, path.min_delay);
        let path = |(index, rate)| Path {
            channel: PacketProtection::new(agreement, Role::Sender, index),
            echo: BestEcho::default(),
            echoed: index,
            pulse: Pulse::new(rate),
            backed_off_at: now,
        };
        let window = Window::new(agreement);
        let mut outflow = Self {
            epoch: agreement.epoch,
            confirmed: false,
            closing: false,
            deadline,
            scheduler: Scheduler::new(config.paths.len(), &window),
            steering: Steering::new(
                redundancy,
                deadline,
                rates().zip(&config.paths).map(health).collect(),
            ),
            window,
            paths: rates().enumerate().map(path).collect(),
            pacers: rates().map(Pacer::new).collect(),
            heartbeat_at: None,
            marks: VecDeque::new(),
            last_message: (Seq(0), Time::default()),
            wall: None,
            wakeup: None,
            rng: fastrand::Rng::with_seed(seed),
            note: Vec::new(),
            mix: Vec::new(),
        };
        outflow.replan(now);
        outflow
    }

    /// Returns the message's number, and whether it will be carried.
    pub fn send(&mut self, now: Time, sent_at: Time, message: &[u8]) -> (Seq, bool) {
        let (seq, carried) =
            (self.next_seq(), self.scheduler.has_room(now - sent_at, &self.pacers));
        if carried {
            self.window.push(sent_at, message);
            // Fewer datagrams make a burst that is counted in datagrams last longer, and miss more.
            // So messages share a symbol only when bytes are what the operator is short of.
            if !self.steering.is_thrifty() {
                self.window.flush();
            }
            self.book(message.len());
        } else {
            self.window.skip(1);
        }
        (seq, carried)
    }

    fn book(&mut self, message_bytes: usize) {
        let sources = self.scheduler.book(&self.window, &self.pacers);
        self.steering.spending.add_message(message_bytes, sources);
    }

    pub fn skip(&mut self, count: u64) {
        self.window.skip(count);
    }

    pub fn next_seq(&self) -> Seq {
        self.window.next_seq()
    }

    /// Returns how long the last messages still need looking after.
    pub fn close(&mut self) -> TimeDelta {
        self.closing = true;
        self.deadline
    }

    pub fn take_report(&mut self, now: Time, path: usize, body: &[u8]) -> Result<(), DropReason> {
        self.paths[path].channel.open_control(body, &mut self.note)?;
        let report = Report::parse(&self.note, self.paths.len())?;
        self.paths[path].echo.offer(Echo { path, left: report.at, arrived: now });
        self.steering.take_report(now, &report);
        Ok(())
    }

    /// What a path's relay needs to know: the horizon, and the appetite for recoded datagrams.
    pub fn relay_brief(&self, path: usize) -> (TimeDelta, u8) {
        let (duty, health) = (self.scheduler.duty(path), &self.steering.paths[path]);
        // The relay multiplies this by its own hop's loss, so it adds nothing if the loss is not there.
        let recoding_ratio = duty.recoded / (duty.load() * health.record.cautious_loss()).max(0.01);
        (duty.reach.aim, if health.shut_out { 0 } else { recoding_ratio as u8 })
    }

    /// Counts the hop's own traffic against a path's rate.
    pub fn charge(&mut self, now: Time, path: usize, bytes: usize) {
        self.pacers[path].spend(now, bytes);
        self.paths[path].pulse.chattered(now, bytes);
        self.steering.spending.add_wire(bytes as f64);
    }

    pub fn has_room_for_chatter(&self, now: Time, path: usize) -> bool {
        self.paths[path].pulse.chatter.has_room(now)
    }

    pub fn tick(&mut self, now: Time, links: &mut [FirstHop], wall: Option<WallOffset>) {
        (self.wall, self.heartbeat_at) = (wall, Some(now));
        self.steering.tick(now);
        if self.deadline > REPORT_LOSS_WITHIN {
            self.window.flush();
            self.marks.push_back(self.window.mark(now));
            while self
                .marks
                .pop_front_if(|mark| now - mark.at > self.deadline + REPORT_LOSS_WITHIN)
                .is_some()
            {}
        }
        for (index, (path, link)) in self.paths.iter_mut().zip(links).enumerate() {
            let health = &self.steering.paths[index];
            // Just under the rate, so that the link's clock being slow builds no queue.
            self.pacers[index].set_rate(Rate(health.congestion.rate.0 / 200 * 199));
            let failing = health.failing_for(now) >= BACK_OFF_AFTER || health.shut_out;
            if failing && now - path.backed_off_at >= BACK_OFF_AFTER {
                path.backed_off_at = now;
                link.back_off(now);
            }
        }
        self.replan(now);
    }

    fn replan(&mut self, now: Time) {
        let duties = self.steering.plan(now, &self.scheduler);
        self.scheduler.set_duties(now, &duties, &self.window);
    }

    pub fn transmit(
        &mut self,
        now: Time,
        links: &mut [FirstHop],
        outbox: &mut Outbox,
        stats: &mut [SenderPathStats],
    ) {
        self.window.flush();
        self.book(0);
        self.window.expire(now, self.deadline);
        if self.steering.judge(now) {
            self.replan(now);
        }
        let beat = self.heartbeat_is_due(now);
        self.wakeup = self.heartbeat_at;
        for (index, (link, stats)) in links.iter_mut().zip(stats).enumerate() {
            if beat {
                self.paths[index].pulse.beat(now);
            }
            let mut bytes = 0;
            if self.paths[index].pulse.take_due(now) {
                bytes += self.send_heartbeat(now, index, link, outbox);
                self.pacers[index].spend(now, bytes);
                self.paths[index].pulse.sent_heartbeat(now, bytes, &self.pacers[index]);
            }
            if self.paths[index].pulse.due().is_none() {
                bytes += self.send_data(now, index, link, outbox, stats);
            }
            stats.bytes += bytes as u64;
            let (path, health) = (&self.paths[index], &mut self.steering.paths[index]);
            if bytes > 0 {
                health.sent(now, path.channel.packet_number, bytes);
                // The relay's additions are on the wire too.
                self.steering.spending.add_wire(bytes as f64 * (1.0 + health.record.recoded()));
            }
            // Waiting for the backlog to go, not just for one datagram's room, makes fewer wake-ups.
            let room = self.pacers[index].drained_to(BURST / 4);
            let data = self.scheduler.next_due(index).map(|due| due.max(room));
            let data = path.pulse.due().or(data);
            let overdue = health.overdue_at();
            self.wakeup =
                [self.wakeup, data, overdue].into_iter().flatten().filter(|&at| at > now).min();
        }
    }

    fn heartbeat_is_due(&mut self, now: Time) -> bool {
        if self.last_message.0 != self.next_seq() {
            self.last_message = (self.next_seq(), now);
        }
        let due = self.heartbeat_at.take_if(|at| *at <= now).is_some();
        let quiet = now - self.last_message.1;
        let shedding = || quiet < FLURRY.end && !self.steering.has_a_way;
        if due && (FLURRY.contains(&quiet) || shedding()) {
            self.heartbeat_at = Some(now + FLURRY_EVERY);
        }
        due
    }

    fn send_heartbeat(
        &mut self,
        now: Time,
        index: usize,
        link: &mut FirstHop,
        outbox: &mut Outbox,
    ) -> usize {
        let (count, last) = (self.paths.len(), self.paths[index].echoed);
        let echo = (1..=count).find_map(|step| self.paths[(last + step) % count].echo.0);
        let path = &mut self.paths[index];
        path.echoed = echo.map_or(last, |echo| echo.path);
        // Young enough to come two ticks before its deadline, in case the next heartbeat is held up.
        let age = self.scheduler.duty(index).reach.horizon - TICK * 2;
        let earlier = self.marks.iter().rfind(|mark| now - mark.at >= age);
        let heartbeat = Heartbeat {
            mark: self.window.mark(now),
            closing: self.closing,
            report_every: self.steering.paths[index].report_every(),
            echo,
            wall: self.wall,
            earlier: earlier.copied(),
        };
        link.send(Kind::Control, outbox, |out| {
            path.channel.seal_control(out, |out| heartbeat.write(out))
        })
    }

    fn send_data(
        &mut self,
        now: Time,
        index: usize,
        link: &mut FirstHop,
        outbox: &mut Outbox,
        stats: &mut SenderPathStats,
    ) -> usize {
        let (Path { channel, pulse, .. }, pacer) =
            (&mut self.paths[index], &mut self.pacers[index]);
        let (window, mix, mut total) = (&self.window, &mut self.mix, 0);
        self.scheduler.expire(now, index, window, pacer.backlog(now));
        while pacer.backlog(now) <= BURST
            && self.scheduler.next_mix(now, index, window, pacer.backlog(now), mix)
        {
            let alone = (mix[mix.len() - 1].end - mix[0].start == 1).then_some(mix[0].start);
            let (kind, count) = match alone {
                Some(_) => (Kind::Source, &mut stats.sources),
                None => (Kind::Repair, &mut stats.repairs),
            };
            let content = |out: &mut Vec<u8>| match alone {
                Some(number) => {
                    out.extend((number as u32).to_be_bytes());
                    out.extend_from_slice(window.symbol(number));
                }
                None => window.encoder().write_repair(self.rng.u16(..), mix, out),
            };
            let bytes = link.send(kind, outbox, |out| channel.tag_data(kind, out, content));
            pacer.spend(now, bytes);
            if bytes == 0 {
                // The hop is down. What is booked on it will expire.
                break;
            }
            pulse.sent_data(now, bytes, pacer);
            *count += 1;
            total += bytes;
        }
        total
    }

    pub fn next_wakeup(&self) -> Option<Time> {
        self.wakeup
    }

    pub fn add_readings(&self, stats: &mut SenderStats) {
        stats.epoch = Some(self.epoch);
        self.steering.add_readings(stats);
    }
}
