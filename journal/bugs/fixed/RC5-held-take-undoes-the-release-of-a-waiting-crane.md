# RC5. A held take undid the release of a waiting crane

Status: fixed

Found by the outside test of clients' records (a model).

**How it showed.** A crane had booted, and south was paused with a take. North's release was confirmed. South then woke and drove, 3 times of 3.

**Cause.** A crane that waited did not count a release as a command.

**Fix.** It dates that release, and draws a new challenge.

**Cost.** A take fails if a console repeats an old release between the offer and its confirmation.

**Test.** `an_older_take_does_not_undo_the_release_of_a_crane_that_waits`. It failed before the fix.

**Not covered.** A crane that was stopped already does not date a further release.
