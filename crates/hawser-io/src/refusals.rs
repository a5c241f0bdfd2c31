//! What the kernel has refused to send, for each destination. One route's trouble says nothing about the others.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};

use crate::clock::now;
use crate::socket::{Socket, lock};

/// GSO is tried again after this many nanoseconds, since the route may have changed.
const RETRY_GSO_AFTER: u64 = 10_000_000_000;
/// An error is remembered for longer than an idle path waits between two sends.
const ERROR_LASTS: u64 = 10_000_000_000;
/// A stranger chooses the addresses that a listener answers, so no table of them may grow beyond this. It is twice a
/// relay's ends in a port of 4,000 cranes.
pub(crate) const MOST_DESTINATIONS: usize = 16_384;

#[derive(Debug, Default)]
pub(crate) struct Refusals {
    /// Until when each destination gets no GSO. A route through IPsec refuses it, for example.
    no_gso: HashMap<IpAddr, u64>,
    /// The error number of each destination's last send, if that failed, and until when it counts.
    errors: HashMap<SocketAddr, (i32, u64)>,
}

impl Refusals {
    #[inline]
    pub fn allows_gso(&self, to: IpAddr) -> bool {
        self.no_gso.is_empty() || self.no_gso.get(&to).is_none_or(|&until| until <= now())
    }

    pub fn note_no_gso(&mut self, to: IpAddr) {
        self.forbid_gso(to, RETRY_GSO_AFTER);
    }

    fn forbid_gso(&mut self, to: IpAddr, for_ns: u64) {
        let now = now();
        make_room(&mut self.no_gso, |&until| now < until);
        let until = self.no_gso.entry(to).or_default();
        *until = (now + for_ns).max(*until);
    }

    pub fn note_error(&mut self, to: SocketAddr, number: i32) {
        let now = now();
        make_room(&mut self.errors, |&(_, until)| now < until);
        self.errors.insert(to, (number, now + ERROR_LASTS));
    }

    #[inline]
    pub fn note_sent(&mut self, destinations: impl Iterator<Item = SocketAddr>) {
        if !self.errors.is_empty() {
            destinations.for_each(|to| _ = self.errors.remove(&to));
        }
    }
}

/// Frees at least half of a full table, so that a scan is rare. A refusal that is forgotten returns with the next send.
fn make_room<Address, Refusal>(
    table: &mut HashMap<Address, Refusal>,
    counts: impl Fn(&Refusal) -> bool,
) {
    if table.len() >= MOST_DESTINATIONS {
        table.retain(|_, it| counts(it));
        if table.len() > MOST_DESTINATIONS / 2 {
            table.clear();
        }
    }
}

impl Socket {
    /// The error number of the last send to this address, if that failed lately.
    pub fn send_error(&self, to: SocketAddr) -> Option<i32> {
        lock(&self.refusals).errors.get(&to).filter(|it| now() < it.1).map(|it| it.0)
    }

    /// The same for the least address that has one.
    pub fn any_send_error(&self) -> Option<(SocketAddr, i32)> {
        let (refusals, now) = (lock(&self.refusals), now());
        refusals.errors.iter().filter(|(_, it)| now < it.1).map(|(&to, it)| (to, it.0)).min()
    }

    /// Sends to this address with no GSO, for at least so many nanoseconds.
    pub fn send_singly(&self, to: IpAddr, for_ns: u64) {
        lock(&self.refusals).forbid_gso(to, for_ns);
    }

    /// How many destinations get their datagrams one by one, because their route refuses or spoils GSO.
    pub fn routes_without_gso(&self) -> usize {
        let now = now();
        lock(&self.refusals).no_gso.values().filter(|&&until| now < until).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Inbox, Options};

    #[test]
    fn errors_for_ever_new_addresses_take_bounded_room_and_the_last_is_known() {
        let mut refusals = Refusals::default();
        for number in 0..40_000 {
            let to = SocketAddr::from((std::net::Ipv4Addr::from(0x7F01_0000 + number), 0));
            refusals.note_error(to, libc::EINVAL);
            let errors = &refusals.errors;
            assert!(errors.len() <= MOST_DESTINATIONS && errors.contains_key(&to));
        }
    }

    #[test]
    fn a_route_that_refuses_gso_takes_it_from_no_other() {
        let bind = |last| Socket::bind(([127, 0, 0, last], 0).into(), &Options::default()).unwrap();
        let (sender, mut inbox) = (bind(1), Inbox::new().unwrap());
        lock(&sender.refusals).note_no_gso([127, 0, 0, 2].into());
        let runs = [2, 3].map(bind).map(|mut receiver| {
            sender.send([(receiver.local_addr(), &b"same"[..]); 4]);
            receiver.recv(&mut inbox).unwrap();
            inbox.iter().filter(|datagram| datagram.starts_run).count()
        });
        assert_eq!((runs, sender.routes_without_gso()), ([4, 1], 1));
    }
}
