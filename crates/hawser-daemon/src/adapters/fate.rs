//! Finds out what the kernel has done with a datagram whose [receipt](hawser_io::Notice::Receipt) had not come when
//! its send returned.
//!
//! Only the receipt shows that it has left. It is dropped if the kernel has let go of it without a receipt that it would
//! have given, or has said that its host is unreachable. See `journal/decisions/gateway-receipts.md`.

use hawser_io::Buffers;
use hawser_proto::{Time, TimeDelta};

/// The kernel frees a datagram first, and its "host unreachable" follows through the loopback interface.
const ERROR_COMES_WITHIN: TimeDelta = TimeDelta::from_millis(20);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Fate {
    Left,
    Dropped,
    Unknown,
}

/// Whether the datagram would get a receipt if it left. A route that copies fragments, as IPsec does, gives them none.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Receipt {
    Certain,
    /// One as long has had a receipt on its way to this host. But the route may have changed, so that counts only for
    /// a datagram that has been seen to wait for its neighbour.
    Usual,
    Doubtful,
}

pub(super) struct Inquiry {
    receipt: Receipt,
    /// What a notice has said.
    told: Option<Fate>,
    /// The socket's count of drops at the send. A buffer that drops datagrams may drop the receipt too.
    drops: u32,
    sent_at: Time,
    give_up_at: Time,
}

impl Inquiry {
    /// `buffers` are of just after the send.
    pub fn new(receipt: Receipt, buffers: Buffers, sent_at: Time, give_up_at: Time) -> Self {
        let receipt = if buffers.is_crowded { Receipt::Doubtful } else { receipt };
        Self { receipt, told: None, drops: buffers.drops, sent_at, give_up_at }
    }

    pub fn has_left(&self) -> bool {
        self.told == Some(Fate::Left)
    }

    /// Takes in a notice. An error may be about an earlier datagram, so a receipt overrules it.
    pub fn tell(&mut self, fate: Fate) {
        if !self.has_left() {
            self.told = Some(fate);
        }
    }

    /// Its receipt may have come unseen.
    pub fn doubt(&mut self) {
        self.receipt = Receipt::Doubtful;
        self.told.take_if(|fate| *fate != Fate::Left);
    }

    /// The verdict, unless it is too early for one. Read `now` first, then `buffers`, and then the notices: a datagram
    /// gets its receipt before it leaves the socket's buffer.
    pub fn decide(&mut self, now: Time, buffers: Buffers) -> Option<Fate> {
        if buffers.is_crowded || buffers.drops != self.drops {
            self.doubt();
        }
        if self.has_left() {
            return self.told;
        }
        if !buffers.has_unsent {
            if self.receipt == Receipt::Certain || self.told.is_some() {
                return Some(Fate::Dropped);
            }
            self.give_up_at = self.give_up_at.min(now + ERROR_COMES_WITHIN);
        } else if self.receipt == Receipt::Usual && now > self.sent_at + ERROR_COMES_WITHIN {
            self.receipt = Receipt::Certain;
        }
        (now > self.give_up_at).then(|| self.told.unwrap_or(Fate::Unknown))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(millis: u64) -> Time {
        Time::default() + TimeDelta::from_millis(millis)
    }

    fn look(inquiry: &mut Inquiry, millis: u64, has_unsent: bool) -> Option<Fate> {
        inquiry.decide(at(millis), Buffers { has_unsent, ..Buffers::default() })
    }

    fn inquiry(receipt: Receipt) -> Inquiry {
        Inquiry::new(receipt, Buffers::default(), at(0), at(4_000))
    }

    #[test]
    fn an_error_that_comes_just_after_the_socket_is_empty_still_decides() {
        for (notice, fate) in [(Some(Fate::Dropped), Fate::Dropped), (None, Fate::Unknown)] {
            let mut inquiry = inquiry(Receipt::Doubtful);
            assert_eq!([look(&mut inquiry, 50, true), look(&mut inquiry, 3_000, false)], [None; 2]);
            notice.into_iter().for_each(|it| inquiry.tell(it));
            assert_eq!(look(&mut inquiry, 3_050, false), Some(fate));
        }
    }

    #[test]
    fn a_usual_receipt_is_counted_on_only_after_a_wait_for_the_neighbour() {
        for (waited, fate) in [(1, None), (50, Some(Fate::Dropped))] {
            let mut inquiry = inquiry(Receipt::Usual);
            assert_eq!(look(&mut inquiry, waited, true), None);
            assert_eq!(look(&mut inquiry, 100, false), fate);
        }
    }

    #[test]
    fn nothing_is_called_dropped_if_its_receipt_has_come_or_may_have_been_dropped() {
        let [mut received, mut crowded] = [Receipt::Certain; 2].map(inquiry);
        [Fate::Dropped, Fate::Left, Fate::Dropped].into_iter().for_each(|it| received.tell(it));
        assert_eq!(look(&mut received, 1, false), Some(Fate::Left));
        crowded.tell(Fate::Dropped);
        assert_eq!(crowded.decide(at(1), Buffers { drops: 1, ..Buffers::default() }), None);
        assert_eq!(look(&mut crowded, 50, false), Some(Fate::Unknown));
    }
}
