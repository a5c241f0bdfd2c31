//! How many sockets of this host have joined each multicast group.

use std::collections::HashMap;
use std::fs;
use std::net::{IpAddr, Ipv6Addr};

use crate::clock;
use crate::question::Question;

/// They are counted again this often, in nanoseconds.
const REFRESH_EVERY: u64 = 200_000_000;

/// Follows all groups, while it is being asked.
#[derive(Default)]
pub struct GroupMembers {
    counts: Option<HashMap<IpAddr, u32>>,
    question: Question<Option<HashMap<IpAddr, u32>>>,
    ask_at: u64,
}

impl GroupMembers {
    /// The latest count, on all interfaces together. It never waits, so at first there is none.
    pub fn count(&mut self, group: IpAddr) -> Option<u32> {
        self.counts = self.question.take_answer().flatten().or(self.counts.take());
        if !self.question.is_open() && clock::quick_now() >= self.ask_at {
            self.ask_at = clock::quick_now() + REFRESH_EVERY;
            self.question.ask(count_all);
        }
        Some(self.counts.as_ref()?.get(&group).copied().unwrap_or(0))
    }
}

fn count_all() -> Option<HashMap<IpAddr, u32>> {
    let read = |name| fs::read_to_string(format!("/proc/thread-self/net/{name}")).ok();
    // A kernel may have no IPv6.
    let (v4, v6) = (read("igmp")?, read("igmp6").unwrap_or_default());
    let mut counts = HashMap::new();
    for (group, count) in v4.lines().filter_map(parse_v4).chain(v6.lines().filter_map(parse_v6)) {
        *counts.entry(group).or_default() += count;
    }
    Some(counts)
}

/// The groups are indented below their interface.
fn parse_v4(line: &str) -> Option<(IpAddr, u32)> {
    let mut words = line.strip_prefix('\t')?.split_whitespace();
    let group = u32::from_str_radix(words.next()?, 16).ok()?.to_ne_bytes();
    Some((group.into(), words.next()?.parse().ok()?))
}

/// Each line starts with its interface's index and name.
fn parse_v6(line: &str) -> Option<(IpAddr, u32)> {
    let mut words = line.split_whitespace().skip(2);
    let group = Ipv6Addr::from_bits(u128::from_str_radix(words.next()?, 16).ok()?);
    Some((group.into(), words.next()?.parse().ok()?))
}
