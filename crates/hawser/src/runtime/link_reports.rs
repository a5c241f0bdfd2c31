//! A ring, a socket or a log outlasts its stream. So if that stream has reported `LinkDown`, its successor owes the `LinkUp`.
//! A note says so to a successor in another connection or process.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;

use hawser_proto::{Connection, ConnectionEvent, Epoch, Event, Scope, Seq, StreamId, Time};
use slab::Slab;

use super::NoteKind;
use super::clock::now;
use super::stream::Stream;

/// Those of one peer's streams.
#[derive(Default)]
pub(super) struct LinkReports {
    /// Each name whose last report is `LinkDown`, with the stream that has made it.
    down: RefCell<HashMap<String, StreamId>>,
    owed: Cell<Option<StreamId>>,
    /// The successors whose far end, which may be a desk, is not yet known to be heard. Each has its epoch's start.
    waiting: RefCell<Vec<(StreamId, Time)>>,
}

impl LinkReports {
    /// What `poll` gives, with a `LinkUp` after the first `NewEpoch` of such a successor, once its far end is heard.
    pub fn next<'a>(
        &self,
        streams: &Slab<Stream>,
        connection: &'a mut Connection,
        poll: impl FnOnce(&'a mut Connection) -> Option<(Scope, Event<'a>)>,
    ) -> Option<(Scope, Event<'a>)> {
        let mut waiting = self.waiting.borrow_mut();
        let heard = |it: &mut (StreamId, Time)| is_heard(connection, it.0, it.1);
        let next = match self.owed.take().or_else(|| Some(waiting.extract_if(.., heard).next()?.0))
        {
            Some(id) => (Scope::Stream(id), Event::Connection(ConnectionEvent::LinkUp)),
            None => poll(connection)?,
        };
        if let (Scope::Stream(id), Event::Delivered { .. }) = next {
            self.owed.set(waiting.extract_if(.., |it| it.0 == id).next().map(|_| id));
        }
        // A switched stream's reports are about its far end, and each epoch repeats them.
        if let (Scope::Stream(id), Event::Connection(event)) = next
            && let Some((_, stream)) = streams.iter().find(|(_, it)| it.id == id && !it.is_switched)
        {
            let mut down = self.down.borrow_mut();
            let take_note = || stream.outages.iter().any(|it| !it.take(NoteKind::End).is_empty());
            let write_note = || {
                let notes = stream.outages.iter();
                notes
                    .flat_map(|it| it.write(NoteKind::End, Epoch(0), Seq(0)..Seq(0)))
                    .for_each(|it| it.keep());
            };
            if matches!(
                event,
                ConnectionEvent::LinkDown
                    | ConnectionEvent::LinkUp
                    | ConnectionEvent::NewEpoch(_)
                    | ConnectionEvent::EpochEnded { .. }
            ) {
                waiting.retain(|it| it.0 != id);
            }
            match event {
                ConnectionEvent::LinkDown => {
                    down.insert(stream.name.clone(), id);
                    take_note();
                    write_note();
                }
                ConnectionEvent::LinkUp => _ = (down.remove(&stream.name), take_note()),
                ConnectionEvent::NewEpoch(_) if down.get(&stream.name) != Some(&id) => {
                    let has_note = take_note();
                    if has_note {
                        write_note();
                    }
                    if has_note || down.contains_key(&stream.name) {
                        waiting.push((id, now()));
                    }
                }
                _ => {}
            }
        }
        Some(next)
    }
}

/// An epoch with an origin stays unchecked from its start until the host has said whether it hears the desk.
fn is_heard(connection: &Connection, id: StreamId, began: Time) -> bool {
    !connection.has_origin(id)
        || (connection.unchecked_since(now(), id).is_none_or(|it| it > began)
            && !connection.vitals(now()).is_upstream_down)
}
