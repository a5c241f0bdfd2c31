//! Proof that a relay's equation named a symbol which the sender had not made.
//!
//! Such an equation cannot be solved or audited until its symbols come, and on a silent stream that is never. But an
//! honest relay too names symbols that the receiver has not heard of, since the sender's packets may be lost or late.
//!
//! So the proof is by cause and effect, and uses no clock. If a control packet reports a packet that this end sent
//! after the equation had arrived, it was written after that equation. Its mark then covers every symbol that an
//! honest relay can have named, however the packets were delayed or reordered.

use hawser_wire::MAX_PATHS;
use hawser_wire::format::report::Report;

/// Checks how far the relays' equations lead one stream's sender.
#[derive(Default)]
pub struct LeadCheck {
    /// For each path, one past the highest symbol that its relay has named since the last question began.
    named: [u64; MAX_PATHS],
    question: Option<Box<Question>>,
}

/// What had been named when it began, and the number of the next packet that each path was to send.
struct Question {
    named: [u64; MAX_PATHS],
    next_packets: [u64; MAX_PATHS],
}

impl LeadCheck {
    /// Notes that a path's relay has named the symbols before `end`.
    pub fn note(&mut self, path: usize, end: u64) {
        self.named[path] = self.named[path].max(end);
    }

    /// Forgets what a path's relay has named.
    pub fn forget(&mut self, path: usize) {
        self.named[path] = 0;
        self.question.iter_mut().for_each(|question| question.named[path] = 0);
    }

    /// Takes in a mark, by which the symbols before `made` exist, and the report of the same control packet. Returns
    /// the paths whose relays have lied, as one bit for each. `next_packet` gives the number that a path sends next.
    pub fn handle_mark(
        &mut self,
        made: u64,
        report: &Report,
        next_packet: impl Fn(usize) -> Option<u64>,
    ) -> u16 {
        let is_answered = |question: &mut Box<Question>| {
            let mut sent = question.next_packets.into_iter().enumerate();
            sent.any(|(path, next)| report.entry(path).is_some_and(|it| it.counters.next > next))
        };
        let named = self.question.take_if(is_answered).map(|it| it.named).unwrap_or_default();
        if self.question.is_none() && self.named.iter().any(|&end| end > made) {
            let next = |path| next_packet(path).unwrap_or(u64::MAX);
            let (named, next_packets) =
                (std::mem::take(&mut self.named), std::array::from_fn(next));
            self.question = Some(Box::new(Question { named, next_packets }));
        }
        named.into_iter().zip(0..).map(|(end, path)| u16::from(end > made) << path).sum()
    }
}

#[cfg(test)]
mod tests {
    use hawser_wire::format::report::PathReport;

    use super::*;

    /// The second path has sent more packets than the first, and the report is a part that starts with it.
    #[test]
    fn a_part_of_a_report_answers_only_for_its_own_paths() {
        let next_packet = |path| [10, 500].get(path).copied();
        let up_to = |next| {
            let mut entry = PathReport::default();
            entry.counters.next = next;
            let paths = [entry].into_iter().collect();
            Report { clock_offset: None, first_path: 1, paths }
        };
        let mut check = LeadCheck::default();
        check.note(0, 8);
        assert_eq!(check.handle_mark(7, &up_to(499), next_packet), 0);
        assert_eq!(check.handle_mark(7, &up_to(500), next_packet), 0, "it may be older");
        assert_eq!(check.handle_mark(7, &up_to(501), next_packet), 1);
    }
}
