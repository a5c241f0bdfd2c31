//! What one stream has to tell a reader who may not be reading.
//!
//! Packets never wait for a reader and memory is bounded, so a backlog that is full must say less.
//! It gives up detail, and never the fact: ranges grow to cover their neighbours, and whatever has
//! to go altogether is counted in a report of its own.

use std::collections::VecDeque;
use std::mem::discriminant;
use std::ops::Range;

use hawser_proto::{ConnectionEvent, Epoch, SendError, Seq, Time};

/// Beyond this many reports, an epoch gets one more of each kind, and only the newest epoch that
/// began beyond it is kept.
const DETAILED: usize = 1024;

/// Anything but a message.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Report {
    pub at: Time,
    /// The stream's latest epoch, or zero before the first.
    pub epoch: Epoch,
    pub news: News,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum News {
    /// `count` of these messages were lost. That is all of them, unless the backlog was full and
    /// messages were delivered meanwhile.
    Lost {
        among: Range<Seq>,
        count: u64,
    },
    /// These messages may have been handed over late.
    Late(Range<Seq>),
    Connection(ConnectionEvent),
    /// So many messages were not taken.
    Refused {
        count: u64,
        why: SendError,
    },
    /// So many reports were dropped.
    Dropped(u64),
}

/// One stream's unread reports, oldest first.
#[derive(Debug, Default)]
pub(crate) struct Backlog(VecDeque<Report>);

impl Backlog {
    pub fn push(&mut self, report: Report) {
        if let Some(last) = self.0.back_mut()
            && last.epoch == report.epoch
            && last.news.adjoins(&report.news)
            && last.news.absorb(&report.news)
        {
            return;
        }
        if self.0.len() < DETAILED {
            return self.0.push_back(report);
        }
        let (at, epoch) = (report.at, report.epoch);
        let dropped = self.squeeze_in(report);
        if dropped > 0 {
            self.squeeze_in(Report { at, epoch, news: News::Dropped(dropped) });
        }
    }

    pub fn front(&self) -> Option<&Report> {
        self.0.front()
    }

    pub fn pop(&mut self) -> Option<Report> {
        self.0.pop_front()
    }

    /// Adds a report beyond the detailed ones, and returns how many others had to go.
    fn squeeze_in(&mut self, report: Report) -> u64 {
        let spill = DETAILED.min(self.0.len())..self.0.len();
        let mut dropped = 0;
        if report.news.begins_epoch() {
            if let Some(start) = spill.into_iter().find(|&place| self.0[place].news.begins_epoch())
            {
                dropped = self.0.drain(start..).map(|report| report.news.reports()).sum();
            }
        } else if let Some(place) = spill.into_iter().find(|&place| {
            self.0[place].epoch == report.epoch && self.0[place].news.is_like(&report.news)
        }) {
            if self.0[place].news.absorb(&report.news) {
                return 0;
            }
            self.0.remove(place);
            dropped = 1;
        }
        self.0.push_back(report);
        dropped
    }
}

impl News {
    pub fn lost(range: Range<Seq>) -> Self {
        Self::Lost { count: range.end.0 - range.start.0, among: range }
    }

    /// Whether `next` can be absorbed with no loss of detail.
    fn adjoins(&self, next: &Self) -> bool {
        match (self, next) {
            (Self::Lost { among: one, .. }, Self::Lost { among: other, .. })
            | (Self::Late(one), Self::Late(other)) => one.end == other.start,
            (Self::Refused { why: one, .. }, Self::Refused { why: other, .. }) => one == other,
            _ => false,
        }
    }

    /// Makes this cover `next` too, if one report can say both.
    fn absorb(&mut self, next: &Self) -> bool {
        match (self, next) {
            (Self::Lost { among, count }, Self::Lost { among: more, count: added }) => {
                among.end = more.end;
                *count += added;
            }
            (Self::Late(range), Self::Late(more)) => range.end = more.end,
            (Self::Refused { count, .. }, Self::Refused { count: added, .. })
            | (Self::Dropped(count), Self::Dropped(added)) => *count += added,
            _ => return false,
        }
        true
    }

    fn is_like(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Connection(one), Self::Connection(other)) => {
                discriminant(one) == discriminant(other)
            }
            _ => discriminant(self) == discriminant(other),
        }
    }

    fn begins_epoch(&self) -> bool {
        matches!(self, Self::Connection(ConnectionEvent::NewEpoch(_)))
    }

    /// How many reports are missed if this one is.
    fn reports(&self) -> u64 {
        if let Self::Dropped(count) = *self { count } else { 1 }
    }
}

/// The range of one number.
pub(crate) fn only(seq: Seq) -> Range<Seq> {
    seq..Seq(seq.0 + 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a reader who comes late is told, given each report's epoch and news.
    fn told(reports: impl IntoIterator<Item = (u64, News)>) -> Vec<News> {
        let mut backlog = Backlog::default();
        for (epoch, news) in reports {
            backlog.push(Report { at: Time::default(), epoch: Epoch(epoch), news });
            assert!(backlog.0.len() <= DETAILED + 20);
        }
        std::iter::from_fn(|| backlog.pop()).map(|report| report.news).collect()
    }

    fn lost(seq: u64) -> News {
        News::lost(only(Seq(seq)))
    }

    #[test]
    fn neighbours_merge_but_not_across_a_gap_or_an_epoch() {
        let told = told([(1, lost(0)), (1, lost(1)), (1, lost(3)), (2, lost(4))]);
        assert_eq!(told, [News::lost(Seq(0)..Seq(2)), lost(3), lost(4)]);
    }

    #[test]
    fn scattered_losses_beyond_the_bound_keep_their_span_and_their_count() {
        let told = told((0..5_000).map(|number| (1, lost(2 * number))));
        let exact = DETAILED as u64;
        assert!(told[..DETAILED].iter().cloned().eq((0..exact).map(|number| lost(2 * number))));
        let rest = News::Lost { among: Seq(2 * exact)..Seq(9_999), count: 5_000 - exact };
        assert_eq!(told[DETAILED..], [rest]);
    }

    #[test]
    fn a_flapping_link_ends_in_its_true_state_and_costs_no_loss() {
        let flap = |seq| {
            [
                News::Connection(ConnectionEvent::LinkUp),
                lost(seq),
                News::Connection(ConnectionEvent::LinkDown),
            ]
        };
        let told = told((0..5_000).flat_map(flap).map(|news| (1, news)));
        let numbers = told.iter().flat_map(|news| match news {
            News::Lost { among, .. } => among.start.0..among.end.0,
            _ => 0..0,
        });
        assert!(numbers.eq(0..5_000));
        let last_notice = told.iter().rfind(|news| matches!(news, News::Connection(_)));
        assert_eq!(last_notice, Some(&News::Connection(ConnectionEvent::LinkDown)));
    }

    #[test]
    fn epochs_beyond_the_bound_go_whole_and_are_counted() {
        let life = |epoch| {
            [(epoch, News::Connection(ConnectionEvent::NewEpoch(Epoch(epoch)))), (epoch, lost(0))]
        };
        let told = told((1..=5_000).flat_map(life));
        assert_eq!(told.iter().map(News::reports).sum::<u64>(), 10_000);
        let dropped = News::Dropped(10_000 - DETAILED as u64 - 2);
        assert_eq!(told[DETAILED..], [life(5_000)[0].1.clone(), dropped, lost(0)]);
    }
}
