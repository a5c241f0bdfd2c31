//! Numbers the messages that a crane has sent between two epochs of a desk's port, and lets the crane do that for commands.
//!
//! Its host tells the true end of an epoch if it can. But another host, or the crane itself, knows only where its own epoch
//! begins in the crane's count.

use std::collections::VecDeque;
use std::ops::Range;

use hawser::runtime::{Note, NoteKind, Notebook, StreamKey};
use hawser_proto::{Count, Epoch, Seq};

/// A host that was out of reach may tell an epoch's last numbers only after further changes.
const MOST_ENDED: usize = 256;
/// So many outlast the process. A stream remembers no more of its own.
const MOST_NOTED: usize = 16;

#[derive(Default)]
pub(super) struct Ended {
    /// Newest first.
    epochs: VecDeque<End>,
    /// The newest is of this span of time, in all of which the desk is owed its crane's messages.
    span: u64,
    /// The place after all the numbers that the application has had in that span, if it is known.
    reached: Option<Count>,
    /// The next run needs these ends, since a stream's own may be ahead of its port's or behind them.
    notebook: Notebook,
    /// One for each of the newest `epochs`, with `added..next`. Its reader is twice its index, plus 1 if it is complete.
    notes: Vec<Note>,
}

struct End {
    epoch: Epoch,
    /// The application has had the numbers below this.
    next: Seq,
    /// So many of those are for messages that came after its true end.
    added: u64,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// Its numbers add to the place that has been reached.
    Counted,
    /// A later epoch's count has shown all that it lacked.
    Complete,
    Apart,
}

impl Ended {
    /// It has the ends that the last run has [saved](Self::save).
    pub fn open(notebook: Notebook) -> Self {
        let mut notes = notebook.take(NoteKind::End);
        notes.sort_by_key(Note::reader);
        let epochs = notes.iter().map(|note| {
            let Range { start: Seq(added), end: next } = note.numbers();
            let stage = if note.reader() % 2 == 1 { Stage::Complete } else { Stage::Apart };
            End { epoch: note.epoch(), next, added, stage }
        });
        Self { epochs: epochs.collect(), span: 0, reached: None, notebook, notes }
    }

    /// Call it once the application has been given what has changed them.
    pub fn save(&mut self) {
        let mut old = std::mem::take(&mut self.notes);
        for (index, end) in (0..).zip(self.epochs.iter().take(MOST_NOTED)) {
            let (own, numbers) =
                (old.extract_if(.., |it| it.epoch() == end.epoch).next(), Seq(end.added)..end.next);
            let note =
                own.or_else(|| self.notebook.write(NoteKind::End, end.epoch, numbers.clone()));
            self.notes.extend(note.inspect(|it| {
                it.set(numbers);
                it.set_reader(2 * index + u32::from(end.stage == Stage::Complete));
            }));
        }
    }

    /// Call it as an epoch begins.
    pub fn set_span(&mut self, span: u64) {
        if std::mem::replace(&mut self.span, span) != span {
            self.close(Stage::Apart);
        }
    }

    /// `first` is the place of its number 0, if that has been told.
    pub fn add(&mut self, epoch: Epoch, next: Seq, first: Option<Count>) {
        self.reached = first.or(self.reached).map(|it| it.after(next.0));
        self.epochs.truncate(MOST_ENDED - 1);
        self.epochs.push_front(End { epoch, next, added: 0, stage: Stage::Counted });
    }

    /// What has been lost before the present epoch, which begins at `first`.
    pub fn lost_before(&mut self, first: Count) -> Option<(Epoch, Range<Seq>)> {
        let reached = self.reached;
        let in_same_run = reached.and_then(|it| first.counted_since(it));
        self.close(if in_same_run.is_some() { Stage::Complete } else { Stage::Apart });
        // All of a new run was sent after the last epoch began. One that has had a break may be older.
        let of_new_run =
            reached.filter(|_| !first.has_had_break()).map(|_| first.before.cast_signed());
        let gap = in_same_run.or(of_new_run)?;
        let (count, last) =
            (u64::try_from(gap).ok().filter(|&it| it > 0)?, self.epochs.front_mut()?);
        let lost = last.next..Seq(last.next.0.saturating_add(count));
        (last.next, last.added) = (lost.end, count);
        Some((last.epoch, lost))
    }

    /// What the application has not had of the `numbers` that a stream has lost after its own end of an epoch. The port
    /// may have ended that sooner.
    pub fn lost_after_end(&mut self, epoch: Epoch, numbers: Range<Seq>) -> Option<Range<Seq>> {
        let Some(end) = self.epochs.iter_mut().find(|it| it.epoch == epoch) else {
            return Some(numbers);
        };
        let lost = Some(end.next..Seq(numbers.end.0.saturating_add(end.added)))
            .filter(|it| !it.is_empty() && end.stage != Stage::Complete)?;
        if end.stage == Stage::Counted {
            self.reached = self.reached.map(|it| it.after(lost.end.0 - lost.start.0));
        }
        end.next = lost.end;
        Some(lost)
    }

    fn close(&mut self, stage: Stage) {
        self.reached = None;
        self.epochs
            .iter_mut()
            .take_while(|it| it.stage == Stage::Counted)
            .for_each(|it| it.stage = stage);
    }
}

impl Drop for Ended {
    fn drop(&mut self) {
        self.notes.drain(..).for_each(Note::keep);
    }
}

/// The count of one stream's commands under one grant, through whichever hosts and reloads they go.
#[derive(Default)]
pub(super) struct Sent {
    grant: u64,
    /// The host's stream that has the present epoch, and the place of that.
    present: Option<(StreamKey, Count)>,
    /// The place after the last epoch. There is none until that has ended.
    reached: Option<Count>,
    /// That of the present epoch, or of the last.
    crane: u16,
    /// The last epoch that had commands ended here, for this crane. If the drive is over, that is all that it has sent.
    pub total: Option<(u16, Count)>,
}

impl Sent {
    /// Returns the place of an epoch that begins. A run has the `desk`'s number as its origin, so that a host can tell whose it is.
    pub fn begin(&mut self, (desk, grant): (u16, u64), stream: StreamKey, epoch: Epoch) -> Count {
        let is_same = std::mem::replace(&mut self.grant, grant) == grant;
        let first = self.reached.take().filter(|_| is_same);
        self.crane = epoch.origin();
        self.present
            .insert((stream, first.unwrap_or(Count { run: epoch.with_origin(desk).0, before: 0 })))
            .1
    }

    /// That stream's epoch takes no more commands. Returns whether it has had any.
    pub fn end(&mut self, stream: StreamKey, next: Seq) -> bool {
        let Some((_, first)) = self.present.take_if(|it| it.0 == stream) else { return false };
        let reached = *self.reached.insert(first.after(next.0));
        self.total = (next > Seq(0)).then_some((self.crane, reached)).or(self.total);
        next > Seq(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count(before: u64) -> Count {
        Count { run: 7, before }
    }

    #[test]
    fn the_losses_after_an_end_begin_where_the_desk_has_left_the_epoch() {
        let mut ended = Ended::default();
        for (epoch, next) in [(1, 91), (2, 5)] {
            ended.add(Epoch(epoch), Seq(next), None);
        }
        for (epoch, first) in [(1, 91), (2, 5), (3, 116)] {
            let lost = ended.lost_after_end(Epoch(epoch), Seq(116)..Seq(121));
            assert_eq!(lost, Some(Seq(first)..Seq(121)));
        }
    }

    /// The second epoch has ended before its count came.
    #[test]
    fn each_number_comes_once_whether_the_host_or_the_count_tells_first() {
        let mut ended = Ended::default();
        ended.add(Epoch(1), Seq(10), Some(count(100)));
        ended.add(Epoch(2), Seq(3), None);
        assert_eq!(ended.lost_after_end(Epoch(1), Seq(10)..Seq(12)), Some(Seq(10)..Seq(12)));
        assert_eq!(ended.lost_before(count(120)), Some((Epoch(2), Seq(3)..Seq(8))));
        assert_eq!(ended.lost_after_end(Epoch(1), Seq(12)..Seq(14)), None);
    }

    /// The port has left the second epoch before its stream did, and has numbered the rest of the first by the count.
    #[test]
    fn the_next_run_goes_on_where_the_port_has_stopped() {
        let notebook = Notebook::default();
        let mut ended = Ended::open(notebook.clone());
        ended.add(Epoch(1), Seq(10), Some(count(100)));
        assert!(ended.lost_before(count(120)).is_some());
        ended.add(Epoch(2), Seq(3), Some(count(120)));
        ended.save();
        drop(ended);
        let mut ended = Ended::open(notebook);
        assert_eq!(ended.lost_after_end(Epoch(1), Seq(10)..Seq(20)), None);
        assert_eq!(ended.lost_after_end(Epoch(2), Seq(5)..Seq(8)), Some(Seq(3)..Seq(8)));
    }

    #[test]
    fn nothing_is_counted_between_two_spans() {
        let mut ended = Ended::default();
        ended.add(Epoch(1), Seq(10), Some(count(100)));
        ended.set_span(1);
        assert_eq!(ended.lost_before(count(200)), None);
        assert_eq!(ended.lost_after_end(Epoch(1), Seq(10)..Seq(12)), Some(Seq(10)..Seq(12)));
    }

    /// Another process of the crane, with notes of its own, has run in between.
    #[test]
    fn an_old_run_that_goes_on_has_lost_nothing() {
        let (mut ended, old) = (Ended::default(), Count::first(1 << 20).after(500));
        ended.add(Epoch(1), Seq(10), Some(Count::first(2 << 20)));
        assert_eq!(ended.lost_before(old.after_break()), None);
    }

    #[test]
    fn the_start_of_a_cranes_next_run_is_counted_beside_the_end_of_its_last() {
        let mut ended = Ended::default();
        ended.add(Epoch(1), Seq(10), Some(count(100)));
        assert_eq!(
            ended.lost_before(Count { run: 8 << 16, before: 5 }),
            Some((Epoch(1), Seq(10)..Seq(15)))
        );
        assert_eq!(ended.lost_after_end(Epoch(1), Seq(10)..Seq(12)), Some(Seq(15)..Seq(17)));
        ended.add(Epoch(2), Seq(10), Some(Count { run: 8 << 16, before: 5 }));
        assert_eq!(ended.lost_before(Count { run: 9 << 16, before: -3i64 as u64 }), None);
    }
}
