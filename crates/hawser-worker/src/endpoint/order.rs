//! The order in which a thread keeps its streams, and where its [line](hawser_plane::line) falls in that.
//!
//! Streams go by priority, and then by [rank](StreamRank), which is usually their connection's `importance` and id. So
//! two ends that are both overloaded give up the same streams. Rates are source packets a second.

use std::cmp::Reverse;

use hawser_proto::StreamRank;
use hawser_proto::for_worker::{Place, StreamLoad};
use hawser_wire::Priority;
use rustc_hash::FxHashMap;

use super::ConnectionHandle;

/// Fewer packets than this fill no thread. If it is behind all the same, the cause is its host or other work, and to
/// give up streams would only lose more.
const MIN_FULL_RATE: f64 = 3_000.0;
/// To pause only this share of what runs would end no overload.
const NEXT_TO_NOTHING: f64 = 0.03;
/// A stream is *large* with so many times the usual rate. Equal streams measure differently.
const LARGE_FROM: f64 = 1.25;
/// The streams of a connection with so many times the median rate go last among their equals.
const HUGE_FROM: f64 = 2.5;
/// Large streams keep the high priority that their peers claim, while together they are at most this share of all.
/// Those on trial keep their tier while they are at most this share of what runs.
const TRUSTED_SHARE: f64 = 0.25;

/// A stream that has enough packets to be worth giving up.
#[derive(Clone, Copy)]
pub(super) struct Entry {
    pub handle: ConnectionHandle,
    pub rank: StreamRank,
    /// Its connection has just been found to [lag](super::lag), or lately.
    pub lags: bool,
    pub is_on_trial: bool,
    pub load: StreamLoad,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Tier {
    High,
    Normal,
    /// A receiver takes a stream's priority from its peer, and this one claims too much.
    Overclaimed,
    Low,
    /// Its connection is huge, and has lagged. So it displaces no stream of another.
    OnTrial,
    /// Its connection is huge, and lags. It is paused wherever the line is.
    Barred,
}

/// The huge connections, each with its size in doublings of the limit.
type Sizes = FxHashMap<ConnectionHandle, u32>;

#[derive(Default)]
pub(super) struct Order {
    /// Those of one connection must be added together.
    pub entries: Vec<Entry>,
}

impl Order {
    /// Sorts the entries, and changes the running rate by `factor`. Returns each entry with its new
    /// place. The first always runs. A stream that is passed on is of no use alone, so the line does not part it from its first copy.
    pub fn place(&mut self, factor: f64) -> impl Iterator<Item = (Entry, Place)> {
        let huge = self.huge_connections();
        let mut allowed = self.sort(&huge);
        let is_light = rate(&self.entries) < MIN_FULL_RATE;
        if !is_light && self.blame_the_last(factor, &huge) {
            allowed = self.sort(&huge);
        }
        let (running, barred) =
            (running_rate(&self.entries), running_rate(&self.entries[allowed..]));
        let change = match factor {
            // To bar streams is enough for now.
            _ if barred > 0.0 => -barred,
            _ if is_light => f64::INFINITY,
            ..=1.0 => running * (factor - 1.0),
            // A few packets cost more each than many do.
            _ => running.max(MIN_FULL_RATE) * (factor - 1.0),
        };
        // A step is a rough guess, so high priority is paused only once next to nothing else runs.
        let is_high = |it: &&Entry| it.runs() && it.load.priority == Priority::High;
        let high = self.entries.iter().take_while(is_high).count();
        let has_others = running - rate(&self.entries[..high]) > running * NEXT_TO_NOTHING;
        let spared = if change >= 0.0 || barred > 0.0 || has_others { high.max(1) } else { 1 };
        let spared = spared + usize::from(self.is_first_copy(spared));
        // The one more keeps rounding from pausing the last stream that runs.
        let mut left = running + change + 1.0;
        let fits = |(index, it): &(usize, &Entry)| {
            // A connection that has lagged may have costly packets.
            left -= it.load.rate * if it.is_on_trial && !it.runs() { 2.0 } else { 1.0 };
            *index < spared || left >= 0.0
        };
        let line = self.entries[..allowed].iter().enumerate().take_while(fits).count();
        let line = line - usize::from(line > spared && self.is_first_copy(line));
        let carried = rate(&self.entries[..line]);
        let (mut ahead, whole) = (0.0, if is_light { f64::INFINITY } else { carried.max(1.0) });
        self.entries.drain(..).enumerate().map(move |(index, entry)| {
            ahead += entry.load.rate;
            let place = match index {
                0 => Place::default(),
                _ if index < line => Place::Running(ahead / whole),
                _ => Place::Paused,
            };
            (entry, place)
        })
    }

    /// Whether this entry passes on the messages of the one before it.
    fn is_first_copy(&self, index: usize) -> bool {
        let Some([.., source, entry]) = self.entries.get(..=index) else { return false };
        entry.rank.copy > 0 && source.rank == StreamRank { copy: 0, ..entry.rank }
    }

    /// A step forward is a rough guess. If the last connection that runs is huge and makes up half of the step, it is taken
    /// to lag, and the others are spared. Returns whether it is.
    fn blame_the_last(&mut self, factor: f64, huge: &Sizes) -> bool {
        let last = self.entries.iter().rfind(|it| it.runs()).map(|it| it.handle);
        let Some(last) = last.filter(|it| factor < 1.0 && huge.contains_key(it)) else {
            return false;
        };
        let tail = self.entries.iter().rev().filter(|it| it.runs());
        let tail = tail.take_while(|it| it.handle == last && it.load.priority != Priority::High);
        let is_enough = rate(tail) >= running_rate(&self.entries) * (1.0 - factor) / 2.0;
        self.entries.iter_mut().for_each(|it| it.lags |= is_enough && it.handle == last);
        is_enough
    }

    /// Rates are uneven, so among equals a paused stream never overtakes one that runs.
    /// Returns how many are not barred.
    fn sort(&mut self, huge: &Sizes) -> usize {
        // An earlier call has parted each connection's streams.
        self.entries.sort_by_key(|it| (it.handle, it.load.stream));
        self.entries.chunk_by_mut(|a, b| a.handle == b.handle).for_each(spare_some);
        let usual = self.usual_rate();
        let claims_much = |it: &Entry| it.is_claim() && it.load.rate > usual * LARGE_FROM;
        let claimed = rate(self.entries.iter().filter(|it| claims_much(it)));
        // The fair queue keeps a runaway connection's queue from showing in the thread's wait.
        let is_barred = |it: &Entry| {
            it.lags && it.load.priority != Priority::High && huge.contains_key(&it.handle)
        };
        let is_trusted = claimed <= TRUSTED_SHARE * rate(&self.entries);
        let is_tried = |it: &Entry| it.is_on_trial && huge.contains_key(&it.handle);
        let tried = rate(self.entries.iter().filter(|it| is_tried(it)));
        let is_harmless = tried <= TRUSTED_SHARE * running_rate(&self.entries);
        self.entries.sort_unstable_by_key(|it| {
            let tier = match it.load.priority {
                _ if is_barred(it) => Tier::Barred,
                Priority::High if claims_much(it) && !is_trusted => Tier::Overclaimed,
                Priority::High => Tier::High,
                _ if is_tried(it) && !is_harmless => Tier::OnTrial,
                Priority::Normal => Tier::Normal,
                Priority::Low => Tier::Low,
            };
            let size = huge.get(&it.handle);
            let tier = (tier, it.load.priority == Priority::Low);
            let StreamRank { is_unwanted, importance, id, stream, copy } = it.rank;
            let worth = (tier, is_unwanted, Reverse(importance));
            (worth, !it.runs(), size, id, stream, copy, it.handle, it.load.stream)
        });
        self.entries.partition_point(|it| !is_barred(it))
    }

    /// The lower median holds even if half of the connections run away.
    fn huge_connections(&self) -> Sizes {
        let connections = self.entries.chunk_by(|a, b| a.handle == b.handle);
        let rates = connections.map(|it| (it[0].handle, rate(it)));
        let mut rates = Vec::from_iter(rates.filter(|it| it.1 >= 1.0));
        rates.sort_by(|a, b| a.1.total_cmp(&b.1));
        let median = rates.get(rates.len().saturating_sub(1) / 2).map_or(0.0, |it| it.1);
        let sizes = rates.iter().map(|it| (it.0, (it.1 / (median * HUGE_FROM)) as u64));
        sizes.filter_map(|(handle, size)| Some((handle, size.checked_ilog2()?))).collect()
    }

    /// The median of the streams of normal priority that a claim would displace. Those beside a larger claim of their
    /// own connection do not count.
    fn usual_rate(&self) -> f64 {
        let connections = self.entries.chunk_by(|a, b| a.handle == b.handle);
        let mut rates = Vec::from_iter(connections.filter_map(|streams| {
            let normal = streams.iter().filter(|it| it.load.priority == Priority::Normal);
            let largest = normal.map(|it| it.load.rate).reduce(f64::max)?;
            (largest > rate(streams.iter().filter(|it| it.is_claim()))).then_some(largest)
        }));
        rates.sort_by(f64::total_cmp);
        rates.get(rates.len() / 2).copied().unwrap_or(f64::INFINITY)
    }
}

impl Entry {
    fn runs(&self) -> bool {
        self.load.place != Place::Paused
    }

    /// Whether it has high priority only on the peer's word.
    fn is_claim(&self) -> bool {
        self.load.is_received && self.load.priority == Priority::High
    }
}

/// Takes the blame for a lag from those streams of one connection that can stay.
fn spare_some(streams: &mut [Entry]) {
    let is_low = |it: &Entry| it.load.priority == Priority::Low;
    if rate(streams.iter().filter(|it| it.runs() && is_low(it))) > running_rate(streams) / 2.0 {
        streams.iter_mut().for_each(|it| it.lags &= is_low(it));
    }
    // One that has streams paused already is not far beyond what fits, and keeps half of the others.
    let running = streams.iter().filter(|it| it.runs()).count();
    let kept = if running < streams.len() { running / 2 } else { 0 };
    streams.iter_mut().filter(|it| it.runs()).take(kept).for_each(|it| it.lags = false);
}

fn running_rate(entries: &[Entry]) -> f64 {
    rate(entries.iter().filter(|it| it.runs()))
}

fn rate<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> f64 {
    entries.into_iter().map(|it| it.load.rate).sum()
}

#[cfg(test)]
mod tests {
    use hawser_wire::{ConnectionId, StreamId};

    use super::*;

    fn entry(index: usize, (priority, importance, rate): (Priority, i16, f64)) -> Entry {
        let (stream, place) = Default::default();
        Entry {
            handle: ConnectionHandle(index),
            rank: StreamRank::new(importance, ConnectionId(index as u32)),
            lags: false,
            is_on_trial: false,
            load: StreamLoad { stream, priority, is_received: true, place, rate },
        }
    }

    /// The rates of the streams that are paused, in the window in which connection 0 lags and in the two after it.
    fn paused_after_a_lag(streams: &[(usize, (Priority, i16, f64))]) -> [Vec<f64>; 3] {
        let entries = streams.iter().map(|it| Entry { lags: it.0 == 0, ..entry(it.0, it.1) });
        let mut order = Order { entries: entries.collect() };
        [(); 3].map(|()| {
            let placed = order.place(1.0).map(|(it, place)| {
                let (load, has_lagged) = (StreamLoad { place, ..it.load }, it.handle.0 == 0);
                Entry { load, lags: false, is_on_trial: has_lagged, ..it }
            });
            order.entries = placed.collect();
            order.entries.sort_by_key(|it| it.handle);
            order.entries.iter().filter(|it| !it.runs()).map(|it| it.load.rate).collect()
        })
    }

    #[test]
    fn a_connection_that_lagged_displaces_no_stream_of_less_importance_or_priority() {
        use Priority::{Low, Normal};
        for (importance, priority) in [(1, Normal), (0, Low)] {
            let (runaway, other) = ((Normal, importance, 60_000.0), (priority, 0, 2_000.0));
            let paused = paused_after_a_lag(&[(0, runaway), (1, other), (2, other)]);
            assert_eq!(paused, [[60_000.0]; 3]);
        }
    }

    #[test]
    fn a_video_that_lagged_returns_before_uploads_if_it_is_a_small_part_of_the_load() {
        let mut streams = Vec::from_iter((1..40).map(|it| (it, (Priority::Low, 0, 600.0))));
        streams.push((0, (Priority::Normal, 1, 1_800.0)));
        let [barred, _, later] = paused_after_a_lag(&streams);
        assert!(barred == [1_800.0] && !later.contains(&1_800.0), "{barred:?} {later:?}");
    }

    #[test]
    fn an_upload_that_lags_does_not_take_its_own_video_with_it() {
        let (upload, video) = ((Priority::Low, 0, 60_000.0), (Priority::Normal, 0, 2_000.0));
        let paused = paused_after_a_lag(&[(0, upload), (0, video), (1, video), (2, video)]);
        assert_eq!(paused, [[60_000.0]; 3]);
    }

    /// Cranes 0 to 3 have two cameras each. Desk 4 has crane 3, and desk 5 has crane 2. Nobody has the important crane 0.
    #[test]
    fn a_host_pauses_what_no_desk_has_first_and_then_each_stream_with_its_copy() {
        let mut order = Order::default();
        for (handle, crane) in [0, 1, 2, 3, 3, 2].into_iter().enumerate() {
            for stream in [0, 1].map(StreamId) {
                let mut it = entry(crane, (Priority::Normal, i16::from(crane == 0), 2_000.0));
                (it.handle, it.load.stream) = (ConnectionHandle(handle), stream);
                let (is_unwanted, copy) = (crane < 2, u8::from(handle != crane));
                it.rank = StreamRank { is_unwanted, stream: Some(stream), copy, ..it.rank };
                order.entries.push(it);
            }
        }
        let running = [0.7, 0.9, 0.9, 0.1, 1.6, 2.0, 2.0, 1.1, 4.0].map(|factor| {
            let placed = order
                .place(factor)
                .map(|(it, place)| Entry { load: StreamLoad { place, ..it.load }, ..it });
            order.entries = placed.collect();
            order.entries.sort_by_key(|it| it.handle);
            let running = order.entries.iter().filter(|it| it.runs());
            String::from_iter(running.map(|it| it.handle.0.to_string()))
        });
        assert_eq!(
            running,
            [
                "22334455",
                "223455",
                "2255",
                "25",
                "25",
                "2255",
                "22334455",
                "22334455",
                "001122334455"
            ]
        );
    }

    /// The ids that run after each factor, of connections with one stream each.
    fn running<const N: usize>(
        streams: &[(Priority, i16, f64)],
        factors: [f64; N],
    ) -> [Vec<usize>; N] {
        let entries = streams.iter().enumerate().map(|(index, it)| entry(index, *it)).collect();
        let mut order = Order { entries };
        factors.map(|factor| {
            let placed = order.place(factor).map(|(it, place)| Entry {
                load: StreamLoad { place, ..it.load },
                lags: false,
                ..it
            });
            order.entries = placed.collect();
            let running = order.entries.iter().filter(|it| it.load.place != Place::Paused);
            running.map(|it| it.handle.0).collect()
        })
    }

    #[test]
    fn streams_are_kept_by_priority_then_importance_then_id() {
        use Priority::{High, Low, Normal};
        let streams = [(Low, 9), (Normal, -1), (Normal, 0), (Normal, 0), (Normal, 1), (High, -9)];
        let [most, few, more, again] =
            running(&streams.map(|(a, b)| (a, b, 2_000.0)), [0.9, 0.5, 1.7, 1.4]);
        assert_eq!([&most[..], &few, &again], [&[5, 4, 2, 3, 1][..], &[5, 4], &[5, 4, 2, 3]]);
        assert_eq!(more, [5, 4, 2], "room for 1.7 times the load is no room for twice");
    }

    #[test]
    fn a_huge_stream_goes_first_and_comes_back_only_if_it_fits() {
        let streams = [20_000.0, 2_000.0, 2_000.0].map(|rate| (Priority::Normal, 0, rate));
        let [paused, .., still, resumed] = running(&streams, [0.7, 3.0, 3.0, 3.0, 3.0, 6.0]);
        assert_eq!([&paused[..], &still, &resumed], [&[1, 2][..], &[1, 2], &[1, 2, 0]]);
    }

    #[test]
    fn two_cranes_that_run_away_pause_neither_of_two_others() {
        let streams =
            [20_000.0, 20_000.0, 2_000.0, 2_000.0].map(|rate| (Priority::Normal, 0, rate));
        assert_eq!(running(&streams, [0.6]), [[2, 3, 0]]);
    }

    #[test]
    fn streams_that_cannot_fill_a_thread_are_not_paused() {
        assert_eq!(running(&[(Priority::Normal, 0, 1_000.0); 2], [0.4]), [[0, 1]]);
        let uneven = [200.0, 2_000.0].map(|rate| (Priority::Normal, 0, rate));
        assert_eq!(running(&uneven, [0.4]), [[0, 1]]);
    }

    #[test]
    fn a_step_stops_at_a_huge_connection_that_is_half_of_it() {
        let streams = [6_000.0, 2_000.0, 2_000.0, 2_000.0].map(|rate| (Priority::Normal, 0, rate));
        assert_eq!(running(&streams, [0.4]), [[1, 2, 3]]);
    }
}
