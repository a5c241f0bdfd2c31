# RS5. Another key rewrites every secret

Status: fixed

Found by the outside test of backups and restores (a model).

**How it showed.** With the key from before a fresh start, a run rewrote every secret with no warning.

**Cause.** Only the key's presence was checked.

**Fix.** [The ledger](../../decisions/fleet-ledger.md) has the key's fingerprint. An output with no ledger is checked by deriving its keys again.

**Test.** `another_key_is_refused`.
