# RS1. Older copy lets a stolen crane back

Status: fixed

Found by the outside test of backups and restores (a model).

**How it showed.** The operator's folder was restored from before a revocation. `hawser fleet status` called the newer hosts `old`, they took the older files, and the stolen crane got commands again.

**Cause.** Every guard compared only with the directory, which the restore had turned back too.

**Fix.** Each file names its run and the 63 before it. A reload refuses a file that does not follow the one in force, and a start one that does not follow the run in its state directory. `hawser fleet status` then lists no host, and says why. The manual's loop puts a refused file's predecessor back. See [the decision](../../decisions/fleet-ledger.md).

**Cost.** To go back needs `--adopt`, or the removal of a file and a restart. A host that is left with an older file stays down after its next boot, even if its tunnel is the only way to it.

**Test.** `a_service_does_not_start_with_a_file_from_before_a_revocation`, which was an expected failure, `running_hosts_refuse_the_files_of_a_restored_output_until_it_is_adopted`, and `no_secret_returns_and_no_crane_moves_unless_the_run_says_so`.

**The rest.** A host whose file no lost run had changed took the copy's later files, and with them a stolen crane that moved to it. The random test found that, on seed 3.

**Its fix.** A run that retires a key also puts its number into the file of each machine that could be told to accept that key. For any key, those are all the centres' hosts. For a host's own key, they are all cranes and desks too.
A retired token or secret already changed every relay that it concerns. To rewrite every file each time was dropped on paper: one crane's rotation would reload 4,000 others, and a crane accepts only the keys of its own connection and its hosts' own.

**Its cost.** Those machines need a reload, which changes nothing in them. They are listed after the files that really change, so that the revocation does not wait for them.
Two tests demanded that no other host be listed, and no fix can keep that: a host whose file stays the same learns nothing. They now demand the exact longer list, and that the other host's settings stay the same.

**Its tests.** `a_host_that_a_lost_revocation_has_not_reached_does_not_take_the_stolen_crane` and seed 3 were expected failures. `a_run_that_retires_a_key_lists_all_who_could_accept_it_after_those_who_do` failed before the fix too.

**What no host can see.** In each of these cases the host and the restored output hold the same bytes as if the lost runs had never been. Only other hosts know better, so the manual says to run `hawser fleet status` first, which asks them.

- A host that is new, that was never given its listed file, or whose own disk is restored or lost too.
- A host that still runs c538f867, or whose last file is from it.
