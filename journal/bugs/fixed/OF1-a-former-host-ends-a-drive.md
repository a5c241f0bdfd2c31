# OF1. A host that was cut off ends the drive at the next host

Status: fixed

Found by [the outside check of desks that follow](../../runs/desks-that-follow.md) (a model), on real processes.

**How it showed.** A host is cut off. A release, a move or a change to watch fails there as `unconfirmed`, or a reload changes its command stream. The desk follows its crane to the standby, and a repeat there is confirmed. When the first host is heard again, the desk loses its crane, or its control.

**Cause.** A desk obeyed the end or the demotion of its grant from any host, with no date, and a repeat keeps the grant. A host whose file dropped the crane also passed that off as the crane's word.

The first test of that last case passed with no fix, since the host escaped its cut through new ports.

[The decision](../../decisions/crane-owns-the-record.md) has the change.
