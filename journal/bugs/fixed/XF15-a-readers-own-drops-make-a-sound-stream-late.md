# XF15. A reader's own traffic made a sound stream `late`

Status: fixed

Found by the outside test of the field (a model).

**How it showed.** `socat` got all 750 messages, and passed each to a group with no member. 134 to 476 were named `late`, and the alarm blamed the firewall.

**Cause.** The reader ran before the send returned, so its own drop fell between the two readings of the host's count.

**Fix.** [That count decides nothing now](../../decisions/gateway-evidence.md), and is not read.

**Cost.** A firewall's silent drops raise no alarm.

**Test.** `a_flood_at_the_firewall_does_not_make_a_quick_readers_messages_late` demands that all are `passed_on` and none is named. The finder's script has the reader's own drops.
