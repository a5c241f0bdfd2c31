# A3. Token renewed during a move

Status: open

**Found by** the outside test of the core (a model).

**The case that fails.** A centre reloads with renewed tokens just as it moves four cranes to another thread. Their two paths are clean. Nothing may be lost. In the control, the reload comes 1 s after the same move. Raise RATE if nothing moves.

**Cause.** A reload or a move rebuilds the stream, and only part of its state is carried over. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/core/a3-token-renewed-during-a-move.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
