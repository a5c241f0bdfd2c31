# TA8. The old desk's messages followed an assignment, through a stream that a reload had removed

Status: fixed

Found by the outside test of the core (a model).

**How it showed.** With a steady latency of 1 s, over 80 of desk 1's messages reached the crane up to 0.85 s after desk 2 was confirmed.

**Cause.** A closing stream left the board at once, while its epoch lingered. So an assignment neither ended it nor waited for it.

**Fix.** A crane has not answered an assignment while one of its command streams is closing. That ends with the crane's Stop, or after the stream's deadline.

**Cost.** Control that is given just after such a reload waits for the steady latency, and fails as `unconfirmed` if that takes over two seconds.

**Test.** `no_assignment_is_confirmed_while_a_stream_that_closes_may_deliver_the_old_desks_messages`. It failed before the fix.
