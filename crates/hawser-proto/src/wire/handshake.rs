//! The messages of the end-to-end handshake. The parsers take a body without its outer MAC.
//!
//! ```text
//! Initiation  generation:4  current session:8  intent:1  term:4    noise( e, es, ss, Offer )  mac:16
//! Response    initiation id:8  generation:4  term:4  controller:1  noise( e, ee, se, Offer )  mac:16
//! Busy        initiation id:8  generation:4  term:4  controller:1                             mac:16
//! ```

use super::packet::SessionId;
use super::{Reader, duration_bytes, write_field};
use crate::{Console, DropReason, Rate, TimeDelta};

/// The types of an offer's fields.
const CLOCK_ERROR: u8 = 1;
const PATH: u8 = 2;

/// Numbers the times for which one console has had control. A later one has a higher term.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Term(pub u32);

impl Term {
    pub(crate) fn saturating(value: u64) -> Self {
        Self(value.try_into().unwrap_or(u32::MAX))
    }

    pub(crate) fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

/// Why a console sends an initiation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Intent {
    /// It is in control as far as it knows, or it has just started and is no standby.
    #[default]
    Resume = 0,
    /// It would take over from a controller that has fallen silent.
    StandBy = 1,
    /// It has been commanded to take control.
    Take = 2,
    /// It only asks who is in control.
    Watch = 3,
}

/// What a console asks for. The term is the one in which it had control, or else the last that it was told.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Request {
    pub intent: Intent,
    pub term: Term,
}

/// Who is in control: now in a Busy reply, and in a Response if its session starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ControlState {
    /// It rises at each change of controller.
    pub term: Term,
    /// There is none after a release, and before the first console.
    pub controller: Option<Console>,
}

/// A handshake initiation. It may be a replay of an old one.
#[derive(Clone, Copy)]
pub struct Initiation<'a> {
    pub generation: u32,
    /// The initiator's session, or zero.
    pub current: SessionId,
    pub request: Request,
    /// The first bytes of the ephemeral key, which are the same in every retransmission.
    pub id: [u8; 8],
    /// The fields before the Noise message as they were sent, for the Noise prologue.
    pub head: &'a [u8],
    /// The Noise message.
    pub message: &'a [u8],
}

impl<'a> Initiation<'a> {
    /// Length of the fields before the Noise message.
    pub const HEAD_LEN: usize = 17;

    /// The fields before the Noise message.
    pub fn head_bytes(generation: u32, current: Option<SessionId>, request: Request) -> Vec<u8> {
        let current = current.map_or(0, |session| session.0);
        [
            &generation.to_be_bytes()[..],
            &current.to_be_bytes(),
            &[request.intent as u8],
            &request.term.0.to_be_bytes(),
        ]
        .concat()
    }

    pub fn parse(signed: &'a [u8]) -> Result<Self, DropReason> {
        let mut reader = Reader::new(signed);
        let (generation, current) = (reader.u32()?, SessionId(reader.u64()?));
        let intent = match reader.u8()? {
            0 => Intent::Resume,
            1 => Intent::StandBy,
            2 => Intent::Take,
            _ => Intent::Watch,
        };
        let request = Request { intent, term: Term(reader.u32()?) };
        let message = reader.rest();
        let id = Reader::new(message).array()?;
        Ok(Self { generation, current, request, id, head: &signed[..Self::HEAD_LEN], message })
    }
}

/// A handshake response, or a Busy reply.
pub struct Response<'a> {
    /// The id of the initiation that it answers.
    pub id: [u8; 8],
    /// The responder's generation.
    pub generation: u32,
    pub control: ControlState,
    /// The Noise message. It is empty in a Busy reply.
    pub message: &'a [u8],
}

impl<'a> Response<'a> {
    /// The fields before the Noise message.
    pub fn head_bytes(id: [u8; 8], generation: u32, control: ControlState) -> Vec<u8> {
        let controller = control.controller.map_or(u8::MAX, Console::number);
        [&id[..], &generation.to_be_bytes(), &control.term.0.to_be_bytes(), &[controller]].concat()
    }

    pub fn parse(signed: &'a [u8]) -> Result<Self, DropReason> {
        let mut reader = Reader::new(signed);
        let (id, generation) = (reader.array()?, reader.u32()?);
        let control =
            ControlState { term: Term(reader.u32()?), controller: Console::new(reader.u8()?) };
        Ok(Self { id, generation, control, message: reader.rest() })
    }
}

/// One end's transport parameters or, after negotiation, the values that both ends use.
#[derive(Clone, Debug)]
pub struct Offer {
    /// The claimed error of the wall clock. After negotiation, the sum of both ends' claims.
    pub clock_error: Option<TimeDelta>,
    pub paths: Vec<PathOffer>,
}

/// One path's part of an [`Offer`].
#[derive(Clone, Copy, Debug)]
pub struct PathOffer {
    pub rate: Rate,
    pub mtu: u16,
}

impl Offer {
    pub fn bytes(&self) -> Vec<u8> {
        let mut out = Vec::new();
        if let Some(error) = self.clock_error {
            // Round up, so that encoding never makes the claim stronger.
            let error = duration_bytes(error + TimeDelta::from_nanos(999));
            write_field(CLOCK_ERROR, &mut out, |out| out.extend(error));
        }
        for PathOffer { rate, mtu } in &self.paths {
            write_field(PATH, &mut out, |out| {
                out.extend(rate.0.to_be_bytes());
                out.extend(mtu.to_be_bytes());
            });
        }
        out
    }

    pub fn parse(bytes: &[u8]) -> Result<Self, DropReason> {
        let (mut reader, mut offer) =
            (Reader::new(bytes), Self { clock_error: None, paths: Vec::new() });
        while let Some((kind, mut value)) = reader.field()? {
            match kind {
                CLOCK_ERROR => offer.clock_error = Some(value.duration()?),
                PATH => offer.paths.push(PathOffer { rate: Rate(value.u64()?), mtu: value.u16()? }),
                _ => {}
            }
        }
        Ok(offer)
    }
}
