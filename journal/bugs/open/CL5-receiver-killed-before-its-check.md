# CL5. Receiver killed before its check

Status: open

**Found by** the outside test of clocks (a model).

**The case that fails.** Z2. The receiver alone is paused unseen for 45 ms, while the routes are as much longer. It is killed 0.5 s later, and restarted. With --control it gets SIGTERM.

**Cause.** The clock's check speaks only when it finds a fault, so an unchecked delivery looks like a checked one. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/clocks/cl5-receiver-killed-before-its-check.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
