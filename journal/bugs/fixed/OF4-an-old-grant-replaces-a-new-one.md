# OF4. An ended grant replaces a desk's new one

Status: fixed

Found by [the outside check of desks that follow](../../runs/desks-that-follow.md) (a model), on real processes.

**How it showed.** A host is cut off from a driving desk, and drained. The crane restarts, and the desk gets control again at the standby. After `take --taken` at the first host, the desk has no crane, with the cause `released`.

**Cause.** That host entered the grant that it remembered as a watcher's, and the crane keeps one grant for each desk.

[The decision](../../decisions/crane-owns-the-record.md) has the change.
