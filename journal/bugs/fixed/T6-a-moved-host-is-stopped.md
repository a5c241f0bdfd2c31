# T6. The roll-out stops a host that has changed its centre

Status: fixed

**Who found it.** A black-box test, on real processes. It repeated in 3 runs of 3, and not without the trigger.

**How it showed.** A centre was renamed. `hawser fleet` listed each of its hosts as `added`, and last as `removed`. The guide's loop then disabled their services.

**Cause.** The list goes by the files' paths, and the loop by their names.

**Fix** (`fleet/output.rs`). A removal comes first if a host of that name stays.

**Test.** `a_host_that_changes_its_centre_is_removed_before_it_is_added`, which failed before the fix.

**Cost.** Such a host is stopped and started, and not reloaded. A standby's name and key follow from its centre, so if it was in control, the crane counts as released, as after the removal of any controller.

**The first case again:** it holds.

## The attack

By a second black-box test, on real processes. All removals came first, so both hosts of a centre were stopped before either was started. Each removal now comes just before its own host is added. The test asks for that order, and failed before.
A later reader found that the test named only the verbs. It now demands each whole line.
