# KD14. A drive returns with its crane after its host's boot

Status: fixed

Found by the outside test of the fixes of compare-and-set (a model), on real processes.

**How it showed.** A host did not reach a direct driver, and booted. The crane was removed and put back, the host restarted, and the desk drove on. [KD5's fix](KD5-a-stale-list-of-cranes-ends-drives.md) brought this.

**Cause.** A desk believed a recalled edit only from the line of runs that had served it, since another line's may be stale.

**Fix.** An edit is named by the time at which the host last read a file without the crane. The saved list lasts only until a boot, so all runs that read it share a clock. A desk also believes another line's edit if that is surely later than its own service.

**Cost.** One number in the saved list.

**Test.** `an_edit_that_a_host_recalls_from_other_runs_ends_a_drive_only_if_it_has_come_since`, which fails with that comparison left out.
