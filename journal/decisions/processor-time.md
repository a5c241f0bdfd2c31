# Processor time in the simulator

**The problem.** The protocol took no time in the simulator, and each end had a process to itself. So the code that shares a thread
never ran there. Its worst bug, a livelock of the fair queue, needed a nearly full thread, and no test had one.

## The design
A scenario can put several connections on one thread, and give each kind of work a cost ([the keys](../../scenarios/README.md#processor-time)).
The thread drives the same `Endpoint` as a worker of the services.

| option | why not, or why |
| --- | --- |
| Charge the real processor time of each call | A seed would no longer give one run |
| Move the clock on at each reading | The cost would follow the number of readings, and not the work |
| Run a whole turn at one instant, and sleep for its cost | A long turn would not see what arrives during it, and would send everything at its start |
| **Run each read, feed and serve at one instant, on a clock that runs ahead by its cost** | The endpoint's slices and limits see time pass. A datagram leaves when its cost is paid |

The first three were rejected on paper. The endpoint needed one new call, `Driver::count_step`, which does nothing on a real host.

## It catches the livelock
`tests/reported/busy-sender-stops-reading.toml` has 46 cranes on one sender's thread, which is about 80% busy. That is the number at which the
bug showed on real processes. The default costs were set from the measured cost of a message, before this run. We put the bug back in
`endpoint/turn.rs`. The figures are % missed on seeds 21 to 23, and the limit is 0.1.

| endpoint | 21 | 22 | 23 |
| --- | --- | --- | --- |
| as it is | 0.011 | 0.002 | 0.003 |
| a deferred connection's timer sets `needs_serving`, and a turn gives one slice | 0.99 | 3.8 | 2.9 |
| the same, and whoever fills the outbox is charged for sending it, as in e54722b | 6.8 | 2.2 | 1.3 |

On real processes e54722b missed 10.4% in the median of 11 runs. A receiver's thread shows the bug only when it is 95% busy (0.16% against 0.016%).

## What it does not show
The costs are constants, so there is no cache and no gain from batching. Relays take no time. The loop that reads the sockets is
written twice, in `world/thread.rs` and in the worker.
