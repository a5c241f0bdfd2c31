# M3. Restart and outage blame a rival

Status: fixed

Found by the outside test of a whole port's record (a model).

**How it showed.** A centre that was cut off just after a quick restart raised `peer_taken`.

**Cause.** One refusal, for its own dead predecessor, counted for 50 ticks and 500 ms more.

**Fix.** The alarm needs refusals that are a second apart. For that, a refusal counts for three ticks.

**Cost.** None known.

**Test.** `a_console_that_is_cut_off_just_after_its_restart_blames_no_rival`. It fails without the fix.
