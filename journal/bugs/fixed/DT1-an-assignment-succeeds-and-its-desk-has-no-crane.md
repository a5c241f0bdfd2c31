# DT1. An assignment succeeds, and its desk has no crane

Status: fixed

**How it showed.** A host stalled for 150 ms after a desk had said that it was ready. The desk dropped its unconfirmed grant with the link. The host then read that word, and answered that the desk controlled the crane. It took one run in five of `program/tunnel/desks.rs` on a starved machine. A direct driver was not affected.

The model's judge excuses each command that a fault has disturbed, so it had passed this.

**Fix.** Every desk now waits for that host, as a direct one did. `an_assignment_that_succeeds_holds_although…` in `model/stories.rs` drops the link at each step.
