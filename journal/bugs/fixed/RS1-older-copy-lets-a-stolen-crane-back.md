# RS1. Older copy lets a stolen crane back

Status: fixed

Found by the outside test of backups and restores (a model).

**How it showed.** The operator's folder was restored from before a revocation. `hawser fleet status` called the newer hosts `old`, they took the older files, and the stolen crane got commands again.

**Cause.** Every guard compared only with the directory, which the restore had turned back too.

**Fix.** Each file names its run and the 63 before it. A reload refuses a file that does not follow the one in force. `hawser fleet status` then lists no host, and says why. The manual's loop puts a refused file's predecessor back. See [the decision](../../decisions/fleet-ledger.md).

**Cost.** To go back needs `--adopt` or a restart.

**Test.** `running_hosts_refuse_the_files_of_a_restored_output_until_it_is_adopted`, and `no_secret_returns_and_no_crane_moves_unless_the_run_says_so`.

**Still open.** A service that starts takes any file. A host whose file is still from 0.3 cannot tell an older one.
