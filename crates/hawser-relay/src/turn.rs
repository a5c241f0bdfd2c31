//! One turn of a relay, in which no connection may take more than its slice of the thread.
//!
//! A relay has no clock, and sends for all connections together. So it counts the time that each
//! connection costs, and does not measure it.

use arrayvec::ArrayVec;
use hawser_plane::fair_queue::{SLICE, TinyRecords};
use hawser_trunk::hop::Content;
use hawser_wire::format::packet::{DATA_OVERHEAD, DataPacket};
use hawser_wire::format::trunk::{OwnRecord, Record, RecordHead, Records, TrunkDatagram};
use hawser_wire::format::{DatagramType, Header, Kind};
use hawser_wire::{ConnectionId, DropReason, Envelope, Outbox, Received, Time, TimeDelta};

use super::entry::FlowKey;
use super::initials::Waiting;
use super::overload::Demand;
use super::{Backlog, Origin, Relay, note_work};

/// The time that a connection is charged for a record, and for one that may take a send of its own because
/// its size differs from the last one's.
const RECORD_TIME: TimeDelta = TimeDelta::from_nanos(400);
const SEND_TIME: TimeDelta = TimeDelta::from_micros(3);
/// Records whose sizes differ by no more than this are padded to one size.
const SAME_SIZE_WITHIN: usize = 16;
/// The fair queue is told of a flow's time in lumps of this much, which bounds by how much it can exceed its slice.
const LEAST_CHARGE: TimeDelta = TimeDelta::from_micros(10);
/// The time of checking a token, and of the key exchange for a new trunk.
const TOKEN_TIME: TimeDelta = TimeDelta::from_micros(1);
const KEY_EXCHANGE_TIME: TimeDelta = TimeDelta::from_micros(60);
/// If so many connections are deferred, it is the thread that is behind, and not one costly connection.
const MANY_DEFERRED: usize = 8;
/// A relay's sockets all have this number.
const SOCKET: usize = 0;
/// It looks ahead over so many runs of a batch.
const RUNS_AT_ONCE: usize = 48;

/// What an authentic datagram says of all its records.
#[derive(Clone, Copy)]
struct Opened {
    origin: Origin,
    opener: ConnectionId,
    congested: bool,
}

impl Relay {
    /// Says how long the next batch has waited, and what waits behind it. Returns whether the relay is late,
    /// and so does not recode the batch.
    pub fn begin_batch(&mut self, now: Time, mut backlog: Backlog) -> bool {
        if self.has_many_deferred() {
            (backlog.waited, backlog.has_more) = (backlog.waited.max(self.deferred_wait), true);
        }
        self.admission.overload.note_batch(now, backlog, self.entries.len() > 1);
        self.admission.overload.is_late()
    }

    /// Says how long the turn that has just ended took, with its reading and sending. Now and then it asks for the
    /// thread's processor time.
    pub fn note_busy_time(
        &mut self,
        now: Time,
        busy: TimeDelta,
        run_time: impl FnOnce() -> TimeDelta,
    ) {
        self.revision.0 += u64::from(self.admission.overload.note_turn(now, busy, run_time));
    }

    /// Whether it is behind, or refuses some connections.
    pub fn is_overloaded(&self) -> bool {
        self.admission.overload.is_overloaded()
    }

    /// The work of recoding that it has counted since its start.
    pub fn work(&self) -> hawser_codec::Work {
        self.stats.work
    }

    fn has_many_deferred(&self) -> bool {
        self.fair_queue.deferred_count() >= MANY_DEFERRED
    }

    /// Answers or forwards what a datagram holds. If any of it is dropped, returns the first reason. All are
    /// counted in [`drops`](Self::drops).
    pub fn handle_datagram(
        &mut self,
        now: Time,
        received: Received<'_>,
        outbox: &mut Outbox,
    ) -> Result<(), DropReason> {
        self.handle_datagrams(now, [received], outbox)
    }

    /// The same for several, which costs less for each. Each may be a [run](Envelope::segment).
    pub fn handle_datagrams<'a>(
        &mut self,
        now: Time,
        datagrams: impl IntoIterator<Item = Received<'a>>,
        outbox: &mut Outbox,
    ) -> Result<(), DropReason> {
        self.admission.overload.note_clock(now);
        let mut datagrams = datagrams.into_iter().fuse();
        loop {
            let mut runs = ArrayVec::<_, RUNS_AT_ONCE>::new();
            runs.extend(datagrams.by_ref().take(RUNS_AT_ONCE));
            self.ahead.read(&runs, &self.entries);
            for (index, run) in runs.iter().enumerate() {
                self.ahead.fetch(index, &self.entries);
                self.take_run(now, run, outbox);
            }
            if !runs.is_full() {
                break;
            }
        }
        self.first_drop.take().map_or(Ok(()), Err)
    }

    fn take_run(&mut self, now: Time, run: &Received<'_>, outbox: &mut Outbox) {
        // The header of the last datagram, if that was authentic. An overloaded relay first asks whether to open the next.
        let (mut last, may_go_on) = (None, !self.admission.overload.refuses_any());
        for bytes in run.datagrams() {
            let header = bytes.first_chunk::<{ Header::LEN }>();
            let next = last.filter(|&(it, _)| it == header).and_then(|(_, opened): (_, Opened)| {
                Some((opened, self.server.open_next(opened.origin.trunk, bytes)?))
            });
            let alone;
            let (opened, records) = if let Some(next) = next {
                next
            } else {
                let envelope = Envelope { segment: 0, ..run.envelope };
                alone = self.open(now, Received { envelope, bytes }, outbox);
                last = alone.as_ref().filter(|_| may_go_on).map(|it| (header, it.0));
                let Some((opened, content)) = &alone else { continue };
                (*opened, content.records())
            };
            self.take_records(now, &opened, records, outbox);
        }
    }

    /// Handles any datagram but for its records, which it returns.
    #[inline]
    fn open<'a>(
        &mut self,
        now: Time,
        received: Received<'a>,
        outbox: &mut Outbox,
    ) -> Option<(Opened, Content<'a>)> {
        let header = Header::parse(received.bytes).map_err(|it| self.count(Err(it))).ok()?;
        let opened = match header.kind {
            DatagramType::Initial | DatagramType::InitialWithCookie => {
                let outcome = self.offer_initial(now, header, received, outbox);
                self.first_drop = self.first_drop.or(outcome.err());
                return None;
            }
            DatagramType::Trunk
                if self.admission.overload.refuses_any()
                    && self.refuses_all(now, header, received.bytes) =>
            {
                Err(DropReason::Overloaded)
            }
            DatagramType::Trunk => self.server.open(now, header, received, &mut outbox.scratch),
            DatagramType::CookieReply | DatagramType::WrongVersion => Err(DropReason::Malformed),
        };
        let (trunk, content) = opened.map_err(|it| self.count(Err(it))).ok()?;
        let (path, author) = (header.path as u8, header.towards.peer());
        let origin = Origin { trunk, path, author, arrived: received.envelope.arrived };
        Some((Opened { origin, opener: header.connection, congested: content.congested }, content))
    }

    #[inline(always)]
    fn take_records(
        &mut self,
        now: Time,
        &Opened { ref origin, opener, congested }: &Opened,
        records: Records<'_>,
        outbox: &mut Outbox,
    ) {
        let mut tiny = TinyRecords::default();
        for Record { head, body } in records {
            let record = Record { head: RecordHead { congested, ..head }, body };
            let connection = opener.group().connection(head.member);
            if !self.fair_queue.is_deferred(connection)
                && let Some((outcome, time)) =
                    self.handle_in_flow(now, connection, origin, record, outbox)
            {
                self.turn_time = self.turn_time + time;
                self.admission.overload.bulk += u64::from(!head.urgent);
                self.count(outcome);
            } else {
                self.offer(now, opener, origin, record, &mut tiny, outbox);
            }
        }
    }

    /// Handles a record if it belongs to a known flow. Returns the outcome, and the time that it was charged.
    #[inline(always)]
    fn handle_in_flow(
        &mut self,
        now: Time,
        connection: ConnectionId,
        origin: &Origin,
        record @ Record { head, body }: Record<'_>,
        outbox: &mut Outbox,
    ) -> Option<(Result<(), DropReason>, TimeDelta)> {
        let stream = DataPacket::peek_stream(body);
        let stream = stream.filter(|_| head.kind.is_data() && body.len() >= DATA_OVERHEAD)?;
        self.recode_unless_of(now, connection, outbox);
        let (key, work) = ((connection, origin.path), self.stats.work);
        let entry = self.entries.get_mut(&key)?;
        let (revision, trunk) = (self.revision, origin.trunk);
        let flow = entry.find_flow(FlowKey { revision, trunk, console: head.console, stream })?;
        let out = &mut sending!(self, now, outbox);
        let has_work = match entry.admit_to_flow(now, flow, (origin, body.len()), &mut self.tokens)
        {
            Ok(()) => entry.pass_data(flow, (origin.arrived, record), &mut self.tokens, out),
            Err(reason) => Err(reason),
        };
        if has_work == Ok(true) {
            note_work(entry, key, self.recode, &mut self.due, &mut self.rng, out);
        }
        let time = TimeDelta::from_nanos(self.stats.work.0 - work.0)
            + record_time(&mut self.last_len, record);
        entry.uncharged = entry.uncharged + time;
        if entry.uncharged >= LEAST_CHARGE {
            self.fair_queue.charge(connection, std::mem::take(&mut entry.uncharged));
        }
        Some((has_work.map(drop), time))
    }

    /// A record can name any member. Until that is proved, its cost is the trunk's opener's.
    fn payer(&self, origin: &Origin, opener: ConnectionId, member: u8) -> ConnectionId {
        let is_attached = self.server.is_attached(origin.trunk, member);
        if is_attached { opener.group().connection(member) } else { opener }
    }

    /// Whether an overloaded relay can drop a datagram without checking its tag.
    #[cold]
    fn refuses_all(&self, now: Time, header: Header, datagram: &[u8]) -> bool {
        let refuses = |record: Record<'_>| {
            let connection = header.connection.group().connection(record.head.member);
            self.refuses(
                now,
                (connection, header.path as u8),
                (header.towards.peer(), None),
                record,
            )
        };
        // A probe or a part does not say whose it is.
        let are_refused = |mut records: Records<'_>| {
            !records.clone().own().any(|it| matches!(it, OwnRecord::Part(_)))
                && records.next().is_some_and(refuses)
                && records.all(refuses)
        };
        TrunkDatagram::parse(datagram).is_ok_and(|it| are_refused(it.records))
    }

    #[inline]
    fn count(&mut self, outcome: Result<(), DropReason>) {
        self.first_drop = self.first_drop.or(outcome.err());
        self.drops.count(outcome);
        self.admission.overload.count(Demand::of(outcome));
    }

    /// Handles an Initial, or queues it in a rush, if it is a known replay, or if its connection has had enough in this turn.
    fn offer_initial(
        &mut self,
        now: Time,
        header: Header,
        received: Received<'_>,
        outbox: &mut Outbox,
    ) -> Result<(), DropReason> {
        // Anyone can replay one.
        self.admission.overload.count(Demand::Excess);
        if self.server.is_replay(now, received.bytes)
            || self.initials.must_wait(header.connection)
            || self.admission.rush.is_on(now)
        {
            let initial =
                Waiting { header, envelope: received.envelope, bytes: received.bytes.into() };
            self.drops.overflowed += self.initials.push(initial);
            return Ok(());
        }
        let (outcome, time) = self.take_initial(now, header, received, outbox);
        self.turn_time = self.turn_time + time;
        // Anyone can invent connection ids, and they must not take up memory or another's time.
        if time > TOKEN_TIME {
            self.initials.charge(header.connection, time);
        }
        outcome
    }

    /// Returns the outcome, and the time that it took.
    fn take_initial(
        &mut self,
        now: Time,
        header: Header,
        received: Received<'_>,
        outbox: &mut Outbox,
    ) -> (Result<(), DropReason>, TimeDelta) {
        let trunks = self.server.opened;
        let outcome = self.handle_initial(now, header, received, outbox);
        self.drops.count(outcome);
        let answer = SEND_TIME * u64::from(outcome.is_ok());
        (outcome, TOKEN_TIME + answer + KEY_EXCHANGE_TIME * (self.server.opened - trunks))
    }

    /// Whether Initials wait, and the thread has time for them.
    fn may_take_initials(&self) -> bool {
        self.initials.is_busy() && self.admission.overload.has_time()
    }

    /// Gives the Initials that wait one slice, all together. In a rush a late thread does so too, since only
    /// its answers make the callers slow down.
    fn take_waiting_initials(&mut self, now: Time, outbox: &mut Outbox) {
        let mut used = TimeDelta::ZERO;
        while used < SLICE
            && (self.may_take_initials() || self.admission.rush.is_on(now))
            && let Some(Waiting { header, envelope, bytes }) = self.initials.pop()
        {
            let received = Received { envelope, bytes: &bytes };
            used = used + self.take_initial(now, header, received, outbox).1;
        }
    }

    /// Handles a record of a trunk that `opener` has opened, or queues it if the connection that pays for it is deferred.
    #[inline(never)]
    fn offer(
        &mut self,
        now: Time,
        opener: ConnectionId,
        origin: &Origin,
        record: Record<'_>,
        tiny: &mut TinyRecords,
        outbox: &mut Outbox,
    ) {
        let payer = self.payer(origin, opener, record.head.member);
        if tiny.drops(payer.member(), record.body) {
            self.drops.overflowed += 1;
            return self.admission.overload.count(Demand::Excess);
        }
        if self.fair_queue.is_deferred(payer) {
            tiny.note_queued(payer.member(), record.body);
            // A standby's records must not push out the controller's, or wait in front of them.
            let entry = self.entries.get(&(payer, origin.path));
            let is_standby = entry.and_then(|it| Some(it.is_standby(it.author_in(origin.trunk)?)));
            let queue = usize::from(is_standby != Some(false));
            self.drops.overflowed += self.fair_queue.push(
                payer,
                queue,
                (*origin, record.head),
                record.body,
                record.head.kind.has_symbols(),
            );
            self.turn_time = self.turn_time + record_time(&mut self.last_len, record);
            let demand = if self.has_many_deferred() { Demand::Honest } else { Demand::Excess };
            return self.admission.overload.count(demand);
        }
        let (outcome, time) = self.handle(now, payer, origin, record, outbox);
        self.turn_time = self.turn_time + time;
        let is_idle = || self.entries.get(&(payer, origin.path)).is_some_and(|it| it.is_idle());
        if self.admission.rush.is_on(now) && !record.head.kind.is_data() && is_idle() {
            self.first_drop = self.first_drop.or(outcome.err());
            self.drops.count(outcome);
            self.admission.overload.count(Demand::Excess);
        } else {
            self.count(outcome);
        }
    }

    /// Returns the outcome, and the time that `payer` was charged.
    fn handle(
        &mut self,
        now: Time,
        payer: ConnectionId,
        origin: &Origin,
        record: Record<'_>,
        outbox: &mut Outbox,
    ) -> (Result<(), DropReason>, TimeDelta) {
        self.recode_unless_of(now, payer, outbox);
        let (work, connection) = (self.stats.work, payer.group().connection(record.head.member));
        let outcome = self.handle_record(now, connection, origin, record, outbox);
        let time = TimeDelta::from_nanos(self.stats.work.0 - work.0)
            + TOKEN_TIME * u64::from(record.head.kind == Kind::Attach)
            + record_time(&mut self.last_len, record);
        self.fair_queue.charge(payer, time);
        (outcome, time)
    }

    /// A connection's recoded packets are made when another's record comes, while its buffer is still in the cache.
    #[inline]
    fn recode_unless_of(&mut self, now: Time, connection: ConnectionId, outbox: &mut Outbox) {
        if self.due.first().is_some_and(|&(other, _)| other != connection) {
            self.recode_and_charge(now, outbox);
        }
    }

    /// Makes the recoded packets that are due, and returns the time that their connection was charged.
    fn recode_and_charge(&mut self, now: Time, outbox: &mut Outbox) -> TimeDelta {
        let Some(&(connection, _)) = self.due.first() else { return TimeDelta::ZERO };
        let (work, recoded) = (self.stats.work, self.stats.recoded);
        self.recode(now, outbox);
        let time = TimeDelta::from_nanos(self.stats.work.0 - work.0)
            + RECORD_TIME * (self.stats.recoded - recoded);
        self.fair_queue.charge(connection, time);
        time
    }

    /// Adds the recoded packets that are due, and makes datagrams of all that the relay has written. Until
    /// then, `outbox` must be neither sent nor cleared.
    pub fn poll_transmit(&mut self, now: Time, outbox: &mut Outbox) {
        self.recode_and_charge(now, outbox);
        self.server.seal(SOCKET, outbox);
    }

    /// Gives deferred connections a slice each, writes the sparse repairs that are due, does what
    /// [`poll_transmit`](Self::poll_transmit) does, and starts the next turn.
    ///
    /// The slices take as long as all the input of the turn would have. A stall defers many honest connections together,
    /// and at one slice in a turn they would never catch up.
    pub fn end_turn(&mut self, now: Time, outbox: &mut Outbox) {
        let (allowed, mut used) = (std::mem::take(&mut self.turn_time), TimeDelta::ZERO);
        for _ in 0..self.fair_queue.deferred_count() {
            let Some(payer) = self.fair_queue.next_connection() else { break };
            used = used + self.give_slice(now, payer, outbox);
            if used >= allowed {
                break;
            }
        }
        self.take_waiting_initials(now, outbox);
        self.announce_refusals(now, outbox);
        self.wake_for_drain(now, outbox);
        self.recode_and_charge(now, outbox);
        while self.poll_timer(now) {
            self.recode_and_charge(now, outbox);
        }
        self.poll_transmit(now, outbox);
        self.server.send_heartbeats(now, SOCKET, outbox);
        self.fair_queue.begin_turn();
        self.initials.begin_turn();
    }

    /// Returns the time that it took.
    fn give_slice(&mut self, now: Time, payer: ConnectionId, outbox: &mut Outbox) -> TimeDelta {
        let (mut used, slice) = (TimeDelta::ZERO, self.fair_queue.slice());
        while used < slice
            && let Some(((origin, head), bytes)) = self.fair_queue.pop(payer)
        {
            self.deferred_wait = now - origin.arrived;
            let (outcome, time) =
                self.handle(now, payer, &origin, Record { head, body: &bytes }, outbox);
            self.fair_queue.recycle(bytes);
            self.drops.count(outcome);
            used = used + time;
        }
        used = used + self.recode_and_charge(now, outbox);
        if used < slice {
            self.fair_queue.remove_if_empty(payer);
        }
        used
    }

    /// Whether a connection is deferred, or an Initial waits. The next turn should then begin at once.
    pub fn is_behind(&self) -> bool {
        self.fair_queue.is_busy() || self.may_take_initials()
    }
}

/// The time that a connection is charged for a record, apart from its recoding.
#[inline]
fn record_time(last_len: &mut usize, Record { head, body }: Record<'_>) -> TimeDelta {
    let last_len = std::mem::replace(last_len, body.len());
    let may_go_alone = head.alone || last_len.abs_diff(body.len()) > SAME_SIZE_WITHIN;
    if may_go_alone { SEND_TIME } else { RECORD_TIME }
}
