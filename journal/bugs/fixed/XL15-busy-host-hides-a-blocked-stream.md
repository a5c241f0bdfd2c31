# XL15. On a busy host, a blocked stream counted as `received`

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** A firewall dropped all 60 commands of a slow stream, and 47 to 60 were `received`.

**Cause.** Packets on other cores raised the baseline of the host's count, and a round's one drop hid in that margin.

**Fix.** [Only a reader says `received`](../../decisions/gateway-evidence.md). What leaves a gateway counts as `passed_on`.

**Cost.** So does a sound stream, and these drops get no number in the log.

**Test.** `what_a_firewall_drops_before_a_socket_of_this_host_is_only_passed_on`.
