//! The exact numbers behind records that were merged.

use std::collections::VecDeque;
use std::ops::Range;

use hawser::runtime::backlog::{Record, StreamEvent};
use hawser::runtime::{Note, NoteKind, Notebook};
use hawser_proto::{Epoch, Seq};

/// The runs in one line. With more, it could pass the 48 KiB at which journald cuts a line.
const RUNS_IN_A_LINE: usize = 1_000;
/// The runs of a stream that wait for an output that is blocked.
const MOST_RUNS: usize = 4 * RUNS_IN_A_LINE;
/// So many of their epochs get a note.
const MOST_NOTES: usize = 8;

/// Runs of lost and of late messages, in the order of their records.
#[derive(Default)]
pub(super) struct Runs {
    lost: VecDeque<(Epoch, Range<Seq>)>,
    late: VecDeque<(Epoch, Range<Seq>)>,
    /// Some are missing.
    has_overflowed: bool,
    /// Their span in each epoch, for the next run if this one never writes them.
    pub notes: Vec<Note>,
}

impl Runs {
    /// Notes the numbers of a record that may be merged with others.
    pub fn push(&mut self, record: &Record) {
        let is_full = self.lost.len() + self.late.len() >= MOST_RUNS;
        let (runs, run) = match &record.event {
            StreamEvent::Lost { among, count } if length(among) == *count => {
                (&mut self.lost, among)
            }
            StreamEvent::Late(run) => (&mut self.late, run),
            _ => return,
        };
        match runs.back_mut() {
            _ if self.has_overflowed => {}
            Some((epoch, last)) if *epoch == record.epoch && last.end == run.start => {
                last.end = run.end
            }
            _ if is_full => self.has_overflowed = true,
            _ => runs.push_back((record.epoch, run.clone())),
        }
    }

    /// Makes sure that the next run hears of a record, if this one ends before it is written.
    pub fn note(&mut self, Record { epoch, event, .. }: &Record, notebook: &Notebook) {
        let (StreamEvent::Lost { among: span, .. } | StreamEvent::Late(span)) = event else {
            return;
        };
        if let Some(note) = self.notes.iter().find(|it| it.epoch() == *epoch) {
            note.add(span);
        } else if self.notes.len() < MOST_NOTES {
            self.notes.extend(notebook.write(NoteKind::Unlogged, *epoch, span.clone()));
        }
    }

    pub fn fill_a_line(&self) -> bool {
        self.lost.len() + self.late.len() >= RUNS_IN_A_LINE
    }

    /// Takes the runs of the next record, and gives what is to be written for it: records that each stand for at most
    /// [`RUNS_IN_A_LINE`], with those runs as their first number and their count. Runs with no gap between them are not listed.
    pub fn lines_of(&mut self, record: Record) -> Vec<(Record, Vec<[u64; 2]>)> {
        let runs = self.take(&record);
        if runs.is_empty() {
            return vec![(record, Vec::new())];
        }
        let line = |runs: &[Range<Seq>]| {
            let among = runs[0].start..runs.iter().fold(runs[0].end, |end, it| end.max(it.end));
            let count = runs.iter().map(length).sum();
            let has_gaps = count < length(&among);
            let event = match record.event {
                StreamEvent::Late(_) => StreamEvent::Late(among),
                _ => StreamEvent::Lost { among, count },
            };
            let listed = runs.iter().filter(|_| has_gaps).map(|it| [it.start.0, length(it)]);
            (Record { event, ..record }, listed.collect())
        };
        runs.chunks(RUNS_IN_A_LINE).map(line).collect()
    }

    /// All the runs of the next record, ascending, or none if they are not all known.
    fn take(&mut self, record: &Record) -> Vec<Range<Seq>> {
        let (runs, span, mut missing) = match &record.event {
            StreamEvent::Lost { among, count } => (&mut self.lost, among, Some(*count)),
            StreamEvent::Late(span) if !self.has_overflowed => (&mut self.late, span, None),
            _ => return Vec::new(),
        };
        // A full backlog drops the records of whole epochs.
        runs.drain(..runs.iter().position(|it| it.0 == record.epoch).unwrap_or(0));
        let is_within = |(epoch, run): &mut (Epoch, Range<Seq>)| {
            *epoch == record.epoch && span.start <= run.start && run.end <= span.end
        };
        let mut taken = Vec::new();
        while missing != Some(0)
            && let Some((_, run)) = runs.pop_front_if(is_within)
        {
            missing = missing.map(|it| it.saturating_sub(length(&run)));
            taken.push(run);
        }
        taken.sort_by_key(|run| run.start);
        if missing.is_some_and(|it| it > 0) { Vec::new() } else { taken }
    }
}

fn length(run: &Range<Seq>) -> u64 {
    run.end.0 - run.start.0
}
