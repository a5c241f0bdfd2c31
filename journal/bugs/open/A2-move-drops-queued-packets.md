# A2. Move drops queued packets

Status: open

**Found by** the outside test of the core (a model).

**The case that fails.** Four connections send bursts to a thread that is about 60% busy, so that some move to the idle threads. The path is clean, so nothing may be lost. The receiver is started 20 times, to get more moves. The control has one thread, which carries the same load alone. Set RATE so that it takes 55 to 75% of a core.

**Cause.** A reload or a move rebuilds the stream, and only part of its state is carried over. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/core/a2-move-drops-queued-packets.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
