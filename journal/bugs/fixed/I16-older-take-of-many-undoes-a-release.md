# I16. Older take of many undoes a release

Status: fixed

Found by the outside test of control (a model).

**How it showed.** A take of many took a crane that its controller had released after that take was given.

**Cause.** The take gave way only to another console, and not to a release.

**Fix.** The crane tells [the age of its last command](../../decisions/order-of-commands.md), and an older take fails.

**Cost.** As I5.

**Test.** `a_take_that_was_held_up_succeeds_just_if_the_crane_has_obeyed_no_command_since`. It failed before the fix.
