//! A network namespace for each test.

use std::path::PathBuf;
use std::process::Command;
use std::sync::LazyLock;
use std::{env, fs};

use nix::sched::{CloneFlags, unshare};

/// An environment variable that says: this process runs one test, in namespaces of its own.
pub const ALREADY_ISOLATED: &str = "HAWSER_TEST_IS_ISOLATED";

/// The namespace that the process started in. `None` if tests have to stay there.
static SHARED: LazyLock<Option<PathBuf>> = LazyLock::new(|| {
    let can_leave = env::var_os(ALREADY_ISOLATED).is_none() && raise_loopback("unshare --net");
    can_leave.then(current)
});

/// Moves the calling thread to a new network namespace that has only a loopback interface. The
/// sockets, threads and processes that it creates afterwards are there too, so call this first.
///
/// It does nothing if the thread has moved already, or if the process lacks `CAP_SYS_ADMIN`.
/// `/proc/net` shows the main thread's namespace: a test reads its own in `/proc/thread-self/net`.
pub fn isolate() {
    if *SHARED == Some(current()) {
        unshare(CloneFlags::CLONE_NEWNET).expect("the `unshare` command could do this");
        assert!(raise_loopback(""), "cannot bring up the loopback interface");
    }
}

fn current() -> PathBuf {
    fs::read_link("/proc/thread-self/ns/net").expect("/proc is mounted")
}

fn raise_loopback(prefix: &str) -> bool {
    let script = format!("PATH=$PATH:/usr/sbin:/sbin; {prefix} ip link set lo up");
    Command::new("sh").args(["-c", &script]).output().is_ok_and(|output| output.status.success())
}

#[cfg(test)]
mod tests {
    use std::thread;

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
        assert_eq!(own != other, SHARED.is_some());
        assert_eq!(thread::spawn(isolated).join().unwrap(), own);
    }
}
