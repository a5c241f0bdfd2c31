# RS7. Damaged file gives the old host its crane

Status: fixed

Found by the outside test of backups and restores (a model).

**How it showed.** With `controller-1` empty and `name-*` whole, a replaced host could take the crane.

**Cause.** Only the first file's generations counted.

**Fix.** By [one rule](../../decisions/both-ends-keep-a-release.md) the highest of all records counts.

**Cost.** A generation now outlasts a new `id`.

**Test.** `one_damaged_file_loses_no_generation`. It failed before the fix.
