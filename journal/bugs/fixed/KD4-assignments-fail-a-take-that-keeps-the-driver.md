# KD4. Assignments fail a take that keeps the driver

Status: fixed

Found by the outside test of compare-and-set (a model), on real processes. No release has it.

**How it showed.** A client repeated an assignment ten times a second. Each `take --taken` from 44 ms away was `unconfirmed`.

**Cause.** The fix of [XD5](XD5-held-take-undoes-an-assignment.md) drew a new challenge at each grant, for every kind of take.

**Fix.** A grant changes only the challenge's low 24 bits. A take that keeps the driver leaves those out, and its offer stays.

**Cost.** Such a take names the crane's state by 40 random bits.

**Test.** `a_grant_of_control_voids_a_take_unless_that_keeps_the_driver`.
