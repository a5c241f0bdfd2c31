# J4. Two runs of `hawser fleet` at once lose a revocation

Status: fixed

Found by the outside test of operations (a model).

**How it showed.** The second of two runs failed, and listed nothing when it was given again. No relay got its revocation.

**Cause.** Nothing locked the output, so the first run removed the second's note of its changes.

**Fix.** A run locks the directory before it reads the inventory, and holds it to its end.

**Cost.** A second run waits, and says so.

**Test.** `a_run_waits_for_another_and_then_reads_the_inventory`.

**Why the finder's script still says that it shows.** It compares whole files, with each one's line about [its run](../../decisions/fleet-ledger.md). With that line left out, 0 of 8 overlaps fail.
It wants the runs "first, renewal, revocation" to give the same bytes as "first, revocation" from a copy. But the second history is just what a restore gives that has lost a run. If the files were equal, no host could refuse them, and RS1 would be back.
To count the runs afresh at each revocation would make it hold, and was dropped for that reason: any revocation after a restore would pass for newer than the lost runs. Whoever compares two outputs must leave out each file's second line.
