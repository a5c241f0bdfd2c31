# OA8. Survey between two builds

Status: open

**Found by** the outside test of the operator's tools (a model).

**The case that fails.** The listener still runs c538f867 ($PREVIOUS_HAWSER), and the prober is new; `--swap` turns that round. A survey of 13 s must work, or be refused at once for its version. In the control both are new.

**Cause.** Not confirmed yet.

**Fix.** [An attempt](../../unmerged/README.md) is not merged.

**Test.** [Its script](../../../tests/open-bugs/watching/oa8-survey-between-two-builds.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
