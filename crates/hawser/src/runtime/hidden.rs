//! A stream of one connection, while its application has that of another. See [`drives`](super::worker::drives).

use hawser_proto::{ConnectionEvent, Epoch, Event, Seq, TargetRate};

/// What the application must be told when it gets the stream.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Hidden {
    epoch: Option<Epoch>,
    is_down: bool,
    /// Nobody has had the messages before this.
    next: Seq,
    target: Option<TargetRate>,
}

impl Hidden {
    /// Takes an event in the application's place.
    pub fn take(&mut self, event: &Event<'_>) {
        let next = self.next;
        match *event {
            Event::Delivered(messages) => self.next = next.max(messages.numbers().end),
            Event::Lost(ref numbers) => self.next = next.max(numbers.end),
            Event::Corrected(_) => {}
            Event::Connection(change) => match change {
                ConnectionEvent::NewEpoch(epoch) => {
                    *self = Self { epoch: Some(epoch), ..Self::default() }
                }
                ConnectionEvent::EpochEnded { .. } => *self = Self::default(),
                ConnectionEvent::LinkDown => self.is_down = true,
                ConnectionEvent::LinkUp => self.is_down = false,
                ConnectionEvent::TargetRate(target) => self.target = Some(target),
                ConnectionEvent::Controller(_)
                | ConnectionEvent::Refused
                | ConnectionEvent::Alarm(_) => {}
            },
        }
    }

    /// The events that bring the application up to date.
    pub fn events(self) -> impl Iterator<Item = Event<'static>> {
        let link = if self.is_down { ConnectionEvent::LinkDown } else { ConnectionEvent::LinkUp };
        let start =
            self.epoch.into_iter().flat_map(move |it| [ConnectionEvent::NewEpoch(it), link]);
        let target = self.epoch.and(self.target).map(ConnectionEvent::TargetRate);
        let lost = self.epoch.map(|_| Seq(0)..self.next).filter(|it| !it.is_empty());
        start.chain(target).map(Event::Connection).chain(lost.map(Event::Lost))
    }
}
