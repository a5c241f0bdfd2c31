//! A sender closes its stream while its messages wait at the receiver.

use hawser_proto::{Seq, TimeDelta, WallOffset};

use super::port::Port;

/// The receiver's next report may fall due in the very turn that has read the last mark.
#[test]
fn a_stop_has_the_applications_last_word_at_any_moment_of_a_close() {
    for after in 0..40 {
        let mut port = Port::new();
        port.network.is_stuck = true;
        // With one clock, the Stop waits for no check.
        for (thread, handle, _) in port.ends {
            port.threads[thread].set_wall_offset(handle, Some(WallOffset(0)));
        }
        port.run(1_000, false, &[0]);
        port.run(5, true, &[0]);
        port.run(100 + after, false, &[0]);
        let (thread, handle, stream) = port.ends[0];
        port.threads[thread].connection_mut(handle).close_stream(port.network.now, stream);
        port.network.reading = TimeDelta::from_millis(2);
        port.run(500, false, &[0]);
        assert_eq!(port.network.confirmed, [Seq(5); 2], "after {after} ms");
    }
}
