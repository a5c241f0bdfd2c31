# CL3. Pauses in turn around a queue

Status: open

**Found by** the outside test of clocks (a model).

**The case that fails.** N18. The fibre is absent, and the radios are 45 ms slower forward for half a second. The receiver is paused unseen for 45 ms as that begins, and the sender as it ends. With --control the sender is not paused.

**Cause.** The clock's check speaks only when it finds a fault, so an unchecked delivery looks like a checked one. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/clocks/cl3-pauses-in-turn-around-a-queue.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
