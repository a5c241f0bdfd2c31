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

**Still open.** Seven of 1,500 fresh days from seed 3,000,000 have 18 silently late messages. They were not traced to those twins. The margins that tell a fall of the heartbeats from their jitter are measured, and not proved to be the least.

**Tests.** All of `random_pauses.rs`. Its sweeps excuse nothing either, so they fail on such a day and print it.

[The manual](../../../docs/limits.md#wrong-answers) lists it.
