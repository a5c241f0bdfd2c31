//! Who listens under which abstract Unix name. See sock_diag(7).
//!
//! `/proc/net/unix` has no owners. It also prints a name as it is, so a name with a newline can forge its lines.

use std::io;

use crate::netlink::{Body, Netlink, u32_at};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const TCP_LISTEN: u32 = 10;
const UDIAG_SHOW_NAME: u32 = 0x01;
const UDIAG_SHOW_UID: u32 = 0x40;
const UNIX_DIAG_NAME: u16 = 0;
const UNIX_DIAG_UID: u16 = 7;
/// The size of `unix_diag_msg`.
const FIXED_PART: usize = 16;

/// The abstract name and the user of each listening stream socket in this network namespace. It needs no
/// privilege, but a kernel with `CONFIG_UNIX_DIAG`. Before Linux 5.3 there is no user.
pub fn unix_listeners() -> io::Result<Vec<(Vec<u8>, Option<u32>)>> {
    // `unix_diag_req`: the family, the states, an inode, what to show, and a cookie.
    let mut request = Body(vec![libc::AF_UNIX as u8, 0, 0, 0]);
    let words = [1 << TCP_LISTEN, 0, UDIAG_SHOW_NAME | UDIAG_SHOW_UID, 0, 0];
    request.0.extend(words.map(u32::to_ne_bytes).concat());
    let mut listeners = Vec::new();
    let visit = |socket: Body<&[u8]>| {
        // A socket of another type can have the same name.
        let is_stream = socket.0.get(1) == Some(&(libc::SOCK_STREAM as u8));
        let attribute = |wanted| socket.attribute_after(FIXED_PART, wanted);
        if is_stream && let Some([0, name @ ..]) = attribute(UNIX_DIAG_NAME) {
            listeners.push((name.to_vec(), attribute(UNIX_DIAG_UID).and_then(|it| u32_at(it, 0))));
        }
    };
    Netlink::open_for(libc::NETLINK_SOCK_DIAG)?.ask(
        SOCK_DIAG_BY_FAMILY,
        libc::NLM_F_DUMP,
        &request,
        visit,
    )?;
    Ok(listeners)
}
