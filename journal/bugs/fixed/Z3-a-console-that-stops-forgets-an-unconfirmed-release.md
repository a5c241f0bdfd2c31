# Z3. A console that stops forgets an unconfirmed release

Status: fixed

Found by a review of the manual, the tests and the journal (a model).

**How it showed.** A console stopped before its release was confirmed. Its next process drove the crane.

**Cause.** The wish was only in the process.

**Fix.** [The console saves it](../../decisions/both-ends-keep-a-release.md) in memory before it is sent, and on its disk.

**Test.** `a_release_that_is_not_confirmed_is_repeated_by_the_consoles_next_process`. It failed before the fix.
