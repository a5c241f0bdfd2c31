# G17. Second hosts old datagrams after a take

Status: open

**Found by** the outside test of connectors (a model).

**The case that fails.** Two panels are bridged into an Ethernet tunnel, and send UDP commands to a PLC while the crane is released. Their hosts keep those while they ask for its MAC address. None of them may reach the PLC after the take. With --control only one panel sends.

**Cause.** Not confirmed yet.

**Fix.** [An attempt](../../unmerged/README.md) is not merged.

**Test.** [Its script](../../../tests/open-bugs/connectors/g17-second-hosts-old-datagrams-after-a-take.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
