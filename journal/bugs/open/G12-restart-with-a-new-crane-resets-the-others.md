# G12. Restart with a new crane resets the others

Status: open

**Found by** the outside test of connectors (a model).

**The case that fails.** A centre gets one more crane, with a console key of its own as in a fleet, and is restarted. The first crane keeps its key, its file and its controller, so its TCP connection must go on. With --control the file stays the same.

**Cause.** A crane's identity and saved control are spread over several records with different rules. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/connectors/g12-restart-with-a-new-crane-resets-the-others.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
