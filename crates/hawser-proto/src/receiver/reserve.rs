//! The sender's repairs, kept in case a relay's lie spoils the rows that were made from them.

use std::collections::VecDeque;
use std::ops::Range;

use hawser_codec::{Decoder, Equation, MAX_ROWS};

use super::pollution::SENDERS_OWN;

/// The sender's repairs that the decoder's rows were made from, as they came. With them, a lie
/// costs nothing that the sender's own datagrams could have saved.
#[derive(Default)]
pub struct Reserve {
    /// Each with the symbols that it spans. Beyond [`MAX_ROWS`], the oldest goes.
    repairs: VecDeque<(Range<u64>, Vec<u8>)>,
    spares: Vec<Vec<u8>>,
}

impl Reserve {
    pub fn keep(&mut self, span: Range<u64>, repair: &[u8]) {
        if self.repairs.len() == MAX_ROWS {
            self.spares.extend(self.repairs.pop_front().map(|(_, bytes)| bytes));
        }
        let mut bytes = self.spares.pop().unwrap_or_default();
        repair.clone_into(&mut bytes);
        self.repairs.push_back((span, bytes));
    }

    /// Lets go of what the decoder has no more use for, which is everything once it has no rows.
    pub fn release(&mut self, decoder: &Decoder) {
        let spent = |span: &Range<u64>| decoder.rows() == 0 || span.start < decoder.window().start;
        while let Some((_, bytes)) = self.repairs.pop_front_if(|(span, _)| spent(span)) {
            self.spares.push(bytes);
        }
    }

    /// The oldest symbol named by a repair that could still save one from `head` on. The decoder
    /// has to remember that far back, or it could not take the repair again.
    pub fn needs_from(&self, head: u64) -> u64 {
        let useful = self.repairs.iter().filter(|(span, _)| span.end > head);
        useful.map(|(span, _)| span.start).min().unwrap_or(head)
    }

    /// Gives the decoder back the rows that it dropped with the false ones.
    pub fn restore(&self, decoder: &mut Decoder) {
        for (span, bytes) in &self.repairs {
            if let Ok(equation) = Equation::parse(bytes, span.start) {
                decoder.add_equation(&equation, SENDERS_OWN);
            }
        }
    }
}
