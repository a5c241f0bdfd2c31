# T34. A console that is restarted with a wrong key blames a rival

Status: fixed

**How it showed.** A black-box test found it, on real processes. A working console was stopped, and started at once with a wrong `public_key` for its crane.
It raised `peer_taken` and logged `taken`, though no other process was there. It had not said `no_handshake` 40 s later. This breaks P66.

**Cause.** A relay refuses a restarted end for a moment, in favour of its last process. The console took that for a rival, and forgot it only when the crane answered.

**Fix** (`crates/hawser-proto/src/connection/initiator.rs`). A rival that only a relay has shown is blamed for 500 ms after the last refusal. One that the responder has named is blamed as before.
Only the obstacle and the alarm change. The console sends what it did.

**Test,** which failed before: `a_console_that_restarts_with_a_wrong_key_blames_no_rival`.

**The first case.** The black-box test's script, run once, logs only `no_handshake`, after 3.1 s. With the right key it connects in 0.2 s, and logs no obstacle.

**Cost.** If a true rival leaves a relay within half a second, and the crane has not named it, there is no alarm.

## The attack

A black-box test attacked it, on real processes, and 19 of 20 cases held.

In the other case, a second process of one console is refused by the crane, and rightly logs `taken`. The first process then stops, and the crane is down. The obstacle was still `taken` 40 s later, in 2 of 2 runs on a direct path.
It happens through relays too, and is not new with the fix. `Rival::is_to_blame` never forgets a rival that the crane has named. The crane repeats its refusal, so `met_at` could bound that too.

**The second fix.** A refusal is an observation, and expires. Two flags had kept `taken`: the rival's and the hop's. `old_generation` and a client's `wrong_version` had the same fault.
The tests are `a_rival_that_has_gone_is_not_blamed_while_the_crane_is_away`, `a_refusal_is_named_for_as_long_as_it_is_repeated_and_no_longer` and `both_sides_name_a_difference_of_versions`.
