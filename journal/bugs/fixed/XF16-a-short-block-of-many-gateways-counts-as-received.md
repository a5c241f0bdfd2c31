# XF16. With many gateways on a thread, a short block counted as `received`

Status: fixed

Found by the outside test of the field (a model).

**How it showed.** A rule dropped 120 streams for 0.3 s. About 480 of 740 dropped messages were `received`.

**Cause.** Most gateways got no sample of the host's count during the block, and no sample was taken for a good one.

**Fix.** [Only a reader says `received`](../../decisions/gateway-evidence.md). What leaves a gateway counts as `passed_on`.

**Cost.** So does a sound stream, and these drops get no number in the log.

**Test.** `what_a_firewall_drops_before_a_socket_of_this_host_is_only_passed_on`.
