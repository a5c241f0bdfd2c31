//! What became of a stream's time and messages, and the one judgement of that. The status, the alerts, the incidents and
//! the service level all come from here.

use hawser_proto::TimeDelta;

/// The share of messages, or of time, that the promise allows to miss.
const ALLOWED_MISS: f64 = 0.001;
/// While packets are shed, the others wait for nearly their whole deadline, and any further delay loses them too.
/// So many losses are excused for each one that was shed. A transfer that has none shed has no excuse.
const LOST_FOR_EACH_SHED: u64 = 10;

macro_rules! period {
    (times: $(#[$time_doc:meta] $time:ident,)* ; counts: $(#[$doc:meta] $count:ident,)*) => {
        /// Some time of one end of a stream: a step, a second, a minute or its whole life.
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
        pub struct Period {
            $(#[$time_doc] pub $time: TimeDelta,)*
            $(#[$doc] pub $count: u64,)*
        }

        impl Period {
            /// Makes it longer.
            pub fn add(&mut self, more: &Self) {
                $(self.$time = self.$time + more.$time;)*
                $(self.$count = self.$count.saturating_add(more.$count);)*
            }

            /// Its part that came after `earlier`, which began at the same time.
            pub fn since(&self, earlier: &Self) -> Self {
                Self {
                    $($time: self.$time - earlier.$time,)*
                    $($count: self.$count.saturating_sub(earlier.$count),)*
                }
            }
        }
    };
}

period! {
    times:
    /// For how long it could carry messages.
    up,
    /// For how long it could not. What a dead peer does not send gets no number, so only this shows it.
    down,
    /// For how long it was not meant to, because this console was not in control, or none was, or a desk had no crane of this host's.
    standby,
    /// The first part of `down`, if that was a short wait for its first epoch, or a standby's waits and old outages.
    starting,
    /// The part of `up` in which this end's thread did not serve it.
    stalled,
    /// The part of `up` in which most of its latest messages had been missed.
    losing,
    /// The part of `up` in which an operator's desk had this crane, and got nothing of it.
    desk_unserved,
    /// The same for a desk that may only watch.
    watcher_unserved,
    /// For how long its drive lacked messages while it was up, by the `gap` and the `lacked` of its failures.
    lacked,
    ;
    counts:
    /// Messages that a sender has numbered.
    sent,
    /// Those that it has shed. They are `lost` too, once the receiver says so.
    shed,
    /// Those of the shed ones that a switchboard never got.
    lost_upstream,
    /// Messages that a sender would not take, although it was meant to.
    refused,
    /// Messages that came in time. At a sender, those that the peer's application is confirmed to have got.
    arrived,
    /// Those of them that this end's application did not get in time, or that drew errors from its host.
    undelivered,
    /// The undelivered ones that it did get, but whose age the clock bound could not prove.
    unproven,
    /// Those of the arrived ones whose check a change of desks has cut short. They are neither taken nor missed.
    unchecked,
    /// Messages that left later, while it was not known whether the cause of such errors had gone.
    doubtful,
    /// Messages that did not come in time. At a sender, also those that will never be confirmed.
    lost,
    /// See [`RecvStats::given_up`](hawser_proto::RecvStats::given_up).
    given_up,
    /// Messages that this end gave up, because it was overloaded.
    paused,
    /// See [`Failures::transfer_packets`](crate::stats::Failures::transfer_packets).
    transfer_packets,
    /// Those of them that this end shed.
    transfer_packets_shed,
}

/// How good a second was, best first. It is much as in ITU-T G.826.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Quality {
    #[default]
    Good,
    Bad,
    Unavailable,
}

impl Period {
    /// The messages that are not known to have reached their application in time, and never will be.
    pub fn missed(&self) -> u64 {
        self.lost.saturating_add(self.undelivered).saturating_add(self.refused)
    }

    /// The share of its messages that were missed, or of its time with no service if that is greater.
    pub fn miss_ratio(&self) -> f64 {
        let of_time = self.share_of_time(self.desk_unserved.max(self.lacked));
        share(self.missed(), self.settled()).max(of_time)
    }

    /// Whether that share is more than the promise allows, without what TCP transfers have caused themselves.
    pub fn breaks_the_promise(&self) -> bool {
        let (excused, among) = self.excuse();
        self.missed() as f64 - excused > among * ALLOWED_MISS
            || self.share_of_time(self.lacked) > ALLOWED_MISS
    }

    pub(super) fn quality(&self) -> Quality {
        let is_broken = self.breaks_the_promise();
        let losing = match self.taken() {
            taken if !is_broken || self.missed() <= taken => TimeDelta::ZERO,
            0 => self.up,
            _ => self.losing,
        };
        let flawed = self.down + self.desk_unserved + self.watcher_unserved;
        let unserved = self.stalled.max(losing).max(self.desk_unserved).max(self.lacked);
        if (self.down + unserved) * 2 > self.up + self.down {
            Quality::Unavailable
        } else if is_broken || flawed > TimeDelta::ZERO || self.doubtful > 0 {
            Quality::Bad
        } else {
            Quality::Good
        }
    }

    /// The messages that have reached their application in time.
    pub fn taken(&self) -> u64 {
        self.arrived.saturating_sub(self.undelivered).saturating_sub(self.unchecked)
    }

    /// The messages whose outcome is known.
    fn settled(&self) -> u64 {
        self.taken().saturating_add(self.missed())
    }

    /// The share of its time that it was down, with so much `more`.
    fn share_of_time(&self, more: TimeDelta) -> f64 {
        let whole = self.up + self.down + self.standby - self.starting;
        share((self.down - self.starting + more).as_nanos(), whole.as_nanos())
    }

    /// A TCP transfer in a tunnel speeds up until its packets are shed, and sends those again. This gives the misses
    /// that it has caused itself in that way, and the number of messages among which the others count.
    fn excuse(&self) -> (f64, f64) {
        let (lost, settled) = (self.lost.saturating_sub(self.paused), self.settled() as f64);
        if self.sent > 0 {
            // A sender knows what it shed, so a few commands are not hidden by a big download. One miss alone is.
            let shed = self.transfer_packets_shed.saturating_sub(self.paused).min(lost);
            let not_shed = self.lost.saturating_sub(self.shed);
            let in_queue = not_shed.min(shed.saturating_mul(LOST_FOR_EACH_SHED));
            let others = self.settled().saturating_sub(self.transfer_packets) as f64;
            (
                shed as f64 + in_queue as f64 * share(self.transfer_packets, self.sent),
                others.max(1.0 / ALLOWED_MISS).min(settled),
            )
        } else {
            // A receiver cannot see what it lacks, so the transfers are taken to have had their share.
            let shed = lost.saturating_sub(self.given_up);
            let in_queue = lost.min(shed.saturating_mul(LOST_FOR_EACH_SHED));
            (in_queue as f64 * share(self.transfer_packets, self.arrived), settled)
        }
    }
}

fn share(part: u64, whole: u64) -> f64 {
    (part as f64 / whole.max(1) as f64).min(1.0)
}
