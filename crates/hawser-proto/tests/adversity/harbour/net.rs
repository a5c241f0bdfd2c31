//! The wires and the clocks.

use std::net::SocketAddr;
use std::ops::Range;

use fastrand::Rng;
use hawser_proto::{Rate, Time, WallOffset};

/// True time, which no host can read.
pub type Nanos = u64;
pub const MS: Nanos = 1_000_000;
pub const SECOND: Nanos = 1_000 * MS;
/// The date at which every scene opens, in seconds since 1970.
pub const OPENING: u64 = 1_800_000_000;

/// A datagram as an eavesdropper sees it.
#[derive(Clone, Debug)]
pub struct Datagram {
    pub from: SocketAddr,
    pub to: SocketAddr,
    pub bytes: Vec<u8>,
}

/// The top four bits of a datagram, as `docs/protocol.md` numbers them.
pub mod kind {
    pub const KNOCK: u8 = 0;
    pub const CHALLENGE: u8 = 1;
    pub const JOIN: u8 = 2;
    pub const STATUS: u8 = 3;
    pub const HELLO: u8 = 4;
    pub const NOTE: u8 = 6;
    pub const SOURCE: u8 = 7;
    pub const REPAIR: u8 = 8;
    pub const RECODED: u8 = 9;
}

impl Datagram {
    pub fn kind(&self) -> u8 {
        self.bytes[0] >> 4
    }

    pub fn wire_len(&self) -> usize {
        self.bytes.len() + if self.to.is_ipv4() { 28 } else { 48 }
    }
}

/// One direction of the wire between an end and a path's relays.
#[derive(Clone, Debug)]
pub struct Wire {
    pub delay: Nanos,
    pub jitter: Nanos,
    /// The share lost: in bursts of 20 datagrams, or singly if it is tiny.
    pub loss: f64,
    /// Or in fades of this mean length, which fall at the same times whatever is sent.
    pub fade: Option<Nanos>,
    pub rate: Rate,
    pub mtu: u16,
    pub cut: bool,
    rng: Rng,
    weather: Rng,
    to_lose: u32,
    next_fade: Range<Nanos>,
    busy_until: Nanos,
    last_arrival: Nanos,
}

impl Wire {
    const QUEUE: Nanos = 20 * MS;

    pub fn new(delay_ms: u64, jitter_ms: u64, loss: f64, mbit: u64) -> Self {
        Self {
            delay: delay_ms * MS,
            jitter: jitter_ms * MS,
            loss,
            fade: None,
            rate: Rate(mbit * 1_000_000),
            mtu: 1400,
            cut: false,
            rng: Rng::with_seed(0),
            weather: Rng::with_seed(0),
            to_lose: 0,
            next_fade: 0..0,
            busy_until: 0,
            last_arrival: 0,
        }
    }

    pub fn fork(&self, rng: &mut Rng) -> Self {
        Self { rng: rng.fork(), weather: rng.fork(), ..self.clone() }
    }

    /// When a datagram that enters now comes out, if it does.
    pub fn cross(&mut self, now: Nanos, datagram: &Datagram) -> Option<Nanos> {
        let len = datagram.wire_len();
        assert!(len <= self.mtu.into(), "{len} bytes of kind {} are over the MTU", datagram.kind());
        if self.cut || self.busy_until > now + Self::QUEUE {
            return None;
        }
        self.busy_until = self.busy_until.max(now) + len as u64 * 8 * SECOND / self.rate.0;
        if self.loses(now) {
            return None;
        }
        let arrival = self.busy_until + self.delay + self.rng.u64(..=self.jitter);
        self.last_arrival = self.last_arrival.max(arrival);
        Some(self.last_arrival)
    }

    fn loses(&mut self, now: Nanos) -> bool {
        let odds = self.loss / (1.0 - self.loss);
        if let Some(mean) = self.fade {
            while now >= self.next_fade.end {
                let mut draw = |mean: f64| (-mean * (1.0 - self.weather.f64()).ln()) as Nanos;
                let start = self.next_fade.end + draw(mean as f64 / odds);
                self.next_fade = start..start + draw(mean as f64);
            }
            return self.next_fade.contains(&now);
        }
        let burst = if self.loss < 0.001 { 1 } else { 20 };
        if self.to_lose == 0 && self.rng.f64() * f64::from(burst) < odds {
            self.to_lose = burst;
        }
        let lost = self.to_lose > 0;
        self.to_lose -= u32::from(lost);
        lost
    }
}

/// One host's clocks.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    /// What the monotonic clock reads as the scene opens.
    pub origin: Nanos,
    pub drift_ppm: i64,
    /// How far the wall clock is ahead of the truth.
    pub wall_error: i64,
}

impl Clock {
    pub fn random(rng: &mut Rng) -> Self {
        Self { origin: rng.u64(SECOND..1 << 55), drift_ppm: rng.i64(-50..=50), wall_error: 0 }
    }

    pub fn read(self, now: Nanos) -> Time {
        Time::from_nanos(self.origin + (i128::from(now) * self.pace() / 1_000_000) as u64)
    }

    /// The first moment at which it reads `time` or more.
    pub fn when(self, time: Time) -> Nanos {
        let elapsed = u128::from(time.as_nanos().saturating_sub(self.origin));
        (elapsed * 1_000_000).div_ceil(self.pace() as u128) as Nanos
    }

    pub fn wall(self, now: Nanos) -> WallOffset {
        let wall = (OPENING * SECOND + now) as i64 + self.wall_error;
        WallOffset(wall - self.read(now).as_nanos() as i64)
    }

    fn pace(self) -> i128 {
        (1_000_000 + self.drift_ppm).into()
    }
}
