# OA7. Stored recording is refused

Status: open

**Found by** the outside test of the operator's tools (a model).

**The case that fails.** A survey was recorded by c538f867 ($PREVIOUS_HAWSER). The new `judge` must read it. In the control the new program records it.

**Cause.** Not confirmed yet.

**Fix.** [An attempt](../../unmerged/README.md) is not merged.

**Test.** [Its script](../../../tests/open-bugs/watching/oa7-stored-recording-is-refused.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
