# RS11. Only the key and a revocation does nothing

Status: open

**Found by** the outside test of backups and restores (a model).

**The case that fails.** After a revocation "a host drops the old key", and `hawser fleet` refuses a stolen crane's own key (fleet.md). If it cannot check that, it must say so. Crane 1 and its host have their own keys, and a direct path. Only `fleet.key` was backed up, and the output is lost. The crane is stolen, and the operator lists it in `revoked_cranes`, but overlooks its line in `[keys]`. With --control the whole output is there.

**Cause.** `hawser fleet` knows its history only from its last output. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/restore/rs11-only-the-key-and-a-revocation-does-nothing.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
