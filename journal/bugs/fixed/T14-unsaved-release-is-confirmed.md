# T14. A crane with no list confirms a release that it cannot save

Status: fixed

**Who found it.** A black-box test, on real processes. It repeated in 3 runs of 3, and not without the trigger.

**How it showed.** The disk of a crane with one console was full, or read-only. `hawser release` succeeded. After a restart of both ends, the crane obeyed its console again.

**Cause.** The fix of H1 made commands wait for the disk only at a crane that lists its consoles.

**Fix** (`connection/saving.rs`). From its first release on, a crane with no list waits for its disk as the others do. An ordinary start still does not.

**Test.** `a_release_that_a_crane_with_no_list_cannot_save_is_not_confirmed`, which failed before the fix.

**Cost.** Such a crane cannot be taken back after a release while its disk fails.

**A fault of the first form.** It also waited for a driver that takes no records, as the simulator's with no list, and `a_console_that_has_released_the_crane_gets_a_sixteenth` failed. Such a crane has no disk to wait for.

**The first case again:** it holds.

## The attack

By a second black-box test, on real processes. The fix held in two cases, one run each.

## A release before the first session

CI found this on a busy machine: `new_keys_undo_no_release_of_a_crane_with_no_list` had a confirmed release that was never saved. A crane with no list that had had no session yet answered a release, and did not note it.
It now notes it as a crane with a list does (`connection/responder.rs`). Test: `a_crane_with_no_list_saves_a_release_that_comes_before_its_first_session`.
The cost, by reading: a replayed release can release such a crane just after its start, if it has no saved file. It then needs a `take`. Nobody else has attacked this, and the stream check ran before it.
