//! A stream's time, divided into up, down and standing by.

use hawser::stats::Uptime;

use crate::monitor::status::StreamSeconds;

#[derive(Clone, Copy, Default)]
pub struct Availability {
    pub seconds: StreamSeconds,
    /// The part of the time down that came before the first epoch.
    starting_s: f64,
    last: Uptime,
    was_standing_by: bool,
}

impl Availability {
    /// Takes in a snapshot, and returns what is new in it.
    pub fn update(&mut self, uptime: Uptime, standing_by: bool) -> StreamSeconds {
        let up = (uptime.up - self.last.up).as_secs_f64();
        let starting = (uptime.starting - self.last.starting).as_secs_f64();
        let rest = (uptime.down - self.last.down).as_secs_f64() + starting;
        // A hand-over between two snapshots is no outage, in either direction.
        let increase = if standing_by || self.was_standing_by {
            StreamSeconds { up, down: 0.0, standby: rest }
        } else {
            self.starting_s += starting;
            StreamSeconds { up, down: rest, standby: 0.0 }
        };
        (self.last, self.was_standing_by) = (uptime, standing_by);
        self.seconds.add(&increase);
        increase
    }

    /// The share of the time since `earlier` in which the stream was down. The wait for the first epoch
    /// counts only while it lasts, or every start would look like an outage.
    pub fn down_share(&self, earlier: &Self) -> f64 {
        let start = if self.seconds.up > 0.0 { self.starting_s - earlier.starting_s } else { 0.0 };
        let down = self.seconds.down - earlier.seconds.down - start;
        let well = |it: &Self| it.seconds.up + it.seconds.standby;
        if down > 0.0 { down / (down + (well(self) - well(earlier))) } else { 0.0 }
    }
}
