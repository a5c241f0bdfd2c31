//! A program may have had `LinkDown` from one ring, and get its next only after the service has said `LinkUp`.

use hawser_proto::ConnectionEvent::{LinkDown, LinkUp};
use hawser_proto::Epoch;

use crate::ring::{Corrupt, Label, Reader};
use crate::runtime::backlog::StreamEvent;

/// What a stream's rings have said of its link.
#[derive(Clone, Copy, Default)]
pub(in crate::endpoint) struct Outage {
    link: Link,
    epoch: Option<Epoch>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Link {
    #[default]
    Up,
    Down,
    /// An earlier ring has said so.
    WasDown,
    /// This epoch has begun since, and the `LinkUp` is due.
    Returned(Epoch),
    /// That has been given, so the service's own is no news.
    ToldUp,
}

impl Outage {
    pub fn for_next_ring(self) -> Self {
        Self { link: if self.link == Link::Down { Link::WasDown } else { self.link }, ..self }
    }

    pub fn is_end_due(&self) -> bool {
        matches!(self.link, Link::Returned(_))
    }

    /// The ring's next record, or that `LinkUp`.
    pub fn next(&mut self, reader: &mut Reader) -> Result<Option<Label>, Corrupt> {
        if let Link::Returned(epoch) = self.link {
            self.link = Link::ToldUp;
            return Ok(Some(Label::Event(epoch, StreamEvent::Connection(LinkUp))));
        }
        let (label, before) = (reader.pop()?, self.link);
        match label {
            Some(Label::NewEpoch(epoch, _)) => {
                let is_new = self.epoch.replace(epoch) != Some(epoch);
                if is_new && before == Link::WasDown {
                    self.link = Link::Returned(epoch);
                }
            }
            Some(Label::Event(_, StreamEvent::Connection(LinkDown))) => self.link = Link::Down,
            Some(Label::Event(_, StreamEvent::Connection(LinkUp))) => {
                self.link = Link::Up;
                if before == Link::ToldUp {
                    return self.next(reader);
                }
            }
            _ => {}
        }
        Ok(label)
    }
}
