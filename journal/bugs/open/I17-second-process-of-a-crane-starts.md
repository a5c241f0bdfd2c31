# I17. Second process of a crane starts

Status: open

**Found by** the outside test of control (a model).

**The case that fails.** A listed crane's file starts by hand beside its running service, and tells the application that nobody is in control. The crane has a relay and one receive stream, as in the fleet of operations.md, so no port is in the way. With --control the second process has the service's directories.

**Cause.** A crane's identity and saved control are spread over several records with different rules. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/control/i17-second-process-of-a-crane-starts.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
