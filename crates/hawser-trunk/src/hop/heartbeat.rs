//! Noticing in milliseconds that a relay has died or stalls.
//!
//! Silence says little on a radio, or of a peer that has nothing to send. So an end on a wired hop asks its relay for
//! *heartbeats*: empty datagrams, which fill the pauses of a trunk. If those stop, it asks its standby too. It takes the
//! relay for failed only if the standby answers, since its own link or thread may be the silent one.
//!
//! All of this is done once for a trunk, and costs nothing while that carries packets.
//! `journal/decisions/relay-heartbeat.md` has the measurements.

use hawser_wire::{Rate, Time, TimeDelta};

use super::trunks::TrunkIndex;

/// A relay looks at its trunks this often, and sends a heartbeat in each that has had nothing since the last look.
pub const HEARTBEAT_EVERY: TimeDelta = TimeDelta::from_millis(4);
/// It does so for this long after a request, which allows for two lost hop reports.
pub const GRANT_LASTS: TimeDelta = TimeDelta::from_millis(350);
/// A hop needs this rate, of which the heartbeats then take at most a fortieth.
pub const LEAST_RATE: Rate = Rate(5_000_000);
/// A hop that loses more is taken for a radio.
pub const WIRED_LOSS: f64 = 0.002;
/// The longest pause of a sound trunk is two looks. After twice that, a near standby's answer still comes in time.
const ASK_AFTER: TimeDelta = TimeDelta::from_millis(16);
/// The least silence of a relay that has failed. A stall of 30 ms costs no more than a move, and a relay that has become so much slower is for `sickness` to name.
const FAILS_AFTER: TimeDelta = TimeDelta::from_millis(40);
/// A watch ends if no connection has renewed it for this long, which is three ticks.
const WATCH_LASTS: TimeDelta = TimeDelta::from_millis(60);
/// The least time between two checks of a thread's watches.
pub const CHECK_INTERVAL: TimeDelta = TimeDelta::from_millis(2);

/// A client's watch over the heartbeats of one trunk.
pub struct Watch {
    until: Time,
    /// A trunk on the same link, to another relay.
    pub standby: TrunkIndex,
    /// When the relay was last heard, as of the last check. The state is about the silence since then.
    heard: Time,
    state: State,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Heard,
    Asked { at: Time },
    Answered { fails_at: Time },
    Failed,
}

/// What the connections of a watched trunk must do.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Silence {
    /// Send the relay and the standby a hop report.
    Ask,
    /// Leave the relay.
    Leave,
}

impl Watch {
    /// Goes on with the `last` one, unless that has ended.
    pub fn renew(last: Option<Self>, now: Time, standby: TrunkIndex) -> Self {
        let until = now + WATCH_LASTS;
        match last.filter(|it| !it.has_ended(now)) {
            Some(last) => Self { until, standby, ..last },
            None => Self { until, standby, heard: now, state: State::Heard },
        }
    }

    pub fn has_ended(&self, now: Time) -> bool {
        now >= self.until
    }

    /// Takes in when the relay and the standby were last heard. Returns whether there is a new [`Silence`], and when to
    /// check again.
    pub fn check(&mut self, now: Time, heard: Time, standby_heard: Time) -> (bool, Time) {
        if std::mem::replace(&mut self.heard, heard) != heard {
            self.state = State::Heard;
        }
        let (before, ask_at) = (self.silence(heard), heard + ASK_AFTER);
        self.state = match self.state {
            State::Heard if now >= ask_at => State::Asked { at: now },
            // At the end of a fade, the standby's answer may come just before the next heartbeat.
            State::Asked { at } if standby_heard > at => State::Answered {
                fails_at: (standby_heard + HEARTBEAT_EVERY + CHECK_INTERVAL)
                    .max(heard + FAILS_AFTER),
            },
            State::Answered { fails_at } if now >= fails_at => State::Failed,
            state => state,
        };
        let next = match self.state {
            State::Heard => ask_at,
            State::Asked { .. } => now,
            State::Answered { fails_at } => fails_at,
            State::Failed => self.until,
        };
        let silence = self.silence(heard);
        (silence.is_some() && silence != before, next)
    }

    /// There is none if the relay has been `heard` since the last check.
    pub fn silence(&self, heard: Time) -> Option<Silence> {
        match self.state {
            _ if heard != self.heard => None,
            State::Asked { .. } => Some(Silence::Ask),
            State::Failed => Some(Silence::Leave),
            State::Heard | State::Answered { .. } => None,
        }
    }
}
