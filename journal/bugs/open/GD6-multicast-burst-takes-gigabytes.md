# GD6. Multicast burst takes gigabytes

Status: open

**Found by** the outside test of guards (a model).

**The case that fails.** A centre has a tunnel to 250 cranes, which need not be running. A program there sends 4,000 datagrams to a multicast group. That is 4.8 MB, and fits the device's queue. The centre's memory must not grow by 100 MB. In the control, the same datagrams go to one crane.

**Cause.** Not confirmed yet.

**Fix.** [An attempt](../../unmerged/README.md) is not merged.

**Test.** [Its script](../../../tests/open-bugs/guards/gd6-multicast-burst-takes-gigabytes.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
