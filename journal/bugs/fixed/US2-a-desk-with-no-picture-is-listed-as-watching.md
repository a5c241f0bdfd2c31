# US2. A desk with no picture was listed as watching

Status: fixed

Found by an outside test (a model).

**Cause.** The list showed the assignment, whether the host had the crane or not.

**Fix.** A desk is `waiting` while none of its crane's streams is heard at that host, whatever the reason.

**Test.** `a_desk_is_listed_as_waiting_for_as_long_as_it_gets_nothing_of_its_crane`.
