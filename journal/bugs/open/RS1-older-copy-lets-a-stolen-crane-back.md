# RS1. Older copy lets a stolen crane back

Status: open in part

Found by the outside test of backups and restores (a model).

**How it showed.** The operator's folder was restored from before a revocation. `hawser fleet status` called the newer hosts `old`, they took the older files, and the stolen crane got commands again.

**Cause.** Every guard compared only with the directory, which the restore had turned back too.

**Fix.** Each file names its run and the 63 before it. A reload refuses a file that does not follow the one in force, and a start one that does not follow the run in its state directory. `hawser fleet status` then lists no host, and says why. The manual's loop puts a refused file's predecessor back. See [the decision](../../decisions/fleet-ledger.md).

**Cost.** To go back needs `--adopt`, or the removal of a file and a restart. A host that is left with an older file stays down after its next boot, even if its tunnel is the only way to it.

**Test.** `a_service_does_not_start_with_a_file_from_before_a_revocation`, which was an expected failure, `running_hosts_refuse_the_files_of_a_restored_output_until_it_is_adopted`, and `no_secret_returns_and_no_crane_moves_unless_the_run_says_so`.

**Still open.** After a restore, only `hawser fleet status` guards against these. The manual says to run it first.

- **A host whose own disk is restored or lost too** has nothing to compare with.
- **A host that no lost run has reached takes the later files of the old copy,** and with them a stolen crane that moves to it. That host and the restored output are just as if those runs had never been, so neither can tell.
  Each revocation would have to rewrite every file, or each run to ask the hosts. The random test found it. The expected failure is `a_host_that_a_lost_revocation_has_not_reached_does_not_take_the_stolen_crane`.
- **A host whose file is still from c538f867** cannot tell an older one, since neither names its run.

[The README](../../../README.md#known-issues) lists it.
