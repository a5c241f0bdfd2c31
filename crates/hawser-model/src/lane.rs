//! Lanes at work: when each next wants to send, and what it then mixes.

use std::f64::consts::GOLDEN_RATIO;

use fastrand::Rng;

use crate::field::{self, Term};
use crate::traffic::Symbol;
use crate::{Lane, Shape, Sizes, Tap};

/// Past this lag, counting the link's backlog, jitter and airtime would make a symbol late.
pub const STALE_LAG: f64 = 0.93;

/// When a lane can send, and when it should have.
#[derive(Clone, Copy)]
pub struct Turn {
    pub ready: f64,
    pub due: f64,
}

/// A symbol, with its number in the stream.
type Numbered = (u32, Symbol);

/// A lane and its progress through the stream.
pub enum Runner {
    Taps(Vec<Cursor>),
    /// A block code's parity, last first.
    Parity(Vec<(Turn, Vec<Term>)>),
}

impl Runner {
    pub fn new(lane: &Lane, symbols: &[Symbol], horizon: f64, path: usize) -> Self {
        let (from, to) = lane.stripe.unwrap_or((0.0, 1.0));
        // Multiples of the golden ratio fall evenly into every part of 0 to 1.
        let striped = |index: u32| (from..to).contains(&(f64::from(index) * GOLDEN_RATIO).fract());
        let served: Vec<_> = (0u32..)
            .zip(symbols.iter().copied())
            .filter(|(_, symbol)| lane.rate > 0.0 && lane.sizes.include(symbol.bytes))
            .zip(0..)
            .filter_map(|(symbol, index)| striped(index).then_some(symbol))
            .collect();
        let cursor = |&tap: &Tap| {
            let (hand, hands) = tap.hand.unwrap_or((0, 1));
            Cursor {
                tap,
                horizon,
                walk: served.iter().copied().skip(hand).step_by(hands.max(1)).collect(),
                place: 0.0,
                stride: 1.0 / (lane.rate * hands as f64),
                bridges: lane.sizes == Sizes::Large && lane.stripe.is_none() && hands == 1,
            }
        };
        match lane.shape {
            Shape::Taps(ref taps) => Self::Taps(taps.iter().map(cursor).collect()),
            Shape::Block { period_ms, spread } => {
                Self::Parity(plan_parity(&served, lane.rate, period_ms, spread, horizon, path))
            }
        }
    }

    /// The lane's next turn; both times are infinite once it has nothing left.
    pub fn turn(&self) -> Turn {
        match self {
            Self::Taps(cursors) => {
                let full = cursors.iter().map(Cursor::full_at).fold(0.0, f64::max);
                let due = cursors.iter().map(Cursor::due_at).fold(f64::INFINITY, f64::min);
                Turn { ready: full.min(due), due }
            }
            Self::Parity(rows) => {
                let never = Turn { ready: f64::INFINITY, due: f64::INFINITY };
                rows.last().map_or(never, |(turn, _)| *turn)
            }
        }
    }

    /// Takes the turn at `now`, for a datagram that the link will start on at `departs`.
    /// Leaves `terms` empty if all that was due is stale.
    pub fn mix(&mut self, now: f64, departs: f64, rng: &mut Rng, terms: &mut Vec<Term>) {
        match self {
            Self::Taps(cursors) => {
                let mut name =
                    |number| terms.push(Term { number, coefficient: rng.u16(1..field::ORDER) });
                cursors.iter_mut().for_each(|cursor| cursor.take(now, departs, &mut name));
                terms.sort_by_key(|term| term.number);
                terms.dedup_by_key(|term| term.number);
            }
            Self::Parity(rows) => terms.extend(rows.pop().into_iter().flat_map(|(_, row)| row)),
        }
    }
}

/// A tap's way through its symbols.
pub struct Cursor {
    tap: Tap,
    horizon: f64,
    walk: Vec<Numbered>,
    /// The place in `walk`; the fraction carries an uneven stride.
    place: f64,
    stride: f64,
    /// Small symbols between large ones ride free, and keep the run in one piece.
    bridges: bool,
}

impl Cursor {
    /// When it has a whole stride to give.
    fn full_at(&self) -> f64 {
        self.reaches(self.stride_end() - 1, self.tap.least)
    }

    /// When it forces a repair.
    fn due_at(&self) -> f64 {
        self.reaches(self.place as usize, self.tap.least + self.tap.slack)
    }

    /// Moves on by up to a stride, and names what it takes.
    fn take(&mut self, now: f64, departs: f64, name: &mut impl FnMut(u32)) {
        while self.reaches(self.place as usize, STALE_LAG) < departs {
            self.place += 1.0;
        }
        let (first, wanted) = (self.place as usize, self.stride_end());
        let young = |place: &usize| self.reaches(*place, self.tap.least) > now;
        let end = (first..wanted).find(young).unwrap_or(wanted);
        let overlap = if end > first { self.tap.overlap as usize } else { 0 };
        let also = |place: &usize| {
            self.reaches(*place, STALE_LAG) >= departs
                && (place + overlap >= first || self.reaches(*place, self.tap.reach) > now)
        };
        let start = (0..first).rev().take_while(also).last().unwrap_or(first);
        match &self.walk[start..end] {
            [(oldest, _), .., (newest, _)] if self.bridges => (*oldest..=*newest).for_each(name),
            taken => taken.iter().for_each(|(number, _)| name(*number)),
        }
        self.place =
            if end == wanted { self.place + self.stride } else { self.place.max(end as f64) };
    }

    fn stride_end(&self) -> usize {
        ((self.place + self.stride) as usize).max(self.place as usize + 1)
    }

    /// When the symbol at `place` is sealed and of this lag.
    fn reaches(&self, place: usize, lag: f64) -> f64 {
        let at = |(_, symbol): &Numbered| symbol.sealed.max(symbol.born + lag * self.horizon);
        self.walk.get(place).map_or(f64::INFINITY, at)
    }
}

/// Every block's parity on one path, last first. The rows come from a Cauchy matrix, so that any
/// `k` of a block's sources and parity solve it.
fn plan_parity(
    served: &[Numbered],
    rate: f64,
    period_ms: f64,
    (from, to): (f64, f64),
    horizon: f64,
    path: usize,
) -> Vec<(Turn, Vec<Term>)> {
    const COLUMNS: usize = 70;
    const ROWS_PER_PATH: usize = 60;
    let block_of = |symbol: &Symbol| (symbol.born / period_ms).floor();
    let (mut parity, mut owed) = (Vec::new(), 0.0);
    let blocks = served.chunk_by(|a, b| block_of(&a.1) == block_of(&b.1));
    for block in blocks.flat_map(|block| block.chunks(COLUMNS)) {
        let closes = (block_of(&block[0].1) + 1.0) * period_ms;
        let room = (block[0].1.born + STALE_LAG * horizon - closes).max(0.0);
        owed += rate * block.len() as f64;
        let count = owed.floor();
        owed -= count;
        for row in 0..count as usize {
            let at = closes + room * (from + (to - from) * row as f64 / count);
            let offset = 1 + path % 3 * ROWS_PER_PATH + row % ROWS_PER_PATH;
            let term = |(&(number, _), sum): (&Numbered, u16)| Term {
                number,
                coefficient: field::inverse(sum),
            };
            let terms = block.iter().zip(offset as u16..).map(term).collect();
            parity.push((Turn { ready: at, due: at }, terms));
        }
    }
    parity.sort_by(|a, b| b.0.ready.total_cmp(&a.0.ready));
    parity
}
