# XF7. What a transparent proxy took counted as `received`

Status: fixed

Found by the outside test of the field (a model).

**How it showed.** Behind a `tproxy` rule the application got 0 of 250, and all were `received`.

**Cause.** That rule acts after the trace, changes no header and drops nothing.

**Fix.** [Only a reader says `received`](../../decisions/gateway-evidence.md). What leaves a gateway counts as `passed_on`.

**Cost.** So does a sound stream, and these drops get no number in the log.

**Test.** `each_outcome_is_true_while_datagrams_are_dropped_diverted_and_delayed_at_random` demands that a gateway never says `received`. It does not build this very host, which the finder's script does.
