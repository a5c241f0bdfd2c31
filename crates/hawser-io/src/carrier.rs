//! Whether the interface that leads to a group has a carrier. Without one, a send succeeds and nothing leaves.

use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::AsRawFd;

use crate::question::Question;
use crate::{HostNetwork, Socket, clock, sys};

/// The route is looked up again this often, in nanoseconds.
const REFRESH_EVERY: u64 = 2_000_000_000;

/// Follows the way to one multicast or broadcast address.
#[derive(Default)]
pub struct Carrier {
    interface: Option<String>,
    question: Question<Option<String>>,
    ask_at: u64,
}

impl Carrier {
    /// Whether the interface is known to have none. The kernel shows that up to a second late. With no `index`, the routes
    /// choose it.
    pub fn is_missing(&mut self, socket: &Socket, group: SocketAddr, index: Option<u32>) -> bool {
        if let Some(answer) = self.question.take_answer() {
            self.interface = answer;
        }
        if !self.question.is_open() && clock::quick_now() >= self.ask_at {
            self.ask_at = clock::quick_now() + REFRESH_EVERY;
            self.question.ask(move || interface_to(group, index));
        }
        let Some(Ok(mut request)) = self.interface.as_deref().map(sys::interface_request) else {
            return false;
        };
        // SAFETY: this request reads and writes one `ifreq`, and sets its flags. It waits for no lock.
        unsafe {
            libc::ioctl(socket.inner.as_raw_fd(), libc::SIOCGIFFLAGS as _, &mut request) == 0
                && libc::c_int::from(request.ifr_ifru.ifru_flags) & libc::IFF_RUNNING == 0
        }
    }
}

fn interface_to(group: SocketAddr, index: Option<u32>) -> Option<String> {
    if let Some(index) = index {
        return nix::net::if_::if_indextoname(index).ok()?.into_string().ok();
    }
    let any = (Ipv4Addr::UNSPECIFIED, 0).into();
    HostNetwork::read().ok()?.uplink(None, any, None, Some(group)).interface
}
