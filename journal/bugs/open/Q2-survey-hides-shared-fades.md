# Q2. Survey hides shared fades

Status: open

**Found by** the outside test of monitoring (a model).

**The case that fails.** Both radios lose 2% in runs of 20 datagrams, each by itself. They also fade together for 80 ms in every 5.3 s. The survey must not say FITS if real traffic then misses over 0.3% with the fibre cut. The control has the same fades, and no runs.

**Cause.** Each view has its own idea of a miss, and takes what it did not count for good. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/watching/q2-survey-hides-shared-fades.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
