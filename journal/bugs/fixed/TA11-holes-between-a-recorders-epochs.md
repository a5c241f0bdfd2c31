# TA11. A host's reload, or a long cut, left a recorder a hole with no number

Status: fixed

Found by the outside test of the core (a model).

**How it showed.** After a new `deadline` the crane's epoch had 654 messages and the recorder's 625, both `clean`. Seven epochs during a cut lost about 1,000 with no frame.

**Cause.** Three places dropped messages uncounted: a reload gave the desk a new queue, which began as a new assignment does; so did an epoch that the desk ended; and a fifth ended epoch threw all that waited away.

**Fix.** Only an assignment's start drops anything. The queue belongs to the assignment, so a reload hands it from the old stream to the new. Whatever a queue must give up becomes the first losses of its next epoch of that origin.

**Test.** `a_recorder_has_every_number_through_a_reload_of_its_host` and `a_recorder_has_every_number_however_many_epochs_end_while_it_is_away`. Both failed before the fix. A reload of the desk has no test.
