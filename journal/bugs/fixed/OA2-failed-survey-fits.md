# OA2. A survey that a blackout ended is judged to fit

Status: fixed

Found by the outside test of the operator's tools (a model).

**How it showed.** After a blackout of 65 s, the 14 s that were kept were judged FITS.

**Cause.** The recording did not say why it ended.

**Fix.** It stores the `failure`. `judge` prints the figures, names the failure, and says DOES NOT FIT.

**Cost.** A survey whose listener restarted cannot fit either: the prober gets the same answer from a listener that gave up in a blackout.

**Test.** `a_survey_that_a_blackout_has_ended_does_not_fit`.
