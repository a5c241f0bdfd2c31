//! Fuzzes every parser of network bytes directly, with no authentication before it.

use std::sync::LazyLock;

use hawser_codec::{Equation, MAX_NAMED, MAX_SPAN};
use hawser_daemon::adapters::udp::frame::Frame;
use hawser_proto::testing::parse_as_everything;
use hawser_proto::{ConnectionConfig, Time};

use crate::fixture::connection;
use crate::forge::FIRST;
use crate::tape::Tape;

static CONNECTION: LazyLock<ConnectionConfig> = LazyLock::new(|| connection(&mut Tape(&[])));

/// A parsed value is within its format's limits, and parses the same after it is written again.
pub fn parsers(input: &[u8]) {
    let mut tape = Tape(input);
    let near = tape.number(FIRST);
    let bytes = tape.0;
    parse_as_everything(bytes, &CONNECTION, Time::from_nanos(near % (1 << 62)));
    if let Ok(equation) = Equation::parse(bytes, near) {
        let span = equation.span();
        assert!(
            (1..=MAX_SPAN).contains(&(span.end - span.start)) && !equation.payload().is_empty()
        );
        assert!((1..=2 * MAX_NAMED).contains(&equation.terms().count()));
        assert!(equation.terms().all(|(number, _)| span.contains(&number)));
    }
    if let Ok(frame) = Frame::parse(bytes) {
        let mut again = Vec::new();
        frame.write(&mut again);
        assert_eq!(Frame::parse(&again), Ok(frame));
    }
}
