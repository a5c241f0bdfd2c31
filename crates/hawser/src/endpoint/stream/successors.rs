//! Passes a linked stream's [`Cursor`] to the same stream of an endpoint that this process opens later.
//!
//! A program may still read a closed endpoint's handles, so they keep the cursor until then.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use hawser_proto::{Epoch, Seq};
use parking_lot::Mutex;

use super::{Shared, Stream};
use crate::endpoint::cursor::Cursor;
use crate::now;
use crate::runtime::Notebook;
use crate::runtime::backlog::StreamEvent;

/// By the name of their notebook, the streams that have a cursor.
static READERS: Mutex<BTreeMap<u64, Vec<Weak<Shared>>>> = Mutex::new(BTreeMap::new());

impl Stream {
    /// Reports what its predecessors' readers never read, and notes how far this one's has come.
    pub(in crate::endpoint) fn follow_reader(&self, notebook: &Notebook, ends: &[(Epoch, Seq)]) {
        let others = {
            let mut readers = READERS.lock();
            let same = readers.entry(notebook.name()).or_default();
            same.retain(|it| it.strong_count() > 0);
            let others = Vec::from_iter(same.iter().filter_map(Weak::upgrade).map(Stream));
            same.push(Arc::downgrade(&self.0));
            others
        };
        others.iter().for_each(|it| it.leave_cursor_to(self));
        let (cursor, mut state) = (Cursor::open(notebook, ends), self.lock());
        for (epoch, numbers) in cursor.never_read() {
            state.tell(StreamEvent::LostAfterEnd(epoch, numbers));
        }
        state.unread.cursor = Some(cursor);
        self.list(&mut state);
    }

    /// A stream that a reload has closed keeps it, since its events come before its successor's.
    fn leave_cursor_to(&self, successor: &Self) {
        if self.0.process.is_inherited()
            || std::ptr::eq(self.peer().registry(), successor.peer().registry())
        {
            return;
        }
        let unread = &mut self.lock().unread;
        if unread.is_closed() && unread.cursor.take().is_some() {
            unread.give_up_messages(now());
        }
    }
}
