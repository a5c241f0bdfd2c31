# Q6. Losses at the gateway have no incident

Status: open

**Found by** the outside test of monitoring (a model).

**The case that fails.** The centre's player is away for 12 s, and the centre numbers all that video as lost. Those seconds must not be good, and the gap must get an incident. In the control the paths from the crane are cut instead.

**Cause.** Each view has its own idea of a miss, and takes what it did not count for good. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/watching/q6-losses-at-the-gateway-have-no-incident.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
