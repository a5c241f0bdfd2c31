//! What a standstill of a test or its services may cost a stream.

use std::time::Duration;

use hawser_daemon::monitor::StreamStatus;
use hawser_testkit::Standstills;

/// The time that a stream has to resume after a pause (P26).
const RESUME: Duration = Duration::from_millis(500);
/// The tests that ask send no faster.
const SEND_EVERY: Duration = Duration::from_millis(10);

/// Whether one has come, and the stream has missed no more than they can have cost.
pub fn explain(standstills: &Standstills, stream: &StreamStatus) -> bool {
    // The first also has the time in which a desk got nothing, and the second the wait at the start.
    let by_share = stream.miss_ratio * (stream.seconds.up + stream.seconds.down).min(60.0);
    let by_count = stream.seconds.down + stream.messages.lost as f64 * SEND_EVERY.as_secs_f64();
    by_share.min(by_count) < standstills.total(RESUME).as_secs_f64()
}
