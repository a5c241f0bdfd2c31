//! Keeps ports ready for new flows, so that no worker waits for a disk.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::Arc;

use hawser::runtime::clock::entropy;
use hawser_proto::Time;

use super::record::{Found, Record, Records};
use super::table::UNKNOWN_UNTIL;
use super::{QUARANTINE, READY, Shared, TOP_UP_BELOW, stand_ins};
use crate::adapters::kernels_ports::KernelsPorts;

pub struct Keeper {
    shared: Arc<Shared>,
    /// The ports of flows that need no stand-in.
    candidates: Vec<u16>,
    records: Records,
    /// The ports that are on the disk for certain. While there is no record there, any port may be used.
    saved: Option<BTreeSet<u16>>,
    is_failing: bool,
    has_told_of_stand_ins: bool,
    /// What the operator has not been told yet.
    pub alarms: Vec<String>,
}

impl Keeper {
    /// Puts into quarantine each port that an earlier process may have used, and makes the first ports ready.
    pub fn start(
        shared: Arc<Shared>,
        state_directory: Option<&Path>,
        now: Time,
    ) -> io::Result<Self> {
        let (records, own, others) = Records::open(state_directory);
        let (table, candidates, mut alarms) =
            (&shared.table, for_flows(&KernelsPorts::read()), Vec::new());
        for found in others.iter().chain([&own]) {
            match found {
                Found::Record(record) if record.table != table.id => {
                    if record.ports.contains(&UNKNOWN_UNTIL) {
                        table.note_unknown_past()?;
                    }
                    table.suspect(record.ports.iter().copied(), now)?
                }
                Found::Record(_) | Found::Nothing => {}
                Found::Damaged(file) => {
                    table.suspect(candidates.iter().copied(), now)?;
                    alarms.push(format!(
                        "{} is damaged, so new two-way clients are dropped for two minutes, until no reply \
                         for an old one can come; check the disk",
                        file.display()
                    ));
                }
            }
        }
        // A first start looks like one whose state directory the boot has emptied. The clock began with that boot.
        let boot = Time::from_nanos(1);
        let is_first = others.iter().chain([&own]).all(|it| matches!(it, Found::Nothing));
        if is_first {
            table.note_unknown_past()?;
        }
        if is_first && now < boot + QUARANTINE {
            table.suspect(candidates.iter().copied(), boot)?;
            alarms.push(
                "no ports of two-way clients were saved before this boot, so new clients are dropped until two \
                 minutes after it; unless this is the first start, keep the state directory on a disk"
                    .to_owned(),
            );
        }
        let saved = if let Found::Record(record) = own { Some(record.ports) } else { None };
        let mut keeper = Self {
            shared,
            candidates,
            records,
            saved,
            is_failing: false,
            has_told_of_stand_ins: false,
            alarms,
        };
        keeper.maintain(now)?;
        if keeper.saved.is_none() {
            // An earlier process could not have left a record either, so any port may have been open before the table.
            let Shared { table, ready, .. } = &*keeper.shared;
            table.suspect(keeper.candidates.iter().copied(), table.made_at)?;
            ready.lock().retain(|&port| table.is_free(now, port).unwrap_or(false));
        }
        Ok(keeper)
    }

    /// Makes more ports ready if few are left, and shortens a record that has many more than are held.
    pub fn maintain(&mut self, now: Time) -> io::Result<()> {
        self.follow_stand_ins(now);
        // In this order, since a port goes from the one to the other.
        let mut needed = BTreeSet::from_iter(self.shared.ready.lock().iter().copied());
        let wanted = if needed.len() < TOP_UP_BELOW { READY - needed.len() } else { 0 };
        let saved_len = self.saved.as_ref().map_or(usize::MAX, BTreeSet::len);
        let is_unknown = !self.shared.table.is_complete(now);
        needed.extend(is_unknown.then_some(UNKNOWN_UNTIL));
        let must_save = self.is_failing
            || self.saved.as_ref().is_some_and(|it| it.contains(&UNKNOWN_UNTIL) != is_unknown);
        if wanted == 0 && saved_len <= 2 * READY && !must_save {
            return Ok(());
        }
        let free_times = self.shared.table.free_times()?;
        let free_at = |port: &u16| free_times[usize::from(*port)];
        needed.extend((0..=u16::MAX).filter(|port| free_at(port) > now));

        let is_saved = |port: &u16| self.saved.as_ref().is_some_and(|saved| saved.contains(port));
        let may_be_fresh = !self.is_failing || self.saved.is_none();
        let is_usable = |port: &u16| {
            wanted > 0
                && !needed.contains(port)
                && !hawser_io::is_named(*port)
                && (may_be_fresh || is_saved(port))
        };
        // Those that have rested longest go first, which also covers most replies that outlast the quarantine.
        // Among ports that were never used, those of the record save a restart its wait for the disk.
        let mut chosen = shuffled(self.candidates.iter().copied().filter(is_usable))?;
        let host = self.shared.host_table.as_ref().and_then(|it| it.free_times().ok());
        let rests_until = |port: &u16| host.as_ref().map(|it| it[usize::from(*port)].max(now));
        chosen.sort_by_cached_key(|port| (rests_until(port), free_at(port), !is_saved(port)));
        let chosen = shuffled(chosen.into_iter().take(wanted))?;
        needed.extend(&chosen);
        let (recorded, fresh): (Vec<_>, Vec<_>) = chosen.into_iter().partition(is_saved);
        self.shared.ready.lock().extend(recorded);

        if !fresh.is_empty() || saved_len > needed.len() + READY || must_save {
            self.save(needed);
            if !self.is_failing || self.saved.is_none() {
                self.shared.ready.lock().extend(fresh);
            }
        }
        Ok(())
    }

    fn follow_stand_ins(&mut self, now: Time) {
        let Shared { table, stand_ins, .. } = &*self.shared;
        // It is closed with no lock held.
        let _claim = table.is_complete(now).then(|| stand_ins.lock().give_up_claim());
        if stand_ins.lock().has_run_out && !std::mem::replace(&mut self.has_told_of_stand_ins, true)
        {
            self.alarms.push(
                "no ports of two-way clients were saved before this start, so some new clients are dropped in its \
                 first two minutes; unless this is the first start, keep the state directory on a disk"
                    .to_owned(),
            );
        }
    }

    fn save(&mut self, ports: BTreeSet<u16>) {
        let record = Record { table: self.shared.table.id, ports };
        let outcome = self.records.save(&record);
        let was_failing = std::mem::replace(&mut self.is_failing, outcome.is_err());
        let Err(error) = outcome else { return self.saved = Some(record.ports) };
        self.saved.iter_mut().for_each(|saved| saved.retain(|port| record.ports.contains(port)));
        if !was_failing {
            self.alarms.push(format!(
                "the ports of two-way clients cannot be saved: {error:#}. New clients may be dropped for two minutes \
                 after a start, or when many come; give the service a state directory that it can write"
            ));
        }
    }
}

/// A port that could be guessed would let an outsider forge a reply.
fn shuffled(ports: impl Iterator<Item = u16>) -> io::Result<Vec<u16>> {
    let mut random = blake3::Hasher::new_keyed(&entropy()?).finalize_xof();
    let mut ports = Vec::from_iter(ports);
    let mut bytes = vec![0; 4 * ports.len()];
    random.fill(&mut bytes);
    for (index, &word) in bytes.as_chunks().0.iter().enumerate() {
        ports.swap(index, u32::from_ne_bytes(word) as usize % (index + 1));
    }
    Ok(ports)
}

/// In order. The stand-in ports are left out, unless they are most of them.
pub fn for_flows(ports: &KernelsPorts) -> Vec<u16> {
    let all = ports.all();
    let rest = Vec::from_iter(all.iter().copied().filter(|it| !stand_ins::PORTS.contains(it)));
    if 2 * rest.len() >= all.len() { rest } else { all }
}
