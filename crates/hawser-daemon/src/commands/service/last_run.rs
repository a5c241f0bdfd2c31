//! Keeps the run of `hawser fleet` that a service last had in force, so that a start undoes no revocation.
//!
//! The record is in the state directory. A service and a run by hand have different ones, so each also leaves a trace in
//! `/dev/shm`: a line with its run, and then the record's path.

use std::fs::{self, Metadata};
use std::io::{ErrorKind, Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{self, Path, PathBuf};

use hawser::config::{self, ConfigError, Host, Lineage, System};
use hawser_io::open_host_file;

use crate::errln;
use crate::secrets::{self, Durability};

/// The `StateDirectory` of the package's units. One that has not started in this boot has left no trace.
const OF_THE_UNITS: &str = "/var/lib/hawser";
const TRACES: &str = "/dev/shm";
/// A user namespace shows this in place of each user and group that it lacks.
const NOBODY: u32 = 65534;
/// In bytes.
const LONGEST_TRACE: u64 = 8192;

/// Call it before the service of this file starts.
pub fn check(file: &Path, new: Option<&Lineage>) -> Result<(), ConfigError> {
    let Some((new, record)) = new.zip(Record::of(file)) else { return Ok(()) };
    // Whoever sees the service refuse its file may try that by hand.
    read(&record.path).inspect(|last| record.leave_trace(last));
    let later = record.of_all_runs(file).filter(|(_, last)| !new.may_start_after(last));
    let mut later = Vec::from_iter(later.map(|it| it.0.display().to_string()));
    if later.is_empty() {
        return Ok(());
    }
    later.sort();
    later.dedup();
    let message = format!(
        "this file is older than the last one that ran here, or comes from an older copy of the fleet's output, so it \
         could undo a revocation; put the newer file back, and see `hawser fleet status`. To insist, remove {}",
        later.join(" and ")
    );
    Err(ConfigError::new("", message).in_file(file))
}

/// Call it once the file is in force. A disk that fails must not hold up a revocation.
pub fn save(file: &Path, lineage: Option<&Lineage>) {
    let Some((lineage, record)) = lineage.zip(Record::of(file)) else { return };
    if read(&record.path).as_ref() != Some(lineage)
        && let Err(error) =
            secrets::replace(&record.path, Durability::Synced, |it| writeln!(it, "{lineage}"))
    {
        errln!(
            "warning: {error:#}, so the next start could take an older file; give the service a state directory that \
             it can write"
        );
    }
    record.leave_trace(lineage);
}

/// Where this process keeps the last run of one file.
struct Record {
    /// It is the same in every state directory.
    name: String,
    path: PathBuf,
}

impl Record {
    /// Services may share a state directory. The file may be a link that each deployment points elsewhere.
    fn of(file: &Path) -> Option<Self> {
        let folder = path::absolute(file).ok()?.parent()?.canonicalize().ok()?;
        let file_in_folder = folder.join(file.file_name()?);
        let name = format!("fleet-run-{}", hash(&file_in_folder));
        let directory = System::beside(file).state_directory(None)?;
        Some(Self { path: path::absolute(directory).ok()?.join(&name), name })
    }

    /// The last run in each state directory that can be found, with the file that says so.
    fn of_all_runs(&self, file: &Path) -> impl Iterator<Item = (PathBuf, Lineage)> {
        let known = [self.path.clone(), Path::new(OF_THE_UNITS).join(&self.name)];
        let (start, entries) = (self.start_of_traces(), fs::read_dir(TRACES));
        let names =
            entries.into_iter().flatten().flatten().flat_map(|it| it.file_name().into_string());
        let traces = names.filter(move |it| it.starts_with(&start));
        let known = known.into_iter().filter_map(|it| it.canonicalize().ok().zip(read(&it)));
        known.chain(traces.filter_map(|it| follow_trace(&it, file)))
    }

    fn start_of_traces(&self) -> String {
        format!("hawser-trace-{}-", self.name)
    }

    /// A host with no `/dev/shm` still has the record.
    fn leave_trace(&self, lineage: &Lineage) {
        let (Ok(path), true) = (self.path.canonicalize(), Path::new(TRACES).is_dir()) else {
            return;
        };
        let trace = Path::new(TRACES).join(self.start_of_traces() + &hash(&path));
        _ = secrets::replace(&trace, Durability::Cached, |it| {
            it.set_permissions(fs::Permissions::from_mode(0o644))?;
            write!(it, "{lineage}\n{}", path.display())
        });
    }
}

/// The record decides, so that to remove it is enough. The trace speaks only for one that this user may not read.
fn follow_trace(name: &str, file: &Path) -> Option<(PathBuf, Lineage)> {
    let (trace, mut text) = (open_host_file(name, false).ok()?, String::new());
    if !is_from_a_reader(&trace.metadata().ok()?, &file.metadata().ok()?) {
        return None;
    }
    trace.take(LONGEST_TRACE).read_to_string(&mut text).ok()?;
    let (lineage, record) = text.split_once('\n')?;
    match fs::File::open(record) {
        Err(error) if error.kind() == ErrorKind::PermissionDenied => {
            Some((Path::new(TRACES).join(name), Lineage::parse(lineage)?))
        }
        _ => Some((record.into(), read(record.as_ref())?)),
    }
}

/// Any user can leave a trace. Only one who can read the file's secrets may keep it from starting.
fn is_from_a_reader(trace: &Metadata, file: &Metadata) -> bool {
    let users = [0, rustix::process::geteuid().as_raw()];
    let is_its_owner = trace.uid() == file.uid() && file.uid() != NOBODY;
    let is_in_its_group =
        trace.gid() == file.gid() && file.gid() != NOBODY && file.mode() & 0o040 != 0;
    trace.mode() & 0o022 == 0 && (users.contains(&trace.uid()) || is_its_owner || is_in_its_group)
}

fn read(record: &Path) -> Option<Lineage> {
    Lineage::parse(&config::read(record).ok()?)
}

fn hash(path: &Path) -> String {
    blake3::hash(path.as_os_str().as_bytes()).to_hex()[..16].to_owned()
}
