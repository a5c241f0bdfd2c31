//! When one path may send its next packet.
//!
//! Nothing goes faster than the configured rate. Data also keeps to the congestion controller's
//! rate. Control packets go before data and do not wait for the controller, because the peer needs
//! them to report losses in time.

use hawser_wire::pacer::{ControlBudget, Pacer};
use hawser_wire::{Priority, Rate, Time, TimeDelta};

use super::burst::{Burst, FRAME_BYTES, RESUME_AT, SHORT_BURST};
use super::controller::Rates;

/// The most queueing delay that the controller plans with, however long the deadlines are. Control
/// frames and the first messages of a new stream wait in the same queue.
pub const MAX_SLACK: TimeDelta = TimeDelta::from_millis(60);

/// An urgent packet waits in the link's queue behind the burst of a less urgent stream. So that burst is at
/// most one part in this many of the urgent stream's slack.
const BURST_PARTS: u64 = 16;
/// Data is paced at this share of the rate, so that a link with a slow clock builds no queue.
const CLOCK_MARGIN: f64 = 0.995;

/// How the streams of one priority make room for more urgent ones. They all have the same, since a busy
/// stream with a longer burst would never let the backlog fall for the others.
#[derive(Clone, Copy, Debug)]
pub struct Restraint {
    /// How far ahead of the rate they may get.
    burst: TimeDelta,
    /// They also keep to the limit for [lower effort](super::lower_effort).
    is_lower_effort: bool,
}

impl Restraint {
    /// `slack` is the least of the more urgent streams.
    pub fn new(slack: TimeDelta, is_lower_effort: bool) -> Self {
        // With a shorter burst, a late timer leaves the link idle. Only lower effort pays that price.
        let least = if is_lower_effort { TimeDelta::ZERO } else { RESUME_AT };
        Self { burst: (slack / BURST_PARTS).clamp(least, SHORT_BURST), is_lower_effort }
    }
}

/// A packet may leave while a run has fewer bytes than this.
pub struct Headroom {
    pub data: usize,
    /// The allocation keeps to the repair limit on average. This also keeps repairs out of a burst.
    pub repairs: usize,
}

#[derive(Debug)]
pub struct Pacing {
    pub burst: Burst,
    /// The link is paced at its very rate, and even a short burst may overflow its queue.
    has_short_queue: bool,
    /// The first hop's queue, at the configured rate.
    link: Pacer,
    /// The same at the controller's rate.
    controlled: Pacer,
    /// The same at the repair limit, and the backlog there up to which repairs may be sent. There is no
    /// such backlog unless the path has been congested.
    repairs: Pacer,
    repair_backlog: Option<TimeDelta>,
    /// The same at the limit for [lower effort](super::lower_effort), if there is one.
    lower_effort: Pacer,
    /// One for each priority.
    pub restraints: [Option<Restraint>; Priority::ALL.len()],
    /// The earliest time for the next control packet.
    control_at: Time,
    /// Limits the control packets for the stream frames that did not fit in a tick's first.
    pub frames_budget: ControlBudget,
}

impl Pacing {
    pub fn new(rate: Rate, is_only_path: bool) -> Self {
        Self {
            burst: Burst::new(Pacer::new(rate).time_for(FRAME_BYTES), is_only_path),
            has_short_queue: false,
            link: Pacer::new(rate),
            controlled: Pacer::new(rate.scaled(CLOCK_MARGIN)),
            repairs: Pacer::new(rate),
            repair_backlog: None,
            lower_effort: Pacer::new(rate),
            restraints: Default::default(),
            control_at: Time::default(),
            frames_budget: ControlBudget::new(rate),
        }
    }

    pub fn set_rates(&mut self, rates: &Rates) {
        self.controlled.set_rate(rates.data.scaled(CLOCK_MARGIN));
        self.repairs.set_rate(rates.repairs);
        self.lower_effort.set_rate(rates.lower_effort.unwrap_or(Rate(u64::MAX)));
        (self.repair_backlog, self.has_short_queue) = (rates.repair_backlog, rates.has_short_queue);
    }

    /// A stream of some `priority` may have to wait, although the path has room for more urgent ones.
    #[inline]
    pub fn headroom(&self, now: Time, priority: Option<Priority>) -> Headroom {
        let restraint = priority.and_then(|it| self.restraints[it as usize]);
        let burst = restraint.map_or(self.burst(), |it| it.burst.min(self.burst()));
        let lower_effort = restraint.filter(|it| it.is_lower_effort);
        let lower_effort =
            lower_effort.map_or(usize::MAX, |it| self.lower_effort.room(now, it.burst));
        Headroom {
            data: self.controlled.room(now, burst).min(lower_effort),
            repairs: self.repair_backlog.map_or(usize::MAX, |most| self.repairs.room(now, most)),
        }
    }

    /// Whether any stream may send a frame with its repairs at once.
    pub fn has_long_burst(&self) -> bool {
        self.burst() > SHORT_BURST && self.restraints.iter().all(Option::is_none)
    }

    /// Whether its bursts are cut short, for a queue or a policer that may not hold the usual ones.
    pub fn has_reduced_burst(&self) -> bool {
        self.burst() < SHORT_BURST
    }

    fn drained_to(&self, backlog: TimeDelta, restraint: Restraint) -> Time {
        let drained = self.controlled.drained_to(backlog);
        if restraint.is_lower_effort {
            drained.max(self.lower_effort.drained_to(backlog))
        } else {
            drained
        }
    }

    /// How long `bytes` of data take to send.
    #[inline]
    pub fn time_for(&self, bytes: usize) -> TimeDelta {
        self.controlled.time_for(bytes)
    }

    /// How long a packet that is sent now waits behind earlier ones.
    #[inline]
    pub fn backlog(&self, now: Time) -> TimeDelta {
        self.controlled.backlog(now)
    }

    #[inline]
    pub fn has_room_for_data(&self, now: Time) -> bool {
        self.backlog(now) <= self.burst()
    }

    #[inline]
    fn burst(&self) -> TimeDelta {
        if self.has_short_queue { RESUME_AT } else { self.burst.length() }
    }

    /// When to wake up for more data. Waiting for room for several packets makes fewer wake-ups.
    #[inline]
    pub fn data_wakeup(&self, priority: Priority) -> Time {
        match self.restraints[priority as usize] {
            Some(restraint) => self.drained_to(RESUME_AT.min(restraint.burst / 4), restraint),
            None => self.controlled.drained_to(RESUME_AT),
        }
    }

    pub fn control_at(&self) -> Time {
        self.control_at
    }

    /// The time before which a packet of this size would catch up with a longer one, and wait for more than
    /// a burst in the second hop's queue. It loses nothing by waiting here, and a short queue would drop it.
    pub fn clear_for(&self, bytes: usize) -> Time {
        self.control_at - self.link.time_for(bytes)
    }

    /// When a run that begins now, and has not been counted yet, has left the first hop's queue up to so many `bytes`.
    #[inline]
    pub fn departure(&self, now: Time, bytes: usize) -> Time {
        self.link.drained_to(TimeDelta::ZERO).max(now) + self.link.time_for(bytes)
    }

    /// Counts a run of sources and repairs, whose `last` had that size. A short control packet would catch
    /// up with it in a low-bandwidth second hop's queue and be dropped, so the next control packet leaves a gap.
    #[inline]
    pub fn sent_data(&mut self, now: Time, bytes: usize, last: usize) {
        self.sent(now, bytes, last);
    }

    /// Counts a control packet, and returns its departure time.
    pub fn sent_control(&mut self, now: Time, bytes: usize) -> Time {
        self.sent(now, bytes, bytes / 4)
    }

    /// Counts packets of the handshake or of the hop itself.
    pub fn sent_hop_packets(&mut self, now: Time, bytes: usize) {
        self.sent(now, bytes, 0);
    }

    #[inline]
    fn sent(&mut self, now: Time, bytes: usize, gap_bytes: usize) -> Time {
        self.link.spend(now, bytes);
        // Control packets do not wait for the controller, so they can run ahead of its rate. Their debt is
        // bounded, or data would still wait for them long after the rate has risen.
        self.controlled.admit(now, bytes, MAX_SLACK);
        self.repairs.admit(now, bytes, MAX_SLACK);
        self.lower_effort.admit(now, bytes, MAX_SLACK);
        let clear_at = self.link.drained_to(self.burst()) + self.link.time_for(gap_bytes);
        self.control_at = self.control_at.max(clear_at);
        self.link.drained_to(TimeDelta::ZERO)
    }
}
