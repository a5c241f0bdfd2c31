//! Finds the machines that do not run their files.

use std::path::Path;

use anyhow::Context;
use hawser::config::{self, Lineage};
use rayon::ThreadPoolBuilder;
use rayon::prelude::*;
use serde::Deserialize;

use super::ledger::{Ledger, REMEDY};
use super::lock::Lock;
use super::output::Output;
use super::targets::{TARGETS, TargetGroup};
use crate::monitor::Target;
use crate::{errln, outln};

/// So many machines are asked at once. One that is switched off takes seconds.
const AT_ONCE: usize = 256;
/// So many failures are explained.
const MOST_REASONS: usize = 10;

/// What every version's status can be read as.
#[derive(Deserialize)]
struct Running {
    file_hash: Option<String>,
    file_lineage: Option<String>,
}

/// Prints a line for each machine that runs another file or does not answer. Returns whether there is none.
pub fn status(directory: &Path) -> anyhow::Result<bool> {
    let file = directory.join(TARGETS);
    let remedy = || format!("run `hawser fleet INVENTORY --out {}` first", directory.display());
    let lock = directory.exists().then(|| Lock::take(directory)).transpose()?;
    let machines: Vec<TargetGroup> =
        serde_json::from_str(&config::read(&file).with_context(remedy)?)
            .with_context(|| format!("{} is damaged; {}", file.display(), remedy()))?;
    let output = Output::survey(directory)?;
    let ledger = Ledger::read(&output)?.unwrap_or_default();
    drop(lock);
    let is_whole = |name: &String| {
        output.lineage(name).is_some_and(|it| match ledger.files.contains_key(name) {
            true => *it == ledger.lineage(name),
            false => ledger.knows(it),
        })
    };
    anyhow::ensure!(
        ledger.unlisted.is_empty() && output.names().all(is_whole),
        "these are not the files of one whole run; {}",
        remedy()
    );
    let ask = |TargetGroup { targets: [address], .. }: &TargetGroup| -> std::io::Result<Running> {
        let Ok(target) = address.parse::<Target>();
        Ok(serde_json::from_str(&target.get("/status?peers=0")?)?)
    };
    let threads = ThreadPoolBuilder::new().num_threads(machines.len().clamp(1, AT_ONCE)).build()?;
    let answers =
        threads.install(|| Vec::from_par_iter(machines.par_iter().with_max_len(1).map(ask)));

    // No line is printed then, since the loop would give older files to the hosts that cannot refuse them.
    let is_newer = |it: &Running| {
        it.file_lineage.as_deref().and_then(Lineage::parse).is_some_and(|it| !ledger.knows(&it))
    };
    let mut newer = machines.iter().zip(&answers).filter(|it| it.1.as_ref().is_ok_and(is_newer));
    if let Some((first, _)) = newer.next() {
        let (name, others) = (&first.labels.file, newer.count());
        errln!(
            "warning: the host of {name}, and {others} more, have files from a run that this output does not know, \
             so to deploy it could undo a revocation; {REMEDY}"
        );
        return Ok(false);
    }

    let (mut old, mut unreachable) = (0, 0);
    for (TargetGroup { targets: [address], labels }, answer) in machines.iter().zip(answers) {
        let (name, wanted) = (&labels.file, output.hash(&labels.file));
        let wanted = wanted.with_context(|| format!("{name} is missing; {}", remedy()))?;
        match answer {
            Ok(Running { file_hash, .. }) if file_hash == Some(wanted.to_string()) => {}
            Ok(_) => {
                old += 1;
                outln!("old {name}")?;
            }
            Err(why) => {
                unreachable += 1;
                outln!("unreachable {name}")?;
                if unreachable <= MOST_REASONS {
                    errln!("  {address}: {why}");
                }
            }
        }
    }
    let (all, current) = (machines.len(), machines.len() - old - unreachable);
    errln!("{all} hosts: {current} up to date, {old} old, {unreachable} unreachable.");
    if unreachable == all {
        errln!("Check the inventory's `metrics` and `[targets]`; see docs/fleet.md.");
    }
    Ok(current == all)
}
