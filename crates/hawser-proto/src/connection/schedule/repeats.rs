//! Late plain repeats, for a path that has to repair its own fades with no help from another.
//!
//! There is seldom room to repeat every symbol. So the repeats take whatever rate is left, and those go
//! first that save most for their bytes.

use std::collections::VecDeque;

use hawser_schedule::interleaving::{EncodingWindow, Symbol};
use hawser_wire::Time;

use crate::connection::window::Window;

/// A repeat may leave from this share of the encoding window on. Sooner, the same fade takes it too
/// often. Later, the path would stand idle between frames.
const REPEAT_FROM: f64 = 0.8;
/// The next repeat is chosen among at most this many symbols, which bounds the work.
const MAX_CHOICES: usize = 64;

/// The symbols that may be repeated, oldest first.
#[derive(Default)]
pub struct Repeats(VecDeque<Symbol>);

impl Repeats {
    pub fn push(&mut self, symbol: Symbol) {
        self.0.push_back(symbol);
    }

    /// Drops the symbols that were sent before `since`, or are numbered below `first`.
    pub fn expire(&mut self, since: Time, first: u64) {
        while self.0.pop_front_if(|it| it.sent_at < since || it.number < first).is_some() {}
    }

    pub fn due(&self, ages: EncodingWindow) -> Option<Time> {
        self.0.front().map(|&symbol| due(symbol, ages))
    }

    /// Takes a symbol that is due: first one that no other path has sent, and then the shortest.
    pub fn pop(&mut self, leaves_at: Time, ages: EncodingWindow, window: &Window) -> Option<u64> {
        let choices = self.0.iter().take(MAX_CHOICES).take_while(|&&it| due(it, ages) <= leaves_at);
        let cost =
            |symbol: &Symbol| (window.carriers(symbol.number) > 1, window.wire_len(symbol.number));
        let (index, _) = choices.enumerate().min_by_key(|(_, symbol)| cost(symbol))?;
        self.0.remove(index).map(|symbol| symbol.number)
    }
}

fn due(symbol: Symbol, ages: EncodingWindow) -> Time {
    symbol.sent_at + ages.duration.scaled(REPEAT_FROM)
}
