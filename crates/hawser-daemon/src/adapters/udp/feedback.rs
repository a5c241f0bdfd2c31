//! A send stream's target rate, on its way back to an application that speaks UDP.

use hawser_io::{Datagram, Socket};
use hawser_proto::{ConnectionEvent, Epoch, TargetRate, Time, TimeDelta};

use super::frame::{Body, Frame};
use crate::adapters::caller::Caller;

/// A datagram can be lost, and an application can restart, so the target is repeated.
const REPEAT_EVERY: TimeDelta = TimeDelta::from_secs(1);

/// Sends the target to where the application's last datagram came from.
pub(super) struct Feedback {
    frame_id: u32,
    epoch: Epoch,
    target: Option<TargetRate>,
    application: Option<Caller>,
    due: Time,
}

impl Feedback {
    pub fn new(frame_id: u32) -> Self {
        Self { frame_id, epoch: Epoch(0), target: None, application: None, due: Time::default() }
    }

    pub fn set_application(&mut self, datagram: &Datagram<'_>) {
        self.application = Some(Caller::of(datagram));
    }

    pub fn handle_event(&mut self, event: ConnectionEvent) {
        match event {
            ConnectionEvent::NewEpoch(epoch) => (self.epoch, self.target) = (epoch, None),
            ConnectionEvent::EpochEnded { .. } => self.target = None,
            ConnectionEvent::TargetRate(it) => {
                (self.target, self.due) = (Some(it), Time::default())
            }
            _ => {}
        }
    }

    /// Sends the target if it is new, or is due to be repeated.
    pub fn poll(&mut self, now: Time, socket: &Socket) {
        let Some((target, to)) = self.target.zip(self.application).filter(|_| now >= self.due)
        else {
            return;
        };
        let mut datagram = Vec::new();
        let body = Body::TargetRate(target);
        Frame { id: self.frame_id, epoch: self.epoch, body }.write(&mut datagram);
        socket.send_run([to.answer(&datagram)]).ok();
        self.due = now + REPEAT_EVERY;
    }
}
