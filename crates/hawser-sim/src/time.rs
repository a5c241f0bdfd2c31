//! True time, which the links and the checker share and the protocol never sees.

/// A time or a length of time, in nanoseconds.
pub type Nanos = u64;

/// One millisecond.
pub const MILLI: Nanos = 1_000_000;
/// One second.
pub const SECOND: Nanos = 1_000 * MILLI;

/// So many milliseconds.
pub fn millis(ms: f64) -> Nanos {
    (ms * 1e6).round() as Nanos
}

/// So many seconds.
pub fn seconds(s: f64) -> Nanos {
    (s * 1e9).round() as Nanos
}

/// `nanos` in milliseconds.
pub fn as_millis(nanos: Nanos) -> f64 {
    nanos as f64 / 1e6
}

/// `nanos` in seconds.
pub fn as_seconds(nanos: Nanos) -> f64 {
    nanos as f64 / 1e9
}
