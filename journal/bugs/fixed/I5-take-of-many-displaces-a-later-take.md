# I5. Take of many displaces a later take

Status: fixed

Found by the outside test of control (a model).

**How it showed.** A take of many, at a console that had just restarted, displaced a take that was given and confirmed later.

**Cause.** The console dated a change by when it saw the name change, and the first name that it heard was no change.

**Fix.** The crane tells [the age of its last command](../../decisions/order-of-commands.md), and an older take fails. A take by the present controller now counts too.

**Cost.** One more round trip if the console has not heard of the last change. A crane of c538f867 tells no age, so the bug remains until it is upgraded.

**Test.** `a_take_that_was_held_up_succeeds_just_if_the_crane_has_obeyed_no_command_since`. It failed before the fix.
