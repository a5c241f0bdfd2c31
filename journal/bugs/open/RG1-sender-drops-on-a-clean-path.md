# RG1. Sender drops on a clean path

Status: open

**Found by** the outside test of regressions (a model).

**The case that fails.** Video at half of the rate of one clean path loses messages, which the sender never sends. It plays 20 starts of 2 s. With --control the path's `rate` is 100 Mbit/s, in place of 40.

**Cause.** Not confirmed yet.

**Fix.** [An attempt](../../unmerged/README.md) is not merged.

**Test.** [Its script](../../../tests/open-bugs/regressions/rg1-sender-drops-on-a-clean-path.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
