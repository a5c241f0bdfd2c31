# QL3. A crane's reload in a cut left its desks' video with no number

Status: fixed

Found by the outside test of clients (a model), on real processes. The test of the core found it too, as QC2.

**How it showed.** About 85 messages were in no frame and no line at a direct driver, and 106 at a watcher.

**Cause.** A stream that a reload started began a count of its own, so nobody could subtract.

**Fix.** The count goes on. Its run shows a break, which ends the watchers' epochs.

**Cost.** Desks also get numbers for what the crane refuses until the stream's next epoch.

**Test.** `a_driver_and_a_recorder_get_numbers_for_what_a_cranes_reload_cuts_off`, which failed before.
