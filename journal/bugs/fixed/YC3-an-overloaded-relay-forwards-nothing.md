# YC3. An overloaded relay with few busy connections forwards nothing

Status: fixed

Found by the outside test of the core (a model), on real processes.

**How it showed.** Six cranes offered a relay over twice what it could carry. It refused nobody, and all video and commands were lost until the load fell.

**Cause.** A relay's slice was 150 µs whatever the other connections used, so equal connections were all deferred as costly. With under eight of them, their records counted as a flood, and the line stood still.
And the slices took only as long as the records that were not deferred, so a queue never drained.

**Fix.** A relay's slices grow with what the others use, as an end's do. Deferred records add to the turn's time for slices. The backlog thus stays in the socket, where the line measures it.
To count most connections as many, in place of eight, was tried first: the count went up and down within each turn, and three cases of four still looked like a flood.
Longer slices alone, with no more time for the deferred, left 70 to 85% of the commands lost on real processes.

**Cost.** A costly connection may take up to four times the others' mean use in a turn, and at most 1 ms more.

**Test.** `a_relay_that_a_few_connections_overload_keeps_all_commands_and_some_video`, which failed before. In the finder's script the relay now refuses, and 10 to 20% of the commands miss, for all before.
Most video still misses there: that relay waits 40 ms for its core, which makes packets stale. That is [ST4](../open/ST4-an-overloaded-relay-keeps-few-whole.md).

**What is left.** One to seven busy connections among many more quiet ones still count as costly. They lose their streams, and the quiet ones stay whole.
