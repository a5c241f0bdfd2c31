# J12. Downgrade needs no take

Status: open

**Found by** the outside test of operations (a model).

**The case that fails.** "A downgrade keeps each release, and also needs a take." A crane that lists its consoles has had its first start, and waits. It is downgraded. With --control it has been taken once before.

**Cause.** A crane's identity and saved control are spread over several records with different rules. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/operations/j12-downgrade-needs-no-take.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
