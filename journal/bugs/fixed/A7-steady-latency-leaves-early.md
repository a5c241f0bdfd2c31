# A7. A long deadline shortened a steady latency

Status: fixed

Found by the outside test of the core (a model).

**How it showed.** With a steady latency of 50 ms and a deadline of 60 s, every message left at about 26 ms.

**Cause.** The release was counted back from `valid_until`, which allows for the drift of two deadlines.

**Fix.** It is counted from the earliest time of the send. A message still keeps its guard before `valid_until`.

**Cost.** None is known.

**Test.** `a_long_deadline_does_not_shorten_a_steady_latency`. It failed before the fix.
