# J1. A drain takes a crane that it does not hear for handed over

Status: fixed

Found by the outside test of operations (a model).

**How it showed.** One of three cranes was cut off for 3 s. The drain succeeded, and that crane then obeyed nobody.

It is [I2](I2-drain-succeeds-in-an-outage.md), which has the cause, the fix, its cost and the tests.
