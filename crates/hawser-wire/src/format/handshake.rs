//! The messages of the end-to-end handshake. The parsers take a body without its outer MAC.
//!
//! ```text
//! Initiation  generation:4  current session:8  request:1  term:4   noise( e, es, ss, Offer )  [release]  mac:16
//! Response    initiation id:8  generation:4  term:4  controller:1  noise( e, ee, se, Offer )             mac:16
//! Busy        initiation id:8  generation:4  term:4  controller:1  challenge:8            [history]      mac:16
//! Wait        initiation id:8  generation:4  term:4  254:1         reason:1  challenge:8  [history]      mac:16
//!
//! request = version of control << 4 | intent
//! release = id:4  term:4  age:8
//! history = age:8  has ended release:1
//! ```

use super::packet::{SessionId, max_symbol};
use super::{Reader, duration_bytes, write_field};
use crate::{Console, DropReason, MTU_RANGE, Rate, TimeDelta};

/// Two ends have a session only if theirs are the same. Raise it with any change to the form or the meaning of what decides
/// who drives a crane: intents, the frames of hand-overs and of the record, and the notes of hosts and desks. Relays never see it.
pub const CONTROL_VERSION: u8 = 1;
const _: () = assert!(CONTROL_VERSION < 16);

/// The types of an offer's fields.
const CLOCK_ERROR: u8 = 1;
const PATH: u8 = 2;
const METERED: u8 = 3;
/// In the place of the controller, it marks a Wait.
const WAIT: u8 = 254;
/// In the place of the intent, it marks a [`Intent::Watch`] that ends with a [`Release`].
const RELEASE: u8 = 7;

/// Numbers the times for which one console has had control. Zero is none.
///
/// Terms are serial numbers (RFC 1982), so no clock and no console can use them up. `Ord` is not their order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Term(pub u32);

impl Term {
    #[doc(hidden)]
    pub const NONE: Self = Self(0);

    /// The low 32 bits.
    #[doc(hidden)]
    pub fn wrapping(value: u64) -> Self {
        Self(value as u32)
    }

    /// The term after this one.
    pub fn next(self) -> Self {
        Self(self.0.wrapping_add(1).max(1))
    }

    #[doc(hidden)]
    pub fn previous(self) -> Self {
        Self(if self.0 > 1 { self.0 - 1 } else { u32::MAX })
    }

    #[doc(hidden)]
    pub fn is_after(self, other: Self) -> bool {
        self != Self::NONE && (other == Self::NONE || self.0.wrapping_sub(other.0) as i32 > 0)
    }

    #[doc(hidden)]
    pub fn later(self, other: Self) -> Self {
        if other.is_after(self) { other } else { self }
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
    /// It takes the crane with no command, but only if no console has had or released it since its boot.
    TakeWaiting = 4,
    /// It stands by, but has no room for the crane.
    Full = 5,
    /// It stands by, but has lately stalled. So it is no better than a controller that misses its deadlines.
    Stalling = 6,
    /// It stands by, but has lately called in vain. So it is no better than a controller that does not hear, either.
    Unanswered = 8,
}

impl Intent {
    /// Whether it would get the crane from a controller that is silent.
    pub fn takes_over(self) -> bool {
        matches!(self, Self::StandBy | Self::Stalling | Self::Unanswered)
    }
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

/// Tells one of a console's releases from all others. Zero is none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct ReleaseId(pub u32);

impl ReleaseId {
    /// Its lowest bit says whether the crane is [to save](Self::is_to_save) it.
    #[doc(hidden)]
    pub fn new(random: u64, is_to_save: bool) -> Self {
        Self((random as u32).max(2) & !1 | u32::from(is_to_save))
    }

    /// Whether it was given with no term. Only its id can then show that a take has ended it.
    #[doc(hidden)]
    pub fn is_to_save(self) -> bool {
        self.0 & 1 == 1
    }

    /// As an Initiation's `current`, this asks for the crane's [`History`] apart from this release.
    #[doc(hidden)]
    pub fn question(self) -> SessionId {
        SessionId(u64::MAX << 32 | u64::from(self.0))
    }
}

impl SessionId {
    /// The bits of a challenge that count the grants of control.
    const GRANTS: u64 = 0xff_ffff;

    /// This challenge after a desk has got control.
    #[doc(hidden)]
    pub fn after_grant(self) -> Self {
        Self(self.for_any_driver().0 | ((self.0 & Self::GRANTS) % Self::GRANTS + 1))
    }

    /// What a take that keeps the driver has in the place of this challenge. No grant changes it.
    #[doc(hidden)]
    pub fn for_any_driver(self) -> Self {
        Self(self.0 & !Self::GRANTS)
    }
}

/// A console's word that it has given control up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Release {
    pub id: ReleaseId,
    /// A take in a later term has ended it. There is none if the console cannot say that of any term.
    pub term: Term,
    /// It was given at least so long before this was written.
    pub age: TimeDelta,
}

impl Release {
    const LEN: usize = 16;

    pub fn write(&self, out: &mut Vec<u8>) {
        out.extend(self.id.0.to_be_bytes());
        out.extend(self.term.0.to_be_bytes());
        out.extend(self.age.as_nanos().to_be_bytes());
    }

    pub(super) fn read(reader: &mut Reader<'_>) -> Result<Self, DropReason> {
        let (id, term) = (ReleaseId(reader.u32()?), Term(reader.u32()?));
        Ok(Self { id, term, age: TimeDelta::from_nanos(reader.u64()?) })
    }
}

/// What a crane says of the commands that it has obeyed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct History {
    /// No take or release was given within this time, apart from the release that the Initiation names.
    pub age: TimeDelta,
    /// A take has followed the Initiation's [`Release`].
    pub has_ended_release: bool,
    /// None that has given a desk control was given within this time.
    pub grant_age: TimeDelta,
}

impl History {
    const LEN: usize = 17;

    fn read(reader: &mut Reader<'_>) -> Result<Self, DropReason> {
        let (age, has_ended_release) = (TimeDelta::from_nanos(reader.u64()?), reader.u8()? == 1);
        Ok(Self { age, has_ended_release, grant_age: TimeDelta::from_nanos(reader.u64()?) })
    }
}

/// Why a crane names no controller. For the challenge, see [`Response::challenge`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    /// It obeys nobody until a take that has this challenge.
    ForTake(SessionId),
    /// The request would stop or release the crane, so it must come again with this challenge.
    Challenge(SessionId),
    /// It lists no consoles, and its disk does not have the release yet.
    NotSaved,
    /// It has this [version of control](CONTROL_VERSION), and the Initiation had another.
    WrongVersion(u8),
}

/// A handshake initiation. It may be a replay of an old one.
#[derive(Clone, Copy)]
pub struct Initiation<'a> {
    /// If it is not [`CONTROL_VERSION`], only `id` means anything.
    pub version: u8,
    pub generation: u32,
    /// The initiator's session, or else the [challenge](Response::challenge), or zero.
    pub current: SessionId,
    pub request: Request,
    pub release: Option<Release>,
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
    pub fn head_bytes(
        generation: u32,
        current: Option<SessionId>,
        request: Request,
        has_release: bool,
    ) -> Vec<u8> {
        let current = current.map_or(0, |session| session.0);
        [
            &generation.to_be_bytes()[..],
            &current.to_be_bytes(),
            &[CONTROL_VERSION << 4 | if has_release { RELEASE } else { request.intent as u8 }],
            &request.term.0.to_be_bytes(),
        ]
        .concat()
    }

    /// The release that its answer's [`History`] is to leave out. There is none if it wants no history.
    pub fn question(&self) -> Option<ReleaseId> {
        let asked =
            Some(ReleaseId(self.current.0 as u32)).filter(|it| it.question() == self.current);
        self.release.map(|it| it.id).or(asked)
    }

    /// Ends a Busy or a Wait that answers it.
    pub fn write_history(&self, history: History, out: &mut Vec<u8>) {
        if self.question().is_some() {
            out.extend(history.age.as_nanos().to_be_bytes());
            out.push(history.has_ended_release.into());
            out.extend(history.grant_age.as_nanos().to_be_bytes());
        }
    }

    pub fn parse(signed: &'a [u8]) -> Result<Self, DropReason> {
        let mut reader = Reader::new(signed);
        let (generation, current, code) = (reader.u32()?, SessionId(reader.u64()?), reader.u8()?);
        let (version, code) = (code >> 4, code & 0xf);
        let has_release = version == CONTROL_VERSION && code == RELEASE;
        let intent = match code {
            0 => Intent::Resume,
            1 => Intent::StandBy,
            2 => Intent::Take,
            4 => Intent::TakeWaiting,
            5 => Intent::Full,
            6 => Intent::Stalling,
            8 => Intent::Unanswered,
            _ => Intent::Watch,
        };
        let request = Request { intent, term: Term(reader.u32()?) };
        let rest = reader.rest();
        let (message, release) =
            rest.split_at(rest.len().saturating_sub(if has_release { Release::LEN } else { 0 }));
        let (id, head) = (Reader::new(message).array()?, &signed[..Self::HEAD_LEN]);
        let release = Release::read(&mut Reader::new(release)).ok();
        Ok(Self { version, generation, current, request, release, id, head, message })
    }
}

/// A handshake response, a Busy reply or a Wait.
pub struct Response<'a> {
    /// The id of the initiation that it answers.
    pub id: [u8; 8],
    /// The responder's generation.
    pub generation: u32,
    pub control: ControlState,
    pub wait: Option<Wait>,
    /// In a Busy, the name of the crane's present state, which no other state has had. An Initiation that has it as
    /// its `current` was made for that state.
    pub challenge: Option<SessionId>,
    /// In a Busy or a Wait, if it was [asked for](Initiation::question).
    pub history: Option<History>,
    /// The Noise message. Only a response has one.
    pub message: &'a [u8],
}

impl<'a> Response<'a> {
    /// The fields before the Noise message.
    pub fn head_bytes(id: [u8; 8], generation: u32, control: ControlState) -> Vec<u8> {
        let controller = control.controller.map_or(u8::MAX, Console::number);
        [&id[..], &generation.to_be_bytes(), &control.term.0.to_be_bytes(), &[controller]].concat()
    }

    /// A Busy, up to its history.
    pub fn busy_bytes(
        id: [u8; 8],
        generation: u32,
        (control, challenge): (ControlState, SessionId),
    ) -> Vec<u8> {
        [&Self::head_bytes(id, generation, control)[..], &challenge.0.to_be_bytes()].concat()
    }

    /// A Wait, up to its history.
    pub fn wait_bytes(id: [u8; 8], generation: u32, (term, wait): (Term, Wait)) -> Vec<u8> {
        let (reason, challenge) = match wait {
            Wait::NotSaved => (0, 0),
            Wait::ForTake(challenge) => (1, challenge.0),
            Wait::Challenge(challenge) => (2, challenge.0),
            Wait::WrongVersion(version) => (3, version.into()),
        };
        [
            &id[..],
            &generation.to_be_bytes(),
            &term.0.to_be_bytes(),
            &[WAIT, reason],
            &challenge.to_be_bytes(),
        ]
        .concat()
    }

    pub fn parse(signed: &'a [u8]) -> Result<Self, DropReason> {
        let mut reader = Reader::new(signed);
        let (id, generation) = (reader.array()?, reader.u32()?);
        let (term, controller) = (Term(reader.u32()?), reader.u8()?);
        let control = ControlState { term, controller: Console::new(controller) };
        if controller != WAIT {
            let rest = reader.rest();
            let is_busy = [8, 8 + History::LEN].contains(&rest.len());
            let (busy, message) = rest.split_at(if is_busy { rest.len() } else { 0 });
            let mut busy = Reader::new(busy);
            let challenge = busy.u64().ok().map(SessionId);
            let history = History::read(&mut busy).ok();
            return Ok(Self { id, generation, control, wait: None, challenge, history, message });
        }
        let wait = match (reader.u8()?, SessionId(reader.u64()?)) {
            (0, _) => Wait::NotSaved,
            (1, challenge) => Wait::ForTake(challenge),
            (3, SessionId(version)) => Wait::WrongVersion(version as u8),
            (_, challenge) => Wait::Challenge(challenge),
        };
        let history = History::read(&mut reader).ok();
        Ok(Self {
            id,
            generation,
            control,
            wait: Some(wait),
            challenge: None,
            history,
            message: &[],
        })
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
    pub metered: bool,
}

impl Offer {
    /// The largest symbol size for the MTUs of all paths.
    pub fn max_symbol(&self) -> usize {
        max_symbol(self.paths.iter().map(|path| usize::from(path.mtu)).min().unwrap_or_default())
    }

    /// Restricts this offer to what the other end's offer also allows. A path that only this end
    /// has keeps its values, and stays silent.
    pub fn negotiate(mut self, theirs: &Self) -> Self {
        self.clock_error = self.clock_error.zip(theirs.clock_error).map(|(a, b)| a + b);
        for (path, their_path) in theirs.paths.iter().enumerate() {
            if let Some(PathOffer { rate, metered, .. }) = self.paths.get_mut(path) {
                *rate = their_path.rate.min(*rate);
                *metered |= their_path.metered;
            }
            // Both ends must compute the same largest symbol size. So the MTU of a path that this
            // end does not have limits all of this end's paths.
            let concerned =
                if path < self.paths.len() { path..path + 1 } else { 0..self.paths.len() };
            for PathOffer { mtu, .. } in &mut self.paths[concerned] {
                *mtu = their_path.mtu.clamp(*MTU_RANGE.start(), *mtu);
            }
        }
        self
    }

    pub fn bytes(&self) -> Vec<u8> {
        let mut out = Vec::new();
        if let Some(error) = self.clock_error {
            // Round up, so that encoding never makes the claim stronger.
            let error = duration_bytes(error + TimeDelta::from_nanos(999));
            write_field(CLOCK_ERROR, &mut out, |out| out.extend(error));
        }
        for PathOffer { rate, mtu, metered } in &self.paths {
            write_field(PATH, &mut out, |out| {
                out.extend(rate.0.to_be_bytes());
                out.extend(mtu.to_be_bytes());
            });
            if *metered {
                write_field(METERED, &mut out, |_| {});
            }
        }
        out
    }

    pub fn parse(bytes: &[u8]) -> Result<Self, DropReason> {
        let (mut reader, mut offer) =
            (Reader::new(bytes), Self { clock_error: None, paths: Vec::new() });
        while let Some((kind, mut value)) = reader.field()? {
            match kind {
                CLOCK_ERROR => offer.clock_error = Some(value.duration()?),
                PATH => {
                    let (rate, mtu) = (Rate(value.u64()?), value.u16()?);
                    offer.paths.push(PathOffer { rate, mtu, metered: false });
                }
                METERED => offer.paths.last_mut().into_iter().for_each(|it| it.metered = true),
                _ => {}
            }
        }
        Ok(offer)
    }
}
