# QO13. A new name leaves a cut crane's commands with no number

Status: open; one fix was taken back

Found by the outside test of the operator's tools (a model), on real processes.

**How it shows.** `[names]` was rolled out while a crane was out of reach. 60 commands got no frame and no line at the crane.

**Cause.** A stream's notes go by its peer's name.

**Tried.** They went by the connection's id and role, which mended this. But a new id then lost its numbers (QF3), and a new crane with a former one's id logged that one's commands as `unreported` (QF7).
A fix must also ask whether the peer's key is the same, or has been rotated from it.

**Test.** `what_was_sent_to_a_dead_receiver_gets_its_numbers_although_both_ends_rename_their_peer` is expected to fail.
