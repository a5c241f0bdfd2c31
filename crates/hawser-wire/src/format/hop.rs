//! The hop layer's own messages: those that open a trunk, and the bodies of its Attach and Status records.

use std::net::{IpAddr, SocketAddr};

use super::hop_receipt::ReceiptRequest;
use super::{
    DatagramType, Header, Reader, duration_bytes, flags, split_tag, write_field, write_varint,
    write_with_length,
};
use crate::crypto::{Secret, TAG_LEN};
use crate::{
    Console, DropReason, LINK_DOWN_AFTER, MAX_STREAMS, Rate, TICK, Time, TimeDelta, TokenClaims,
};

/// The protocol version. Every Initial carries it.
pub const VERSION: u8 = 5;

/// The types of a hop report's fields.
const RECODING_REQUEST: u8 = 1;
const CONTROLLER: u8 = 2;
const URGENT_STREAMS: u8 = 3;
const CHANGES: u8 = 4;
const CONTROL_PROOF: u8 = 5;
const RECEIPT_REQUEST: u8 = 6;
const SLACK: u8 = 9;

/// The X25519 public key that a client has made for one trunk.
pub type ClientKey = [u8; 32];

/// Asks for a [`Cookie`]. It is longer than its answer, so it cannot be used for amplification
/// (compare RFC 9000, section 8.1).
#[derive(Clone, Copy, Debug)]
pub struct Initial {
    pub claims: TokenClaims,
    pub client_key: ClientKey,
    /// The issue time of the trunk that the client wants to keep, or zero for a new trunk. In
    /// an [`InitialWithCookie`], the issue time of the cookie.
    pub issued: Time,
}

impl Initial {
    pub fn write(&self, out: &mut Vec<u8>) {
        out.push(VERSION);
        out.extend(self.claims.bytes());
        out.extend(self.client_key);
        out.extend(self.issued.as_nanos().to_be_bytes());
    }

    pub fn read(reader: &mut Reader<'_>) -> Result<Self, DropReason> {
        if reader.u8()? != VERSION {
            return Err(DropReason::WrongVersion);
        }
        Ok(Self {
            claims: TokenClaims::read(reader)?,
            client_key: reader.array()?,
            issued: reader.time()?,
        })
    }
}

/// The answer to an Initial of another version. It is the same in every version.
#[derive(Clone, Copy, Debug)]
pub struct WrongVersion {
    /// The server's.
    pub version: u8,
    /// The last bytes of the Initial, which only someone on the path can know.
    pub echo: [u8; TAG_LEN],
}

impl WrongVersion {
    /// An Initial of any version has at least this many bytes, so the answer is shorter.
    const SHORTEST_INITIAL: usize = 48;

    /// The whole datagram that answers `initial`, if that has another version.
    pub fn answer(header: Header, initial: &[u8]) -> Option<Vec<u8>> {
        let (_, echo) = split_tag::<TAG_LEN>(initial).ok()?;
        let is_other = initial.len() >= Self::SHORTEST_INITIAL && initial[Header::LEN] != VERSION;
        is_other.then(|| {
            [&header.answer(DatagramType::WrongVersion).bytes()[..], &[VERSION], echo].concat()
        })
    }

    pub fn read(datagram: &[u8]) -> Result<Self, DropReason> {
        let mut reader = Reader::after_header(datagram)?;
        Ok(Self { version: reader.u8()?, echo: reader.array()? })
    }
}

/// Proves that the client recently received a datagram at its address.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cookie {
    pub issued: Time,
    pub mac: [u8; TAG_LEN],
}

/// The address that the server saw an Initial come from: an IPv6 or a mapped IPv4 address, and a port. It follows
/// the [`Cookie`] in a CookieReply, so that the client can tell when its address changes.
pub type ObservedAddress = [u8; 18];

pub fn observed_address(from: SocketAddr) -> ObservedAddress {
    let ip = match from.ip() {
        IpAddr::V4(ip) => ip.to_ipv6_mapped(),
        IpAddr::V6(ip) => ip,
    };
    let mut bytes = [0; 18];
    bytes[..16].copy_from_slice(&ip.octets());
    bytes[16..].copy_from_slice(&from.port().to_be_bytes());
    bytes
}

impl Cookie {
    pub fn write(&self, out: &mut Vec<u8>) {
        out.extend(self.issued.as_nanos().to_be_bytes());
        out.extend(self.mac);
    }

    pub fn read(reader: &mut Reader<'_>) -> Result<Self, DropReason> {
        Ok(Self { issued: reader.time()?, mac: reader.array()? })
    }
}

/// The fields that follow an [`Initial`] when it is repeated with a cookie.
#[derive(Clone, Copy, Debug)]
pub struct InitialWithCookie {
    pub cookie_mac: [u8; TAG_LEN],
    /// See [`Attach::instance`].
    pub instance: u64,
    pub report: HopReport,
}

impl InitialWithCookie {
    pub fn write(&self, out: &mut Vec<u8>) {
        out.extend(self.cookie_mac);
        out.extend(self.instance.to_be_bytes());
        self.report.write(out);
    }

    pub fn read(reader: &mut Reader<'_>) -> Result<Self, DropReason> {
        let (cookie_mac, instance) = (reader.array()?, reader.u64()?);
        Ok(Self { cookie_mac, instance, report: HopReport::read(reader)? })
    }
}

/// Puts a connection into the trunk that carries this record.
#[derive(Clone, Copy, Debug)]
pub struct Attach {
    pub claims: TokenClaims,
    /// Random id of this end of the connection. It tells apart two processes that hold the same token.
    pub instance: u64,
    /// A MAC under the token's key, which is valid only in this trunk.
    pub proof: [u8; TAG_LEN],
    pub report: HopReport,
}

impl Attach {
    pub fn write(&self, out: &mut Vec<u8>) {
        out.extend(self.claims.bytes());
        out.extend(self.instance.to_be_bytes());
        out.extend(self.proof);
        self.report.write(out);
    }

    pub fn read(reader: &mut Reader<'_>) -> Result<Self, DropReason> {
        let (claims, instance, proof) =
            (TokenClaims::read(reader)?, reader.u64()?, reader.array()?);
        Ok(Self { claims, instance, proof, report: HopReport::read(reader)? })
    }
}

/// The client's Status, sent ten times a second. It is all that a relay knows about a
/// connection.
#[derive(Clone, Copy, Debug)]
pub struct HopReport {
    pub generation: u32,
    /// This end hears the other end. It then outranks a rival of the same generation that does not.
    pub hears_peer: bool,
    /// The initiator wants to migrate to this relay, and asks it to reserve capacity.
    pub migrating: bool,
    /// The relay is to send a heartbeat whenever this trunk is otherwise silent.
    pub wants_heartbeat: bool,
    pub rate: Rate,
    pub mtu: u16,
    /// How long a packet from this end may wait at the relay and still be useful.
    pub horizon: TimeDelta,
    /// The least time that any of its packets can spare, if that is not the horizon. It decides how long the relay lets
    /// packets gather.
    pub slack: Option<TimeDelta>,
    /// Packet loss rate from the relay to this end, from 0 to 1.
    pub loss: f64,
    /// The time between this end's ticks, which is longer while it is idle.
    pub tick: TimeDelta,
    /// From a responder: the console that is in control, if any is. The others may send it only a little.
    pub controller: Option<Console>,
    /// From a responder: how often its controller has changed, since its process started.
    pub changes: u64,
    /// From a console that is in control, and does not hear the responder on this path.
    pub control_proof: Option<ControlProof>,
    /// The streams of this end that the relay should recode. Unused entries come last.
    pub recoding: [Option<RecodingRequest>; MAX_RECODED_STREAMS],
    /// The streams of this end that have high priority. An overloaded relay refuses them last.
    pub urgent: StreamBytes,
    /// This end wants hop receipts for what it sends.
    pub receipts: Option<ReceiptRequest>,
}

/// Tells a relay that does not hear the responder which console is in control. The responder makes it with its own
/// token's key, and that console passes it on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ControlProof {
    /// See [`HopReport::changes`].
    pub changes: u64,
    pub mac: [u8; TAG_LEN],
}

impl ControlProof {
    /// `instance` is the responder's.
    pub fn new(token_key: &Secret, instance: u64, changes: u64, controller: Console) -> Self {
        let parts: [&[u8]; 3] =
            [&instance.to_be_bytes(), &changes.to_be_bytes(), &[controller.number()]];
        Self { changes, mac: token_key.mac("control", &parts) }
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        write_varint(self.changes, out);
        out.extend(self.mac);
    }

    pub fn read(reader: &mut Reader<'_>) -> Result<Self, DropReason> {
        Ok(Self { changes: reader.varint()?, mac: reader.array()? })
    }
}

/// A set of streams, by their bytes in data packets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StreamBytes([u64; 4]);

impl StreamBytes {
    pub fn contains(&self, stream: u8) -> bool {
        self.0[usize::from(stream / 64)] >> (stream % 64) & 1 != 0
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    fn write(&self, out: &mut Vec<u8>) {
        for (first, mut word) in (0..=u8::MAX).step_by(64).zip(self.0) {
            while word != 0 {
                out.push(first + word.trailing_zeros() as u8);
                word &= word - 1;
            }
        }
    }
}

impl FromIterator<u8> for StreamBytes {
    fn from_iter<I: IntoIterator<Item = u8>>(streams: I) -> Self {
        let mut words = [0; 4];
        streams.into_iter().for_each(|it| words[usize::from(it / 64)] |= 1 << (it % 64));
        Self(words)
    }
}

/// What a relay that carries only urgent streams allows each end. It is 1,000 short records a second: a record counts
/// as at least [`LEAST_URGENT_BYTES`], since its send costs more than its bytes.
pub const URGENT_RATE: Rate = Rate(2_000_000);
pub const LEAST_URGENT_BYTES: usize = 250;

/// The most streams of one end that a relay recodes.
pub const MAX_RECODED_STREAMS: usize = 4;

/// Asks a relay to recode one stream.
#[derive(Clone, Copy, Debug, Default)]
pub struct RecodingRequest {
    /// The stream's byte in data packets.
    pub stream: u8,
    /// Recoded packets that are wanted for each packet lost on the next hop.
    pub ratio: u8,
    /// How long after its arrival at the relay a symbol is still worth recoding.
    pub horizon: TimeDelta,
    /// Sparse repairs that are wanted for every [`SPARSE_PER`](Self::SPARSE_PER) sources.
    pub sparse: u8,
    /// The relay is to repair a short, lossy next hop by its receipts, and may leave out what those name.
    pub hop_receipts: bool,
    pub may_skip: bool,
    /// Recoded packets may leave a little early and make a short queue, to be in one run with a frame.
    pub may_batch: bool,
}

impl RecodingRequest {
    pub const SPARSE_PER: f64 = 100.0;
}

impl HopReport {
    /// The report of an end that is awake and asks for no recoding.
    pub fn new(generation: u32, rate: Rate, mtu: u16, hears_peer: bool) -> Self {
        Self {
            generation,
            hears_peer,
            migrating: false,
            wants_heartbeat: false,
            rate,
            mtu,
            horizon: LINK_DOWN_AFTER,
            slack: None,
            loss: 0.0,
            tick: TICK,
            controller: Some(Console::FIRST),
            changes: 0,
            control_proof: None,
            recoding: Default::default(),
            urgent: Default::default(),
            receipts: None,
        }
    }

    /// Orders processes that compete for one attachment. The higher rank wins.
    pub fn rank(&self) -> (u32, bool) {
        (self.generation, self.hears_peer)
    }

    /// The requests of the streams that want hop receipts.
    pub fn receipt_streams(&self) -> impl Iterator<Item = &RecodingRequest> {
        self.recoding.iter().flatten().filter(|request| request.hop_receipts)
    }

    pub fn asks_for_sparse_repairs(&self) -> bool {
        self.recoding.iter().flatten().any(|request| request.sparse > 0)
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        out.extend(self.generation.to_be_bytes());
        out.push(flags([
            self.hears_peer,
            self.migrating,
            self.controller.is_none(),
            self.wants_heartbeat,
        ]));
        out.extend(self.rate.0.to_be_bytes());
        out.extend(self.mtu.to_be_bytes());
        out.extend(duration_bytes(self.horizon));
        out.extend(((self.loss * f64::from(u16::MAX)) as u16).to_be_bytes());
        out.extend((self.tick.as_micros().div_ceil(1_000) as u16).to_be_bytes());
        for request in self.recoding.iter().flatten() {
            write_field(RECODING_REQUEST, out, |out| {
                out.extend([request.stream, request.ratio]);
                out.extend(duration_bytes(request.horizon));
                let flags = flags([request.hop_receipts, request.may_skip, request.may_batch]);
                out.extend((request.sparse > 0 || flags > 0).then_some(request.sparse));
                out.extend((flags > 0).then_some(flags));
            });
        }
        if let Some(controller) = self.controller.filter(|&it| it != Console::FIRST) {
            write_field(CONTROLLER, out, |out| out.push(controller.number()));
        }
        if !self.urgent.is_empty() {
            write_field(URGENT_STREAMS, out, |out| self.urgent.write(out));
        }
        if self.changes > 0 {
            write_field(CHANGES, out, |out| write_varint(self.changes, out));
        }
        if let Some(proof) = self.control_proof {
            write_field(CONTROL_PROOF, out, |out| proof.write(out));
        }
        if let Some(request) = self.receipts {
            write_field(RECEIPT_REQUEST, out, |out| out.extend(request.streams()));
        }
        if let Some(slack) = self.slack {
            write_field(SLACK, out, |out| out.extend(duration_bytes(slack)));
        }
    }

    pub fn read(reader: &mut Reader<'_>) -> Result<Self, DropReason> {
        let (generation, [hears_peer, migrating, no_controller, wants_heartbeat]) =
            (reader.u32()?, reader.flags()?);
        let mut report = Self {
            generation,
            hears_peer,
            migrating,
            wants_heartbeat,
            rate: Rate(reader.u64()?),
            mtu: reader.u16()?,
            horizon: reader.duration()?,
            slack: None,
            loss: f64::from(reader.u16()?) / f64::from(u16::MAX),
            tick: TimeDelta::from_millis(reader.u16()?.into()),
            controller: (!no_controller).then_some(Console::FIRST),
            changes: 0,
            control_proof: None,
            recoding: Default::default(),
            urgent: StreamBytes::default(),
            receipts: None,
        };
        let mut requests = report.recoding.iter_mut();
        while let Some((kind, mut value)) = reader.field()? {
            if kind == RECODING_REQUEST
                && let Some(request) = requests.next()
            {
                let (stream, ratio, horizon) = (value.u8()?, value.u8()?, value.duration()?);
                let sparse = value.u8().unwrap_or_default();
                let [hop_receipts, may_skip, may_batch] = value.flags().unwrap_or_default();
                let may_skip = may_skip && hop_receipts;
                *request = Some(RecodingRequest {
                    stream,
                    ratio,
                    horizon,
                    sparse,
                    hop_receipts,
                    may_skip,
                    may_batch,
                });
            } else if kind == CONTROLLER {
                let console = Console::new(value.u8()?).ok_or(DropReason::Malformed)?;
                report.controller = (!no_controller).then_some(console);
            } else if kind == URGENT_STREAMS {
                report.urgent = value.rest().iter().take(MAX_STREAMS).copied().collect();
            } else if kind == CHANGES {
                report.changes = value.varint()?;
            } else if kind == CONTROL_PROOF {
                report.control_proof = Some(ControlProof::read(&mut value)?);
            } else if kind == RECEIPT_REQUEST {
                report.receipts = Some(value.rest().iter().copied().collect());
            } else if kind == SLACK {
                report.slack = Some(value.duration()?);
            }
        }
        Ok(report)
    }
}

/// The server's Status, which answers a [`HopReport`]. It only guides the choice of relay, and of who repairs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RelayStatus {
    /// The other end is also attached to this relay.
    /// For a responder that names a controller, only that console counts.
    pub peer_present: bool,
    /// The relay is full or draining, and asks this connection to use another relay.
    pub refusing: bool,
    /// The relay has admitted the connection, and will forward it.
    pub carrying: bool,
    /// The other end seeks this one, or a new process has come for either. An idle end should wake up.
    pub wake: bool,
    /// The Attach is refused, because another process holds this end's attachment.
    pub taken: bool,
    /// The relay gets nearly all of this end's datagrams, and offers to make sparse repairs from them.
    pub repairs: bool,
    /// The relay is refusing and not carrying, but still forwards control packets and the urgent streams.
    pub only_urgent: bool,
    /// The latest losses and delays came from the relay's overload. They will not go on while it carries the connection.
    pub dropped: bool,
    /// The server has had too many wrong tags in this trunk, and asks for a new one.
    pub renew: bool,
    /// The MTU of the hop from the relay to the other end, if it was found to be below the configured one.
    pub onward_mtu: Option<u16>,
    /// Many connections look for their peers at once, and should pace their calls.
    pub rush: bool,
    /// The relay wants hop receipts for what it sends to this end.
    pub receipts: Option<ReceiptRequest>,
    /// How long the relay takes to learn what its next hop has lost of this end's packets, in milliseconds. It is zero
    /// if that hop is clean, and `None` if it is lossy and has no receipts, or if this end has not asked.
    pub onward_timeout_ms: Option<u8>,
    /// The relay sends heartbeats in this trunk, as this end has asked.
    pub heartbeats: bool,
}

impl RelayStatus {
    /// Whether the relay would drop every source and repair of the connection.
    pub fn refuses_all(&self) -> bool {
        self.refusing && !self.carrying && !self.only_urgent
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        let Self {
            peer_present,
            refusing,
            carrying,
            wake,
            taken,
            repairs,
            only_urgent,
            dropped,
            renew,
            onward_mtu,
            rush,
            receipts,
            onward_timeout_ms,
            heartbeats,
        } = *self;
        out.push(flags([
            peer_present,
            refusing,
            carrying,
            wake,
            taken,
            repairs,
            only_urgent,
            dropped,
        ]));
        let more =
            flags([renew, rush, onward_timeout_ms.is_some(), receipts.is_some(), heartbeats]);
        out.extend((more != 0 || onward_mtu.is_some()).then_some(more));
        out.extend(onward_timeout_ms);
        if let Some(request) = receipts {
            write_with_length(out, |out| out.extend(request.streams()));
        }
        out.extend(onward_mtu.into_iter().flat_map(u16::to_be_bytes));
    }

    pub fn read(reader: &mut Reader<'_>) -> Result<Self, DropReason> {
        let [peer_present, refusing, carrying, wake, taken, repairs, only_urgent, dropped] =
            reader.flags()?;
        let [renew, rush, has_timeout, has_request, heartbeats] =
            reader.flags().unwrap_or_default();
        let onward_timeout_ms = has_timeout.then(|| reader.u8()).transpose()?;
        let request = has_request.then(|| reader.with_length()).transpose()?;
        Ok(Self {
            peer_present,
            refusing,
            carrying,
            wake,
            taken,
            repairs,
            only_urgent,
            dropped,
            renew,
            onward_mtu: reader.u16().ok(),
            rush,
            receipts: request.map(|streams| streams.rest().iter().copied().collect()),
            onward_timeout_ms,
            heartbeats,
        })
    }
}
