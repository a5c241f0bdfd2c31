# QF3. A new `id` left a cut connection's messages with no number

Status: fixed

Found by the outside test of the fixes (a model), on real processes.

**How it showed.** Reloads changed the id during a cut, and 100 messages were in no frame. It came with the fix of QO13.

**Cause.** Notes went by the id alone.

**Fix.** A peer with the same name and keys takes over the notes of its last id in that process.

**Cost.** A restart that also changes the id still loses them. Each stream takes 32 bytes more.

**Test.** `what_was_sent_to_a_silent_receiver_gets_its_numbers_although_reloads_change_the_id`, which fails with the old program.
