# I4. A spare that starts during a drain ignores its `capacity`

Status: fixed

**Found by** the outside test of control (a model).

**How it showed.** A spare with room for 3 cranes took more of the 12 that were on offer.

**Cause and fix.** A starting console did not count the cranes that had yet to answer. Each now holds a `Reservation` at its `Desk`, which counts against the capacity.

**Cost.** Cranes that have not answered hold room for a while.

**Test.** `a_full_spare_that_restarts_gets_its_own_cranes_back_and_no_more`, which plays a restart. The finder's script, which plays a first start, held in 2 of 2 runs.
