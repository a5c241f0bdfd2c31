# A6. Changed stream refuses for seconds

Status: open

**Found by** the outside test of the core (a model).

**The case that fails.** A reload changes the priority of a send stream whose receiver has a steady latency of 5 s. The path is clean. The stream must take messages again after about a round trip; 500 ms is allowed. The control has ordered delivery.

**Cause.** A reload or a move rebuilds the stream, and only part of its state is carried over. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/core/a6-changed-stream-refuses-for-seconds.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
