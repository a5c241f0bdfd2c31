//! A radio's bottleneck: queues that are served once a millisecond, at a capacity that may change.
//!
//! Several streams and bulk TCP flows can share one. Each has its own queue and an equal share, as
//! under a cell's scheduler, or all use one FIFO queue, as at a microwave modem.

use std::collections::VecDeque;
use std::ops::Range;

use super::tcp::{Cubic, SEGMENT_BYTES};
use crate::scenario::{BYTES_PER_MBIT_MS, Playback, Scenario};
use crate::time::{self, MILLI, Nanos};

/// Allowance for rounding errors in sums of fractional bytes.
const ROUNDING_BYTES: f64 = 1e-3;

/// One bottleneck. `T` is what a stream queues. Times count from the scenario's start.
///
/// It is served only when asked, and then catches up. A *tick* is a whole millisecond, and serves
/// what arrived before it.
#[derive(Debug)]
pub(super) struct Bottleneck<T> {
    playback: Playback,
    /// The last tick that was served.
    tick: u64,
    /// Packets for later ticks, in order of arrival.
    arrivals: VecDeque<Packet<T>>,
    /// One for each stream and then one for each TCP flow, or a single one.
    queues: Vec<Fifo<T>>,
    /// The indices of `queues`, shortest queue first.
    service_order: Vec<usize>,
    queue_bytes: usize,
    discard_after: Nanos,
    flows: Flows<T>,
    /// The times that `capacity_bytes` and `tcp_bytes` cover.
    measured: Range<Nanos>,
    capacity_bytes: f64,
    tcp_bytes: f64,
}

/// How a stream's packet left the bottleneck.
#[derive(Debug)]
pub(super) struct Outcome<T> {
    pub(super) item: T,
    /// When it was sent, or `None` if it was dropped.
    pub(super) departure: Option<Nanos>,
}

#[derive(Debug)]
struct Packet<T> {
    arrived: Nanos,
    /// Its size, with headers.
    bytes: usize,
    owner: Owner<T>,
}

#[derive(Debug)]
enum Owner<T> {
    Stream { sharer: usize, item: T },
    Tcp { flow: usize },
}

#[derive(Debug)]
struct Fifo<T> {
    packets: VecDeque<Packet<T>>,
    bytes: usize,
    /// The part of the first packet that has been sent.
    sent_bytes: f64,
}

/// The owners of the packets.
#[derive(Debug)]
struct Flows<T> {
    /// The outcomes that each stream has not taken yet.
    streams: Vec<VecDeque<Outcome<T>>>,
    tcp: Vec<Cubic>,
}

impl<T> Bottleneck<T> {
    /// The bottleneck that `stream` uses on `path`, if that has a radio with `mean_mbit`.
    pub(super) fn new(scenario: &Scenario, stream: usize, path: usize) -> Option<Self> {
        let radio = scenario.paths[path].radio.as_ref()?;
        let (mean_mbit, sharers) = (radio.mean_mbit?, scenario.sharers(stream, path).len());
        let (queues, queue_mbit) = match radio.fifo {
            true => (1, mean_mbit),
            false => (sharers + radio.tcp, scenario.paths[path].rate_mbit),
        };
        let empty = |_| Fifo { packets: VecDeque::new(), bytes: 0, sent_bytes: 0.0 };
        Some(Self {
            playback: Playback::new(scenario, stream, path)?,
            tick: 0,
            arrivals: VecDeque::new(),
            queues: (0..queues).map(empty).collect(),
            service_order: (0..queues).collect(),
            queue_bytes: (queue_mbit * BYTES_PER_MBIT_MS * radio.buffer_ms()) as usize,
            discard_after: radio.discard_ms.map_or(Nanos::MAX, time::millis),
            flows: Flows {
                streams: (0..sharers).map(|_| VecDeque::new()).collect(),
                tcp: (0..radio.tcp).map(|_| Cubic::new()).collect(),
            },
            measured: scenario.measured_from()..scenario.traffic_end(),
            capacity_bytes: 0.0,
            tcp_bytes: 0.0,
        })
    }

    /// Takes a stream's packet of `bytes`. If its tick has been served, it waits for the next one.
    pub(super) fn offer(&mut self, arrived: Nanos, sharer: usize, bytes: usize, item: T) {
        self.insert(Packet { arrived, bytes, owner: Owner::Stream { sharer, item } });
    }

    /// Serves every tick up to `time`.
    pub(super) fn serve_until(&mut self, time: Nanos) {
        while self.tick < time / MILLI {
            self.tick += 1;
            let now = self.tick * MILLI;
            self.send_tcp(now);
            self.enqueue(now);
            self.discard(now);
            self.transmit(now, self.playback.bytes(self.tick).unwrap_or(0.0));
        }
    }

    /// The next outcome for one stream.
    pub(super) fn pop(&mut self, sharer: usize) -> Option<Outcome<T>> {
        self.flows.streams[sharer].pop_front()
    }

    /// The share of the capacity that the TCP flows get in the whole run, if there are any.
    pub(super) fn tcp_share(&mut self) -> Option<f64> {
        (!self.flows.tcp.is_empty()).then(|| {
            self.serve_until(self.measured.end);
            self.tcp_bytes / self.capacity_bytes.max(1.0)
        })
    }

    fn insert(&mut self, packet: Packet<T>) {
        let index = self.arrivals.partition_point(|other| other.arrived <= packet.arrived);
        self.arrivals.insert(index, packet);
    }

    /// Segments are spread over the past millisecond, so that no flow is always last in the queue.
    fn send_tcp(&mut self, now: Nanos) {
        for flow in 0..self.flows.tcp.len() {
            let count = self.flows.tcp[flow].poll_transmit(now);
            for segment in 0..count {
                let arrived = now - MILLI + (2 * segment + 1) * MILLI / (2 * count);
                self.insert(Packet { arrived, bytes: SEGMENT_BYTES, owner: Owner::Tcp { flow } });
            }
        }
    }

    /// Drop-tail. An empty queue takes a packet of any size.
    fn enqueue(&mut self, now: Nanos) {
        while let Some(packet) = self.arrivals.pop_front_if(|packet| packet.arrived < now) {
            let index = match packet.owner {
                _ if self.queues.len() == 1 => 0,
                Owner::Stream { sharer, .. } => sharer,
                Owner::Tcp { flow } => self.flows.streams.len() + flow,
            };
            let queue = &mut self.queues[index];
            if queue.bytes > 0 && queue.bytes + packet.bytes > self.queue_bytes {
                self.flows.notify(now, packet, false);
            } else {
                queue.bytes += packet.bytes;
                queue.packets.push_back(packet);
            }
        }
    }

    fn discard(&mut self, now: Nanos) {
        let too_old = |packet: &Packet<T>| now - packet.arrived > self.discard_after;
        for queue in &mut self.queues {
            while let Some(packet) = queue.pop_if(too_old) {
                queue.sent_bytes = 0.0;
                self.flows.notify(now, packet, false);
            }
        }
    }

    /// Shares `capacity` bytes max-min fairly: what a short queue leaves goes to the longer ones.
    fn transmit(&mut self, now: Nanos, capacity: f64) {
        let Self { queues, service_order, .. } = self;
        service_order.sort_by(|&a, &b| queues[a].backlog().total_cmp(&queues[b].backlog()));
        let (mut unused, mut tcp_bytes) = (capacity, 0);
        for (served, &index) in service_order.iter().enumerate() {
            let queue = &mut queues[index];
            let share = queue.backlog().min(unused / (service_order.len() - served) as f64);
            unused -= share;
            let mut credit = queue.sent_bytes + share;
            while let Some(packet) = queue.pop_if(|p| p.bytes as f64 <= credit + ROUNDING_BYTES) {
                credit -= packet.bytes as f64;
                tcp_bytes += if let Owner::Tcp { .. } = packet.owner { packet.bytes } else { 0 };
                self.flows.notify(now, packet, true);
            }
            queue.sent_bytes = credit;
        }
        if self.measured.contains(&now) {
            self.capacity_bytes += capacity;
            self.tcp_bytes += tcp_bytes as f64;
        }
    }
}

impl<T> Fifo<T> {
    /// The bytes that have yet to be sent.
    fn backlog(&self) -> f64 {
        self.bytes as f64 - self.sent_bytes
    }

    fn pop_if(&mut self, wanted: impl Fn(&Packet<T>) -> bool) -> Option<Packet<T>> {
        let packet = self.packets.pop_front_if(|first| wanted(first))?;
        self.bytes -= packet.bytes;
        Some(packet)
    }
}

impl<T> Flows<T> {
    /// Tells the owner of `packet` that it was sent or dropped at `now`.
    fn notify(&mut self, now: Nanos, packet: Packet<T>, sent: bool) {
        match packet.owner {
            Owner::Stream { sharer, item } => {
                self.streams[sharer].push_back(Outcome { item, departure: sent.then_some(now) });
            }
            Owner::Tcp { flow } => self.tcp[flow].handle_outcome(now, packet.arrived, sent),
        }
    }
}
