//! Makes one run of numbers of a crane's stream, which comes by turns from the crane and from its driver's copy.
//!
//! Each message has its place in the crane's [`Count`]. One that comes twice, or after its number has been given up, is
//! dropped by the send stream, as any that is out of turn.

use std::ops::Range;

use hawser::runtime::packed::Packed;
use hawser_proto::{Count, Time, TimeDelta};

use super::queue::Item;

/// Beyond so many bytes, the crane's messages do not wait for their epoch's count. They get their numbers with it.
const MOST_HELD: usize = 1 << 20;
/// A copy is believed only so far beyond what the crane has said, so that no desk can use up the numbers.
const MOST_AHEAD: i64 = 1 << 20;
/// The copy takes the longer way. What it has not brought this long after the crane's word gets its number kept.
const COPY_LAGS_BY: TimeDelta = TimeDelta::from_millis(100);
/// The first watcher's numbers begin with the copy. If that has not come by then, they begin as losses.
const COPY_BEGINS_WITHIN: TimeDelta = TimeDelta::from_millis(500);

#[derive(Default)]
pub(super) struct Merge {
    /// The place after all numbers that have been passed on. There is none until it is known, nor while the crane is driven
    /// and nobody watches.
    pub reached: Option<Count>,
    /// That of the number 0 of the crane's epoch.
    first: Option<Count>,
    /// That epoch's next number.
    next: u64,
    /// The items that wait for that, and the number at which they begin.
    held: (Packed<Item>, u64),
    /// How far the crane has last said that it is.
    told: Option<Count>,
    /// What it had said at some time, which is due in the copy.
    due: Option<(Count, Time)>,
    /// Since then a watcher has waited for its first number.
    wanted_since: Option<Time>,
    /// Since then the crane has gone on, and no copy has come.
    pub missing_since: Option<Time>,
}

/// Where the items go, with the place after them.
pub(super) trait Onward {
    fn push<'a>(
        &self,
        items: impl Iterator<Item = (Item, &'a [u8])> + Clone,
        reached: Option<Count>,
    );

    /// The next items do not go on from the last.
    fn begin_anew(&self);
}

impl Merge {
    /// Whether the copy can be placed.
    pub fn has_count(&self) -> bool {
        self.reached.or(self.told).is_some()
    }

    /// Whether the crane's present epoch brings the messages.
    pub fn is_from_crane(&self) -> bool {
        self.first.is_some()
    }

    /// The crane's next epoch goes on with the same numbers.
    pub fn continued(&mut self) -> Self {
        Self { first: None, next: 0, held: Default::default(), ..std::mem::take(self) }
    }

    /// `numbers` are those of the crane's epoch that the batch adds. The batch is empty if nobody wants it.
    pub fn pass_own(&mut self, batch: &Packed<Item>, numbers: Range<u64>, to: &impl Onward) {
        self.next = numbers.end;
        match (self.first, self.has_count()) {
            (Some(first), _) => {
                self.pass(batch.iter(), first.after(numbers.start), first.after(numbers.end), to)
            }
            (None, false) => to.push(batch.iter(), None),
            (None, true) if batch.is_empty() || self.held.0.size() > MOST_HELD => {
                self.held = (Packed::default(), numbers.end)
            }
            (None, true) => batch.iter().for_each(|(item, bytes)| {
                self.held.0.push(item, |out| out.extend_from_slice(bytes))
            }),
        }
    }

    /// The crane's epoch begins at `first`.
    pub fn set_first(&mut self, now: Time, first: Count, to: &impl Onward) {
        let ((held, from), next) = (std::mem::take(&mut self.held), self.next);
        let start = first.after(if held.is_empty() { next } else { from });
        self.follow_run(first, to);
        (self.first, self.told, self.due, self.missing_since) = (Some(first), None, None, None);
        self.reached.get_or_insert(start);
        self.keep_numbers(start, now, to);
        self.pass(held.iter(), start, first.after(next), to);
    }

    /// The crane has sent its driver so many. It says that only of an epoch with no message, so one that has come is newer.
    pub fn set_told(&mut self, told: Count, to: &impl Onward) {
        if self.next == 0 {
            self.follow_run(told, to);
            self.told = Some(told);
        }
    }

    fn follow_run(&mut self, new: Count, to: &impl Onward) {
        if self.reached.take_if(|it| it.run != new.run).is_some() {
            to.begin_anew();
        }
    }

    /// Call it while no desk copies. Only a false copy can then have been ahead of the crane.
    pub fn trust_only_crane(&mut self, to: &impl Onward) {
        if let Some((first, reached)) = self.first.zip(self.reached)
            && reached.ahead_of(first.after(self.next)) > Some(0)
        {
            to.begin_anew();
            self.reached = Some(first.after(self.next));
        }
    }

    pub fn pass_copy(
        &mut self,
        place: Count,
        [sent_at, queued_at]: [Time; 2],
        bytes: &[u8],
        to: &impl Onward,
    ) {
        let of_crane = self.told.or(self.reached);
        if of_crane
            .and_then(|it| place.ahead_of(it))
            .is_some_and(|it| it.unsigned_abs() < MOST_AHEAD as u64)
        {
            self.reached.get_or_insert(place);
            let item = Item::Message { ahead: 0, sent_at, queued_at };
            self.pass([(item, bytes)].into_iter(), place, place.after(1), to);
            self.missing_since = None;
        }
    }

    /// Call it about every 50 ms.
    pub fn maintain(&mut self, now: Time, is_watched: bool, to: &impl Onward) {
        // No copy is asked for while nobody watches.
        if !is_watched && self.told.is_some() {
            (self.reached, self.missing_since) = (None, None);
        }
        let waits = is_watched && self.told.is_some() && self.reached.is_none();
        self.wanted_since = self.wanted_since.or(Some(now)).filter(|_| waits);
        if self.wanted_since.is_some_and(|it| now - it > COPY_BEGINS_WITHIN) {
            self.reached = self.told;
        }
        if let Some((due, at)) = self.due.take_if(|it| now - it.1 >= COPY_LAGS_BY)
            && self.keep_numbers(due, at, to)
        {
            self.missing_since.get_or_insert(now);
        }
        self.due = self.due.or(self.told.map(|it| (it, now)));
    }

    /// Numbers all that the crane is known to have sent.
    pub fn finish(&mut self, now: Time, to: &impl Onward) {
        self.told.into_iter().for_each(|it| _ = self.keep_numbers(it, now, to));
    }

    /// Returns whether there were any to keep, for the messages before that place.
    fn keep_numbers(&mut self, until: Count, sent_by: Time, to: &impl Onward) -> bool {
        let count = self.reached.and_then(|it| until.ahead_of(it)).filter(|&it| it > 0);
        if let Some(ahead) = count {
            self.reached = Some(until);
            to.push([(Item::Awaited { ahead, sent_by }, &[][..])].into_iter(), self.reached);
        }
        count.is_some()
    }

    /// The items take their own source from `start` to `end`.
    fn pass<'a>(
        &mut self,
        items: impl Iterator<Item = (Item, &'a [u8])> + Clone,
        start: Count,
        end: Count,
        to: &impl Onward,
    ) {
        let Some((lead, reached)) = self.reached.and_then(|it| Some((start.ahead_of(it)?, it)))
        else {
            return;
        };
        self.reached = Some(if end.ahead_of(reached) > Some(0) { end } else { reached });
        let shifted = items.scan(lead, |lead, (own, bytes)| {
            let item = own.shifted(*lead);
            *lead = lead.wrapping_add_unsigned(own.numbers()).wrapping_sub_unsigned(item.numbers());
            Some((item, bytes))
        });
        to.push(shifted, self.reached);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    /// The one byte of each number, as a send stream would place it.
    #[derive(Default)]
    struct Numbers(RefCell<Vec<Option<u8>>>);

    impl Onward for Numbers {
        fn push<'a>(&self, items: impl Iterator<Item = (Item, &'a [u8])>, _: Option<Count>) {
            let all = &mut *self.0.borrow_mut();
            for (item, bytes) in items {
                let next = all.len();
                all.resize(next + item.numbers() as usize, None);
                if let Item::Message { ahead, .. } = item {
                    all[next.strict_add_signed(ahead as isize)] = Some(bytes[0]);
                }
            }
        }

        fn begin_anew(&self) {
            self.0.take();
        }
    }

    fn at(millis: u64) -> Time {
        Time::default() + TimeDelta::from_millis(millis)
    }

    fn place(before: u64) -> Count {
        Count { run: 7, before }
    }

    fn own(merge: &mut Merge, numbers: Range<u64>, first: u8, to: &Numbers) {
        let mut batch = Packed::default();
        for number in numbers.clone() {
            let item = Item::Message { ahead: 0, sent_at: at(0), queued_at: at(0) };
            batch.push(item, |out| out.push(first + number as u8));
        }
        merge.pass_own(&batch, numbers, to);
    }

    fn copy(merge: &mut Merge, before: u64, to: &Numbers) {
        merge.pass_copy(place(before), [at(0); 2], &[before as u8], to);
    }

    /// The copy overtakes the crane's last messages, loses 5, 7 and 8, and is overtaken in turn by some that have no count yet. The next copy overtakes that count.
    #[test]
    fn each_message_keeps_its_place_across_both_switches() {
        let (mut merge, to) = (Merge::default(), &Numbers::default());
        own(&mut merge, 0..1, 0, to);
        merge.set_first(at(0), place(0), to);
        copy(&mut merge, 4, to);
        own(&mut merge, 1..4, 0, to);
        merge = merge.continued();
        copy(&mut merge, 6, to);
        merge.set_told(place(9), to);
        [0, 100].into_iter().for_each(|it| merge.maintain(at(it), true, to));
        assert_eq!((to.0.borrow().len(), merge.missing_since), (9, Some(at(100))));
        own(&mut merge, 0..2, 11, to);
        [9, 14].into_iter().for_each(|it| copy(&mut merge, it, to));
        merge.set_first(at(200), place(11), to);
        copy(&mut merge, 10, to);
        own(&mut merge, 2..3, 11, to);
        let expected =
            Vec::from_iter((0..15).map(|it| Some(it).filter(|it| ![5, 7, 8].contains(it))));
        assert_eq!((to.0.take(), merge.reached), (expected, Some(place(15))));
    }

    #[test]
    fn a_watcher_gets_no_losses_for_the_time_before_it_came_unless_no_copy_follows() {
        for has_copy in [true, false] {
            let (mut merge, to) = (Merge::default(), &Numbers::default());
            for (millis, is_watched) in [(0, false), (100, false), (200, true), (300, true)] {
                merge.set_told(place(millis / 10), to);
                merge.maintain(at(millis), is_watched, to);
            }
            if has_copy {
                copy(&mut merge, 35, to);
            }
            for (millis, before) in [(800, 36), (900, 37), (1_000, 37)] {
                merge.set_told(place(before), to);
                merge.maintain(at(millis), true, to);
            }
            assert_eq!(to.0.take(), [Some(35), None][usize::from(!has_copy)..]);
        }
    }

    /// That word has been overtaken by the messages, and their count is still on its way.
    #[test]
    fn an_old_word_that_the_messages_go_elsewhere_gives_no_copy_a_place() {
        let (mut merge, to) = (Merge::default(), &Numbers::default());
        own(&mut merge, 0..2, 5, to);
        merge.set_told(place(4), to);
        copy(&mut merge, 4, to);
        merge.set_first(at(0), place(5), to);
        own(&mut merge, 2..3, 5, to);
        assert_eq!(to.0.take(), [Some(5), Some(6), Some(7)]);
    }

    #[test]
    fn a_false_copy_costs_nothing_once_the_crane_sends_itself() {
        let (mut merge, to) = (Merge::default(), &Numbers::default());
        merge.set_told(place(0), to);
        [u64::MAX, 1 << 40, 50].into_iter().for_each(|it| copy(&mut merge, it, to));
        assert_eq!(merge.reached, Some(place(51)));
        merge.set_first(at(0), place(3), to);
        merge.trust_only_crane(to);
        own(&mut merge, 0..2, 3, to);
        assert_eq!(to.0.take(), [Some(3), Some(4)]);
    }
}
