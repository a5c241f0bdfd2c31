# Q17. Store holds under 2000 gaps

Status: fixed

**Found by** the outside test of monitoring (a model).

**How it showed.** With eight paths the store held 1,443 gaps of the promised 2,000.

**Cause.** The size of a file assumed three paths.

**Fix.** A record is at most a 2,001st of a file. The steps of a longer one are merged.

**Cost.** Coarser charts with many paths.

**Test.** `it_holds_the_last_2000_long_gaps_with_any_number_of_paths`. The format is the same: see `the_incidents_that_a_release_has_stored_are_listed_and_drawn`.
