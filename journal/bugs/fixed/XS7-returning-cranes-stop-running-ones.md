# XS7. Cranes that return together stop those that run

Status: fixed

Found by the outside test at the system's limits (a model), on real processes.

**How it showed.** Eight running cranes missed 73 to 82% for 2 s when 1,269 restarted.

**Cause.** Handshakes were done as they were read, and their time did not count against a turn. So turns and the sockets' queues grew to seconds.

**Fix.** In a rush, handshakes and the first packets of new sessions wait in a queue of their own (`newcomers.rs`), and get the time that the others leave, as missing peers do. One that a take or a release waits for does not.
[The decision](../../decisions/whole-connections.md) has the runs.

**Cost.** Up to 32 records of memory for each connection. On a thread with no spare time, the returning cranes get an eighth of it.

**Test.** `cranes_that_return_together_cost_those_that_run_no_message`. With nothing held back, it lost 112 messages.
