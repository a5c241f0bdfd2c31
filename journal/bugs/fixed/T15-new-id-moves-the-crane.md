# T15. A new id gives the crane to its first console

Status: fixed

**How it ended:** [only a take gives control](../../decisions/only-a-take-gives-control.md). A start removes the copies in memory of its other ids, and a release is also saved under the file and the peer's name. The link to the last id is gone. Both tests under "Still open" pass. The rest of this page describes the earlier attempts.

**Who found it.** A black-box test, on real processes. It repeated in 3 runs of 3, and not without the trigger.

**How it showed.** South took a crane, or released it. All three files then got another `id`, and were reloaded. The crane obeyed north, with no command.

**Cause.** The crane's file and the consoles' terms go by the id, so it looked like a new crane.

**Fix** (`state/last_id.rs`). A link, named by the crane's key and its peer's name, points to the file in use. If it points to another id's file, the crane saves a release before it starts. That also covers a change back to the old id, whose file is out of date.

**Test.** `a_new_id_gives_the_crane_to_no_other_console_and_nor_does_the_old_one_afterwards`, which failed before the fix. Its second half failed with the first form of the fix too, because the worker still remembered the old id's controller.

**Cost.** A crane with a list needs a `take` after its id has changed. A state directory has one link for each peer. If the key or the name changes together with the id, it is a new crane.

**The first case again:** the crane obeys nobody and raises `controller_unknown`, after a take and after a release.

## The attack

By a second black-box test, on real processes. **The first form had a fault of its own.** Two units with one key and one name for their peers shared the link, and released each other at each restart.
A start under a new id that failed also released the crane, and a new id that once ran beside the old one still went to its first console.

Now a crane that has a file of its own is released only if the other id's file shows a later command. Two ids that are seen running together are two connections from then on.
Test: `another_id_that_runs_beside_a_crane_or_was_only_tried_does_not_release_it`, which failed before. The cost: the second of two such units needs one `take` at its first start.

The first form also made the directory at every start, and `a_services_whole_life_needs_nothing_that_its_unit_forbids` failed. A crane with no list now makes the link with its first file: `a_new_id_undoes_no_release_of_a_crane_with_no_list`.

A third black-box test found that a third id was a new crane again, once two had run together. It now starts as released, and the test above demands that.
A crane whose id is put back, with no command in between, obeys its last controller again. That is intended. Once two ids have run together, each keeps its own controller, since nothing tells them from two connections.

A fourth black-box test found a fault in that: with no list a crane has no file until it is released, so such a twin looked new at every start, and took over any release in the directory.

**A fix of that was undone.** It made the link list the ids that had run. A fifth black-box test showed that a return to a listed id then undid a release, which is worse than a release that nobody gave.

## Still open

Both need two responders with one key, one name for their peers and one state directory, which have once run at the same time. Nothing in that directory says which unit a file belongs to. The name of the unit's file could, and was not tried.

- A return to an earlier id gives the crane to that id's last controller, and so undoes a take. Expected to fail: `an_earlier_id_undoes_no_take_although_a_twin_has_run`.
- With no list, such a crane is released at its restart if any other in the directory is. Expected to fail: `a_twins_release_does_not_release_a_crane_with_no_list_at_its_restart`.
