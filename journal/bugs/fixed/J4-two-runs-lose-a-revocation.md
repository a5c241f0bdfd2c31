# J4. Two runs of `hawser fleet` at once lose a revocation

Status: fixed

Found by the outside test of operations (a model).

**How it showed.** The second of two runs failed, and listed nothing when it was given again. No relay got its revocation.

**Cause.** Nothing locked the output, so the first run removed the second's note of its changes.

**Fix.** A run locks the directory before it reads the inventory, and holds it to its end.

**Cost.** A second run waits, and says so.

**Test.** `a_run_waits_for_another_and_then_reads_the_inventory`.

The first script also compares each file's line about its run, which differs by design since [the ledger](../../decisions/fleet-ledger.md). So it says that the bug shows. With that line left out, 0 of 8 overlaps fail.
