# QL4. Sends in a crane's ring got no number at the desks of a direct drive

Status: fixed

Found by the outside test of clients (a model), on real processes.

**How it showed.** The service hung and was killed. The 70 sends of that time were in no frame and no line.

**Cause.** The program's last number raised only the end that a host is told. A drive's desks have only the count.

**Fix.** The count's note names the drive's epoch, and the next run adds what the program has numbered beyond it.

**Cost.** The next run's first epoch may end at once.

**Test.** `a_direct_driver_gets_numbers_for_the_sends_that_wait_in_a_ring_when_its_crane_dies`, which failed before.
