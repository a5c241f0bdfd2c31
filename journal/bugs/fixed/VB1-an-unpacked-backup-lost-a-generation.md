# VB1. An unpacked backup lost a generation

Status: fixed

Found by the outside test of the fixes of fleets and state (a model).

**How it showed.** A crane moved from generation 1 to 2. An older backup was unpacked while it ran, or its state was deleted. After a boot it obeyed the displaced host.

**Cause.** The guard of a state file compared only terms, and a move changes no saved term. It made a missing file again only for a release.

**Fix.** It also writes over a line of the same command with a lower generation, and makes a missing file that had one. That holds at both ends. Consoles of different cranes may share `generation-ID`, so there it leaves another key's line alone.

**Cost.** To lower a saved generation, stop the end before you remove its state.

**Test.** `either_end_writes_a_generation_again_that_a_backup_or_a_removal_has_taken_from_its_disk`. It failed before the fix.
