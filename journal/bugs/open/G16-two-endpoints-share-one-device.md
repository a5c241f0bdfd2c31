# G16. Two endpoints share one device

Status: open

**Found by** the outside test of connectors (a model).

**The case that fails.** Two endpoints on one host each have a tunnel, to different cranes and networks, and both leave `device` at its default. Either the second must refuse to start, or both must work. In any case the first must go on. With --control the second names another device.

**Cause.** Not confirmed yet.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/connectors/g16-two-endpoints-share-one-device.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
