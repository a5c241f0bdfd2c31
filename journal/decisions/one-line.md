# Overload: one order of streams, and one line in it

This replaces the rules of [overload.md](overload.md). How the line moves was [replaced in turn](measured-room.md).

## The problem

All running streams shared one fate, so each guess at the load had to be right, and each wrong guess had got a rule of its own: six ways to excuse a stall, five to pause, and five to raise the alarm.
A stalled receiver was also taken for a cut of all its paths, so its senders sent more while it tried to catch up.

## The design

**The order is also the order of shedding.** A stream's input may wait the longer, the nearer it is to the front. A queue therefore grows only until the last streams have made room, which is a proportional controller
with no estimate of capacity. The pause only saves the cost of reading what is shed anyway. So it can be patient, and a line that is too far back harms only the streams next to it.
`hawser-plane/src/line.rs` has the rules and their figures, and [the manual](../../docs/runtime.md#overload) what a user sees.

An earlier prototype had a line, but no shedding in order. It had to pause at the first sign of a queue, and missed 7 to 17% with 10 ms stolen in every 30.

## Measured

In virtual time, on seed 1, with `hawser bench overload` and the tests of `stalls.rs`. A thread carries 19 or 20 cranes. *Before* is fc9a5e13.

| | before | now |
| --- | --- | --- |
| twice the capacity: video on time at a sender, as a share of capacity | 87% | 89% |
| the same at a receiver | 72% | 81% |
| a receiver is back at 0.8: its worst stream after 500 ms | 90.9% | 100% |
| a receiver at 0.95 stalls for 100 ms: on time of what is sent afterwards | 96.1% | 100% |
| a full receiver stalls for 30 ms in every 450: alarms | 35 | 3 |
| a sender with one peer and 16 streams on a sixth of a core: its best stream | 0% | 100% |
| 3,200 idle peers start: a live stream from the third second | 61% | 100% |
| a receiver with half of its core: whole streams of 14 | 8 | 6 |
| hostile cranes fill a thread: a neighbour's added delay at p99 | 4.0 ms | 5.2 ms |

## Silence on all paths

A receiver at 0.6 stalls for 100 ms. In a run of its own, the fibre of 150 cranes is cut both ways.

| | more bytes in the half second of the stall | messages that the cut costs a crane |
| --- | --- | --- |
| every unreported path is suspect at once | 16% | 0.35 |
| none is, until the peer has read a later packet | 0.2% | 1.55 |
| only the quickest is, and a report counts by when it was written | 13% | not played |
| only the quickest is, and a report counts by what it names | 10% | 0.35 |
| **the same, but only for the first 70 ms of silence** | 6% | 0.35 |

The slower paths rest, so for 70 ms a cut of the quickest looks just like a stall. A cut is what the product is for, so the last row was chosen.
With the fibre down, the next path takes its part. Without that, the test of rain had 99.49% of its frames whole and failed, but on 200 seeds both variants and the old rule have 99.6%.

## What each part gains, and what failed

- **A horizon that follows the sockets.** At twice the capacity a socket of 4 MiB overflowed after 30 ms, before shedding had begun, and 3 to 6% of the commands missed. With it, at most 0.1%.
- **A step of the whole share that is shed** paused far too much, because a shed packet still costs over half. With half of a core, 3 streams of 14 stayed whole. With half of that step, 7 to 10.
  But half as the first step too took a sender over a second to get there. So the first step is larger.
- **A second step before the first had its effect** left 5 streams of 36 running, where 14 fit. Now no debt grows for 50 ms after a step.
- **To count the slices of deferred connections as spare time** was a wrong guess. Four hostile cranes were resumed again and again, and their neighbours missed 9 to 23%. Without that rule, none.
- **The front keeps the long horizon.** Without that, a full receiver whose core became 1.7 times slower kept no stream whole.
- **A sender keeps to the order only while it has paused streams.** That made 19 whole in place of 17. After a stall it takes the oldest first.
- **To shed every repair after an overflow** made a cycle of 85 ms in which all streams lost 17% and none was paused. To shed none paused streams on small sockets. So only the front keeps its repairs.
- **A sender says what it sheds.** Its streams have queues of their own, so the least wait of a window understated that, and the first pause took 275 to 425 ms. Now it takes 175 to 250.
- **Patience for any backlog at the peer,** and not only for that after a silence, left a flooded receiver without extra repairs. It lost 12 messages in 4 s, where a cut loses none.
- **What a socket drops in a stall is no excess.** It tells of that only later, and one stall of a second paused 80 of 130 slow streams.
- **To rank each stream by its own size** let one crane with 16 cameras pause all its neighbours. A separate review found that on real processes, and also that the fair queue hid one runaway crane from the line. Both now go by the connection's rate.
- **To shed whatever the deadline** cost light streams with 2 s to spare 16% at a starved sender, and 3% at a receiver. The waits now grow with the thread's least slack.
- **To shed repairs before sources** gained nothing, and with the fibre cut it cost 3% of the commands.
- **To read 32 batches in a turn of a swamped thread** was deleted. It had delayed the start of idle peers (the table's row).

## The relay

It had a controller of its own, with 17 constants. It now follows the same line, and keeps its own order: `importance` is not on the wire, and a relay could not check it.
At twice its capacity, `relay_overload` has 90 to 93% of that in whole connections from the third second on.

**A line that always creeps back failed there.** Every few seconds it reached the edge, the senders answered the shedding with repairs, and only 64 to 74% stayed whole. So a relay's share stops growing at a load of 94%.

## A runaway crane

The fair queue hides one connection's queue from the line, so such a connection has a rule of its own. Its first form caused [D15](../bugs/open/D15-runaway-crane-reports-losses-late.md).
In virtual time, one crane sends 16 streams of 6,000 messages a second beside five ordinary cranes and seven parked ones. Figures are of seed 1, from 0.3 to 4 s.

| | losses reported late | the worst neighbour's video | its own commands | its streams on time, summed |
| --- | --- | --- | --- | --- |
| 916a167c | 8,463 | 63% | 70% | 0.2 |
| **with the parts below** | 0 | 100% | 100% | 3.2 |
| but shedding is part of its slice | 6,162 | 100% | 100% | 3.5 |

- **Huge streams take the line's credit one at a time,** and otherwise half of the measured room. Before, all 16 resumed together.
- **A back-off.** A stream that never fits ran for about half of the time, and now runs for a fifth. It ends at 1.6 s, so that one which fits again is back within 2 s.
- **A step stops at a huge connection,** and the next waits until the sockets can have drained. That changes nothing in virtual time. On real processes the sockets held 100 ms, and the third step in that time paused all neighbours.
- **A full queue drops data before control packets, and a slice is at least an eighth of the connection's intake.** Neither changes the table, and neither was measured alone on real processes.
- **A connection that has streams paused loses half of the others, and not all.** Its best two streams had 95 and 92% in place of 93 and 81%.
- *Failed:* to give up after 50 ms in place of 200 at a relapse. It saved the neighbours nothing, and the crane delivered up to a third less.

On real processes, a real-time program took 70% of the centre's core, and one crane started 14 streams of 3,000 messages a second. These are release builds, by turns, two runs each.
The five neighbours alone took half to nine tenths of what was left, since the core's speed changed with the machine's load.

| | losses reported late | the neighbours missed, from 300 ms on | its own commands missed |
| --- | --- | --- | --- |
| c538f867 | 1,457; 8,511 | 0.6; 8.2% | 21; 27% |
| the same beside seven parked cranes | 7,136; 5,069 | 26; 3.2% | 26; 17% |
| ff8576e5 | 0; 0 | 0; 0 | 0; 1.2% |
| the same beside seven parked cranes | 0; 0 | 0; **21%** | 1.6; 1.2% |

That last run was not traced. A debug build still had 685 late reports in one run of six, all in the overload's first 100 ms.

**Long deadlines.** While every stream could spare a second, a queue of 0.86 s counted as no excess, and an overloaded sender reported losses 0.7 s late. Now one of 250 ms does.

## The relay's return

"Back to 0.8" failed on five seeds of eight, with 63 to 97% for the worst stream. **The wrong guess** was that the relay still refused cranes.

- **The senders had taken the relay's queue for their link's capacity,** and so sent at their video's mean rate. The rule that ends a passing fault waits for a path with no queue at all, which a relay at 0.8 never is.
  Now the flag *dropped* also restores the capacity, but only in the first 3 s after it fell, so a liar gains little. That alone mends seven seeds of eight. With the next part and without this one, all of seven fail.
- **A sender that had been refused from its start still assumed 5% of loss,** and cost 2.3 times as much when it was taken back. It no longer does for 1 s after that flag. This mended the eighth.

The bar then held on seven seeds each with a `MAX_LOAD` of 0.92 and of 0.96. A sender that has seen a queue sends hardly any repairs, so the path's own loss of 0.01% can still take two of a stream's 1,400 messages: one seed in 22 did.
At twice the capacity, one seed of eight has had 69% in place of 85 to 90%.

**"11% more bytes after a stall of 40 ms" was the test's error.** It added up the busier hop of each tenth of a second, so what the relay had held up counted twice, and rounding left the stall's own tenth out. The senders sent 0.1% less in all. Each hop is now compared by itself.

**A stall of 100 ms costs 87 to 94 ms, where an end's limit is 85.** The socket is full after 78 ms, and drops the newest 22, which would have been in time. Of the rest, 50 ms are late, and to read them makes 12 more so. Even with no repairs at all it is 75 to 78.
To forward for the whole window, and not only until its last repair, gained 3 ms. 2 or 5 ms more than that were worse again. To send no repairs while an only path is silent gained 4 ms, which is not worth a rule ("Try to send no repairs while a clean only path is silent", 7697d946).
So that limit is an expected failure, beside the promise of 100 ms.

`cranes_gain_nothing_by_calling_their_video_urgent` passed only while the line fell between equal numbers of both halves, and one more connection broke it. It now compares with the relay's order, to 5% in place of 10%.
