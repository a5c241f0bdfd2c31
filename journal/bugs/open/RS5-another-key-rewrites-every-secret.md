# RS5. Another key rewrites every secret

Status: open

**Found by** the outside test of backups and restores (a model).

**The case that fails.** `hawser fleet` refuses to go on without its key, since "a new key would change every host's secrets". Another key must not do that in silence. A fleet's key is stolen, so the operator starts afresh with an empty --out, and deploys that. Later the key is lost, and is restored from a backup, which still has the first one. With --control the backup has the present key.

**Cause.** `hawser fleet` knows its history only from its last output. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/restore/rs5-another-key-rewrites-every-secret.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
