//! The baseline for a relay: a loop that receives a packet and sends it, and does nothing else.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use hawser_io::{Inbox, Socket, now};
use nix::time::ClockId;
use rustix::net::sockopt::set_socket_recv_buffer_size;

use super::plan::{SYMBOL_LEN, destination};
use hawser_sim::time::{MILLI, Nanos};

/// Enough sending threads that the forwarder never sleeps, which would add to its measured cost.
const FEEDERS: usize = 3;
/// Packets in flight for each sending thread. There are few enough that no socket overflows.
const IN_FLIGHT: usize = 256;
/// After this much silence, the packets in flight count as lost.
const LOSS_TIMEOUT: Nanos = 20 * MILLI;
const WARM_UP: Nanos = 100 * MILLI;
const LENGTH: Nanos = 900 * MILLI;

/// The user and kernel time for each packet, in nanoseconds, with a destination for each stream.
pub fn forwarding_cost(streams: usize) -> Result<f64> {
    let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
    set_socket_recv_buffer_size(&socket, 4 << 20)?;
    socket.set_read_timeout(Some(Duration::from_secs(10)))?;
    let (address, done) = (socket.local_addr()?, AtomicBool::new(false));
    thread::scope(|scope| {
        let feeders = [(); FEEDERS].map(|()| scope.spawn(|| feed(address, streams as u32, &done)));
        let cost = forward(&socket, WARM_UP).and_then(|_| forward(&socket, LENGTH));
        done.store(true, Relaxed);
        feeders.into_iter().try_for_each(|feeder| feeder.join().expect("it does not panic"))?;
        cost
    })
}

fn forward(socket: &UdpSocket, length: Nanos) -> Result<f64> {
    const BETWEEN_LOOKS: u32 = 256;
    let cpu = || ClockId::CLOCK_THREAD_CPUTIME_ID.now().map(Duration::from);
    let (end, before, mut packets, mut packet) = (now() + length, cpu()?, 0, [0; SYMBOL_LEN]);
    while packets == 0 || now() < end {
        for _ in 0..BETWEEN_LOOKS {
            let (len, from) = socket.recv_from(&mut packet)?;
            let stream = u32::from_be_bytes([packet[0], packet[1], packet[2], packet[3]]);
            socket.send_to(&packet[..len], (destination(stream), from.port()))?;
        }
        packets += BETWEEN_LOOKS;
    }
    Ok((cpu()? - before).as_nanos() as f64 / f64::from(packets))
}

fn feed(forwarder: SocketAddr, streams: u32, done: &AtomicBool) -> Result<()> {
    let mut socket = Socket::bind((Ipv4Addr::UNSPECIFIED, 0).into(), &Default::default())?;
    let (mut inbox, mut packet) = (Inbox::new()?, [0; SYMBOL_LEN]);
    let (mut in_flight, mut heard) = (0, now());
    while !done.load(Relaxed) {
        for _ in in_flight..IN_FLIGHT {
            packet[..4].copy_from_slice(&fastrand::u32(..streams).to_be_bytes());
            socket.send([(forwarder, &packet[..])]);
        }
        socket.recv(&mut inbox)?;
        in_flight = IN_FLIGHT - inbox.iter().count();
        if in_flight < IN_FLIGHT {
            heard = now();
        } else if now() - heard > LOSS_TIMEOUT {
            (in_flight, heard) = (0, now());
        }
        if inbox.is_drained() {
            thread::sleep(Duration::from_micros(20));
        }
    }
    Ok(())
}
