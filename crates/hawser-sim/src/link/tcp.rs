//! A bulk TCP flow that competes for a bottleneck: CUBIC's congestion window (RFC 9438), no data.
//!
//! The sender learns what happened to each segment one base RTT after the bottleneck sent or dropped
//! it. There are no timeouts, no pacing and no fast convergence.

use std::collections::VecDeque;

use crate::time::{self, MILLI, Nanos};

/// Size of a segment, with its headers.
pub(super) const SEGMENT_BYTES: usize = 1500;
/// RTT without queueing, as `scenarios/README.md` defines it.
const BASE_RTT: Nanos = 50 * MILLI;
/// In segments (RFC 6928).
const INITIAL_WINDOW: f64 = 10.0;
/// In segments (RFC 9438, section 4.6).
const MIN_WINDOW: f64 = 2.0;
/// Multiplicative decrease factor (section 4.6).
const BETA: f64 = 0.7;
/// Scale of the cubic function, in segments per second cubed (section 5.1).
const C: f64 = 0.4;
/// Additive increase that gives Reno's mean rate, in segments per RTT (section 4.3).
const ALPHA: f64 = 3.0 * (1.0 - BETA) / (1.0 + BETA);

/// The sender of one flow. Windows are in segments.
#[derive(Debug)]
pub(super) struct Cubic {
    window: f64,
    in_flight: u64,
    /// `None` during slow start.
    avoidance: Option<Avoidance>,
    /// At most one entry for each segment in flight.
    feedback: VecDeque<Feedback>,
}

/// The congestion avoidance stage that began at the last congestion event.
#[derive(Debug)]
struct Avoidance {
    began: Nanos,
    /// `W_max`: the window before the reduction.
    max_window: f64,
    /// `W_est`: the window that Reno would have.
    reno_window: f64,
}

/// An acknowledgement, or a sign of loss, on its way to the sender.
#[derive(Debug)]
struct Feedback {
    due: Nanos,
    sent: Nanos,
    delivered: bool,
}

impl Cubic {
    pub(super) fn new() -> Self {
        Self { window: INITIAL_WINDOW, in_flight: 0, avoidance: None, feedback: VecDeque::new() }
    }

    /// At `now`, the bottleneck delivered or dropped the segment that was sent at `sent`.
    pub(super) fn handle_outcome(&mut self, now: Nanos, sent: Nanos, delivered: bool) {
        self.feedback.push_back(Feedback { due: now + BASE_RTT, sent, delivered });
    }

    /// Returns how many segments the flow sends at `now`.
    pub(super) fn poll_transmit(&mut self, now: Nanos) -> u64 {
        while let Some(feedback) = self.feedback.pop_front_if(|feedback| feedback.due <= now) {
            self.in_flight -= 1;
            match feedback.delivered {
                true => self.on_ack(now),
                false => self.on_loss(now, feedback.sent),
            }
        }
        let count = (self.window as u64).saturating_sub(self.in_flight);
        self.in_flight += count;
        count
    }

    fn on_ack(&mut self, now: Nanos) {
        let Some(Avoidance { began, max_window, reno_window }) = &mut self.avoidance else {
            self.window += 1.0;
            return;
        };
        // Figures 1, 2 and 4, and the limits on the target of section 4.2.
        let k = (*max_window * (1.0 - BETA) / C).cbrt();
        let cubic_window = C * (time::as_seconds(now - *began) - k).powi(3) + *max_window;
        *reno_window += ALPHA / self.window;
        let target = cubic_window.max(*reno_window).clamp(self.window, 1.5 * self.window);
        self.window += (target - self.window) / self.window;
    }

    fn on_loss(&mut self, now: Nanos, sent: Nanos) {
        // Losses of segments that were sent before the last reduction belong to the same event.
        if self.avoidance.as_ref().is_none_or(|avoidance| sent > avoidance.began) {
            let max_window = self.window;
            self.window = (max_window * BETA).max(MIN_WINDOW);
            self.avoidance = Some(Avoidance { began: now, max_window, reno_window: self.window });
        }
    }
}
