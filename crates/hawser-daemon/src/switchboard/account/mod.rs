//! One account for each drive, from what its last receivers have handed over. It does no I/O, and reads no clock.
//!
//! A desk knows what its applications get, by whichever connection. It tells its host in a [`Word`], and the host tells it
//! what the crane has missed. Each gives that to the recorder of the connection that has the drive, in its
//! [`Failures`](hawser::stats::Failures). So the status, the alerts, the incidents and the service level all have it.
//!
//! | | is |
//! | --- | --- |
//! | `desk` | the account itself |
//! | `picture` | the times in which a desk's applications get nothing |
//! | `lack` | the misses between those, as a time |
//! | `hearing` | what a host makes of a desk's words, and of its silence |
//! | `drives` | the same for each of its cranes |

mod desk;
mod drives;
mod hearing;
mod lack;
mod picture;
#[cfg(test)]
mod tests;

use hawser_proto::TimeDelta;
use serde::{Deserialize, Serialize};

pub(crate) use self::desk::Minute;
pub(super) use self::desk::{Account, Due, Seat};
pub(super) use self::drives::{Books, Service};
pub(super) use self::hearing::Hearing;
pub(super) use self::lack::Lack;
pub(super) use self::picture::Sight;

/// A hand-over takes less. A shorter gap shows only as the misses and the outage of a connection.
const GRACE: TimeDelta = TimeDelta::from_millis(500);
/// A desk tells the host that has its crane so often.
const TELL_EVERY: TimeDelta = TimeDelta::from_secs(1);
/// One that no host serves tells all so often. Each note keeps an idle connection busy for a second.
const TELL_ALL_EVERY: TimeDelta = TimeDelta::from_secs(3);
/// New misses are told at once, but no more often than this.
const MISSES_EVERY: TimeDelta = TimeDelta::from_millis(250);

/// What a desk says of its account.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Word {
    /// Its crane's number.
    crane: Option<u16>,
    /// It has had none since its start, and no release.
    is_new: bool,
    /// Its applications get nothing of that, and whether that is because no host serves it.
    is_black: bool,
    is_stranded: bool,
    gap: Option<ToldGap>,
    /// The [`Lack`] of each direction since its start, in microseconds.
    lacked: [u64; 2],
}

/// A drive's latest gap, in milliseconds before the word was written.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct ToldGap {
    number: u32,
    since: u64,
    until: Option<u64>,
}
