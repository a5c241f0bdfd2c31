//! A load generator for relays: an end with only the hop layer.
//!
//! A relay cannot tell it from a real end, because the token, session, hop tags and hop reports are
//! real. It leaves out only the end-to-end cryptography, which a relay cannot check.

use std::net::SocketAddr;

use crate::crypto::{Entropy, SHORT_TAG_LEN};
use crate::hop::{ClientContext, HopClient};
use crate::wire::hop::{HopPacket, HopReport, RecodingRequest};
use crate::wire::packet::{DataPacket, RecodedPacket, SessionTag, split_source};
use crate::wire::symbol::{self, Piece};
use crate::wire::{FIRST_NUMBER, Header, Kind};
use crate::{DropReason, Outbox, TICK, Time, TimeDelta, Token, TokenClaims};

/// Bytes that a symbol adds to a single message.
pub const SYMBOL_OVERHEAD: usize = symbol::OVERHEAD + Piece::OVERHEAD;

const SESSION: SessionTag = SessionTag([0; 2]);
/// The stream byte of the one stream that it sends.
const STREAM: u8 = 0;
/// Silence after which an Initial is sent. With no receiver's reports, a sender only hears the
/// answers to its hop reports.
const SILENCE_LIMIT: TimeDelta = TimeDelta::from_millis(300);

/// Either end of a connection, depending on the role in its token.
pub struct LoadGenerator {
    context: ClientContext,
    client: HopClient,
    report: HopReport,
}

/// A data packet from a relay.
pub enum RelayedPacket<'a> {
    /// A source packet.
    Source {
        /// The sender's packet number.
        packet_number: u16,
        /// The low 32 bits of the symbol number.
        number: u32,
        /// The symbol.
        symbol: &'a [u8],
    },
    /// A repair packet.
    Repair {
        /// The sender's packet number.
        packet_number: u16,
        /// The encoded equation.
        equation: &'a [u8],
    },
    /// A packet that the relay recoded.
    Recoded {
        /// The encoded equation.
        equation: &'a [u8],
    },
}

impl LoadGenerator {
    /// Creates one that reports this `horizon` and `recoding_ratio` to `relay`, with the loss that
    /// it measures.
    pub fn new(
        token: Token,
        relay: SocketAddr,
        horizon: TimeDelta,
        recoding_ratio: u8,
        entropy: [u8; 32],
    ) -> Self {
        let (TokenClaims { connection, role, rate, .. }, mut entropy) =
            (token.claims(), Entropy::new(entropy));
        let header = Header { kind: Kind::Status, towards: role.peer(), path: 0, connection };
        let mut context = ClientContext { header, token, instance: entropy.u64(), entropy };
        let request = RecodingRequest { stream: STREAM, ratio: recoding_ratio, horizon };
        let report = HopReport {
            generation: 0,
            hears_peer: true,
            migrating: false,
            rate,
            mtu: 1400,
            horizon,
            loss: 0.0,
            tick: TICK,
            recoding: [Some(request), None, None, None],
        };
        Self { client: HopClient::new(relay, &mut context), context, report }
    }

    /// Whether the relay has said that both ends are present.
    pub fn is_peer_present(&self) -> bool {
        self.client.status.peer_present
    }

    /// Sends the hop layer's own packets. Call it every 20 ms.
    pub fn tick(&mut self, now: Time, outbox: &mut Outbox) {
        self.client.tick(now, &mut self.context, self.report, SILENCE_LIMIT, outbox);
    }

    /// Sends a source.
    pub fn send_source(
        &mut self,
        packet_number: u16,
        number: u64,
        symbol: &[u8],
        outbox: &mut Outbox,
    ) {
        self.send(Kind::Source, packet_number, outbox, |out| {
            out.extend((number as u32).to_be_bytes());
            out.extend_from_slice(symbol);
        });
    }

    /// Sends the equation that `write` appends.
    pub fn send_repair(
        &mut self,
        packet_number: u16,
        outbox: &mut Outbox,
        write: impl FnOnce(&mut Vec<u8>),
    ) {
        self.send(Kind::Repair, packet_number, outbox, write);
    }

    /// Authenticates a datagram from the relay, and updates the session.
    pub fn receive(&mut self, now: Time, datagram: &[u8]) -> Result<(), DropReason> {
        let kind = Header::parse(datagram)?.kind;
        self.client.handle(now, &mut self.context, kind, datagram).map(drop)
    }

    fn send(
        &mut self,
        kind: Kind,
        packet_number: u16,
        outbox: &mut Outbox,
        write: impl FnOnce(&mut Vec<u8>),
    ) {
        self.client.send(self.context.header.with(kind), outbox, |out| {
            out.extend(SESSION.0);
            out.push(STREAM);
            out.extend(packet_number.to_be_bytes());
            write(out);
            out.extend([0; SHORT_TAG_LEN]);
        });
    }
}

impl<'a> RelayedPacket<'a> {
    /// Parses a datagram without authenticating it, so that the caller can count one and drop it.
    pub fn peek(datagram: &'a [u8]) -> Result<Option<Self>, DropReason> {
        let body = HopPacket::parse(datagram).map(|packet| packet.body);
        Ok(match Header::parse(datagram)?.kind {
            kind if kind.is_source() => {
                let DataPacket { packet_number, content, .. } = DataPacket::parse(kind, body?)?;
                let (number, symbol) = split_source(content, FIRST_NUMBER)?;
                Some(Self::Source { packet_number, number: number as u32, symbol })
            }
            kind if kind.is_data() => {
                let DataPacket { packet_number, content, .. } = DataPacket::parse(kind, body?)?;
                Some(Self::Repair { packet_number, equation: content })
            }
            Kind::Recoded => {
                Some(Self::Recoded { equation: RecodedPacket::parse(body?)?.equation })
            }
            _ => None,
        })
    }
}
