//! A numbered copy of each message on every path, as in SMPTE 2022-7. Its ends share a clock,
//! and it has no encryption and no report of losses.

use std::collections::BTreeMap;

use anyhow::Result;
use hawser_io::{Inbox, Options, Poller, Socket, now};
use hawser_sim::time::Nanos;

use crate::local;

fn listen(port: u16) -> Result<(Socket, Poller, Inbox)> {
    let (socket, poller) = (Socket::bind(local(port), &Options::default())?, Poller::new()?);
    poller.add(&socket, 0)?;
    Ok((socket, poller, Inbox::new()?))
}

/// Numbers and dates what comes to `port`, and sends it to each of `paths`.
pub fn split(port: u16, paths: &[u16]) -> Result<()> {
    let (mut socket, mut poller, mut inbox) = listen(port)?;
    let mut numbers = 0_u32..;
    loop {
        poller.wait(None)?;
        socket.recv(&mut inbox)?;
        let numbered = inbox.iter().zip(&mut numbers);
        let copies = Vec::from_iter(numbered.map(|(it, number)| {
            [&number.to_be_bytes()[..], &it.arrived.to_be_bytes(), it.bytes].concat()
        }));
        for &path in paths {
            socket.send(copies.iter().map(|copy| (local(path), &copy[..])));
        }
    }
}

/// Sends the first copy of each message to `exit`, in order. A message waits for those before it
/// until its age is `wait`.
pub fn merge(port: u16, exit: u16, wait: Nanos) -> Result<()> {
    let (mut socket, mut poller, mut inbox) = listen(port)?;
    let (mut next, mut waiting) = (0, BTreeMap::<u32, (Nanos, Vec<u8>)>::new());
    loop {
        poller.wait(waiting.first_key_value().map(|(_, (until, _))| *until))?;
        socket.recv(&mut inbox)?;
        for datagram in inbox.iter() {
            let Some((number, rest)) = datagram.bytes.split_first_chunk() else { continue };
            let Some((sent, message)) = rest.split_first_chunk() else { continue };
            let (number, sent) = (u32::from_be_bytes(*number), Nanos::from_be_bytes(*sent));
            if number >= next {
                waiting.entry(number).or_insert_with(|| (sent + wait, message.into()));
            }
        }
        let (now, mut ready) = (now(), Vec::new());
        while let Some(first) = waiting.first_entry()
            && (*first.key() == next || first.get().0 <= now)
        {
            next = first.key() + 1;
            ready.push(first.remove().1);
        }
        socket.send(ready.iter().map(|message| (local(exit), &message[..])));
    }
}
