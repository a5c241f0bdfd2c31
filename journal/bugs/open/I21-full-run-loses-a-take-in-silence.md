# I21. Full run loses a take in silence

Status: open

**Found by** the outside test of control (a model).

**The case that fails.** A take that is confirmed while /run is full is never written, raises no alarm, and is lost at a later restart of the process. /run has room again for 3 s before that restart. With --control it is never full.

**Cause.** A crane's identity and saved control are spread over several records with different rules. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/control/i21-full-run-loses-a-take-in-silence.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
