# FD4. Behind a NAT rule or a firewall, lost messages count as `received`

Status: fixed

Found by the outside test of the field (a model).

**How it showed.** A container came back with another address, and the old NAT entry stayed. 1,000 of 1,000 messages were lost, none was named, and all were `received`. So it was behind a rule that dropped the port, and with no alarm.

**Cause.** The gateway took the socket that it saw for the one that got the datagram. A container engine holds the host's port with an idle one.

**Fix.** A message is confirmed only [on evidence](../../decisions/gateway-evidence.md).

**Tests.** `what_a_nat_rule_takes_past_the_socket_that_is_seen_is_not_counted_as_received` failed before the fix. What a firewall drops is now [only `passed_on`](../../decisions/gateway-evidence.md).

**Since then** the inference from the host's counters [has been deleted](../../decisions/gateway-evidence.md), with its tests. These messages count as `passed_on`: `what_a_firewall_drops_before_a_socket_of_this_host_is_only_passed_on`.
