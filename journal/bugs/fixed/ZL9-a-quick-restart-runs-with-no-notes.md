# ZL9. A quick restart could run for good with no notes, in silence

Status: fixed

Found by the outside test of the gateways' fixes (a model), on real processes.

**How it showed.** A run was killed in its first 50 ms, and the next started at once. 4 of 12 such runs had no notes file.

**Cause.** The dead process's mapping held the file's lock until the kernel had freed that memory, which took up to 116 ms.

**Fix.** The lock is on a second descriptor, which is never mapped. A run with no notes raises `state_not_saved`.

**Cost.** One descriptor.

**Test.** `a_mapping_that_outlasts_its_run_does_not_keep_the_next_from_the_file`. The script held.
