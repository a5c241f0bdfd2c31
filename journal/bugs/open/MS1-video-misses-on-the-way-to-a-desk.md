# MS1. Video misses on the way to a desk

Status: open

**Found by** the outside test of misses (a model).

**The case that fails.** MS1. With the fibre cut, video that a host passes on to a desk misses over 0.1%. The desks are 8 ms from their hosts, on a path that loses nothing. Three cranes have the brief's bursts of 20 packets, and three have relays at the edge and fades of 10 ms. The control has no desks, and its hosts are those 8 ms further away. With `--room`, the desks are in their hosts' room, and all cranes have far relays and fades of 10 ms.

**Cause.** Not confirmed yet.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/misses/ms1-video-misses-on-the-way-to-a-desk.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
