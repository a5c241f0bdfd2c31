# CT1. What a takeover or a drain cuts off gets no number at a desk

Status: fixed

A lead of [an outside check](../../runs/desks-that-follow.md) (a model), by reading. No release has it, since a desk did not follow its crane before.

**How it shows.** A crane's host dies while a recorder watches. The recorder's epoch ends, and the next begins at the standby. What the crane has numbered in between is neither received nor lost there.

**Cause.** The crane tells the true end of its last epoch to its next host, which has never had that epoch. Nor does that host know how far the desk had come.

**Fix.** [One count](../../decisions/one-count-and-the-copy.md) of each stream's messages, in which every epoch names its place. The desk reports the gap as `lost_after_end`.

**Test.** `program/api/counts.rs`.

**Not covered.** A crane's restart begins a new count, so what its old run had last sent to a host that is gone by then gets no number. [XD11](XD11-a-drain-leaves-a-crane-with-no-numbers.md) has a desk's commands.
