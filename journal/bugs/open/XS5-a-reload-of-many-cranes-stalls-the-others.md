# XS5. A reload of many cranes stalls the others, and gives cranes to the standby

Status: fixed in part

Found by the outside test of limits (a model), on real processes. It costs time, and no wrong answer.

**How it showed.** A host of 1,000 cranes on half a core reloaded 500. The others had no command for 0.85 s, and the standby got about 300.

**Cause.** A reload closed all of a worker's peers in one call, and started them one by one. Each change also wakes its connection for seconds, and a thousand of those overload a thread.

**Fix.** A worker closes and removes peers in slices of 3 ms, and all workers do so side by side. A reload of over 16 peers changes them in batches (`paced_reload.rs`), each once every worker has been idle for 30% of a look.
Removed desks, dropped keys, and peers that need each other's ports or ids do not wait. A drain goes on for as long as cranes leave, where it failed after 30 s.

**Measured** in test builds on four cores of a busy machine, with one for the host. The script's others now have a gap of 0.04 s, and no crane moves, in two runs. The table has one run with 1,333 cranes, which take 0.3 of the host's core when idle.

| | took | the longest gap of 8 other cranes | to the standby |
| --- | --- | --- | --- |
| nothing | | 19 ms | 0 |
| a reload of all deadlines | 6.7 s | 18 ms | 0 |
| a reload of all rates | 9.2 s | 37 ms | 0 |
| a release | 2.8 s | 59 ms | 0 |
| a take | 9.1 s | 35 ms | 0 |
| a drain | 17.8 s | | all |

**What failed.** Batches only for new connections: a reload of all deadlines then had a gap of 0.46 to 0.8 s, and up to 17 cranes moved. A look of 20 ms let the host's core run at 90 to 100%.
With other programs on the same cores, later runs had gaps of seconds and up to 441 cranes moved, and one reload took 76 s. Those were not traced further.

**Cost.** Such a reload takes about twice as long, and at least 60 ms for each 16 peers. A removed crane stays connected until its batch.

**What is left.** The aim is 20 ms, also on half a core, and a release and new connections miss it. A change of all lists of consoles, or of all keys, is not paced.
A release of 1,333 on half a core moved no crane and stopped all 12 desks, in one run. But 1,151 were not confirmed in time, and the take after it failed, which was not traced.
SIGTERM took 0.5 to 1.0 s with 1,333 cranes on one core, and 1.4 to 1.7 s on a slowed one. 4,000 cranes did not start on these four cores, so neither their stop nor their drain was played.

**Tests.** `many_peers_that_reconnect_do_so_a_few_at_a_time`, `a_change_waits_unless_it_drops_a_key…`, `workers_act_on_many_items_side_by_side…` and `by_default_it_waits_for_as_long_as_cranes_leave`, which all came with the fix.
[Its script](../../../tests/open-bugs/scale/xs5-a-reload-of-many-cranes-stalls-the-others.py) now asks for the aim, and is expected to fail.
