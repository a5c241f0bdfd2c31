# Q17. Store holds under 2000 gaps

Status: open

**Found by** the outside test of monitoring (a model).

**The case that fails.** 30 cranes with eight paths have a gap of 300 ms every 1.5 s. Once there have been 2,000, the store must always hold that many. The control has three paths.

**Cause.** Each view has its own idea of a miss, and takes what it did not count for good. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/watching/q17-store-holds-under-2000-gaps.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
