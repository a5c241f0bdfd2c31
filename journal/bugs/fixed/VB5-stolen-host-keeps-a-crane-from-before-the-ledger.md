# VB5. A stolen host silently keeps a crane from before the ledger

Status: fixed

Found by the outside test of the fixes of fleets and state (a model).

**How it showed.** A crane moved away under 0.3, or before an `--adopt`. Its old host was revoked without it. The run said nothing, and that crane's key and token still worked.

**Cause.** The ledger took what it had seen for the host's whole history.

**Fix.** The ledger notes whether it has seen every run. If not, a new theft of a host is refused until its entry lists every crane and desk, or says `had_no_others = true`. The refusal names those that it lacks, first the cranes with a generation.
A first fix only warned, and the loop that deploys went on. No rule can spare the operator the question: a crane that moved before the ledger has the same files as one that never moved.

**Cost.** One more key in such an entry. A run with `--adopt` takes the inventory's word, and only warns.

**Test.** `a_ledger_that_has_missed_runs_names_what_a_stolen_host_may_have_had`. It failed before the fix.
