# QL6. An endpoint that was opened again in the same process was not told what was unread

Status: fixed

Found by the outside test of clients (a model), on real processes.

**How it showed.** A retry loop still had the old handles while it opened the new endpoint. 50 commands were never named.

**Cause.** The old handles kept the cursor until they were dropped.

**Fix.** The new stream takes the cursor from a closed endpoint's. What still waits at the old handle becomes a loss, so nothing that is named can be delivered.

**Cost.** A program that reads the old handle too gets those losses twice.

**Test.** `an_endpoint_that_is_opened_again_beside_the_old_handles_names_what_those_have_not_read`, which failed before the fix. The script holds.
