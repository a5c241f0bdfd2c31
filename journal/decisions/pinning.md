# Workers are not pinned to cores

**The problem.** At 250 cranes a message costs 31 µs over all roles, and the roofline is 7.4. A profile of the idle machine had no function over 0.7 µs, and most samples were on the first read of a structure.
So we tried what could keep memory in the cache. **Pinning saves 9 to 12% of the time, but mostly misses more. Nothing else gained over 3%. None of it is kept.**

All runs are `250-cranes-trunked` with rings for 6 s, with the cut after 3 s, on 32 cores of an EPYC virtual machine, by turns and on fresh seeds. Each row has six runs unless it says otherwise.

| each by itself | median µs | missed, % |
| --- | --- | --- |
| fc9a5e13 | 31.1 | 0.73, 0.34, 0.55, 0.14, 0.09, 0.34 |
| each worker pinned to a core of its own from its start | 27.0 | 1.31, 0.03, 0.06, 0.19, 0.03, 0.59 |
| turns of 3 ms, which add 4 ms to the median delay | 27.5 | 0.59 to 0.78 |
| huge pages for the heap, which take 37% more memory | 30.4 | 3.82, 0.55, 0.08, 0.05, 0.19, 0.12 |
| no moves between threads | 31.0 | 0.07 to 1.01 |
| `SCHED_BATCH` | 31.0 | 0.05 to 0.99 |
| one codegen unit (three runs, against three) | 31.1, against 31.0 | |

The lab has about 55 busy threads on 32 cores. A worker that wakes often finds its core taken, and moves. There is no useful L3, so it then has nothing in the cache.
**A host with a core for each worker should have the 12% already.** That was not measured, and a4f87b33 was not pinned, so it is no gain over that build.

## Pinning by itself

A default cannot know which cores are free. So in 2806a007 a thread of the service reads each worker's `schedstat` every 20 ms. It pins a busy one to its present core, which it claims by an abstract socket, and frees it when that core is crowded.
6e5b8e6b has the other thresholds. In ad42c7c2 a worker is pinned only while it sleeps between two turns.

| | median µs | missed, % |
| --- | --- | --- |
| never pinned | 31.7 | 0.64, 0.16, 0.87, 0.12, 0.76, 0.26 |
| pinned below 30% of waiting, and freed above 60% | 28.7 | 0.81, 1.90, 2.24, 0.05, 1.00, 1.12 |
| the same, with 24 MB of each thread's heap faulted in at the start | 28.7 | 0.37, 0.34, 1.64, 0.23, 0.48, 0.14 |
| pinned, and never freed for waiting | 29.0 | 1.06, 0.12, 0.15, 0.65, 1.62, 0.05 |
| 128 cranes beside 24 programs that compute in bursts: free; pinned below 7.5% and freed above 30% (three runs) | | 0.026, 0.032, 0.024; 0.035, 0.039, 0.054 |
| 80 cranes on ten cores of a busy machine: free; pinned only while asleep (two runs) | 30.1, 27.3; 27.2, 27.1 | 0.07, 0.49; 3.3, 9.2 |

The spread is wide, and no single row proves harm. But all three set-ups lean the same way, and the cause is plain: a pinned worker waits behind another thread while some core is idle.
Misses are the first number, so it was removed. An operator who can set cores aside has `CPUAffinity=`.

## Less traffic through the cache

13f77fc9 has these. The host was slower that hour and the runs were saturated, so they show only that no gain is large. The plain build's median was 33.4 µs.

| | median µs |
| --- | --- |
| smaller outboxes, and non-temporal stores into the receiver's window | 33.6 |
| the same, and non-temporal prefetches | 33.1 |
| copies are not compared with their symbols, which is unsafe | 33.5 |
| every turn is the longest: 0.59 runs a message in place of 0.70 | 32.7 |

## Wrong guesses

- **"The cut's misses are page faults."** Nearly all misses of a run that is not saturated fall in the second of the cut, or in the first. Memory does grow then. But with the heaps faulted in, that second still missed 4,000 to 48,000 messages.
  The machine is a tenth busier for half a second, while the fibre is still fed, and has no room for that. At 128 cranes the cut costs each crane 2 to 3 messages.
- **"`Trunks::find` scans a group's trunks."** Its 0.2 µs are one miss of the cache, on the trunk itself.
- **"The cipher's C code is badly compiled."** Its loop keeps the state in registers, and waits for its input.

Two more series were spoiled: the benchmark's host stole 4 to 45% of the time, and 12 to 90% of the messages were missed. None of their 54 runs had a breach.
