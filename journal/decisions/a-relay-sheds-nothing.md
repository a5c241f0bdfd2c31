# An overloaded relay refuses, and sheds nothing

This replaces the rules of [relay-overload.md](relay-overload.md) and of [one-line.md](one-line.md#the-relay).

## The problem

On real processes an overloaded relay kept 1 to 4 streams whole where 20 fit (ST4). In virtual time it kept 0.9 of its capacity. A trace of the real one showed five causes.

1. **A shed packet costs 40 to 60% of a forwarded one.** So an excess of a tenth shed four fifths of the connections for 50 ms, and each of those had lost over 1%.
2. **Senders took the queue for congestion** from 5 ms on, and held their frames back. The flag *dropped* came only with drops, gave back only the capacity, and lapsed after 3 s of overload.
3. **A step cut the share of all the load,** of which the urgent streams had up to a third. A step of 0.4 left a tenth of the video.
4. A long batch on a slow core passed for a stall, and was excused twice over.
5. One batch of 32 commands was read for each batch of video, which can have 2,000 datagrams. So the urgent socket fell behind too.

## The design

The relay follows [the shared line](measured-room.md), with the least slack that a line takes. Its only answer is to refuse.

- There are two shares: the connections that are carried whole, and those whose urgent streams are. The second falls only when the first is zero. A step scales the video, whose part of the records it counts.
- The flag *dropped* is set while a queue stands, unless the thread has only one connection. A sender then keeps its sources' rate, and holds back only repairs until the queue has gone. The 3 s count from the start of each spell of queues.
- It takes no step while its queue drains, a batch is taken in parts of 128 KiB, and the urgent socket gets as many bytes as the other.

Gone are the shedding by rank, the measured urgent part, an allowance for whole connections, the count of slow batches, two rules about stalls and a limit of load. Flows now outlast a batch in an overload.

## Measured

A real-time program on the relay's core gave no usable figures: beside other work, the same relay carried 14 cranes in one run and failed with 10 in the next.
So a preloaded library made each `recvmmsg` and `sendmmsg` spin for about 14 times its usual cost, changed at random by up to a quarter every 30 to 180 ms.
The relay had the only path, of consoles with 50 commands a second each way. It carried 11 to 12. Streams count as whole with under 1% missed, from about 0.5 s on, for 3.5 to 4.5 s.

| whole streams in each run | 14 or 15 cranes | 24 cranes |
| --- | --- | --- |
| 73dcd05f | 2 | 0 |
| a controller of its own, with no shedding ("Keep the trial of a relay's own controller") | 8 | 8, 8 |
| the same, while its long batches passed for stalls | 0 | 1, 0 |
| the same, growing only by the worst recent load | 8 | 7, 5 |
| the shared line, shedding from 10 ms on | 8, 8, 1, 4, 5, 9, 7 | 5, 8, 6, 8, 0 |
| the same with no shedding | 12, 10, 8 | 8 |
| and told that only stale records are shed | 9 | 4, 2, 7 |
| no shedding, but whole batches | 9, 8, 9 | 3, 2, 0, 5, 3, 4 |
| **no shedding, and batches in parts** | | **9, 9, 9, 7** |

Commands missed nothing in the last row, and 0.4% in the first. The rows are from drafts, and differ in small ways besides.
In virtual time, twice the capacity keeps 0.93 of it whole from the third second, and a stall of 100 ms costs 76 to 86 ms in place of 87 to 94.

## What failed

- **To tell the line the truth about shedding.** It takes a wait of over 10 ms for shed load, and so steps far. That is right at the start, when stale records pin the wait and hide the excess.
- **A constant for what refused connections still cost.** An eighth returned too slowly. A quarter made a relay with no commands swing between 2% and 85% for good.
- **To leave the senders' repairs alone in the relay's queue.** The relay then carried about a fifth fewer, in noisy runs.
- **To leave the repair limit low afterwards** let a loss of 0.01% through. **To forget the whole congestion** brought all repairs back at once, and with them the overload. Only the limit is now forgotten. These three were judged by the same eight seeds.
- **To excuse a lone connection's queue.** The relay of `Z7-slow-relay-seed-221` has nobody else to refuse, and its sender sent 70% more. Now it is -8 to +7% on three sets of seeds.
- **To excuse only a queue under 0.45 of the slack** passed that file on its own seeds. But fresh ones sent a fifth more, and a relay's return failed on two seeds of eight.

## What is left

- A refused crane with commands costs about 0.35 of a running one, since each command is a send. So with 100 commands a second, twice the load leaves room for little video.
- With exactly one other path, a sender does not believe the flag.
- Groups still go to a relay's threads by their number, and to relays by their names (Z30). To place them by rate when they first call was not built: half of a relay's groups
  only stand by, and it learns which only later. So it needs moves between threads.
