//! The numbers that later ones have overtaken on their way to the application.

use std::collections::VecDeque;
use std::ops::Range;

use hawser_wire::Seq;

/// With more gaps than this, the oldest is forgotten.
const MOST_GAPS: usize = 1_024;

/// The numbers of one epoch, below the highest, that have been neither delivered nor reported as lost.
#[derive(Debug, Default)]
pub struct Gaps {
    /// In order.
    ranges: VecDeque<Range<Seq>>,
    next: Seq,
}

impl Gaps {
    /// The application has been told of these numbers.
    pub fn fill(&mut self, Range { start, end }: Range<Seq>) {
        if start > self.next {
            self.ranges.push_back(self.next..start);
        } else if start < self.next {
            let among = self.among(&(start..end));
            let (place, mut gaps) = (among.start, self.ranges.drain(among));
            let all = gaps.next().map(|it| it.start..gaps.next_back().map_or(it.end, |it| it.end));
            drop(gaps);
            let rest = all.into_iter().flat_map(|it| [end..it.end, it.start..start]);
            rest.filter(|it| !it.is_empty()).for_each(|it| self.ranges.insert(place, it));
        }
        self.next = self.next.max(end);
        if self.ranges.len() > MOST_GAPS {
            self.ranges.pop_front();
        }
    }

    /// These numbers without the gaps.
    pub fn cut_out_of(&self, numbers: Range<Seq>) -> impl Iterator<Item = Range<Seq>> {
        let gaps = self.ranges.range(self.among(&numbers));
        let starts = [numbers.start].into_iter().chain(gaps.clone().map(|it| it.end));
        let ends = gaps.map(|it| it.start).chain([numbers.end]);
        starts.zip(ends).map(|(start, end)| start..end).filter(|it| !it.is_empty())
    }

    /// The places of the gaps that have any of these numbers.
    fn among(&self, numbers: &Range<Seq>) -> Range<usize> {
        let first = self.ranges.partition_point(|it| it.end <= numbers.start);
        first..self.ranges.partition_point(|it| it.start < numbers.end).max(first)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exactly_the_numbers_that_were_told_are_left_in_any_order() {
        for step in [1, 7, 13, 37, 59] {
            let (mut gaps, mut told) = (Gaps::default(), std::collections::BTreeSet::new());
            for start in (1..=60).map(|it| it * step % 61) {
                let end = start + 1 + start % 7;
                gaps.fill(Seq(start)..Seq(end));
                told.extend(start..end);
                let asked = start / 2..told.last().unwrap() + 1;
                let left = gaps.cut_out_of(Seq(asked.start)..Seq(asked.end));
                assert!(left.flat_map(|it| it.start.0..it.end.0).eq(told.range(asked).copied()));
            }
        }
    }
}
