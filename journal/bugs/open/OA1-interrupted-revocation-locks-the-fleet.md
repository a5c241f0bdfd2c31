# OA1. Interrupted revocation locks the fleet

Status: open

**Found by** the outside test of the operator's tools (a model).

**The case that fails.** A fleet has `takeover_after`. The run that revokes crane 1 meets a full disk, and says "run this again". With room again, that must list the changes, and the stolen crane must be shut out. The control has room at once.

**Cause.** A regression since c538f867. `revoked-keys` is saved first, so the next run finds no new theft. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/operations/oa1-interrupted-revocation-locks-the-fleet.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
