//! Holds back datagrams for peers on the local link that do not answer ARP or neighbour discovery.
//!
//! The kernel would only queue them, and after three seconds answer each with an ICMP error. It does
//! that in a timer on the sending thread's CPU. With 1,000 dead peers, that stops the thread for
//! 60 ms or more (`journal/decisions/isolation.md`).
//!
//! The kernel's neighbour table is asked, because silence is not enough: a peer whose datagrams are
//! lost on the way back must still get ours.

use std::collections::HashMap;
use std::io;
use std::net::IpAddr;

use crate::netlink::{Body, FIXED_PART, Netlink, u16_at};
use crate::question::Question;

/// How often the table is read while any peer is unreachable, in nanoseconds. Reading 1,000 entries
/// takes about 0.4 ms.
const REFRESH_EVERY: u64 = 200_000_000;

/// The offset of `ndm_state` in `ndmsg`.
const STATE_OFFSET: usize = 8;

/// It is empty, and costs nothing, until [`refresh`](Self::refresh) is first called.
#[derive(Debug, Default)]
pub(crate) struct UnreachablePeers {
    peers: HashMap<IpAddr, State>,
    question: Question<Vec<(IpAddr, u16)>>,
    refresh_at: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum State {
    /// The kernel is asking for the peer's link-layer address.
    Resolving,
    /// The kernel has given up. One datagram is let through, to make it ask again.
    Failed,
}

impl UnreachablePeers {
    pub fn is_empty(&self) -> bool {
        self.peers.is_empty()
    }

    /// Asks for the neighbour table, unless it was read recently.
    pub fn refresh(&mut self, now: u64) {
        if now < self.refresh_at || self.question.is_open() {
            return;
        }
        self.refresh_at = now + REFRESH_EVERY;
        self.question.ask(|| {
            let mut table = Vec::new();
            // Without the table nothing is held back, which costs only time.
            read_neighbours(|address, state| table.push((address, state))).ok();
            table
        });
    }

    /// Takes in the table, if it has come.
    pub fn take_answer(&mut self) {
        let Some(table) = self.question.take_answer() else { return };
        let earlier = std::mem::take(&mut self.peers);
        for (address, state) in table {
            if state & libc::NUD_INCOMPLETE != 0 {
                self.peers.insert(address, State::Resolving);
            } else if state & libc::NUD_FAILED != 0 && earlier.contains_key(&address) {
                self.peers.insert(address, State::Failed);
            }
        }
    }

    /// Whether to send a datagram to `address`.
    pub fn admits(&mut self, address: IpAddr) -> bool {
        let state = self.peers.get_mut(&address);
        state.is_none_or(|state| std::mem::replace(state, State::Resolving) == State::Failed)
    }

    /// Records that a datagram has come from `address`.
    pub fn heard(&mut self, address: IpAddr) {
        self.peers.remove(&address);
    }
}

/// Calls `visit` with the address and the `NUD_*` state of each IPv4 and IPv6 neighbour.
fn read_neighbours(mut visit: impl FnMut(IpAddr, u16)) -> io::Result<()> {
    let request = Body(vec![0; FIXED_PART]);
    Netlink::open()?.ask(libc::RTM_GETNEIGH, libc::NLM_F_DUMP, &request, |body| {
        if let Some((address, state)) =
            body.address(libc::NDA_DST).zip(u16_at(body.0, STATE_OFFSET))
        {
            visit(address, state);
        }
    })
}
