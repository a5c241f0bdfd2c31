# QO13. A new name left a cut crane's commands with no number

Status: fixed, but for a desk that renames its host

Found by the outside test of the operator's tools (a model), on real processes.

**How it showed.** `[names]` was rolled out while a crane was out of reach. 60 commands got no frame and no line at the crane.

**Cause.** A stream's notes went by its peer's name.

**Fix.** They go by the connection's id and role. What an earlier release has noted under the name is taken over.

**Cost.** An earlier release does not find this one's notes after a downgrade. A desk's notes still go by names, since its ports have no id of their own.

**Test.** `what_was_sent_to_a_dead_receiver_gets_its_numbers_although_both_ends_rename_their_peer`, which fails with the old program.
