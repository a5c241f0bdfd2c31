# OG8. A paused host's cranes came back after 1.1 s

Status: open

Found by [the outside check under load](../../runs/check-under-load.md) (a model), on real processes at f9080356. It costs time.

**How it showed.** A host was paused for 2 s. About when it woke, one relay of two was stopped on two paths, and another was briefly cut off. Four cranes' streams resumed 1.0 to 1.2 s after that, where 500 ms are promised. The rig had not stalled then.

It was seen once, and that record was not kept, so these faults are from a second run of the seed. In four such runs the slowest return took 279 ms, and in one at 21a4ca80 243 ms.

**Played again.** A host with four cranes of six streams was paused for 2 s, with such faults of the relays at random times. The table counts the pauses after which some stream had a gap over 500 ms.

| | over 500 ms | worst |
| --- | --- | --- |
| the simulator, with one crane | 0 of 600 | 178 ms |
| 73dcd05f, 1,200 messages a second, cores with room | 0 of 130 | 229 ms |
| 73dcd05f, 3,000 a second, three busy loops on each core | 24 of 57 | 2.0 s |
| 0.3.0, beside those runs | 6 of 57 | 0.9 s |

**Cause.** The rules of overload, most likely. Only the runs on crowded cores have the alarm `overloaded`, and their streams return by priority, the lowest last. So the backlog of the pause seems to be taken for an overload.
**It is more frequent than in 0.3.0.** Which change has done that was not traced, nor whether the relays' faults play any part. The first sighting was on crowded cores too, but its log is gone.

**A wrong guess** was the relay's heartbeat, or the fewer packets into a path that has long been cut: with room on the cores, the same faults cost nothing.

**Test.** None.

## With measured room

[The new rule](../../decisions/measured-room.md) at first made this worse (37 of 42): it judged the backlog of the pause, and kept light streams paused for want of room. It now does neither, and in 16 pauses on crowded cores no crane was asked to pause. The gaps were still 0.5 to 2 s there, and the host missed messages before it was stopped too.
In a later check of a debug build, about half of 30 pauses had a gap of over 500 ms, so this stays open.

It was not played again with [the usual share of a core](../../decisions/the-usual-share-of-a-core.md). That is unlikely to help on cores that are always crowded.
