# OF2. A release fails with `too_old`, and still acts

Status: fixed

Found by [the outside check of desks that follow](../../runs/desks-that-follow.md) (a model), on real processes.

**How it showed.** A desk's assignment is repeated at its host. A release with an earlier date then reaches the standby. It answers `too_old`, and the desk has no crane.

**Cause.** The standby does not hear of a repeat. The desk refused the command, but obeyed the end of its grant in the same note.

[The decision](../../decisions/crane-owns-the-record.md) has the change.
