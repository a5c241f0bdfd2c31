# Q18. Report says that a dead stream resumed

Status: open

**Found by** the outside test of monitoring (a model).

**The case that fails.** A scenario's sender restarts, and no message ever arrives again. The page of `hawser sim` must not say that the stream resumed. In the control the paths are not cut, and it does.

**Cause.** Each view has its own idea of a miss, and takes what it did not count for good. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/watching/q18-report-says-that-a-dead-stream-resumed.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
