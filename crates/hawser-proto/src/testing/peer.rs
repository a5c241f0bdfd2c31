//! A test peer that holds real keys, so that tests and fuzzers can get past authentication.
//!
//! It writes arbitrary content with valid tags. The code under test checks every tag as usual.
//! [`TestHops`] has the keys of a malicious relay. [`TestPeer`] adds the keys of a malicious end.

use std::net::SocketAddr;

use snow::HandshakeState;

use crate::crypto::{Entropy, Keyring, Secret, TAG_LEN};
use crate::handshake::{agree, noise};
use crate::hop::FirstHop;
use crate::protection::{PacketProtection, symbol_keys};
use crate::replay::LossCounters;
use crate::wire::control::{Echo, Heartbeat, HighWaterMark, PathReport, Report};
use crate::wire::handshake::{Initiation, Offer, Response};
use crate::wire::hop::{
    CookieReply, HopPacket, HopReport, Initial, InitialWithCookie, RelayStatus,
};
use crate::wire::packet::{ControlPacket, DataPacket, EpochTag};
use crate::wire::symbol::{Piece, Sealed};
use crate::wire::{FIRST_NUMBER, Header, Kind, Reader};
use crate::{ConnectionConfig, Epoch, Outbox, PoolSecret, Role, Seq, Time, TimeDelta, Token};

/// The numbers of the packet types, for [`HopPayload::kind`].
#[allow(missing_docs, reason = "`docs/protocol.md` describes them")]
pub mod kind {
    use crate::wire::Kind;

    pub const INITIAL: u8 = Kind::Initial as u8;
    pub const INITIATION: u8 = Kind::Initiation as u8;
    pub const RESPONSE: u8 = Kind::Response as u8;
    pub const CONTROL: u8 = Kind::Control as u8;
    pub const SOURCE: u8 = Kind::Source as u8;
    pub const REPAIR: u8 = Kind::Repair as u8;
    pub const RECODED: u8 = Kind::Recoded as u8;
}

/// The content of one hop packet.
#[derive(Clone, Debug)]
pub struct HopPayload {
    /// The packet type's number in `docs/protocol.md`. It must be a valid one.
    pub kind: u8,
    /// The path's index in the configuration.
    pub path: usize,
    /// The bytes between the hop's packet number and its tag.
    pub body: Vec<u8>,
}

/// One end's first hops. They open and keep their sessions normally, and then carry any payload.
pub struct TestHops {
    config: ConnectionConfig,
    hops: Vec<FirstHop>,
    /// The horizon and the recoding ratio for the hop reports.
    recoding: (TimeDelta, u8),
}

impl TestHops {
    /// Creates the hops of an end with this configuration.
    pub fn new(config: &ConnectionConfig, role: Role, entropy: [u8; 32]) -> Self {
        let hops = FirstHop::all(config, role, &pair(config), &mut Entropy::new(entropy));
        Self { config: config.clone(), hops, recoding: (config.deadline, 0) }
    }

    /// Asks the relays to buffer packets for `horizon`, and to recode at this ratio.
    pub fn ask_for_recoding(&mut self, horizon: TimeDelta, ratio: u8) {
        self.recoding = (horizon, ratio);
    }

    /// Returns the payload of an authentic datagram, unless the hop layer consumes it.
    pub fn receive(&mut self, now: Time, from: SocketAddr, datagram: &[u8]) -> Option<HopPayload> {
        let (header, body) = FirstHop::receive(&mut self.hops, now, from, datagram).ok()??;
        Some(HopPayload { kind: header.kind as u8, path: header.path, body: body.to_vec() })
    }

    /// Sends the hop layer's own packets.
    pub fn poll(&mut self, now: Time, outbox: &mut Outbox) {
        for (hop, path) in self.hops.iter_mut().zip(&self.config.paths) {
            let mut report = HopReport::new(&self.config, path, true);
            (report.horizon, report.recoding_ratio) = self.recoding;
            hop.poll(now, true, report, outbox);
        }
    }

    /// Sends any datagram to a path's next hop, outside its session.
    pub fn send_raw(&self, path: usize, datagram: &[u8], outbox: &mut Outbox) {
        if let Some(to) = self.hops[path].next_hop() {
            outbox.push(path, to, |out| out.extend(datagram));
        }
    }

    /// Sends any payload under the keys of its path's session.
    pub fn send(&mut self, payload: &HopPayload, outbox: &mut Outbox) {
        self.hops[payload.path].send(kind(payload.kind), outbox, |out| out.extend(&payload.body));
    }
}

/// One end's handshake and epoch keys. Methods that need an epoch return no bytes until there is
/// one.
pub struct TestPeer {
    config: ConnectionConfig,
    role: Role,
    pair: Secret,
    entropy: Entropy,
    initiated: Option<HandshakeState>,
    epoch: u64,
    paths: Vec<PacketProtection>,
    symbols: Option<Keyring>,
}

impl TestPeer {
    /// Creates the keys of an end with this configuration.
    pub fn new(config: &ConnectionConfig, role: Role) -> Self {
        Self {
            config: config.clone(),
            role,
            pair: pair(config),
            entropy: Entropy::new([0; 32]),
            initiated: None,
            epoch: 0,
            paths: Vec::new(),
            symbols: None,
        }
    }

    /// The last epoch agreed, or zero.
    pub fn epoch(&self) -> u64 {
        self.epoch
    }

    /// The tag that the packets of that epoch start with.
    pub fn epoch_tag(&self) -> [u8; 2] {
        EpochTag::of(Epoch(self.epoch)).0
    }

    /// The offer that an honest end with this configuration makes.
    pub fn offer(&self) -> Vec<u8> {
        Offer::of(&self.config).bytes()
    }

    /// The content of a heartbeat that asks for a report every millisecond. With `clock_sample`, it
    /// says that both ends have the same clock.
    pub fn heartbeat(&self, now: Time, symbol: u64, seq: Seq, clock_sample: bool) -> Vec<u8> {
        let heartbeat = Heartbeat {
            mark: HighWaterMark { at: now, symbol, seq },
            closing: false,
            report_every: TimeDelta::from_millis(1),
            echo: clock_sample.then_some(Echo { path: 0, left: now, arrived: now }),
            wall: None,
            earlier: None,
        };
        let mut content = Vec::new();
        heartbeat.write(&mut content);
        content
    }

    /// The content of a report that every path has lost `bursts` bursts of 100 packets, a fifth of
    /// all.
    pub fn lossy_report(&self, now: Time, bursts: u64) -> Vec<u8> {
        let (arrived, missing, squares) = (400 * bursts, 100 * bursts, 10_000 * bursts);
        let next = FIRST_NUMBER + arrived + missing;
        let counters = LossCounters { next, arrived, missing, bursts, squares };
        let path = |_| PathReport { counters, ..PathReport::default() };
        let paths = self.config.paths.iter().map(path).collect();
        let mut content = Vec::new();
        Report { at: now, clock_offset: None, paths }.write(&mut content);
        content
    }

    /// A response that passes the outer MAC, and fails only after the key exchange.
    pub fn false_response(&mut self, initiation: &[u8]) -> Option<Vec<u8>> {
        let mut response = self.response(initiation, &self.offer())?;
        response.truncate(response.len() - TAG_LEN);
        *response.last_mut()? ^= 1;
        Some(self.sign("response", &response))
    }

    /// A handshake initiation with any bytes as its offer.
    pub fn initiation(&mut self, generation: u32, current: u64, offer: &[u8]) -> Vec<u8> {
        let head = [&generation.to_be_bytes()[..], &current.to_be_bytes()].concat();
        let mut noise =
            noise(&self.config, &head, self.entropy.secret(), |it| it.build_initiator());
        let initiation = [head, write_message(&mut noise, offer)].concat();
        self.initiated = Some(noise);
        self.sign("initiation", &initiation)
    }

    /// Starts the epoch that a response to the last initiation offers.
    pub fn accept(&mut self, response: &[u8]) -> Option<()> {
        let message = response.get(12..response.len().checked_sub(TAG_LEN)?)?;
        self.initiated.as_mut()?.read_message(message, &mut vec![0; message.len()]).ok()?;
        self.initiated.take().map(|noise| self.start_epoch(noise))
    }

    /// A handshake response with any bytes as its offer. The epoch starts at once.
    pub fn response(&mut self, initiation: &[u8], offer: &[u8]) -> Option<Vec<u8>> {
        let (head, message) =
            initiation.get(..initiation.len().checked_sub(TAG_LEN)?)?.split_at_checked(12)?;
        let mut noise = noise(&self.config, head, self.entropy.secret(), |it| it.build_responder());
        noise.read_message(message, &mut vec![0; message.len()]).ok()?;
        let generation = self.config.generation.to_be_bytes();
        let response = [&message[..8], &generation, &write_message(&mut noise, offer)].concat();
        self.start_epoch(noise);
        Some(self.sign("response", &response))
    }

    fn start_epoch(&mut self, mut noise: HandshakeState) {
        let agreement = agree(&mut noise, Offer::of(&self.config));
        let protection = |path| PacketProtection::new(&agreement, self.role, path);
        self.paths = (0..self.config.paths.len()).map(protection).collect();
        (self.epoch, self.symbols) = (agreement.epoch.0, Some(symbol_keys(&agreement)));
    }

    /// Appends the outer MAC of a handshake message to any bytes. `label` is the key-derivation
    /// label: `"initiation"` for an initiation, or `"response"` for a response.
    pub fn sign(&self, label: &str, bytes: &[u8]) -> Vec<u8> {
        [bytes, &self.pair.mac(label, &[bytes])].concat()
    }

    /// The body of a control, source or repair packet with any content.
    pub fn body(&mut self, number: u8, path: usize, content: &[u8]) -> Vec<u8> {
        let mut body = Vec::new();
        match (self.paths.get_mut(path), kind(number)) {
            (None, _) => {}
            (Some(protection), Kind::Control) => {
                protection.seal_control(&mut body, |out| out.extend(content))
            }
            (Some(protection), kind) => {
                protection.tag_data(kind, &mut body, |out| out.extend(content))
            }
        }
        body
    }

    /// A path's next packet number, which may be set to any value below 2^63.
    pub fn packet_number(&mut self, path: usize) -> Option<&mut u64> {
        Some(&mut self.paths.get_mut(path)?.packet_number)
    }

    /// A symbol that decrypts to any text.
    pub fn symbol(&mut self, number: u64, stamp: u64, text: &[u8]) -> Vec<u8> {
        let Some(keys) = &mut self.symbols else { return Vec::new() };
        let mut sealed = text.to_vec();
        let tag = keys.cipher(number).seal(number, &stamp.to_be_bytes(), &mut sealed);
        let len = (6 + text.len() + TAG_LEN) as u16;
        [&len.to_be_bytes()[..], &(stamp as u32).to_be_bytes(), &sealed, &tag].concat()
    }
}

/// The secret under which tokens are issued on a path with no relay.
pub fn direct_secret(config: &ConnectionConfig) -> PoolSecret {
    PoolSecret(pair(config).derive("direct", &[]))
}

/// Appends the MAC of an Initial or an InitialWithCookie to any bytes.
pub fn sign_initial(token: &Token, bytes: &[u8]) -> Vec<u8> {
    [bytes, &token.key.mac("initial", &[bytes])].concat()
}

/// Appends the MAC of a cookie reply, for the Initial with this nonce, to any bytes.
pub fn sign_cookie_reply(token: &Token, nonce: &[u8], bytes: &[u8]) -> Vec<u8> {
    [bytes, &token.key.mac("cookie reply", &[nonce, bytes])].concat()
}

/// Gives `bytes` to every parser in this crate.
///
/// # Panics
///
/// If a value that was parsed and written again does not parse to the same value.
pub fn parse_as_everything(bytes: &[u8], config: &ConnectionConfig, near: Time) {
    rewrite(bytes, |it| Header::parse(it).ok(), |it, out| out.extend(it.bytes()));
    rewrite(bytes, |it| Initial::read(&mut Reader::new(it)).ok(), Initial::write);
    rewrite(bytes, |it| CookieReply::read(&mut Reader::new(it)).ok(), CookieReply::write);
    rewrite(
        bytes,
        |it| InitialWithCookie::read(&mut Reader::new(it)).ok(),
        InitialWithCookie::write,
    );
    rewrite(bytes, |it| RelayStatus::read(&mut Reader::new(it)).ok(), RelayStatus::write);
    rewrite(bytes, |it| Heartbeat::parse(it).ok(), Heartbeat::write);
    rewrite(bytes, |it| Report::parse(it).ok(), Report::write);
    if let Ok(piece) = Piece::parse(bytes) {
        assert!(bytes.starts_with(&[&piece.head(), piece.bytes].concat()));
    }
    if let Ok(sealed) = Sealed::parse(bytes, near) {
        assert!(sealed.unpadded_len() <= bytes.len());
    }
    if let Ok(offer) = Offer::parse(bytes).map(|theirs| Offer::of(config).negotiate(&theirs)) {
        assert!(offer.deadline <= config.deadline && offer.max_symbol() >= 428);
    }
    _ = (HopPacket::parse(bytes), ControlPacket::parse(bytes), DataPacket::parse(bytes));
    _ = (Initiation::parse(bytes), Response::parse(bytes));
}

fn rewrite<T: std::fmt::Debug>(
    bytes: &[u8],
    read: impl Fn(&[u8]) -> Option<T>,
    write: impl Fn(&T, &mut Vec<u8>),
) {
    let Some(first) = read(bytes) else { return };
    let mut again = Vec::new();
    write(&first, &mut again);
    assert_eq!(format!("{:?}", read(&again)), format!("{:?}", Some(first)));
}

fn pair(config: &ConnectionConfig) -> Secret {
    config.key.pair_secret(&config.peer, config.id)
}

fn kind(number: u8) -> Kind {
    Header::parse(&[number << 4, 0, 0, 0, 0]).expect("a kind that exists").kind
}

fn write_message(noise: &mut HandshakeState, payload: &[u8]) -> Vec<u8> {
    let mut message = vec![0; payload.len() + 64];
    let len =
        noise.write_message(payload, &mut message).expect("it is our turn, and there is room");
    message.truncate(len);
    message
}
