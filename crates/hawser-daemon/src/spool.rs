//! Texts on their way to another process, which may stall. A thread writes them, so that nothing else waits.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

/// A flush gives up after so many waits. A pause of the machine, however long, is only one.
const MOST_WAITS: u32 = 20;
const WAIT: Duration = Duration::from_millis(50);

/// A bounded queue. When it is full, the oldest text is dropped.
pub(crate) struct Spool {
    capacity: usize,
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    waiting: VecDeque<String>,
    dropped: u64,
    is_writing: bool,
}

impl Spool {
    /// Its thread lasts as long as the process. `write` gets each text, and how many were dropped just before it.
    pub fn start(
        name: &str,
        capacity: usize,
        mut write: impl FnMut(&str, u64) + Send + 'static,
    ) -> io::Result<Arc<Self>> {
        let spool = Arc::new(Self { capacity, state: Mutex::default(), changed: Condvar::new() });
        let shared = spool.clone();
        std::thread::Builder::new().name(name.to_owned()).spawn(move || {
            loop {
                let (text, dropped) = shared.next();
                write(&text, dropped);
            }
        })?;
        Ok(spool)
    }

    pub fn push(&self, text: String) {
        let mut state = self.state.lock();
        if state.waiting.len() == self.capacity {
            state.waiting.pop_front();
            state.dropped += 1;
        }
        state.waiting.push_back(text);
        self.changed.notify_all();
    }

    /// Waits until all is written, or for a second.
    pub fn flush(&self) {
        let mut state = self.state.lock();
        for _ in 0..MOST_WAITS {
            let is_busy = |it: &mut State| it.is_writing || !it.waiting.is_empty();
            self.changed.wait_while_for(&mut state, is_busy, WAIT);
        }
    }

    fn next(&self) -> (String, u64) {
        let mut state = self.state.lock();
        loop {
            let text = state.waiting.pop_front();
            state.is_writing = text.is_some();
            if let Some(text) = text {
                return (text, std::mem::take(&mut state.dropped));
            }
            self.changed.notify_all();
            self.changed.wait(&mut state);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn a_reader_that_has_stalled_gets_the_newest_texts_and_the_count_of_the_rest() {
        let ((give, given), (go_on, stall)) = (mpsc::channel(), mpsc::channel::<()>());
        let spool = Spool::start("spool", 3, move |text, dropped| {
            give.send((text.parse::<u32>().unwrap(), dropped)).unwrap();
            stall.recv().ok();
        });
        let spool = spool.unwrap();
        spool.push("0".into());
        assert_eq!(given.recv(), Ok((0, 0)));
        (1..10).for_each(|it| spool.push(it.to_string()));
        spool.flush();
        drop(go_on);
        assert_eq!(Vec::from_iter(given.iter().take(3)), [(7, 6), (8, 0), (9, 0)]);
    }
}
