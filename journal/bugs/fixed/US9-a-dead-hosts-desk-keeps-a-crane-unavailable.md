# US9. The desk of a dead host keeps a served crane `unavailable`

Status: fixed

Found by the outside check of the first fixes (a model). It came with `desk_gets_nothing`.

**How it shows.** A host is killed while desk 1 has a crane. The standby takes the crane, and desk 2 is given control there. The crane stays `unavailable`, with the critical alert.
`hawser desk list` says that desk 1 has no crane, and `hawser desk release` at the standby answers the same and changes nothing. The row of desk 1 in the standby's status is `ok`.

**Cause** (from reading). The desk keeps the dead host's assignment, and goes on reporting it to all hosts. `switchboard/unserved.rs` believes that, whatever was commanded since, and the list does not show it.

**Fix.** Such a desk now [follows its crane](../../decisions/crane-owns-the-record.md). One that cannot is listed as waiting, and any host can release it.

**Test.** `program/api/following.rs`.
