# The sender chooses, writes and counts in runs

**The problem.** A sender took 8 to 9 µs for a message of `250-cranes-trunked`, and 12 in `250-cranes-both-ways`. Each record
went through the whole chain from its lane to its trunk, had an entry of its own in the path's account, and a destination of its
own on the way to the socket. A prototype with raw pointers and AVX-512 had reached 0.82 by four such changes.

**The method.** 24 cranes with rings on one thread, the fibre cut after a third of the run, on a busy Xeon virtual machine. Only
the sender's program differs. Its time is divided by that of the relays and the receiver in the same run, which repeats to about 1%.

## What changed

| change | |
| --- | --- |
| A run is chosen first, and then written | The hop, its MTU and the keys are looked up once. The next records' symbols are fetched |
| The account of sent packets is by runs | A packet has four bytes for 24. A report walks the runs in flight, and not twice through their packets |
| A trunk's datagrams go to the socket together | One `Transmit` has them all, so its flow, its name and its route's refusals are looked up once |
| A frame wakes its connection once | Its first message also begins to fetch the lanes and the paths |

**Records are written at the end of their run, and not of the turn.** The prototype left the bytes to the turn's end, and so had to
point into windows that a later visit could overwrite. That buys a small send buffer that stays in the cache. Here the same was tried
by sending earlier, and lost.
