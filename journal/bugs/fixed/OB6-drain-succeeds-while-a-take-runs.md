# OB6. A drain succeeds while a take runs

Status: fixed

Found by the outside test of the operator's tools (a model).

**How it showed.** A drain said "can be stopped", and a take of that console then got the crane.

**Cause.** The crane counted as this console's only from an offer.

**Fix.** It counts from the start of a take.

**Cost.** None known. A later batch of a take of many can still follow a drain.

**Test.** `a_crane_that_is_being_taken_may_be_this_consoles`. It failed before the fix.
