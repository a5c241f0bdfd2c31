# XL8. Sends that waited in a ring got no number when their service died

Status: fixed

Found by the outside test of clients (a model), on real processes.

**How it showed.** 150 sends had succeeded, and the receiver heard of none.

**Cause.** The program gives the numbers, and the service noted only those that it had taken.

**Fix.** The program writes its last epoch and number into its next ring's header. The service raises that end, and tells the receiver.
If both die together, nobody knows of those sends. A program with an older library does not tell them.

**Cost.** One comparison for each feed of a ring.

**Test.** `sends_that_wait_in_a_ring_when_their_service_dies_get_numbers_at_the_receiver`, which failed before. The script held.
