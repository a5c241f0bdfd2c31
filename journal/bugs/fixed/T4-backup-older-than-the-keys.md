# T4. A backup from before a change of keys undoes a take

Status: fixed

**Who found it.** A black-box test, on real processes. It repeated in 3 runs of 3, and not without the trigger.

**How it showed.** A crane got new keys, and south took it. It was then restored from a backup with its old keys, and the consoles were restarted with those. The crane obeyed north, although both consoles had the later term on their disks.

**Cause.** A console keeps a line for each key of a crane. It named the term of another key's line only if it had no term of its own.

**Fix** (`handover/candidate.rs`). In an inquiry a console names the later of the two, and then does not ask to resume. The crane counts as released.

**Test.** `a_backup_from_before_a_change_of_keys_undoes_no_take`, which failed before the fix.

**Cost.** If two different cranes have one id, and their consoles have one name and one state directory, a boot of one can need a `take` after a hand-over of the other.

**The first case again:** it holds.

## The attack

By a second black-box test, on real processes. The fix held in four cases, one run each.
