# OF3. A desk drives after a confirmed release

Status: fixed

Found by [the outside check of desks that follow](../../runs/desks-that-follow.md) (a model), on real processes.

**How it showed.** A standby last heard the desk while it had no crane. The desk gets one, and its host dies. `hawser desk release` exits with 0 at the standby. That takes over, hears the desk again, and the crane obeys it.

**Cause.** A host that did not hear a desk took its last claim, of any age, as proof that it had no crane.

[The decision](../../decisions/crane-owns-the-record.md) has the change.
