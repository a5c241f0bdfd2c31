# The next epoch waits at the receiver

**The problem.** A replaced send stream waited for the old epoch's Stop. With a steady latency of 5 s it refused 5.1 s of messages ([A6](../bugs/open/A6-changed-stream-refuses-for-seconds.md)).

| option | outcome |
| --- | --- |
| limit the wait | not built. An Open ends the old epoch, whose held messages are then lost |
| an early Stop | not built. It confirms messages that are not delivered yet, or leaves them unconfirmed |
| queue at the sender | not built. The messages leave in one burst, already older than their steady age |
| **hold the next epoch at the receiver** | it opens within 300 ms and loses nothing, on five seeds of lossy paths |

An older receiver would end the old epoch at an early Open. So the receiver offers the overlap, with a frame that an older sender skips.
It does so only 100 ms after the closing mark, so that streams with the usual deadline close as before.

The sender then has two epochs of one name. A program may stop sending at an epoch's end until it hears of the next, and would wait for ever. So the library holds the new epoch's events back until then.
