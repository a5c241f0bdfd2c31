# YO13. The rolling upgrade gives the old hosts files that they refuse

Status: fixed

Found by the outside test of the operator's tools (a model).

**How it showed.** With `silent_after` on a stream for desks, step 4 moved a crane, its old host refused its file, and the crane stayed cut off.

**Cause.** The steps ran the new `hawser fleet` for the old side too. Only the old program knows what the old hosts accept.

**Fix.** `old` runs 0.3.0's program. A port that goes back rolls its files out before it restarts anything.

**Cost.** The operator keeps a copy of the old program.

**Test.** `deploy::the_old_side_of_an_upgrade_gets_its_files_from_the_old_program` runs the changelog's functions with a stand-in for it. The tester's script plays the real one.
