# XU7. A planned take raises a critical alert

Status: fixed

Found by the outside test of a shift (a model), on real processes.

**How it showed.** After a planned take the former host counted about 60 ms as down, with nothing lost, and raised `HawserDeadlineMissed`.

**Cause.** A crane falls silent a moment before its former console hears of the take.

**Fix.** A silence of under a round trip and 300 ms that ends in standing by is a hand-over.

**Cost.** None.

**Test.** `a_crane_that_falls_silent_just_before_its_console_hears_of_a_take_has_no_outage`.
