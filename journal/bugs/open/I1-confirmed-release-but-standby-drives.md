# I1. Confirmed release but standby drives

Status: open

**Found by** the outside test of control (a model).

**The case that fails.** `hawser release` succeeds, although the crane never heard it and a standby has taken over since it was given. North's link is out for 1.6 s, and its operator releases the crane at the start of that. With --control there is no outage.

**Cause.** Not confirmed yet.

**Fix.** [An attempt](../../unmerged/README.md) is not merged.

**Test.** [Its script](../../../tests/open-bugs/control/i1-confirmed-release-but-standby-drives.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
