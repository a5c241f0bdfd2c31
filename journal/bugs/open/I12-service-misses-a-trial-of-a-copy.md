# I12. Service misses a trial of a copy

Status: open

**Found by** the outside test of control (a model).

**The case that fails.** A listed crane's service undoes a release that was confirmed while a copy of its file was run by hand. With --control the file itself is run by hand.

**Cause.** A crane's identity and saved control are spread over several records with different rules. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/control/i12-service-misses-a-trial-of-a-copy.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
