# VG1. `fleet status` called a live, renamed host `removed`

Status: fixed

Found by the outside test of the fixes of monitoring, reloads and fleets (a model).

**How it showed.** north-1 became quay-1, and its old name still led to it. The status listed it as `removed`, so the documented loop would have stopped it. It came with b82547bc, and was never released.

**Cause.** Any file of a known run counted as the departed machine's, and targets were compared only as text.

**Fix.** An answer is left out if it has a current machine's file, or the file that a current machine answers with. The relays of a pool can have equal files, so a relay that runs its own last file must also share an address with that machine.

**Cost.** A departed endpoint is not listed while a current host runs a copy of the very same file. That host is listed as `old`.

**Test.** `the_status_does_not_call_a_renamed_host_removed_although_its_old_target_leads_to_it`. It fails on a build without the fix.
