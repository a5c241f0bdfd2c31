# A2. Move drops queued packets

Status: fixed, by deleting the moves

**Found by** the outside test of the core (a model).

**How it showed.** On a clean path, 60 moves left 30 to 39 gaps.

**Causes.** A move dropped the packets that its connection had in the fair queue, and a packet was refused if its trunk was left while it waited there.

**Fix, in part.** The queue travels with the connection, and the peer's packets count whichever trunk brought them. See also [A3](../fixed/A3-token-renewed-during-a-move.md).

**Second attempt.** The script's own rate overloads one thread of the test machine before any move. So it was played at 75,000 and 80,000 messages a second, where its control holds.
Traces showed two more causes:

1. The busy thread [counted its own queue as lost](../open/D1-deferred-connection-never-catches-up.md#false-losses-at-a-busy-receiver), so its senders added repairs. And the fair queue mixed up the packets of a path's old and new socket. Both are mended.
2. A move's first step gives the connection a trunk of its own, on the busy thread, for 150 ms or more. Such a trunk packs no short messages together. The thread went from 90% to full, its input waited for up to 38 ms, and it shed.

| | gaps in 60 moves |
| --- | --- |
| before, at 75,000 | 7 |
| with the queue in order, at 75,000; 80,000 | 1; 3 |
| the control with one thread, at 80,000 | 0 |

Every gap was within 122 ms of a move. **So moves are now off by default,** and `HAWSER_SPREAD_LOAD=1` turns them on. It is in the environment, since a program that links the library may have no file.

**Cost.** By default, a group whose connections are too much for one thread stays overloaded beside idle threads.

**The end.** The second cause stayed with moves on. So the moves and their tests are deleted. d1d6d5e9 has them.
