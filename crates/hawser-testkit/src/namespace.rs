//! A network namespace for each test.

use std::net::UdpSocket;
use std::path::PathBuf;
use std::sync::LazyLock;
use std::{env, fs, thread};

use nix::libc;
use nix::sched::{CloneFlags, unshare};
use nix::sys::socket::{AddressFamily, SockFlag, SockProtocol, SockType, socket};

/// An environment variable that says: this process runs one test, in namespaces of its own.
pub const ALREADY_ISOLATED: &str = "HAWSER_TEST_IS_ISOLATED";

/// The namespace that the process started in. `None` if tests have to stay there.
static SHARED: LazyLock<Option<PathBuf>> = LazyLock::new(|| {
    let can_leave = env::var_os(ALREADY_ISOLATED).is_none() && is_permitted();
    can_leave.then(current)
});

/// Moves the calling thread to a new network namespace that has only a loopback interface. The
/// sockets, threads and processes that it creates afterwards are there too, so call this first.
///
/// It does nothing if the thread has moved already, or if the process lacks `CAP_SYS_ADMIN`.
/// `/proc/net` shows the main thread's namespace: a test reads its own in `/proc/thread-self/net`.
pub fn isolate() {
    if *SHARED == Some(current()) {
        unshare(CloneFlags::CLONE_NEWNET).expect("the trial succeeded");
        raise_loopback().expect("the trial succeeded");
    }
}

fn current() -> PathBuf {
    fs::read_link("/proc/thread-self/ns/net").expect("/proc is mounted")
}

/// Does what `ip link set lo up` does; see rtnetlink(7). It starts no child, because until its `exec`
/// a child would hold every other test's sockets, and those could not be closed and bound again.
fn raise_loopback() -> nix::Result<()> {
    const LOOPBACK_INDEX: u32 = 1;
    let up = libc::IFF_UP as u32;
    // `nlmsghdr`: length, type, flags, sequence number, port.
    let mut request = 32u32.to_ne_bytes().to_vec();
    request.extend([libc::RTM_SETLINK, libc::NLM_F_REQUEST as u16].map(u16::to_ne_bytes).concat());
    request.extend([0; 8]);
    // `ifinfomsg`: family and type, index, flags, which flags to change.
    request.extend([0, LOOPBACK_INDEX, up, up].map(u32::to_ne_bytes).concat());
    let (family, protocol) = (AddressFamily::Netlink, SockProtocol::NetlinkRoute);
    let netlink = socket(family, SockType::Raw, SockFlag::SOCK_CLOEXEC, protocol)?;
    // The kernel carries the request out before this returns.
    nix::unistd::write(netlink, &request).map(drop)
}

/// Whether this process may make a namespace and use it. Root in a container often may not.
fn is_permitted() -> bool {
    let trial = || {
        unshare(CloneFlags::CLONE_NEWNET).and_then(|()| raise_loopback()).is_ok()
            && UdpSocket::bind("[::1]:0").is_ok()
    };
    thread::spawn(trial).join().expect("the trial does not panic")
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    #[test]
    fn tests_get_different_namespaces_and_their_threads_stay_with_them() {
        let isolated = || {
            isolate();
            current()
        };
        let other_test = thread::spawn(move || {
            let own = isolated();
            // An open file keeps the namespace, so that its number is not used again.
            (own, fs::File::open("/proc/thread-self/ns/net").unwrap())
        });
        let (other, _kept) = other_test.join().unwrap();
        let own = isolated();
        let system_permits = Command::new("unshare").args(["--net", "true"]).output().unwrap();
        assert_eq!(own != other, system_permits.status.success());
        assert_eq!(thread::spawn(isolated).join().unwrap(), own);
    }
}
