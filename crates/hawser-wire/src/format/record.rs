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
    /// Those of its last [`Verb::Offer`].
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
    /// The offer is void from this time on. It travels by the host's clock.
    pub until: Time,
}

/// One thing to do to the record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Request {
    pub verb: Verb,
    /// The desk's number.
    pub desk: u16,
    pub grant: Grant,
    /// Its command was given at least this long ago. It counts only for `Control`, `Offer` and `Repeat`.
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
    /// The desk watches, and drives directly if it connects before the offer is void. Until then the last driver stays.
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
    /// The last command that has given control was given at least this long ago.
    pub age: Option<TimeDelta>,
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
}

impl Question {
    pub(super) fn write(&self, out: &mut Vec<u8>) {
        write_varint(self.number, out);
        out.push(flags([self.terms.is_some()]));
        if let Some(DriveTerms { key, version, distance, until }) = self.terms {
            out.extend(key.0);
            out.extend(version.to_be_bytes());
            write_varint(distance.as_micros(), out);
            write_varint(until.as_nanos() / 1_000, out);
        }
        for Request { verb, desk, grant, age } in &self.requests {
            out.push(*verb as u8);
            out.extend(desk.to_be_bytes());
            out.extend(grant.to_be_bytes());
            write_varint(age.as_micros() / 1_000, out);
        }
    }

    pub(super) fn read(reader: &mut Reader<'_>) -> Result<Self, DropReason> {
        let (number, [has_terms]) = (reader.varint()?, reader.flags()?);
        let terms = has_terms.then(|| DriveTerms::read(reader)).transpose()?;
        let mut requests = ArrayVec::new();
        while !reader.is_empty() {
            let verb = *Verb::ALL.get(usize::from(reader.u8()?)).ok_or(DropReason::Malformed)?;
            let (desk, grant) = (u16::from_be_bytes(reader.array()?), reader.u64()?);
            let request =
                Request { verb, desk, grant, age: TimeDelta::from_millis(reader.varint()?) };
            requests.try_push(request).map_err(|_| DropReason::Malformed)?;
        }
        Ok(Self { number, terms, requests })
    }
}

impl DriveTerms {
    fn read(reader: &mut Reader<'_>) -> Result<Self, DropReason> {
        let (key, version, distance) =
            (PublicKey(reader.array()?), reader.u32()?, reader.varint()?);
        let [distance, until] = [distance, reader.varint()?].map(TimeDelta::from_micros);
        Ok(Self { key, version, distance, until: Time::default() + until })
    }
}

impl Answer {
    pub(super) fn write(&self, out: &mut Vec<u8>) {
        write_varint(self.number, out);
        out.extend(self.run.to_be_bytes());
        let has =
            [self.driver.is_some(), self.age.is_some(), self.direct.is_some(), self.key.is_some()];
        out.extend([self.listed, self.changes, flags(has)]);
        if let Some((desk, grant)) = self.driver {
            out.extend(desk.to_be_bytes());
            out.extend(grant.to_be_bytes());
        }
        self.age.into_iter().for_each(|it| write_varint(it.as_micros() / 1_000, out));
        out.extend(self.direct.iter().flat_map(|it| it.to_be_bytes()));
        out.extend(self.key.iter().flat_map(|it| it.0));
    }

    pub(super) fn read(reader: &mut Reader<'_>) -> Result<Self, DropReason> {
        let (number, run, listed) = (reader.varint()?, reader.u64()?, reader.u8()?);
        let (changes, [has_driver, has_age, is_direct, has_key]) = (reader.u8()?, reader.flags()?);
        let mut answer = Self { number, run, listed, changes, ..Self::default() };
        if has_driver {
            answer.driver = Some((u16::from_be_bytes(reader.array()?), reader.u64()?));
        }
        if has_age {
            answer.age = Some(TimeDelta::from_millis(reader.varint()?));
        }
        answer.direct = is_direct.then(|| reader.u32()).transpose()?;
        if has_key {
            answer.key = Some(PublicKey(reader.array()?));
        }
        Ok(answer)
    }
}
