//! What the sender of a forwarded stream knows about the connection that its messages came by.

use super::{Reader, flags, write_varint};
use crate::{DropReason, Time, TimeDelta};

/// It is a state, so the newest frame replaces all that were lost. Times are on the forwarder's clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Upstream {
    /// The first sender is not heard.
    pub is_down: bool,
    /// The ages of the messages that came from then on have not been checked again yet.
    pub unchecked_since: Option<Time>,
    /// The sum of this epoch's corrections of those ages.
    pub corrected_by: TimeDelta,
    /// The last of them is for the messages that came from then on.
    pub corrected_since: Time,
}

impl Upstream {
    /// Ages and sums are rounded up, which can only name more messages.
    pub(super) fn write(&self, at: Time, out: &mut Vec<u8>) {
        let age = |time: Time| (at - time).as_nanos().div_ceil(1_000_000);
        let is_corrected = self.corrected_by > TimeDelta::ZERO;
        out.push(flags([self.is_down, self.unchecked_since.is_some(), is_corrected]));
        self.unchecked_since.into_iter().for_each(|since| write_varint(age(since), out));
        if is_corrected {
            write_varint(self.corrected_by.as_nanos().div_ceil(1_000), out);
            write_varint(age(self.corrected_since), out);
        }
    }

    pub(super) fn read(at: Time, reader: &mut Reader<'_>) -> Result<Self, DropReason> {
        let [is_down, is_unchecked, is_corrected] = reader.flags()?;
        let mut upstream = Self { is_down, ..Self::default() };
        if is_unchecked {
            upstream.unchecked_since = Some(at - TimeDelta::from_millis(reader.varint()?));
        }
        if is_corrected {
            upstream.corrected_by = TimeDelta::from_micros(reader.varint()?);
            upstream.corrected_since = at - TimeDelta::from_millis(reader.varint()?);
        }
        Ok(upstream)
    }
}
