//! `hawser survey listen`

use std::net::SocketAddr;
use std::process::ExitCode;

use anyhow::Context;
use hawser_daemon::{outln, secrets};
use hawser_io::{Inbox, Options, Poller, Socket};

use super::{MILLISECOND, Secret, clocks, socket_options};
use crate::Listener;

/// Answer surveys, one at a time, until interrupted
///
/// It answers only a prober that has the same secret.
#[derive(clap::Args)]
pub struct Args {
    /// The UDP addresses to listen at
    #[arg(value_name = "ADDRESS:PORT", default_value = "0.0.0.0:7400")]
    addresses: Vec<SocketAddr>,
    #[command(flatten)]
    secret: Secret,
}

pub fn run(Args { addresses, secret }: Args) -> anyhow::Result<ExitCode> {
    let mut listener = Listener::new(secret.key()?, secrets::random()?);
    let (mut poller, mut inbox, mut sockets) = (Poller::new()?, Inbox::new()?, Vec::new());
    for (token, address) in (0..).zip(addresses) {
        let socket = Socket::bind(address, &Options { destinations: true, ..socket_options() })
            .with_context(|| format!("cannot listen at {address}"))?;
        poller.add(&socket, token)?;
        outln!("listening at {}", socket.local_addr())?;
        sockets.push(socket);
    }
    let (mut serving, mut wake) = (false, None);
    loop {
        for &token in poller.wait(wake)? {
            sockets[token as usize].recv(&mut inbox).ok();
            for it in inbox.iter() {
                listener.handle(it.arrived_by, (token as usize, it.to), it.from, it.bytes);
            }
        }
        let (now, wall) = clocks();
        for ((socket, from), to, bytes) in listener.poll(now, wall) {
            sockets[socket].send_each_from([(from, to, &bytes[..])]);
        }
        match (serving, listener.prober()) {
            (false, Some(prober)) => outln!("a survey from {prober} has begun")?,
            (true, None) => outln!("the survey is over")?,
            _ => {}
        }
        serving = listener.prober().is_some();
        wake = serving.then_some(now + MILLISECOND / 2);
    }
}
