# VB5. A stolen host silently keeps a crane from before the ledger

Status: fixed

Found by the outside test of the fixes of fleets and state (a model).

**How it showed.** A crane moved away under 0.3, or before an `--adopt`. Its old host was revoked without it. The run said nothing, and that crane's key and token still worked.

**Cause.** The ledger took what it had seen for the host's whole history.

**Fix.** The ledger notes whether it has seen every run. If not, a new theft of a host names every crane and desk that its entries lack, first the cranes with a generation. Those alone would not do, since a crane can move without one.

**Limit.** It is a warning, and the operator must add the crane. No file says which host had a crane before, so a refusal could only demand the revocation of the whole fleet.

**Test.** `a_ledger_that_has_missed_runs_names_what_a_stolen_host_may_have_had`.
