# OA5. Second theft in one string does nothing

Status: fixed

Found by the outside test of the operator's tools (a model).

**How it showed.** `"1, 2, 1"` did not revoke crane 1 a second time.

**Cause.** An entry is a set.

**Fix.** A number that is twice in one entry is refused. To count it twice would give new keys to fleets whose ranges only overlap.

**Test.** `a_number_that_is_twice_in_one_theft_is_refused`.
