# VJ3. A forward queue that drains during a short queue back brings needless reports

Status: open

Found by the outside test of the new check for hidden pauses (a model).

**How it shows.** A forward queue of 15 ms drains while one of 30 ms stands on the way back for 0.3 s. No clock pauses. With `delivery = "50ms"`, 78 to 104 of 700 messages are named as late. [The new check](../../decisions/brackets.md) caused it: c538f867 names none.

**Cause,** from reading. `forgive` in `clock/queues.rs` compares the heartbeats at a short echo with those at the earlier good one, so a drained queue counts as a dip.

**Attempt.** None, for lack of time. A fall could be overlooked if the echoes do not fall with it, and the heartbeats do not rise when they recover. That forgives more, so it needs the long sweeps of `random_pauses.rs`.

**Test.** [Its script](../../../tests/open-bugs/clocks/vj3-forward-queue-drains-during-one-back.py) is expected to fail. [The manual](../../../docs/clocks.md#hidden-pauses) lists it.
