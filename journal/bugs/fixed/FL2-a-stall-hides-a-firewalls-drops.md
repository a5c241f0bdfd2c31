# FL2. On a crowded core, what a firewall dropped got no number

Status: fixed

Found by repeating the tests on crowded cores.

**How it showed.** `what_a_firewall_drops_before_a_socket_of_this_host_is_named_with_an_alarm` failed in up to 9 runs of 120. Some dropped messages counted as `passed_on`, and were not named.

**Cause.** The thread often waited 5 to 20 ms for its core between the two readings around a send. Such samples raised the [chance](../../decisions/gateway-evidence.md#what-was-tried) that others' drops explain all of them, so the proof took longer than a round waits.

**Fix.** The brief samples are also judged by themselves. A first try only kept a way blocked once it was found so, and 8 runs of 200 still failed.

**Tests.** `a_blocked_way_is_found_as_soon_by_a_thread_that_often_waits_for_its_core`.

**Since then** the inference from the host's counters [has been deleted](../../decisions/gateway-evidence.md), with its tests. These messages count as `passed_on`: `what_a_firewall_drops_before_a_socket_of_this_host_is_only_passed_on`.
