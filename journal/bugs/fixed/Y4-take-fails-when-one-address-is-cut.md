# Y4. Take fails when one address is cut

Status: fixed

Found by the outside test of field conditions (a model).

**How it showed.** `hawser take --host NAME` failed while the name's first address was cut.

**Cause.** The addresses were tried in turn, each for 5 s, and the command was then too old.

**Fix.** The next address is tried after 100 ms, beside the first.

**Cost.** A thread for each address that is tried.

**Test.** `an_address_that_is_silent_does_not_hold_up_the_next`. It calls the new function, so it was not run before the fix.
