# OA10. Stolen only standby cannot be dropped

Status: open

**Found by** the outside test of the operator's tools (a model).

**The case that fails.** The only standby is stolen. One edit takes it out and revokes its cranes, and must be accepted. The control has a second standby.

**Cause.** Not confirmed yet.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/operations/oa10-stolen-only-standby-cannot-be-dropped.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
