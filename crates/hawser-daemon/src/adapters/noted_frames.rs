//! A copy of the frames that wait for an application, in notes that outlast the service.

use std::collections::VecDeque;

use hawser::runtime::backlog::{Backlog, Record, StreamEvent};
use hawser::runtime::{Note, Notebook};

use super::udp::frame::Body;

/// When it is dropped, it stays in its notebook for the next run.
#[derive(Default)]
pub(super) struct NotedFrames(VecDeque<(Record, Note)>);

impl NotedFrames {
    /// Makes it equal to `frames`. `target` gives the notebook and the [reader](Note::reader), if a note is needed.
    pub fn update(&mut self, frames: &Backlog, target: impl FnOnce() -> Option<(Notebook, u32)>) {
        // A mark of the check must not come before the next run's `late` frames, and it promises nothing by its absence.
        let outlasts = |it: &&Record| {
            !matches!(it.event, StreamEvent::Checked { .. }) && Body::of(&it.event).is_some()
        };
        let (mut frames, mut same) = (frames.iter().filter(outlasts).peekable(), 0);
        while frames.next_if(|&it| self.0.get(same).is_some_and(|old| old.0 == *it)).is_some() {
            same += 1;
        }
        // The new notes are written before the old ones are erased.
        let mut new = Vec::new();
        if frames.peek().is_some()
            && let Some((notebook, reader)) = target()
        {
            let first = self.0.front().map_or(0, |it| it.1.place()) + same as u64;
            new.extend(frames.zip(first..).map_while(|(record, place)| {
                Some((record.clone(), notebook.write_event(reader, place, record)?))
            }));
        }
        self.0.truncate(same);
        self.0.extend(new);
    }

    /// Erases the note of a frame that has been sent.
    pub fn remove(&mut self, sent: &Record) {
        self.0.pop_front_if(|it| it.0 == *sent);
    }
}

impl Drop for NotedFrames {
    fn drop(&mut self) {
        self.0.drain(..).for_each(|(_, note)| note.keep());
    }
}
