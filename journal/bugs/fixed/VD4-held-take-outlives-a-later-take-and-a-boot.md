# VD4. A held take acted after a later take, if the crane booted between

Status: fixed

Found by the outside test of the fixes of control (a model).

**How it showed.** South was paused with a take. East took the crane, which then booted. South woke and got it, 4 times of 4.

**Cause.** A crane that had booted said that it had never had a command.

**Fix.** It counts its last command from its start, as after a restart.

**Cost.** A take that is given before the crane has started fails, and must be given again.

**Test.** `a_boot_of_the_crane_does_not_let_an_older_take_follow_a_later_one`. It failed before the fix.
