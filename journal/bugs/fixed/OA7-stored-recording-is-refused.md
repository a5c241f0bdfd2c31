# OA7. `judge` refuses a recording of c538f867

Status: fixed

Found by the outside test of the operator's tools (a model).

**How it showed.** It said "unknown field `watched_seconds`".

**Cause.** The field was removed, and unknown fields are refused.

**Fix.** The field is optional, and the stalls are counted over it. The page says that such a recording lacks the time of its bursts.

**Cost.** None.

**Test.** `a_stored_survey_is_judged_with_its_stalls_over_the_time_that_they_were_watched`, on a recording that c538f867 made.
