# A service moves its heap onto huge pages

**The problem.** A worker [wakes with a cold TLB](a-receivers-cold-state.md#the-problem). In a virtual machine a walk of the page tables takes about 50 ns if those are in the cache, and a few hundred if not.

| option | the centre's time | memory of a centre with 24 cranes |
| --- | --- | --- |
| `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`, before any footprints | 0.95 | 58 MiB in place of 37, since each thread's heap gets one at once |
| `MADV_HUGEPAGE` on a worker's own heap | not built | A worker's page fault could wait while the kernel compacts memory |
| **`MADV_COLLAPSE` by a thread of its own, for each 2 MiB that is three quarters full** | 0.967, 0.979, 0.965 | 34.0 MiB in place of 33.5 |

The last row is from two labs at once on the same cores, of which one had `PR_SET_THP_DISABLE`. The senders took 0.975 to 0.985, and the relays 0.990 to 1.002.
**We first claimed 5 to 8%,** from the first row. But footprints overlap the same misses, so the two gains do not add up.

**What it costs.** A range is moved once. That took 6 to 10 ms of the other thread's time, and stopped a thread that used the range for 1 to 2.6 ms. A full worker has about five such ranges, and they fill in its first seconds.
The move takes the process's lock on its mappings, so on a starved machine that stop can be longer.

It needs Linux 6.1, and does nothing if the host has `transparent_hugepage=never`. The library leaves its program's memory alone.
