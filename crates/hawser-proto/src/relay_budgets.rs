//! Limits the work that one relay's recoded packets cause in all the connections of a thread together.
//!
//! Each connection has its own limit too, but one relay serves whole groups, and their limits add up to more than a
//! thread. Its equations need not be false: true ones that overtake their sources make every symbol costly.
//!
//! The limit is for each relay and not for each path, so that a liar takes nothing from the other relays of its pool.
//! A costly peer makes an honest relay's equations costly too. So each connection also has an [`AssuredShare`].

use std::net::SocketAddr;
use std::ops::Range;

use hawser_codec::Work;
use hawser_wire::work_budget::WorkBudget;
use hawser_wire::{Time, TimeDelta};
use rustc_hash::FxHashMap;

/// The share of a thread that one relay's recoded packets may take.
const RELAY_SHARE: f64 = 0.1;
/// The depth of a relay's budget. It holds 6 ms of work.
const RELAY_DEPTH: TimeDelta = TimeDelta::from_millis(60);
/// The assured shares of all connections together, on one path. It is less than a relay earns, so its debt is bounded.
const ASSURED_SHARE: f64 = 0.08;
/// The depth of each assured share. Together they hold 8 ms of work.
const ASSURED_DEPTH: TimeDelta = TimeDelta::from_millis(100);
/// As the thread's busy share rises through this range, all these shares shrink, down to the least size. A
/// liar then takes little more than the time that the thread has to spare.
const BUSY: Range<f64> = 0.55..0.8;
const LEAST_SIZE: f64 = 0.25;
/// The least size for a relay that keeps asking for more than even an idle thread would give it. Its packets must
/// still be read, and that is all that a nearly full thread has time for.
const GREEDY_SIZE: f64 = 0.02;
/// It must have asked for too much by what it earns in this time.
const GREEDY_DEPTH: TimeDelta = TimeDelta::from_millis(250);

/// The budgets of one thread.
#[derive(Default)]
pub struct RelayBudgets {
    /// A relay that is not listed has a full budget.
    by_relay: FxHashMap<SocketAddr, Account>,
    /// How many connections the thread has, and the share of the time that it is busy.
    connections: usize,
    busy: f64,
}

struct Account {
    budget: WorkBudget,
    /// What it has asked for, against the whole [`RELAY_SHARE`]. A refused packet counts as much as the last one.
    asked: WorkBudget,
    last: Work,
}

impl Account {
    fn new() -> Self {
        let [budget, asked] =
            [RELAY_DEPTH, GREEDY_DEPTH].map(|it| WorkBudget::with_share(RELAY_SHARE, it));
        Self { budget, asked, last: Work(0) }
    }

    fn note_request(&mut self, now: Time) {
        // The debt is bounded, so that a relay is soon forgiven.
        if self.asked.room_at(2.0) <= now {
            self.asked.charge(now, self.last);
        }
    }
}

/// The work that one connection may do for one path's recoded packets, even if their relay's budget is used up.
pub struct AssuredShare(WorkBudget);

impl Default for AssuredShare {
    fn default() -> Self {
        Self(WorkBudget::with_share(ASSURED_SHARE, ASSURED_DEPTH))
    }
}

impl RelayBudgets {
    /// Says how many connections the thread has, and for what share of its time it is busy.
    pub fn set_load(&mut self, connections: usize, busy: f64) {
        (self.connections, self.busy) = (connections, busy);
    }

    /// Whether the connection's assured share or the relay's budget has room for more work.
    pub fn admits(&mut self, now: Time, relay: SocketAddr, assured: &AssuredShare) -> bool {
        let Some(account) = self.by_relay.get_mut(&relay) else { return true };
        account.note_request(now);
        assured.0.has_room(now) || account.budget.has_room(now)
    }

    /// Counts work that a relay has caused at one connection.
    pub fn charge(&mut self, now: Time, relay: SocketAddr, assured: &mut AssuredShare, work: Work) {
        if self.by_relay.len() == self.by_relay.capacity() {
            self.by_relay.retain(|_, account| account.budget.room_at(0.0) > now);
        }
        let account = self.by_relay.entry(relay).or_insert_with(Account::new);
        let least = if account.asked.has_room(now) { LEAST_SIZE } else { GREEDY_SIZE };
        let size = ((BUSY.end - self.busy) / (BUSY.end - BUSY.start)).clamp(least, 1.0);
        if assured.0.has_room(now) {
            assured.0.set_share(size * ASSURED_SHARE / self.connections.max(1) as f64);
            assured.0.charge(now, work);
        }
        account.budget.set_share(size * RELAY_SHARE);
        account.budget.charge(now, work);
        account.last = work;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each connection has a relay, and wants so many µs of work in each ms. Returns what each gets, after a second.
    fn granted<const N: usize>(wishes: [(u8, u64); N]) -> [f64; N] {
        granted_at(0.0, wishes)
    }

    fn granted_at<const N: usize>(busy: f64, wishes: [(u8, u64); N]) -> [f64; N] {
        let mut budgets = RelayBudgets { connections: 32, busy, ..RelayBudgets::default() };
        let mut states = wishes.map(|_| (AssuredShare::default(), 0));
        for millis in 0..2_000 {
            let now = Time::default() + TimeDelta::from_millis(1_000 + millis);
            for ((host, micros), (assured, total)) in wishes.into_iter().zip(&mut states) {
                let relay = ([192, 0, 2, host], 7300).into();
                if budgets.admits(now, relay, assured) {
                    budgets.charge(now, relay, assured, Work::from_micros(micros));
                    *total += if millis >= 1_000 { micros } else { 0 };
                }
            }
        }
        states.map(|(_, total)| total as f64 / 1_000.0)
    }

    #[test]
    fn a_relay_gets_its_share_and_takes_nothing_from_another() {
        let [first, second, other] = granted([(1, 400), (1, 400), (2, 90)]);
        assert!((90.0..110.0).contains(&(first + second)), "{first} and {second}");
        assert_eq!(other, 90.0);
    }

    #[test]
    fn on_a_busy_thread_only_a_relay_that_asks_for_over_its_whole_share_gets_next_to_nothing() {
        let [greedy, other] = granted_at(0.9, [(1, 400), (2, 90)]);
        assert!(greedy < 5.0 && other > 20.0, "{greedy} and {other}");
    }

    #[test]
    fn costly_connections_leave_a_modest_one_of_the_same_relay_its_work() {
        assert_eq!(granted([(1, 400), (1, 400), (1, 2)])[2], 2.0);
    }
}
