//! A peer's events, each once.
//!
//! Every stream is told of its peer's link, controller and alarms, in order with its own epochs. The line of the first
//! stream is written for the whole peer, so it precedes what follows that event in any stream.

use std::collections::HashMap;

use super::line::{Event, Line};
use crate::diagnosis::Fault;

/// All streams are told within one turn of their worker, unless that is stalled.
const TOGETHER_NS: u64 = 1_000_000_000;
/// A stream's lines may wait for so long under the rate limit.
const REMEMBER_NS: u64 = 120_000_000_000;

#[derive(Default)]
pub(super) struct Once {
    /// Each peer's last line on each topic.
    peers: HashMap<Option<String>, Vec<Line>>,
    swept_ns: u64,
}

#[derive(PartialEq)]
enum Topic<'a> {
    Link,
    Controller,
    Alarm(Fault, &'a Option<String>),
}

impl Once {
    /// What to write for a stream's line, if anything.
    pub fn filter(&mut self, line: Line) -> Option<Line> {
        let Some(about) = topic(&line.event) else { return Some(line) };
        if line.time_ns > self.swept_ns + REMEMBER_NS {
            self.swept_ns = line.time_ns;
            self.peers
                .retain(|_, all| all.iter().any(|it| it.time_ns + REMEMBER_NS > line.time_ns));
        }
        let written = self.peers.entry(line.peer.clone()).or_default();
        match written.iter_mut().find(|it| topic(&it.event).as_ref() == Some(&about)) {
            Some(last) if repeats(&line, last) => return None,
            Some(last) => *last = line.clone(),
            None => written.push(line.clone()),
        }
        Some(Line { stream: None, ..line })
    }
}

fn topic(event: &Event) -> Option<Topic<'_>> {
    match event {
        Event::LinkDown | Event::LinkUp => Some(Topic::Link),
        Event::Controller { .. } => Some(Topic::Controller),
        Event::Alarm { alarm: Fault::DeadlineTooShort, .. } => None,
        Event::Alarm { alarm, path, .. } => Some(Topic::Alarm(*alarm, path)),
        _ => None,
    }
}

/// Whether it is another stream's copy of the last line, or of an earlier one.
fn repeats(line: &Line, last: &Line) -> bool {
    let until = last.time_ns + if line.event == last.event { TOGETHER_NS } else { 0 };
    line.stream != last.stream && line.time_ns <= until
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::log::Event::{LinkDown, LinkUp, StreamRefused};
    use crate::log::StreamName;

    #[test]
    fn each_change_is_written_once_in_whatever_order_the_streams_are_read() {
        let mut once = Once::default();
        let mut write = |peer, stream, ms: u64, event| {
            let line = Line::new(hawser::now(), Some(&StreamName::new(peer, stream)), event);
            once.filter(Line { time_ns: ms * 1_000_000, ..line }).map(|it| it.stream)
        };
        assert_eq!(write("a", "video", 10, LinkDown), Some(None));
        assert_eq!(write("a", "video", 200, LinkUp), Some(None));
        assert_eq!(write("a", "audio", 11, LinkDown), None);
        assert_eq!(write("b", "audio", 11, LinkDown), Some(None));
        assert_eq!(write("a", "audio", 201, LinkUp), None);
        assert_eq!(write("a", "audio", 400, LinkDown), Some(None));
        assert_eq!(write("a", "video", 399, LinkDown), None);
        // A new epoch has ended that outage, with no `link_up`.
        assert_eq!(write("a", "audio", 900, LinkDown), Some(None));
        assert_eq!(write("a", "video", 900, StreamRefused), Some(Some("video".into())));
    }
}
