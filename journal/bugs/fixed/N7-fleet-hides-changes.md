# N7. `hawser fleet` hides what a failed run changed

Status: fixed

**How it showed.** A run failed half way, and was repeated. Neither run listed 2 of the 6 hosts whose files had changed, so those would never be deployed.

**Cause.** The list was printed only at the end, and the next run compared with the files that were already replaced.

**Fix.** The list is written and synced to `unlisted-changes` before the first file changes, and removed when it has been printed. The next run adds it to its own.
A first patch wrote all files before it renamed any, which left the same hole among the renames.

**Test.** `fleet::the_next_run_lists_what_a_run_that_failed_or_was_killed_has_changed`: a rename that fails, a kill among the renames, a removal that fails, and an output that cannot be written.

**The first case** (`suspected.py fleet_half_way`): all six are listed.

**Cost.** Two syncs in a run that changes something. If the inventory is put back after a failure, the next run may list hosts that did not change.

## The attack

The change was only read, and nothing was found. No new case was run.
