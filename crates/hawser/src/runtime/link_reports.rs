//! A ring, a socket or a log outlasts its stream. So if that stream has reported `LinkDown`, its successor owes the `LinkUp`.
//! A note says so to a successor in another connection or process.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;

use hawser_proto::{ConnectionEvent, Epoch, Event, Scope, Seq, StreamId};
use slab::Slab;

use super::NoteKind;
use super::stream::Stream;

/// Those of one peer's streams.
#[derive(Default)]
pub(super) struct LinkReports {
    /// Each name whose last report is `LinkDown`, with the stream that has made it.
    down: RefCell<HashMap<String, StreamId>>,
    owed: Cell<Option<StreamId>>,
}

impl LinkReports {
    /// What `poll` gives, with a `LinkUp` after the first `NewEpoch` of such a successor.
    pub fn next<'a>(
        &self,
        streams: &Slab<Stream>,
        poll: impl FnOnce() -> Option<(Scope, Event<'a>)>,
    ) -> Option<(Scope, Event<'a>)> {
        if let Some(id) = self.owed.take() {
            return Some((Scope::Stream(id), Event::Connection(ConnectionEvent::LinkUp)));
        }
        let next = poll()?;
        // A switched stream's reports are about its far end, and each epoch repeats them.
        if let (Scope::Stream(id), Event::Connection(event)) = next
            && let Some((_, stream)) = streams.iter().find(|(_, it)| it.id == id && !it.is_switched)
        {
            let mut down = self.down.borrow_mut();
            let take_note = || stream.outages.iter().any(|it| !it.take(NoteKind::End).is_empty());
            match event {
                ConnectionEvent::LinkDown => {
                    down.insert(stream.name.clone(), id);
                    take_note();
                    let notes = stream.outages.iter();
                    notes
                        .flat_map(|it| it.write(NoteKind::End, Epoch(0), Seq(0)..Seq(0)))
                        .for_each(|it| it.keep());
                }
                ConnectionEvent::LinkUp => _ = (down.remove(&stream.name), take_note()),
                ConnectionEvent::NewEpoch(_) if down.get(&stream.name) != Some(&id) => {
                    let is_owed = down.remove(&stream.name).is_some() | take_note();
                    self.owed.set(is_owed.then_some(id));
                }
                _ => {}
            }
        }
        Some(next)
    }
}
