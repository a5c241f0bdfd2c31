//! A bottleneck that all paths share, such as the centre's line.

use std::collections::VecDeque;
use std::net::SocketAddr;

use hawser_sim::time::Nanos;

/// Its path, its address and its bytes.
type Datagram = (usize, SocketAddr, Vec<u8>);

/// Its queue is limited in datagrams, as the kernel's `pfifo` is.
#[derive(Clone, Copy, Debug)]
pub struct Line {
    pub mbit: u64,
    pub datagrams: usize,
}

/// One direction of a line: each datagram, and when it will have left.
#[derive(Default)]
pub struct Queue(VecDeque<(Nanos, Datagram)>);

impl Queue {
    /// Takes what is `sent` at `now`, and returns what has left by then.
    pub fn pass(&mut self, line: Option<Line>, now: Nanos, sent: Vec<Datagram>) -> Vec<Datagram> {
        let Some(Line { mbit, datagrams }) = line else { return sent };
        let due = self.0.partition_point(|it| it.0 <= now);
        let left = self.0.drain(..due).map(|it| it.1).collect();
        for it in sent.into_iter().take(datagrams - self.0.len()) {
            let begins = self.0.back().map_or(now, |last| last.0);
            self.0.push_back((begins + (it.2.len() as u64 + 28) * 8_000 / mbit, it));
        }
        left
    }
}
