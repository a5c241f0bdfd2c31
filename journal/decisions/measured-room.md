# Overload: the line moves by measured work and room

This replaces how [the line](one-line.md) moves. Its order of streams, and the shedding in that order, stay.

**The problem.** The rules passed in virtual time and failed on real processes. Their waits were constants of 25 to 50 ms, where a cut leaves about 30. The line crept back until the thread failed.
And on machines that lost up to 30% of their time to a hypervisor, it paused streams for seconds on threads that were 30% busy: each stall added to a debt that was repaid more slowly.

## The rule

- **Waits** are shares of the slack: the deadline less the delay of the quickest path that works.
- **Forward.** Input is read in the order of its arrival. So the growth of its wait, and the share that is shed, say which part of its load the thread gets done. One window in which it catches up ends the measurement.
- **Back,** only into measured room. The time of connections that have nothing running is measured too, and left out. A small step needs 300 ms of measurement, since the best of many short ones always shows room.

Gone are the debt and its five constants, the creep, the credit, the holds with their back-off, the suspects, and the slow return of unwanted streams.
**It is not much shorter.** The order, with its guards against false priorities and runaway cranes, is most of the code, and stays.

## The bench

`hawser bench overload --real` plays the lab with one role on a slow core. A real-time thread takes the rest of that core.

- **Pieces of 0.35 ms were a mistake.** Each costs a virtual machine about 70 µs more, so the core's speed swung threefold within seconds. They are now 1.5 ms.
- **The other end was overloaded too,** since one group is one thread. It now has several.
- **The first figure for a paused crane was 0.10 to 0.17, and wrong.** It compared with a few running cranes, whose cost is mostly the thread's fixed one.
- Beside other work, the same 14 cranes still had from 7 to 100% on time. So single runs say little, and the gains of the parts below are from traces.

## The table: most bars are missed

The fibre is cut. Each figure is one run on a busy machine, whose capacity moved by a third between runs. *Before* is 73dcd05f, on the bench's first form with half of a core, so the columns are not like for like.
*Now* has 35% of a core. Its first figure has a measured capacity of 11 to 15 cranes. The others took 10 for it, which was too few.

| | bar | sender before | now | receiver before | now |
| --- | --- | --- | --- | --- | --- |
| 1.2 times: commands on time, % | 99.9 | 98.3 | 99.92 | 98.9 | 99.0 |
| 1.2 times: whole video, of capacity | 0.7 | 0 | 0.33 | 0 | 0 |
| twice: commands | 99.9 | 98.3 | 99.1; 99.5 | 98.9 | 98.7; 99.8 |
| twice: whole video | 0.7 | 0 | 0; 0.1 | 0 | 0.09; 0.6 |
| back at 0.8: the worst stream after 500 ms, % | 99 | 0 | 99.6 | 36 | 99.7 |
| a stall of 30 ms: video lost, ms | 5 | 16 | 12 | 18 | 4.7 |
| a stall of 100 ms | 75 | 139 | 86 | 100 | 84 |
| stalls take a quarter of the time: alarms | 0 | 0 | 0 | 0 | 0 |
| a paused crane's cost | 0.1 | | 0.26 | | 0.26 |

**It is worse in one way.** In the system cases `overload-receiving` and `overload-crowded`, three runs each, it delivers 10 to 35% more messages than 73dcd05f. But some second has no whole stream in four runs of six, against one.
It is [traced in part, and not fixed](the-usual-share-of-a-core.md#a-deep-overload-on-a-shared-core).

Five runs with stalls of up to 2 s on hosts with room raised no alarm, and missed nothing clear of a stall. `--simulate` compares the simulator's whole streams with the real ones, and was not run: the real count is too uneven here to compare with.

## What the traces showed

| finding | change |
| --- | --- |
| One batch of coalesced runs took 40 ms, and commands waited for its end. The simulator's batches are short | Behind a queue, a batch has about 256 datagrams |
| A preemption was charged to the connection that it struck. So half were deferred, whatever their place, and waited 60 ms | One long step in a turn is not charged. Whole streams of 14, in four runs each: 1, 0, 7, 0 before; 1, 3, 14, 3 with it; 5, 4, 3, 3 with no deferring at all |
| The second step came while the thread still read input from before the first | Only later input is judged. The same holds after a stall of over 50 ms |
| The slack that times the turns falls to zero in any queue, since it is what the last message had left | The line has its own |

## A paused crane costs 0.26 to 0.45 of a running one

At 0.4, that alone limits the whole streams to 0.2 of the capacity at twice the load, and to 0.7 at 1.2 times. The bars are 0.1 and 0.7.
24 cranes with 50 commands a second each way and the fibre cut took these cores at the centre, in one run each:

| | receiving | sending |
| --- | --- | --- |
| with video | 0.74 | 0.74 |
| with no video at all, in the usual short turns | 0.54 | 0.45 |
| paused | 0.40 | 0.29 |
| paused, and reporting a *high* load so that no filler is sent | 0.41 | 0.36 |

So the cost is that of the commands, the ticks and the control packets, and its profile is flat. **Filler was a wrong guess:** it is two thirds of the datagrams, but comes in runs. Without it, 0.06 to 0.17% of the commands missed, where none had.
Only rarer ticks would help, and those [delay a failover](calm-connections.md) of the very commands that the pause is for. So the wire is unchanged.

## What failed in virtual time

| form | outcome |
| --- | --- |
| Any queue that stands for 300 ms moves the line | A sender at its capacity paused streams, and one that stalls kept 78% for 81% |
| A queue that sheds nothing counts by its share of the slack | The measured capacity rose by 3%, since its runs are short. Three tests then had a slower core, and failed. It now counts in full from 0.65 |
| Move back to 92% only | 11 streams ran where 12 fit |
| A later step may keep a quarter, as the first | It kept 3 streams where 5 fit. With a half, a sender far behind took over a second |
| A numbered message costs half, like a shed packet | A sender with 3.65 times its capacity measured 0.7 of its load as done, and needed four steps |
| A repair that is shed after an overflow counts for the alarm | A thread with room and small sockets raised it on one seed of eight |
| Number overdue messages 10 ms sooner | No fewer late reports |

`stalls_do_not_cost_more_and_more…` now has 85% for its limit of 81%. `a_sender_with_a_quarter_of_its_core_keeps_some…` has 6.8% for 6.7%, and still passes by luck: each path sends one short burst whenever the thread has its core.

## Two earlier changes, read again

- **Urgent control packets during an overflow** stay. The sockets still overflow before a pause can act.
- **The 10 s between alarms** stay, but had a fault: a lasting overload that began within them was never reported. It now is when they end.
