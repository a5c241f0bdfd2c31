# YC4. An overloaded receiver with one busy peer pauses nothing for seconds

Status: fixed in part

Found by the outside test of the core (a model), on real processes.

**How it shows.** One crane sends four times what its centre can take. In about half of such spells, every camera and most of a stream of high priority are lost for over 2 s.

**Causes,** from traces. The thread had its core once in 50 ms. The line took that for a slow spell, for up to 2 s. And it counted what was shed as late as done, since a stall excused the wait.
A deferred connection's own overflow also counted as junk, which the finder saw in one window of ten.

**Fix, in part.** After 600 ms behind, the share of a core that it gets is the usual one. Late input counts as not done, and that overflow as load.
In 24 spells the first pause came after 0.5 to 2.6 s. In 12 spells without the first two rules it came after 0.7 to 3.0 s, or never. The promise is 300 ms. [The decision](../../decisions/whole-connections.md) has what else was tried.

**Tests.** `a_receiver_that_has_lost_most_of_its_core_for_good_stops_waiting_for_it` (1.2 s, and 1.7 s before), and `input_that_is_shed_as_late_is_not_done_although_a_stall_excuses_its_wait`. The rule for the overflow has none.

[Its script](../../../tests/open-bugs/streams/yc4-a-receiver-with-one-busy-peer-pauses-nothing.py) is expected to fail.
