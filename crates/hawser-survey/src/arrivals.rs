//! What a receiver makes of one path's probes.

use crate::wire::{Arrival, BurstSeen, Probe, STAND_IN};
use crate::{MILLI, Micros};

/// A full link may drop every steady probe. After so long, one of the burst shows that it has not faded.
const STANDS_IN_AFTER: Micros = 4 * MILLI;

#[derive(Default)]
pub struct Arrivals {
    /// The longest probe so far.
    pub mtu: u16,
    /// The newest burst.
    pub burst: Option<BurstSeen>,
    first_of_burst: First,
    /// When the last probe was sent that the caller keeps.
    last_kept: Micros,
}

#[derive(Clone, Copy, Default)]
struct First {
    sent: Micros,
    arrived: Micros,
    bytes_before: u32,
}

impl Arrivals {
    /// Returns the arrival, if the caller is to keep it.
    pub fn take(&mut self, path: u8, arrived: Micros, probe: Probe) -> Option<Arrival> {
        self.measure(arrived, probe);
        let (number, sent) = match probe {
            Probe::Steady { number, sent } => (number, sent),
            Probe::Burst { sent, .. } if sent.saturating_sub(self.last_kept) >= STANDS_IN_AFTER => {
                (STAND_IN, sent)
            }
            Probe::Burst { .. } | Probe::Sized(_) => return None,
        };
        self.last_kept = self.last_kept.max(sent);
        Some(Arrival { path, number, sent, lag: arrived.wrapping_sub(sent) as i32 })
    }

    fn measure(&mut self, arrived: Micros, probe: Probe) {
        match probe {
            Probe::Steady { .. } => {}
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
    }
}
