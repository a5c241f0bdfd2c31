# XS7. Cranes that return together stop those that run

Status: fixed in part

Found by the outside test at the system's limits (a model), on real processes.

**How it showed.** Eight running cranes missed 73 to 82% for 2 s when 1,269 restarted.

**Cause.** Handshakes were done as they were read, and their time did not count against a turn. So turns and the sockets' queues grew to seconds.

**Fix.** In a rush, handshakes and the first packets of new sessions wait in a queue of their own (`newcomers.rs`), and get the time that the others leave, as missing peers do. One that a take or a release waits for does not.
[The decision](../../decisions/whole-connections.md) has the runs.

**Cost.** Up to 32 records of memory for each connection. On a thread with no spare time, the returning cranes get an eighth of it.

**Test.** `cranes_that_return_together_cost_those_that_run_no_message`. With nothing held back, it lost 112 messages.

**Left.** On real processes they now miss up to 4% in those 2 s, in one direction, where the promise is 0.1%. That was not traced. Turns still read each newcomer's datagrams, and authenticate them, before those of the running cranes behind them.

[Its script](../../../tests/open-bugs/scale/xs7-cranes-that-return-stop-those-that-run.py) held in four runs of four with its first limit of 5%. It now has the promise's limit, and is expected to fail.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| A thousand cranes return together to a thread that is over half full | Those that run can miss a few percent for a second | Use more `threads` |
