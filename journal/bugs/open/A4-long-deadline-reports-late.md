# A4. Long deadline reports late

Status: open

**Found by** the outside test of the core (a model).

**The case that fails.** Two streams with a deadline of 5 s, one each way, meet a blackout of 1 s. It ends 4 s before any deadline. Each loss must be reported within 100 ms of its deadline. In the control, the second stream is silent.

**Cause.** Not confirmed yet.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/core/a4-long-deadline-reports-late.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
