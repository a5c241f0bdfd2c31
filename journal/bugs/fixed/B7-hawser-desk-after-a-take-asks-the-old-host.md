# B7. Hawser desk after a take asks the old host

Status: fixed

Found by the outside test of desks (a model).

**How it showed.** Just after a take, `hawser desk` asked the old host half of the time.

**Cause.** The command took the first host that said `own`, and the old one says so for 250 ms more.

**Fix.** If several hosts claim the crane, it asks them again until one is left, for up to 700 ms.

**Cost.** A silent host holds an assignment up for 150 ms. One that answers later than that is not compared.

**Test.** `an_assignment_just_after_a_take_goes_to_the_cranes_new_host`. That fails with the program from before the fix.
