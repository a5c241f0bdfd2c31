# XF6. Fragments on a bridge hid a firewall's drops

Status: fixed

Found by the outside test of the field (a model).

**How it showed.** All 250 messages were dropped, and counted as `received`.

**Cause.** Bridged fragments lowered the host's count, and a count that had not grown was taken for proof.

**Fix.** [Only a reader says `received`](../../decisions/gateway-evidence.md). What leaves a gateway counts as `passed_on`.

**Cost.** So does a sound stream, and these drops get no number in the log.

**Test.** `what_a_firewall_drops_before_a_socket_of_this_host_is_only_passed_on`.
