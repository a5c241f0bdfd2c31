//! The sender's half of the clock bound: which report to echo.

use hawser_wire::TimeDelta;
use hawser_wire::format::control::Echo;

use super::{Limit, between};

/// The sender's state for one path: the recent report with the lowest one-way delay.
#[derive(Clone, Copy, Debug, Default)]
pub struct BestEcho {
    best: Option<Echo>,
    /// That report asked for a new echo, and has not had it.
    is_awaited: bool,
    /// The first urgent report since this path's last control packet.
    urgent: Option<Echo>,
}

impl BestEcho {
    /// The best echo is replaced after this time, even if the receiver has not asked for that.
    pub(super) const KEEP: TimeDelta = TimeDelta::from_secs(1);

    /// A receiver that has lowered or discarded its floor has no use for an old echo, and `wants_new`. On a path with
    /// jitter only a lucky report restores that floor, so it gets the best of those since the last echo.
    pub fn offer(&mut self, echo: Echo, wants_new: bool) {
        let floor =
            |echo: Echo| Limit { offset: between(echo.left, echo.arrived), at: echo.arrived };
        let better = |best: Echo| {
            echo.arrived - best.arrived > Self::KEEP
                || floor(echo).offset >= floor(best).as_floor(echo.arrived)
                || (wants_new && !self.is_awaited && echo.left > best.left)
        };
        if self.best.is_none_or(better) {
            (self.best, self.is_awaited) = (Some(echo), wants_new);
        }
    }

    /// The receiver fears a pause. If this end pauses next, the later reports look as quick as ever, and only
    /// this one shows it. So no better one may take its place.
    pub fn keep_urgent(&mut self, echo: Echo) {
        self.urgent.get_or_insert(echo);
    }

    /// Returns the echo that this path's own next control packet carries, out of turn.
    pub fn take_urgent(&mut self) -> Option<Echo> {
        self.urgent.take()
    }

    /// Returns the echo for a control packet.
    pub fn send(&mut self) -> Option<Echo> {
        self.is_awaited = false;
        self.best
    }
}
