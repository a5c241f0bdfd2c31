# KL16. A sender that loses power cannot tell its last number

Status: a limit, in [the manual](../../../docs/limits.md#wrong-answers)

**Why.** Take two runs in which all paths are cut. In one the sender numbers one more message than in the other, and then both lose power. Unless that message has reached the disk, both ends are in the same state afterwards.
So an exact number needs a sync before each send returns, which takes much of a deadline. A bound that is reserved ahead would name messages that were never sent.

**What the receiver says.** That epoch's end is not `clean`: nothing from its number on was delivered, and how many followed is unknown.

The same holds for sends that wait in a ring when its service and its program both die, and for a linked endpoint with no file. An orderly stop [saves the number](../fixed/KL15-a-sender-that-booted-could-not-tell-its-last-number.md).
