# Z4. A take that was held up can still act

Status: fixed

Found by a review of the manual, the tests and the journal (a model).

**How it showed.** By reading: a paused console obeyed a take that had waited at its Unix socket, whatever had come since.

**Cause.** A take with no date counted from when the console accepted its connection. A drain and a release had no age at all.

**Fix.** A take that has waited for the process counts from the start of that wait. The crane tells [the age of its last command](../../decisions/order-of-commands.md), and an older take fails. A drain must start within 2 s, and a dated release undoes no later take.

**Cost.** A take with no date that comes at the end of a pause may be refused though it is the later one. A wait on the network, or one of under 300 ms, shows only by `listed_at`.

**Test.** `a_take_that_has_waited_at_a_paused_console_leaves_a_later_one_alone`, `a_release_that_was_held_up_leaves_a_later_take_alone` and that of I14. That fails with the program from before the fix.
