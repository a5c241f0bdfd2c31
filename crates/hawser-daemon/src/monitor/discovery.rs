//! Finding this machine's processes, by the names of their Unix sockets.
//!
//! Any user can listen under any number of such names, and never answer. To ask one takes a thread and a
//! descriptor. So the kernel is asked for each name's owner first.

use std::collections::{BTreeSet, HashMap};
use std::path::{Path, PathBuf};
use std::{fs, io};

use nix::unistd::{User, geteuid};

use super::server::{SOCKET_PREFIX, THREAD_PREFIX};

/// The user of the package's units.
const SERVICE_USER: &str = "hawser";
/// The most sockets that are asked, of all the users who are not [believed](believed_users).
const MOST_STRANGERS: usize = 64;

/// A socket with a name like those of Hawser's processes.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Found {
    /// What its name claims.
    pub pid: u32,
    pub name: String,
    /// There is none if the kernel does not tell.
    user: Option<u32>,
}

/// Root, the caller and the package's user.
pub(super) fn believed_users() -> Vec<u32> {
    let service = User::from_name(SERVICE_USER).ok().flatten().map(|it| it.uid.as_raw());
    [0, geteuid().as_raw()].into_iter().chain(service).collect()
}

/// The sockets of believed users, and some of the others'. Those are taken from each user in turn.
pub(super) fn with_some_strangers() -> io::Result<BTreeSet<Found>> {
    let (believed, mut taken) = (believed_users(), HashMap::<_, usize>::new());
    let (mut found, strangers): (BTreeSet<_>, _) =
        all()?.into_iter().partition(|it| it.may_belong_to(&believed));
    let mut strangers = Vec::from_iter(
        strangers
            .into_iter()
            .map(|it| (*taken.entry(it.user).and_modify(|count| *count += 1).or_default(), it)),
    );
    strangers.sort_unstable();
    found.extend(strangers.into_iter().take(MOST_STRANGERS).map(|(_, it)| it));
    Ok(found)
}

/// The sockets of believed users. If a process is `named`, only those that claim to be it, and its user is believed too.
pub(super) fn without_strangers(named: Option<u32>) -> io::Result<BTreeSet<Found>> {
    let (mut users, mut found) = (believed_users(), all()?);
    users.extend(named.and_then(user_of));
    found.retain(|it| named.is_none_or(|pid| pid == it.pid) && it.may_belong_to(&users));
    Ok(found)
}

fn all() -> io::Result<BTreeSet<Found>> {
    let listeners =
        hawser_io::unix_listeners(&announced_inodes()).or_else(|_| names_without_users())?;
    let parse = |(name, user)| {
        let name = String::from_utf8(name).ok()?;
        let pid = name.strip_prefix(SOCKET_PREFIX)?.split_once('-')?.0.parse().ok()?;
        Some(Found { pid, name, user })
    };
    Ok(listeners.into_iter().filter_map(parse).collect())
}

/// The sockets that the processes of this program name in their threads: at most one each.
fn announced_inodes() -> Vec<u32> {
    let entries =
        |path: &Path| fs::read_dir(path).into_iter().flatten().flatten().map(|it| it.path());
    let name_of = |path: &Path| fs::read_to_string(path.join("comm")).unwrap_or_default();
    let inode_of =
        |thread: PathBuf| name_of(&thread).strip_prefix(THREAD_PREFIX)?.trim_end().parse().ok();
    let network_of = |path: &Path| fs::read_link(path.join("ns/net")).ok();
    let own_network = network_of(Path::new("/proc/thread-self"));
    entries(Path::new("/proc"))
        .filter(|it| name_of(it).starts_with("hawser"))
        .filter(|it| network_of(it).is_none_or(|it| Some(it) == own_network))
        .filter_map(|it| entries(&it.join("task")).find_map(inode_of))
        .collect()
}

/// For a kernel that cannot list the owners. A socket is here again for each connection to it.
fn names_without_users() -> io::Result<Vec<(Vec<u8>, Option<u32>)>> {
    let table = fs::read("/proc/thread-self/net/unix")?;
    let name = |line: &str| Some((line.rsplit_once(" @")?.1.into(), None));
    Ok(String::from_utf8_lossy(&table).lines().filter_map(name).collect())
}

/// The user who owns the sockets that a process opens: the last of its four user ids.
fn user_of(pid: u32) -> Option<u32> {
    let status = fs::read(format!("/proc/{pid}/status")).ok()?;
    let status = String::from_utf8_lossy(&status);
    status.lines().find(|line| line.starts_with("Uid:"))?.split_whitespace().last()?.parse().ok()
}

impl Found {
    fn may_belong_to(&self, users: &[u32]) -> bool {
        self.user.is_none_or(|user| users.contains(&user))
    }
}
