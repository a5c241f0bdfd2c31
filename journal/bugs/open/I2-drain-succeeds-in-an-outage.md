# I2. Drain succeeds in an outage

Status: open

**Found by** the outside test of control (a model).

**The case that fails.** `hawser drain --console` says that the machine controls no crane, while a crane whose link has blinked still obeys it. The crane's radio is out for 1 s. The operator does as the manual says: `hawser drain --console && stop`. With --control there is no outage.

**Cause.** Not confirmed yet.

**Fix.** [An attempt](../../unmerged/README.md) is not merged.

**Test.** [Its script](../../../tests/open-bugs/control/i2-drain-succeeds-in-an-outage.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
