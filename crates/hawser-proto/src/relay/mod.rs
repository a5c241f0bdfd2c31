//! The relay: it forwards each packet at once, and then adds recoded packets.
//!
//! It keeps only soft state, which the ends can rebuild in one round trip. It reads only headers.

mod admission;
mod entry;
mod recoding;

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};

use hawser_codec::Work;

use self::admission::Admission;
use self::entry::ForwardingEntry;
use crate::crypto::Entropy;
use crate::hop::{Answer, HopServer};
use crate::wire::{Header, Kind};
use crate::{
    ConnectionId, DropReason, Outbox, Recode, RelayConfig, RelayStats, Role, Time, TimeDelta,
    WallOffset,
};

/// An Initial packet that waited longer in the socket is dropped. Its client has sent a newer one.
const STALE_INITIAL: TimeDelta = TimeDelta::from_millis(100);
/// Forwarding entries beyond `max_connections`, for connections that use this relay as a standby. The last
/// relay of a pool that has room is every connection's standby, so this is sized for a whole pool.
const STANDBY_ENTRIES: usize = 16_384;
/// One connection starts no more recoded packets in a poll after this much work, over all its paths.
const RECODING_PER_POLL: Work = Work::from_micros(200);

/// A connection and the index of one of its paths.
type EntryKey = (ConnectionId, u8);

/// The addresses of a datagram that arrived at a relay.
#[derive(Clone, Copy, Debug)]
pub struct Envelope {
    /// The source address.
    pub from: SocketAddr,
    /// The destination address, if the relay listens on several. Packets to that end are sent from
    /// the same address.
    pub to: Option<IpAddr>,
}

impl From<SocketAddr> for Envelope {
    fn from(from: SocketAddr) -> Self {
        Self { from, to: None }
    }
}

/// A relay, or one thread's share of one. Both ends of a connection must reach the same value.
///
/// Give it a batch with [`handle_datagram`](Self::handle_datagram), then call
/// [`poll_recoded`](Self::poll_recoded) and send the outbox. It sends only in response to input, and
/// its only timer is [`sweep`](Self::sweep).
pub struct Relay {
    server: HopServer,
    entries: HashMap<EntryKey, Box<ForwardingEntry>>,
    /// The entries for which a recoded packet has become due since the last poll.
    due: Vec<EntryKey>,
    admission: Admission,
    max_entries: usize,
    recode: Recode,
    wall: WallOffset,
    rng: fastrand::Rng,
    stats: RelayStats,
}

impl Relay {
    /// `entropy` is 32 fresh random bytes.
    pub fn new(config: RelayConfig, entropy: [u8; 32], wall: WallOffset) -> Self {
        let mut entropy = Entropy::new(entropy);
        Self {
            admission: Admission::new(&config),
            max_entries: config.max_connections.saturating_add(STANDBY_ENTRIES),
            recode: config.recode,
            server: HopServer::new(config.secrets, entropy.secret()),
            entries: HashMap::new(),
            due: Vec::new(),
            wall,
            rng: fastrand::Rng::with_seed(entropy.u64()),
            stats: RelayStats::default(),
        }
    }

    /// Answers or forwards a datagram. `arrived` is the kernel's timestamp. A datagram that waited
    /// too long is dropped, so that a relay that wakes to a full socket does not flood the next hop.
    pub fn handle_datagram(
        &mut self,
        now: Time,
        arrived: Time,
        envelope: impl Into<Envelope>,
        datagram: &[u8],
        outbox: &mut Outbox,
    ) -> Result<(), DropReason> {
        let header = Header::parse(datagram)?;
        let (key, author) = ((header.connection, header.path as u8), header.towards.peer());
        match (header.kind, author) {
            (Kind::Initial | Kind::InitialWithCookie, _) if now - arrived > STALE_INITIAL => {
                return Err(DropReason::Stale);
            }
            (Kind::Initial | Kind::InitialWithCookie, _) => {
                return self.handle_initial(now, envelope.into(), key, author, datagram, outbox);
            }
            (Kind::Status | Kind::Control, _) | (Kind::Response, Role::Responder) => {}
            (Kind::Initiation, Role::Initiator) => {}
            (kind, _) if kind.is_data() => {}
            _ => return Err(DropReason::Malformed),
        }
        let entry = self.entries.get_mut(&key).ok_or(DropReason::UnknownConnection)?;
        let body = entry.open(now, arrived, author, datagram)?;
        if header.kind == Kind::Status {
            let session = entry.session(author).as_mut().ok_or(DropReason::UnknownConnection)?;
            session.handle_report(body)?;
            let seeks_peer = !session.report.hears_peer && !session.is_idle();
            if author == Role::Initiator && session.report.migrating {
                entry.reserve(now, &mut self.admission);
            }
            entry.send_status(now, author, &self.admission, outbox);
            // The request may be lost, so each report repeats it until the peer is awake.
            if seeks_peer {
                entry.wake(now, author.peer(), &self.admission, outbox);
            }
            return Ok(());
        }
        // Handshake initiations also go through standby relays, and must not reserve room there.
        if author == Role::Initiator
            && header.kind != Kind::Initiation
            && !entry.reserve(now, &mut self.admission)
        {
            entry.send_status(now, author, &self.admission, outbox);
            return Err(DropReason::NoRoom);
        }
        let (mode, stats) = (self.recode, &mut self.stats);
        let is_data = header.kind.is_data();
        let is_replaced = is_data
            && !header.kind.has_frames()
            && matches!(mode, Recode::All { .. })
            && entry.recoding(author).is_within_budget(arrived);
        if !is_replaced {
            stats.bytes += entry.forward(now, header, body, outbox)? as u64;
            stats.forwarded += 1;
        }
        if is_data {
            entry.renew_reservation(now);
            entry.buffer(arrived, header, body, mode, stats)?;
        }
        if let Recode::All { .. } = mode {
            // Each combination must be made before the next packet moves the window.
            entry.recode(now, mode, stats.work + RECODING_PER_POLL, &mut self.rng, outbox, stats);
        } else if entry.recoding(author).is_due() && self.due.last() != Some(&key) {
            self.due.push(key);
        }
        Ok(())
    }

    fn handle_initial(
        &mut self,
        now: Time,
        Envelope { from, to }: Envelope,
        key: EntryKey,
        client: Role,
        datagram: &[u8],
        outbox: &mut Outbox,
    ) -> Result<(), DropReason> {
        let is_full = self.entries.len() >= self.max_entries;
        let session = self.entries.get_mut(&key).and_then(|entry| entry.session(client).as_ref());
        let (date, first) = (self.wall.unix_seconds(now), outbox.transmits().len());
        let answer = self.server.handle_initial(now, date, from, datagram, session, outbox);
        outbox.set_from(first, to);
        match answer? {
            Answer::CookieSent => return Ok(()),
            Answer::AlreadyAdmitted => {}
            Answer::Admit(_) if is_full && !self.entries.contains_key(&key) => {
                return Err(DropReason::NoRoom);
            }
            Answer::Admit(mut session) => {
                session.local_ip = to;
                let entry = self.entries.entry(key).or_default();
                if entry.install(client, *session) {
                    entry.wake(now, client.peer(), &self.admission, outbox);
                }
            }
            Answer::Contested => {
                // Both ends wake up, so that the peer too finds out whether the client is dead.
                if let Some(entry) = self.entries.get_mut(&key) {
                    entry.session(client).iter_mut().for_each(|session| session.contest(now));
                    entry.wake(now, client, &self.admission, outbox);
                    entry.wake(now, client.peer(), &self.admission, outbox);
                }
                return Err(DropReason::NoRoom);
            }
        }
        let entry = self.entries.get_mut(&key).ok_or(DropReason::UnknownConnection)?;
        entry.send_status(now, client, &self.admission, outbox);
        Ok(())
    }

    /// Writes the recoded packets that the last batch made due.
    pub fn poll_recoded(&mut self, now: Time, outbox: &mut Outbox) {
        for keys in self.due.chunk_by(|a, b| a.0 == b.0) {
            let work_limit = self.stats.work + RECODING_PER_POLL;
            for key in keys {
                if let Some(entry) = self.entries.get_mut(key) {
                    let (rng, stats) = (&mut self.rng, &mut self.stats);
                    entry.recode(now, self.recode, work_limit, rng, outbox, stats);
                }
            }
        }
        self.due.clear();
    }

    /// Cancels those packets instead. An overloaded relay does this before it drops anything.
    pub fn shed_recoding(&mut self) {
        for key in self.due.drain(..) {
            if let Some(entry) = self.entries.get_mut(&key) {
                entry.cancel_recoding();
            }
        }
    }

    /// Frees the state of connections that have gone. Call it about ten times a second.
    pub fn sweep(&mut self, now: Time) {
        let unix_seconds = self.wall.unix_seconds(now);
        self.entries.retain(|_, entry| entry.expire(now, unix_seconds, &mut self.admission));
    }

    /// Sets the wall clock's offset, by which tokens expire.
    pub fn set_wall_offset(&mut self, offset: WallOffset) {
        self.wall = offset;
    }

    /// Changes the configuration. Active connections stay. Tokens under a removed secret stop working
    /// when their sessions are next renewed, within twenty minutes.
    pub fn reconfigure(&mut self, config: RelayConfig) {
        self.admission.set_limits(&config);
        self.max_entries = config.max_connections.saturating_add(STANDBY_ENTRIES);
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
            active_connections: self.admission.active_connections(),
            draining: self.admission.draining,
            ..self.stats
        }
    }
}
