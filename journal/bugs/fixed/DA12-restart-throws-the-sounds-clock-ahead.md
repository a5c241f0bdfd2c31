# DA12. Restart throws the sounds clock ahead

Status: fixed

Found by the outside test of desks (a model).

**How it showed.** A desk's restart threw the timestamps of 8 kHz sound ahead.

**Cause.** The measured clock rate was saved only once in 1,450 packets, so the guess of 90 kHz was still on the disk.

**Fix.** A new rate is saved at once.

**Test.** `a_sounds_clock_goes_on_at_its_own_rate_across_a_restart`. It failed before the fix.

**Not covered.** A restart within a source's first two seconds.
