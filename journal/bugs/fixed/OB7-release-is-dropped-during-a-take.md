# OB7. A release during a take is dropped

Status: fixed

Found by the outside test of the operator's tools (a model).

**How it showed.** The release was refused, and the console drove on.

**Cause.** One command at a time was allowed.

**Fix.** The release ends the take, which fails as unconfirmed.

**Cost.** None known.

**Test.** `a_release_ends_a_take_that_is_under_way`. That fails with the program from before the fix.
