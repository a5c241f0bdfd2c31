# XD17. A cut-off watcher cannot be released after a restart

Status: fixed

Found by the outside test of desks (a model), on real processes.

**How it showed.** A watcher was cut off, and its host restarted. Its release answered `not_connected`, and it had the picture when it came back.

**Cause.** A host kept a release only as the end of a grant that it knew.

**Fix.** It keeps the release itself ([XD1](XD1-refused-release-stops-the-drive.md)), and gives it to the desk when that is heard. The answer is still `not_connected`.

**Cost.** None.

**Test.** `a_release_that_has_failed_reaches_a_desk_whose_crane_the_host_has_not_known`.
