# CL4. Late while no report gets back

Status: open

**Found by** the outside test of clocks (a model).

**The case that fails.** Z1. Every way back is cut. Then the receiver alone is paused unseen for 45 ms, and the routes become as much longer. A late message must be lost, or be named within three seconds. With --control the ways back stay whole.

**Cause.** The clock's check speaks only when it finds a fault, so an unchecked delivery looks like a checked one. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/clocks/cl4-late-while-no-report-gets-back.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
