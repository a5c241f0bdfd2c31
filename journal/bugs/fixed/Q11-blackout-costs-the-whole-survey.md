# Q11. A blackout costs the whole survey

Status: fixed

Found by the outside test of monitoring (a model).

**How it showed.** After a blackout of 65 s, `probe` gave an error and left an empty folder.

**Cause.** It saved once, at the end, and any error skipped that. The fixes of U5 and OA2 covered only the errors of the listener. One link that carried too little, a jump of a clock, a second Ctrl-C, SIGHUP and a kill still lost all.

**Fix.** A thread saves the survey while it runs, with each file replaced whole. What cannot be measured is left out and named: a link, or the time after the clocks disagreed. SIGHUP does not end it. Such a recording never fits.

**Cost.** Each save works through the whole survey on another thread. A kill loses up to 5 s and a twentieth of the time, besides what was not yet fetched.

**Tests.** `a_link_that_cannot_be_measured_costs_only_its_own_recording` and `a_clock_that_jumps_costs_only_the_time_after_that` failed before the fix. `a_survey_outlasts_its_terminal_and_one_that_is_killed_leaves_a_recording` was only run after it. The finder's script holds.
