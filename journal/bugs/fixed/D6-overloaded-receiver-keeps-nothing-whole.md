# D6. An overloaded receiver keeps no stream whole

Status: fixed

**How it showed** (at 2b92335). With half of its core, 0 of 14 streams are whole from 3 to 7 s, with 52 alarms.

**Cause.** `endpoint/overload.rs` resumes more after 175 ms, but a resumed stream's cost goes on rising for 300 to 600 ms. So the thread falls behind again, every 0.8 s.

**Fix.** Most of it was [D1](../open/D1-deferred-connection-never-catches-up.md), after which 4 to 7 streams were whole on two seeds. One seed in six still kept only one. So once a receiver has fallen behind after a resumption,
it waits 400 ms between resumptions while it is over half busy. And while streams are paused, three intervals of growth are enough, also if other programs share its core.
On seeds 1 to 6, 6 or 7 of 14 are whole, and no command is missed.

**Tests.** `a_receiver_with_half_of_its_core_keeps_some_streams_whole`, and `a_receiver_with_half_of_its_core_keeps_streams_whole_beside_commands` on four seeds.
One of those seeds failed with neither rule, and either rule alone passes them. Both are kept since each lost fewer commands on other seeds. For real processes, see [O9](../open/O9-overloaded-receiver-loses-commands.md).

**Cost.** After such a relapse, a receiver needs longer to resume all its streams.

**Tried.** Acting after two intervals of growth failed `at_twice_its_capacity_a_thread_keeps_most_of_it_in_whole_connections`.

Source files are under `crates/hawser-proto/src/`. Figures are from the simulator, unless they say otherwise.

## The attack

The slower resumption now has a test, `only_a_busy_receiver_that_has_relapsed_resumes_more_slowly`. The rule of three intervals still has none of its own.
In four more overloads in the simulator, 2 to 14 streams were whole, against 0 to 13 at 2b92335.
On real processes no gain has been shown: `overload-receiving` kept no video whole, but its cranes and relays lacked cores too. See [the record](../../runs/promise-checks.md#2027-01-05-stalls-and-overloads-at-6e9d903).
