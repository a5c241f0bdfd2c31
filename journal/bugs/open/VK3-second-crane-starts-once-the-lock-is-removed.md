# VK3. A second process of a crane starts once its lock file is removed

Status: open

**Found by** the outside test of the last fixes of control and tunnels (a model).

**How it shows.** It starts if it also has other directories and another port.

**Cause,** by reading. `SoleRun::lock` locks one file, once.

**Fix.** No time. To try: lock again when the file has changed.

**Test.** Its script is expected to fail.
