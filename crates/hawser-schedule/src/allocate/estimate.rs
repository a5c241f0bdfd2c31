//! What the allocation knows about one path.

use hawser_wire::TimeDelta;

use crate::PathState;
use crate::interleaving::EncodingWindow;

/// A path that loses less than this needs no help. The `lean` policy relies on no other.
pub const CLEAN_LOSS: f64 = 0.001;
/// From this loss rate on, repairs are worth the risk of a queue.
pub const LOSSY: f64 = 0.01;
/// A path that loses more than this, twice what the 99.9% promise covers, is no cover for another's losses.
pub const COVER_FAILURE: f64 = 0.1;
/// A path has room to spare if its capacity is so many times what it carries.
pub const SPARE_CAPACITY: f64 = 1.5;
/// A stream is overfull if the paths can deliver less than this share of it. Control frames seldom use all that is kept for them.
const OVERFULL_BELOW: f64 = 0.98;
/// Losses come in bursts, so each takes about this many repairs.
const REPAIRS_PER_LOSS: f64 = 2.0;
/// A path stalls if its late packets are at least this many for each one that is lost.
const MIN_LATE_PER_LOST: f64 = 0.25;
/// Below this [`PathEstimate::window_to_burst`], fades are long. On the port's 5G that is from about 12 ms on.
const LONG_FADES: f64 = 2.4;
/// An encoding window of this length holds one of the pacer's bursts, a frame behind it, and a radio's jitter.
const SHORT_WINDOW: TimeDelta = TimeDelta::from_millis(10);

/// How far a path that has dropped much is on its way back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It has relapsed, and must wait.
    HeldDown,
    /// It needs some data, to show whether it still drops.
    Probed,
    /// That data has arrived.
    Passed,
}

/// One path as one stream sees it. A *ratio* is a rate divided by the stream's own rate, so a ratio
/// of 1.0 is one copy of the stream. It is the inverse of the code rate.
#[derive(Clone, Copy, Debug)]
pub struct PathEstimate {
    /// The path's index in the configuration.
    pub index: usize,
    /// A path that is too slow to deliver anything in time counts as down.
    pub state: PathState,
    /// Its bytes cost money.
    pub is_metered: bool,
    /// The ratio that it can carry, and the ratio up to which repairs may fill it.
    pub capacity: f64,
    pub repair_capacity: f64,
    /// The part of `capacity` that this stream's repairs must leave to other streams.
    pub kept: f64,
    /// The ratio that the other streams keep free for this one, if it is light.
    pub reserved: f64,
    /// The ratio that it could carry if there were no other streams.
    pub capacity_alone: f64,
    /// The share of the path's time that streams of higher priority leave.
    pub time_share: f64,
    /// The congestion controller holds it below its configured rate.
    pub congested: bool,
    /// Some of the stream's bursts are too large for it to send in time, whatever its capacity.
    pub bursts_overflow: bool,
    /// Its one-way delay, and its RTT.
    pub delay: TimeDelta,
    pub rtt: TimeDelta,
    pub window: EncodingWindow,
    /// A cautious estimate of its loss rate.
    pub loss: f64,
    /// Its recent loss rate, once enough packets have been counted.
    pub proven_loss: Option<f64>,
    /// The share of its packets that are expected to arrive after their deadline.
    pub late: f64,
    /// It has failed lately. Its loss rate leaves such outages out.
    pub may_flap: bool,
    /// For how long it has not been healthy.
    pub failing_for: TimeDelta,
    /// It has lately dropped more than its loss rate shows: for a moment, or of this stream.
    pub has_dropped: bool,
    pub is_singled_out: bool,
    /// What it has shown since then.
    pub standing: Standing,
    /// The loss rate of its last hundred packets or so.
    pub short_term_loss: f64,
    /// It has been congested lately.
    pub has_queued: bool,
    /// The mean time for which a burst goes on after a lost packet.
    pub burst_left: TimeDelta,
    /// The mean length of the burst that a lost packet is in, in packets.
    pub weighted_burst: f64,
    /// Its recent loss rate, but no less than one burst in all the packets that have been counted.
    pub plausible_loss: f64,
    /// Its relay, or the thread at either end, has no time for more packets.
    pub is_overloaded: bool,
    /// Recoded packets that its relay adds for each packet of the sender's.
    pub recoded: f64,
    /// Its relay has said that it gets nearly all packets.
    pub first_hop_is_clean: bool,
    /// Its relay offers to make sparse repairs for this stream.
    pub relay_repairs: bool,
    /// How long after a source its loss is known, if all the lossy hops have receipts.
    pub hop_timeout: Option<TimeDelta>,
}

impl PathEstimate {
    pub fn is_active(&self) -> bool {
        self.state == PathState::Active
    }

    pub fn is_down(&self) -> bool {
        self.state == PathState::Down
    }

    /// The ratio up to which this stream's repairs may fill it.
    pub fn room_for_repairs(&self) -> f64 {
        self.repair_capacity.min(self.capacity - self.kept)
    }

    /// The share of its packets that it is expected to lose or to deliver late.
    pub fn failure(&self) -> f64 {
        self.loss + self.late
    }

    /// Its recent loss rate or, until that is proven, the cautious one.
    pub fn measured_loss(&self) -> f64 {
        self.proven_loss.unwrap_or(self.loss)
    }

    /// Whether it could carry the stream alone, and well.
    pub fn can_carry(&self) -> bool {
        self.capacity >= 1.0 && self.failure() < COVER_FAILURE && self.late < LOSSY
    }

    /// Whether its sources have no time to wait behind repairs.
    pub fn is_tight(&self) -> bool {
        self.capacity < SPARE_CAPACITY || self.bursts_overflow
    }

    /// Whether a frame would be late behind one burst of repairs, however much room it has. Only a lossy path has so many.
    /// Where a queue or a stall has taken that time, other rules hold the repairs back.
    pub fn is_barely_in_time(&self) -> bool {
        self.window.duration < SHORT_WINDOW
            && self.proven_loss >= Some(LOSSY)
            && !(self.has_queued || self.stalls())
    }

    /// Whether it fails by delivering late. A repair on such a path would only wait in the same
    /// queue as the packet that it should replace.
    pub fn stalls(&self) -> bool {
        self.late > self.measured_loss().max(CLEAN_LOSS) * MIN_LATE_PER_LOST
    }

    /// Whether it is known to lose almost nothing.
    pub fn is_clean(&self) -> bool {
        self.proven_loss.is_some_and(|loss| loss < CLEAN_LOSS)
    }

    /// Whether it stalls, or looks like a radio that turns its losses into delay. Stalls may be too
    /// rare to be counted, and still cause all of the misses.
    pub fn may_stall(&self) -> bool {
        self.stalls() || (self.has_queued && self.measured_loss() < LOSSY)
    }

    /// Encoding window duration divided by the mean remaining burst duration.
    pub fn window_to_burst(&self) -> f64 {
        self.window.last_chance.as_secs_f64() / self.burst_left.as_secs_f64().max(1e-6)
    }

    /// By what factor its fades are longer than the usual repairs allow for. It is one if they are not, or if more
    /// repairs could overload a thread or build a queue.
    pub fn fade_excess(&self) -> f64 {
        let is_full = self.is_overloaded || self.has_queued;
        if is_full { 1.0 } else { (LONG_FADES / self.window_to_burst()).max(1.0) }
    }
}

/// Whether the paths have no room for the `offered` ratio of the stream and the least repairs, so that it loses messages.
pub fn is_overfull(paths: &[PathEstimate], offered: f64) -> bool {
    let delivered = |path: &PathEstimate| {
        path.capacity * (1.0 - REPAIRS_PER_LOSS * path.proven_loss.unwrap_or(0.0))
    };
    paths.iter().filter(|path| !path.is_down()).map(delivered).sum::<f64>()
        < offered * OVERFULL_BELOW
}

#[cfg(test)]
impl PathEstimate {
    /// An active path with room for three copies, which loses in fades of 10 ms.
    pub fn example(index: usize, delay_ms: u64, loss: f64) -> Self {
        let (delay, max_delay) = (TimeDelta::from_millis(delay_ms), TimeDelta::from_millis(58));
        Self {
            index,
            state: PathState::Active,
            is_metered: false,
            capacity: 3.0,
            repair_capacity: 3.0,
            kept: 0.0,
            reserved: 0.0,
            capacity_alone: 3.0,
            time_share: 1.0,
            congested: false,
            bursts_overflow: false,
            delay,
            rtt: delay * 2,
            window: EncodingWindow::new(max_delay, delay, TimeDelta::from_micros(250)),
            loss,
            proven_loss: Some(loss),
            late: 0.0,
            may_flap: false,
            failing_for: TimeDelta::ZERO,
            has_dropped: false,
            is_singled_out: false,
            standing: Standing::HeldDown,
            short_term_loss: loss,
            has_queued: false,
            burst_left: TimeDelta::from_millis(10),
            weighted_burst: 20.0,
            plausible_loss: loss,
            is_overloaded: false,
            recoded: 0.0,
            first_hop_is_clean: true,
            relay_repairs: false,
            hop_timeout: None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stream_is_overfull_only_with_no_room_for_what_it_offers_and_for_its_losses() {
        let overfull = |capacity, loss, offered| {
            let path = |index| PathEstimate { capacity, ..PathEstimate::example(index, 25, loss) };
            is_overfull(&[path(0), path(1)], offered)
        };
        assert!(!overfull(0.5, 0.0, 1.0) && !overfull(0.55, 0.05, 1.0));
        assert!(overfull(0.5, 0.05, 1.0) && overfull(0.5, 0.0, 1.1));
    }
}
