# G14. Rtcp misses a group

Status: open

**Found by** the outside test of connectors (a model).

**The case that fails.** Two streams with `rtp = true` go to players on a LAN: one to an IPv6 group with its interface named, and one to a broadcast address. The RTCP of the cameras must reach the players as the RTP does, and no other link. With --control both gateways are the address of the players.

**Cause.** No one record has a message's outcome. Each adapter counts for itself, and silence counts as delivery. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/connectors/g14-rtcp-misses-a-group.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
