//! Notifications to the service manager, as in `sd_notify(3)`. None waits for it, since it may stall.

use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::sync::{Arc, OnceLock};

use sd_notify::NotifyState;

use crate::spool::Spool;

/// Each notification outdates those before it. But the manager must see a reload begin, and then end.
const MOST_WAITING: usize = 16;

static WAITING: OnceLock<Arc<Spool>> = OnceLock::new();

/// Does nothing unless a manager listens.
pub(super) fn connect() -> io::Result<()> {
    let Some(address) = address() else { return Ok(()) };
    let spool = Spool::start("notifier", MOST_WAITING, move |text, _| {
        let send = || UnixDatagram::unbound()?.send_to_addr(text.as_bytes(), &address);
        // If the manager misses something, its own time-outs handle that.
        while send().is_err_and(|it| it.kind() == io::ErrorKind::Interrupted) {}
    })?;
    WAITING.get_or_init(|| spool);
    Ok(())
}

/// The manager gets these in order, once it reads again.
pub(super) fn notify(states: &[NotifyState<'_>]) {
    WAITING.get().inspect(|it| it.push(text(states)));
}

/// A ping that does not fit is dropped, since it speaks only for this moment.
pub(super) fn ping() {
    let Some((address, socket)) = address().zip(UnixDatagram::unbound().ok()) else { return };
    if socket.set_nonblocking(true).is_ok() {
        socket.send_to_addr(text(&[NotifyState::Watchdog]).as_bytes(), &address).ok();
    }
}

/// Call it before the process ends.
pub(super) fn flush() {
    WAITING.get().inspect(|it| it.flush());
}

/// `sd_notify::notify` takes an abstract name for a path.
fn address() -> Option<SocketAddr> {
    let name = std::env::var_os("NOTIFY_SOCKET")?;
    match name.as_encoded_bytes() {
        [b'@', name @ ..] => SocketAddr::from_abstract_name(name).ok(),
        _ => SocketAddr::from_pathname(name).ok(),
    }
}

fn text(states: &[NotifyState<'_>]) -> String {
    states.iter().map(|state| format!("{state}\n")).collect()
}
