//! The relay: it forwards each packet at once, and then adds recoded packets.
//!
//! It keeps only soft state, which the ends can rebuild in one round trip. It reads only headers. This file
//! has what the relay does with each record, and `turn.rs` has the order in which it takes them.

#![forbid(unsafe_code)]

/// Borrows what an entry needs to send from a [`Relay`], and leaves its other fields free.
macro_rules! sending {
    ($relay:expr, $now:expr, $outbox:expr) => {
        $crate::entry::Sending {
            now: $now,
            is_late: $relay.admission.overload.is_late(),
            server: &mut $relay.server,
            outbox: $outbox,
            stats: &mut $relay.stats,
            staging: &mut $relay.staging,
        }
    };
}

mod admission;
mod ahead;
mod config;
mod entry;
mod hop_receipts;
mod initials;
mod overload;
mod recoding;
mod sparse;
mod stats;
mod tokens;
mod transit;
mod turn;
mod urgency;

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use hawser_codec::{Staging, Work};
use hawser_plane::fair_queue::FairQueue;
use hawser_trunk::hop::{Answer, Attached, Request, TrunkId, TrunkServer};
use hawser_wire::crypto::{Entropy, SHORT_TAG_LEN};
use hawser_wire::format::hop_receipt::Progress;
use hawser_wire::format::packet::DataPacket;
use hawser_wire::format::trunk::{Record, RecordHead};
use hawser_wire::format::{Header, Kind};
use hawser_wire::{
    ConnectionId, DropReason, Drops, Outbox, Received, Role, Time, TimeDelta, WallOffset,
};
use rustc_hash::FxHashMap;

use self::admission::Admission;
use self::ahead::Ahead;
pub use self::config::*;
use self::entry::{EndIndex, FlowKey, ForwardingEntry, Occasion, Revision, Sending};
use self::initials::Initials;
pub use self::overload::Backlog;
use self::overload::{Rank, Service};
pub use self::stats::RelayStats;
use self::tokens::Tokens;

/// An Initial or an Attach that waited longer in the socket is dropped, since its client has sent a newer one.
/// In a rush that would wait as long, and only an answer makes the client slow down.
pub const STALE_REQUEST: TimeDelta = TimeDelta::from_millis(100);
/// Forwarding entries beyond `max_connections`, for connections that use this relay as a standby. The last
/// relay of a pool that has room is every connection's standby, so this is sized for a whole pool.
const STANDBY_ENTRIES: usize = 16_384;
/// One connection starts no more recoded packets in a poll after this much work, over all its paths.
const RECODING_PER_POLL: Work = Work::from_micros(200);
/// What one entry of a trunk receipt takes.
const PROGRESS_WORK: Work = Work(60);
/// An entry's timer is never set for sooner than this, so one connection cannot keep a turn going.
const MIN_TIMER: TimeDelta = TimeDelta::from_micros(200);
/// A draining relay wakes about so many connections at each sweep. All at once could fill their centre's thread.
const WAKES_PER_SWEEP: usize = 32;

/// A connection and the index of one of its paths.
type EntryKey = (ConnectionId, u8);

/// A relay, or one thread's share of one. All the connections of a [`Group`](hawser_wire::Group) must reach the
/// same value.
///
/// Give it each batch with [`handle_datagrams`](Self::handle_datagrams), then call [`end_turn`](Self::end_turn) and send
/// the outbox. To send it sooner, call [`poll_transmit`](Self::poll_transmit). End a turn also at [`next_wakeup`](Self::next_wakeup), and call
/// [`sweep`](Self::sweep) regularly.
///
/// A driver that can fall behind also calls [`begin_batch`](Self::begin_batch) and
/// [`note_busy_time`](Self::note_busy_time).
pub struct Relay {
    server: TrunkServer,
    entries: FxHashMap<EntryKey, ForwardingEntry>,
    tokens: Tokens,
    revision: Revision,
    staging: Staging,
    /// The entries of one connection for which a recoded packet may have become due.
    due: Vec<EntryKey>,
    /// When entries have repairs or receipts to send. One counts only if it is still its entry's `timer`.
    timers: BinaryHeap<Reverse<(Time, EntryKey)>>,
    /// When a sweep found idle connections that hold up a drain, until they have been asked to wake.
    drain_held_up_at: Option<Time>,
    fair_queue: FairQueue<ConnectionId, (Origin, RecordHead)>,
    initials: Initials,
    ahead: Ahead,
    /// The length of the last record that was handled.
    last_len: usize,
    /// The time that all inputs of this turn were charged.
    turn_time: TimeDelta,
    /// How long the last input that was deferred had waited.
    deferred_wait: TimeDelta,
    /// See [`slack`](Self::slack).
    slack: Option<TimeDelta>,
    admission: Admission,
    max_entries: usize,
    recode: Recode,
    wall: WallOffset,
    rng: fastrand::Rng,
    stats: RelayStats,
    drops: Drops,
    /// The reason for the first since the present batch began.
    first_drop: Option<DropReason>,
}

/// Where a record came from.
#[derive(Clone, Copy)]
pub(crate) struct Origin {
    trunk: TrunkId,
    path: u8,
    author: Role,
    arrived: Time,
}

impl Relay {
    /// `entropy` is 32 fresh random bytes.
    pub fn new(config: RelayConfig, entropy: [u8; 32], wall: WallOffset) -> Self {
        let mut entropy = Entropy::new(entropy);
        let mut server = TrunkServer::new(config.secrets.clone(), entropy.secret(), None);
        server.least_versions = config.least_versions();
        Self {
            admission: Admission::new(&config),
            max_entries: config.max_connections.saturating_add(STANDBY_ENTRIES),
            recode: config.recode,
            server,
            entries: FxHashMap::default(),
            tokens: Tokens::default(),
            revision: Revision::default(),
            staging: Staging::default(),
            due: Vec::new(),
            timers: BinaryHeap::new(),
            drain_held_up_at: None,
            fair_queue: FairQueue::default(),
            initials: Initials::default(),
            ahead: Ahead::default(),
            last_len: 0,
            turn_time: TimeDelta::ZERO,
            deferred_wait: TimeDelta::ZERO,
            slack: None,
            wall,
            rng: fastrand::Rng::with_seed(entropy.u64()),
            stats: RelayStats::default(),
            drops: Drops::default(),
            first_drop: None,
        }
    }

    /// Makes `max_connections` and `max_rate` limit this value and `other` together, as two threads of one
    /// relay. Call it before either has a connection.
    pub fn share_limits_with(&mut self, other: &Self) {
        self.admission.share_totals_with(&other.admission);
    }

    fn handle_initial(
        &mut self,
        now: Time,
        header: Header,
        received: Received<'_>,
        outbox: &mut Outbox,
    ) -> Result<(), DropReason> {
        let caller =
            self.server.check_caller(now, self.wall.unix_seconds(now), header, received, outbox)?;
        let (key, claims) = ((header.connection, header.path as u8), caller.initial.claims);
        let mut known = self
            .entries
            .get_mut(&key)
            .and_then(|entry| entry.find(claims.role, claims.console).map(|end| (entry, end)));
        let attachment = known.as_mut().and_then(|(entry, end)| entry.attachment(*end).as_ref());
        // It may be anyone's replay, so its end counts as new only when it has proved its address.
        if attachment.is_none() {
            self.admission.count_caller(now, header.connection, false);
        }
        if is_stale(now, received.envelope.arrived, &self.admission) {
            return Err(DropReason::Stale);
        }
        match (self.server.answer(now, &caller, attachment, outbox)?, known) {
            (Answer::Opened(request), _) => return self.attach(now, key, *request, outbox),
            (Answer::Kept, Some((entry, end))) => {
                entry.send_status(end, &self.admission, &mut sending!(self, now, outbox));
            }
            (Answer::Kept | Answer::CookieSent, _) => {}
        }
        Ok(())
    }

    fn attach(
        &mut self,
        now: Time,
        key: EntryKey,
        request: Request,
        outbox: &mut Outbox,
    ) -> Result<(), DropReason> {
        if self.entries.len() >= self.max_entries && !self.entries.contains_key(&key) {
            return Err(DropReason::NoRoom);
        }
        let new = || ForwardingEntry::new(Rank::of(key.0, key.1));
        let (entry, claims) = (self.entries.entry(key).or_insert_with(new), request.claims);
        let end = entry.find_or_add(claims.role, claims.console);
        entry.forget_flows();
        let attached = self.server.attach(now, request, entry.attachment(end), outbox)?;
        let out = &mut sending!(self, now, outbox);
        self.admission.count_caller(now, key.0, attached != Attached::SameProcess);
        if attached == Attached::Contested {
            // Both ends wake up, so that the peer too finds out whether the client is dead.
            entry.wake(claims.role, &self.admission, out);
            entry.wake(claims.role.peer(), &self.admission, out);
            return Err(DropReason::NoRoom);
        }
        if attached == Attached::NewProcess {
            entry.wake(claims.role.peer(), &self.admission, out);
        }
        answer_report(Occasion::News, entry, end, &self.admission, out);
        Ok(())
    }

    /// Answers or forwards a record. One that waited too long is dropped, so that a relay that wakes to a
    /// full socket does not flood the next hop.
    fn handle_record(
        &mut self,
        now: Time,
        connection: ConnectionId,
        origin @ &Origin { trunk, path, author: role, arrived }: &Origin,
        record: Record<'_>,
        outbox: &mut Outbox,
    ) -> Result<(), DropReason> {
        let (key, RecordHead { kind, .. }) = ((connection, path), record.head);
        match (kind, role) {
            (Kind::Attach, _) if is_stale(now, arrived, &self.admission) => {
                return Err(DropReason::Stale);
            }
            (Kind::Attach, _) => {
                let date = self.wall.unix_seconds(now);
                let request = self.server.check_attach(date, trunk, connection, record.body)?;
                return self.attach(now, key, request, outbox);
            }
            (Kind::TrunkReceipt, _) => {
                for progress in Progress::all_in(record.body) {
                    let key = (connection.group().connection(progress.member), path);
                    self.entries
                        .get_mut(&key)
                        .into_iter()
                        .for_each(|it| it.handle_progress(origin, progress));
                    self.stats.work += PROGRESS_WORK;
                }
                return Ok(());
            }
            (Kind::Status | Kind::Control | Kind::HopReceipt, _)
            | (Kind::Response, Role::Responder) => {}
            (Kind::Initiation, Role::Initiator) => {}
            (Kind::Source | Kind::Repair, _) if record.body.len() > SHORT_TAG_LEN => {}
            _ => return Err(DropReason::Malformed),
        }
        if self.refuses(now, key, (role, Some(trunk)), record) {
            return Err(DropReason::Overloaded);
        }
        let entry = self.entries.get_mut(&key).ok_or(DropReason::UnknownConnection)?;
        let intake = entry.admit(now, (origin, self.revision), record, &mut self.tokens)?;
        let author = intake.author;
        let out = &mut sending!(self, now, outbox);
        if kind == Kind::Status {
            entry.attachment(author).iter_mut().try_for_each(|it| it.handle_report(record.body))?;
            entry.handle_control_proof(author, out.server);
            entry.forget_flows();
            answer_report(Occasion::Report, entry, author, &self.admission, out);
            entry.add_receipt_to_status(author, out);
            entry.note_footprint(author, out.server, (&self.tokens, intake));
            return Ok(());
        }
        if kind == Kind::HopReceipt {
            entry.handle_receipt(arrived, author, record.body)?;
            if !self.due.contains(&key) {
                self.due.push(key);
            }
            return Ok(());
        }
        let is_whole = entry.service_for(kind, &self.admission.overload) == Service::Everything;
        let may_end_bar = !is_whole && entry.may_end_bar(now, (role, Some(author)), kind);
        if !entry.admit_urgent(arrived, author, record.body.len(), is_whole) {
            entry.send_status_to_all(&self.admission, out);
            return Err(DropReason::Overloaded);
        }
        // Handshake initiations also go through standby relays, and must not reserve room there.
        if role == Role::Initiator
            && kind != Kind::Initiation
            && !may_end_bar
            && !entry.reserve(now, &self.admission)
        {
            entry.send_status(author, &self.admission, out);
            return Err(DropReason::NoRoom);
        }
        let (receiver, head) = entry.route(now, author, record)?;
        if !kind.is_data() {
            return entry.pass_control(
                (author, receiver),
                (arrived, Record { head, ..record }),
                out,
            );
        }
        // Recoded packets would take a standby beyond its share of the hop.
        let is_plain = is_whole && !entry.is_standby(author);
        let mode = if is_plain { self.recode } else { Recode::Off };
        let stream = DataPacket::parse(record.body)?.stream;
        let of_flow =
            FlowKey { revision: self.revision, trunk, console: record.head.console, stream };
        let flow = entry.add_flow(now, of_flow, (intake, receiver, head.console), mode)?;
        let has_work = entry.pass_data(flow, (arrived, record), &mut self.tokens, out);
        if !is_plain {
            entry.drop_last_flow();
        }
        if has_work? {
            note_work(entry, key, mode, &mut self.due, &mut self.rng, out);
        }
        Ok(())
    }

    /// Whether it drops this record of a connection, because it is overloaded. Control packets go too, unless
    /// an urgent stream needs them: the ends would otherwise see a lossy path, and send more.
    fn refuses(
        &self,
        now: Time,
        key: EntryKey,
        (role, trunk): (Role, Option<TrunkId>),
        record: Record<'_>,
    ) -> bool {
        let kind = record.head.kind;
        let is_urgent = |entry: &ForwardingEntry| {
            entry.is_urgent(now, role, record)
                || entry.may_end_bar(now, (role, trunk.and_then(|it| entry.author_in(it))), kind)
        };
        let overload = &self.admission.overload;
        let refuses = |entry: &ForwardingEntry| match entry.service_for(kind, overload) {
            Service::Everything => false,
            Service::Urgent => !is_urgent(entry),
            Service::Nothing => true,
        };
        (kind.is_data() || matches!(kind, Kind::Control | Kind::Initiation))
            && overload.service(Rank::of(key.0, key.1)) != Service::Everything
            && self.entries.get(&key).is_none_or(refuses)
    }

    /// Tells the connections that it has begun or ceased to refuse, without waiting for their reports.
    fn announce_refusals(&mut self, now: Time, outbox: &mut Outbox) {
        let Some(has_changed) = self.admission.overload.take_change() else { return };
        let out = &mut sending!(self, now, outbox);
        // To tell thousands of idle ends of a stall would be another stall.
        for entry in self.entries.values_mut().filter(|it| has_changed(it.rank) && !it.is_idle()) {
            entry.send_status_to_all(&self.admission, out);
        }
    }

    /// An idle end needs about ten of its ticks to learn of a drain, migrate and be missed. Each sweep asks
    /// again, since the request may be lost, and the end may be idle again before its reservation has lapsed.
    fn wake_for_drain(&mut self, now: Time, outbox: &mut Outbox) {
        if self.drain_held_up_at.take().is_none() {
            return;
        }
        let count = self.entries.values().filter(|entry| entry.holds_up_a_drain()).count();
        let out = &mut sending!(self, now, outbox);
        for entry in self.entries.values_mut().filter(|entry| entry.holds_up_a_drain()) {
            // By lot, so that those that are dead or cannot move do not take every turn.
            if self.rng.usize(..count) < WAKES_PER_SWEEP {
                entry.wake(Role::Initiator, &self.admission, out);
            }
        }
    }

    /// Writes the recoded packets that are due. A relay that is late gives them up instead.
    fn recode(&mut self, now: Time, outbox: &mut Outbox) {
        let work_limit = self.stats.work + RECODING_PER_POLL;
        let out = &mut sending!(self, now, outbox);
        for key in self.due.drain(..) {
            let Some(entry) = self.entries.get_mut(&key) else { continue };
            if out.is_late {
                entry.cancel_recoding(out);
            }
            entry.serve_receipts(&self.admission, &mut self.rng, out);
            entry.recode(self.recode, work_limit, &mut self.rng, out);
            if let Some(next) = entry.next_recoding().map(|at| at.max(now + MIN_TIMER))
                && entry.timer.is_none_or(|timer| next < timer)
            {
                entry.timer = Some(next);
                self.timers.push(Reverse((next, key)));
            }
        }
    }

    /// Lists the next entry whose timer has expired as due. Returns whether there was one.
    fn poll_timer(&mut self, now: Time) -> bool {
        while let Some(&Reverse((at, key))) = self.timers.peek().filter(|it| it.0.0 <= now) {
            self.timers.pop();
            if self.entries.get_mut(&key).and_then(|it| it.timer.take_if(|it| *it == at)).is_some()
            {
                self.due.push(key);
                return true;
            }
        }
        false
    }

    /// When [`end_turn`](Self::end_turn) should next be called, if no datagram comes sooner.
    pub fn next_wakeup(&self) -> Option<Time> {
        self.timers
            .peek()
            .map(|&Reverse((at, _))| at)
            .into_iter()
            .chain(self.drain_held_up_at)
            .chain(self.server.next_heartbeats())
            .min()
    }

    /// The least time that the packets of a connection that it carries can spare, as of the last sweep.
    pub fn slack(&self) -> Option<TimeDelta> {
        self.slack
    }

    /// Frees the state of connections that have gone. Call it about ten times a second.
    pub fn sweep(&mut self, now: Time) {
        let date = self.wall.unix_seconds(now);
        self.slack = None;
        let mut running = 0;
        self.entries.retain(|_, entry| {
            let is_whole = self.admission.overload.service(entry.rank) == Service::Everything;
            running += usize::from(is_whole && entry.is_active() && !entry.is_idle());
            self.slack = self.slack.into_iter().chain(entry.slack()).min();
            entry.expire(now, date, &self.admission, &mut self.server)
        });
        self.fair_queue.set_sharers(running);
        let is_held_up =
            self.admission.draining && self.entries.values().any(ForwardingEntry::holds_up_a_drain);
        self.drain_held_up_at = is_held_up.then_some(now);
        self.tokens.sweep(now);
        self.revision.0 += 1;
        self.server.sweep(now);
    }

    /// Sets the wall clock's offset, by which tokens expire.
    pub fn set_wall_offset(&mut self, offset: WallOffset) {
        self.wall = offset;
    }

    /// Changes the configuration. Active connections stay. Tokens under a removed secret stop working
    /// when their trunks are next renewed, within twenty minutes, and revoked ones at the next sweep.
    pub fn reconfigure(&mut self, config: RelayConfig) {
        self.admission.set_limits(&config);
        self.revision.0 += 1;
        self.max_entries = config.max_connections.saturating_add(STANDBY_ENTRIES);
        self.server.least_versions = config.least_versions();
        (self.recode, self.server.secrets) = (config.recode, config.secrets);
    }

    /// A draining relay still forwards, admits no new connections, and asks its connections to migrate.
    pub fn set_draining(&mut self, draining: bool) {
        self.admission.draining = draining;
    }

    /// A snapshot of the counters.
    pub fn stats(&self) -> RelayStats {
        RelayStats {
            connections: self.entries.len(),
            active_connections: self.entries.values().filter(|entry| entry.is_active()).count(),
            trunks: self.server.trunk_count(),
            trunks_without_ecn: self.server.trunks_without_ecn(),
            draining: self.admission.draining,
            ..self.stats
        }
    }

    /// The packets that it has dropped.
    pub fn drops(&self) -> &Drops {
        &self.drops
    }
}

/// Lists an entry as `due`, after a source or a repair that has given it work.
fn note_work(
    entry: &mut ForwardingEntry,
    key: EntryKey,
    mode: Recode,
    due: &mut Vec<EntryKey>,
    rng: &mut fastrand::Rng,
    out: &mut Sending<'_>,
) {
    if let Recode::All { .. } = mode {
        // Each combination must be made before the next packet moves the window.
        entry.recode(mode, out.stats.work + RECODING_PER_POLL, rng, out);
    } else if !due.contains(&key) {
        due.push(key);
    }
}

fn is_stale(now: Time, arrived: Time, admission: &Admission) -> bool {
    now - arrived > STALE_REQUEST && !admission.rush.is_on(now)
}

/// Acts on the hop report that an end has just given, and sends it a Status.
fn answer_report(
    occasion: Occasion,
    entry: &mut ForwardingEntry,
    end: EndIndex,
    admission: &Admission,
    out: &mut Sending<'_>,
) {
    let Some(attachment) = entry.attachment(end) else { return };
    let (role, report) = (attachment.claims.role, attachment.report);
    let seeks_peer = !report.hears_peer && !attachment.is_idle();
    if role == Role::Initiator && report.migrating {
        entry.reserve(out.now, admission);
    }
    entry.send_status_as(occasion, end, admission, out);
    // The request may be lost, so each report repeats it until the peer is awake.
    if seeks_peer {
        entry.seek(role.peer(), admission, out);
    }
}
