# OA3. Surveys own bursts become fades

Status: open

**Found by** the outside test of the operator's tools (a model).

**The case that fails.** Three paths that never fade share one bottleneck of 20 Mbit/s, such as the centre's line (the kernel's tbf, with a queue of 50 packets). The survey must record no fade or loss. In the control `--up-to` keeps the bursts from filling it.

**Cause.** Not confirmed yet.

**Fix.** Letting the paths send their bursts in turn took false fades from 181 ms to 1 ms in virtual time. Shares were still up to 1.8 times the fair one, so that attempt was dropped.

**Test.** [Its script](../../../tests/open-bugs/operations/oa3-surveys-own-bursts-become-fades.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
