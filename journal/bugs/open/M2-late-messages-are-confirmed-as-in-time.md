# M2. Late messages are confirmed as in time

Status: open

**Found by** the outside test of a whole port's record (a model).

**The case that fails.** M2: a message that leaves the receiver's gateway after its deadline is confirmed to its sender as "received in time". The crane is paused 150 times for 100 ms. Some pauses fall between its last check of a message and the send to the application. With --control it is not paused.

**Cause.** No one record has a message's outcome. Each adapter counts for itself, and silence counts as delivery. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/record/m2-late-messages-are-confirmed-as-in-time.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
