//! One direction of one hop of one stream, free of I/O: datagrams and a time in, and out again
//! later, or twice, or damaged, or never. A link plays its own faults by the clock.
//!
//! ```text
//! usual hop:              MTU, cut -> queue and rate limit -> loss -> delay
//! hop with a bottleneck:  MTU, cut -> loss -> bottleneck, perhaps shared -> delay
//! ```

mod attack;
mod bottleneck;
mod hold;
mod loss;
mod plan;
mod queue;
mod sharing;
mod tcp;
mod wire;

use fastrand::Rng;

use self::attack::{Forger, Replayer};
use self::bottleneck::Outcome;
use self::hold::Holder;
use self::loss::Loss;
pub use self::plan::capacity_mbit;
pub(crate) use self::plan::short_fades;
use self::plan::{Conditions, Plan};
use self::queue::Queue;
use self::sharing::Attachment;
pub use self::sharing::Bottlenecks;
pub use self::wire::{Flow, HopTally, Wire};
use crate::histogram::slot;
use crate::scenario::{Action, Direction, Hop, Scenario};
use crate::time::{MILLI, Nanos};

/// Which link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct LinkId {
    /// Its stream.
    pub stream: usize,
    /// Its path's place in the scenario.
    pub path: usize,
    /// Its hop.
    pub hop: Hop,
    /// Its direction.
    pub direction: Direction,
}

/// A link. Each datagram keeps a `Tag` of the driver's, such as the relay that it is for; replayed
/// and forged ones take a real one's.
///
/// Times are on any clock of the driver's that does not go back. Its rate and delay bound the memory
/// that it uses.
#[derive(Debug)]
pub struct Link<Tag> {
    id: LinkId,
    plan: Plan,
    /// The driver's time at the scenario's zero.
    origin: Option<Nanos>,
    conditions: Conditions,
    next_change: Nanos,
    rng: Rng,
    loss: Loss,
    /// When the rate limit will have let through all that is queued, if the rate stays as it is.
    idle_at: Nanos,
    /// From the scenario's start, it replaces the rate limit.
    bottleneck: Option<Attachment<Tag>>,
    last_due: Nanos,
    in_flight: Queue<Tag>,
    /// What [`poll_together`](Self::poll_together) has taken from a link that has an attacker.
    polled: Queue<Tag>,
    replayers: Vec<Replayer<Tag>>,
    forgers: Vec<Forger<Tag>>,
    holders: Vec<Holder<Tag>>,
    tally: HopTally,
}

impl<Tag: Copy> Link<Tag> {
    /// A link that carries datagrams from `now`, with no fault until it is [`start`](Self::start)ed.
    pub fn new(scenario: &Scenario, id: LinkId, now: Nanos, shared: &mut Bottlenecks<Tag>) -> Self {
        let plan = Plan::new(scenario, id);
        let (mut replayers, mut forgers, mut holders) = (Vec::new(), Vec::new(), Vec::new());
        for (n, fault) in (0..).zip(scenario.hop_faults(id.path, id.hop)) {
            let (active_times, rng) =
                (scenario.active_times(fault), plan.seed.named("forger").child(n).rng());
            match fault.action {
                Action::Replay { ago_s, .. } => replayers.push(Replayer::new(active_times, ago_s)),
                Action::Hold { direction, hold_s, release_ms, .. }
                    if direction.stops(id.direction) =>
                {
                    holders.push(Holder::new(active_times, hold_s, release_ms));
                }
                Action::Garbage { pps, .. } => {
                    forgers.push(Forger::new(active_times, pps, plan.mtu - plan.header_bytes, rng));
                }
                _ => {}
            }
        }
        let conditions = plan.conditions(id.direction, None);
        Self {
            id,
            origin: None,
            next_change: Nanos::MAX,
            rng: plan.seed.rng(),
            loss: plan.loss(&conditions, now, Nanos::MAX),
            idle_at: now,
            bottleneck: plan.radio.as_ref().and_then(|_| shared.attach(scenario, id)),
            last_due: now,
            in_flight: Queue::default(),
            polled: Queue::default(),
            replayers,
            forgers,
            holders,
            tally: HopTally::default(),
            conditions,
            plan,
        }
    }

    /// Says that it carries so many streams, as a shared hop does. Forgeries come for each of them.
    pub fn shared_by(mut self, streams: usize) -> Self {
        self.forgers.iter_mut().for_each(|forger| forger.multiply_rate(streams));
        self
    }

    /// Says when the scenario's clock starts, which may be a little ahead. Faults and the counting
    /// of the wire run from then.
    pub fn start(&mut self, origin: Nanos) {
        self.origin = Some(origin);
        self.next_change = origin;
        self.forgers.iter_mut().for_each(|forger| forger.start(origin));
    }

    /// Whether a datagram that is offered now gets the ECN mark CE. The driver carries the mark in its tag.
    pub fn marks(&self, now: Nanos) -> bool {
        self.plan.marks_above.is_some_and(|queue| self.idle_at > now + queue)
    }

    /// Takes a datagram in.
    pub fn offer(&mut self, now: Nanos, tag: Tag, datagram: &[u8]) {
        self.advance_to(now);
        let bytes = datagram.len() + self.plan.header_bytes;
        self.flow_at(now).into_iter().for_each(|flow| flow.count_offered(bytes));
        let (conditions, elapsed) = (self.conditions, self.elapsed(now));
        let entry = Entry { at: now, conditions, tag };
        if bytes > self.plan.mtu {
            self.leave_queue(entry, Err(Dropped::OverMtu), datagram);
        } else if conditions.cut || bytes > conditions.real_mtu {
            self.leave_queue(entry, Err(Dropped::Cut), datagram);
        } else if let Some((bottleneck, elapsed)) = self.bottleneck.as_mut().zip(elapsed) {
            match self.loss.takes(now) {
                true => self.leave_queue(entry, Err(Dropped::Lost), datagram),
                false => bottleneck.offer(elapsed, bytes, (entry, datagram.to_vec())),
            }
        } else {
            let departure = self.limit_rate(now, bytes);
            self.leave_queue(entry, departure, datagram);
        }
    }

    /// Takes in a datagram that an attacker added to the hop before. It bypasses the queue and the
    /// loss, but not a cut or the delay.
    pub fn offer_injected(&mut self, now: Nanos, tag: Tag, datagram: &[u8]) {
        self.advance_to(now);
        if !self.conditions.cut {
            self.in_flight.push(now + self.conditions.delay, tag, datagram);
        }
    }

    /// When [`poll`](Self::poll) next has work.
    pub fn next_due(&self) -> Option<Nanos> {
        let replayed = self.replayers.iter().filter_map(Replayer::next_due);
        let forged = self.forgers.iter().filter_map(Forger::next_due);
        let served = self.bottleneck.as_ref().and_then(|b| Some(b.next_due()? + self.origin?));
        let held = self.holders.iter().filter_map(Holder::next_due);
        replayed.chain(forged).chain(served).chain(held).chain(self.in_flight.next_due()).min()
    }

    /// Hands `deliver` each datagram that is due by `now`, with the time at which it was due.
    pub fn poll(&mut self, now: Nanos, mut deliver: impl FnMut(Nanos, Tag, &[u8])) {
        self.poll_carried(now, &mut deliver);
        self.poll_injected(now, &mut deliver);
    }

    /// Like [`poll`](Self::poll), but lends all the datagrams at once, so that one system call can send
    /// them from where they are. Call [`free_buffers`](Self::free_buffers) afterwards.
    pub fn poll_together(&mut self, now: Nanos) -> impl Iterator<Item = (Nanos, Tag, &[u8])> {
        if self.replayers.is_empty() && self.forgers.is_empty() && self.holders.is_empty() {
            self.leave_bottleneck(now);
            return self.in_flight.take_due(now);
        }
        let mut polled = std::mem::take(&mut self.polled);
        self.poll(now, |due, tag, datagram| _ = polled.push(due, tag, datagram));
        self.polled = polled;
        self.polled.take_due(Nanos::MAX)
    }

    /// Lets this thread's links use again the memory of the datagrams that have left.
    pub fn free_buffers(&mut self) {
        self.in_flight.free_buffers();
        self.polled.free_buffers();
    }

    /// The first half of [`poll`](Self::poll): the datagrams that were offered to the link.
    pub fn poll_carried(&mut self, now: Nanos, mut deliver: impl FnMut(Nanos, Tag, &[u8])) {
        self.leave_bottleneck(now);
        while let Some((due, tag, datagram)) = self.in_flight.pop(now) {
            let origin = self.origin.unwrap_or(Nanos::MAX);
            if self.holders.iter_mut().any(|holder| holder.takes(origin, due, tag, datagram)) {
                continue;
            }
            self.replayers.iter_mut().for_each(|r| r.overhear(self.origin, due, tag, datagram));
            self.forgers.iter_mut().for_each(|forger| forger.overhear(tag, datagram));
            deliver(due, tag, datagram);
        }
        self.holders.iter_mut().for_each(|holder| holder.poll(now, &mut deliver));
    }

    /// The second half: replayed and forged datagrams, which must bypass any further queue.
    pub fn poll_injected(&mut self, now: Nanos, mut deliver: impl FnMut(Nanos, Tag, &[u8])) {
        self.replayers.iter_mut().for_each(|r| r.poll(self.origin, now, &mut deliver));
        self.forgers.iter_mut().for_each(|forger| forger.poll(now, &mut deliver));
    }

    /// When a datagram of `bytes` leaves the hop's own rate limit, or why it goes no further.
    fn limit_rate(&mut self, now: Nanos, bytes: usize) -> Result<Nanos, Dropped> {
        let Conditions { nanos_per_byte, bucket_bytes, .. } = self.conditions;
        let time_for = |bytes: f64| (bytes * nanos_per_byte) as Nanos;
        let idle_at = self.idle_at.max(now) + time_for(bytes as f64);
        let is_full = match bucket_bytes {
            Some(bucket) => idle_at > now + time_for(bucket.into()),
            None => self.idle_at > now + self.plan.queue,
        };
        if is_full {
            return Err(Dropped::QueueFull);
        }
        self.idle_at = idle_at;
        if self.loss.takes(now) {
            return Err(Dropped::Lost);
        }
        // A policer delays nothing.
        Ok(if bucket_bytes.is_some() { now } else { self.last_departure() })
    }

    /// When the last queued datagram leaves, if the queue is served at the rate of each moment.
    fn last_departure(&self) -> Nanos {
        let (mut departure, mut change, mut before) =
            (self.idle_at, self.next_change, self.conditions);
        while let Some(elapsed) = self.elapsed(change).filter(|_| change < departure) {
            let after = self.plan.conditions(self.id.direction, Some(elapsed));
            departure = change + after.time_for_backlog(departure - change, &before);
            let next = self.plan.next_change(elapsed);
            (change, before) = (next.map_or(Nanos::MAX, |next| change - elapsed + next), after);
        }
        departure
    }

    fn leave_bottleneck(&mut self, now: Nanos) {
        while let Some(Outcome { item: (entry, datagram), departure }) = self.poll_bottleneck(now) {
            self.leave_queue(entry, departure.ok_or(Dropped::QueueFull), &datagram);
        }
    }

    /// The bottleneck's next outcome for this link, with its time on the driver's clock.
    fn poll_bottleneck(&mut self, now: Nanos) -> Option<Outcome<Queued<Tag>>> {
        let (bottleneck, origin) = self.bottleneck.as_mut().zip(self.origin)?;
        let Outcome { item, departure } = bottleneck.poll(now.checked_sub(origin)?)?;
        Some(Outcome { item, departure: departure.map(|elapsed| origin + elapsed) })
    }

    /// Counts what the queue did with a datagram, and puts it in flight unless it was dropped.
    fn leave_queue(&mut self, entry: Entry<Tag>, departure: Result<Nanos, Dropped>, data: &[u8]) {
        let outcome = departure.and_then(|at| Ok((at, self.extra_delay(at).ok_or(Dropped::Lost)?)));
        if let Some(flow) = self.flow_at(entry.at) {
            flow.count_outcome(outcome.map(|(departure, _)| departure - entry.at));
        }
        let Ok((departure, extra_delay)) = outcome else { return };

        let Conditions { delay, jitter, reorder, duplicate, corrupt, .. } = entry.conditions;
        for _ in 0..1 + u8::from(self.chance(duplicate)) {
            let mut due = departure + delay + extra_delay + self.rng.u64(..=jitter);
            self.last_due = self.last_due.max(due);
            if !reorder {
                due = self.last_due;
            }
            let damaged = self.chance(corrupt) && !data.is_empty();
            let copy = self.in_flight.push(due, entry.tag, data);
            if damaged {
                attack::flip_a_bit(copy, &mut self.rng);
            }
        }
    }

    /// What a recording adds to the delay of a datagram that leaves at `at`; `None` is a loss.
    fn extra_delay(&self, at: Nanos) -> Option<Nanos> {
        match (&self.plan.radio, self.elapsed(at)) {
            (Some(radio), Some(elapsed)) => radio.extra_delay(elapsed / MILLI),
            _ => Some(0),
        }
    }

    /// The scenario's time at `at`, unless that is before its start.
    fn elapsed(&self, at: Nanos) -> Option<Nanos> {
        at.checked_sub(self.origin?)
    }

    /// The tally for datagrams that enter at `at`, unless that is outside the scenario.
    fn flow_at(&mut self, at: Nanos) -> Option<&mut Flow> {
        let elapsed = self.elapsed(at).filter(|&elapsed| elapsed < self.plan.end)?;
        Some(slot(&mut self.tally.slots, (elapsed / self.plan.slot) as usize))
    }

    fn advance_to(&mut self, now: Nanos) {
        while now >= self.next_change {
            self.change_conditions();
        }
    }

    fn change_conditions(&mut self) {
        let origin = self.origin.expect("conditions change only after the start");
        let elapsed = self.next_change - origin;
        let conditions = self.plan.conditions(self.id.direction, Some(elapsed));
        let backlog = self.idle_at.saturating_sub(self.next_change);
        self.idle_at = self.next_change + conditions.time_for_backlog(backlog, &self.conditions);
        let reseeded = self.plan.reseed_at(elapsed);
        if reseeded {
            self.rng = self.plan.seed.rng();
        }
        // Starting anew at zero makes outages fall at the same times however long the warm-up took.
        if elapsed == 0 || reseeded || conditions.loss != self.conditions.loss {
            self.loss = self.plan.loss(&conditions, self.next_change, elapsed);
        }
        self.conditions = conditions;
        self.next_change = self.plan.next_change(elapsed).map_or(Nanos::MAX, |at| origin + at);
    }

    fn chance(&mut self, share: f64) -> bool {
        share > 0.0 && self.rng.f64() < share
    }
}

/// How a datagram entered a link. It keeps the conditions of that time while it queues, except the rate.
#[derive(Clone, Copy, Debug)]
struct Entry<Tag> {
    at: Nanos,
    conditions: Conditions,
    tag: Tag,
}

/// A datagram in a bottleneck.
type Queued<Tag> = (Entry<Tag>, Vec<u8>);

/// Why a link did not carry a datagram.
#[derive(Clone, Copy, Debug)]
enum Dropped {
    OverMtu,
    Cut,
    QueueFull,
    Lost,
}
