# M1. Reload loses the senders outcomes

Status: open

**Found by** the outside test of a whole port's record (a model).

**The case that fails.** M1: a send stream that a reload replaces takes its last outcomes with it. Commands that never arrived are in no counter of losses. The crane is cut off for 3 s while the centre sends commands. In that time the centre reloads a file in which the stream has changed. With --control, it reloads an unchanged file.

**Cause.** A reload or a move rebuilds the stream, and only part of its state is carried over. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/record/m1-reload-loses-the-senders-outcomes.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
