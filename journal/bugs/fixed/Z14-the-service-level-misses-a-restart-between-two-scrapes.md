# Z14. The service level misses a restart between two scrapes

Status: fixed

**Found by** a review of the manual, the tests and the journal (a model).

**How it showed.** It was found by reading the rules.

**Cause.** They took a process's share of its own seconds, and a dead one counts none.

**Fix.** Where the counters have started again, the seconds are measured against the clock.

**Cost.** The time from the last scrape to the stop counts as unavailable too, since nothing is known of it. With scrapes a minute apart, the whole counts a quarter too long.

**Test.** The second case of `service-level.test.yml`.
