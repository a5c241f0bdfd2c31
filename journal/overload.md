# An overloaded thread pauses streams

**The problem.** A receiver that carried 90 streams put 27% of 160 on time, and kept none whole. It dropped packets of all streams alike. Their senders took that
for bad paths, and an overloaded sender was no better. The aim at twice a thread's capacity: 85% of that capacity on time, in whole connections, high priority first,
with losses still reported in time, and recovery within a second. [The runtime](../docs/runtime.md#overload) has the rules.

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
  It is now 10 ms for 200 ms.
- **A stream's cost is not steady.** After an overload its sender sends few repairs, and more for seconds afterwards. So a receiver that had resumed streams up to 93% fell behind again, and
  paused half of the rest. It now pauses a few at 99%, before it is behind.
- **A paused stream's losses came late.** With only 50 control packets a second on a path, a burst of 20 packets lasts 400 ms. Repeating the marks every 5 ms on all paths mended that, and cost
  a tenth of the capacity. Now only the quickest path repeats them, and only if it loses packets.
- **An overload can hide in the fair queue.** Heavy connections are all deferred, so the sockets are emptied and nothing seems to wait. One starved connection must not count as a full thread, or
  a hostile crane could have its neighbours paused. It counts if over a quarter are starved, and at least three.
- **Shedding by size dropped control frames**, since they rode in data packets. It now goes by the kind of record, in the fair queue too.
- **A slow host left too small a figure for the capacity**, and a peer could inflate it with false losses. [The review](review-of-0.2.md) has both.

## What is left
- With the fibre cut, the overloaded sender above reported 29 losses late, of about 700,000.
- All streams miss messages for the first half second or so.
- A thread's last stream is never paused, and a single stream that is too much for it can get nothing through.
- A flood of refused packets switches the pausing off. A peer can claim high priority for all its streams.
- A paused stream's target rate does not fall.
