//! The frames in which a host asks its crane about the record of its desks, and the crane answers.

use arrayvec::ArrayVec;

use super::{Reader, flags, write_varint};
use crate::{DropReason, PublicKey, Time, TimeDelta};

/// The most requests in one [`Question`].
pub const MAX_REQUESTS: usize = 6;

/// Names one assignment of one desk to one crane. A host never uses it for another.
pub type Grant = u64;

/// From a host, until it has the answer. It has one at a time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Question {
    /// It rises with each. The crane carries out only one that is higher than all before it in the session.
    pub number: u64,
    /// From this time on the crane leaves out the requests that are [commands](Verb::is_command). It travels by the host's clock.
    pub until: Option<Time>,
    /// Those of its [`Verb::Offer`].
    pub terms: Option<DriveTerms>,
    /// The crane carries them out in this order.
    pub requests: ArrayVec<Request, MAX_REQUESTS>,
}

/// How a crane lets a desk connect for a direct drive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct DriveTerms {
    /// The desk's. It is for one grant alone, so a handshake under it proves that grant.
    pub key: PublicKey,
    /// The desk claims to be so much farther from the relays than the hosts are.
    pub distance: TimeDelta,
    /// The version of the desk's tokens. A host that knows of a later one ends the drive.
    pub version: u32,
}

/// One thing to do to the record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Request {
    pub verb: Verb,
    /// The desk's number.
    pub desk: u16,
    pub grant: Grant,
    /// Its command was given at least this long ago. It counts only for a [command](Verb::is_command).
    pub age: TimeDelta,
}

/// Only `Watch`, `Control`, `Offer` and `Restore` add anything to the record. The others do nothing unless it has that grant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Verb {
    /// The desk watches, in place of whatever it did.
    Watch,
    /// The desk drives, and the last driver watches.
    Control,
    /// A later command has asked for the same.
    Repeat,
    /// Nothing changes.
    Check,
    /// The desk only watches from now on.
    Demote,
    /// The desk has nothing of the crane from now on.
    End,
    /// The desk watches, as before the crane's restart, unless it has another grant.
    Restore,
    /// The desk watches, and drives directly if it connects within the question's time. Until then the last driver stays.
    Offer,
}

/// From a crane: its record, after the last question.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Answer {
    /// That of the question.
    pub number: u64,
    /// Names the record. A crane that starts has a new one.
    pub run: u64,
    /// Bit `n` says whether it has the grant of request `n`.
    pub listed: u8,
    /// The desk that it obeys.
    pub driver: Option<(u16, Grant)>,
    /// That desk is the end of its own connection, under these terms' [`version`](DriveTerms::version).
    pub direct: Option<u32>,
    /// Each command from before this session was given at least this long ago.
    pub age: TimeDelta,
    /// The question has come after its time, so none of its commands has acted.
    pub was_late: bool,
    /// How often its driver or its key has changed since it carried out the question. It repeats such an answer until the next question.
    pub changes: u8,
    /// Its key in direct drives, if it allows them.
    pub key: Option<PublicKey>,
}

impl Verb {
    const ALL: [Self; 8] = [
        Self::Watch,
        Self::Control,
        Self::Repeat,
        Self::Check,
        Self::Demote,
        Self::End,
        Self::Restore,
        Self::Offer,
    ];

    /// Whether it commits an assignment.
    pub fn is_command(self) -> bool {
        matches!(self, Self::Watch | Self::Control | Self::Repeat | Self::Offer)
    }
}

impl Question {
    pub(super) fn write(&self, out: &mut Vec<u8>) {
        write_varint(self.number, out);
        out.push(flags([self.terms.is_some(), self.until.is_some()]));
        if let Some(DriveTerms { key, version, distance }) = self.terms {
            out.extend(key.0);
            out.extend(version.to_be_bytes());
            write_varint(distance.as_micros(), out);
        }
        self.until.into_iter().for_each(|it| write_varint(it.as_nanos() / 1_000, out));
        for Request { verb, desk, grant, age } in &self.requests {
            out.push(*verb as u8);
            out.extend(desk.to_be_bytes());
            out.extend(grant.to_be_bytes());
            write_varint(age.as_micros(), out);
        }
    }

    pub(super) fn read(reader: &mut Reader<'_>) -> Result<Self, DropReason> {
        let (number, [has_terms, has_until]) = (reader.varint()?, reader.flags()?);
        let terms = has_terms.then(|| DriveTerms::read(reader)).transpose()?;
        let until = has_until.then(|| reader.varint()).transpose()?;
        let until = until.map(|it| Time::default() + TimeDelta::from_micros(it));
        let mut requests = ArrayVec::new();
        while !reader.is_empty() {
            let verb = *Verb::ALL.get(usize::from(reader.u8()?)).ok_or(DropReason::Malformed)?;
            let (desk, grant) = (u16::from_be_bytes(reader.array()?), reader.u64()?);
            let request =
                Request { verb, desk, grant, age: TimeDelta::from_micros(reader.varint()?) };
            requests.try_push(request).map_err(|_| DropReason::Malformed)?;
        }
        Ok(Self { number, until, terms, requests })
    }
}

impl DriveTerms {
    fn read(reader: &mut Reader<'_>) -> Result<Self, DropReason> {
        let (key, version, distance) =
            (PublicKey(reader.array()?), reader.u32()?, reader.varint()?);
        Ok(Self { key, version, distance: TimeDelta::from_micros(distance) })
    }
}

impl Answer {
    pub(super) fn write(&self, out: &mut Vec<u8>) {
        write_varint(self.number, out);
        out.extend(self.run.to_be_bytes());
        let has = [self.driver.is_some(), self.was_late, self.direct.is_some(), self.key.is_some()];
        out.extend([self.listed, self.changes, flags(has)]);
        if let Some((desk, grant)) = self.driver {
            out.extend(desk.to_be_bytes());
            out.extend(grant.to_be_bytes());
        }
        write_varint(self.age.as_micros(), out);
        out.extend(self.direct.iter().flat_map(|it| it.to_be_bytes()));
        out.extend(self.key.iter().flat_map(|it| it.0));
    }

    pub(super) fn read(reader: &mut Reader<'_>) -> Result<Self, DropReason> {
        let (number, run, listed) = (reader.varint()?, reader.u64()?, reader.u8()?);
        let (changes, [has_driver, was_late, is_direct, has_key]) = (reader.u8()?, reader.flags()?);
        let mut answer = Self { number, run, listed, changes, was_late, ..Self::default() };
        if has_driver {
            answer.driver = Some((u16::from_be_bytes(reader.array()?), reader.u64()?));
        }
        answer.age = TimeDelta::from_micros(reader.varint()?);
        answer.direct = is_direct.then(|| reader.u32()).transpose()?;
        if has_key {
            answer.key = Some(PublicKey(reader.array()?));
        }
        Ok(answer)
    }
}
