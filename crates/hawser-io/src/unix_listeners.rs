//! Who listens under which abstract Unix name. See sock_diag(7).
//!
//! `/proc/net/unix` has no owners. It also prints a name as it is, so a name with a newline can forge its lines.

use std::collections::BTreeSet;
use std::io;

use crate::netlink::{Body, Netlink, SOCK_DIAG_BY_FAMILY, u32_at};

const TCP_LISTEN: u32 = 10;
const UDIAG_SHOW_NAME: u32 = 0x01;
const UDIAG_SHOW_UID: u32 = 0x40;
const NO_COOKIE: u32 = u32::MAX;
const UNIX_DIAG_NAME: u16 = 0;
const UNIX_DIAG_UID: u16 = 7;
/// The size of `unix_diag_msg`.
const FIXED_PART: usize = 16;

/// The abstract name and the user of each listening stream socket in this network namespace. It needs no
/// privilege, but a kernel with `CONFIG_UNIX_DIAG`. Before Linux 5.3 there is no user.
///
/// A long list comes in parts, and the kernel skips a socket if one before it closes between two of them. Another
/// user can cause that, so each of the `known_inodes` is also asked for by itself.
pub fn unix_listeners(known_inodes: &[u32]) -> io::Result<Vec<(Vec<u8>, Option<u32>)>> {
    // `unix_diag_req`: the family, the states, an inode, what to show, and a cookie.
    let request = |inode| {
        let words =
            [1 << TCP_LISTEN, inode, UDIAG_SHOW_NAME | UDIAG_SHOW_UID, NO_COOKIE, NO_COOKIE];
        Body(
            [[libc::AF_UNIX as u8, 0, 0, 0].as_slice(), &words.map(u32::to_ne_bytes).concat()]
                .concat(),
        )
    };
    let mut listeners = BTreeSet::new();
    let mut visit = |socket: Body<&[u8]>| {
        // A socket of another type can have the same name.
        let is_stream = socket.0.get(1) == Some(&(libc::SOCK_STREAM as u8));
        let attribute = |wanted| socket.attribute_after(FIXED_PART, wanted);
        if is_stream && let Some([0, name @ ..]) = attribute(UNIX_DIAG_NAME) {
            listeners
                .insert((name.to_vec(), attribute(UNIX_DIAG_UID).and_then(|it| u32_at(it, 0))));
        }
    };
    let mut netlink = Netlink::open_for(libc::NETLINK_SOCK_DIAG)?;
    netlink.ask(SOCK_DIAG_BY_FAMILY, libc::NLM_F_DUMP, &request(0), &mut visit)?;
    for &inode in known_inodes {
        // It may have closed, or be in another namespace.
        netlink.ask(SOCK_DIAG_BY_FAMILY, 0, &request(inode), &mut visit).ok();
    }
    Ok(Vec::from_iter(listeners))
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsRawFd;
    use std::os::linux::net::SocketAddrExt;
    use std::os::unix::fs::MetadataExt;
    use std::os::unix::net::{SocketAddr, UnixListener};
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
    use std::thread;

    use super::*;

    #[test]
    fn a_name_is_listed_while_others_beside_it_come_and_go() {
        // The kernel's hash is a sum of 16-bit words, so all these names are in one bucket of its table.
        let own = format!("{:090}", std::process::id());
        let name = |a: u8, b: u8| [&[a, b, 255 - a, 255 - b], own.as_bytes()].concat();
        let listen = |a, b| UnixListener::bind_addr(&SocketAddr::from_abstract_name(name(a, b))?);
        let (listener, is_done) = (listen(0, 0).unwrap(), AtomicBool::new(false));
        let inode = std::fs::metadata(format!("/proc/self/fd/{}", listener.as_raw_fd()))
            .unwrap()
            .ino() as u32;
        let is_listed = || {
            unix_listeners(&[inode]).ok().is_none_or(|all| all.iter().any(|it| it.0 == name(0, 0)))
        };
        let missed = thread::scope(|scope| {
            for b in 1..=2 {
                let (listen, is_done) = (&listen, &is_done);
                scope.spawn(move || {
                    while !is_done.load(Relaxed) {
                        drop(Vec::from_iter((0..30).map(|a| listen(a, b))));
                    }
                });
            }
            let missed = (0..500).filter(|_| !is_listed()).count();
            is_done.store(true, Relaxed);
            missed
        });
        assert_eq!(missed, 0);
    }
}
