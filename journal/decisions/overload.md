# An overloaded thread pauses streams

These rules were replaced by [one order and one line](one-line.md).

**The problem.** A receiver that carried 90 streams put 27% of 160 on time, and kept none whole. It dropped packets of all streams alike. Their senders took that
for bad paths, and an overloaded sender was no better. The aim at twice a thread's capacity: 85% of that capacity on time, in whole connections, high priority first,
with losses still reported in time, and recovery within a second. [The runtime](../../docs/runtime.md#overload) has the rules.

## Where to drop
| option | why not, or why |
| --- | --- |
| The receiver drops all packets of some connections | It must still read them, which is over a third of a packet's cost. At twice its capacity, that leaves it little. Their senders would see dead paths, send on all of them, and leave their relays |
| Let the senders' congestion controllers do it | They do react, but all alike. In the simulator, 90 streams on a thread for 52 had 64% on time, and the worst 38% |
| **The sender numbers a paused stream's messages and sheds them. The receiver asks with a Pause frame** | Nothing is sent, so no path looks bad. Marks still report the losses. The same rule serves an overloaded sender |

A Pause holds for 80 ms and is repeated. If the frames are lost, the stream goes on, which is the safe side.

## Results in the simulator
One thread with the default costs, on the paths of `scale/250-cranes`. Its capacity is the most cranes with 99.9% on time. The overload is twice that from the start, and the
figures are of seconds 3 to 6, on one seed.

| thread | fibre | capacity | cranes' worth on time | of capacity | cranes with 99% | senders' bytes, of those at capacity |
| --- | --- | --- | --- | --- | --- | --- |
| sender | up | 58 | 47.6 | **82%** | 45 | 75% |
| sender | cut | 56 | 51.0 | 91% | 50 | 83% |
| receiver | up | 52 | 44.2 | 85% | 43 | 100% |
| receiver | cut | 52 | 45.2 | 87% | 42 | 104% |

The first row misses the aim. A paused stream still costs a sender about 13% of a running one, and two thirds of that is reading its messages in order to number them.
`crates/hawser-sim/tests/overload.rs` tests priority, recovery and the alarms, on threads that are three times slower. There a crane is over 5% of a thread, so it demands only 75%.

## What we got wrong
- **The first trigger was too quick.** At 4 ms of waiting for 150 ms, a cut of the fibre paused an eighth of the cranes on a thread that was 82% busy. That cost 1.6%, where doing nothing cost less.
  It is now 15 ms for 200 ms.
- **A stream's cost is not steady.** After an overload its sender sends few repairs, and more for seconds afterwards. So a receiver that had resumed streams up to 93% fell behind again, and
  paused half of the rest. It now pauses a few at 99%, before it is behind.
- **A paused stream's losses came late.** With only 50 control packets a second on a path, a burst of 20 packets lasts 400 ms. Repeating the marks every 5 ms on all paths mended that, and cost
  a tenth of the capacity. Now only the quickest path repeats them, and only if it loses packets.
- **An overload can hide in the fair queue.** Heavy connections are all deferred, so the sockets are emptied and nothing seems to wait. One starved connection must not count as a full thread, or
  a hostile crane could have its neighbours paused. It counts if over a quarter are starved, and at least three.
- **Shedding by size dropped control frames**, since they rode in data packets. It now goes by the kind of record, in the fair queue too.
- **A slow host left too small a figure for the capacity**, and a peer could inflate it with false losses. [The review](../reviews/review-of-0.2.md) has both.

## On real processes it was much worse
`scale/250-cranes` with no cut and one thread at one end, in `hawser lab` on a quiet 32-core EPYC. The figures are cranes' worth on time, in three short runs. A sender's thread carries
about 44 cranes, and a receiver's between 28 and 36. No run had a breach. Two of the receiver's runs at 8478ddb reported some losses late.

| thread | cranes | at 8478ddb | with turns of 4 ms and a wait of 15 ms |
| --- | --- | --- | --- |
| sender | 36 | 23.6, 23.1, 36.0 | 36.0, 36.0, 36.0 |
| sender | 70 | 12.6, 14.1, 23.1 | 28.1, 26.0, 26.1 |
| sender | 96 | 10.6, 8.8, 15.2 | not run |
| receiver | 36 | 25.6, 17.2, 23.7 | 22.3, 29.4, 36.0 |
| receiver | 70 | 18.2, 14.9, 12.7 | 24.1, 24.9, 17.4 |
| receiver | 96 | 6.9, 6.4, 6.4 | not run |

The simulator's costs had no fixed part. A real thread uses a whole core from 28 cranes on, and takes more in longer turns. So its load never showed room, and it paused streams that it could
have carried, for good. The key `batch_us` reproduces that. While streams are paused, a thread now takes a turn only every 4 ms, so that its load means something again. We also tried to
probe for room by resuming streams while no input waited. Each probe that failed hurt all the streams, and commands too, so we dropped it. The simulator's figures above are from before these changes.
After the last column was measured, the load up to which streams resume went from 96 to 93%, because a simulated receiver kept pausing and resuming the last ones.

## Why a full thread missed more than 0.1.0
At 75f839d, threads that were three quarters busy missed 0.2 to 1.2%, where 0.1.0 missed 0.007%. Traces of the load, interval by interval, showed four causes.

1. **A late receiver made its senders send more.** Its reports were late and it shed stale packets, so the senders took all their paths for bad. The wire ratio rose to 4.7, and a short stall became an overload.
2. **The fair queue deferred everyone.** In a long turn every connection needs more than 150 µs. Each datagram was then copied into a queue, which is more work at the worst time.
3. **Streams stayed paused.** Each pause lowered the target load, and that took up to 19 s to return.
4. **A paused stream cost 30 to 45% of a running one**: its messages were read one by one, and every control packet caused a transmit.

Since d90223d, a thread measures its *standing wait* as CoDel does, and pauses by how fast that grows. The growth is the share of its input that it cannot keep up with, so one step is about enough, and a stall is not taken for
overload. A slice grows with what the other connections use. Shedding begins at 50 ms and not at 20. The kernel drops a paused stream's datagrams and gives only their count. The target load returns within a second (a8cb20f).
With 96 cranes on three threads at each end, three runs by turns with 0.1.0 then had 99.993, 99.994 and 99.993% on time, the same as 0.1.0.

## What an attack on that change found
Each has a test in `overload.rs` that fails at a8cb20f.

| finding | cause | now |
| --- | --- | --- |
| Streams of few but long messages were never paused, and commands beside them fell to 20% or to nothing | Load was counted in messages, and a stream with under 100 a second was thought too cheap to pause | A long message counts as its symbols. Counting the bytes that arrive was wrong: copies on several paths then made a stream look too large to resume |
| With sockets of 208 KiB, stalls of 2 ms or a few large datagrams from an outsider paused most streams | Any overflow counted as overload | It counts only if the thread had no time to spare |
| With such sockets, streams stayed paused | The rest of 4 ms between turns overflowed them | The rest ends before a socket is half full |
| Three costly cranes that claimed high priority had their neighbours paused | A quarter of the connections being deferred counted as a full thread | It takes more than half |
| A lone costly crane of high priority raised no alarm | Only a pause raised it | A second of starvation does too |

## A thread that waits for its core
On virtual machines with eight cores that were 60% busy, ends paused streams while their threads were under 45% busy: 275 alarms in 30 s, and most of the misses of 400 cranes. The longest stalls were only 8 to 17 ms.
A thread that shares its core for 70 ms sees its wait grow twice in a row, just as in an overload. But that ends by itself, and the pause costs far more than the wait.
The wait must now grow for four intervals, unless the thread ran for three quarters of each, by its own processor time. In the test of it, three such moments cost a sender's 24 cranes about 1,200 messages, where they had cost about 10,700.

**A wrong guess:** at first, growth without a core did not count at all, which left only the slow rule of 200 ms. A receiver that lost half of its core for good then reported losses late in 8 of 12 runs. It now does in none.

## The start of an overload, with uploads
Twelve cranes with an upload each are about twice a simulated receiver's capacity. In the first half second some losses were reported late. A few connections were deferred with a long queue, and their marks waited
behind data that was already too old. Over 24 runs of 1.5 s:

| rule, each added to the last | video missed in a run | runs with a late report |
| --- | --- | --- |
| before | 5,400 | 4 |
| on a full thread, a deferred connection sheds data that has waited 50 ms | 5,900 | 1 |
| low priority is paused after two intervals of growth, and not three | 4,200 | 0 |
| the first step pauses all of low priority | 3,300 | 0 |

## The tests have little margin
A change of the scheduling made the test of a peer's false losses fail by 0.4%. The trace showed a real fault: a receiver counted the bytes of every copy, so a paused stream kept a rate of 5,000 where it had 2,000, and did not fit
again. It now counts symbols. With true rates, a full receiver paused and resumed two streams in turn, and kept too few whole. Four rules were tried against that and the first failure:

| rule | outcome |
| --- | --- |
| Wait 200 ms after any pause before pausing a starved connection | no help, and a sender recovered too slowly |
| Round a step to the nearest stream | worse |
| Resume a stream only if 85% of it fits; or all of it, after it failed to fit | the first made a sender recover too slowly, and the second did not help |
| **A smaller step when the thread is only nearly behind** | all the tests pass |

Each test has one seed, and one stream more or less decides it. So the last row is weak evidence. The tests should judge the mean of several seeds.

## What is left
This list is from before the fixes of [D1](../bugs/open/D1-deferred-connection-never-catches-up.md) to D8, [O5](../bugs/open/O5-hostile-cranes-take-a-thread.md) and [O9](../bugs/open/O9-overloaded-receiver-loses-commands.md).
- All streams miss messages for the first few tenths of a second of an overload.
- A thread's last stream is never paused, and a single stream that is too much for it can get nothing through.
- A flood of refused packets switches the pausing off.
- Peers that claim high priority, and fill a thread merely by being read, still get their neighbours paused first. Taking priority away from a large stream would mend that, and would break it for an honest one.
- A paused stream's target rate does not fall.

## What does not fill a thread

Beside 1,000 dead cranes, the thread fell behind while they were being found dead. It then paused the one live stream, which had the highest rate: 25 to 41% of its messages were lost, and none with pausing off.
So a connection whose peer is not heard is not counted. And a thread with under 4,000 packets a second is never taken to be full. That figure is a guess, and was not tuned.

## A cut must pause nothing

When the fibre is cut, the receiver decodes what the dense repairs hold, and its wait rises to 36 ms for two intervals. That paused 9 of 15 streams on a thread with room for 19.
The test had missed it, because a new connection used to send whole copies at the time of its cut. The wait must now grow for three intervals above 3 ms.
A stream that was paused just after its start also kept a sixth of its true rate, so resuming it overloaded the thread again.
