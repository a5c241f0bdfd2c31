# G5. Rtcp circles in a group

Status: open

**Found by** the outside test of connectors (a model).

**The case that fails.** An intercom uses one multicast group, which is carried both ways with `rtp = true`. A talker on the crane sends ten RTP packets and one RTCP report. Each side must see that report once. With --control the way back uses another group.

**Cause.** No one record has a message's outcome. Each adapter counts for itself, and silence counts as delivery. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/connectors/g5-rtcp-circles-in-a-group.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
