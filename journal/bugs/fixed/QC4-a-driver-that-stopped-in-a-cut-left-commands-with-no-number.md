# QC4. A direct driver that stopped in a cut left its commands with no number

Status: fixed

Found by the outside test of the core (a model), on real processes.

**How it showed.** The desk got SIGTERM during a cut, and came back. 70 commands were in no frame and no line at the crane.

**Cause.** The end that a desk tells through its hosts was only in memory.

**Fix.** It is in a note, which also follows the present epoch. So the next run tells it after a crash too, and after an orderly boot.

**Cost.** Two stores for each feed of a direct driver.

**Test.** `a_direct_driver_that_restarts_in_a_cut_tells_its_last_number_through_its_host`, which failed before the fix. The script holds.
