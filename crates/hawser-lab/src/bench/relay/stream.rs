//! One stream of the load. Its receiver has a trunk of its own, as a crane has. Its sender shares one with
//! its group, as at a centre.

use hawser_codec::Encoder;
use hawser_proto::testing::{FIRST_NUMBER, LoadGenerator};
use hawser_proto::{ConnectionId, PoolSecret, Rate, Role, TimeDelta, TokenClaims};

use super::plan::{RECODING_RATIO, SYMBOL_LEN, Share, Stage};
use super::sample::{Sample, symbol};
use hawser_sim::time::Nanos;

/// High enough that the hop's rate limit never saves the relay any work.
const RATE: Rate = Rate(100_000_000_000);
/// One packet in so many is a repair, as on a radio path that carries the sources.
const REPAIR_EVERY: u64 = 3;
/// A repair combines the newest symbol with the one this far before it.
const REPAIR_REACH: u64 = 2;
/// A packet's send time is kept for at least this many seconds.
const REMEMBERED_S: f64 = 0.25;

pub struct Stream {
    pub id: ConnectionId,
    /// The place of its sender's trunk among those of the load process.
    pub trunk: usize,
    pub receiver: LoadGenerator,
    pub sample: Option<Box<Sample>>,
    pub tallies: [Tally; Stage::COUNT],
    encoder: Encoder,
    /// With `recode_all` there are no repairs, so that every packet of the window counts in each
    /// combination.
    sends_repairs: bool,
    packets: u64,
    /// A ring, indexed by packet number.
    sent_at: Box<[Nanos]>,
}

/// A stream's packets in one stage.
#[derive(Clone, Copy, Default)]
pub struct Tally {
    pub offered: u64,
    pub on_time: u64,
}

impl Tally {
    /// Whether the stream's repairs would have made up for what was dropped or late.
    pub fn is_whole(self) -> bool {
        self.on_time as f64 >= 0.95 * self.offered as f64
    }
}

impl Stream {
    pub fn new(share: &Share, stream: usize, sampled: bool) -> Self {
        let (options, id) = (&share.options, share.connection(stream));
        let pps = options.pps.max(options.surge.unwrap_or(0.0)) / options.streams as f64;
        let remembered = ((pps * REMEMBERED_S) as usize).clamp(16, 1 << 16).next_power_of_two();
        Self {
            id,
            trunk: id.group().0 as usize / share.shares,
            receiver: generator(share, Role::Responder, [stream]),
            sample: sampled.then(|| Box::new(Sample::new(id.0))),
            tallies: Default::default(),
            encoder: Encoder::new(FIRST_NUMBER, SYMBOL_LEN),
            sends_repairs: !options.recode_all,
            packets: 0,
            sent_at: vec![0; remembered].into(),
        }
    }

    /// Writes a frame of `count` packets: its sources, and then its repairs.
    pub fn write_frame(&mut self, now: Nanos, count: u64, sender: &mut LoadGenerator) {
        let due = (self.packets + count) / REPAIR_EVERY - self.packets / REPAIR_EVERY;
        let repairs = if self.sends_repairs { due } else { 0 };
        self.encoder.retire_before(self.encoder.window().end.saturating_sub(REPAIR_REACH + 1));
        for _ in repairs..count {
            let (packet_number, number) = (self.count(now), self.encoder.window().end);
            let symbol = symbol(self.id.0, number);
            self.encoder.push(SYMBOL_LEN, |slot| slot.copy_from_slice(symbol));
            sender.send_source(self.id, packet_number, number, symbol);
        }
        for age in (0..repairs).rev() {
            let (packet_number, window) = (self.count(now), self.encoder.window());
            let new = (window.end - 1 - age).max(window.start + 1);
            let old = (new - REPAIR_REACH).max(window.start);
            sender.send_repair(self.id, packet_number, |out| {
                self.encoder.write_repair(packet_number, &[old..old + 1, new..new + 1], out);
            });
        }
    }

    /// When a recent packet was sent.
    pub fn sent_at(&self, packet_number: u16) -> Nanos {
        self.sent_at[usize::from(packet_number) & (self.sent_at.len() - 1)]
    }

    fn count(&mut self, now: Nanos) -> u16 {
        let packet_number = self.packets as u16;
        self.sent_at[usize::from(packet_number) & (self.sent_at.len() - 1)] = now;
        self.packets += 1;
        packet_number
    }
}

/// One trunk with this end of each of `streams`.
pub fn generator(
    share: &Share,
    role: Role,
    streams: impl IntoIterator<Item = usize>,
) -> LoadGenerator {
    let secret = PoolSecret::from_bytes(share.secret);
    let token =
        |stream| secret.issue(TokenClaims::new(share.connection(stream), role, RATE, u64::MAX));
    let horizon = TimeDelta::from_nanos(share.options.horizon());
    let entropy = std::array::from_fn(|_| fastrand::u8(..));
    LoadGenerator::new(
        streams.into_iter().map(token),
        share.relay,
        horizon,
        RECODING_RATIO,
        entropy,
    )
}
