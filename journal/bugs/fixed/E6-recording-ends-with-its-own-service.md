# E6. A recording ended when its own service restarted

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** The pipeline ended at number 50 of 300, and the sender never stopped.

**Cause.** An end is also `clean` if the receiver has asked for it.

**Fix.** A stream knows which epochs its own end has closed, and the source passes over those.

**Cost.** None. C and Python cannot ask this.

**Test.** `a_recording_outlasts_a_reload_of_its_own_service`. It was not run before the fix; the finder's script showed the bug.
