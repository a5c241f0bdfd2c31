//! The sockets towards a server, whose ports are not used again while a reply may still come.
//!
//! The kernel gives a closed socket's port to any new one. A late reply for the old flow would then reach
//! the new flow's client.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::{Mutex, MutexGuard, PoisonError};

use hawser::now;
use hawser_io::{Options, Socket};
use hawser_proto::{Time, TimeDelta};

/// How long a port stays unused after its socket has closed.
const QUARANTINE: TimeDelta = TimeDelta::from_secs(120);
/// The kernel chooses ports at random. If so many in a row are in quarantine, nearly all are.
const ATTEMPTS: usize = 32;

/// When each port was last closed. All the entries of a process share this, since they may have one server.
static CLOSED_AT: Mutex<BTreeMap<u16, Time>> = Mutex::new(BTreeMap::new());

fn closed_at() -> MutexGuard<'static, BTreeMap<u16, Time>> {
    CLOSED_AT.lock().unwrap_or_else(PoisonError::into_inner)
}

pub(super) struct FlowSocket(pub Socket);

impl FlowSocket {
    pub fn bind(address: SocketAddr, options: &Options) -> io::Result<Self> {
        for _ in 0..ATTEMPTS {
            let socket = Socket::bind(address, options)?;
            if closed_at()
                .get(&socket.local_addr().port())
                .is_none_or(|&at| now() - at >= QUARANTINE)
            {
                return Ok(Self(socket));
            }
        }
        Err(io::ErrorKind::AddrInUse.into())
    }
}

impl Drop for FlowSocket {
    fn drop(&mut self) {
        closed_at().insert(self.0.local_addr().port(), now());
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn no_port_is_used_again_soon() {
        let bind = |_| FlowSocket::bind(([127, 0, 0, 1], 0).into(), &Options::default()).unwrap();
        let ports =
            HashSet::<u16>::from_iter((0..2_000).map(bind).map(|it| it.0.local_addr().port()));
        assert_eq!(ports.len(), 2_000);
    }
}
