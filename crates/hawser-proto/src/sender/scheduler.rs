//! What goes on which path, and when.
//!
//! A new symbol is booked on each path's lanes, as that path's [`Duty`] says. Whenever a path has
//! room, its lanes are served in strict order, and a repair is mixed only then. So a path that is
//! short of room loses its least valuable repairs, and none is sent that would come too late.

use std::collections::VecDeque;
use std::ops::Range;

use super::crowding::Crowding;
use super::duty::{Duty, Stripe};
use super::lane::{Booking, Lags, Lane};
use super::window::Window;
use crate::pacer::Pacer;
use crate::{GUARD, Time, TimeDelta};

/// What a source costs on the wire beside its symbol.
const SOURCE_OVERHEAD: usize = 60;
/// A symbol is small if it is at most this share of the usual length, which fades by this factor
/// with each symbol.
const SMALL: f64 = 0.25;
const USUAL_LEN_FADE: f64 = 0.99;
/// A path with at least this load gets a copy of every small symbol.
const COPIES_SMALL_FROM: f64 = 0.25;
/// The widest dense repair.
const MAX_WIDTH: u64 = 256;

/// The lanes of a path, in the order that they are served, after its sources.
const COPIES: usize = 0;
const STAGGERED: usize = 1;
/// Then those that deal each symbol into one of one, two and three hands.
const DEALT: usize = 2;
const MOST_HANDS: usize = 3;
type Lanes = [Lane; DEALT + MOST_HANDS];

/// The lags are from a search, in `journal/repair-shape.md`.
fn lanes() -> Lanes {
    const LAST_CHANCE: Lags = Lags::between(0.98, 1.0);
    [
        Lane::new(&[Lags::AT_ONCE]),
        Lane::new(&[Lags::AT_ONCE, Lags::riding_from(0.72)]),
        Lane::new(&[Lags::between(0.95, 0.97)]),
        // If the early hand could wait much longer, it would drift up to the late one's neighbours.
        Lane::new(&[Lags::between(0.29, 0.7), LAST_CHANCE]),
        Lane::new(&[Lags::between(0.13, 0.55), Lags::between(0.45, 0.86), LAST_CHANCE]),
    ]
}

pub struct Scheduler {
    paths: Vec<Path>,
    /// The first symbol that has not been booked.
    next: u64,
    /// The longest symbol lately.
    usual_len: f64,
}

struct Path {
    duty: Duty,
    /// The symbols for which this is the first way, and their bytes on the wire.
    sources: VecDeque<(Booking, usize)>,
    source_bytes: usize,
    lanes: Lanes,
    /// Where the path last stopped carrying the whole stream.
    whole_until: u64,
    crowding: Crowding,
    /// Repairs that have been earned, and not yet booked or sent.
    dealt_credit: f64,
    dense_credit: f64,
    /// The birth of the oldest symbol that has earned a dense repair and been in none.
    unmixed: Option<Time>,
    /// When it last had something to send.
    sent_at: Time,
}

impl Scheduler {
    pub fn new(paths: usize, window: &Window) -> Self {
        let path = |_| Path {
            duty: Duty::default(),
            sources: VecDeque::new(),
            source_bytes: 0,
            lanes: lanes(),
            whole_until: 0,
            crowding: Crowding::default(),
            dealt_credit: 0.0,
            dense_credit: 0.0,
            unmixed: None,
            sent_at: Time::default(),
        };
        Self { paths: (0..paths).map(path).collect(), next: window.numbers().end, usual_len: 0.0 }
    }

    /// What a full datagram costs on the wire.
    pub fn usual_bytes(&self) -> usize {
        self.usual_len as usize + SOURCE_OVERHEAD
    }

    /// Whether the stream comes in clumps too big for this path to carry within its horizon.
    pub fn is_crowded(&self, path: usize) -> bool {
        self.paths[path].crowding.is_crowded()
    }

    pub fn duty(&self, path: usize) -> &Duty {
        &self.paths[path].duty
    }

    /// A path that is now to carry the whole stream starts with the live window, so that a cut is
    /// made good from the instant that it happened, and not from when it was noticed.
    pub fn set_duties(&mut self, now: Time, duties: &[Duty], window: &Window) {
        for (path, &duty) in self.paths.iter_mut().zip(duties) {
            let carried = std::mem::replace(&mut path.duty, duty).carries;
            if carried == Stripe::ALL {
                path.whole_until = self.next;
            } else if duty.carries == Stripe::ALL {
                let live = window.born_since(now - duty.reach.horizon - GUARD / 2);
                let missed = (live.start.max(path.whole_until)..live.end)
                    .filter(|&number| !carried.contains(number));
                missed
                    .filter_map(|number| window.booking(number))
                    .for_each(|it| path.queue_source(it, window));
            }
        }
    }

    /// Whether a message of this age could still arrive in time, behind what is queued.
    pub fn has_room(&self, age: TimeDelta, pacers: &[Pacer]) -> bool {
        self.paths.iter().zip(pacers).any(|(path, pacer)| {
            path.duty.trusted && age + path.wait(pacer) <= path.duty.reach.horizon
        })
    }

    /// Books the window's new symbols, and returns what one copy of them costs on the wire.
    pub fn book(&mut self, window: &Window, pacers: &[Pacer]) -> usize {
        let mut bytes = 0;
        for booking in (self.next..window.numbers().end).filter_map(|number| window.booking(number))
        {
            let len = window.symbol(booking.number).len();
            bytes += len + SOURCE_OVERHEAD;
            self.usual_len = (self.usual_len * USUAL_LEN_FADE).max(len as f64);
            let small = len as f64 <= self.usual_len * SMALL;
            let first = self.first_way(booking.number, small, pacers);
            for (index, path) in self.paths.iter_mut().enumerate() {
                let takes = pacers[index].time_for(len + SOURCE_OVERHEAD);
                path.crowding.add_symbol(booking.born, takes, path.duty.reach.horizon);
                if first == Some(index) {
                    path.queue_source(booking, window);
                }
                if small {
                    path.book_small(booking, first == Some(index));
                } else {
                    path.book_large(booking, first == Some(index));
                }
            }
        }
        self.next = window.numbers().end;
        bytes
    }

    /// The path that the plan names, unless a burst has queued so much there that another would be
    /// sooner. Then the paths take different symbols, where their copies would all be of the first.
    fn first_way(&self, number: u64, small: bool, pacers: &[Pacer]) -> Option<usize> {
        let trusted =
            || self.paths.iter().zip(pacers).enumerate().filter(|(_, (path, _))| path.duty.trusted);
        let planned = trusted().find(|(_, (path, pacer))| {
            !small
                && path.duty.sources.contains(number)
                && path.wait(pacer) <= path.duty.reach.aim / 2
        });
        let soonest =
            || trusted().min_by_key(|(_, (path, pacer))| path.duty.delay + path.wait(pacer));
        planned.or_else(soonest).map(|(index, _)| index)
    }

    /// Forgets what can no longer be saved. This is what bounds the queues.
    pub fn expire(&mut self, now: Time, index: usize, window: &Window, backlog: TimeDelta) {
        let path = &mut self.paths[index];
        let (since, first) = (now + backlog - path.duty.reach.horizon, window.numbers().start);
        path.lanes.iter_mut().for_each(|lane| lane.expire(since, first));
        // A source is worth sending for as long as it lives: the delay may be less than is feared.
        while let Some((_, bytes)) =
            path.sources.pop_front_if(|(booking, _)| booking.number < first)
        {
            path.source_bytes -= bytes;
        }
    }

    /// Leaves in `mix` the symbols of the path's next datagram, if one is due.
    pub fn next_mix(
        &mut self,
        now: Time,
        index: usize,
        window: &Window,
        backlog: TimeDelta,
        mix: &mut Vec<Range<u64>>,
    ) -> bool {
        mix.clear();
        let path = &mut self.paths[index];
        while let Some((Booking { number, .. }, bytes)) = path.sources.pop_front() {
            path.source_bytes -= bytes;
            if window.numbers().contains(&number) {
                mix.push(number..number + 1);
                path.sent_at = now;
                return true;
            }
        }
        self.expire(now, index, window, backlog);
        let path = &mut self.paths[index];
        let reach = path.duty.reach;
        let soon = if path.sent_at == now { now + reach.haste } else { now };
        if let Some(lane) =
            path.lanes.iter_mut().find(|lane| lane.due(reach).is_some_and(|due| due <= soon))
        {
            path.sent_at = now;
            lane.take(soon, reach, mix);
        } else if path.dense_due().is_some_and(|due| due <= now) {
            let live = window.born_since(now + backlog - reach.horizon);
            path.dense_credit = (path.dense_credit - 1.0)
                .min((live.end - live.start) as f64 * path.duty.dense)
                .max(0.0);
            path.unmixed = None;
            mix.extend(
                Some(live.start.max(live.end - MAX_WIDTH)..live.end).filter(|run| !run.is_empty()),
            );
        }
        !mix.is_empty()
    }

    /// When the path will next have something to send.
    pub fn next_due(&self, index: usize) -> Option<Time> {
        let path = &self.paths[index];
        let source = path.sources.front().map(|(booking, _)| booking.born);
        let lanes = path.lanes.iter().filter_map(|lane| lane.due(path.duty.reach));
        lanes.chain(source).chain(path.dense_due()).min()
    }
}

impl Path {
    fn wait(&self, pacer: &Pacer) -> TimeDelta {
        pacer.time_for(self.source_bytes)
    }

    fn queue_source(&mut self, booking: Booking, window: &Window) {
        let bytes = window.symbol(booking.number).len() + SOURCE_OVERHEAD;
        self.sources.push_back((booking, bytes));
        self.source_bytes += bytes;
    }

    /// In a repair, a small symbol would cost as much as a large one. Plain repeats are cheaper.
    fn book_small(&mut self, booking: Booking, queued: bool) {
        if !queued && self.duty.load() >= COPIES_SMALL_FROM {
            self.lanes[COPIES].book(booking, self.duty.reach);
        }
        if self.duty.carries == Stripe::ALL && self.duty.dealt > 0.0 {
            self.lanes[DEALT].book(booking, self.duty.reach);
        }
    }

    fn book_large(&mut self, booking: Booking, queued: bool) {
        if !queued && self.duty.carries.contains(booking.number) {
            self.lanes[if self.duty.staggered { STAGGERED } else { COPIES }]
                .book(booking, self.duty.reach);
        }
        // The fewest hands that can be afforded; between two rates, some symbols get each.
        let most = self.duty.dealt.ceil() + 1.0;
        self.dealt_credit = (self.dealt_credit + self.duty.dealt).min(most);
        let mut rate = self.duty.dealt;
        while rate > 0.0 {
            let fewest = ((1.0 / rate) as usize).clamp(1, MOST_HANDS);
            let Some(hands) =
                (fewest..=MOST_HANDS).find(|&hands| self.dealt_credit * hands as f64 >= 1.0)
            else {
                break;
            };
            self.lanes[DEALT + hands - 1].deal(booking, self.duty.reach);
            self.dealt_credit -= 1.0 / hands as f64;
            rate -= 1.0;
        }
        if self.duty.dense > 0.0 {
            self.dense_credit += self.duty.dense;
            self.unmixed.get_or_insert(booking.born);
        }
    }

    /// A dense repair is due when one is earned or, for the last symbols before a pause, when it
    /// would otherwise come too late.
    fn dense_due(&self) -> Option<Time> {
        if self.dense_credit >= 1.0 {
            Some(Time::default())
        } else {
            Some(self.unmixed? + self.duty.reach.aim)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::lane::Reach;
    use super::*;
    use crate::Rate;
    use crate::handshake::Agreement;
    use crate::wire::FIRST_NUMBER;

    fn at(millis: u64) -> Time {
        Time::default() + TimeDelta::from_millis(1_000 + millis)
    }

    /// A path with a horizon of 40 ms, and nothing to do.
    fn idle() -> Duty {
        let reach = Reach::new(TimeDelta::from_millis(40), TimeDelta::ZERO, TimeDelta::ZERO);
        Duty { trusted: true, reach, ..Duty::default() }
    }

    fn first() -> Duty {
        Duty { sources: Stripe::ALL, carries: Stripe::ALL, ..idle() }
    }

    /// Books a message at each of these times.
    fn booked(duties: &[Duty], times: &[u64]) -> (Scheduler, Window) {
        let mut window = Window::new(&Agreement::example());
        let mut scheduler = Scheduler::new(duties.len(), &window);
        scheduler.set_duties(at(0), duties, &window);
        times.iter().for_each(|&time| window.push(at(time), &[0; 1_000]));
        scheduler.book(&window, &vec![Pacer::new(Rate(45_000_000)); duties.len()]);
        (scheduler, window)
    }

    /// The symbols of each datagram that a path has for this time.
    fn sent((scheduler, window): &mut (Scheduler, Window), path: usize, now: u64) -> Vec<Vec<u64>> {
        let (mut sent, mut mix) = (Vec::new(), Vec::new());
        while scheduler.next_mix(at(now), path, window, TimeDelta::ZERO, &mut mix) {
            sent.push(mix.drain(..).flatten().map(|number| number - FIRST_NUMBER).collect());
        }
        sent
    }

    #[test]
    fn sources_go_before_repairs_and_no_repair_goes_that_would_be_late() {
        let mut stream = booked(&[Duty { dense: 0.5, ..first() }], &[0, 1]);
        assert_eq!(sent(&mut stream, 0, 1), [vec![0], vec![1], vec![0, 1]]);

        let mut held_up = booked(&[Duty { dense: 0.5, dealt: 1.0, ..first() }], &[0, 1]);
        assert_eq!(sent(&mut held_up, 0, 42), [[0], [1]]);
    }

    #[test]
    fn a_path_that_takes_over_starts_with_all_that_it_can_still_save() {
        let mut stream = booked(&[first(), idle()], &[0, 20, 45]);
        assert!(sent(&mut stream, 1, 50).is_empty());
        stream.0.set_duties(at(50), &[idle(), first()], &stream.1);
        assert_eq!(sent(&mut stream, 1, 50), [[1], [2]]);
    }
}
