//! Entry points to the parsers, which this crate does not export.

use hawser_wire::format::control::{Control, StreamFrame};
use hawser_wire::format::handshake::{Initiation, Offer, Response};
use hawser_wire::format::hop::{
    Attach, Cookie, Initial, InitialWithCookie, RelayStatus, WrongVersion,
};
use hawser_wire::format::hop_receipt::HopReceipt;
use hawser_wire::format::packet::{Content, ControlPacket, Data, DataPacket, RecodedPacket};
use hawser_wire::format::symbol::{Piece, Sealed};
use hawser_wire::format::trunk::{OwnRecord, TrunkDatagram, covered_towards_client};
use hawser_wire::format::{DatagramType, Header, Kind, Reader};
use hawser_wire::{ConnectionId, Role, Time};

use crate::ConnectionConfig;

/// What a datagram's header says: the connection that opened its trunk, and the end that it travels to.
pub fn opener_and_direction(datagram: &[u8]) -> Option<(ConnectionId, Role)> {
    Header::parse(datagram).ok().map(|header| (header.connection, header.towards))
}

/// The connection, the kind and the body of each record in a datagram, which is not authenticated.
pub fn peek_records(datagram: &[u8]) -> Vec<(ConnectionId, u8, &[u8])> {
    match (Header::parse(datagram), TrunkDatagram::parse(datagram)) {
        (Ok(Header { kind: DatagramType::Trunk, connection, .. }), Ok(datagram)) => {
            let id = |member| connection.group().connection(member);
            datagram.records.map(|it| (id(it.head.member), it.head.kind as u8, it.body)).collect()
        }
        _ => Vec::new(),
    }
}

/// Whether this is a trunk's datagram with only padding, which tests the MTU.
pub fn is_probe(datagram: &[u8]) -> bool {
    Header::parse(datagram).is_ok_and(|it| it.kind == DatagramType::Trunk)
        && TrunkDatagram::parse(datagram).is_ok_and(|it| it.records.unpadded().is_empty())
}

/// Gives `bytes` to every parser in this crate.
///
/// # Panics
///
/// If a value that was parsed and written again does not parse to the same value.
pub fn parse_as_everything(bytes: &[u8], config: &ConnectionConfig, near: Time) {
    rewrite(bytes, |it| Header::parse(it).ok(), |it, out| out.extend(it.bytes()));
    rewrite(bytes, |it| Initial::read(&mut Reader::new(it)).ok(), Initial::write);
    rewrite(bytes, |it| Cookie::read(&mut Reader::new(it)).ok(), Cookie::write);
    rewrite(bytes, |it| Attach::read(&mut Reader::new(it)).ok(), Attach::write);
    rewrite(
        bytes,
        |it| InitialWithCookie::read(&mut Reader::new(it)).ok(),
        InitialWithCookie::write,
    );
    rewrite(bytes, |it| RelayStatus::read(&mut Reader::new(it)).ok(), RelayStatus::write);
    rewrite(bytes, |it| HopReceipt::parse(it).ok(), HopReceipt::write);
    _ = Data::parse(Kind::Skipped, bytes).map(|it| Content::parse(it.kind, it.content, 0));
    rewrite_frames(bytes);
    if let Ok(piece) = Piece::parse(bytes) {
        assert!(bytes.starts_with(&[&piece.head(), piece.bytes].concat()));
    }
    if let Ok(sealed) = Sealed::parse(bytes, near) {
        assert!(sealed.unpadded_len() <= bytes.len());
    }
    if let Ok(offer) = Offer::parse(bytes).map(|theirs| config.offer().negotiate(&theirs)) {
        assert!(offer.max_symbol() >= 424);
    }
    if let Ok(TrunkDatagram { records, tagged, .. }) = TrunkDatagram::parse(bytes) {
        for record in records.clone().own() {
            assert!(!matches!(record, OwnRecord::Part(part) if part.index >= part.count));
        }
        let uncovered = records.filter(|record| record.head.kind.is_data());
        let uncovered: usize = uncovered.map(|record| record.body.len().saturating_sub(8)).sum();
        assert_eq!(covered_towards_client(tagged, &mut Vec::new()).len() + uncovered, tagged.len());
    }
    _ = (
        WrongVersion::read(bytes),
        DataPacket::parse(bytes),
        ControlPacket::parse(bytes),
        RecodedPacket::parse(bytes),
    );
    _ = (Initiation::parse(bytes), Response::parse(bytes));
}

fn rewrite_frames(bytes: &[u8]) {
    let read = |bytes: &[u8]| {
        let mut streams = Vec::new();
        Control::parse(bytes, &mut streams).ok().map(|control| (control, streams))
    };
    let write = |(control, streams): &(Control, Vec<StreamFrame>), out: &mut Vec<u8>| {
        control.write(out);
        streams.iter().for_each(|frame| frame.write(control.at, out));
    };
    // An age that reaches back before time zero is cut there, and then rounded when it is written.
    // So the values are compared from the second writing on.
    let Some(first) = read(bytes) else { return };
    let mut written = Vec::new();
    write(&first, &mut written);
    assert_eq!(read(&written).map(|(_, streams)| streams.len()), Some(first.1.len()));
    rewrite(&written, read, write);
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
