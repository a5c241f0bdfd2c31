# Z17. Memory may grow without end

Status: fixed

**Found by** a review of the manual, the tests and the journal (a model).

**How it showed.** In a soak of 3,700 s at d816df5f, each relay grew steadily from 6.1 to about 11.5 MiB. A centre grew by 1.6 MiB after its first six minutes. An idle relay grew as fast as a busy one.

**Cause.** Each call to a worker made a channel of `std`, which is aligned to cache lines. heaptrack showed no leak, and only the heaps of the two threads that make such calls grew. So it is fragmentation in glibc 2.36.

**Fix.** The answers go through the crate `oneshot`. In 104 s an idle relay grew by 484 KiB before, and by 24 KiB with it. From the seventh minute to the fifteenth it did not grow at all.

**What failed.** A test of 20,000 calls in a loop passed without the fix, since it takes other allocations between them.

**Cost.** One small dependency.

**Test.** `an_idle_relay_does_not_keep_growing`. The same measurement by hand had a rise in all 13 steps of the old program.

**The rest.** In [the second soak](../../runs/soak-of-an-hour.md), the radios' relays still grew by 2.6 to 4.3 MiB. That was [ST2](ST2-a-relay-grows-with-each-cookie-reply.md). A centre grew by 1.4 MiB after its first six minutes, and an endpoint with no peer by 80 KiB in 14 minutes. ST2's fix covers every service, but no soak has been run with it.
