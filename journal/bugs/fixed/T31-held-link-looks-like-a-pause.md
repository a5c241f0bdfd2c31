# T31. After a held link, a steady latency released messages early

Status: fixed

With [the second check](../../decisions/checking-deliveries-again.md), only a round trip that is shorter than ever lowers the bound at once, and a queue cannot make one. The expected failure passes. The rest is the earlier record.

**How it showed.** A black-box test found it, on real processes. After a link had held its datagrams for 0.2 or 0.5 s, messages with a steady latency of 2 s left up to 0.67 s early.

**The cause.** Eight control packets in a row that are all late by much the same time become a path's new level, since a longer route does that. So do the first eight of a long queue that drains at once.
The rest of the queue then fell below that level, which looks like a hidden pause. The floor was lowered by nearly the whole hold, and it never rises again for messages that are already stamped.

**The fix.** The eight packets make no level if they have arrived over four times as fast as they were sent. A longer route keeps their spacing.

**Test,** which failed before: `a_link_that_is_held_and_then_drains_releases_no_message_early`. Of a latency of 1,900 ms, as little as 927 ms was left.

**The first case.** On real processes, three paths were held for 0.48, 0.22 and 0.8 s. Before the fix 300 messages left over 100 ms early, one by 0.7 s, and 101 were lost. With it none was lost, and none left over 2 ms early.
A third run of the black-box test's had messages about 0.1 s early, after a take with no hold and no claim about clocks. Its record is gone, and one more run of it on the old build had no early message. It is not explained.

**Cost.** If a route grows and a hidden pause begins within the next two control packets, the pause is found later, by the echoes, if at all (reasoned). That is close to a case that [no fix can mend](N11-hidden-pause.md#what-no-fix-can-mend).
A queue that stands for over a second can still look like a pause: see [N17](../limits/N17-false-late.md). So does one that drains more slowly: see [what is left](#what-is-left).

## The attack

Another black-box test, on a build without this fix, found that one plain stall of the receiver does the same: after 1.2 s, 18 to 28 messages were lost, and a steady latency of 1.9 s fell to 0.78.
With the fix, its script lost nothing in 18 stalls of 0.1 to 1.2 s, and the latency stayed at 1.9 s.
A black-box test then attacked the fix, on real processes. It held in 42 holds that drain at once, and in 12 stalls of the receiver.

## What is left

That black-box test found that the fix works only on a link that is nearly idle (at b9b5232e). No fix was tried, for lack of time.

A real link drains at its own rate. With a stream of 2 Mbit/s on 10 Mbit/s or less, holds of 0.25 to 1.2 s made messages leave early, in 7 of 7 runs. Of a latency of 1.9 s, as little as 0.72 s was left, and up to 28 messages were lost.
Nothing was silently late. It did not happen on 20 Mbit/s or more, or in one run with `clock_error`. It is not new with the fix.

By reading, such a queue does not arrive four times as fast as it was sent (`DRAIN_SPEED`), so eight of its packets still become the level. A lead is to refuse a step whose ceilings fall steadily by more than the jitter.

Test, expected to fail: `a_held_link_that_drains_at_its_own_rate_releases_no_message_early`. Of 1,900 ms, as little as 1,017 ms is left.
