//! A load generator for relays: an end with only the hop layer.
//!
//! A relay cannot tell it from a real end, because the token, session, hop tags and hop reports are
//! real. It leaves out only the end-to-end cryptography, which a relay cannot check.

use std::net::SocketAddr;

use crate::crypto::{Entropy, SHORT_TAG_LEN};
use crate::hop::{self, Caller, HopClient};
use crate::protection::{Data, EpochTag, split_source};
use crate::wire::hop::HopReport;
use crate::wire::symbol::{self, Piece};
use crate::wire::{Header, Kind, split_tag};
use crate::{DropReason, Outbox, Time, TimeDelta, Token, TokenClaims};

pub use crate::wire::FIRST_NUMBER;

/// Bytes that a symbol adds to a single message.
pub const SYMBOL_OVERHEAD: usize = symbol::OVERHEAD + Piece::OVERHEAD;

const EPOCH: EpochTag = EpochTag([0; 2]);
/// Silence after which an Initial is sent. With no receiver's reports, a sender only hears the
/// answers to its hop reports.
const PATIENCE: TimeDelta = TimeDelta::from_millis(300);

/// A sender or a receiver, depending on the role in its token.
pub struct Puppet {
    caller: Caller,
    dialer: HopClient,
    report: HopReport,
}

/// A data packet from a relay.
pub enum Cargo<'a> {
    /// A source packet.
    Source { counter: u16, number: u32, symbol: &'a [u8] },
    /// A repair packet.
    Repair { counter: u16, equation: &'a [u8] },
    /// A packet that the relay recoded.
    Recoded { equation: &'a [u8] },
}

impl Puppet {
    /// Creates one that reports this `horizon` and `recoding_ratio` to `relay`, with the loss that
    /// it measures.
    pub fn new(
        pass: Token,
        relay: SocketAddr,
        horizon: TimeDelta,
        recoding_ratio: u8,
        entropy: [u8; 32],
    ) -> Self {
        let (TokenClaims { stream, role, rate, .. }, mut entropy) =
            (pass.terms(), Entropy::new(entropy));
        let header = Header { kind: Kind::Status, towards: role.peer(), path: 0, stream };
        let mut caller = Caller { header, pass, instance: entropy.u64(), entropy };
        let report = HopReport {
            generation: 0,
            in_touch: true,
            moving_in: false,
            rate,
            mtu: 1400,
            horizon,
            loss: 0.0,
            recoding_ratio,
        };
        Self { dialer: HopClient::new(relay, &mut caller), caller, report }
    }

    /// Whether the relay has said that both ends are present.
    pub fn is_joined(&self) -> bool {
        self.dialer.standing.peer_present
    }

    /// Sends the hop layer's own packets. Call it every 20 ms.
    pub fn tick(&mut self, now: Time, outbox: &mut Outbox) {
        self.dialer.tick(now, &mut self.caller, self.report, PATIENCE, outbox);
    }

    /// Sends a source.
    pub fn send_source(&mut self, counter: u16, number: u64, symbol: &[u8], outbox: &mut Outbox) {
        self.send(Kind::Source, counter, outbox, |out| {
            out.extend((number as u32).to_be_bytes());
            out.extend_from_slice(symbol);
        });
    }

    /// Sends the equation that `write` appends.
    pub fn send_repair(
        &mut self,
        counter: u16,
        outbox: &mut Outbox,
        write: impl FnOnce(&mut Vec<u8>),
    ) {
        self.send(Kind::Repair, counter, outbox, write);
    }

    /// Authenticates a datagram from the relay, and updates the session.
    pub fn receive(&mut self, now: Time, datagram: &[u8]) -> Result<(), DropReason> {
        let kind = Header::parse(datagram)?.kind;
        self.dialer.handle(now, &mut self.caller, kind, datagram).map(drop)
    }

    fn send(
        &mut self,
        kind: Kind,
        counter: u16,
        outbox: &mut Outbox,
        write: impl FnOnce(&mut Vec<u8>),
    ) {
        self.dialer.send(self.caller.header.with(kind), outbox, |out| {
            out.extend(EPOCH.0);
            out.extend(counter.to_be_bytes());
            write(out);
            out.extend([0; SHORT_TAG_LEN]);
        });
    }
}

impl<'a> Cargo<'a> {
    /// Parses a datagram without authenticating it, so that the caller can count one and drop it.
    pub fn peek(datagram: &'a [u8]) -> Result<Option<Self>, DropReason> {
        let tagged = split_tag::<SHORT_TAG_LEN>(datagram)?.0;
        let body = tagged.get(hop::OVERHEAD - SHORT_TAG_LEN..).ok_or(DropReason::Malformed);
        Ok(match Header::parse(datagram)?.kind {
            Kind::Source => {
                let Data { counter, content, .. } = Data::parse(body?)?;
                let (number, symbol) = split_source(content, FIRST_NUMBER)?;
                Some(Self::Source { counter, number: number as u32, symbol })
            }
            Kind::Repair => {
                let Data { counter, content, .. } = Data::parse(body?)?;
                Some(Self::Repair { counter, equation: content })
            }
            Kind::Recoded => Some(Self::Recoded { equation: EpochTag::split(body?)?.1 }),
            _ => None,
        })
    }
}
