# OA4. Stolen key returns with the move

Status: open

**Found by** the outside test of the operator's tools (a model).

**The case that fails.** Crane 2 has its own key, as has its host, and a direct path. It is stolen and revoked while `--only 1` leaves it out. The run that brings it back must refuse the stolen key. In the control no run leaves it out.

**Cause.** No key is noted for a crane that `--only` leaves out. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/operations/oa4-stolen-key-returns-with-the-move.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
