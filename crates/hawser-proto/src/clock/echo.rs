//! The sender's half of the clock bound: which report to echo.

use hawser_wire::format::control::Echo;

use super::offset::{Bound, between};

/// The sender's state for one path: the quickest report since its last echo. The receiver checks its
/// deliveries by new reports, and on a path with jitter only a quick one confirms them.
#[derive(Clone, Copy, Debug, Default)]
pub struct BestEcho {
    best: Option<Echo>,
    is_sent: bool,
}

impl BestEcho {
    pub fn offer(&mut self, echo: Echo) {
        let bound =
            |echo: Echo| Bound { offset: between(echo.left, echo.arrived), at: echo.arrived };
        let replaces = |best: Echo| {
            bound(echo).offset >= bound(best).as_lower(echo.arrived)
                || (self.is_sent && echo.left > best.left)
        };
        if self.best.is_none_or(replaces) {
            *self = Self { best: Some(echo), is_sent: false };
        }
    }

    /// Returns the echo for a control packet.
    pub fn send(&mut self) -> Option<Echo> {
        self.is_sent = true;
        self.best
    }
}
