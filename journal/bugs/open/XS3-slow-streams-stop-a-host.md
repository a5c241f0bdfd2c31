# XS3. Too many slow streams stop a host, and its standby is late

Status: fixed in part

Found by the outside test at the system's limits (a model), on real processes.

**How it showed.** At three times its capacity it delivered nothing for as long as the load lasted, and the standby had at most 62% after 12 s.

**Cause.** A slow stream's cost is its connection's ticks, which no pause stops. And the host did not count late input as lost time.

**Fix.** [The thread puts whole connections aside,](../../decisions/whole-connections.md) and tells their cranes that time as lost. It then keeps 0.7 of its capacity or more whole, and the standby has the rest within 2 s.

**Cost.** One flag on the wire. A connection that is aside reports its losses up to 500 ms later, after a `link_down`.

**Tests.** `at_three_times_its_capacity_in_slow_streams_a_thread_keeps_most_of_that_whole`, which had no whole crane before, and `consoles/aside.rs`.

**Left.** If all the load comes at once, the peers answer the first 200 ms of lateness with several times as many packets. That backlog costs every crane 1 to 2 s, and more from about six times the capacity.
Cranes that were aside can need 2 s to come back. A thread that its peers' keep-alives alone nearly fill still delivers next to nothing. To try: bound the time for which a turn reads control packets, since one such turn of 300 ms delays the first step.

[Its script](../../../tests/open-bugs/scale/xs3-slow-streams-stop-a-host-and-no-standby-helps.py) is expected to fail. It offered six and eight times the capacity, on six cores that its own cranes overloaded.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| Slow streams jump to several times what a thread carries | All its cranes lose a second or two, before it keeps some whole | Use more `threads`, and a standby |
