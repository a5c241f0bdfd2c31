//! The baseline for decoding.

use std::collections::VecDeque;

use hawser_codec::{Encoder, Equation, field};

use super::FIRST;
use super::script::{Packet, Solver};

/// Gauss-Jordan elimination as textbooks give it. Every packet is a row of coefficients and
/// payload, and every operation is done to the whole row.
pub struct Naive {
    first: u64,
    /// By pivot. A row is a ring of coefficients, one for each symbol remembered, then the payload.
    rows: VecDeque<Option<Vec<u8>>>,
}

impl Naive {
    pub fn new(memory: u64) -> Self {
        Self { first: FIRST, rows: vec![None; memory as usize].into() }
    }
}

impl Solver for Naive {
    fn receive(
        &mut self,
        packet: &Packet,
        oldest: u64,
        sent: &Encoder,
        mut solved: impl FnMut(u64, &[u8]),
    ) {
        while self.first < oldest {
            self.rows.pop_front();
            self.rows.push_back(None);
            self.first += 1;
        }
        let (first, columns) = (self.first, self.rows.len());
        let column = |number: u64| (number % columns as u64) as usize;
        let mut new = vec![0; columns];
        match packet {
            &Packet::Source(number) => {
                new[column(number)] = 1;
                new.extend(sent.symbol(number));
            }
            Packet::Repair(bytes) => {
                let equation = Equation::parse(bytes, oldest).expect("a repair");
                equation.terms().for_each(|(number, factor)| new[column(number)] ^= factor);
                new.extend(equation.payload());
            }
        }
        let ring = || (column(first)..columns).chain(0..column(first));
        for (row, column) in self.rows.iter().zip(ring()) {
            if let (Some(row), factor @ 1..) = (row, new[column]) {
                field::add_multiple(&mut new, factor, row);
            }
        }
        let Some((index, pivot)) = ring().enumerate().find(|&(_, c)| new[c] != 0) else { return };
        let mut scaled = vec![0; new.len()];
        field::add_multiple(&mut scaled, field::inverse(new[pivot]), &new);
        let mut report = |number, row: &[u8]| {
            let arrived = matches!(*packet, Packet::Source(source) if source == number);
            if !arrived && row[..columns].iter().filter(|&&factor| factor != 0).count() == 1 {
                solved(number, &row[columns..]);
            }
        };
        for (row, number) in self.rows.iter_mut().zip(first..) {
            if let Some(row) = row
                && let factor @ 1.. = row[pivot]
            {
                field::add_multiple(row, factor, &scaled);
                report(number, row);
            }
        }
        report(first + index as u64, &scaled);
        self.rows[index] = Some(scaled);
    }
}
