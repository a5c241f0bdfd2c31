//! A relay: forwards first, then adds. It holds nothing that it could not learn again from the
//! ends in a round trip, and reads nothing but headers.

mod entry;

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};

use self::entry::ForwardingEntry;
use crate::crypto::Entropy;
use crate::hop::{Answer, HopServer};
use crate::wire::hop::RelayStatus;
use crate::wire::{Header, Kind};
use crate::{
    DropReason, Outbox, Recode, RelayConfig, RelayStats, Role, StreamId, Time, TimeDelta,
    WallOffset,
};

/// A call that waited longer, as they do while the relay is paused, has been repeated since.
const STALE_CALL: TimeDelta = TimeDelta::from_millis(100);
/// A stream that has sent nothing through for this long is only keeping the relay as a spare.
const IDLE_AFTER: TimeDelta = TimeDelta::from_millis(500);
/// Places beyond those of the streams that may be carried. The last relay of a pool to have room is
/// every stream's spare, so this follows the size of a pool and not of one relay.
const SPARE_PLACES: usize = 16_384;

/// A stream, and which of its paths this is.
type Place = (StreamId, u8);

/// The addresses on a datagram that came to a relay.
#[derive(Clone, Copy, Debug)]
pub struct Envelope {
    /// Who sent it.
    pub from: SocketAddr,
    /// Which of the host's addresses it came to, if the relay listens on several. What goes to that
    /// end then leaves from the same one.
    pub to: Option<IpAddr>,
}

impl From<SocketAddr> for Envelope {
    fn from(from: SocketAddr) -> Self {
        Self { from, to: None }
    }
}

/// A relay, or one thread's share of one. Both ends of a stream must reach the same value.
///
/// Feed it a batch with [`handle_datagram`](Self::handle_datagram), then call
/// [`poll_recoded`](Self::poll_recoded) and send the outbox. Its only timer is
/// [`sweep`](Self::sweep): with no new input there is nothing new to say.
pub struct Relay {
    door: HopServer,
    crossings: HashMap<Place, Box<ForwardingEntry>>,
    /// Those that have earned a recoded datagram since the last poll.
    earned: Vec<Place>,
    load: Load,
    wall: WallOffset,
    rng: fastrand::Rng,
    stats: RelayStats,
}

/// The streams being carried, against what may be.
struct Load {
    config: RelayConfig,
    draining: bool,
    streams: usize,
    rate: u128,
}

impl Relay {
    /// `entropy` is 32 random bytes, never used before.
    pub fn new(config: RelayConfig, entropy: [u8; 32], wall: WallOffset) -> Self {
        let mut entropy = Entropy::new(entropy);
        Self {
            door: HopServer::new(config.secrets.clone(), entropy.secret()),
            crossings: HashMap::new(),
            earned: Vec::new(),
            load: Load { config, draining: false, streams: 0, rate: 0 },
            wall,
            rng: fastrand::Rng::with_seed(entropy.u64()),
            stats: RelayStats::default(),
        }
    }

    /// Answers or forwards a datagram, at once. `arrived` is the kernel's timestamp: what waited
    /// too long is dropped, so that a relay that wakes to a full socket sends no flood.
    pub fn handle_datagram(
        &mut self,
        now: Time,
        arrived: Time,
        envelope: impl Into<Envelope>,
        datagram: &[u8],
        outbox: &mut Outbox,
    ) -> Result<(), DropReason> {
        let header = Header::parse(datagram)?;
        let (place, author) = ((header.stream, header.path as u8), header.towards.peer());
        match (header.kind, author) {
            (Kind::Initial | Kind::InitialWithCookie, _) if now - arrived > STALE_CALL => {
                return Err(DropReason::Stale);
            }
            (Kind::Initial | Kind::InitialWithCookie, _) => {
                return self.answer(now, envelope.into(), place, author, datagram, outbox);
            }
            (Kind::Status | Kind::Control, _) | (Kind::Response, Role::Receiver) => {}
            (Kind::Initiation | Kind::Source | Kind::Repair, Role::Sender) => {}
            _ => return Err(DropReason::Malformed),
        }
        let crossing = self.crossings.get_mut(&place).ok_or(DropReason::UnknownStream)?;
        let body = crossing.open(now, arrived, author, datagram)?;
        if header.kind == Kind::Status {
            let seat = crossing.seat(author).as_mut().ok_or(DropReason::UnknownStream)?;
            seat.handle_report(body)?;
            if author == Role::Sender && seat.report.migrating {
                self.load.carry(now, crossing);
            }
            self.load.tell_standing(now, crossing, author, outbox);
            return Ok(());
        }
        // Hellos go through the spares too, and must not use up their room.
        if author == Role::Sender
            && header.kind != Kind::Initiation
            && !self.load.carry(now, crossing)
        {
            self.load.tell_standing(now, crossing, author, outbox);
            return Err(DropReason::NoRoom);
        }
        let recode = self.load.config.recode;
        let is_data = matches!(header.kind, Kind::Source | Kind::Repair);
        if !(is_data && matches!(recode, Recode::All { .. })) {
            self.stats.bytes += crossing.forward(now, header, body, outbox)? as u64;
            self.stats.forwarded += 1;
        }
        if is_data {
            crossing.hold(arrived, header.kind, body, recode)?;
        }
        if let Recode::All { .. } = recode {
            // Each must be made before the next arrival moves the window on.
            crossing.recode(now, recode, &mut self.rng, outbox, &mut self.stats);
        } else if crossing.has_earned() && self.earned.last() != Some(&place) {
            self.earned.push(place);
        }
        Ok(())
    }

    fn answer(
        &mut self,
        now: Time,
        Envelope { from, to }: Envelope,
        place: Place,
        caller: Role,
        datagram: &[u8],
        outbox: &mut Outbox,
    ) -> Result<(), DropReason> {
        let room = self.crossings.len() < self.load.config.max_streams.saturating_add(SPARE_PLACES);
        let seat =
            self.crossings.get_mut(&place).and_then(|crossing| crossing.seat(caller).as_ref());
        let (date, first) = (self.wall.unix_seconds(now), outbox.transmits().len());
        let answer = self.door.handle_initial(now, date, from, datagram, seat, outbox);
        outbox.set_from(first, to);
        match answer? {
            Answer::CookieSent => return Ok(()),
            Answer::AlreadyAdmitted => {}
            Answer::Admit(_) if !room && !self.crossings.contains_key(&place) => {
                return Err(DropReason::NoRoom);
            }
            Answer::Admit(mut seat) => {
                seat.local_ip = to;
                seat.install(self.crossings.entry(place).or_default().seat(caller));
            }
        }
        let crossing = self.crossings.get_mut(&place).ok_or(DropReason::UnknownStream)?;
        self.load.tell_standing(now, crossing, caller, outbox);
        Ok(())
    }

    /// Adds the recoded datagrams that the last batch earned.
    pub fn poll_recoded(&mut self, now: Time, outbox: &mut Outbox) {
        for place in self.earned.drain(..) {
            if let Some(crossing) = self.crossings.get_mut(&place) {
                crossing.recode(
                    now,
                    self.load.config.recode,
                    &mut self.rng,
                    outbox,
                    &mut self.stats,
                );
            }
        }
    }

    /// Forgoes them instead, as an overloaded relay should before it drops anything.
    pub fn shed_recoding(&mut self) {
        for place in self.earned.drain(..) {
            if let Some(crossing) = self.crossings.get_mut(&place) {
                crossing.forgo();
            }
        }
    }

    /// Frees what the streams that have gone were holding. Call it about ten times a second.
    pub fn sweep(&mut self, now: Time) {
        let unix_seconds = self.wall.unix_seconds(now);
        self.crossings.retain(|_, crossing| {
            let seated = crossing.clear_lapsed_seats(now, unix_seconds);
            if let Some((rate, _)) =
                crossing.carried.take_if(|(_, last)| !seated || now - *last > IDLE_AFTER)
            {
                self.load.streams -= 1;
                self.load.rate -= u128::from(rate.0);
                crossing.forget_window();
            }
            seated
        });
    }

    /// Tells it the date, by which passes expire.
    pub fn set_wall_offset(&mut self, offset: WallOffset) {
        self.wall = offset;
    }

    /// Streams that are being carried stay. A secret that is withdrawn stops working as their
    /// sessions come up for renewal, within twenty minutes.
    pub fn reconfigure(&mut self, config: RelayConfig) {
        self.door.secrets.clone_from(&config.secrets);
        self.load.config = config;
    }

    /// A draining relay goes on forwarding, takes no new streams, and asks those it has to move.
    pub fn set_draining(&mut self, draining: bool) {
        self.load.draining = draining;
    }

    /// What it has done.
    pub fn stats(&self) -> RelayStats {
        RelayStats {
            streams: self.crossings.len(),
            active_streams: self.load.streams,
            draining: self.load.draining,
            ..self.stats
        }
    }
}

impl Load {
    fn has_room(&self, crossing: &ForwardingEntry) -> bool {
        let rate = self.rate + u128::from(crossing.rate().0);
        !self.draining
            && self.streams < self.config.max_streams
            && self.config.max_rate.is_none_or(|most| rate <= most.0.into())
    }

    /// Counts a stream as carried from now, if it is already or there is room.
    fn carry(&mut self, now: Time, crossing: &mut ForwardingEntry) -> bool {
        if let Some((_, last)) = &mut crossing.carried {
            *last = now;
        } else if self.has_room(crossing) {
            crossing.carried = Some((crossing.rate(), now));
            self.streams += 1;
            self.rate += u128::from(crossing.rate().0);
        }
        crossing.carried.is_some()
    }

    fn tell_standing(
        &self,
        now: Time,
        crossing: &mut ForwardingEntry,
        end: Role,
        outbox: &mut Outbox,
    ) {
        let peer = crossing.seat(end.peer()).as_ref();
        let standing = RelayStatus {
            peer_present: peer.is_some_and(|peer| now - peer.heard <= IDLE_AFTER),
            refusing: self.draining || (crossing.carried.is_none() && !self.has_room(crossing)),
            carrying: crossing.carried.is_some(),
        };
        if let Some(seat) = crossing.seat(end) {
            seat.send_status(now, standing, outbox);
        }
    }
}
