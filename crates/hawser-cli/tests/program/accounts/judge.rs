//! Compares the records of a run. It knows nothing of adapters.

use std::collections::BTreeSet;
use std::ops::Range;

use hawser::Epoch;

/// All that is known of a run.
#[derive(Clone, Debug, Default)]
pub struct Records {
    pub epochs: Vec<OfEpoch>,
    /// What the receiving end counts as lost and as late, in all epochs.
    pub counted: [u64; 2],
    /// Whether the readers must hear of each loss before an epoch's end, and of each late message.
    pub hears_of_all: [bool; 2],
}

#[derive(Clone, Debug)]
pub struct OfEpoch {
    pub epoch: Epoch,
    pub told: Reports,
    /// A program that links the library has none.
    pub log: Option<Reports>,
    /// What the sender counts as received or passed on, as lost and as unconfirmed.
    pub at_sender: [u64; 3],
    pub taken: Vec<u64>,
}

#[derive(Clone, Debug, Default)]
pub struct Reports {
    /// So many among these.
    pub lost: Vec<(Range<u64>, u64)>,
    pub late: Vec<Range<u64>>,
    /// `next` and `clean`.
    pub end: Option<(u64, bool)>,
}

macro_rules! rule {
    ($holds:expr, $($words:tt)*) => {
        if !$holds {
            return Err(format!($($words)*));
        }
    };
}

impl Records {
    pub fn of(&mut self, epoch: Epoch) -> &mut OfEpoch {
        let index = self.epochs.iter().position(|it| it.epoch == epoch).unwrap_or_else(|| {
            let (taken, told, log, at_sender) = Default::default();
            self.epochs.push(OfEpoch { epoch, taken, told, log, at_sender });
            self.epochs.len() - 1
        });
        &mut self.epochs[index]
    }

    /// The first disagreement.
    pub fn judge(&self) -> Result<(), String> {
        let (mut missed, mut late) = (0, 0);
        for it in &self.epochs {
            it.judge(self.hears_of_all).map_err(|words| format!("{words}, in {it:?}"))?;
            missed += it.missed();
            late += it.late().len() as u64;
        }
        let [counted_lost, counted_late] = self.counted;
        rule!(
            counted_lost == missed,
            "the receiver counts {counted_lost} as lost, and the readers lack {missed}"
        );
        rule!(
            counted_late == late,
            "the receiver counts {counted_late} as late, and {late} were named"
        );
        // A message can prove late after its sender has heard that it was read.
        let beyond =
            |it: &OfEpoch| it.at_sender[1].saturating_sub(it.missed() + it.late().len() as u64);
        let beyond: u64 = self.epochs.iter().map(beyond).sum();
        rule!(beyond == 0, "the sender counts {beyond} too many as lost: {self:?}");
        Ok(())
    }

    /// For a sender whose counts of received, lost and unconfirmed are known only for all epochs together.
    pub fn judge_totals(&self, at_sender: [u64; 3]) -> Result<(), String> {
        let sum = |of: fn(&OfEpoch) -> u64| self.epochs.iter().map(of).sum::<u64>();
        let (sent, taken) = (sum(OfEpoch::sent), sum(|it| it.taken.len() as u64));
        let missed = sum(|it| it.missed() + it.late().len() as u64);
        rule!(self.epochs.iter().all(|it| it.sent() == 0 || it.end().is_some()), "an end lacks");
        rule!(
            at_sender.iter().sum::<u64>() == sent
                && at_sender[0] <= taken
                && at_sender[1] <= missed,
            "the sender counts {at_sender:?} of {sent}, but {taken} were read and {missed} missed"
        );
        Ok(())
    }
}

impl OfEpoch {
    fn sent(&self) -> u64 {
        self.at_sender.iter().sum()
    }

    fn end(&self) -> Option<(u64, bool)> {
        self.log.as_ref().and_then(|it| it.end).or(self.told.end)
    }

    /// The receiver must account for each number before this.
    fn next(&self) -> u64 {
        self.end().map_or(self.sent(), |it| it.0)
    }

    fn missed(&self) -> u64 {
        self.next() - self.taken.len() as u64
    }

    fn late(&self) -> BTreeSet<u64> {
        self.late_in(self.log.as_ref().unwrap_or(&self.told))
    }

    /// A report may span numbers that were lost.
    fn late_in(&self, reports: &Reports) -> BTreeSet<u64> {
        let is_named = |seq: &u64| reports.late.iter().any(|it| it.contains(seq));
        self.taken.iter().copied().filter(is_named).collect()
    }

    fn judge(&self, [hears_of_losses, hears_of_late]: [bool; 2]) -> Result<(), String> {
        let (taken, next) = (BTreeSet::from_iter(self.taken.iter().copied()), self.next());
        rule!(taken.len() == self.taken.len(), "a message was read twice");
        rule!(taken.last().is_none_or(|&it| it < next), "a message was read beyond the end");
        let is_clean = self.end().is_none_or(|it| it.1);
        rule!(next == self.sent() || (next < self.sent() && !is_clean), "the ends differ");
        rule!(self.told.end.is_none_or(|it| Some(it) == self.end()), "the reader's end differs");

        let has_read_all = hears_of_losses && self.told.end.is_some();
        let log = self.log.iter().map(|it| ("the log", it, true));
        for (whose, reports, is_whole) in log.chain([("the reader", &self.told, has_read_all)]) {
            let mut open = BTreeSet::from_iter((0..next).filter(|it| !taken.contains(it)));
            let (exact, merged): (Vec<_>, Vec<_>) =
                reports.lost.iter().partition(|(among, count)| among.end - among.start == *count);
            for seq in exact.into_iter().flat_map(|it| it.0.clone()) {
                rule!(open.remove(&seq), "{whose} has {seq} as lost, which was settled before");
            }
            for (among, count) in &merged {
                let fits = open.range(among.clone()).count() as u64 >= *count;
                rule!(fits, "{whose} has too many lost among {among:?}");
            }
            let (named, open) = (merged.iter().map(|it| it.1).sum::<u64>(), Vec::from_iter(open));
            let left = open.len() as u64;
            rule!(
                named == left || (named < left && !is_whole),
                "{whose} names {named} of {open:?}"
            );
        }
        let (told, late) = (self.late_in(&self.told), self.late());
        rule!(told.is_subset(&late), "the log lacks late numbers");
        rule!(told == late || !hears_of_late, "the reader lacks late numbers");
        rule!(self.at_sender[0] <= taken.len() as u64, "the sender counts too many as received");
        Ok(())
    }
}

#[test]
fn each_false_record_is_caught() {
    let reports = Reports { lost: vec![(2..4, 2)], late: vec![0..1, 0..1], end: Some((5, true)) };
    let (taken, told, log) = (vec![0, 1, 4], reports.clone(), Some(reports));
    let epochs = vec![OfEpoch { epoch: Epoch(1), taken, told, log, at_sender: [2, 3, 0] }];
    let honest = Records { epochs, counted: [2, 1], hears_of_all: [true; 2] };
    assert_eq!(honest.judge(), Ok(()));
    let totals = [[2, 3, 0], [2, 3, 1], [4, 1, 0], [1, 4, 0]];
    assert_eq!(totals.map(|it| honest.judge_totals(it).is_ok()), [true, false, false, false]);
    let is_caught = |words: &str, lie: fn(&mut OfEpoch, &mut [u64; 2])| {
        let mut records = honest.clone();
        lie(&mut records.epochs[0], &mut records.counted);
        let verdict = records.judge();
        assert!(verdict.as_ref().is_err_and(|it| it.contains(words)), "{words}: {verdict:?}");
    };
    is_caught("read twice", |it, _| it.taken.push(4));
    is_caught("beyond the end", |it, _| it.taken.push(5));
    is_caught("the ends differ", |it, _| it.at_sender[2] = 1);
    is_caught("the reader's end", |it, _| it.told.end = Some((4, true)));
    is_caught("the log has 2 as lost", |it, _| it.taken.push(2));
    is_caught("the log names 0", |it, _| it.log.as_mut().unwrap().lost.clear());
    is_caught("the log lacks late", |it, _| it.log.as_mut().unwrap().late.clear());
    is_caught("the reader has 3 as lost", |it, _| it.told.lost.push((3..4, 1)));
    is_caught("too many lost among", |it, _| it.told.lost = vec![(0..3, 2)]);
    is_caught("the reader names 0", |it, _| it.told.lost.clear());
    is_caught("the reader lacks late", |it, _| it.told.late.clear());
    is_caught("too many as received", |it, _| it.at_sender = [4, 1, 0]);
    is_caught("too many as lost", |it, _| it.at_sender = [1, 4, 0]);
    is_caught("counts 1 as lost", |_, counted| counted[0] = 1);
    is_caught("counts 2 as late", |_, counted| counted[1] = 2);
}
