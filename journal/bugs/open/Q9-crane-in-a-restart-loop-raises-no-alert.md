# Q9. Crane in a restart loop raises no alert

Status: open

**Found by** the outside test of monitoring (a model).

**The case that fails.** A crane's host restarts again and again: it is dead for 22 s, and then works for 16. With the shipped alerts and the manual's scrapes, some alert must fire within three minutes. In the control it stays dead.

**Cause.** Each view has its own idea of a miss, and takes what it did not count for good. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/watching/q9-crane-in-a-restart-loop-raises-no-alert.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
