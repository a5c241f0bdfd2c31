//! Finds the message that a "port closed" is about, at an address of this host whose socket the kernel does not show.
//!
//! The error quotes the first bytes of its datagram. A message is lost if no other recent one starts with those. If
//! several do, the error may be about any of them, so they are named as late.

use std::collections::VecDeque;
use std::net::SocketAddr;

use hawser::runtime::backlog::only;
use hawser_io::{IcmpError, Outgoing, Quote};
use hawser_proto::{Seq, Time, TimeDelta};

use super::ledger::Ledger;

/// This host has said by then that a port is closed, also if a busy core has had to do that.
pub(super) const OWN_ERROR_WITHIN: TimeDelta = TimeDelta::from_millis(500);

/// The datagrams that may yet draw that error, oldest first.
#[derive(Default)]
pub(super) struct Unheard(VecDeque<Sent>);

struct Sent {
    at: Time,
    to: SocketAddr,
    start: Quote,
    /// It has none if it is a frame of an event, or has been named.
    seq: Option<Seq>,
    /// It stands for several that an error has not told apart.
    is_several: bool,
}

impl Unheard {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The ledger holds its message meanwhile.
    pub fn add(&mut self, datagram: Outgoing<'_>, seq: Option<Seq>, at: Time, ledger: &mut Ledger) {
        seq.into_iter().for_each(|seq| ledger.hold(seq));
        let (to, start) = (datagram.to, Quote::of(datagram.bytes));
        self.0.push_back(Sent { at, to, start, seq, is_several: false });
    }

    /// Whether the error may be about one of them.
    pub fn fits(&self, to: SocketAddr, quote: &Quote) -> bool {
        self.0.iter().any(|it| it.fits(to, quote))
    }

    /// Takes in an error.
    pub fn charge(&mut self, to: SocketAddr, quote: &Quote, ledger: &mut Ledger) {
        let places = Vec::from_iter((0..self.0.len()).filter(|&it| self.0[it].fits(to, quote)));
        if let [place] = places[..]
            && !self.0[place].is_several
        {
            let seq = self.0.remove(place).and_then(|it| it.seq);
            return seq.into_iter().for_each(|seq| ledger.lose_unheard(seq));
        }
        ledger.note_error(IcmpError::PortClosed);
        for &place in &places {
            self.0[place].is_several = true;
            if let Some(seq) = self.0[place].seq.take() {
                ledger.confirm(seq);
                ledger.name_in_doubt(only(seq));
            }
        }
        // The newest stands for all that start as it does.
        if let Some(&newest) = places.last() {
            let (start, mut all) = (self.0[newest].start, 0..);
            self.0.retain(|it| all.next() == Some(newest) || (it.to, it.start) != (to, start));
        }
    }

    /// Confirms the messages that have drawn no error for this long. Read `now` first, and then the errors.
    pub fn confirm_after(&mut self, wait: TimeDelta, now: Time, ledger: &mut Ledger) {
        while let Some(sent) = self.0.pop_front_if(|it| now - it.at >= wait) {
            sent.seq.into_iter().for_each(|seq| ledger.confirm(seq));
        }
    }
}

impl Sent {
    fn fits(&self, to: SocketAddr, quote: &Quote) -> bool {
        self.to == to && quote.may_be_of(&self.start)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// Errors come late, are cut short or are left out, and many messages are alike.
    #[test]
    fn no_message_that_was_delivered_is_called_lost() {
        let (to, mut ledger) = (SocketAddr::from(([10, 0, 0, 1], 502)), Ledger::for_test());
        for seed in 0..200 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let (mut unheard, mut errors) = (Unheard::default(), Vec::new());
            let (kinds, mut is_open, mut missed) = (1 << rng.u32(..12), true, BTreeSet::new());
            for number in 300 * seed..300 * (seed + 1) {
                let now = Time::default() + TimeDelta::from_millis(20 * number);
                let bytes = rng.u32(..kinds).to_string().into_bytes();
                unheard.add((to, &bytes[..]).into(), Some(Seq(number)), now, &mut ledger);
                is_open ^= rng.u8(..30) == 0;
                if !is_open && missed.insert(Seq(number)) && rng.bool() {
                    let len =
                        if rng.u8(..20) == 0 { rng.usize(..bytes.len()) } else { bytes.len() };
                    errors.push((number + rng.u64(..20), Quote::of(&bytes[..len])));
                }
                for (_, quote) in errors.extract_if(.., |it| it.0 == number) {
                    let before = ledger.failures.unreachable;
                    unheard.charge(to, &quote, &mut ledger);
                    if ledger.failures.unreachable > before {
                        let lost = Seq(ledger.unlogged.as_ref().unwrap().end.0 - 1);
                        assert!(missed.contains(&lost), "seed {seed}: {lost:?}");
                    }
                }
                unheard.confirm_after(OWN_ERROR_WITHIN, now, &mut ledger);
            }
            assert_eq!(ledger.undelivered().lost, ledger.failures.unreachable, "seed {seed}");
        }
        assert!(ledger.failures.unreachable > 0 && ledger.failures.late > 0);
    }
}
