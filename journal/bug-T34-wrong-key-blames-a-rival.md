# T34. A console that is restarted with a wrong key blames a rival

Status: fixed

**How it showed.** A tester found it, on real processes. A working console was stopped, and started at once with a wrong `public_key` for its crane.
It raised `peer_taken` and logged `taken`, though no other process was there. It had not said `no_handshake` 40 s later. This breaks P66.

**Cause.** A relay refuses a restarted end for a moment, in favour of its last process. The console took that for a rival, and forgot it only when the crane answered.

**Fix** (`crates/hawser-proto/src/connection/initiator.rs`). A rival that only a relay has shown is blamed for 500 ms after the last refusal. One that the responder has named is blamed as before.
Only the obstacle and the alarm change. The console sends what it did.

**Test,** which failed before: `a_console_that_restarts_with_a_wrong_key_blames_no_rival`.

**The first case.** The tester's script, run once, logs only `no_handshake`, after 3.1 s. With the right key it connects in 0.2 s, and logs no obstacle.

**Cost.** If a true rival leaves a relay within half a second, and the crane has not named it, there is no alarm.

## The attack

Nobody else has tried to break it yet.
