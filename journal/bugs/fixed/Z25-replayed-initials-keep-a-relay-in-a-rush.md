# Z25. Replayed Initials keep a relay in a rush

Status: fixed

Found by a review of the manual, the tests and the journal (a model).

**How it showed.** The recorded Initials of 65 absent ends put a relay into a rush.

**Cause.** An Initial counted before its sender had proved its address.

**Fix.** It counts when the end attaches.

**Cost.** A true rush begins one round trip later.

**Test.** `the_initials_of_ends_that_never_prove_their_addresses_begin_no_rush`.

**Still open.** A thread that is already late counts every Initial, since only a rush makes it answer them.
