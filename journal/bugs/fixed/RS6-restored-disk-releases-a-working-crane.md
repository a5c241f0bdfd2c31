# RS6. Restored disk releases a working crane

Status: fixed

Found by the outside test of backups and restores (a model).

**How it showed.** A backup from before a take was restored. After a restart the crane obeyed nobody.

**Cause.** A release won over any later term.

**Fix.** The records merge by [one rule](../../decisions/both-ends-keep-a-release.md), so this boot's trace ends the older release.

**Test.** `a_backup_from_before_a_take_does_not_release_the_crane`. It failed before the fix.

**Not covered.** If the crane also boots, it needs a take, since a disk may forbid.
