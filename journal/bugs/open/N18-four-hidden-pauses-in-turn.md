# N18. Hidden pauses of both ends can make messages silently late

Status: fixed in part. [The check was replaced](../../decisions/brackets.md).

Found by `random_pauses.rs`.

**How it showed.** Ten patches left whole runs of messages silently late on some days, and the test excused others by a formula.

**Cause.** One later echo could confirm a delivery, and a pause of the sender makes that echo look better than it is.

**Fix.** Every echo from before a message's send to after its hand-over must confirm it. The test now excuses nothing. Seeds 506,666, 802,750, 802,800 and 812,279 failed it before.

**What no fix can mend.** With *r* and *s* for the time that the receiver and the sender have hidden, an echo shows *s* − *r* less the delay back, and a heartbeat *s* − *r* plus the delay forward.
Lower *s* − *r* by *d* for a while, add *d* to the way forward and take *d* from the way back. No sample changes. So these have a harmless twin with the same samples:

| late by *d* | its twin | the price of naming both |
| --- | --- | --- |
| Both ends hide *d* between two samples, as in a cut of the only path | any day | every message |
| The receiver hides *d* as the way forward grows by *d*, and the sender as it shrinks, within 0.8 s | a short queue on the way back | 3.8% of `edge/jitter-spells`, in a trial |
| Both hide *d* in turn within 0.8 s, and the heartbeats' jitter covers that | jitter | the same |

**Traced and mended.** The first form of the new check left 18 messages silently late on seven of 1,500 days. Each day had a pause of the receiver of 2 to 4 ms, on paths with 2 ms of jitter, and then one of the sender.
The samples showed those plainly, so they were faults, and [the means now find them](../../decisions/brackets.md#pauses-that-are-hardly-longer-than-the-jitter). All seven are in the tests.

**Still open.** Such pauses can stay unseen, mostly if the way forward has grown in the last 0.8 s: on seeds 3,002,623 and 3,017,237, 56 messages are up to 1 ms late. The means do not count there, since a spell of jitter that ends moves them alike.
Letting them count far above the recent floor made `edge/jitter-spells` miss more, so it was not kept. That is a choice, and no proof.

Fresh days with the final check, from seed 8,000,000, have four more with a silence. Their samples were not traced, so they are not shown to have a harmless twin.
The old check leaves as many on them. A fifth, seed 8,003,953, was mended with [VJ1](../fixed/VJ1-pauses-in-turn-inside-a-forward-queue.md). The table is from before that.

| days | seed: messages, and how late |
| --- | --- |
| 6,000 with pauses in turn | 8,001,470: 4, by 0.8 ms. 8,005,491: 6, by 0.2 ms |
| 1,500 with any pauses | 8,001,181: 1, by 0.06 ms. 8,001,232: 28, by 0.3 ms |

Their pauses fit the rows above. On 8,001,181, both ends hide time during one cut of the only path. On the other three, the receiver hides 1.1 to 2.5 ms under 2 ms of jitter, and the sender follows within 0.4 s.
Two later days have pauses of both ends in such a cut too: 9,001,490 (4 messages, by 9.5 ms), the only one of 3,000, and 9,101,426 (5, by 0.6 ms).

A message that is never named also counts as checked. `no_late_message_counts_as_checked_before_it_is_named` holds the others to that number's promise.

**Tests.** All of `random_pauses.rs`. `short_pauses_in_turn_on_a_route_that_has_just_grown_do_not_cover_each_other` is expected to fail. The sweeps excuse nothing, so they fail on such a day and print it.

[The manual](../../../docs/limits.md#wrong-answers) lists it.
