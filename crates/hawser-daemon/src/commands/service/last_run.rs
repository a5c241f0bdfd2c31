//! Keeps the run of `hawser fleet` that a service last had in force, so that a start undoes no more than a reload can.

use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::path::{self, Path, PathBuf};

use hawser::config::{self, ConfigError, Host, Lineage, System};

use crate::errln;
use crate::secrets::{self, Durability};

/// Call it before the service of this file starts.
pub fn check(file: &Path, new: Option<&Lineage>) -> Result<(), ConfigError> {
    let Some((new, record)) = new.zip(record_of(file)) else { return Ok(()) };
    if read(&record).is_none_or(|last| new.follows(&last)) {
        return Ok(());
    }
    let message = format!(
        "this file is older than the last one that ran here, or comes from an older copy of the fleet's output, so it \
         could undo a revocation; put the newer file back, and see `hawser fleet status`. To insist, as when this machine \
         takes the place of another, remove {}",
        record.display()
    );
    Err(ConfigError::new("", message).in_file(file))
}

/// Call it once the file is in force. A disk that fails must not hold up a revocation.
pub fn save(file: &Path, lineage: Option<&Lineage>) {
    let Some((lineage, record)) = lineage.zip(record_of(file)) else { return };
    let write = || {
        record.parent().map_or(Ok(()), secrets::create_directory)?;
        secrets::replace(&record, Durability::Synced, |it| writeln!(it, "{lineage}"))
    };
    if read(&record).as_ref() != Some(lineage)
        && let Err(error) = write()
    {
        errln!(
            "warning: {error:#}, so the next start could take an older file; give the service a state directory that \
             it can write"
        );
    }
}

fn read(record: &Path) -> Option<Lineage> {
    Lineage::parse(&config::read(record).ok()?)
}

/// Services may share a state directory. The file may be a link that each deployment points elsewhere.
fn record_of(file: &Path) -> Option<PathBuf> {
    let name = path::absolute(file).ok()?.parent()?.canonicalize().ok()?.join(file.file_name()?);
    let hash = blake3::hash(name.as_os_str().as_bytes());
    let directory = System::beside(file).state_directory(None)?;
    Some(directory.join(format!("fleet-run-{}", &hash.to_hex()[..16])))
}
