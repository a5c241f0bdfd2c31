# VB4. A console's failing disk raised no alarm

Status: fixed

Found by the outside test of the fixes of fleets and state (a model).

**How it showed.** A console with a read-only disk released a crane that was out of reach. It raised no alarm, and its boot lost the release.

**Cause.** Only a crane asked whether its files were saved.

**Fix.** A console raises `state_not_saved` once a file or a trace has been unsaved for 750 ms, and each minute after that. The message says how to tell whose disk it is.

**Cost.** None known.

**Test.** `a_console_whose_disk_cannot_take_a_release_raises_an_alarm_and_writes_it_later`. It failed before the fix.

**Not covered.** A boot before the disk is repaired still loses a release that never arrived. That command has failed.
