# ZD2. An assignment that is given three times fails as `unconfirmed`, and the desk drives

Status: fixed

Found by the outside test of the fixes of commands (a model), on real processes.

**How it showed.** A client repeated one request without waiting. If the third came in the first's last round trip, the second failed.

**Cause.** The fix of [XD14](XD14-assignment-given-twice-keeps-its-first-date.md) brought it. The third began as a repeat, which ended the first and all that waited for that.

**Fix.** Each repeat waits until the desk has confirmed the first.

**Cost.** None.

**Test.** `an_assignment_that_is_given_again_at_any_step_is_confirmed_each_time`.

[Compare-and-set](../../decisions/compare-and-set.md) has since replaced this fix, and the test stays.
