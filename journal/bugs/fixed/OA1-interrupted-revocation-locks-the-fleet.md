# OA1. Interrupted revocation locks the fleet

Status: fixed

Found by the outside test of the operator's tools (a model).

**How it showed.** A revocation met a full disk. With `takeover_after`, every later run was refused.

**Cause.** A theft counted as new only until it was saved, which was before the files were written.

**Fix.** [The ledger](../../decisions/fleet-ledger.md) keeps what the last run that printed its list had deployed, and each run is judged against that. A run that failed can therefore also not stand in for the deployment of `takeover = false`.

**Test.** `a_run_is_judged_against_the_last_that_printed_its_list`.
