//! The honest neighbour's application: it sends numbered messages, and times their delivery.

use std::net::SocketAddr;
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use hawser_io::{Inbox, Options, Socket, now};
use hawser_sim::time::{MILLI, Nanos, SECOND};
use serde::Serialize;

/// The mean interval between messages.
const INTERVAL: Nanos = MILLI;
const MESSAGE_LEN: usize = 1_200;
const DEADLINE: Nanos = 60 * MILLI;
const CONNECT_WITHIN: Nanos = 30 * SECOND;

/// What became of the messages of one phase.
#[derive(Clone, Debug, Serialize)]
pub struct Delivery {
    /// Messages sent.
    pub sent: usize,
    /// Those that did not arrive within 60 ms.
    pub missed: usize,
    /// Arrivals that were corrupt, repeated or out of order.
    pub wrong: usize,
    /// The median latency of those that arrived.
    pub p50_ms: f64,
    /// Their 99th percentile.
    pub p99_ms: f64,
    /// Their maximum.
    pub max_ms: f64,
}

pub struct Probe {
    /// It is bound where the receiver delivers.
    socket: Socket,
    ingress: SocketAddr,
    inbox: Inbox,
    last_arrived: Nanos,
}

impl Probe {
    pub fn new(ingress: SocketAddr, egress: SocketAddr) -> Result<Self> {
        let socket = Socket::bind(egress, &Options::default())?;
        Ok(Self { socket, ingress, inbox: Inbox::new()?, last_arrived: 0 })
    }

    /// Waits until the stream delivers.
    pub fn connect(&mut self) -> Result<()> {
        let give_up = now() + CONNECT_WITHIN;
        while let Delivery { sent, missed, .. } = self.measure(100 * MILLI)?
            && missed == sent
        {
            ensure!(now() < give_up, "the honest stream does not deliver");
        }
        Ok(())
    }

    /// Sends for `duration`, and waits one deadline more.
    pub fn measure(&mut self, duration: Nanos) -> Result<Delivery> {
        let (start, mut sent, mut wrong, mut latencies) = (now(), 0, 0, Vec::new());
        while now() < start + duration + DEADLINE {
            if now() < start + duration {
                self.socket.send([(self.ingress, &message(now())[..])]);
                sent += 1;
            }
            // Uneven intervals, so that the messages cannot fall between an attacker's bursts.
            thread::sleep(Duration::from_nanos(fastrand::u64(INTERVAL / 2..INTERVAL * 3 / 2)));
            self.socket.recv(&mut self.inbox)?;
            for datagram in self.inbox.iter() {
                let sent_at =
                    datagram.bytes.first_chunk().map_or(0, |it| Nanos::from_be_bytes(*it));
                if datagram.bytes != message(sent_at) || sent_at <= self.last_arrived {
                    wrong += 1;
                } else if sent_at >= start {
                    latencies.push(datagram.arrived_by.saturating_sub(sent_at));
                }
                self.last_arrived = sent_at;
            }
        }
        latencies.sort_unstable();
        let quantile = |share: f64| {
            let index = (latencies.len().saturating_sub(1) as f64 * share) as usize;
            latencies.get(index).map_or(f64::NAN, |&latency| latency as f64 / MILLI as f64)
        };
        let on_time = latencies.partition_point(|&latency| latency <= DEADLINE);
        let (p50_ms, p99_ms, max_ms) = (quantile(0.5), quantile(0.99), quantile(1.0));
        Ok(Delivery { sent, missed: sent.saturating_sub(on_time), wrong, p50_ms, p99_ms, max_ms })
    }
}

/// A message that consists of its send time, repeated.
pub fn message(sent_at: Nanos) -> Vec<u8> {
    sent_at.to_be_bytes().repeat(MESSAGE_LEN / size_of::<Nanos>())
}
