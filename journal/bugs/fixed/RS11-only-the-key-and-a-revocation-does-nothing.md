# RS11. Only the key and a revocation does nothing

Status: fixed

Found by the outside test of backups and restores (a model).

**How it showed.** With only `fleet.key` restored, a revocation passed with the stolen own key still listed.

**Cause.** A missing file counted as nothing to check.

**Fix.** A run with an old key and no ledger, or with a ledger that is older than a file beside it, writes nothing until the operator gives `--adopt`. A theft whose own key the ledger never saw is refused, or named under `--adopt`.

**Cost.** A script that makes the output afresh from the key must keep `DIR`, or give `--adopt`.

**Test.** `an_output_that_has_forgotten_a_run_is_refused_until_its_inventory_is_adopted`.
