# XL5. A NAT rule that the trace could not see counted as `received`

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** With `tstamp_allow_data = 0`, or a rewrite in `prerouting`, 400 of 400 were `received`, and the socket got none.

**Cause.** A missing trace was taken for a clear way, and a trace shows a packet only as it leaves.

**Fix.** [Only a reader says `received`](../../decisions/gateway-evidence.md). What leaves a gateway counts as `passed_on`.

**Cost.** So does a sound stream, and these drops get no number in the log.

**Test.** `each_outcome_is_true_while_datagrams_are_dropped_diverted_and_delayed_at_random` demands that a gateway never says `received`. It does not build this very host, which the finder's script does.
