//! The verdict for each message, as lines of the lab's report. The plain share always comes first.

use std::fmt;

use super::{Phase, Sorted, StallVerdict, Streams, StruckMisses, Tally};

/// So many machines, links and stalls are named. The JSON has them all.
const NAMED: usize = 5;

impl fmt::Display for StallVerdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "\n  Each message, by the stalls of over {} ms", self.stall_ms)?;
        for (name, Streams { sorted, worst_stream, worst_clean }) in &self.streams {
            let Sorted { all, left_out, struck, clean } = sorted;
            writeln!(f, "  {name:<17} {all}")?;
            if left_out.sent > 0 {
                writeln!(f, "    left out        {left_out}")?;
            }
            writeln!(f, "    struck          {struck}")?;
            writeln!(f, "    clean           {clean}")?;
            writeln!(f, "    worst clean     {worst_clean}, in stream {worst_stream}")?;
        }
        for Phase { from_s, sorted } in &self.phases {
            let (label, clean) = (format!("from {from_s} s"), sorted.clean_share() * 100.0);
            let [all, of_clean] = [sorted.all, sorted.clean].map(|it| it.missed_share() * 100.0);
            write!(f, "  {label:<17} {all:.4}% missed; {clean:.1}% are clean, ")?;
            writeln!(f, "and {of_clean:.4}% of those missed")?;
        }
        let mut stalled = Vec::from_iter(&self.stalled);
        stalled.sort_by(|a, b| b.1.struck.total_cmp(&a.1.struck));
        for (place, totals) in stalled.iter().take(NAMED) {
            writeln!(f, "  stalled           {place}: {totals}")?;
        }
        for StruckMisses { at, from_s, ms, missed } in self.struck_misses.iter().take(NAMED) {
            writeln!(f, "  struck misses     {missed} by {ms:.0} ms from {from_s:.3} s: {at}")?;
        }
        Ok(())
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.4}% missed ({} of {})", self.missed_share() * 100.0, self.missed, self.sent)
    }
}
