# J10. Rtcp ports pass with no warning

Status: open

**Found by** the outside test of operations (a model).

**The case that fails.** "`hawser fleet` warns whenever a port at a centre passes to another crane." `centre_rtcp_gateway_base` rises by one step, so crane 2's port for RTCP becomes crane 1's. With --control `centre_gateway_base` does.

**Cause.** `hawser fleet` knows its history only from its last output. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/operations/j10-rtcp-ports-pass-with-no-warning.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
