# ZL10. A crash left one client's two-way replies with no number

Status: fixed

Found by the outside test of the gateways' fixes (a model), on real processes.

**How it showed.** One of two clients stopped answering ARP, and the centre was killed. 29 of its replies were in no count.

**Cause.** The next run took an ordered stream's gaps as reported. But a two-way gateway has a queue for each host, so later numbers leave first.

**Fix.** A two-way stream's gaps are sorted out as an unordered one's are.

**Cost.** After a crash, a loss of such a stream may be repeated.

**Test.** `after_a_crash_each_number_has_been_reported_or_may_have_left_or_else_is_lost` now has such queues. The script held.
