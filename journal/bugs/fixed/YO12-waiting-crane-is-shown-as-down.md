# YO12. The view says "crane down" of a crane that waits for a take

Status: fixed

Found by the outside test of the operator's tools (a model).

**How it showed.** After a crane's boot its host said "Run `hawser take`", and `status --fleet` said `crane down`.

**Cause.** The summary lacked the crane's own word that it waits.

**Fix.** A peer's status and the summary have it, and the row says `no host has taken it`.

**Cost.** The key `waits_for_take` in a status.

**Test.** `a_crane_that_waits_for_a_take_is_not_down`.
