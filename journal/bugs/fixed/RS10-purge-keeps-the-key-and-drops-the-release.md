# RS10. Purge keeps the key and drops the release

Status: fixed

Found by the outside test of backups and restores (a model).

**How it showed.** A released crane ran again after a purge, a boot and a new install.

**Cause.** The purge removed `/var/lib/hawser`.

**Fix.** It leaves the files that have releases and generations.

**Cost.** Those small files stay after a purge.

**Test.** `tests/package.sh`.
