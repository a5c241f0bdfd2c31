# B10. A drain takes a crane that it does not hear for handed over

Status: fixed

Found by the outside test of desks (a model).

**How it showed.** A second into an outage, a host's drain succeeded, and both cranes stayed its own.

It is [I2](I2-drain-succeeds-in-an-outage.md), which has the cause, the fix, its cost and the tests.
