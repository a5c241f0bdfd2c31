# UP2. A stream can exceed its budget

Status: open

**Found by** CI.

**How it shows.** With `budget = 1.5`, a stream sent 3,950 symbols for its first 2,565 messages, which is 1.54. That was one run on a busy machine, and over ten others held.

**Cause.** Not traced.

**Fix.** No time.

**Test.** `a_stream_that_needs_more_repairs_than_its_budget_allows_keeps_within_that`, unchanged. Timing decides it, so it is played only with `--ignored`. P160 thus has no test on real processes in CI.
