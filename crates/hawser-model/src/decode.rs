//! Gauss-Jordan elimination on coefficients alone: which symbols are known, and when?

use crate::field::{self, ORDER, Term};

/// How many of the newest symbols are remembered. An unknown outlives its deadline here, since it
/// may still unlock others: this is 128 ms of a console.
const WINDOW: usize = 256;

/// A symbol's column is its number modulo the window.
type Row = [u16; WINDOW];

/// The equations that are not solved yet, fully reduced, each led by its oldest symbol.
#[derive(Default)]
pub struct Decoder {
    /// Symbols before this one were all known in time.
    first: usize,
    /// When each symbol from `first` on became known.
    known_at: Vec<f64>,
    /// Each row with the symbol that leads it.
    rows: Vec<(usize, Row)>,
}

impl Decoder {
    /// Starts afresh, knowing all symbols before `first` and no others.
    pub fn restart(&mut self, first: usize) {
        self.first = first;
        self.known_at.clear();
        self.rows.clear();
    }

    /// When a symbol became known; infinite if it has not.
    pub fn known_at(&self, number: usize) -> f64 {
        match number.checked_sub(self.first) {
            Some(place) => self.known_at.get(place).copied().unwrap_or(f64::INFINITY),
            None => 0.0,
        }
    }

    /// Takes in an equation whose terms ascend.
    pub fn add(&mut self, now: f64, terms: &[Term]) {
        let unknown = |term: &Term| self.known_at(term.number as usize).is_infinite();
        let Some(from) = terms.iter().position(unknown) else { return };
        let terms = &terms[from..=terms.iter().rposition(unknown).unwrap_or(from)];
        let (lead, end) = (terms[0].number as usize, terms[terms.len() - 1].number as usize + 1);

        let unseen = lead >= self.first + self.known_at.len();
        if end > self.first + self.known_at.len() {
            self.known_at.resize(end - self.first, f64::INFINITY);
        }
        // No other row names a leading symbol, so forgetting one costs exactly its own row.
        let oldest = (self.first + self.known_at.len()).saturating_sub(WINDOW);
        self.rows.retain(|(lead, _)| *lead >= oldest);
        if lead < oldest {
            return;
        }
        if terms.len() == 1 && (unseen || self.rows.iter().all(|(_, row)| row[lead % WINDOW] == 0))
        {
            self.known_at[lead - self.first] = now;
            return;
        }

        let mut row = [0; WINDOW];
        for term in terms.iter().filter(|t| self.known_at(t.number as usize).is_infinite()) {
            row[term.number as usize % WINDOW] = term.coefficient;
        }
        self.insert(now, row, lead..oldest + WINDOW);
    }

    fn insert(&mut self, now: f64, mut row: Row, mut span: std::ops::Range<usize>) {
        for (lead, other) in &self.rows {
            eliminate(&mut row, *lead, other);
        }
        let Some(lead) = span.find(|number| row[number % WINDOW] != 0) else { return };
        let scale = field::inverse(row[lead % WINDOW]);
        row.iter_mut().for_each(|c| *c = field::mul_add(0, *c, scale));

        let mut solved = |lead: usize, row: &Row| {
            let alone = row.iter().map(|&c| u16::from(c != 0)).sum::<u16>() == 1;
            if alone {
                self.known_at[lead - self.first] = now;
            }
            alone
        };
        let mut place = 0;
        while let Some((other_lead, other)) = self.rows.get_mut(place) {
            if eliminate(other, lead, &row) && solved(*other_lead, other) {
                self.rows.swap_remove(place);
            } else {
                place += 1;
            }
        }
        if !solved(lead, &row) {
            self.rows.push((lead, row));
        }
    }
}

/// Clears symbol `lead` from `row` with the row that it leads. False if it was not there.
fn eliminate(row: &mut Row, lead: usize, by: &Row) -> bool {
    let coefficient = row[lead % WINDOW];
    if coefficient != 0 {
        for (c, &b) in row.iter_mut().zip(by) {
            *c = field::mul_add(*c, ORDER - coefficient, b);
        }
    }
    coefficient != 0
}

#[cfg(test)]
mod tests {
    use super::*;

    fn terms(pairs: &[(u32, u16)]) -> Vec<Term> {
        pairs.iter().map(|&(number, coefficient)| Term { number, coefficient }).collect()
    }

    #[test]
    fn a_chain_unravels_from_one_source() {
        let mut decoder = Decoder::default();
        decoder.add(1.0, &terms(&[(0, 3), (40, 7)]));
        decoder.add(2.0, &terms(&[(40, 5), (80, 9)]));
        assert!(decoder.known_at(40).is_infinite());
        decoder.add(3.0, &terms(&[(80, 1)]));
        assert_eq!([0, 40, 80].map(|number| decoder.known_at(number)), [3.0; 3]);
    }

    #[test]
    fn a_multiple_of_a_held_row_solves_nothing() {
        let mut decoder = Decoder::default();
        decoder.add(1.0, &terms(&[(0, 3), (1, 7)]));
        decoder.add(2.0, &terms(&[(0, 6), (1, 14)]));
        assert!(decoder.known_at(0).is_infinite());
        decoder.add(3.0, &terms(&[(0, 6), (1, 15)]));
        assert_eq!(decoder.known_at(0), 3.0);
    }

    #[test]
    fn a_forgotten_unknown_is_not_taken_for_zero() {
        let mut decoder = Decoder::default();
        decoder.add(1.0, &terms(&[(0, 3), (100, 7)]));
        decoder.add(2.0, &terms(&[(WINDOW as u32, 1)]));
        assert!(decoder.known_at(100).is_infinite());
    }
}
