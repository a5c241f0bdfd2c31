//! An end's first hop on one path: to a pool of relays, or directly to the other end.

use std::net::SocketAddr;

use super::client::ClientContext;
use super::pool::{PathHealth, Pool};
use super::{Answer, HopServer, HopSession};
use crate::crypto::{Entropy, Secret};
use crate::pacer::Pacer;
use crate::wire::hop::{HopReport, RelayStatus};
use crate::wire::{Header, Kind, wire_len};
use crate::{
    ConnectionConfig, DropReason, Obstacle, Outbox, PathConfig, PoolSecret, Rate, RelayAddress,
    Route, Time, TimeDelta, TokenClaims,
};

/// The first hop of one path. Methods that send return the bytes sent, with IP and UDP headers.
/// They return zero if the hop has no session.
pub struct FirstHop {
    /// Header template for packets that this end sends.
    header: Header,
    /// Issues tokens on a path with no relay, in place of a pool secret.
    direct: PoolSecret,
    /// The path's configured rate.
    rate: Rate,
    instance: u64,
    entropy: Entropy,
    side: Side,
    relayed: bool,
}

enum Side {
    Client(Pool),
    Server(Box<Listener>),
}

impl FirstHop {
    /// Creates one for each path of a connection.
    pub fn all(config: &ConnectionConfig, pair: &Secret, entropy: &mut Entropy) -> Vec<Self> {
        config.assert_valid();
        let (role, instance) = (config.role, entropy.u64());
        let hop = |(path, &PathConfig { rate, ref route, .. }): (usize, &PathConfig)| {
            let header =
                Header { kind: Kind::Status, towards: role.peer(), path, connection: config.id };
            let direct = PoolSecret(pair.derive("direct", &[]));
            let side = Side::Server(Listener::new(&direct, rate, entropy));
            let mut hop = Self {
                header,
                direct,
                rate,
                instance,
                entropy: entropy.fork(),
                side,
                relayed: false,
            };
            hop.set_route(route.clone());
            hop
        };
        config.paths.iter().enumerate().map(hop).collect()
    }

    pub fn set_route(&mut self, route: Route) {
        let Header { connection, towards, .. } = self.header;
        self.relayed = matches!(route, Route::Relays { .. });
        let (relays, token) = match route {
            Route::Relays { pool, token } => (pool, token),
            Route::Connect(address) => {
                let claims = TokenClaims {
                    connection,
                    role: towards.peer(),
                    rate: Rate(u64::MAX),
                    expires: u64::MAX,
                };
                (vec![RelayAddress { name: String::new(), address }], self.direct.issue(claims))
            }
            Route::Listen => {
                if let Side::Client(_) = self.side {
                    self.side =
                        Side::Server(Listener::new(&self.direct, self.rate, &mut self.entropy));
                }
                return;
            }
        };
        if let Side::Client(pool) = &mut self.side {
            pool.set_relays(relays);
            pool.set_token(token);
        } else {
            let (header, instance, entropy) = (self.header, self.instance, self.entropy.fork());
            self.side =
                Side::Client(Pool::new(ClientContext { header, token, instance, entropy }, relays));
        }
    }

    /// Checks a datagram with this header. Returns its body if that is for the path layer, and `None`
    /// if the hop layer has consumed it.
    pub fn receive<'a>(
        &mut self,
        now: Time,
        from: SocketAddr,
        header: Header,
        datagram: &'a [u8],
    ) -> Result<Option<&'a [u8]>, DropReason> {
        if self.header.answer(header.kind) != header {
            return Err(DropReason::UnknownConnection);
        }
        match &mut self.side {
            Side::Client(pool) => pool.handle(now, from, header.kind, datagram),
            Side::Server(listener) => listener.handle(now, from, header.kind, datagram),
        }
    }

    /// Whether [`poll`](Self::poll) has a request to send before the next tick.
    pub fn has_pending_packets(&self) -> bool {
        matches!(&self.side, Side::Client(pool) if pool.has_pending_packets())
    }

    /// Sends a client's requests. A hop has no timer: the caller sets `tick` every
    /// [`TICK`](crate::TICK).
    pub fn poll(&mut self, now: Time, tick: bool, report: HopReport, outbox: &mut Outbox) -> usize {
        let Side::Client(pool) = &mut self.side else { return 0 };
        pool.poll(now, tick, report, outbox)
    }

    /// Sends the replies of an end that listens. They are within a rate limit already.
    pub fn poll_replies(&mut self, outbox: &mut Outbox) -> usize {
        let Side::Server(listener) = &mut self.side else { return 0 };
        listener.poll(outbox)
    }

    /// Sends a datagram whose body `write` appends.
    pub fn send(
        &mut self,
        kind: Kind,
        outbox: &mut Outbox,
        write: impl FnOnce(&mut Vec<u8>),
    ) -> usize {
        match &mut self.side {
            Side::Client(pool) => pool.send(kind, outbox, write),
            Side::Server(it) => {
                it.session.as_mut().map_or(0, |session| session.send(kind, outbox, write))
            }
        }
    }

    /// Sends through the standby relays too. The handshake uses this, because it is not yet known
    /// which relay the other end uses.
    pub fn broadcast(&mut self, kind: Kind, body: &[u8], outbox: &mut Outbox) -> usize {
        match &mut self.side {
            Side::Client(pool) => pool.broadcast(kind, body, outbox),
            Side::Server(_) => self.send(kind, outbox, |out| out.extend(body)),
        }
    }

    /// Whether the last datagram came through the active relay, and not through a standby.
    pub fn arrived_via_active_relay(&self) -> bool {
        !matches!(&self.side, Side::Client(pool) if !pool.last_was_active())
    }

    /// Makes the relay that brought the last datagram the active one. The responder calls this after
    /// an authentic packet from the initiator.
    pub fn follow(&mut self) {
        if let Side::Client(pool) = &mut self.side {
            pool.follow();
        }
    }

    /// Initiator only, at each tick: tries another relay if the path fails although its relay answers.
    pub fn handle_path_health(&mut self, now: Time, health: PathHealth) {
        if let Side::Client(pool) = &mut self.side {
            pool.handle_path_health(now, health);
        }
    }

    /// Call it after a time with no ticks. `idle` is that time less one tick.
    pub fn skip_idle_time(&mut self, now: Time, idle: TimeDelta, waking: bool) {
        if let Side::Client(pool) = &mut self.side {
            pool.skip_idle_time(now, idle, waking);
        }
    }

    /// Whether the last datagram showed that a new process has come for one end of the connection.
    pub fn take_wake_request(&mut self) -> bool {
        match &mut self.side {
            Side::Client(pool) => pool.take_wake_request(),
            Side::Server(listener) => std::mem::take(&mut listener.wake_requested),
        }
    }

    /// Whether the server says that another process holds this end's session.
    pub fn is_taken(&self) -> bool {
        matches!(&self.side, Side::Client(pool) if pool.active().is_some_and(|client| client.taken))
    }

    /// Why this end cannot reach the other, as far as the first hop shows.
    pub fn obstacle(&self, now: Time) -> Option<Obstacle> {
        let silence = if self.relayed { Obstacle::NoRelay } else { Obstacle::NoContact };
        match &self.side {
            Side::Client(pool) => pool.obstacle(now, silence),
            Side::Server(listener) => {
                let heard = |session: &HopSession| {
                    now - session.heard <= Listener::GONE_AFTER + session.idle_allowance()
                };
                (!listener.session.as_ref().is_some_and(heard)).then_some(silence)
            }
        }
    }

    pub fn is_silent(&self, now: Time) -> bool {
        matches!(self.obstacle(now), Some(Obstacle::NoRelay | Obstacle::NoContact))
    }

    pub fn next_hop(&self) -> Option<SocketAddr> {
        match &self.side {
            Side::Client(pool) => pool.active().map(|client| client.address),
            Side::Server(listener) => listener.session.as_ref().map(|session| session.address),
        }
    }
}

/// The end that listens on a path with no relay: a server with one session.
struct Listener {
    server: HopServer,
    session: Option<HopSession>,
    /// Replies that wait for the next poll.
    replies: Outbox,
    /// Limits the rate of cookie replies. Anyone can replay an Initial, and each reply uses the
    /// path's bandwidth.
    cookie_replies: Pacer,
    wake_requested: bool,
}

impl Listener {
    /// Silence after which the client counts as gone: four hop reports.
    const GONE_AFTER: TimeDelta = TimeDelta::from_millis(400);
    const STATUS: RelayStatus =
        RelayStatus { peer_present: true, refusing: false, carrying: true, wake: false };
    const MAX_REPLIES: usize = 256;
    /// Cookie replies get at most this rate, and at most this share of the path.
    const COOKIE_REPLY_RATE: Rate = Rate(1_000_000);
    const COOKIE_REPLY_SHARE: f64 = 0.125;
    const COOKIE_REPLY_BURST: TimeDelta = TimeDelta::from_millis(10);

    fn new(direct: &PoolSecret, rate: Rate, entropy: &mut Entropy) -> Box<Self> {
        let server = HopServer::new(vec![direct.clone()], entropy.secret());
        let cookie_replies =
            Pacer::new(rate.scaled(Self::COOKIE_REPLY_SHARE).min(Self::COOKIE_REPLY_RATE));
        Box::new(Self {
            server,
            session: None,
            replies: Outbox::default(),
            cookie_replies,
            wake_requested: false,
        })
    }

    fn handle<'a>(
        &mut self,
        now: Time,
        from: SocketAddr,
        kind: Kind,
        datagram: &'a [u8],
    ) -> Result<Option<&'a [u8]>, DropReason> {
        let answered = matches!(kind, Kind::Initial | Kind::InitialWithCookie | Kind::Status);
        if answered && self.replies.transmits().len() >= Self::MAX_REPLIES {
            return Err(DropReason::OverRate);
        }
        if let Kind::Initial | Kind::InitialWithCookie = kind {
            // A direct token never expires, so the date does not matter.
            match self.server.handle_initial(
                now,
                0,
                from,
                datagram,
                self.session.as_ref(),
                &mut self.replies,
            )? {
                Answer::CookieSent => {
                    return self.limit_cookie_replies(now, from, datagram).map(|()| None);
                }
                Answer::AlreadyAdmitted => {}
                Answer::Contested => {
                    _ = self.limit_cookie_replies(now, from, datagram);
                    return self.contest(now);
                }
                Answer::Admit(new) => {
                    let old = self.session.as_ref();
                    self.wake_requested |= !old.is_some_and(|old| old.is_same_process(&new));
                    new.install(&mut self.session);
                }
            }
        }
        let session = self.session.as_mut().ok_or(DropReason::UnknownConnection)?;
        if !answered {
            return session.open(now, datagram).map(Some);
        }
        if kind == Kind::Status {
            let body = session.open(now, datagram)?;
            session.handle_report(body)?;
        }
        session.send_status(now, Self::STATUS, &mut self.replies);
        Ok(None)
    }

    /// A rival was refused. An idle client must now show that it is alive.
    fn contest<T>(&mut self, now: Time) -> Result<T, DropReason> {
        if let Some(session) = self.session.as_mut().filter(|session| session.is_idle()) {
            session.contest(now);
            session.send_status(now, RelayStatus { wake: true, ..Self::STATUS }, &mut self.replies);
            self.wake_requested = true;
        }
        Err(DropReason::NoRoom)
    }

    /// Removes the last cookie reply from the queue if it is over the rate limit.
    fn limit_cookie_replies(
        &mut self,
        now: Time,
        from: SocketAddr,
        initial: &[u8],
    ) -> Result<(), DropReason> {
        if self.cookie_replies.admit(now, wire_len(from, initial.len()), Self::COOKIE_REPLY_BURST) {
            return Ok(());
        }
        self.replies.take_back();
        Err(DropReason::OverRate)
    }

    fn poll(&mut self, outbox: &mut Outbox) -> usize {
        let mut bytes = 0;
        for (answer, datagram) in self.replies.iter() {
            bytes += wire_len(
                answer.to,
                outbox.push(answer.path, answer.to, |out| out.extend(datagram)),
            );
        }
        self.replies.clear();
        bytes
    }
}
