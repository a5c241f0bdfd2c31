# A7. Steady latency leaves early

Status: open

**Found by** the outside test of the core (a model).

**The case that fails.** A stream has a steady latency of 50 ms and a deadline of 60 s. Both ends read one clock. No message may leave younger than that, less `clock_uncertainty` and 1 ms. The control has a deadline of 200 ms.

**Cause.** Not confirmed yet.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/core/a7-steady-latency-leaves-early.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
