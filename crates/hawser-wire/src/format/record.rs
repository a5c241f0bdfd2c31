//! The frames in which a host asks its crane about the record of its desks, and the crane answers.

use arrayvec::ArrayVec;

use super::{Reader, flags, write_varint};
use crate::{DropReason, TimeDelta};

/// The most requests in one [`Question`].
pub const MAX_REQUESTS: usize = 6;

/// Names one assignment of one desk to one crane. A host never uses it for another.
pub type Grant = u64;

/// From a host, until it has the answer. It has one at a time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Question {
    /// It rises with each. The crane carries out only one that is higher than all before it in the session.
    pub number: u64,
    /// If a take has begun the session, it was one that leaves the crane its driver.
    pub keeps_driver: bool,
    /// The crane carries them out in this order.
    pub requests: ArrayVec<Request, MAX_REQUESTS>,
}

/// One thing to do to the record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Request {
    pub verb: Verb,
    /// The desk's number.
    pub desk: u16,
    pub grant: Grant,
    /// Its command was given at least this long ago. It counts only for `Control` and `Repeat`.
    pub age: TimeDelta,
}

/// Only `Watch`, `Control` and `Restore` add anything to the record. The others do nothing unless it has that grant.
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
}

/// From a crane: its record, after the last question.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Answer {
    /// That of the question.
    pub number: u64,
    /// Names the record. A crane that starts has a new one.
    pub run: u64,
    /// Bit `n` says whether it has the grant of request `n`.
    pub listed: u8,
    /// The desk that it obeys.
    pub driver: Option<(u16, Grant)>,
    /// The last command that has given control was given at least this long ago.
    pub age: Option<TimeDelta>,
}

impl Verb {
    const ALL: [Self; 7] = [
        Self::Watch,
        Self::Control,
        Self::Repeat,
        Self::Check,
        Self::Demote,
        Self::End,
        Self::Restore,
    ];
}

impl Question {
    pub(super) fn write(&self, out: &mut Vec<u8>) {
        write_varint(self.number, out);
        out.push(flags([self.keeps_driver]));
        for Request { verb, desk, grant, age } in &self.requests {
            out.push(*verb as u8);
            out.extend(desk.to_be_bytes());
            out.extend(grant.to_be_bytes());
            write_varint(age.as_micros() / 1_000, out);
        }
    }

    pub(super) fn read(reader: &mut Reader<'_>) -> Result<Self, DropReason> {
        let (number, [keeps_driver]) = (reader.varint()?, reader.flags()?);
        let mut requests = ArrayVec::new();
        while !reader.is_empty() {
            let verb = *Verb::ALL.get(usize::from(reader.u8()?)).ok_or(DropReason::Malformed)?;
            let (desk, grant) = (u16::from_be_bytes(reader.array()?), reader.u64()?);
            let request =
                Request { verb, desk, grant, age: TimeDelta::from_millis(reader.varint()?) };
            requests.try_push(request).map_err(|_| DropReason::Malformed)?;
        }
        Ok(Self { number, keeps_driver, requests })
    }
}

impl Answer {
    pub(super) fn write(&self, out: &mut Vec<u8>) {
        write_varint(self.number, out);
        out.extend(self.run.to_be_bytes());
        out.extend([self.listed, flags([self.driver.is_some(), self.age.is_some()])]);
        if let Some((desk, grant)) = self.driver {
            out.extend(desk.to_be_bytes());
            out.extend(grant.to_be_bytes());
        }
        self.age.into_iter().for_each(|it| write_varint(it.as_micros() / 1_000, out));
    }

    pub(super) fn read(reader: &mut Reader<'_>) -> Result<Self, DropReason> {
        let (number, run, listed) = (reader.varint()?, reader.u64()?, reader.u8()?);
        let [has_driver, has_age] = reader.flags()?;
        let mut answer = Self { number, run, listed, driver: None, age: None };
        if has_driver {
            answer.driver = Some((u16::from_be_bytes(reader.array()?), reader.u64()?));
        }
        if has_age {
            answer.age = Some(TimeDelta::from_millis(reader.varint()?));
        }
        Ok(answer)
    }
}
