# J11. Stolen host cannot be revoked

Status: open

**Found by** the outside test of operations (a model).

**The case that fails.** To revoke a stolen host must not cost its cranes their own keys. The cranes have their own keys, which were never on that host. With --control only the host has its own.

**Cause.** `hawser fleet` knows its history only from its last output. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/operations/j11-stolen-host-cannot-be-revoked.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
