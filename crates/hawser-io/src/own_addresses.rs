//! Which interface has an address of this host. What the host sends there counts as having come in through that one.

use std::cell::RefCell;
use std::net::IpAddr;

use crate::question::Question;
use crate::{HostNetwork, clock};

/// The addresses are read again at most this often, in nanoseconds.
const REFRESH_EVERY: u64 = 1_000_000_000;

thread_local! {
    static KNOWN: RefCell<Known> = RefCell::default();
}

#[derive(Default)]
struct Known {
    addresses: Vec<(IpAddr, u32)>,
    question: Question<Vec<(IpAddr, u32)>>,
    ask_at: u64,
}

/// The index of the only interface that had this address when that was last read. To read it can wait for a driver's lock,
/// so another thread does, and the first call has no answer.
pub(crate) fn interface_with(address: IpAddr) -> Option<u32> {
    KNOWN.with_borrow_mut(|known| {
        if let Some(answer) = known.question.take_answer() {
            known.addresses = answer;
        }
        if !known.question.is_open() && clock::quick_now() >= known.ask_at {
            known.ask_at = clock::quick_now() + REFRESH_EVERY;
            known.question.ask(|| HostNetwork::read().map(|it| it.addresses()).unwrap_or_default());
        }
        let mut owners = known.addresses.iter().filter(|it| it.0 == address).map(|it| it.1);
        owners.next().filter(|&first| owners.all(|it| it == first))
    })
}
