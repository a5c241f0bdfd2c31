# T1. New keys undo a release if the crane has no list of consoles

Status: fixed

**Who found it.** A black-box test, on real processes. It repeated in 3 runs of 3, and not without the trigger.

**How it showed.** After a confirmed `release`, the operator raised `key_version` and rolled it out. The crane then obeyed its console again, with no `take` and no alarm.

**Cause.** With no list, a saved line with another key counted as being about another peer, and all of it was dropped.

**Fix** (`state/line.rs`). The release is kept. Only the generation is dropped, since that belongs to the old key.

**Test.** `new_keys_undo_no_release_of_a_crane_with_no_list`, for a reload and for a restart. It failed before the fix.

**Cost.** A new peer that gets the id and the directory of a released one needs a `take`.

**The first case again:** it holds.

## The attack

By a second black-box test, on real processes. The fix held in three cases, one run each.
