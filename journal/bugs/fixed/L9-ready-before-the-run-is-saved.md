# L9. An endpoint is `ready` before it has saved its file's run

Status: fixed

**Found by** a second reading of the changed tests (a model).

**How it showed.** `a_spare_starts_with_another_hosts_file_unless_that_lacks_a_revocation` failed in 12 of 15 runs on busy cores. It kills the endpoint at `ready`, and an older file then started.

**Cause.** The record of the last run was saved after the log had started. A relay saves it before.

**Fix.** The endpoint does so too. To save before the sockets open would let a failed start block the way back to the former file.

**Cost.** The `ready` lines wait for that one write. The streams do not.

**Test.** That test, unchanged.
