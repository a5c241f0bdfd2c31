//! The sockets of a desk that are older than its present control.
//!
//! A request that is repeated looks like a new one, and the tunnel may never have seen its first try. But the kernel knows
//! its sockets. So each serves only the control under which it was opened.

use std::collections::HashMap;

use hawser_io::{HostSocket, ends_before_nat};
use hawser_proto::Time;
use nix::net::if_::if_nametoindex;

use super::super::flows::LINGER;
use super::super::segment::Segment;

#[derive(Default)]
pub(super) struct Sockets {
    /// The index of the tunnel's device.
    device: u32,
    /// The UDP ports that were open at the last change. There are none if the kernel does not tell.
    old: Option<HashMap<u16, Old>>,
    /// The ports that a NAT has given to sockets which this host cannot see, as in a container. Each has when it last
    /// sent, and whether it has done so before the last change.
    unseen: HashMap<u16, (Time, bool)>,
}

enum Old {
    /// The cookies of its sockets.
    Open(Vec<u32>),
    /// They had all been closed by then.
    Closed(Time),
}

#[derive(PartialEq)]
pub(super) enum Age {
    New,
    Old,
    /// An old socket has been closed, and it may have sent this just before.
    InDoubt,
}

/// The cookie of each UDP socket that is open, with its port.
pub(super) type Open = Option<Vec<(u16, u32)>>;

impl Sockets {
    pub fn new(device: &str) -> Self {
        Self { device: if_nametoindex(device).unwrap_or(0), ..Self::default() }
    }

    pub fn open_now() -> Open {
        Some(HostSocket::all_with_ports().ok()?.into_iter().map(|it| (it.0, it.1.cookie)).collect())
    }

    /// The age of the socket whose SYN this is, if no earlier one has been seen under this control.
    pub fn age_of_call(&self, syn: &Segment<'_>) -> Age {
        if hawser_io::is_retransmitting(self.device, syn.ends) { Age::Old } else { Age::New }
    }

    /// Control begins. All that was sent before these were `open` must have been [followed](Self::follow).
    pub fn begin(&mut self, open: Open) {
        let mut old = HashMap::<_, Vec<_>>::new();
        for &(port, cookie) in open.iter().flatten() {
            old.entry(port).or_default().push(cookie);
        }
        self.old = open.map(|_| old.into_iter().map(|it| (it.0, Old::Open(it.1))).collect());
        self.unseen.values_mut().for_each(|it| it.1 = true);
    }

    /// Takes a datagram that this host has sent after `sent_at`, with control or without. Returns the age of its socket.
    pub fn follow(&mut self, datagram: &Segment<'_>, sent_at: Time) -> Age {
        let [source, destination] = datagram.ends;
        let port = source.port();
        if self.old.is_none() || !datagram.is_unforwarded() {
            let (last_at, is_old) = self.unseen.entry(port).or_default();
            *is_old &= sent_at - *last_at < LINGER;
            // Another hop limit only suggests a NAT. So the kernel is asked before that costs a socket its answers.
            if !(*is_old && self.old.is_some() && is_of_this_host(datagram)) {
                *last_at = sent_at;
                if *is_old {
                    return Age::Old;
                }
            }
        }
        let Some(old) = self.old.as_mut().and_then(|it| it.get_mut(&port)) else { return Age::New };
        if let Old::Open(cookies) = old {
            let is_old = |it: HostSocket| cookies.contains(&it.cookie);
            // The first question is quick, but names only one of the sockets that share a port.
            if HostSocket::receiving(destination, source).is_ok_and(is_old)
                || HostSocket::all_at(port).map_or(true, |all| all.into_iter().any(is_old))
            {
                return Age::Old;
            }
            *old = Old::Closed(hawser::now());
        }
        if matches!(*old, Old::Closed(at) if at <= sent_at) { Age::New } else { Age::InDoubt }
    }
}

/// Whether this host has a socket with the datagram's addresses, and its NAT has not given those to another.
fn is_of_this_host(&Segment { ends: ends @ [source, destination], .. }: &Segment<'_>) -> bool {
    HostSocket::receiving(destination, source).is_ok()
        && ends_before_nat(ends).is_ok_and(|before| before == ends)
}
