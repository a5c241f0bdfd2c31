# Cold starts, sick machines, spares and memory

These are the reproductions of issue 43, with a release build of ff8576e5's code. Their only change is a `take` after the cranes' first start. Every message was checked, and no run had a wrong answer.
Each ran once. *Busy* cores were shared with builds and tests, and the rig itself stalled for up to 176 ms there. What failed on those ran once more on cores of its own, and both results are here.

| case | on busy cores | on cores of its own |
| --- | --- | --- |
| `cold_start.py 4000 5s`, on five cores: all start together | up in 7.7 s | 5.5 s |
| the same: all relays are gone for 2 s | **fails:** still 4.7 cores busy after 5 s | passes; see below |
| `centre_dies.py planned-1500` | taken in 1.9 s, none fails, out for 0.21 s | |
| `centre-1500-takeover`, on five cores | not valid: the `take` was missing | all move. The 8 busy cranes are out for 0.9 s. Idle ones need up to 6.0 s with their `keep_alive` of 5 s, which the script counts as a fault |
| `hot_group.py together` | | none of 868,416 missed; threads at 0.42, 0.27, 0.26 and 0.25. One relay of each pool carries all |
| `relays.py pool-restarts` | **fails:** 3.3% missed | none missed |
| `only-pool-restarts` | back 0.23 s after the relays | |
| `half-of-32-die` | 0.33 s | |
| the five `grey-` cases | all cranes leave, but it is not timed. `relay_sick` comes for 30 ms and for 40% of loss, and not for 45 ms or for stalls | |
| `add-2-to-8` | **fails:** 11% missed | none missed |
| `add-1-to-32` | passes | |
| `needless_takeover.py all-restart come-back-one-by-one` | none taken over | |
| `six-of-eight-die` | **fails:** 7 of 60 went to the spare together, 3.5 s after the relays' return | none |
| `upgrades.py limping-centre` | out for 1.9 s, of 2 | |
| `add-a-spare`, `remove-a-spare` | **fail:** 0.14% missed; no new epoch | none missed |

Those seven takeovers were not traced. A centre that lacks its core does miss its deadlines, and is then meant to be replaced.

With a `keep_alive` of 5 s no link goes down in an outage of 2 s, so that step of `cold_start.py` times nothing. A further run counted the relays' connections.
Of 24,000, they had 20,375 after 1.5 s, 23,686 after 4 s, 23,962 after 6 s, and 23,999 from 12 to 18 s. The last one was not traced.

## Memory

**A relay does not leak.** `soak.py` ran for 12 minutes at c538f867, with every allocation of two relays recorded. The least live heap of each minute was 2,945 to 2,946 KiB from the third to the tenth minute in one,
and 2,939 to 2,940 in the other, in about 1,475 blocks. Their resident memory still rose by up to 0.2 MiB in that time. We take that for pages of the allocator and of existing buffers that are touched for the first time.
In a separate soak of an hour with 1,629 faults, relays went from 4.0 to 4.5 MiB after 15 minutes to 4.3 to 4.7. Its centre had 13.2, 13.4, 13.5 and 14.8 MiB after each quarter; that last step was not traced.

**Nor do moves.** Two library endpoints with three threads each, and two relays, ran in one process. Each end moved all its 12 connections without pause, while messages flowed.

| moves | 2,322 | 7,029 | 11,721 | 23,577 | 35,462 | 47,347 |
| --- | --- | --- | --- | --- | --- | --- |
| resident MiB | 32.7 | 39.3 | 40.7 | 41.2 | 41.5 | 41.6 |

The last 12,000 moves added 8 bytes each, and ever less. That fits buffers which each thread grows until it has once had all the connections. Streams with rings or gateways were not in this run.
