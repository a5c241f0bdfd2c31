# U5. A survey records no fade during its bursts

Status: fixed

**How it showed.** In an outside check, a blackout of 3 s was recorded as 1.5 s. Losses in the 1.5 s from each burst's start were put down to the burst.

**Fix.** The recording has all the time, and [only a burst's own queue and drops are taken out](../../decisions/survey.md#fades-in-a-burst). It is also kept when the listener restarts. The share of runs counts only the time in which they could be seen.

**Tests.** `a_fade_is_recorded_whole_also_in_a_burst_whose_own_queue_and_drops_are_not` and `a_link_that_holds_everything_back_in_a_burst_is_recorded_as_late`.
