//! A listed crane's record in a file in memory, which outlasts its process but not a boot.
//!
//! ```text
//! BOOT  FILE  NAME  TRACED  PROTOCOL
//! a line
//! ```
//!
//! The first row has the id of the boot, hashes of the endpoint's file and of the peer's name, whether
//! the key's [trace](super::trace) has the same command, and the writer's versions of the protocol and of control. A process locks the
//! copies of the cranes that it runs. A copy that is left behind under another key or id misses later commands, so
//! it is [swept](sweep) away.

use std::collections::{BTreeMap, HashSet};
use std::fs::File;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::{Arc, Weak};
use std::time::SystemTime;

use hawser_io::{Uninherited, boot_files, boot_id, open_boot_file, remove_boot_file};
use hawser_proto::{CONTROL_VERSION, PROTOCOL_VERSION, Role};
use parking_lot::Mutex;

use super::file::lock_soon;
use super::line::{LINE_LEN, Line, hash};
use crate::config::PeerSettings;

const PREFIX: &str = "hawser-crane-";

/// A connection that a reload starts shares the lock of the one before it.
static OPEN: Mutex<BTreeMap<String, Weak<Uninherited<File>>>> = Mutex::new(BTreeMap::new());

pub struct BootCopy {
    /// There is none while it cannot be made.
    file: Option<Arc<Uninherited<File>>>,
    owner: Owner,
    boot: u128,
}

/// Another process has locked the copy.
pub struct InUse;

/// Whose a copy is. All but the id are hashes.
struct Owner {
    id: u32,
    key: u64,
    /// A program that links the library may have no file.
    file: Option<u64>,
    name: Option<u64>,
}

/// What the peers that have just started are.
#[derive(Clone, Copy, PartialEq)]
pub enum Sweep {
    WholeEndpoint,
    /// More may be added with the same key, and will need their copies.
    OnePeer,
}

impl BootCopy {
    /// Locks a responder's copy, and makes it if the responder lists its consoles. There is none if the kernel does
    /// not name its boot, and such a crane then needs a take after each start.
    pub fn open(peer: &PeerSettings) -> Result<Option<Self>, InUse> {
        let owner = Owner::of(peer);
        let file = owner.lock(peer.config.handover.is_some(), lock_soon)?;
        Ok(boot_id().map(|boot| Self { file, owner, boot }))
    }

    /// There is none if it is damaged, or from another boot.
    pub fn read(&self) -> Option<Line> {
        line_in(self.file.as_ref()?, self.boot)
    }

    /// What the `line` that it has means to this version of the protocol.
    pub fn for_this_protocol(&self, line: Line) -> Line {
        for_this_protocol(self.file.as_ref().map(|it| &***it), line)
    }

    /// Whether its line went to the key's trace too.
    pub fn was_traced(&self) -> bool {
        self.file.as_ref().and_then(|it| word_in(it, 3)).is_some_and(|it| it == "1")
    }

    pub fn written_at(&self) -> Option<SystemTime> {
        self.file.as_ref()?.metadata().ok()?.modified().ok()
    }

    /// After an error it grants nothing.
    pub fn write(&mut self, line: &Line, is_traced: bool) -> io::Result<()> {
        if self.file.is_none() {
            self.file = self.owner.lock(true, |it| it.try_lock().is_ok()).ok().flatten();
        }
        let copy = self.file.as_ref().ok_or(io::ErrorKind::NotFound)?;
        let [file, name] = [self.owner.file, self.owner.name].map(Option::unwrap_or_default);
        let traced = u8::from(is_traced);
        let row = format!("{:032x} {file:016x} {name:016x} {traced} {}", self.boot, protocol());
        let written = copy.write_all_at(format!("{row}\n{}", line.text()).as_bytes(), 0);
        written.inspect_err(|_| _ = copy.set_len(0))
    }

    pub fn remove(&self) {
        remove_boot_file(&self.owner.file_name());
    }
}

/// Gives each listed crane that has no copy the one that its file has left behind under the same id.
pub fn follow_new_keys(peers: &[PeerSettings]) {
    let listed = responders(peers).filter(|it| it.config.handover.is_some());
    let listed = BTreeMap::from_iter(listed.map(|it| (it.config.id.0, it)));
    let follower = |old: &Owner| {
        let is_follower =
            |new: Owner| new.key != old.key && new.file.is_some() && new.file == old.file;
        listed.get(&old.id).filter(|it| is_follower(Owner::of(it)))
    };
    for (old, file) in unlocked(!listed.is_empty(), |it| follower(it).is_some()) {
        if let Some(Ok(Some(mut new))) = follower(&old).map(|it| BootCopy::open(it))
            && let (None, Some(line)) = (new.read(), line_in(&file, new.boot))
        {
            new.write(&for_this_protocol(Some(&file), line), false).ok();
        }
    }
}

/// Removes each copy that no process has locked, and that one of these peers may have left behind. Call it once
/// they have locked their own.
pub fn sweep(peers: &[PeerSettings], what: Sweep) {
    let name = |it: &Owner| it.name.filter(|_| what == Sweep::OnePeer);
    let marks = |it: &Owner| [(it.key, name(it)), (it.file.unwrap_or(it.key), name(it))];
    let own: HashSet<_> = responders(peers).flat_map(|it| marks(&Owner::of(it))).collect();
    for (owner, _lock) in
        unlocked(!own.is_empty(), |it| marks(it).iter().any(|it| own.contains(it)))
    {
        remove_boot_file(&owner.file_name());
    }
    OPEN.lock().retain(|_, it| it.strong_count() > 0);
}

fn responders(peers: &[PeerSettings]) -> impl Iterator<Item = &PeerSettings> {
    peers.iter().filter(|it| it.config.role == Role::Responder)
}

/// Locks each wanted copy that nobody has locked. It does not look unless `any` may be wanted.
fn unlocked(any: bool, is_wanted: impl Fn(&Owner) -> bool) -> impl Iterator<Item = (Owner, File)> {
    let is_own = |name: &String| OPEN.lock().get(name).is_some_and(|it| it.strong_count() > 0);
    any.then(boot_files).into_iter().flatten().filter(move |it| !is_own(it)).filter_map(
        move |name| {
            let hex = |word: &str| u64::from_str_radix(word, 16).ok().filter(|&it| it != 0);
            let (id, key) = name.strip_prefix(PREFIX)?.split_once('-')?;
            let copy = open_boot_file(&name, false).ok()?;
            let text = text_of(&copy);
            let mut words = text.lines().take(1).flat_map(|it| it.split(' ')).skip(1).map(hex);
            let (file, name) = (words.next().flatten(), words.next().flatten());
            let owner = Owner { id: id.parse().ok()?, key: hex(key)?, file, name };
            (is_wanted(&owner) && copy.try_lock().is_ok()).then_some((owner, copy))
        },
    )
}

fn text_of(file: &File) -> String {
    let mut bytes = [0; 2 * LINE_LEN];
    let len = file.read_at(&mut bytes, 0).unwrap_or(0);
    String::from_utf8_lossy(&bytes[..len]).into()
}

fn word_in(file: &File, word: usize) -> Option<String> {
    text_of(file).lines().next()?.split(' ').nth(word).map(str::to_owned)
}

fn for_this_protocol(file: Option<&File>, line: Line) -> Line {
    let version = file.and_then(|it| word_in(it, 4));
    if version == Some(protocol()) { line } else { line.awaiting_upgrade() }
}

fn protocol() -> String {
    format!("{PROTOCOL_VERSION}.{CONTROL_VERSION}")
}

fn line_in(file: &File, boot: u128) -> Option<Line> {
    Line::parse(text_of(file).strip_prefix(&format!("{boot:032x} "))?.split_once('\n')?.1).ok()
}

impl Owner {
    fn of(peer: &PeerSettings) -> Self {
        Self {
            id: peer.config.id.0,
            key: hash(peer.config.key.public().to_string()),
            file: peer.file.as_ref().map(|it| hash(it.as_os_str().as_bytes())),
            name: Some(hash(&peer.name)),
        }
    }

    /// There is none if it cannot be opened.
    fn lock(
        &self,
        create: bool,
        lock: fn(&File) -> bool,
    ) -> Result<Option<Arc<Uninherited<File>>>, InUse> {
        let name = self.file_name();
        let mut file = OPEN.lock().get(&name).and_then(Weak::upgrade);
        // Whoever had the lock may have removed the file.
        while file.as_ref().is_none_or(|it| it.metadata().is_ok_and(|it| it.nlink() == 0)) {
            let Ok(new) = open_boot_file(&name, create).map(Uninherited::of) else {
                return Ok(None);
            };
            file = Some(lock(&new).then(|| Arc::new(new)).ok_or(InUse)?);
        }
        OPEN.lock().extend(file.as_ref().map(|it| (name, Arc::downgrade(it))));
        Ok(file)
    }

    fn file_name(&self) -> String {
        format!("{PREFIX}{}-{:016x}", self.id, self.key)
    }
}
