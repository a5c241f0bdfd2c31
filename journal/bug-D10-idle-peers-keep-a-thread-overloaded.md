# D10. Idle peers wake together and keep a thread overloaded

Status: open

**How it showed.** `many_peers.rs` has 4,000 peers on one endpoint. After a stall of 6 s, or on a shared core, the same streams got nothing for tens of seconds.
2b92335 did that too: see [the comparison](test-isolation.md).

**In virtual time.** 200 peers have one clean direct path to one receiving thread, a `keep_alive` of 5 s and a deadline of 300 ms. Ten of them send ten messages a second, and the rest are idle.
The thread's costs are multiplied, so that they stand for more peers. All runs have one seed. The times vary with the start of the stall: at 50 times, one that began 4 s earlier cost 6 s.

| costs | with no stall | after a stall of 6 s, all ten get nothing for |
| --- | --- | --- |
| 40 times | all deliver in each second | 1 s |
| 50 times | the same | 10 s |
| 60 times | the same | 23 s |
| 70 times | the same | all 30 s that were played |
| 80 and 90 times | all stop after about 4 s, and do not come back | all 30 s |

**What is known of the cause.** The overload sustains itself: the thread can carry the traffic, but not the traffic that its own delay brings about. At 70 times, both directions have 1,200 to 3,000 datagrams a second with no stall.
After the stall they have 16,000 to 25,000, although the applications send the same. Where delivery resumes, that number falls with it.
By reading, an idle end that misses its peer becomes busy, and asks that peer to tick quickly too (`connection/search.rs` and `activity.rs`). A thread that is behind answers late, so its peers miss it again.
The datagrams were not sorted by kind, so that loop is not proved. A pause of streams cannot end it, since the idle peers have no messages to pause.

**Tried,** only to find the cause:

| change | nothing is delivered, at 50, 60 and 70 times |
| --- | --- |
| A thread sheds no stale data (`SHED_AFTER`) | 11 s, 16 s, and all 30 s |
| A search retries once a second (`RETRY_INTERVAL`) | 3 s, 25 s, and all 30 s |
| That, and it calls for only 20 ms (`CALL_FOR`) | 1 s, 18 s, and all 30 s |

So shedding is not the cause, and a slower search alone is not the fix. No fix was built.

**Lead.** Find what keeps a connection with no messages awake once its peer is heard again, but late. Control packets already carry the thread's load (`ThreadLoad`):
such a connection could go back to its keep-alive while either thread is full, at a random time. A thread that is far behind could also drop old control packets of connections with no messages, and serve the others first.
A restart must still resume within 500 ms.

**Test.** Expected to fail: `a_thread_with_thousands_of_idle_peers_recovers_from_a_long_stall`, at 60 times. It also demands that the same run with no stall keeps delivering.

**What it does not show.** It has the symptom of `many_peers.rs`, but nothing proves that the cause is the same. Its senders are processes of their own, which take no time and share no trunk.
With both ends on threads, the 200 recovered within a second at 100 times, and needed 4 s at 200 times. 4,000 simulated peers at the usual costs recovered within a second. 2b92335 was not played in virtual time.

Source files are under `crates/hawser-proto/src/`.
