# OF5. A repeat that has failed leaves its operator at the host

Status: fixed

Found by [the outside check of desks that follow](../../runs/desks-that-follow.md) (a model), on real processes.

**How it showed.** A repeat with another `operator` fails while the desk is paused. Its host lists the new person, and the next host the old one.

**Cause.** The host changed the operator when the command began.

[The decision](../../decisions/crane-owns-the-record.md) has the change.
