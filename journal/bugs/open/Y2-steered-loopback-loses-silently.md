# Y2. Steered loopback loses silently

Status: open

**Found by** the outside test of field conditions (a model).

**The case that fails.** The centre spreads received packets over its cores (RPS), also on loopback, as `net.core.rps_default_mask` or a tuning script makes it do. Its application is away for three seconds, and each message must be delivered or named as lost. In the control there is no RPS.

**Cause.** Not confirmed yet.

**Fix.** [An attempt](../../unmerged/README.md) is not merged.

**Test.** [Its script](../../../tests/open-bugs/field/y2-steered-loopback-loses-silently.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
