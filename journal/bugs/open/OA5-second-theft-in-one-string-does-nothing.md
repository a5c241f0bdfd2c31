# OA5. Second theft in one string does nothing

Status: open

**Found by** the outside test of the operator's tools (a model).

**The case that fails.** Cranes 1 and 2 were revoked as "1, 2". Crane 1's new computer is stolen too, and the operator adds it in the same way: "1, 2, 1". That must revoke it, or be refused. The control writes "1, 2", "1".

**Cause.** A number that is repeated within one entry counts once. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/operations/oa5-second-theft-in-one-string-does-nothing.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
