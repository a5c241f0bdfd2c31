# L8. A test's pause begins late

Status: fixed

**Found by** CI.

**How it showed.** `a_take_that_was_reported_as_failed_does_nothing_when_its_paused_console_goes_on` failed in 18 of 160 runs, 40 at a time on four busy cores. Either the take succeeded, or the release after it did.

**Cause.** The test was wrong. SIGSTOP wakes one thread, and the others run on until that one gets a core. So the console read the take before its pause, while that was still fresh.

**Fix.** The rig's `signal` returns only once the kernel reports the whole process as stopped. Two tests had loops of their own for that, which are gone. No assertion changed.

**What failed.** The first guess was VF1's fix, which had no part in it.

**Cost.** None.

**Test.** The same 160 runs all pass.

`a_standby_takes_over_from_a_console_that_hangs_and_keeps_the_crane` failed once in the same run of CI. That run's process group was orphaned just then, which wakes paused processes. That is the likely cause, and is not proved.
