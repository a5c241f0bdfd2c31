# UP2. A stream can exceed its budget

Status: a limit

**Found by** CI.

**How it shows.** With `budget = 1.5`, a stream sent 3,950 symbols for its first 2,565 messages, which is 1.54. That was one run on a busy machine, and over ten others held.

**Cause.** It is the design. While a path is suspect, the allocation ignores the budget until the debt is 0.4 s of the stream (`OVERDRAWN_SECONDS`), since a cut would otherwise lose messages that one short excess saves. That is 200 symbols in the test, and CI saw 103.
A path that starts to carry a whole copy also catches up without asking the budget. In a review's simulations, stalls of the receiver gave 1.56 to 1.61 symbols a message in 5 s, against 1.37 to 1.48 with none. With a stall every 0.5 s, the bytes stayed up to 14% over for a minute.

**What was wrong** was the manual, which said 3%, and the test, which allowed no debt. No budget is set by default.

**Test.** `a_stream_that_needs_more_repairs_than_its_budget_allows_exceeds_it_only_by_its_debt` replaces it, with the same load.

[The manual](../../../docs/limits.md#what-no-transport-can-do) lists it, and [has the bound](../../../docs/performance.md#what-a-byte-buys).
