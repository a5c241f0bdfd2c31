//! Finds the machines that do not run their files.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use hawser::config::Lineage;
use serde::Deserialize;

use super::deployment::machine_name;
use super::ledger::{Ledger, REMEDY};
use super::lock::Lock;
use super::output::Output;
use super::targets::TargetGroup;
use crate::monitor::Target;
use crate::{errln, outln};

/// So many machines are asked at once. One that is switched off takes seconds.
const AT_ONCE: usize = 256;
/// A machine has so long to accept the connection, and to answer.
const PATIENCE: Duration = Duration::from_secs(10);
/// So many failures are explained.
const MOST_REASONS: usize = 10;

/// What every version's status can be read as.
#[derive(Deserialize)]
struct Running {
    file_hash: Option<String>,
    file_lineage: Option<String>,
}

impl Running {
    fn lineage(&self) -> Option<Lineage> {
        Lineage::parse(self.file_lineage.as_ref()?)
    }
}

/// Prints a line for each machine that runs another file, does not answer, or has left the fleet and still runs.
/// Returns whether there is none, but for those that have left and are [shut out](Ledger::shuts_out).
pub fn status(directory: &Path) -> anyhow::Result<bool> {
    let remedy = || format!("run `hawser fleet INVENTORY --out {}` first", directory.display());
    let lock = directory.exists().then(|| Lock::take(directory)).transpose()?;
    let output = Output::survey(directory)?;
    let machines = output.targets().with_context(remedy)?;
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
    // The loop that deploys knows a host only by its name, and must stop none that the fleet still has.
    let taken = BTreeSet::from_iter(
        machines.iter().flat_map(|it| [machine_name(&it.labels.file), &it.targets[0]]),
    );
    let departed =
        Vec::from_iter(ledger.departed.iter().filter(|(name, it)| {
            !taken.contains(machine_name(name)) && !taken.contains(&*it.target)
        }));
    let targets = machines.iter().map(|it| &it.targets[0]);
    let mut answers =
        ask_all(&Vec::from_iter(targets.chain(departed.iter().map(|it| &it.1.target))))?;
    let of_departed = answers.split_off(machines.len());

    // No line is printed then, since the loop would give older files to the hosts that cannot refuse them.
    let is_newer = |it: &Running| it.lineage().is_some_and(|it| !ledger.knows(&it));
    let mut newer = machines.iter().zip(&answers).filter(|it| it.1.as_ref().is_ok_and(is_newer));
    if let Some((first, _)) = newer.next() {
        let (name, others) = (&first.labels.file, newer.count());
        errln!(
            "warning: the host of {name}, and {others} more, have files from a run that this output does not know, \
             so to deploy it could undo a revocation; {REMEDY}"
        );
        return Ok(false);
    }

    let (mut old, mut unreachable, mut unknown) = (0, 0, Vec::new());
    for (TargetGroup { targets: [address], labels }, answer) in machines.iter().zip(&answers) {
        let (name, wanted) = (&labels.file, output.hash(&labels.file));
        let wanted = wanted.with_context(|| format!("{name} is missing; {}", remedy()))?;
        match answer {
            Ok(Running { file_hash, .. }) if *file_hash == Some(wanted.to_string()) => {}
            // An output with no ledger yet knows none of its earlier files.
            Ok(Running { file_hash: Some(hash), file_lineage: None })
                if !ledger.files.is_empty() && !ledger.has_replaced(name, hash) =>
            {
                unknown.push(name.as_str())
            }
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
    // Such a machine may have been given to another fleet, or a file by hand.
    let runs_on = departed.iter().zip(of_departed).filter(|((_, last), answer)| {
        answer.as_ref().is_ok_and(|it| {
            (it.file_hash.is_some() && it.file_hash == last.hash)
                || it.lineage().is_some_and(|it| ledger.has_run(&it))
        })
    });
    // An old name may still lead to a machine that the fleet has under a new one.
    let runs_on = runs_on.filter(|((name, last), answer)| {
        let Ok(Running { file_hash: hash @ Some(_), .. }) = answer else { return true };
        // Only the relays of a pool can have equal files.
        let may_be_a_twin = name.starts_with("relays/");
        !machines.iter().zip(&answers).any(|(machine, answer)| {
            let runs_the_same = answer.as_ref().is_ok_and(|it| it.file_hash == *hash);
            let is_its_file = output.hash(&machine.labels.file).map(|it| it.to_string()) == *hash;
            (is_its_file && *hash != last.hash)
                || (runs_the_same
                    && (!may_be_a_twin || share_an_address(&machine.targets[0], &last.target)))
        })
    });
    let removed = Vec::from_iter(runs_on.map(|it| it.0.0));
    removed.iter().try_for_each(|name| outln!("removed {name}"))?;
    let (all, current) = (machines.len(), machines.len() - old - unreachable - unknown.len());
    errln!("{all} hosts: {current} up to date, {old} old, {unreachable} unreachable.");
    if !unknown.is_empty() {
        errln!(
            "warning: {} more run files that this output has never had: {}. They are not listed, since after a restore \
             that could undo a revocation; if nothing was restored, deploy to them",
            unknown.len(),
            unknown.join(" ")
        );
    }
    if unreachable == all {
        errln!("Check the inventory's `metrics` and `[targets]`; see docs/fleet.md.");
    }
    let with_secrets = removed.iter().filter(|name| !ledger.shuts_out(name)).count();
    if !removed.is_empty() {
        let count = removed.len();
        errln!(
            "{count} more have been removed, but still run: {with_secrets} with secrets that are in use."
        );
    }
    Ok(current == all && with_secrets == 0)
}

fn share_an_address(one: &str, other: &str) -> bool {
    let [one, other] = [one, other].map(|it| hawser::config::look_up(it).unwrap_or_default());
    one.iter().any(|it| other.contains(it))
}

fn ask_all(addresses: &[&String]) -> anyhow::Result<Vec<std::io::Result<Running>>> {
    let targets = Vec::from_iter(addresses.iter().flat_map(|it| it.parse::<Target>()));
    let pages = Vec::from_iter(targets.iter().map(|it| (it, "/status?peers=0")));
    Ok(Target::get_all(&pages, AT_ONCE, PATIENCE)?)
}
