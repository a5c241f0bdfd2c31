# OA9. The largest keyframe that fits does not fit

Status: fixed

Found by the outside test of the operator's tools (a model).

**How it showed.** The keyframe that was named missed 2% on the same recording.

**Cause.** The search played only the first minute.

**Fix.** It plays all of it, in whole kilobytes.

**Cost.** For a survey of ten minutes, about three times as much is simulated.

**Test.** `the_largest_keyframe_fits_a_link_that_slows_down_late_in_the_survey`.
