# XO7. A lost `targets.json` hides a removed host

Status: fixed

Found by the outside test of operations (a model).

**How it showed.** The file was empty at the run that removed a host. That ran on, and `fleet status` succeeded.

**Cause.** The ledger took the last run's machines from a file that is not synced.

**Fix.** It keeps each machine's target itself. The first run on an older ledger still needs the file, and names each removed machine whose address is lost.

**Cost.** One line in the ledger for each machine. Its version is the same.

**Test.** `interruptions::a_host_that_leaves_is_asked_for_although_the_targets_were_lost`.
