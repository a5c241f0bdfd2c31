//! Shares the failures of a desk's port among its hosts' streams. Each is that of the stream that the port last showed.

use hawser::runtime::StreamKey;
use hawser::stats::Failures;
use rustc_hash::FxHashMap;

type Counts = [u64; 5];

pub(super) struct Blame {
    latest: StreamKey,
    /// What each of the others had when it was last the latest.
    others: FxHashMap<StreamKey, Counts>,
    /// The sum of those, and of the streams that have gone.
    not_latest: Counts,
}

impl Blame {
    pub fn new(first: StreamKey) -> Self {
        Self { latest: first, others: FxHashMap::default(), not_latest: Counts::default() }
    }

    /// One stream's part of the failures of the `port`.
    pub fn of(&self, stream: StreamKey, port: Failures) -> Failures {
        let (rest, [refused, lost, late, unproven, unreachable]) = match stream == self.latest {
            true => (port, less(port, self.not_latest)),
            false => (Failures::default(), self.others.get(&stream).copied().unwrap_or_default()),
        };
        Failures { refused, lost, late, unproven, unreachable, ..rest }
    }

    /// All that the `port` counts from now on is this stream's.
    pub fn pass_to(&mut self, stream: StreamKey, port: Failures) {
        self.others.insert(self.latest, less(port, self.not_latest));
        let earlier = self.others.remove(&stream).unwrap_or_default();
        (self.latest, self.not_latest) = (stream, less(port, earlier));
    }

    pub fn forget(&mut self, stream: StreamKey, heir: StreamKey, port: Failures) {
        if stream == self.latest {
            self.pass_to(heir, port);
        }
        self.others.remove(&stream);
    }
}

fn less(
    Failures { refused, lost, late, unproven, unreachable, .. }: Failures,
    part: Counts,
) -> Counts {
    std::array::from_fn(|index| {
        [refused, lost, late, unproven, unreachable][index].saturating_sub(part[index])
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_host_keeps_the_failures_of_its_own_time() {
        let [north, south] = [1, 2].map(StreamKey::unbound);
        let port = |lost| Failures { lost, is_silent: true, ..Failures::default() };
        let shares = |blame: &Blame, lost| {
            [north, south].map(|it| blame.of(it, port(lost))).map(|it| (it.lost, it.is_silent))
        };
        let mut blame = Blame::new(north);
        blame.pass_to(south, port(3));
        assert_eq!(shares(&blame, 53), [(3, false), (50, true)]);
        blame.pass_to(north, port(63));
        assert_eq!(shares(&blame, 64), [(4, true), (60, false)]);
        blame.forget(north, south, port(64));
        assert_eq!(shares(&blame, 65), [(0, false), (61, true)]);
    }
}
