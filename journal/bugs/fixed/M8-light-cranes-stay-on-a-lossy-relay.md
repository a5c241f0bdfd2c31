# M8. Light cranes stayed on a lossy relay that a busy neighbour had left

Status: fixed

Found by the outside test of a whole port's record (a model).

**How it showed.** A relay lost 40%. The busy crane left within 2 s, and its light neighbours needed up to 20 s or more.

**Cause.** Each connection needed five windows of 300 packets or six bursts by itself.

**Fix.** A light connection that has had heavy loss goes by the sum of its trunk's connections, and takes their verdict. In one run of the script all five cranes left within 1.6 s.

**Cost.** A busy crane's bad radio can move a light neighbour that has just had a burst of its own.

**Test.** `a_light_connection_leaves_with_a_busy_neighbour_only_if_both_lose`. Only the script was seen to fail before the fix.

**Still open.** A trunk with only a few light connections still needs over 2 s. Z31 has that case.
