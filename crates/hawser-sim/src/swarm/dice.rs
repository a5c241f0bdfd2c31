//! The random draws that scenarios are made from.

use fastrand::Rng;

/// A generator, with the draws that scenarios need. Figures are rounded, to read well in a file.
pub(super) struct Dice(pub(super) Rng);

impl Dice {
    pub(super) fn chance(&mut self, share: f64) -> bool {
        self.0.f64() < share
    }

    /// With this chance, whatever `draw` gives.
    pub(super) fn maybe<T>(&mut self, share: f64, draw: impl FnOnce(&mut Self) -> T) -> Option<T> {
        self.chance(share).then(|| draw(self))
    }

    pub(super) fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.0.usize(..choices.len())]
    }

    pub(super) fn uniform(&mut self, least: f64, most: f64) -> f64 {
        round(least + (most - least) * self.0.f64())
    }

    /// Each doubling is as likely as the next.
    pub(super) fn scale(&mut self, least: f64, most: f64) -> f64 {
        round(least * (most / least).powf(self.0.f64()))
    }
}

/// To four significant figures.
pub(super) fn round(value: f64) -> f64 {
    format!("{value:.3e}").parse().unwrap_or(value)
}
