//! A stream's rate, and what it has cost against the operator's overhead budget.

use hawser_wire::{TICK, Time, TimeDelta};

/// Rates are averaged over this time. It evens out frames, and still follows a camera that is
/// switched on.
const RATE_MEMORY: TimeDelta = TimeDelta::from_millis(250);
/// Bytes over the budget are a debt, which is paid back over this many seconds. A debt of more than this
/// many seconds of the stream is forgotten.
const REPAY_SECONDS: f64 = 1.5;
/// The most that a stream may owe, in seconds of the stream.
const MOST_DEBT_SECONDS: f64 = 0.4;
/// From this debt on, the plan keeps within the budget. So the limit above, which drops repairs blindly, is seldom reached.
/// From `journal/bugs/fixed/UP2-stream-exceeds-its-budget.md`.
const OVERDRAWN_SECONDS: f64 = MOST_DEBT_SECONDS / 2.0;
/// The share of a source packet that is message, for a message of 1,200 bytes.
pub const FULL_EFFICIENCY: f64 = 0.93;
/// The same for a message of one byte. An empty one counts as that: an application that was told a target of
/// zero would never send again.
const LEAST_EFFICIENCY: f64 = 0.01;

#[derive(Debug, Default)]
pub struct Budget {
    /// The most bytes on the wire for each byte of messages, if the operator has set a limit.
    limit: Option<f64>,
    since_tick: Bytes,
    ticked_at: Option<Time>,
    /// The time that the rates are averaged over. It starts at the first message, so that a new stream is not
    /// taken for a slow one, and given more repairs than its paths have room for.
    memory: TimeDelta,
    /// Bytes a second.
    message_rate: f64,
    source_rate: f64,
    shed_rate: f64,
    /// Bytes over the budget so far.
    debt: f64,
    /// The same without the control packets that the stream has no redundancy to give up for.
    avoidable_debt: f64,
    /// The stream is urgent, or its policy is `copies`. Only the plan then asks the budget.
    pub may_exceed: bool,
}

#[derive(Debug, Default)]
struct Bytes {
    messages: f64,
    /// What one copy of the messages takes on the wire.
    sources: f64,
    /// The same for the messages that no path had room for.
    shed: f64,
    data: f64,
    control: f64,
}

/// What the budget leaves for the paths.
#[derive(Clone, Copy, Debug)]
pub struct Allowance {
    /// The most that all paths may carry together, as a ratio of the stream. It is at least one.
    pub ratio: f64,
    /// The ratio must hold even while a path is suspect. Otherwise it may be exceeded then.
    pub overdrawn: bool,
}

impl Allowance {
    pub const UNLIMITED: Self = Self { ratio: f64::INFINITY, overdrawn: false };
}

impl Budget {
    pub fn new(limit: Option<f64>) -> Self {
        Self { limit, ..Self::default() }
    }

    pub fn add_message(&mut self, bytes: usize) {
        self.since_tick.messages += bytes as f64;
    }

    pub fn add_source(&mut self, wire_bytes: usize) {
        self.since_tick.sources += wire_bytes as f64;
    }

    pub fn add_shed(&mut self, wire_bytes: usize) {
        self.since_tick.shed += wire_bytes as f64;
    }

    pub fn add_data(&mut self, wire_bytes: f64) {
        self.since_tick.data += wire_bytes;
    }

    pub fn add_control(&mut self, wire_bytes: f64) {
        self.since_tick.control += wire_bytes;
    }

    pub fn tick(&mut self, now: Time) {
        let Some(then) = self.ticked_at.replace(now) else { return };
        let avoidable_debt = self.limit.map_or(0.0, |limit| self.avoidable_debt(limit));
        let Bytes { messages, sources, shed, data, control } = std::mem::take(&mut self.since_tick);
        let time = (self.memory + (now - then)).max(TICK);
        let mean = |rate, bytes| (rate * self.memory.as_secs_f64() + bytes) / time.as_secs_f64();
        (self.message_rate, self.source_rate) =
            (mean(self.message_rate, messages), mean(self.source_rate, sources));
        self.shed_rate = mean(self.shed_rate, shed);
        if self.source_rate > 0.0 {
            self.memory = time.min(RATE_MEMORY);
        }
        if let Some(limit) = self.limit {
            // Spending less earns no credit: the budget is a rate, and not a quota.
            let most = self.source_rate * REPAY_SECONDS;
            self.debt = (self.debt + data + control - limit * messages).clamp(0.0, most);
            // But a burst's repairs leave some ticks after the messages that pay for them.
            let credit = limit * self.message_rate * RATE_MEMORY.as_secs_f64();
            self.avoidable_debt = avoidable_debt.clamp(-credit, most);
        }
    }

    /// Whether a new plan may send the live symbols again.
    pub fn may_catch_up(&self) -> bool {
        !self.owes_over(OVERDRAWN_SECONDS)
    }

    /// Whether the stream owes all that it may, and must send no redundancy, whatever its plan or a gap asks for.
    #[inline]
    pub fn is_spent(&self) -> bool {
        self.owes_over(MOST_DEBT_SECONDS)
    }

    #[inline]
    fn owes_over(&self, seconds: f64) -> bool {
        self.limit.is_some_and(|limit| {
            !self.may_exceed
                && self.source_rate > 1.0
                && self.avoidable_debt(limit) > self.source_rate * seconds
        })
    }

    fn avoidable_debt(&self, limit: f64) -> f64 {
        let Bytes { messages, sources, data, control, .. } = self.since_tick;
        let allowed = (limit * messages - control).max(whole_copies(self.ratio(limit)) * sources);
        self.avoidable_debt + data - allowed
    }

    /// The budget as a ratio of the stream on the wire.
    fn ratio(&self, limit: f64) -> f64 {
        (limit * self.message_rate / self.source_rate).max(1.0)
    }

    /// What one copy of the stream takes on the wire, in bits a second.
    pub fn stream_rate(&self) -> f64 {
        (self.source_rate * 8.0).max(1.0)
    }

    /// The same with the messages that are shed.
    pub fn offered_rate(&self) -> f64 {
        self.stream_rate() + self.shed_rate * 8.0
    }

    /// The share of [`Self::stream_rate`] that is messages. With none to measure, they count as full ones.
    pub fn efficiency(&self) -> f64 {
        if self.source_rate > 1.0 {
            (self.message_rate / self.source_rate).clamp(LEAST_EFFICIENCY, 1.0)
        } else {
            FULL_EFFICIENCY
        }
    }

    pub fn allowance(&self) -> Allowance {
        let Some(limit) = self.limit.filter(|_| self.source_rate > 1.0) else {
            return Allowance::UNLIMITED;
        };
        let ratio = self.ratio(limit);
        Allowance {
            ratio: (ratio - self.debt / REPAY_SECONDS / self.source_rate).max(whole_copies(ratio)),
            overdrawn: self.debt > self.source_rate * MOST_DEBT_SECONDS
                || self.owes_over(OVERDRAWN_SECONDS),
        }
    }
}

/// Overspending never lowers a ratio of two or more below two. Below two, misses go up tenfold.
fn whole_copies(ratio: f64) -> f64 {
    ratio.floor().min(2.0)
}
