# One account of each stream

**The problem.** The status's ratio, its trouble and the recorder's seconds each had their own idea of a miss, and a fourth meter measured time down. Each took what it did not count for good.
So seconds were `good` while every command was refused, a sender was `ok` at 5% lost, and a crane that was dead 58% of the time raised no alert.

| option | outcome |
| --- | --- |
| add the missing counters to each view | Not built. They had drifted apart once already |
| judge in the monitor's thread | Not built. It looks every five seconds, so it cannot tell seconds or gaps apart |
| **each stream has a meter in the worker, which the recorder steps** | **Chosen.** A step gives a `Period`. Periods add up to a second for the service level, to a minute for the status, and to an incident |

A connection's second is that of its worst stream. Sums over a direction had let a video hide the loss of all commands beside it.

**What is no outage.** An epoch that is renewed, or an idle end that wakes, has no epoch or no proved path for a round trip. So that counts only 300 ms later, while any message that it costs counts at once.
Refusals in the first three seconds are held back until it is known that the console is no standby. Otherwise they count: an application that sends before the first epoch has lost those messages.

**A gap that outlives its process.** Records at intervals would let 4,000 cranes that are switched off push everything else out of the store. So a lasting gap is written at most twice, to a file of its own,
and one more file for each process says when that was last alive.

**What the test under random faults found** in the first version of this:

- A reload that mended a misspelt stream replaced it, and MISSED fell to 0.4% after 8 s of outage in 10. The status now passes a removed stream's last minute to its successor.
- A stream that never had an epoch got a gap of 4.9 s for one of 7.8. An outage counts only once it has lasted, but must then be dated from its start.
- Six copies of it at once, on five cores, lose messages all the time. Those losses cut a stream's 8 s with no epoch into pieces that added up to 0.7 s. Such a stream now has an incident of its own, beside any other.
- There too, a cut that followed scattered losses was on the disk only as those losses, so a kill erased it. A lasting gap is now written again when it becomes an outage.

The small terminal showed a false alarm. Messages that went unanswered for 200 ms counted as an outage, and an idle end's first message seemed to have waited since its last keep-alive. That rule is gone.

A count of undelivered messages in each step made the tape pass its 5,000 bytes. The incident's sums have that count instead, so the stored format is unchanged.

**Not solved.** An end that does not hear its peer, and then finds it restarted, says `peer_restarted` for the whole silence, though a cut may have come first. Nothing on the wire says when the peer started.
