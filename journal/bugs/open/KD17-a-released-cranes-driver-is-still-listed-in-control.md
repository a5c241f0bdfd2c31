# KD17. A released crane's driver is still listed in control

Status: open

Found by the outside test of the fixes of compare-and-set (a model), on real processes. The cause is from reading.

**How it shows.** A host dies. Another takes and releases its crane while it briefly does not reach the driver. That stays listed in `control`, though the crane obeys nothing. KD7's fix brought this.

**Cause.** `take_service` drops a demotion from a host that no longer has the crane.

**To try.** Take a demotion in the right revision, and leave only the route alone. Nothing has been tried.

**Test.** `tests/open-bugs/drives/kd17-a-released-cranes-driver-is-still-listed-in-control.py`, on request. It showed in two runs of three.
