//! How busy the stream is, and what it has cost against the operator's budget.

use crate::{Time, TimeDelta};

/// Long enough to even out frames, and short enough to follow a camera that is switched on.
const RATE_MEMORY: TimeDelta = TimeDelta::from_millis(250);
/// Overspending is paid back over this many seconds.
const REPAY_SECONDS: f64 = 2.0;
/// No more of it is remembered than so many seconds of the stream.
const MAX_DEBT_SECONDS: f64 = 0.5;

#[derive(Debug, Default)]
pub struct Spending {
    /// Bytes since the last tick.
    messages: f64,
    sources: f64,
    wire: f64,
    ticked: Option<Time>,
    /// Bytes a second.
    message_rate: f64,
    source_rate: f64,
    /// Bytes over the budget so far.
    debt: f64,
}

impl Spending {
    /// A message of so many bytes became sources that cost so many on the wire.
    pub fn add_message(&mut self, message: usize, sources: usize) {
        self.messages += message as f64;
        self.sources += sources as f64;
    }

    pub fn add_wire(&mut self, bytes: f64) {
        self.wire += bytes;
    }

    pub fn tick(&mut self, now: Time, budget: Option<f64>) {
        let Some(elapsed) = self.ticked.replace(now).map(|then| (now - then).as_secs_f64()) else {
            return;
        };
        let [messages, sources, wire] =
            [&mut self.messages, &mut self.sources, &mut self.wire].map(std::mem::take);
        let memory = RATE_MEMORY.as_secs_f64();
        self.message_rate = (self.message_rate * memory + messages) / (memory + elapsed);
        self.source_rate = (self.source_rate * memory + sources) / (memory + elapsed);
        if let Some(budget) = budget {
            // Thrift earns no credit: the budget is a rate, not an allowance.
            let most = self.source_rate * MAX_DEBT_SECONDS;
            self.debt = (self.debt + wire - budget * messages).clamp(0.0, most);
        }
    }

    /// What one copy of the stream takes on the wire, in bits a second.
    pub fn stream_rate(&self) -> f64 {
        (self.source_rate * 8.0).max(1.0)
    }

    pub fn allowance(&self, budget: Option<f64>) -> Allowance {
        let Some(budget) = budget.filter(|_| self.source_rate > 1.0) else {
            return Allowance { load: f64::INFINITY, overdrawn: false };
        };
        let load = (budget * self.message_rate / self.source_rate).max(1.0);
        // Below two, a second path stops covering the whole stream, and misses go up tenfold. That
        // is too dear a way to pay a debt.
        let least = load.floor().min(2.0);
        let load = (load - self.debt / REPAY_SECONDS / self.source_rate).max(least);
        let overdrawn = self.debt > self.source_rate * MAX_DEBT_SECONDS * 0.8;
        Allowance { load, overdrawn }
    }
}

/// What the budget leaves for the paths.
#[derive(Clone, Copy, Debug)]
pub struct Allowance {
    /// In times the stream.
    pub load: f64,
    /// It cannot be exceeded even for a moment, as it otherwise may while a path is silent.
    pub overdrawn: bool,
}
