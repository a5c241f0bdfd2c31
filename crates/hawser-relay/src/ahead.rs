//! Fetches the state of a batch's connections into the cache, before their records are handled.
//!
//! A record needs about eight pieces of memory, each of which is found through the last, and all are cold.

use std::collections::VecDeque;

use hawser_wire::format::Header;
use hawser_wire::format::trunk::{HEAD_LEN, Records};
use hawser_wire::{Received, Role, prefetch};
use rustc_hash::FxHashMap;

use crate::EntryKey;
use crate::entry::ForwardingEntry;

type Entries = FxHashMap<EntryKey, ForwardingEntry>;

/// Nothing that it reads is authentic yet, so it looks at no more records than these in one run.
const MOST_RECORDS: usize = 128;

/// Whose records the coming runs say they have, with the index of each run.
#[derive(Default)]
pub struct Ahead(VecDeque<(usize, EntryKey, Role)>);

impl Ahead {
    /// Call it before the first of these runs is handled.
    pub fn read(&mut self, runs: &[Received<'_>], entries: &Entries) {
        self.0.clear();
        for (index, run) in runs.iter().enumerate() {
            let Ok(Header { connection, path, towards, .. }) = Header::parse(run.bytes) else {
                continue;
            };
            let records = |it| Records::new(<[u8]>::get(it, HEAD_LEN..).unwrap_or_default());
            let mut named = 0_u32;
            for record in run.datagrams().flat_map(records).take(MOST_RECORDS) {
                let member = record.head.member;
                if named >> member & 1 == 0 {
                    named |= 1 << member;
                    let key = (connection.group().connection(member), path as u8);
                    self.0.push_back((index, key, towards.peer()));
                }
            }
        }
        for (_, key, author) in &self.0 {
            if let Some(entry) = entries.get(key) {
                prefetch(entry);
                entry.footprint(*author).prepare();
            }
        }
    }

    /// Call it before the run with this `index` is handled. It fetches what the next needs.
    pub fn fetch(&mut self, index: usize, entries: &Entries) {
        while let Some((_, key, author)) = self.0.pop_front_if(|it| it.0 <= index + 1) {
            entries.get(&key).into_iter().for_each(|it| it.footprint(author).fetch());
        }
    }
}
