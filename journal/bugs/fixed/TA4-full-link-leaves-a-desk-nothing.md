# TA4. When a crane's link was slightly too full, its desk lost 98%

Status: fixed

Found by the outside test of the core (a model).

**How it showed.** Of 3,500 messages the host got 3,280 in time, and the desk about 70.

**Cause.** The crane let its queue grow until each message only just reached the host.

**Fix.** A lane's window leaves the onward time. The queue then ended at the onward time, but the desk still lost a tenth (3,020 of the host's 3,393), and 5% in the simulator. Messages that only just fitted were late after all. So a queue that has stood for a deadline now sheds an eighth of the deadline sooner. That costs no throughput, since the path is never idle. The desk gets 3,357 to 3,369, against 3,354 with no switchboard.

**What failed.** A first guess blamed the rest on the test's ordered receiver. The simulator's checker takes no other, and the real programs showed the same gap.

**Test.** `a_path_that_is_too_full_brings_a_desk_as_much_as_it_would_bring_its_host`, at four loads. At the first, a desk got 21% before both changes and 92% between them, and now gets the host's 96%.
