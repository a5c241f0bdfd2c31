//! An entry point for fuzzing the parsers, which are private to this crate.

use crate::wire::control::{Control, StreamFrame};
use crate::wire::handshake::{Initiation, Offer, Response};
use crate::wire::hop::{CookieReply, HopPacket, Initial, InitialWithCookie, RelayStatus};
use crate::wire::packet::{ControlPacket, DataPacket, RecodedPacket};
use crate::wire::symbol::{Piece, Sealed};
use crate::wire::{Header, Kind, Reader};
use crate::{ConnectionConfig, Time};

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
    rewrite_frames(bytes);
    if let Ok(piece) = Piece::parse(bytes) {
        assert!(bytes.starts_with(&[&piece.head(), piece.bytes].concat()));
    }
    if let Ok(sealed) = Sealed::parse(bytes, near) {
        assert!(sealed.unpadded_len() <= bytes.len());
    }
    if let Ok(offer) = Offer::parse(bytes).map(|theirs| Offer::of(config).negotiate(&theirs)) {
        assert!(offer.max_symbol() >= 428);
    }
    _ = [Kind::Source, Kind::SourceWithFrames].map(|kind| DataPacket::parse(kind, bytes));
    _ = (HopPacket::parse(bytes), ControlPacket::parse(bytes), RecodedPacket::parse(bytes));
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
