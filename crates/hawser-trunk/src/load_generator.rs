//! A load generator for relays: ends with only the hop layer.
//!
//! A relay cannot tell them from real ends, because the tokens, trunks, tags and hop reports are
//! real. They leave out only the end-to-end cryptography, which a relay cannot check.

use std::net::SocketAddr;

use hawser_wire::crypto::{Entropy, SHORT_TAG_LEN};
use hawser_wire::format::hop::{HopReport, RecodingRequest};
use hawser_wire::format::packet::{DataPacket, RecodedPacket, SessionTag, split_source};
use hawser_wire::format::symbol::{self, Piece};
use hawser_wire::format::trunk::{Record, RecordHead, TrunkDatagram};
use hawser_wire::format::{DatagramType, FIRST_NUMBER, Header, Kind};
use hawser_wire::{
    ConnectionId, Console, DropReason, Outbox, Received, TICK, Time, TimeDelta, Token, TokenClaims,
};

use crate::hop::{ClientContext, HopClient, HopLimits, Trunks, Via};

/// Bytes that a symbol adds to a single message.
pub const SYMBOL_OVERHEAD: usize = symbol::OVERHEAD + Piece::OVERHEAD;

const SESSION: SessionTag = SessionTag([0; 2]);
/// The stream byte of the one stream that each end sends.
const STREAM: u8 = 0;
const MTU: u16 = 1_400;
/// Silence after which an Initial is sent. With no receiver's reports, a sender only hears the
/// answers to its hop reports.
const SILENCE_LIMIT: TimeDelta = TimeDelta::from_millis(300);

/// The ends in one trunk: a centre's for a group, or a crane's one. What they send waits for
/// [`flush`](Self::flush).
pub struct LoadGenerator {
    trunks: Trunks,
    ends: Vec<End>,
}

struct End {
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
    /// Creates an end for each of `tokens`, which are for one role in one group. Each reports this
    /// `horizon` and `recoding_ratio` to `relay`, with the loss that it measures.
    pub fn new(
        tokens: impl IntoIterator<Item = Token>,
        relay: SocketAddr,
        horizon: TimeDelta,
        recoding_ratio: u8,
        entropy: [u8; 32],
    ) -> Self {
        let (mut trunks, mut entropy) = (Trunks::default(), Entropy::new(entropy));
        let request = RecodingRequest {
            stream: STREAM,
            ratio: recoding_ratio,
            horizon,
            ..Default::default()
        };
        let end = |token: Token| {
            let TokenClaims { connection: id, role, rate, .. } = token.claims();
            let context = ClientContext {
                id,
                role,
                path: 0,
                socket: 0,
                limits: HopLimits { rate, mtu: MTU },
                is_relayed: true,
                token,
                instance: entropy.u64(),
                entropy: entropy.fork(),
                wall: None,
            };
            let report = HopReport {
                wants_heartbeat: false,
                receipts: None,
                urgent: Default::default(),
                changes: 0,
                control_proof: None,
                controller: Some(Default::default()),
                generation: 0,
                hears_peer: true,
                migrating: false,
                rate,
                mtu: MTU,
                horizon,
                slack: None,
                loss: 0.0,
                tick: TICK,
                recoding: [Some(request), None, None, None],
            };
            let client = HopClient::new(Time::default(), relay, &context, &mut trunks);
            End { context, client, report }
        };
        let ends = tokens.into_iter().map(end).collect();
        Self { trunks, ends }
    }

    /// Whether the relay has told each end that its peer is present.
    pub fn are_peers_present(&self) -> bool {
        self.ends.iter().all(|end| end.client.status.peer_present)
    }

    /// Sends one end's packets of the hop layer. Call it every 20 ms for each.
    pub fn tick(&mut self, now: Time, id: ConnectionId) {
        let End { context, client, report } = end_of(&mut self.ends, id).expect("one of its ends");
        client.tick(now, context, *report, SILENCE_LIMIT, &mut self.trunks);
    }

    /// Sends a source.
    pub fn send_source(
        &mut self,
        id: ConnectionId,
        packet_number: u16,
        number: u64,
        symbol: &[u8],
    ) {
        self.send(id, Kind::Source, packet_number, |out| {
            out.extend((number as u32).to_be_bytes());
            out.extend_from_slice(symbol);
        });
    }

    /// Sends the equation that `write` appends.
    pub fn send_repair(
        &mut self,
        id: ConnectionId,
        packet_number: u16,
        write: impl FnOnce(&mut Vec<u8>),
    ) {
        self.send(id, Kind::Repair, packet_number, write);
    }

    /// Gives `send` the datagrams for all that has been sent since the last call.
    pub fn flush(&mut self, send: impl FnOnce(&Outbox)) {
        self.trunks.seal();
        if !self.trunks.outbox.transmits().is_empty() {
            send(&self.trunks.outbox);
        }
        self.trunks.outbox.clear();
    }

    /// Authenticates a datagram from the relay, and updates the trunk and its ends.
    pub fn receive(&mut self, now: Time, datagram: &[u8]) -> Result<(), DropReason> {
        let header = Header::parse(datagram)?;
        let End { context, client, .. } = end_of(&mut self.ends, header.connection)?;
        if header.kind != DatagramType::Trunk {
            client.screen_reply(now, context, (header.kind, datagram), &mut self.trunks)?;
            return client.handle_reply(now, context, datagram, &mut self.trunks);
        }
        let (arrival, content) =
            self.trunks.open(now, client.trunk, Received::new(client.address, now, datagram))?;
        let (Via::Client { trunk, opening }, false) = (arrival.via, arrival.is_duplicate) else {
            return Err(DropReason::Replayed);
        };
        content.records().try_for_each(|record| {
            let id = header.connection.group().connection(record.head.member);
            end_of(&mut self.ends, id)?.client.handle_record(now, (trunk, opening), record)
        })
    }

    fn send(
        &mut self,
        id: ConnectionId,
        kind: Kind,
        packet_number: u16,
        write: impl FnOnce(&mut Vec<u8>),
    ) {
        let End { context, client, .. } = end_of(&mut self.ends, id).expect("one of its ends");
        let head = RecordHead::new(kind, Console::FIRST, id.member());
        client.send(context, head, &mut self.trunks, |out| {
            out.extend(SESSION.0);
            out.push(STREAM);
            out.extend(packet_number.to_be_bytes());
            write(out);
            out.extend([0; SHORT_TAG_LEN]);
        });
    }
}

/// The ends are usually in the order of their ids, from the first of the group.
fn end_of(ends: &mut [End], id: ConnectionId) -> Result<&mut End, DropReason> {
    let (before, from_guess) = ends.split_at_mut(usize::from(id.member()).min(ends.len()));
    let end = from_guess.iter_mut().chain(before).find(|end| end.context.id == id);
    end.ok_or(DropReason::UnknownConnection)
}

impl<'a> RelayedPacket<'a> {
    /// The data packets in a datagram. It is not authenticated, so that the caller can count them and
    /// drop it.
    pub fn peek(datagram: &'a [u8]) -> impl Iterator<Item = Result<Self, DropReason>> {
        let is_trunk = Header::parse(datagram).is_ok_and(|it| it.kind == DatagramType::Trunk);
        let parsed = TrunkDatagram::parse(datagram).into_iter().filter(move |_| is_trunk);
        parsed.flat_map(|it| it.records).filter(|it| it.head.kind.has_symbols()).map(Self::parse)
    }

    fn parse(Record { head, body }: Record<'a>) -> Result<Self, DropReason> {
        if head.kind == Kind::Recoded {
            return Ok(Self::Recoded { equation: RecodedPacket::parse(body)?.equation });
        }
        let DataPacket { packet_number, content, .. } = DataPacket::parse(body)?;
        if head.kind == Kind::Repair {
            return Ok(Self::Repair { packet_number, equation: content });
        }
        let (number, symbol) = split_source(content, FIRST_NUMBER)?;
        Ok(Self::Source { packet_number, number: number as u32, symbol })
    }
}
