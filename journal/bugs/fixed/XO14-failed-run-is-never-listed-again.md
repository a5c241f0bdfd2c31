# XO14. A run of `hawser fleet` that fails at its last sync is never listed again

Status: fixed

Found by the outside test of operations (a model).

**How it showed.** A run that revoked a crane failed after it had emptied its list of changes. `roll_out` dropped what it had printed, and the next run listed nothing.

**Cause.** The ledger counted a printed list as deployed, and only `roll_out` knows that. For the same reason a second `roll_out` succeeded while a host that had failed was still old.

**Fix.** A failure after the last rename is only a warning. `roll_out` keeps each printed line in `pending` until its file is in force, which also covers a kill. A run removes the temporary files of one that was killed.

**Cost.** `roll_out` fails, after it has served all other hosts, for as long as one lacks its file. A removal is tried only once, since a stolen machine never answers.

**Test.** `interruptions::a_run_that_succeeds_lists_each_change_whichever_sync_has_failed`, `deploy::the_list_of_a_run_that_is_killed_at_its_end_is_deployed_by_the_next` and `deploy::no_roll_out_succeeds_while_a_host_lacks_an_earlier_ones_file`.
