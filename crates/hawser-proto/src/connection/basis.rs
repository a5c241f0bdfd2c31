//! What the last allocation was based on. While that holds, most ticks keep the allocation, which is half of their work.

use arrayvec::ArrayVec;
use hawser_schedule::PathState;
use hawser_wire::format::control::ThreadLoad;
use hawser_wire::{MAX_PATHS, Time, TimeDelta};

/// The estimates of loss change this often, and all else that is not in a [`Basis`] changes more slowly.
const HOLDS_FOR: TimeDelta = TimeDelta::from_millis(90);
/// A rate counts as the same within this share. The plan leaves more than that for a video's frames.
const RATE_TOLERANCE: f64 = 0.05;
/// The same for a delay. An encoding window's margin is three times as long.
const DELAY_TOLERANCE: TimeDelta = TimeDelta::from_micros(500);

/// A path, as far as it can change quickly. One that is congested, or whose state may change with time alone, has none.
#[derive(Clone, Copy)]
pub struct PathBasis {
    pub traits: Traits,
    /// Its pacing rate and its repair limit, in bits a second.
    pub rates: [f64; 2],
    /// With the time that its hop receipts take.
    pub delay: TimeDelta,
}

#[derive(Clone, Copy, PartialEq)]
pub struct Traits {
    pub state: PathState,
    pub load: ThreadLoad,
    pub reduced_mtu: Option<u16>,
    /// What its relay offers or refuses, whether it loses much at the moment, and whether it has hop receipts.
    pub flags: [bool; 5],
}

/// The same for a stream that is awake. One that sheds, lags, overflows a path, is dropped by one or has a budget has none.
#[derive(Clone, Copy)]
pub struct StreamBasis {
    pub rate: f64,
    pub packet_size: usize,
}

#[derive(Default)]
pub struct Basis {
    until: Time,
    paths: ArrayVec<PathBasis, MAX_PATHS>,
    streams: Vec<StreamBasis>,
}

impl Basis {
    /// Call it after each allocation.
    pub fn set(
        &mut self,
        now: Time,
        mut paths: impl Iterator<Item = Option<PathBasis>>,
        mut streams: impl Iterator<Item = Option<StreamBasis>>,
    ) {
        self.paths.clear();
        self.streams.clear();
        let is_settled = paths.all(|it| it.map(|it| self.paths.push(it)).is_some())
            && streams.all(|it| it.map(|it| self.streams.push(it)).is_some());
        self.until = if is_settled { now + HOLDS_FOR } else { now };
    }

    pub fn holds(
        &self,
        now: Time,
        paths: impl Iterator<Item = Option<PathBasis>>,
        streams: impl Iterator<Item = Option<StreamBasis>>,
    ) -> bool {
        let same_path = |old: &PathBasis, new: PathBasis| {
            old.traits == new.traits
                && old.rates.into_iter().zip(new.rates).all(|(old, new)| is_near(old, new))
                && (old.delay - new.delay).max(new.delay - old.delay) <= DELAY_TOLERANCE
        };
        let same_stream = |old: &StreamBasis, new: StreamBasis| {
            is_near(old.rate, new.rate) && is_near(old.packet_size as f64, new.packet_size as f64)
        };
        now < self.until
            && all_match(&self.paths, paths, same_path)
            && all_match(&self.streams, streams, same_stream)
    }
}

fn all_match<T>(
    old: &[T],
    mut new: impl Iterator<Item = Option<T>>,
    is_same: impl Fn(&T, T) -> bool,
) -> bool {
    old.iter().all(|old| new.next().flatten().is_some_and(|new| is_same(old, new)))
        && new.next().is_none()
}

fn is_near(old: f64, new: f64) -> bool {
    (new - old).abs() <= old * RATE_TOLERANCE
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_allocation_holds_for_a_few_ticks_unless_a_path_or_a_stream_changes() {
        let at = |millis| Time::default() + TimeDelta::from_millis(millis);
        let (state, load) = (PathState::Active, ThreadLoad::Light);
        let traits = Traits { state, load, reduced_mtu: None, flags: [false; 5] };
        let path = PathBasis { traits, rates: [1e7; 2], delay: TimeDelta::from_millis(8) };
        let stream = StreamBasis { rate: 1e6, packet_size: 1_200 };
        let mut basis = Basis::default();
        basis.set(at(0), [Some(path)].into_iter(), [Some(stream)].into_iter());
        let holds = |millis, path, streams: &[_]| {
            basis.holds(at(millis), [path].into_iter(), streams.iter().copied())
        };
        assert!(holds(80, Some(path), &[Some(StreamBasis { rate: 1.04e6, ..stream })]));
        assert!(!holds(100, Some(path), &[Some(stream)]));
        for streams in
            [&[][..], &[None], &[Some(stream); 2], &[Some(StreamBasis { rate: 1.1e6, ..stream })]]
        {
            assert!(!holds(20, Some(path), streams));
        }
        let traits = Traits { load: ThreadLoad::Full, ..traits };
        for path in [
            None,
            Some(PathBasis { traits, ..path }),
            Some(PathBasis { rates: [1e7, 9e6], ..path }),
            Some(PathBasis { delay: TimeDelta::from_millis(9), ..path }),
        ] {
            assert!(!holds(20, path, &[Some(stream)]));
        }
    }
}
