# Why `250-cranes-edge` misses more on real processes

**The problem.** It may miss 0.03%. The simulator missed 0.007%, and real processes 0.03 to 0.4%.

## The cause

The simulator had been played with no threads. These are 32 cranes for 14 s on four seeds, 3.6 million messages for each row. The costs of a thread were 0.3 µs to read, 0.6 for a packet, 0.8 to send and 1 for a message.

| threads | missed, % | median, ms |
| --- | --- | --- |
| none | 0.0066 | 27.4 |
| the sender's; the relays'; the receiver's | 0.0103; 0.0089; 0.0078 | 28.2; 27.8; 28.0 |
| all three | 0.0149 | 29.7 |
| all three, in 0.3.0 | 0.0125 | 29.4 |
| all three, and stalls of 3 ms in every 37 at the sender; the relays; the receiver | 0.015; 0.018; 0.020 | |
| all three, and stalls of 12 ms in every 470 at the relays; the receiver (two seeds) | 0.031; 0.028 | |

So the turns double the misses, and short stalls double them again. By calculation, the microwave has about 15 ms to spare. A source leaves its relay after 3 of them, and its receipt was overdue 12 ms later.
The relay's next turn then came after the symbol had expired, so that path often lost its only repair. No trace of single symbols was taken.

## What was tried

All with three threads. The air ratio is the radios' bytes for each byte of messages.

| | missed, % | air ratio |
| --- | --- | --- |
| before | 0.0149 | 1.649 |
| a last chance 18 packets before the end, in place of 12 | 0.0144 | 1.674 |
| a repair may leave 1.5 ms later | 0.0146 | 1.656 |
| receipts after 1.5 ms in place of 3; after 3 in place of 7 while all is calm | 0.0135; 0.0141 | 1.641; 1.479 |
| the sender's turns half as long | 0.0114 | 1.653 |
| the relays' turns 0.3 ms | 0.0107 | 1.607 |
| the last repair waits 1.5 ms for a receipt, beyond the round trip | 0.0120 | 1.654 |
| **it waits only for the round trip** | **0.0105** | 1.660 |

The last costs no processor time, and changes nothing with no threads. Its air ratio is 0.7% higher, and 0.2% above 0.3.0's. It did not help with stalls of 12 ms at the receiver.
**Only a relay does it.** At a sender it cost `edge/fades-uplink` 1.7% more bytes, and missed no less ("Repair at the last chance after one round trip, without the receipt's delay").

## On real processes

16 cranes on four cores of a busy machine, with 448,000 messages in a run. Each pair ran at the same time, on one seed.

| missed | | | | | | | with a shared disturbance | |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 250 | 341 | 326 | 563 | 285 | 337 | 5,586 | 5,008 |
| after | 167 | 185 | 216 | 476 | 235 | 437 | 3,179 | 5,931 |

That is a fifth fewer, and **still over 0.03%**. It was not played at full size.

Thirteen earlier pairs ran by turns. Their quiet runs missed 90 to 324 before, and 43 to 178 after. But six runs of the new rule had one second with over 1,000 misses, and none of the old. The pairs above were played to settle that, and there such seconds struck both or neither.
Two of the six were looked at. One had a stall of 7 ms at the instant of the cut.
**In the other, one stream missed 1,544 messages in its last second, and they were not losses.** So the clock's check probably named them as late, though they had come in time. That is [ED1](../bugs/fixed/ED1-a-streams-last-second-is-missed-but-not-lost.md).
