//! What a receiver makes of one path's probes.

use crate::Micros;
use crate::wire::{Arrival, BurstSeen, Probe};

#[derive(Default)]
pub struct Arrivals {
    /// The longest probe so far.
    pub mtu: u16,
    /// The newest burst.
    pub burst: Option<BurstSeen>,
    first_of_burst: First,
}

#[derive(Clone, Copy, Default)]
struct First {
    sent: Micros,
    arrived: Micros,
    bytes_before: u32,
}

impl Arrivals {
    /// Returns the arrival of a steady probe, which the caller keeps.
    pub fn take(&mut self, path: u8, arrived: Micros, probe: Probe) -> Option<Arrival> {
        match probe {
            Probe::Steady { number, sent } => {
                return Some(Arrival {
                    path,
                    number,
                    sent,
                    lag: arrived.wrapping_sub(sent) as i32,
                });
            }
            Probe::Sized(bytes) => self.mtu = self.mtu.max(bytes),
            Probe::Burst { id, sent, bytes, bytes_before } => match &mut self.burst {
                Some(seen) if seen.id == id => {
                    let first = self.first_of_burst;
                    let sent_in = sent.saturating_sub(first.sent);
                    let sent_bytes = bytes_before.saturating_sub(first.bytes_before);
                    seen.sent_bytes = seen.sent_bytes.max(sent_bytes);
                    seen.sent_in = seen.sent_in.max(sent_in);
                    seen.arrived_bytes = seen.arrived_bytes.saturating_add(bytes.into());
                    seen.arrived_in = arrived.saturating_sub(first.arrived);
                    seen.queue = seen.queue.max(seen.arrived_in.saturating_sub(sent_in));
                }
                Some(seen) if seen.id > id => {}
                _ => {
                    self.burst = Some(BurstSeen { id, ..BurstSeen::default() });
                    self.first_of_burst = First { sent, arrived, bytes_before };
                }
            },
        }
        None
    }
}
