# Q14. Ok though a cut loses everything

Status: open

**Found by** the outside test of monitoring (a model).

**The case that fails.** A crane has fibre (8 ms) and microwave (40 ms), and no claim. Unless one end calls the video `exposed`, a cut of the fibre must not break the promise. The control gives the microwave a true `min_delay`.

**Cause.** Each view has its own idea of a miss, and takes what it did not count for good. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/watching/q14-ok-though-a-cut-loses-everything.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
