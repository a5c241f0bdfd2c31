# Q16. Crane that gets nothing is available

Status: open

**Found by** the outside test of monitoring (a model).

**The case that fails.** Every path takes 100 ms, so that no message gets through either way, and the status says `down`. Those seconds must count as unavailable. In the control the paths are cut.

**Cause.** Each view has its own idea of a miss, and takes what it did not count for good. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/watching/q16-crane-that-gets-nothing-is-available.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
