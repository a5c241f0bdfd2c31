# Z42. Some random scenarios fail, and are not traced

Status: fixed in part

**Found by** a review of the manual, the tests and the journal (a model).

**Fixed.** Both are in `crates/hawser-sim/tests/found/`.

| seed | cause | fix | of 60 other seeds, those that fail before and after |
| --- | --- | --- | --- |
| 6100001849 | After a fall of the MTU, each probe left right behind a message's parts. The queue of 3 ms on a hop of 2 Mbit/s has room for neither | On a thin hop, a probe waits up to 100 ms for a turn with little data | 60, 1 |
| 6100000336 | One report of held packets counted as a deep queue. That ended the pacing for a short queue, for 10 s | To be remembered, a deep queue must show in two intervals in a row | 55; none of the eight played after |

**Left.** 30,000 seeds from 7300000000 on were played before those two fixes. None broke safety. 45 failed, and 37 of those only report losses late on a thread that is short of time (Z7).
These are the rest, with three older seeds. All but the last two are expected failures in `crates/hawser-sim/tests/open/`.

| seed | what the trace shows | bug |
| --- | --- | --- |
| 6100002952 | The restarted receiver's first cookie arrives after 1,044 ms, on an only path with bursts of 20 | S23 |
| 6100001574, 7300002880 | The handshakes go over round trips of 92 and 172 ms | O10 |
| 7300018202 | Under a budget, the only copy stays on a path that loses 6%, with no repairs | S11 |
| 7300018573 | After a fall of the rate, a stream beside an upload gets almost no repairs | S11 |
| 6100008767 | The commands just before a cut are named late, since no check confirms them. Beside another stream, that reaches back 20 ms further | this |
| 7300001994 | After a pause of 1.6 s that begins 25 ms into the session, most messages that take 50 ms count as late for 404 ms. Why the clock's bound is so cautious was not found | this |
| 7300013695 | 9 to 22 commands in a row are lost, although both paths carry them without loss. An upload's queue has just drained, and the round trip has halved. By reading, that is taken for a pause | this |
| 7300021696 | Eight more misses after many brief faults. Not traced | this |
| 7300026045 | With no `rate`, messages of 64 KB overflow a queue of 3 ms from the start. That loses 6% of the packets, which is too little to set a limit | S7 |
| 7300027553 | Four commands are lost in the first 30 ms, while an upload of eleven times the path's rate begins | S10, by likeness |

## The seeds from 9400000000

At a2035389, 48 of 30,000 fail, and none breaks safety. [The run's record](../../runs/swarm.md#the-seeds-from-9400000000) has the evidence, and what c538f867 does. Only a seed's last digits are given.

| seeds | bug |
| --- | --- |
| The 28 that report a loss late | Z7 |
| 8030, 27667 | S7 |
| 28771, 15244 | S7, by likeness |
| 671 | S11 or K13, by likeness |
| 19691 | It passes since the clock's changes for VJ3 |
| 14366: a way back is 16 ms shorter for 0.15 s, and its return counts as a standing queue | [A documented cost of the check](../../../docs/clocks.md#hidden-pauses) |
| 6624, 25812, 27458: with no `rate`, a stream of low priority stalls for 501 to 583 ms. **c538f867 passes these** | this; untraced |
| 2315, 3310, 5894, 6486, 13102, 15655, 26139, 27590, 29357 | this; untraced |

[The README](../../../README.md#known-issues) lists it.
