//! An end's first hop on one path: to a pool of relays, or directly to the other end.

use std::net::SocketAddr;

use super::client::Caller;
use super::pool::Pool;
use super::{Answer, HopServer, HopSession};
use crate::crypto::{Entropy, Secret};
use crate::pacer::Pacer;
use crate::wire::hop::{HopReport, RelayStatus};
use crate::wire::{Header, Kind, wire_len};
use crate::{
    DropReason, Obstacle, Outbox, PoolSecret, Rate, RelayAddress, Role, Route, StreamConfig, Time,
    TimeDelta, TokenClaims,
};

/// The first hop of one path. Methods that send return the bytes sent, with IP and UDP headers.
/// They return zero if the hop has no session.
pub struct FirstHop {
    /// Header template for packets that this end sends.
    header: Header,
    /// Issues tokens on a path with no relay, in place of a pool secret.
    direct: PoolSecret,
    instance: u64,
    entropy: Entropy,
    way: Way,
    relayed: bool,
}

enum Way {
    Dial(Pool),
    Listen(Box<Listener>),
}

impl FirstHop {
    /// Creates one for each path of a stream.
    pub fn all(
        config: &StreamConfig,
        role: Role,
        pair: &Secret,
        entropy: &mut Entropy,
    ) -> Vec<Self> {
        config.assert_valid();
        let instance = entropy.u64();
        let link = |(path, route): (usize, &Route)| {
            let header =
                Header { kind: Kind::Status, towards: role.peer(), path, stream: config.id };
            let direct = PoolSecret(pair.derive("direct", &[]));
            let way = Way::Listen(Listener::new(&direct, entropy));
            let mut link =
                Self { header, direct, instance, entropy: entropy.fork(), way, relayed: false };
            link.set_route(route.clone());
            link
        };
        config.paths.iter().map(|path| &path.route).enumerate().map(link).collect()
    }

    pub fn set_route(&mut self, route: Route) {
        let Header { stream, towards, .. } = self.header;
        self.relayed = matches!(route, Route::Relays { .. });
        let (relays, pass) = match route {
            Route::Relays { pool, pass } => (pool, pass),
            Route::Connect(address) => {
                let terms = TokenClaims {
                    stream,
                    role: towards.peer(),
                    rate: Rate(u64::MAX),
                    expires: u64::MAX,
                };
                (vec![RelayAddress { name: String::new(), address }], self.direct.issue(terms))
            }
            Route::Listen => {
                if let Way::Dial(_) = self.way {
                    self.way = Way::Listen(Listener::new(&self.direct, &mut self.entropy));
                }
                return;
            }
        };
        if let Way::Dial(pool) = &mut self.way {
            pool.set_relays(relays);
            pool.set_pass(pass);
        } else {
            let (header, instance, entropy) = (self.header, self.instance, self.entropy.fork());
            self.way = Way::Dial(Pool::new(Caller { header, pass, instance, entropy }, relays));
        }
    }

    /// Gives a datagram to the hop of its path. Returns the header and body if they are for the
    /// path layer, and `None` if the hop layer has consumed the datagram.
    pub fn receive<'a>(
        links: &mut [Self],
        now: Time,
        from: SocketAddr,
        datagram: &'a [u8],
    ) -> Result<Option<(Header, &'a [u8])>, DropReason> {
        let header = Header::parse(datagram)?;
        let link =
            links.get_mut(header.path).filter(|link| link.header.answer(header.kind) == header);
        let body = match &mut link.ok_or(DropReason::UnknownStream)?.way {
            Way::Dial(pool) => pool.handle(now, from, header.kind, datagram)?,
            Way::Listen(listener) => listener.handle(now, from, header.kind, datagram)?,
        };
        Ok(body.map(|body| (header, body)))
    }

    /// Sends the hop layer's own packets. A hop has no timer: the caller sets `tick` every
    /// [`TICK`](crate::TICK).
    pub fn poll(&mut self, now: Time, tick: bool, report: HopReport, outbox: &mut Outbox) -> usize {
        match &mut self.way {
            Way::Dial(pool) => pool.poll(now, tick, report, outbox),
            Way::Listen(listener) => listener.poll(outbox),
        }
    }

    /// Sends a datagram whose body `write` appends.
    pub fn send(
        &mut self,
        kind: Kind,
        outbox: &mut Outbox,
        write: impl FnOnce(&mut Vec<u8>),
    ) -> usize {
        match &mut self.way {
            Way::Dial(pool) => pool.send(kind, outbox, write),
            Way::Listen(it) => it.seat.as_mut().map_or(0, |seat| seat.send(kind, outbox, write)),
        }
    }

    /// Sends through the standby relays too. The handshake uses this, because it is not yet known
    /// which relay the other end uses.
    pub fn broadcast(&mut self, kind: Kind, body: &[u8], outbox: &mut Outbox) -> usize {
        match &mut self.way {
            Way::Dial(pool) => pool.broadcast(kind, body, outbox),
            Way::Listen(_) => self.send(kind, outbox, |out| out.extend(body)),
        }
    }

    /// Whether the last datagram came through the active relay, and not through a standby.
    pub fn came_the_usual_way(&self) -> bool {
        !matches!(&self.way, Way::Dial(pool) if !pool.last_was_in_use())
    }

    /// Makes the relay that brought the last datagram the active one. The receiver calls this after
    /// an authentic packet from the sender.
    pub fn follow(&mut self) {
        if let Way::Dial(pool) = &mut self.way {
            pool.follow();
        }
    }

    /// Avoids the active relay for a while. The sender calls this when the path fails although its
    /// relay answers.
    pub fn back_off(&mut self, now: Time) {
        if let Way::Dial(pool) = &mut self.way {
            pool.back_off(now);
        }
    }

    /// Whether the server says that another process holds this end's session.
    pub fn is_taken(&self) -> bool {
        matches!(&self.way, Way::Dial(pool) if pool.in_use().is_some_and(|dialer| dialer.taken))
    }

    /// Why this end cannot reach the other, as far as the first hop shows.
    pub fn obstacle(&self, now: Time) -> Option<Obstacle> {
        let silence = if self.relayed { Obstacle::NoRelay } else { Obstacle::NoContact };
        match &self.way {
            Way::Dial(pool) => pool.obstacle(now, silence),
            Way::Listen(listener) => {
                let heard = |seat: &HopSession| now - seat.heard <= Listener::GONE_AFTER;
                (!listener.seat.as_ref().is_some_and(heard)).then_some(silence)
            }
        }
    }

    pub fn next_hop(&self) -> Option<SocketAddr> {
        match &self.way {
            Way::Dial(pool) => pool.in_use().map(|dialer| dialer.address),
            Way::Listen(listener) => listener.seat.as_ref().map(|seat| seat.address),
        }
    }
}

/// The end that listens on a path with no relay: a server with one session.
struct Listener {
    door: HopServer,
    seat: Option<HopSession>,
    /// Replies that wait for the next poll.
    answers: Outbox,
    /// Limits the rate of cookie replies. Anyone can replay an Initial, and each reply uses the
    /// path's bandwidth.
    challenges: Pacer,
}

impl Listener {
    /// Silence after which the client counts as gone: four hop reports.
    const GONE_AFTER: TimeDelta = TimeDelta::from_millis(400);
    const MAX_ANSWERS: usize = 256;
    const CHALLENGE_RATE: Rate = Rate(1_000_000);
    const CHALLENGE_BURST: TimeDelta = TimeDelta::from_millis(10);

    fn new(direct: &PoolSecret, entropy: &mut Entropy) -> Box<Self> {
        let door = HopServer::new(vec![direct.clone()], entropy.secret());
        let challenges = Pacer::new(Self::CHALLENGE_RATE);
        Box::new(Self { door, seat: None, answers: Outbox::default(), challenges })
    }

    fn handle<'a>(
        &mut self,
        now: Time,
        from: SocketAddr,
        kind: Kind,
        datagram: &'a [u8],
    ) -> Result<Option<&'a [u8]>, DropReason> {
        let answered = matches!(kind, Kind::Initial | Kind::InitialWithCookie | Kind::Status);
        if answered && self.answers.transmits().len() >= Self::MAX_ANSWERS {
            return Err(DropReason::OverRate);
        }
        if let Kind::Initial | Kind::InitialWithCookie = kind {
            // A direct token never expires, so the date does not matter.
            match self.door.answer(now, 0, from, datagram, self.seat.as_ref(), &mut self.answers)? {
                Answer::Challenged => {
                    return self.ration_challenge(now, from, datagram).map(|()| None);
                }
                Answer::Seated => {}
                Answer::Admit(seat) => seat.occupy(&mut self.seat),
            }
        }
        let seat = self.seat.as_mut().ok_or(DropReason::UnknownStream)?;
        if !answered {
            return seat.open(now, datagram).map(Some);
        }
        if kind == Kind::Status {
            let body = seat.open(now, datagram)?;
            seat.hear_report(body)?;
        }
        seat.tell(
            now,
            RelayStatus { peer_present: true, refusing: false, carrying: true },
            &mut self.answers,
        );
        Ok(None)
    }

    /// Removes the last cookie reply from the queue if it is over the rate limit.
    fn ration_challenge(
        &mut self,
        now: Time,
        from: SocketAddr,
        knock: &[u8],
    ) -> Result<(), DropReason> {
        if self.challenges.admit(now, wire_len(from, knock.len()), Self::CHALLENGE_BURST) {
            return Ok(());
        }
        self.answers.take_back();
        Err(DropReason::OverRate)
    }

    fn poll(&mut self, outbox: &mut Outbox) -> usize {
        let mut bytes = 0;
        for (answer, datagram) in self.answers.iter() {
            bytes += wire_len(
                answer.to,
                outbox.push(answer.path, answer.to, |out| out.extend(datagram)),
            );
        }
        self.answers.clear();
        bytes
    }
}
