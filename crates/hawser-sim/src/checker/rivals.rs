//! Promise 7: which host has the stream, when several run at one of its ends.
//!
//! The *holder* of an end is the host that is entitled to the stream. Only its faults are outages of
//! the stream. A running host with a higher generation becomes the holder at once, and from then on
//! only deliveries in its epochs end a stall.

use super::ledger::Ledger;
use super::verdict::Offence;
use crate::scenario::{Change, End};
use crate::time::Nanos;

/// One of the hosts at an end of a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Peer {
    /// Which end.
    pub end: End,
    /// Zero for the stream's own host. Rivals follow, at one end only.
    pub host: usize,
    /// Its configured generation.
    pub generation: u32,
}

impl Peer {
    /// The only host at `end`.
    pub fn sole(end: End) -> Self {
        Self { end, host: 0, generation: 0 }
    }
}

/// The hosts at both ends of one stream.
#[derive(Debug)]
pub(super) struct Rivals {
    /// In the order of `end as usize`.
    hosts: [Vec<HostState>; 2],
    /// The end that has more than one host, if any.
    contested: Option<End>,
    /// The holder of that end.
    holder: usize,
    /// The sender and the receiver of the latest epoch that both announced.
    pair: [usize; 2],
    /// The rivals are consoles, which may be commanded to take the stream.
    pub(super) has_consoles: bool,
}

#[derive(Clone, Copy, Debug, Default)]
struct HostState {
    generation: u32,
    running: bool,
    /// It has held a path to the other end, since it started.
    has_reached_peer: bool,
    epoch: Option<u64>,
    /// The highest generation that it has had an epoch with, since it started.
    highest_peer: u32,
}

impl Default for Rivals {
    fn default() -> Self {
        let own = || vec![HostState { running: true, ..HostState::default() }];
        Self {
            hosts: [own(), own()],
            contested: None,
            holder: 0,
            pair: [0; 2],
            has_consoles: false,
        }
    }
}

impl Rivals {
    pub(super) fn contested(&self) -> Option<End> {
        self.contested
    }

    /// Whether `peer` is a party to the latest epoch.
    pub(super) fn is_paired(&self, peer: Peer) -> bool {
        self.pair[peer.end as usize] == peer.host
    }

    /// The epoch that `peer` last announced, unless it has ended.
    pub(super) fn epoch(&mut self, peer: Peer) -> Option<u64> {
        self.host(peer).epoch
    }

    /// Something happens to the process of `peer`.
    pub(super) fn incident(&mut self, at: Nanos, peer: Peer, change: Change, ledger: &mut Ledger) {
        if peer.host > 0 {
            assert_eq!(*self.contested.get_or_insert(peer.end), peer.end, "rivals at both ends");
        }
        // A kill dooms the receiver's epoch. With rivals, that may be another host's.
        let doomed = self.epoch(self.contested.map_or(Peer::sole(End::Receiver), |_| peer));
        if change == Change::Kill && self.may_be_taking_over(peer) {
            ledger.outages.interrupt(at);
        }
        let host = self.host(peer);
        if change == Change::Kill {
            *host = HostState::default();
        }
        host.generation = peer.generation;
        host.running = matches!(change, Change::Restart | Change::Wake);
        if self.contested != Some(peer.end) || peer.host == self.holder {
            ledger.outages.note(at, peer.end, change, doomed);
        }
        self.choose_holder(at, ledger);
    }

    /// `peer` holds a path to the other end, which keeps its rivals off that path.
    pub(super) fn reaches_its_peer(&mut self, peer: Peer) {
        self.host(peer).has_reached_peer = true;
    }

    /// Whether `peer` is a standby that is entitled to the stream, which no running host at its end has, and
    /// holds a path. It has announced no epoch yet, but its death begins another takeover.
    fn may_be_taking_over(&self, peer: Peer) -> bool {
        let hosts = &self.hosts[peer.end as usize];
        self.contested == Some(peer.end)
            && peer.host != self.holder
            && hosts.get(peer.host).is_some_and(|it| it.running && it.has_reached_peer)
            && peer.generation == hosts[self.holder].generation
            && !hosts.iter().any(|it| it.running && it.epoch.is_some())
    }

    /// `peer` tells its application of a new epoch.
    pub(super) fn began(&mut self, at: Nanos, peer: Peer, epoch: u64, ledger: &mut Ledger) {
        self.host(peer).epoch = Some(epoch);
        let has_it = |hosts: &Vec<HostState>| hosts.iter().position(|it| it.epoch == Some(epoch));
        let [Some(sender), Some(receiver)] = self.hosts.each_ref().map(has_it) else { return };
        self.pair = [sender, receiver];
        for (end, other) in [(0, 1), (1, 0)] {
            let generation = self.hosts[other][self.pair[other]].generation;
            let highest = &mut self.hosts[end][self.pair[end]].highest_peer;
            if generation < *highest {
                let detail = format!("{} {generation} after {highest}", End::BOTH[other]);
                ledger.add_offence(at, Offence::LowerGeneration, 1, detail);
            }
            *highest = generation.max(*highest);
        }
        if let Some(end) = self.contested {
            self.holder = self.pair[end as usize];
            self.choose_holder(at, ledger);
        }
    }

    /// `peer` tells its application that its epoch has ended.
    pub(super) fn ended(&mut self, at: Nanos, peer: Peer, ledger: &mut Ledger) {
        self.host(peer).epoch = None;
        if self.contested.is_some_and(|contested| contested != peer.end) {
            if !self.has_consoles && ledger.some_path_just_worked(at) {
                ledger.add_offence(
                    at,
                    Offence::NeedlessHandover,
                    1,
                    format!("at the {}", peer.end),
                );
            }
            ledger.outages.abandon_epoch(at);
        }
    }

    fn choose_holder(&mut self, at: Nanos, ledger: &mut Ledger) {
        let Some(end) = self.contested else { return };
        let hosts = &self.hosts[end as usize];
        let holder = hosts[self.holder];
        let running = hosts.iter().enumerate().filter(|(_, host)| host.running);
        if let Some((index, best)) = running.max_by_key(|(_, host)| host.generation)
            && best.generation > holder.generation
        {
            self.holder = index;
            ledger.outages.note(at, end, Change::Kill, None);
        }
        // A standby of the same generation can take over from a holder that is not running.
        let generation = hosts[self.holder].generation;
        let available = hosts.iter().any(|host| host.running && host.generation == generation);
        if available == ledger.outages.is_down(end) {
            let change = if available { Change::Restart } else { Change::Pause };
            ledger.outages.note(at, end, change, None);
        }
        ledger.outranked = hosts[self.pair[end as usize]].generation < generation;
    }

    fn host(&mut self, peer: Peer) -> &mut HostState {
        crate::histogram::slot(&mut self.hosts[peer.end as usize], peer.host)
    }
}
